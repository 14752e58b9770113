package io.bwbroker.core.state;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** Handles signals that their sender repeats, and waits for a round of replication after each {@link LeaderLog#MAX_BATCH_BYTES} that they append. */
public final class SignalBatches {
    /** More than the windows of all sweeps of one domain. A further signal is left to its repetition. */
    private static final int MAX_WAITING_COUNT = 4096;

    private final class Batch {
        final SequencedMap<Object, Runnable> waitingHandlers = new LinkedHashMap<>();
        long byteCount;

        void addBytes(long appendedBytes) {
            byteCount += appendedBytes;
            if (isFull()) {
                reader.log().runWhenAllDurable(() -> reader.scheduler().schedule(0, this::runWaitingHandlers));
            }
        }

        boolean isFull() {
            return byteCount >= LeaderLog.MAX_BATCH_BYTES;
        }

        private void runWaitingHandlers() {
            byteCount = 0;
            while (!waitingHandlers.isEmpty() && !isFull()) {
                addBytes(runHandler(waitingHandlers.pollFirstEntry().getValue()));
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
            long appendedBytes = runHandler(handler);
            if (appendedBytes > 0) {
                batchesByCustomer.computeIfAbsent(customer, _ -> new Batch()).addBytes(appendedBytes);
            }
        } else if (batch.waitingHandlers.size() < MAX_WAITING_COUNT) {
            batch.waitingHandlers.putIfAbsent(key, handler);
        }
    }

    /** Returns the bytes that {@code handler} has appended. */
    private long runHandler(Runnable handler) {
        long startBytes = reader.log().getAppendedBytes();
        handler.run();
        return reader.log().getAppendedBytes() - startBytes;
    }
}
