package io.bwbroker.core.state;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Deposit;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.DepositChunkRecord;
import io.bwbroker.proto.DepositedRow;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;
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
    private final StateHeader.Builder header;
    private final SecretTable secrets;

    /** Of the entry that is being applied. */
    private int entryFormatVersion = DomainState.FORMAT_VERSION;

    private @Nullable DepositCollector collector;

    DepositTable(StateHeader.Builder header, SecretTable secrets) {
        this.secrets = secrets;
        this.header = header;
    }

    /** Applies {@code record} and returns true if it only stores a chunk or a returned row. Its loss is no loss of this domain's data. */
    boolean applyRecord(LogRecord record, Transaction transaction) {
        record.getEventRowsList().forEach(row -> putRow(row, transaction));
        if (record.hasDepositedRow()) {
            putRow(record.getDepositedRow(), transaction);
        } else if (record.hasDepositChunk()) {
            putChunk(
                    record.getDepositChunk().getNeighbour(),
                    record.getDepositChunk().getChunk(),
                    transaction);
        } else if (record.hasStagedDeposit()) {
            applyStagedChunk(record.getStagedDeposit(), transaction);
        }
        return record.hasDepositedRow() || record.hasDepositChunk() || record.hasStagedDeposit();
    }

    private void applyStagedChunk(DepositChunkRecord row, Transaction transaction) {
        ByteString key = Table.STAGED_DEPOSIT.createKey(row.getChunk().getId());
        if (row.getNeighbour().isEmpty()) {
            transaction.delete(key);
            header.setStagedDepositCount(header.getStagedDepositCount() - 1);
        } else {
            transaction.put(key, row);
            header.setStagedDepositCount(header.getStagedDepositCount() + 1);
        }
    }

    /** The next entry is a durable one, which an earlier release may have written. */
    void beginEntry(int formatVersion) {
        entryFormatVersion = formatVersion;
    }

    void collectRecord(LogRecord record, Transaction transaction) {
        if (!record.hasImportRecord() && !record.getSkipsDeposit()) {
            getCollector(transaction).collectRecord(record);
        }
    }

    void collectCommit(Hold hold, @Nullable Reservation decided, Transaction transaction) {
        getCollector(transaction).collectCommit(hold, decided);
    }

    void collectAbort(LoggedHold hold, Transaction transaction) {
        getCollector(transaction).collectAbort(hold);
    }

    /** Stores the deposit of the entry, if it has one. */
    void finishEntry(Transaction transaction) {
        Deposit deposit = collector == null || entryFormatVersion < LegacyDepositRows.FORMAT_VERSION
                ? null
                : collector.buildDeposit();
        collector = null;
        entryFormatVersion = DomainState.FORMAT_VERSION;
        if (deposit != null) {
            createChunks(header, secrets.addSecretIds(deposit)).forEach(chunk -> putChunk("", chunk, transaction));
        }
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

    private static void putRow(DepositedRow row, Transaction transaction) {
        transaction.putFinal(Table.DEPOSITED_ROW.createKey(row.getKey()), row);
    }

    private void putChunk(String neighbourId, DepositChunk chunk, Transaction transaction) {
        transaction.putFinal(StoreKeys.createDepositKey(neighbourId, chunk.getId()), chunk);
        if (neighbourId.isEmpty()) {
            header.setLastDepositId(Math.max(header.getLastDepositId(), chunk.getId()));
            if (chunk.getId() < Deposits.getMinId(header.getIncarnation())) {
                header.setLastRecoveredDepositId(Math.max(header.getLastRecoveredDepositId(), chunk.getId()));
            }
        } else {
            transaction.put(
                    StoreKeys.createLastDepositKey(neighbourId),
                    chunk.toBuilder().clearContent().build());
        }
    }

    private DepositCollector getCollector(Transaction transaction) {
        if (collector == null) {
            collector = new DepositCollector(entryFormatVersion);
            transaction.onRollback(() -> collector = null);
        }
        return collector;
    }
}
