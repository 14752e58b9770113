package io.bwbroker.core.witness;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.DiskSpace;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.signalling.FeatureLevels;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.DepositAcknowledgement;
import io.bwbroker.proto.DepositBackfillAnswer;
import io.bwbroker.proto.DepositBackfillBatch;
import io.bwbroker.proto.DepositBatch;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.DepositChunkRecord;
import io.bwbroker.proto.DepositTrim;
import io.bwbroker.proto.DepositWindow;
import io.bwbroker.proto.Evidence;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.NeighbourPosition;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * This domain's part as a witness: it stores the latest position of each neighbour, and a window of its sealed deposits. A scan returns
 * those. Beyond {@code maxWindowBytes} it drops the oldest chunks, which a backup is the first to cover.
 */
public final class DepositStore {
    /** An owner below this level would not notice a gap, so its newest deposits are refused instead. */
    static final int WINDOW_FEATURE_LEVEL = 1;

    public static final int MAX_POSITION_BYTES = 8 << 10;

    /** Leaves room for the header and the tag of a sealed chunk. */
    private static final int MAX_SEALED_BYTES = Deposits.MAX_CHUNK_BYTES + 256;

    /** The key, the header and the index entry of a row. */
    private static final long ROW_OVERHEAD_BYTES = 96;

    private static final int MAX_TRIMMED_CHUNK_COUNT = 1024;

    /** A trim frees this fraction of the window, so that one record serves many deposits. */
    private static final int TRIM_DIVISOR = 32;

    private final DomainState state;
    private final StoreReader reader;
    private final LeaderLog log;
    private final BorderChannel channel;
    private final FeatureLevels featureLevels;
    private final long maxWindowBytes;
    private final Set<String> trimmingIds = new HashSet<>();

    public DepositStore(
            DomainState state,
            StoreReader reader,
            BorderChannel channel,
            FeatureLevels featureLevels,
            long maxWindowBytes) {
        this.state = state;
        this.reader = reader;
        this.log = reader.log();
        this.channel = channel;
        this.featureLevels = featureLevels;
        this.maxWindowBytes = maxWindowBytes;
    }

    /** Visits the chunks of {@code neighbourId}, or this domain's own if that is empty, after {@code afterId}. Returns whether none remains. */
    public static boolean scanChunks(
            KeyValueView view, String neighbourId, long afterId, Predicate<DepositChunk> visitor) {
        return view.scanAll(
                StoreKeys.createSuccessorKey(StoreKeys.createDepositKey(neighbourId, afterId)),
                StoreKeys.createSuccessorKey(StoreKeys.createDepositKey(neighbourId, Long.MAX_VALUE)),
                DepositChunk.parser(),
                visitor);
    }

    /** Returns evidence with what this domain stores for {@code neighbourId}. */
    public Evidence.Builder createEvidence(String neighbourId) {
        NeighbourPosition position = getPosition(neighbourId);
        return Evidence.newBuilder()
                .setSignedPosition(position.getSignedPosition())
                .setLastDeposit(getLastChunk(neighbourId))
                .setLastDroppedDeposit(getWindow(neighbourId).getLastDropped())
                .setDepositsUncertain(position.getCompleteIncarnation()
                        != state.getHeaderView().getIncarnation());
    }

    public void onPosition(String neighbourId, BorderMessage message) {
        NeighbourPosition stored = getPosition(neighbourId);
        NeighbourPosition updated = NeighbourPosition.newBuilder()
                .setNeighbour(neighbourId)
                .setSignedPosition(message.getSignedPosition())
                .setCompleteIncarnation(
                        message.getDepositsComplete()
                                ? state.getHeaderView().getIncarnation()
                                : stored.getCompleteIncarnation())
                .build();
        if (message.getSignedPosition().size() <= MAX_POSITION_BYTES && !updated.equals(stored)) {
            log.append(LogRecord.newBuilder().setNeighbourPosition(updated));
        }
        if (message.getPositionId() != 0) {
            sendWhenDurable(neighbourId, BorderMessage.newBuilder().setStoredPositionId(message.getPositionId()));
        }
    }

    /** A batch that would leave a gap is not stored. The acknowledgement then tells the neighbour where to continue. */
    public void onBatch(String neighbourId, DepositBatch batch) {
        if (mustShed(batch.getChunksList()) || rejectIfFull(neighbourId, batch.getChunksList())) {
            // The neighbour repeats the batch.
            return;
        }
        long lastId = getLastChunk(neighbourId).getId();
        if (batch.hasLastSkipped() && batch.getLastSkipped().getId() > lastId && batch.getChunksCount() > 0) {
            lastId = batch.getLastSkipped().getId();
            appendTrim(DepositTrim.newBuilder()
                    .setNeighbour(neighbourId)
                    .setWindow(getWindow(neighbourId).toBuilder()
                            .setLastDropped(batch.getLastSkipped().toBuilder().clearContent())));
        }
        for (DepositChunk chunk : batch.getPreviousId() <= lastId ? batch.getChunksList() : List.<DepositChunk>of()) {
            if (chunk.getSerializedSize() > MAX_SEALED_BYTES) {
                break;
            }
            if (chunk.getId() > lastId) {
                lastId = chunk.getId();
                appendChunk(neighbourId, chunk, measureChunk(chunk));
            }
        }
        sendWhenDurable(neighbourId, createAcknowledgement(neighbourId, batch.getPreviousId()));
        trimIfFull(neighbourId);
    }

    public void onBackfillBatch(String neighbourId, DepositBackfillBatch batch) {
        DepositChunk last = findChunk(neighbourId, getLastChunk(neighbourId).getId());
        if (last == null || mustShed(batch.getChunksList()) || rejectIfFull(neighbourId, batch.getChunksList())) {
            return;
        }
        long droppedId = getWindow(neighbourId).getLastDropped().getId();
        // A dishonest neighbour could otherwise exceed the size of an entry with tiny chunks.
        List<DepositChunk> missing = batch.getChunksList().stream()
                .limit(DepositBackfill.MAX_CHUNK_COUNT)
                .filter(chunk -> chunk.getId() > droppedId
                        && chunk.getId() < last.getId()
                        && chunk.getSerializedSize() <= MAX_SEALED_BYTES
                        && findChunk(neighbourId, chunk.getId()) == null)
                .toList();
        // A trim that is being read would skip the new chunks. The neighbour repeats the batch.
        if (!missing.isEmpty() && trimmingIds.contains(neighbourId)) {
            return;
        }
        if (!missing.isEmpty()) {
            log.appendAtomically(() -> {
                missing.forEach(chunk -> appendChunk(neighbourId, chunk, measureChunk(chunk)));
                // Each record makes its chunk the last one.
                appendChunk(neighbourId, last, 0);
            });
        }
        sendWhenDurable(
                neighbourId,
                BorderMessage.newBuilder()
                        .setDepositBackfillAnswer(DepositBackfillAnswer.newBuilder()
                                .setPreviousId(batch.getPreviousId())
                                .setChunkCount(batch.getChunksCount())
                                .setHasRangeEnd(batch.getRangeEndId() <= droppedId
                                        || findChunk(neighbourId, batch.getRangeEndId()) != null)));
        trimIfFull(neighbourId);
    }

    private BorderMessage.Builder createAcknowledgement(String neighbourId, long previousId) {
        DepositAcknowledgement.Builder acknowledgement = DepositAcknowledgement.newBuilder()
                .setPreviousId(previousId)
                .setLastId(getLastChunk(neighbourId).getId())
                .setAcceptsBackfill(true)
                .setWindowBytes(getWindowBytes(neighbourId))
                .setMaxWindowBytes(maxWindowBytes);
        return BorderMessage.newBuilder().setDepositAcknowledgement(acknowledgement);
    }

    private void trimIfFull(String neighbourId) {
        long excessBytes = getWindowBytes(neighbourId) - maxWindowBytes;
        if (excessBytes <= 0
                || !featureLevels.hasLevel(neighbourId, WINDOW_FEATURE_LEVEL)
                || !trimmingIds.add(neighbourId)) {
            return;
        }
        DepositWindow window = getWindow(neighbourId);
        long lastId = getLastChunk(neighbourId).getId();
        long targetBytes = excessBytes + maxWindowBytes / TRIM_DIVISOR;
        reader.readHistory(history -> readTrim(history.view(), neighbourId, window, lastId, targetBytes), trim -> {
            trimmingIds.remove(neighbourId);
            if (trim.getChunkIdsCount() > 0) {
                // A skip may have changed the window meanwhile.
                if (getWindow(neighbourId).equals(window)) {
                    appendTrim(trim.toBuilder());
                }
                trimIfFull(neighbourId);
            }
        });
    }

    /** Returns the oldest chunks before {@code lastId} that have {@code targetBytes} together. Runs on another thread. */
    private static DepositTrim readTrim(
            KeyValueView view, String neighbourId, DepositWindow window, long lastId, long targetBytes) {
        DepositTrim.Builder trim =
                DepositTrim.newBuilder().setNeighbour(neighbourId).setWindow(window);
        DepositWindow.Builder trimmed = trim.getWindowBuilder();
        scanChunks(view, neighbourId, window.getLastDeletedId(), chunk -> {
            if (chunk.getId() >= lastId) {
                return false;
            }
            trim.addChunkIds(chunk.getId());
            trimmed.setLastDeletedId(chunk.getId()).setDroppedBytes(trimmed.getDroppedBytes() + measureChunk(chunk));
            if (chunk.getId() > trimmed.getLastDropped().getId()) {
                trimmed.setLastDropped(chunk.toBuilder().clearContent());
            }
            return trimmed.getDroppedBytes() - window.getDroppedBytes() < targetBytes
                    && trim.getChunkIdsCount() < MAX_TRIMMED_CHUNK_COUNT;
        });
        return trim.build();
    }

    /** The notice precedes every page of a scan that lacks the chunks. */
    private void appendTrim(DepositTrim.Builder trim) {
        log.append(LogRecord.newBuilder().setDepositTrim(trim));
        channel.sendMessage(
                trim.getNeighbour(),
                BorderMessage.newBuilder()
                        .setLastDroppedDeposit(trim.getWindow().getLastDropped()));
    }

    private boolean mustShed(List<DepositChunk> chunks) {
        return log.isBacklogHalfFull()
                || (!chunks.isEmpty() && channel.environment().getDiskSpace() != DiskSpace.SUFFICIENT);
    }

    private boolean rejectIfFull(String neighbourId, List<DepositChunk> chunks) {
        boolean isFull = !chunks.isEmpty()
                && !featureLevels.hasLevel(neighbourId, WINDOW_FEATURE_LEVEL)
                && getWindowBytes(neighbourId) >= maxWindowBytes;
        if (isFull) {
            channel.environment()
                    .logEvent(
                            "deposit_quota_exceeded",
                            "",
                            neighbourId + " runs the previous release, and has reached maxDepositBytes="
                                    + maxWindowBytes);
            channel.sendMessage(neighbourId, BorderMessage.newBuilder().setDepositQuotaExceeded(true));
        }
        return isFull;
    }

    private void appendChunk(String neighbourId, DepositChunk chunk, long addedBytes) {
        log.append(LogRecord.newBuilder()
                .setDepositChunk(DepositChunkRecord.newBuilder()
                        .setNeighbour(neighbourId)
                        .setChunk(chunk.toBuilder()
                                .setStoredBytes(getLastChunk(neighbourId).getStoredBytes() + addedBytes)
                                .setStoredAtMs(channel.environment().getDomainTimeMs()))));
    }

    private void sendWhenDurable(String neighbourId, BorderMessage.Builder answer) {
        log.runWhenAllDurable(() -> channel.sendMessage(neighbourId, answer));
    }

    private static long measureChunk(DepositChunk chunk) {
        return chunk.getContent().size() + ROW_OVERHEAD_BYTES;
    }

    private long getWindowBytes(String neighbourId) {
        return getLastChunk(neighbourId).getStoredBytes()
                - getWindow(neighbourId).getDroppedBytes();
    }

    /** Returns the last chunk of {@code neighbourId} without its content, or the empty one. */
    private DepositChunk getLastChunk(String neighbourId) {
        return Objects.requireNonNullElse(
                log.find(StoreKeys.createLastDepositKey(neighbourId), DepositChunk.parser()),
                DepositChunk.getDefaultInstance());
    }

    private DepositWindow getWindow(String neighbourId) {
        return Objects.requireNonNullElse(
                log.find(Table.DEPOSIT_WINDOW.createKey(ByteString.copyFromUtf8(neighbourId)), DepositWindow.parser()),
                DepositWindow.getDefaultInstance());
    }

    private NeighbourPosition getPosition(String neighbourId) {
        return Objects.requireNonNullElse(
                log.find(
                        Table.NEIGHBOUR_POSITION.createKey(ByteString.copyFromUtf8(neighbourId)),
                        NeighbourPosition.parser()),
                NeighbourPosition.getDefaultInstance());
    }

    private @Nullable DepositChunk findChunk(String neighbourId, long id) {
        return id <= 0 ? null : log.find(StoreKeys.createDepositKey(neighbourId, id), DepositChunk.parser());
    }
}
