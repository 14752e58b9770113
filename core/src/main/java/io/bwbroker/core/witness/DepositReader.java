package io.bwbroker.core.witness;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.signalling.Keyring;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.DepositBatch;
import io.bwbroker.proto.DepositChunk;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads this domain's durable chunks into sealed batches. */
final class DepositReader {
    private static final int TARGET_BATCH_BYTES = 160 << 10;

    private final StoreReader reader;
    private final Keyring keyring;

    /** The witnesses that are current all need the same batch, and sealing it costs more than deriving it. */
    private DepositBatch lastBatch = DepositBatch.getDefaultInstance();

    DepositReader(StoreReader reader, Keyring keyring) {
        this.reader = reader;
        this.keyring = keyring;
    }

    Keyring getKeyring() {
        return keyring;
    }

    /** Returns a visitor that seals chunks into {@code batch} until that is full. */
    static Predicate<DepositChunk> createCollector(DepositBatch.Builder batch, Keyring keyring) {
        int[] byteCount = {0};
        return chunk -> {
            DepositChunk sealed = keyring.getSealer().sealDeposit(chunk);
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
        Predicate<DepositChunk> collector = createCollector(batch, keyring);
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
        Keyring ownKeyring = keyring;
        reader.store()
                .readInBackground(
                        view -> {
                            DepositBatch.Builder batch =
                                    DepositBatch.newBuilder().setPreviousId(afterId);
                            if (skipped.getId() > afterId) {
                                batch.setPreviousId(skipped.getId()).setLastSkipped(skipped);
                            }
                            DepositStore.scanChunks(
                                    view, "", batch.getPreviousId(), createCollector(batch, ownKeyring));
                            return batch.build();
                        },
                        batch -> reader.scheduler().schedule(0, () -> onResult.accept(batch)));
    }
}
