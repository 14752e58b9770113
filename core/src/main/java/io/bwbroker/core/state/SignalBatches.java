package io.bwbroker.core.state;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Handles signals that their sender repeats, and waits for a round of replication after each {@link LeaderLog#MAX_BATCH_BYTES} that they append. */
public final class SignalBatches {
    /** More than the windows of all sweeps of one domain. A further signal is left to its repetition. */
    private static final int MAX_WAITING_COUNT = 4096;

    private final StoreReader reader;
    private final SequencedMap<Object, Runnable> waitingHandlers = new LinkedHashMap<>();
    private long batchBytes;

    public SignalBatches(StoreReader reader) {
        this.reader = reader;
    }

    /** Runs {@code handler} now or in a later batch. It does nothing if a signal with an equal {@code key} is waiting. */
    public void handleSignal(Object key, Runnable handler) {
        if (batchBytes < LeaderLog.MAX_BATCH_BYTES) {
            runHandler(handler);
        } else if (waitingHandlers.size() < MAX_WAITING_COUNT) {
            waitingHandlers.putIfAbsent(key, handler);
        }
    }

    private void runHandler(Runnable handler) {
        LeaderLog log = reader.log();
        long startBytes = log.getAppendedBytes();
        handler.run();
        batchBytes += log.getAppendedBytes() - startBytes;
        if (batchBytes >= LeaderLog.MAX_BATCH_BYTES) {
            log.runWhenAllDurable(() -> reader.scheduler().schedule(0, this::runNextBatch));
        }
    }

    private void runNextBatch() {
        batchBytes = 0;
        while (!waitingHandlers.isEmpty() && batchBytes < LeaderLog.MAX_BATCH_BYTES) {
            runHandler(waitingHandlers.pollFirstEntry().getValue());
        }
    }
}
