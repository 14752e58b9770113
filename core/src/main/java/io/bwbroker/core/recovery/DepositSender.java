package io.bwbroker.core.recovery;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.origin.flow.DepositProgress;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.signalling.ReceiptSealer;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.DepositAcknowledgement;
import io.bwbroker.proto.DepositBackfillAnswer;
import io.bwbroker.proto.DepositBatch;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.StateHeader;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Copies this domain's durable deposits to every connected neighbour that keeps them, in order and one batch at a time. Each session
 * starts by asking for the neighbour's last chunk, so one that was down, new or restored catches up.
 */
final class DepositSender implements DepositProgress {
    private static final int TARGET_BATCH_BYTES = 160 << 10;

    /** The {@code previous_id} of the empty batch that starts a session. */
    private static final long UNKNOWN_ID = Long.MAX_VALUE;

    private final class Batch extends Outbox.Entry {
        final String neighbourId;
        final DepositBatch message;

        Batch(String neighbourId, DepositBatch message) {
            this.neighbourId = neighbourId;
            this.message = message;
        }

        @Override
        protected void send() {
            channel.sendMessage(neighbourId, BorderMessage.newBuilder().setDepositBatch(message));
        }

        @Override
        protected String getNeighbourId() {
            return neighbourId;
        }
    }

    /** The progress of one session. */
    private static final class Transfer {
        long acknowledgedId = UNKNOWN_ID;
        boolean reading;

        @Nullable
        Batch openBatch;

        boolean acceptsBackfill;

        /** The {@code maxId} of the next backfill, or 0 if none is due. */
        long backfillId;

        @Nullable
        DepositBackfill backfill;

        boolean hasAcknowledged(long id) {
            return acknowledgedId != UNKNOWN_ID && acknowledgedId >= id;
        }
    }

    private final DomainState state;
    private final StoreReader reader;
    private final BorderChannel channel;
    private final ReceiptSealer sealer;
    private final SessionTable sessions;
    private final Map<String, Transfer> transfersByNeighbour = new TreeMap<>();
    /** The neighbours that store no more deposits in their present session. */
    private final Set<String> fullNeighbourIds = new HashSet<>();

    private Runnable listener = () -> {};
    private long durableId;
    private boolean backfillPending;

    DepositSender(
            DomainState state, StoreReader reader, BorderChannel channel, ReceiptSealer sealer, SessionTable sessions) {
        this.state = state;
        this.reader = reader;
        this.channel = channel;
        this.sealer = sealer;
        this.sessions = sessions;
    }

    @Override
    public long getLastId() {
        return state.getHeaderView().getLastDepositId();
    }

    @Override
    public boolean isAwaited(long id) {
        return id > 0
                && !transfersByNeighbour.isEmpty()
                && transfersByNeighbour.values().stream().noneMatch(transfer -> transfer.hasAcknowledged(id));
    }

    @Override
    public void setListener(Runnable newListener) {
        listener = newListener;
    }

    void onEntryDurable() {
        if (backfillPending) {
            backfillPending = false;
            transfersByNeighbour.forEach((neighbourId, transfer) -> {
                transfer.backfillId = getLastId();
                startBackfillIfDue(neighbourId, transfer);
            });
        }
        if (durableId != getLastId()) {
            StateHeader stored = reader.store().get(Table.HEADER.getFirstKey(), StateHeader.parser());
            durableId = stored == null ? 0 : stored.getLastDepositId();
            transfersByNeighbour.forEach(this::continueTransfer);
        }
    }

    /** A session has opened or closed. The neighbour may have lost what it had acknowledged. */
    void resetTransfer(String neighbourId) {
        fullNeighbourIds.remove(neighbourId);
        removeTransfer(neighbourId);
        updateTransfer(neighbourId);
    }

    /** Starts or ends the transfer to {@code neighbourId}, as its session requires. */
    void updateTransfer(String neighbourId) {
        if (sessions.keepsDeposits(neighbourId) && !fullNeighbourIds.contains(neighbourId)) {
            continueTransfer(neighbourId, transfersByNeighbour.computeIfAbsent(neighbourId, _ -> createTransfer()));
        } else {
            removeTransfer(neighbourId);
            listener.run();
        }
    }

    void onAcknowledgement(String neighbourId, DepositAcknowledgement acknowledgement) {
        Transfer transfer = transfersByNeighbour.get(neighbourId);
        if (transfer == null
                || transfer.openBatch == null
                || transfer.openBatch.message.getPreviousId() != acknowledgement.getPreviousId()) {
            return;
        }
        transfer.openBatch.complete();
        transfer.openBatch = null;
        transfer.acknowledgedId = Math.clamp(acknowledgement.getLastId(), 0, UNKNOWN_ID - 1);
        transfer.acceptsBackfill = acknowledgement.getAcceptsBackfill();
        startBackfillIfDue(neighbourId, transfer);
        continueTransfer(neighbourId, transfer);
        listener.run();
    }

    /** No answer waits for that neighbour any longer, as if it were down. */
    void onQuotaExceeded(String neighbourId) {
        if (fullNeighbourIds.add(neighbourId)) {
            channel.environment()
                    .logEvent(
                            "deposit_quota_exceeded",
                            "",
                            neighbourId + " stores no more deposits of this domain; ask it to raise maxDepositBytes");
            updateTransfer(neighbourId);
        }
    }

    void onBackfillAnswer(String neighbourId, DepositBackfillAnswer answer) {
        Transfer transfer = transfersByNeighbour.get(neighbourId);
        if (transfer != null && transfer.backfill != null) {
            transfer.backfill.onAnswer(answer);
        }
    }

    /** A recovery has appended a chunk, which a neighbour with a later one may lack. */
    void onChunkAdopted() {
        backfillPending = true;
    }

    /** Only a domain that has lost data can have left a gap. */
    private Transfer createTransfer() {
        Transfer transfer = new Transfer();
        transfer.backfillId = state.getHeaderView().getIncarnation() == 0 ? 0 : getLastId();
        return transfer;
    }

    private void startBackfillIfDue(String neighbourId, Transfer transfer) {
        if (transfer.acceptsBackfill
                && transfer.backfill == null
                && transfer.backfillId > 0
                && transfer.hasAcknowledged(transfer.backfillId)) {
            DepositBackfill backfill =
                    new DepositBackfill(reader, channel, sealer, neighbourId, transfer.backfillId, () -> {
                        transfer.backfill = null;
                        startBackfillIfDue(neighbourId, transfer);
                    });
            transfer.backfill = backfill;
            transfer.backfillId = 0;
            reader.log().runWhenAllDurable(backfill::start);
        }
    }

    private void removeTransfer(String neighbourId) {
        Transfer transfer = transfersByNeighbour.remove(neighbourId);
        if (transfer != null && transfer.openBatch != null) {
            transfer.openBatch.cancel();
        }
        if (transfer != null && transfer.backfill != null) {
            transfer.backfill.cancel();
        }
    }

    private void continueTransfer(String neighbourId, Transfer transfer) {
        long afterId = transfer.acknowledgedId;
        if (durableId == 0 || transfer.reading || transfer.openBatch != null || transfer.hasAcknowledged(durableId)) {
            return;
        }
        DepositBatch.Builder batch = DepositBatch.newBuilder().setPreviousId(afterId);
        if (afterId == UNKNOWN_ID || addResidentChunks(batch)) {
            sendBatch(neighbourId, transfer, batch.build());
            return;
        }
        transfer.reading = true;
        ReceiptSealer ownSealer = sealer;
        reader.store()
                .readInBackground(
                        view -> {
                            DepositBatch.Builder stored =
                                    DepositBatch.newBuilder().setPreviousId(afterId);
                            DepositKeeper.scanChunks(view, "", afterId, createCollector(stored, ownSealer));
                            return stored.build();
                        },
                        stored -> reader.scheduler().schedule(0, () -> {
                            transfer.reading = false;
                            if (transfersByNeighbour.get(neighbourId) == transfer) {
                                sendBatch(neighbourId, transfer, stored);
                            }
                        }));
    }

    /** Returns whether it has added any. The chunks of one leadership have consecutive IDs, and the latest are in memory. */
    private boolean addResidentChunks(DepositBatch.Builder batch) {
        Predicate<DepositChunk> collector = createCollector(batch, sealer);
        for (long id = batch.getPreviousId() + 1; id <= durableId; id++) {
            ByteString key = StoreKeys.createDepositKey("", id);
            DepositChunk chunk = reader.store().isResident(key) ? reader.store().get(key, DepositChunk.parser()) : null;
            if (chunk == null || !collector.test(chunk)) {
                break;
            }
        }
        return batch.getChunksCount() > 0;
    }

    /** Returns a visitor that seals chunks into {@code batch} until that is full. */
    static Predicate<DepositChunk> createCollector(DepositBatch.Builder batch, ReceiptSealer sealer) {
        int[] byteCount = {0};
        return chunk -> {
            DepositChunk sealed = sealer.sealDeposit(chunk);
            batch.addChunks(sealed);
            byteCount[0] += sealed.getSerializedSize();
            return byteCount[0] < TARGET_BATCH_BYTES;
        };
    }

    private void sendBatch(String neighbourId, Transfer transfer, DepositBatch message) {
        transfer.openBatch = new Batch(neighbourId, message);
        reader.scheduler().getOutbox().add(transfer.openBatch);
    }
}
