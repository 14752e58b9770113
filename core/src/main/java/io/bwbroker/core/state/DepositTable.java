package io.bwbroker.core.state;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.feed.FeedSettings;
import io.bwbroker.core.model.ledger.Projections;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Deposit;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.DepositedRow;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.FeedRecord;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.ReleaseRecord;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.StateHeader;
import io.bwbroker.proto.StateHeaderOrBuilder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Derives this domain's deposits from its log, and stores those of the neighbours. A deposit has what one entry adds that no receipt
 * would return. Every replica derives the same chunks, so a new leader has the deposit of every durable entry.
 */
final class DepositTable {
    static final int MIN_FORMAT_VERSION = 4;

    private final StateHeader.Builder header;

    /** Of the entry that is being applied. */
    private Deposit.@Nullable Builder content;

    DepositTable(StateHeader.Builder header) {
        this.header = header;
    }

    /** Applies {@code record} and returns true if it only stores a chunk or a returned row. Its loss is no loss of this domain's data. */
    boolean applyRecord(LogRecord record, Transaction transaction) {
        if (record.hasDepositedRow()) {
            DepositedRow row = record.getDepositedRow();
            transaction.putFinal(Table.DEPOSITED_ROW.createKey(row.getKey()), row);
        } else if (record.hasDepositChunk()) {
            putChunk(
                    record.getDepositChunk().getNeighbour(),
                    record.getDepositChunk().getChunk(),
                    transaction);
        }
        return record.hasDepositedRow() || record.hasDepositChunk();
    }

    void collectRecord(LogRecord record, Transaction transaction) {
        if (record.hasAdoption() || record.getSkipsDeposit()) {
            return;
        }
        if (record.hasGroup() && Deposits.isSubmitted(record.getGroup())) {
            getContent(transaction).addGroups(record.getGroup());
        }
        if (record.getConfigChange().getChange().hasPutOutage()) {
            getContent(transaction).addOutageChanges(record.getConfigChange());
        }
        ReleaseRecord release = record.hasCredit() ? record.getCredit() : record.getRelease();
        if (release.hasCredit() && Deposits.isLocal(release.getAttemptRecord().getHold())) {
            getContent(transaction)
                    .addAttemptRecords(release.getAttemptRecord().toBuilder().clearReleaseReceipts());
        }
        // The owner of a link repeats the notice of an outage.
        if (!record.getImpairment()
                && (Deposits.isDepositedWithOutcome(record.getReservation())
                        || (record.hasFeed() && record.hasRelease() && record.hasReservation()))) {
            getContent(transaction).addReservations(Deposits.reduceReservation(record.getReservation()));
        }
        for (Reservation related : record.getRelatedReservationsList()) {
            if (Deposits.hasOutcome(related)) {
                getContent(transaction).addReservations(Deposits.reduceReservation(related));
            }
        }
        if (record.getFeed().getChangesSettings()) {
            getContent(transaction)
                    .addFeeds(FeedRecord.newBuilder()
                            .setFeed(FeedSettings.extractSettings(
                                    record.getFeed().getFeed()))
                            .addAllEvents(Iterables.filter(
                                    record.getFeed().getEventsList(), event -> event.getType() == Event.Type.REVISED)));
        }
    }

    /** This origin commits {@code hold}. {@code decided} is deposited now if no later record repeats it, or if the commit of a sibling decides it. */
    void collectCommit(Hold hold, @Nullable Reservation decided, Transaction transaction) {
        if (Deposits.isLocal(hold)) {
            getContent(transaction)
                    .addAttemptRecords(AttemptRecord.newBuilder().setHold(Projections.removeOverlaps(hold)));
        }
        if (decided != null
                && decided.getGroupId().isEmpty()
                && decided.getFeedId().isEmpty()) {
            // Across a border, only a neighbour's commit makes a recovery adopt it.
            getContent(transaction)
                    .addReservations(Deposits.reduceReservation(decided.toBuilder()
                            .setPhase(Reservation.Phase.CONFIRMED)
                            .build()));
        } else if (decided != null
                && Deposits.isLocal(hold)
                && !decided.getGroupId().isEmpty()) {
            getContent(transaction).addReservations(decided);
        }
    }

    void discardContent() {
        content = null;
    }

    /** Stores the deposit of the entry, if it has one. */
    void finishEntry(Transaction transaction) {
        if (content == null) {
            return;
        }
        Deposit deposit = content.build();
        content = null;
        createChunks(header, deposit).forEach(chunk -> putChunk("", chunk, transaction));
    }

    /** Returns the chunks of {@code deposit}, with the IDs that follow those in {@code header}. */
    static List<DepositChunk> createChunks(StateHeaderOrBuilder header, Deposit deposit) {
        ByteString serialized = deposit.toByteString();
        long firstId = Math.max(header.getLastDepositId(), Deposits.getMinId(header.getEpoch())) + 1;
        int chunkCount = Math.ceilDiv(serialized.size(), Deposits.MAX_CHUNK_BYTES);
        List<DepositChunk> chunks = new ArrayList<>(chunkCount);
        for (int i = 0; i < chunkCount; i++) {
            int offset = i * Deposits.MAX_CHUNK_BYTES;
            chunks.add(DepositChunk.newBuilder()
                    .setId(firstId + i)
                    .setFirstId(firstId)
                    .setChunkCount(chunkCount)
                    .setContent(serialized.substring(
                            offset, Math.min(serialized.size(), offset + Deposits.MAX_CHUNK_BYTES)))
                    .build());
        }
        return chunks;
    }

    private void putChunk(String neighbourId, DepositChunk chunk, Transaction transaction) {
        transaction.putFinal(StoreKeys.createDepositKey(neighbourId, chunk.getId()), chunk);
        if (neighbourId.isEmpty()) {
            header.setLastDepositId(Math.max(header.getLastDepositId(), chunk.getId()));
        } else {
            transaction.put(
                    StoreKeys.createLastDepositKey(neighbourId),
                    chunk.toBuilder().clearContent().build());
        }
    }

    private Deposit.Builder getContent(Transaction transaction) {
        if (content == null) {
            content = Deposit.newBuilder();
            transaction.onRollback(this::discardContent);
        }
        return content;
    }
}
