package io.bwbroker.core.witness;

import io.bwbroker.core.signalling.SessionTable;
import io.bwbroker.core.state.NeighbourBudget;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.WitnessState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;

/**
 * Logs which neighbours are absent, so that a restart need not wait for them. The signals of one that returns are deferred until the
 * witnesses have stored a position that shows its return. So it cannot have a commit that a state with its absence lacks, unless the witnesses
 * reveal that loss.
 */
public final class AbsenceTracker {
    /** Longer than a failover of the neighbour. */
    private static final long MIN_ABSENCE_MS = 3000;

    private static final long REVIEW_INTERVAL_MS = 500;
    private static final long QUORUM_CHECK_INTERVAL_MS = 10;

    private final Scheduler scheduler;
    private final SessionTable sessions;
    private final WitnessTable table;
    private final WitnessReplicator replicator;
    private final ToLongFunction<String> absenceMs;
    private final BooleanSupplier isStateVerified;
    private final Runnable changeListener;
    private final Map<String, List<Signal>> deferredSignalsByNeighbour = new HashMap<>();
    private final NeighbourBudget budget = new NeighbourBudget(NeighbourBudget.MAX_SIGNAL_BYTES);
    private BiConsumer<String, Signal> signalHandler = (_, _) -> {};
    private boolean isReviewScheduled;

    /** {@code absenceMs} returns for how long this leader has had no session with a neighbour. */
    public AbsenceTracker(
            Scheduler scheduler,
            SessionTable sessions,
            WitnessTable table,
            WitnessReplicator replicator,
            ToLongFunction<String> absenceMs,
            BooleanSupplier isStateVerified,
            Runnable changeListener) {
        this.scheduler = scheduler;
        this.sessions = sessions;
        this.table = table;
        this.replicator = replicator;
        this.absenceMs = absenceMs;
        this.isStateVerified = isStateVerified;
        this.changeListener = changeListener;
    }

    /** Continues the returns that an earlier leader has begun. {@code newSignalHandler} receives the deferred signals. */
    public void start(BiConsumer<String, Signal> newSignalHandler) {
        signalHandler = newSignalHandler;
        table.getRow().getReturningIdsList().forEach(this::awaitWitnesses);
        scheduleReview();
    }

    /** Called when a session has ended. */
    public void scheduleReview() {
        if (!isReviewScheduled) {
            isReviewScheduled = true;
            scheduler.schedule(REVIEW_INTERVAL_MS, this::runScheduledReview);
        }
    }

    private void runScheduledReview() {
        isReviewScheduled = false;
        reviewAbsences();
    }

    /** Repeats itself while a neighbour without a session is not logged as absent. The caller repeats it once the state is verified. */
    public void reviewAbsences() {
        if (!isStateVerified.getAsBoolean()) {
            return;
        }
        List<String> absentIds = table.getNeighbours().stream()
                .filter(id -> table.isAbsent(id)
                        || (absenceMs.applyAsLong(id) >= MIN_ABSENCE_MS && !deferredSignalsByNeighbour.containsKey(id)))
                .sorted()
                .toList();
        if (!absentIds.equals(table.getRow().getAbsentIdsList())) {
            table.appendRow(table.getRow().toBuilder().clearAbsentIds().addAllAbsentIds(absentIds));
            changeListener.run();
        }
        if (table.getNeighbours().stream().anyMatch(id -> !sessions.isConnected(id) && !table.isAbsent(id))) {
            scheduleReview();
        }
    }

    public void onNeighbourConnected(String neighbourId) {
        if (table.isAbsent(neighbourId)) {
            WitnessState row = table.getRow();
            table.appendRow(row.toBuilder()
                    .clearAbsentIds()
                    .addAllAbsentIds(removeId(row.getAbsentIdsList(), neighbourId))
                    .addReturningIds(neighbourId));
            awaitWitnesses(neighbourId);
        }
    }

    public boolean defersSignals(String neighbourId) {
        return table.isAbsent(neighbourId) || deferredSignalsByNeighbour.containsKey(neighbourId);
    }

    /** Returns true if the caller must not handle {@code signal} now. A signal beyond the budget is dropped, and its sender repeats it. */
    public boolean deferSignal(String neighbourId, Signal signal) {
        // The signal may precede the news of its session.
        onNeighbourConnected(neighbourId);
        List<Signal> signals = deferredSignalsByNeighbour.get(neighbourId);
        if (signals == null) {
            return false;
        }
        long byteCount = NeighbourBudget.estimateBytes(signal);
        if (budget.hasCapacity(neighbourId, byteCount)) {
            budget.addBytes(neighbourId, byteCount);
            signals.add(signal);
        }
        return true;
    }

    private void awaitWitnesses(String neighbourId) {
        deferredSignalsByNeighbour.put(neighbourId, new ArrayList<>());
        awaitQuorum(neighbourId, scheduler.getMonotonicMs() + WitnessSession.TIMEOUT_MS);
    }

    /** The sessions of a new leader open at about the same time, and that of the returning neighbour may be the first. */
    private void awaitQuorum(String neighbourId, long deadlineMs) {
        List<String> witnessIds = table.getSet().getMemberIdsList();
        if (witnessIds.isEmpty()
                || replicator.hasCurrentQuorum(witnessIds)
                || scheduler.getMonotonicMs() >= deadlineMs) {
            replicator.runWhenPositionStored(() -> scheduler.enqueue(() -> finishReturn(neighbourId)));
        } else {
            scheduler.schedule(QUORUM_CHECK_INTERVAL_MS, () -> awaitQuorum(neighbourId, deadlineMs));
        }
    }

    private void finishReturn(String neighbourId) {
        WitnessState row = table.getRow();
        table.appendRow(row.toBuilder()
                .clearReturningIds()
                .addAllReturningIds(removeId(row.getReturningIdsList(), neighbourId)));
        scheduleReview();
        for (Signal signal : Objects.requireNonNull(deferredSignalsByNeighbour.remove(neighbourId))) {
            budget.addBytes(neighbourId, -NeighbourBudget.estimateBytes(signal));
            signalHandler.accept(neighbourId, signal);
        }
    }

    private static List<String> removeId(List<String> ids, String removedId) {
        return ids.stream().filter(id -> !id.equals(removedId)).toList();
    }
}
