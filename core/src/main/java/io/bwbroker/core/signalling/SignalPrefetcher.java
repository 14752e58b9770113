package io.bwbroker.core.signalling;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.codec.AttemptSignal;
import io.bwbroker.core.state.NeighbourBudget;
import io.bwbroker.core.state.StoreReader;
import java.util.ArrayDeque;
import java.util.Queue;

/** The received signals that wait for their attempt records to be read from the store. */
final class SignalPrefetcher {
    private static final int MAX_PENDING_COUNT = 16_384;

    private record Follower(long minFinishedCount, Runnable action) {}

    private final StoreReader reader;
    private final NeighbourBudget budget = new NeighbourBudget(NeighbourBudget.MAX_SIGNAL_BYTES);
    private final Queue<Follower> followers = new ArrayDeque<>();
    private long startedCount;
    private long finishedCount;

    SignalPrefetcher(StoreReader reader) {
        this.reader = reader;
    }

    /** Runs {@code handler} once the attempt record is cached. If too many wait it drops {@code signal}, as the next marker shows its sender. */
    void prefetch(String neighbourId, LocalAttempt local, AttemptSignal signal, Runnable handler) {
        long byteCount = signal.getMaxBytes() + NeighbourBudget.estimateBytes(signal.extension());
        if (startedCount - finishedCount < MAX_PENDING_COUNT && budget.hasCapacity(neighbourId, byteCount)) {
            startedCount++;
            budget.addBytes(neighbourId, byteCount);
            reader.prefetch(local.getAttemptRecordKey(), () -> {
                finishedCount++;
                budget.addBytes(neighbourId, -byteCount);
                handler.run();
                while (!followers.isEmpty() && followers.element().minFinishedCount <= finishedCount) {
                    followers.remove().action.run();
                }
            });
        }
    }

    /** Runs {@code action} once as many signals have been handled as are waiting now. */
    void runAfterPending(Runnable action) {
        if (finishedCount == startedCount) {
            action.run();
        } else {
            followers.add(new Follower(startedCount, action));
        }
    }
}
