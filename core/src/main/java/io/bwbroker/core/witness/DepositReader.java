package io.bwbroker.core.witness;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.signalling.ReceiptSealer;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.DepositBatch;
import io.bwbroker.proto.DepositChunk;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads this domain's durable chunks into sealed batches. */
final class DepositReader {
    private static final int TARGET_BATCH_BYTES = 160 << 10;

    private final StoreReader reader;
    private final ReceiptSealer sealer;

    /** The witnesses that are current all need the same batch, and sealing it costs more than deriving it. */
    private DepositBatch lastBatch = DepositBatch.getDefaultInstance();

    DepositReader(StoreReader reader, ReceiptSealer sealer) {
        this.reader = reader;
        this.sealer = sealer;
    }

    ReceiptSealer getSealer() {
        return sealer;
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

    /** The batch may be empty. The chunks of one leadership have consecutive IDs, and the latest are in memory. */
    DepositBatch readResidentBatch(long afterId, long maxId) {
        if (lastBatch.getPreviousId() == afterId
                && lastBatch.getChunksCount() > 0
                && lastBatch.getChunksList().getLast().getId() == maxId) {
            return lastBatch;
        }
        DepositBatch.Builder batch = DepositBatch.newBuilder().setPreviousId(afterId);
        Predicate<DepositChunk> collector = createCollector(batch, sealer);
        for (long id = afterId + 1; id <= maxId; id++) {
            ByteString key = StoreKeys.createDepositKey("", id);
            DepositChunk chunk = reader.store().isResident(key) ? reader.store().get(key, DepositChunk.parser()) : null;
            if (chunk == null || !collector.test(chunk)) {
                break;
            }
        }
        lastBatch = batch.build();
        return lastBatch;
    }

    /** Reads the chunks after {@code afterId} and after {@code skipped} in the background. */
    void readBatch(long afterId, DepositChunk skipped, Consumer<DepositBatch> onResult) {
        ReceiptSealer ownSealer = sealer;
        reader.store()
                .readInBackground(
                        view -> {
                            DepositBatch.Builder batch =
                                    DepositBatch.newBuilder().setPreviousId(afterId);
                            if (skipped.getId() > afterId) {
                                batch.setPreviousId(skipped.getId()).setLastSkipped(skipped);
                            }
                            DepositStore.scanChunks(view, "", batch.getPreviousId(), createCollector(batch, ownSealer));
                            return batch.build();
                        },
                        batch -> reader.scheduler().schedule(0, () -> onResult.accept(batch)));
    }
}
