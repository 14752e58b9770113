package io.bwbroker.core.recovery;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.Page;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.DepositChunkRecord;
import io.bwbroker.proto.LogRecord;
import java.util.function.BiConsumer;

/**
 * The authentic chunks that a scan has returned before every neighbour was heard. An unheard one may know that the operator has abandoned
 * them after an earlier loss, and an import cannot be undone. They are rows of the store until {@link #importChunks}.
 */
final class StagedDeposits {
    private final DomainState state;
    private final LeaderLog log;
    private final Sweep<DepositChunkRecord> sweep;
    private boolean isImporting;

    /** {@code importer} receives each neighbour with its sealed chunk, in the order of the IDs. {@code completionListener} runs after the last one. */
    StagedDeposits(
            DomainState state,
            StoreReader reader,
            BiConsumer<String, DepositChunk> importer,
            Runnable completionListener) {
        this.state = state;
        this.log = reader.log();
        sweep = new Sweep<>(reader, () -> StagedDeposits::readPage, row -> {
            importer.accept(row.getNeighbour(), row.getChunk());
            log.append(LogRecord.newBuilder()
                    .setStagedDeposit(DepositChunkRecord.newBuilder()
                            .setChunk(DepositChunk.newBuilder()
                                    .setId(row.getChunk().getId()))));
        });
        sweep.setCompletionListener(() -> {
            isImporting = false;
            completionListener.run();
        });
    }

    boolean isEmpty() {
        return state.getHeaderView().getStagedDepositCount() == 0;
    }

    boolean containsChunk(long id) {
        return !isEmpty() && log.find(Table.STAGED_DEPOSIT.createKey(id), DepositChunkRecord.parser()) != null;
    }

    void addChunk(String neighbourId, DepositChunk sealed) {
        if (!containsChunk(sealed.getId())) {
            log.append(LogRecord.newBuilder()
                    .setStagedDeposit(DepositChunkRecord.newBuilder()
                            .setNeighbour(neighbourId)
                            .setChunk(sealed)));
        }
    }

    /** Starts the import of the present rows, unless one is running. */
    void importChunks() {
        if (!isImporting && !isEmpty()) {
            isImporting = true;
            sweep.start();
        }
    }

    /** Runs {@code action} once no import is running. */
    void runWhenImported(Runnable action) {
        sweep.runWhenIdle(action);
    }

    private static Page<DepositChunkRecord> readPage(History history, ByteString cursor) {
        return history.listPage(
                Table.STAGED_DEPOSIT,
                DepositChunkRecord.parser(),
                row -> Table.STAGED_DEPOSIT.createKey(row.getChunk().getId()),
                cursor,
                Sweep.PAGE_SIZE);
    }
}
