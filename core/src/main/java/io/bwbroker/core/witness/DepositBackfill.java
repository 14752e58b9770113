package io.bwbroker.core.witness;

import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.signalling.Keyring;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.DepositBackfillAnswer;
import io.bwbroker.proto.DepositBackfillBatch;
import io.bwbroker.proto.DepositBatch;
import io.bwbroker.proto.DepositChunk;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One pass that sends a neighbour the chunks that it lacks below its last one. A domain that has lost data can deposit before it has
 * recovered its earlier chunks, and the ordinary transfer never goes back. The chunks of one leadership form a range of consecutive IDs, and
 * are stored in order, so a neighbour that has the last chunk of a range has all of it.
 */
final class DepositBackfill {
    static final int MAX_CHUNK_COUNT = 256;

    private final class Request extends Outbox.Entry {
        final DepositBackfillBatch batch;

        Request(DepositBackfillBatch batch) {
            this.batch = batch;
        }

        @Override
        protected void send() {
            channel.sendMessage(neighbourId, BorderMessage.newBuilder().setDepositBackfillBatch(batch));
        }

        @Override
        protected String getNeighbourId() {
            return neighbourId;
        }
    }

    /** Runs on another thread. */
    private record BatchQuery(Keyring keyring, long afterId, long maxId, boolean includesChunks) {
        /** Returns the empty batch if no chunk remains. */
        DepositBackfillBatch readBatch(KeyValueView view) {
            DepositBackfillBatch.Builder batch =
                    DepositBackfillBatch.newBuilder().setPreviousId(afterId);
            DepositStore.scanChunks(view, "", afterId, first -> {
                if (first.getId() <= maxId) {
                    batch.setRangeEndId(findRangeEndId(view, first.getId()));
                }
                return false;
            });
            if (includesChunks) {
                DepositBatch.Builder sealed = DepositBatch.newBuilder();
                Predicate<DepositChunk> collector = DepositReader.createCollector(sealed, keyring);
                DepositStore.scanChunks(
                        view,
                        "",
                        afterId,
                        chunk -> chunk.getId() <= batch.getRangeEndId()
                                && collector.test(chunk)
                                && sealed.getChunksCount() < MAX_CHUNK_COUNT);
                batch.addAllChunks(sealed.getChunksList());
            }
            return batch.build();
        }

        /** An exponential search. */
        private long findRangeEndId(KeyValueView view, long firstId) {
            long endId = firstId;
            long step = 1;
            while (step > 0) {
                if (endId + step <= maxId
                        && view.get(StoreKeys.createDepositKey("", endId + step), DepositChunk.parser()) != null) {
                    endId += step;
                    step *= 2;
                } else {
                    step /= 2;
                }
            }
            return endId;
        }
    }

    private final StoreReader reader;
    private final BorderChannel channel;
    private final Keyring keyring;
    private final String neighbourId;
    private final long maxId;
    private final Runnable completionListener;
    private @Nullable Request openRequest;
    private boolean cancelled;

    /** The pass covers the chunks up to {@code maxId}, which the neighbour has acknowledged. */
    DepositBackfill(
            StoreReader reader,
            BorderChannel channel,
            Keyring keyring,
            String neighbourId,
            long maxId,
            Runnable completionListener) {
        this.reader = reader;
        this.channel = channel;
        this.keyring = keyring;
        this.neighbourId = neighbourId;
        this.maxId = maxId;
        this.completionListener = completionListener;
    }

    void start() {
        sendBatch(0, /* includesChunks= */ false);
    }

    void cancel() {
        cancelled = true;
        if (openRequest != null) {
            openRequest.cancel();
        }
    }

    void onAnswer(DepositBackfillAnswer answer) {
        Request request = openRequest;
        if (request == null
                || request.batch.getPreviousId() != answer.getPreviousId()
                || request.batch.getChunksCount() != answer.getChunkCount()) {
            return;
        }
        request.complete();
        openRequest = null;
        DepositBackfillBatch batch = request.batch;
        long sentId = batch.getChunksCount() == 0
                ? batch.getPreviousId()
                : batch.getChunksList().getLast().getId();
        boolean isRangeFinished = answer.getHasRangeEnd() || sentId == batch.getRangeEndId();
        sendBatch(isRangeFinished ? batch.getRangeEndId() : sentId, !isRangeFinished);
    }

    private void sendBatch(long afterId, boolean includesChunks) {
        BatchQuery query = new BatchQuery(keyring, afterId, maxId, includesChunks);
        reader.store()
                .readInBackground(
                        query::readBatch,
                        batch -> reader.scheduler().schedule(0, () -> {
                            if (cancelled) {
                                return;
                            }
                            if (batch.getRangeEndId() == 0) {
                                completionListener.run();
                            } else {
                                Request request = new Request(batch);
                                openRequest = request;
                                reader.scheduler().getOutbox().add(request);
                            }
                        }));
    }
}
