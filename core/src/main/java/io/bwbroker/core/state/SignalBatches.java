package io.bwbroker.core.state;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;

/** Handles signals that their sender repeats, and waits for a round of replication after each {@link LeaderLog#MAX_BATCH_BYTES} that they append, or {@link LeaderLog#MAX_BATCH_MS} that they take. */
public final class SignalBatches {
    /** More than the windows of all sweeps of one domain. A further signal is left to its repetition. */
    private static final int MAX_WAITING_COUNT = 4096;

    private record Work(long appendedBytes, long durationMs) {}

    private final class Batch {
        final SequencedMap<Object, Runnable> waitingHandlers = new LinkedHashMap<>();
        long byteCount;
        long durationMs;
        boolean full;

        void addWork(Work work) {
            byteCount += work.appendedBytes;
            durationMs += work.durationMs;
            full = byteCount >= limitScaler.applyAsLong(LeaderLog.MAX_BATCH_BYTES)
                    || durationMs >= limitScaler.applyAsLong(LeaderLog.MAX_BATCH_MS);
            if (full) {
                reader.log().runWhenAllDurable(() -> reader.scheduler().schedule(0, this::runWaitingHandlers));
            }
        }

        void addWaitingHandler(Object key, Runnable handler) {
            if (waitingHandlers.size() < MAX_WAITING_COUNT) {
                waitingHandlers.putIfAbsent(key, handler);
            }
        }

        private void runWaitingHandlers() {
            byteCount = 0;
            durationMs = 0;
            full = false;
            while (!waitingHandlers.isEmpty() && !full) {
                addWork(runHandler(waitingHandlers.pollFirstEntry().getValue()));
            }
        }
    }

    private final StoreReader reader;
    private final LongUnaryOperator limitScaler;

    /** One customer's large feed delays no other customer. Only a customer with records has an entry. */
    private final Map<String, Batch> batchesByCustomer = new HashMap<>();

    public SignalBatches(StoreReader reader) {
        this(reader, LongUnaryOperator.identity());
    }

    /** {@code limitScaler} returns the present part of each limit of a batch. */
    public SignalBatches(StoreReader reader, LongUnaryOperator limitScaler) {
        this.reader = reader;
        this.limitScaler = limitScaler;
    }

    /** Runs {@code handler} now or in a later batch. It does nothing if a signal with an equal {@code key} is waiting. */
    public void handleSignal(String customer, Object key, Runnable handler) {
        Batch batch = batchesByCustomer.get(customer);
        if (batch == null || !batch.full) {
            Work work = runHandler(handler);
            if (work.appendedBytes > 0) {
                batchesByCustomer.computeIfAbsent(customer, _ -> new Batch()).addWork(work);
            }
        } else {
            batch.addWaitingHandler(key, handler);
        }
    }

    /** Runs {@code handler} at once, or as the last signal of the longest queue that has a key which passes {@code keyCheck}. */
    public void handleAfterWaiting(Predicate<Object> keyCheck, Object key, Runnable handler) {
        batchesByCustomer.values().stream()
                .filter(batch -> batch.waitingHandlers.keySet().stream().anyMatch(keyCheck))
                .max(Comparator.comparingInt(batch -> batch.waitingHandlers.size()))
                .ifPresentOrElse(batch -> batch.addWaitingHandler(key, handler), handler);
    }

    private Work runHandler(Runnable handler) {
        long startMs = reader.scheduler().getMonotonicMs();
        long startBytes = reader.log().getAppendedBytes();
        handler.run();
        return new Work(
                reader.log().getAppendedBytes() - startBytes, reader.scheduler().getMonotonicMs() - startMs);
    }
}
