package io.bwbroker.core.recovery;

import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.DepositAcknowledgement;
import io.bwbroker.proto.DepositBackfillAnswer;
import io.bwbroker.proto.DepositBackfillBatch;
import io.bwbroker.proto.DepositBatch;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.DepositChunkRecord;
import io.bwbroker.proto.LogRecord;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Stores the sealed deposits of each neighbour, until they reach {@code maxStoredBytes}. A scan returns them. */
record DepositKeeper(StoreReader reader, BorderChannel channel, long maxStoredBytes) {
    /** Leaves room for the header and the tag of a sealed chunk. */
    private static final int MAX_SEALED_BYTES = Deposits.MAX_CHUNK_BYTES + 256;

    /** The key and the index entry of a row. */
    private static final int ROW_OVERHEAD_BYTES = 64;

    /** Visits the chunks of {@code neighbourId}, or this domain's own if that is empty, after {@code afterId}. Returns whether none remains. */
    static boolean scanChunks(KeyValueView view, String neighbourId, long afterId, Predicate<DepositChunk> visitor) {
        return view.scanAll(
                StoreKeys.createSuccessorKey(StoreKeys.createDepositKey(neighbourId, afterId)),
                StoreKeys.createSuccessorKey(StoreKeys.createDepositKey(neighbourId, Long.MAX_VALUE)),
                DepositChunk.parser(),
                visitor);
    }

    /** Returns the last chunk of {@code neighbourId} without its content, or the empty one. */
    DepositChunk getLastChunk(String neighbourId) {
        return Objects.requireNonNullElse(
                reader.log().find(StoreKeys.createLastDepositKey(neighbourId), DepositChunk.parser()),
                DepositChunk.getDefaultInstance());
    }

    /** A batch that would leave a gap is not stored. The acknowledgement then tells the neighbour where to continue. */
    void onBatch(String neighbourId, DepositBatch batch) {
        LeaderLog log = reader.log();
        if (log.isBacklogHalfFull()) {
            // The neighbour repeats the batch.
            return;
        }
        if (rejectIfFull(neighbourId, batch.getChunksList())) {
            return;
        }
        long lastId = getLastChunk(neighbourId).getId();
        for (DepositChunk chunk : batch.getPreviousId() <= lastId ? batch.getChunksList() : List.<DepositChunk>of()) {
            if (chunk.getSerializedSize() > MAX_SEALED_BYTES) {
                break;
            }
            if (chunk.getId() > lastId) {
                lastId = chunk.getId();
                appendChunk(neighbourId, chunk);
            }
        }
        BorderMessage.Builder answer = BorderMessage.newBuilder()
                .setDepositAcknowledgement(DepositAcknowledgement.newBuilder()
                        .setPreviousId(batch.getPreviousId())
                        .setLastId(lastId)
                        .setAcceptsBackfill(true));
        log.runWhenAllDurable(() -> channel.sendMessage(neighbourId, answer));
    }

    void onBackfillBatch(String neighbourId, DepositBackfillBatch batch) {
        LeaderLog log = reader.log();
        DepositChunk last = findChunk(neighbourId, getLastChunk(neighbourId).getId());
        if (last == null || log.isBacklogHalfFull() || rejectIfFull(neighbourId, batch.getChunksList())) {
            return;
        }
        // A dishonest neighbour could otherwise exceed the size of an entry with tiny chunks.
        List<DepositChunk> missing = batch.getChunksList().stream()
                .limit(DepositBackfill.MAX_CHUNK_COUNT)
                .filter(chunk -> chunk.getId() > 0
                        && chunk.getId() < last.getId()
                        && chunk.getSerializedSize() <= MAX_SEALED_BYTES
                        && findChunk(neighbourId, chunk.getId()) == null)
                .toList();
        if (!missing.isEmpty()) {
            log.appendAtomically(() -> {
                missing.forEach(chunk -> appendChunk(neighbourId, chunk));
                // Each record makes its chunk the last one.
                appendChunk(neighbourId, last);
            });
        }
        BorderMessage.Builder answer = BorderMessage.newBuilder()
                .setDepositBackfillAnswer(DepositBackfillAnswer.newBuilder()
                        .setPreviousId(batch.getPreviousId())
                        .setChunkCount(batch.getChunksCount())
                        .setHasRangeEnd(findChunk(neighbourId, batch.getRangeEndId()) != null));
        log.runWhenAllDurable(() -> channel.sendMessage(neighbourId, answer));
    }

    private boolean rejectIfFull(String neighbourId, List<DepositChunk> chunks) {
        boolean isFull = !chunks.isEmpty() && getLastChunk(neighbourId).getStoredBytes() >= maxStoredBytes;
        if (isFull) {
            channel.sendMessage(neighbourId, BorderMessage.newBuilder().setDepositQuotaExceeded(true));
        }
        return isFull;
    }

    private @Nullable DepositChunk findChunk(String neighbourId, long id) {
        return id <= 0 ? null : reader.log().find(StoreKeys.createDepositKey(neighbourId, id), DepositChunk.parser());
    }

    private void appendChunk(String neighbourId, DepositChunk chunk) {
        long previousBytes = getLastChunk(neighbourId).getStoredBytes();
        long storedBytes = previousBytes + chunk.getSerializedSize() + ROW_OVERHEAD_BYTES;
        if (previousBytes < maxStoredBytes && storedBytes >= maxStoredBytes) {
            channel.environment()
                    .logEvent(
                            "deposit_quota_exceeded",
                            "",
                            "the deposits of " + neighbourId + " have reached maxDepositBytes=" + maxStoredBytes);
        }
        reader.log()
                .append(LogRecord.newBuilder()
                        .setDepositChunk(DepositChunkRecord.newBuilder()
                                .setNeighbour(neighbourId)
                                .setChunk(chunk.toBuilder().setStoredBytes(storedBytes))));
    }
}
