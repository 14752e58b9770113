package io.bwbroker.core.recovery;

import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.DepositAcknowledgement;
import io.bwbroker.proto.DepositBatch;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.DepositChunkRecord;
import io.bwbroker.proto.LogRecord;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Stores the sealed deposits of the neighbours. A scan returns them. */
record DepositKeeper(StoreReader reader, BorderChannel channel) {
    /** Leaves room for the header and the tag of a sealed chunk. */
    private static final int MAX_SEALED_BYTES = Deposits.MAX_CHUNK_BYTES + 256;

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
        long lastId = getLastChunk(neighbourId).getId();
        for (DepositChunk chunk : batch.getPreviousId() <= lastId ? batch.getChunksList() : List.<DepositChunk>of()) {
            if (chunk.getSerializedSize() > MAX_SEALED_BYTES) {
                break;
            }
            if (chunk.getId() > lastId) {
                lastId = chunk.getId();
                log.append(LogRecord.newBuilder()
                        .setDepositChunk(DepositChunkRecord.newBuilder()
                                .setNeighbour(neighbourId)
                                .setChunk(chunk)));
            }
        }
        BorderMessage.Builder answer = BorderMessage.newBuilder()
                .setDepositAcknowledgement(DepositAcknowledgement.newBuilder()
                        .setPreviousId(batch.getPreviousId())
                        .setLastId(lastId));
        log.runWhenAllDurable(() -> channel.sendMessage(neighbourId, answer));
    }
}
