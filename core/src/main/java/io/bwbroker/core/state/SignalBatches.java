package io.bwbroker.core.state;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** Handles signals that their sender repeats, and waits for a round of replication after each {@link LeaderLog#MAX_BATCH_BYTES} that they append, or {@link LeaderLog#MAX_BATCH_MS} that they take. */
public final class SignalBatches {
    /** More than the windows of all sweeps of one domain. A further signal is left to its repetition. */
    private static final int MAX_WAITING_COUNT = 4096;

    private record Work(long appendedBytes, long durationMs) {}

    private final class Batch {
        final SequencedMap<Object, Runnable> waitingHandlers = new LinkedHashMap<>();
        long byteCount;
        long durationMs;

        void addWork(Work work) {
            byteCount += work.appendedBytes;
            durationMs += work.durationMs;
            if (isFull()) {
                reader.log().runWhenAllDurable(() -> reader.scheduler().schedule(0, this::runWaitingHandlers));
            }
        }

        boolean isFull() {
            return byteCount >= LeaderLog.MAX_BATCH_BYTES || durationMs >= LeaderLog.MAX_BATCH_MS;
        }

        private void runWaitingHandlers() {
            byteCount = 0;
            durationMs = 0;
            while (!waitingHandlers.isEmpty() && !isFull()) {
                addWork(runHandler(waitingHandlers.pollFirstEntry().getValue()));
            }
        }
    }

    private final StoreReader reader;

    /** One customer's large feed delays no other customer. Only a customer with records has an entry. */
    private final Map<String, Batch> batchesByCustomer = new HashMap<>();

    public SignalBatches(StoreReader reader) {
        this.reader = reader;
    }

    /** Runs {@code handler} now or in a later batch. It does nothing if a signal with an equal {@code key} is waiting. */
    public void handleSignal(String customer, Object key, Runnable handler) {
        Batch batch = batchesByCustomer.get(customer);
        if (batch == null || !batch.isFull()) {
            Work work = runHandler(handler);
            if (work.appendedBytes > 0) {
                batchesByCustomer.computeIfAbsent(customer, _ -> new Batch()).addWork(work);
            }
        } else if (batch.waitingHandlers.size() < MAX_WAITING_COUNT) {
            batch.waitingHandlers.putIfAbsent(key, handler);
        }
    }

    private Work runHandler(Runnable handler) {
        long startMs = reader.scheduler().getMonotonicMs();
        long startBytes = reader.log().getAppendedBytes();
        handler.run();
        return new Work(
                reader.log().getAppendedBytes() - startBytes, reader.scheduler().getMonotonicMs() - startMs);
    }
}
