package io.bwbroker.core.witness;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.WitnessReport.State;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.DepositAcknowledgement;
import io.bwbroker.proto.DepositBackfillAnswer;
import io.bwbroker.proto.DepositBatch;
import io.bwbroker.proto.DepositChunk;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Sends this domain's durable deposits and positions to one witness during one session. It starts by asking for the witness's last chunk, so
 * one that was down, new or restored catches up. Several batches are in flight at a time.
 */
final class WitnessSession {
    /** No answer waits longer for a witness. */
    static final long TIMEOUT_MS = 2000;

    /** This many batches may always be in flight. With fewer batches, each collects the deposits of more entries. */
    private static final int MIN_PIPELINE_LENGTH = 8;

    /** A distant witness gets one more for each such part of its distance, which is less than a replication round. */
    private static final int DISTANCE_PER_BATCH_MS = 2;

    /** Of a longer pipeline. A session buffers twice as much. */
    private static final int MAX_PIPELINE_BYTES = 1 << 20;

    /** The {@code previous_id} of the empty batch that starts a session. */
    private static final long UNKNOWN_ID = Long.MAX_VALUE;

    /** What all sessions of one leadership share. */
    interface Source {
        long getDurableId();

        /** Returns the latest durable position. A repetition of an earlier one would overwrite it. */
        Position getPosition();

        /** Returns the last chunk that {@code witnessId} does not need, because the other witnesses have dropped it, or the empty one. */
        DepositChunk findSkippedChunk(String witnessId);

        void onRequestSent();
    }

    /** {@code signed} is empty if no position may be sent. {@code isComplete} means that the domain lacks no deposit of its own. */
    record Position(ByteString signed, long recordCount, boolean isComplete) {}

    private abstract class Request extends Outbox.Entry {
        final long startMs = reader.scheduler().getMonotonicMs();

        @Override
        protected String getNeighbourId() {
            return witnessId;
        }
    }

    private final class Batch extends Request {
        final DepositBatch message;

        Batch(DepositBatch message) {
            this.message = message;
        }

        long getEndId() {
            return message.getChunksCount() == 0
                    ? message.getPreviousId()
                    : message.getChunksList().getLast().getId();
        }

        @Override
        protected void send() {
            channel.sendMessage(witnessId, BorderMessage.newBuilder().setDepositBatch(message));
        }
    }

    private final class PositionRequest extends Request {
        final long recordCount = source.getPosition().recordCount();

        @Override
        protected void send() {
            sendPosition(source.getPosition().recordCount());
        }
    }

    private final StoreReader reader;
    private final BorderChannel channel;
    private final DepositReader deposits;
    private final Source source;
    private final String witnessId;
    private final Deque<Batch> openBatches = new ArrayDeque<>();
    private final long initialId;

    private State state = State.CURRENT;
    /** Until then a full pipeline shows a backlog from before the session. Afterwards it shows load, which costs time. */
    private boolean hasCaughtUp;

    private long sentId = UNKNOWN_ID;
    /** The last argument of {@link #rewindTo}. The rejections of the other cancelled batches repeat it. */
    private long rewoundId = UNKNOWN_ID;

    private long acknowledgedId;
    private long acknowledgedRecordCount;
    private DepositAcknowledgement lastAcknowledgement = DepositAcknowledgement.getDefaultInstance();
    private @Nullable PositionRequest positionRequest;
    private long stallStartMs;
    private long lastAnswerMs;
    private boolean reading;
    private boolean closed;

    /** The {@code maxId} of the next backfill, or 0 if none is due. */
    private long backfillId;

    private @Nullable DepositBackfill backfill;

    /** {@code initialId} is the last chunk of this domain when the session begins. */
    WitnessSession(
            StoreReader reader,
            BorderChannel channel,
            DepositReader deposits,
            Source source,
            String witnessId,
            long initialId) {
        this.reader = reader;
        this.channel = channel;
        this.deposits = deposits;
        this.source = source;
        this.witnessId = witnessId;
        this.initialId = initialId;
    }

    State getState() {
        return state;
    }

    /** Returns for how long the witness has been stalled, or 0. */
    long getStallMs() {
        return state == State.STALLED ? reader.scheduler().getMonotonicMs() - stallStartMs : 0;
    }

    DepositAcknowledgement getLastAcknowledgement() {
        return lastAcknowledgement;
    }

    boolean hasDeposit(long id) {
        return acknowledgedId >= id;
    }

    boolean hasPosition(long recordCount) {
        return acknowledgedRecordCount >= recordCount;
    }

    /** Sends the latest position, and asks for no acknowledgement. */
    void announcePosition() {
        sendPosition(0);
    }

    /** Repeats the latest position until the witness has stored it. Returns false if it has, or if an earlier request is open. */
    boolean requestPosition() {
        if (positionRequest != null
                || closed
                || hasPosition(source.getPosition().recordCount())) {
            return false;
        }
        positionRequest = new PositionRequest();
        addRequest(positionRequest);
        return true;
    }

    void onPositionStored(long recordCount) {
        PositionRequest request = positionRequest;
        if (request != null && recordCount >= request.recordCount) {
            positionRequest = null;
            acknowledgedRecordCount = Math.min(recordCount, source.getPosition().recordCount());
            completeRequest(request);
        }
    }

    void onAcknowledgement(DepositAcknowledgement acknowledgement) {
        if (openBatches.stream().noneMatch(batch -> batch.message.getPreviousId() == acknowledgement.getPreviousId())) {
            return;
        }
        lastAcknowledgement = acknowledgement;
        long lastId = Math.clamp(acknowledgement.getLastId(), 0, UNKNOWN_ID - 1);
        boolean wasComplete = hasDeposit(initialId);
        acknowledgedId = Math.max(acknowledgedId, lastId);
        long firstPreviousId = openBatches.getFirst().message.getPreviousId();
        if (acknowledgement.getPreviousId() == firstPreviousId && lastId < firstPreviousId) {
            completeRequest(openBatches.removeFirst());
            rewindTo(lastId);
        } else if (lastId < acknowledgement.getPreviousId() && lastId == acknowledgedId && lastId != rewoundId) {
            // An earlier batch was lost. The timeouts would repeat each batch after its successor was rejected, and
            // never catch up.
            rewindTo(lastId);
        }
        while (!openBatches.isEmpty() && openBatches.getFirst().getEndId() <= lastId) {
            completeRequest(openBatches.removeFirst());
        }
        if (!wasComplete && hasDeposit(initialId)) {
            announcePosition();
        }
        startBackfillIfDue();
        sendDeposits();
    }

    /** The witness has feature level 0, and stores nothing more. */
    void onQuotaExceeded() {
        close();
        markStalled();
    }

    /** Sends the chunks up to {@code maxId} that the witness lacks below its last one. */
    void scheduleBackfill(long maxId) {
        backfillId = maxId;
        startBackfillIfDue();
    }

    void onBackfillAnswer(DepositBackfillAnswer answer) {
        if (backfill != null) {
            backfill.onAnswer(answer);
        }
    }

    /** Returns whether a later call may change the state. */
    boolean checkTimeouts() {
        long nowMs = reader.scheduler().getMonotonicMs();
        long oldestStartMs = Math.min(
                openBatches.isEmpty() ? Long.MAX_VALUE : openBatches.getFirst().startMs,
                positionRequest == null ? Long.MAX_VALUE : positionRequest.startMs);
        boolean isIdle = oldestStartMs == Long.MAX_VALUE;
        if (!isIdle && nowMs - oldestStartMs >= TIMEOUT_MS) {
            markStalled();
        } else if (isIdle && nowMs - lastAnswerMs >= TIMEOUT_MS) {
            endStall();
        }
        return !isIdle || state == State.STALLED;
    }

    void close() {
        closed = true;
        cancelBatches();
        if (positionRequest != null) {
            positionRequest.cancel();
            positionRequest = null;
        }
        if (backfill != null) {
            backfill.cancel();
        }
    }

    /** Fills the pipeline. */
    void sendDeposits() {
        long durableId = source.getDurableId();
        if (sentId == UNKNOWN_ID) {
            if (durableId > 0 && openBatches.isEmpty() && !closed) {
                sendBatch(DepositBatch.newBuilder().setPreviousId(UNKNOWN_ID).build());
            }
            return;
        }
        while (!closed && !reading && sentId < durableId && !isPipelineFull()) {
            sendNextBatch(durableId);
        }
        if (sentId >= durableId) {
            hasCaughtUp = true;
            state = state == State.CATCHING_UP ? State.CURRENT : state;
        } else if (!hasCaughtUp && state == State.CURRENT && isPipelineFull()) {
            state = State.CATCHING_UP;
        }
    }

    private boolean isPipelineFull() {
        if (openBatches.size() < MIN_PIPELINE_LENGTH) {
            return false;
        }
        int distanceMs =
                reader.scheduler().getOutbox().getPathMonitor().getDistances().getBorderDistanceMs(witnessId);
        return openBatches.size() >= MIN_PIPELINE_LENGTH + distanceMs / DISTANCE_PER_BATCH_MS
                || openBatches.stream()
                                .mapToInt(batch -> batch.message.getSerializedSize())
                                .sum()
                        >= MAX_PIPELINE_BYTES;
    }

    private void sendNextBatch(long durableId) {
        long afterId = sentId;
        DepositBatch resident = deposits.readResidentBatch(afterId, durableId);
        if (resident.getChunksCount() > 0) {
            sendBatch(resident);
            return;
        }
        reading = true;
        deposits.readBatch(afterId, source.findSkippedChunk(witnessId), stored -> {
            reading = false;
            if (!closed && sentId == afterId) {
                sendBatch(stored);
            }
            sendDeposits();
        });
    }

    private void sendBatch(DepositBatch message) {
        Batch batch = new Batch(message);
        sentId = batch.getEndId();
        openBatches.add(batch);
        addRequest(batch);
    }

    private void sendPosition(long positionId) {
        Position position = source.getPosition();
        if (!position.signed().isEmpty()) {
            channel.sendMessage(
                    witnessId,
                    BorderMessage.newBuilder()
                            .setSignedPosition(position.signed())
                            .setPositionId(positionId)
                            .setDepositsComplete(position.isComplete() && hasDeposit(initialId)));
        }
    }

    private void addRequest(Request request) {
        reader.scheduler().getOutbox().add(request);
        source.onRequestSent();
    }

    private void completeRequest(Request request) {
        request.complete();
        lastAnswerMs = reader.scheduler().getMonotonicMs();
        if (lastAnswerMs - request.startMs < TIMEOUT_MS) {
            endStall();
        }
    }

    /** Sends the chunks after {@code lastId} again. */
    private void rewindTo(long lastId) {
        cancelBatches();
        sentId = lastId;
        rewoundId = lastId;
    }

    private void cancelBatches() {
        openBatches.forEach(Batch::cancel);
        openBatches.clear();
    }

    private void markStalled() {
        if (state != State.STALLED) {
            state = State.STALLED;
            hasCaughtUp = false;
            stallStartMs = reader.scheduler().getMonotonicMs();
        }
    }

    private void endStall() {
        if (state == State.STALLED && !closed) {
            state = sentId >= source.getDurableId() ? State.CURRENT : State.CATCHING_UP;
        }
    }

    private void startBackfillIfDue() {
        if (backfill == null && backfillId > 0 && hasDeposit(backfillId) && !closed) {
            DepositBackfill started =
                    new DepositBackfill(reader, channel, deposits.getKeyring(), witnessId, backfillId, () -> {
                        backfill = null;
                        startBackfillIfDue();
                    });
            backfill = started;
            backfillId = 0;
            reader.log().runWhenAllDurable(started::start);
        }
    }
}
