package io.bwbroker.core.origin.attempts;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.codec.AttemptKey;
import io.bwbroker.core.origin.traces.RecentSetups;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.Reservation;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Maps each open attempt of this origin to the operation that receives its signals. */
public final class Attempts {
    final Scheduler scheduler;
    final Participant participant;
    private final String domainId;
    private final RecentDelays recentDelays = new RecentDelays();
    private final RecentSetups recentSetups;
    private final Map<AttemptKey, Operation> operationsByAttempt = new HashMap<>();

    public Attempts(String domainId, Scheduler scheduler, Participant participant) {
        this.domainId = domainId;
        this.scheduler = scheduler;
        this.participant = participant;
        this.recentSetups = new RecentSetups(scheduler);
    }

    public @Nullable Operation findOperation(AttemptKey attempt) {
        return operationsByAttempt.get(attempt);
    }

    public void registerAttempt(LocalAttempt local, Operation operation) {
        operationsByAttempt.put(local.getAttemptKey(), operation);
    }

    public void unregisterAttempt(LocalAttempt local) {
        operationsByAttempt.remove(local.getAttemptKey());
    }

    /** {@code reservation} is decided. */
    public LocalAttempt parseAttempt(Reservation reservation) {
        return LocalAttempt.parseStored(reservation.getAttempt(), domainId);
    }

    public RecentSetups getRecentSetups() {
        return recentSetups;
    }

    public RecentDelays getRecentDelays() {
        return recentDelays;
    }

    void recordRoundTrip(long roundTripMs) {
        long nowMs = scheduler.getMonotonicMs();
        scheduler.getOutbox().recordRoundTrip(roundTripMs, nowMs);
        recentDelays.recordDelay(roundTripMs, nowMs);
    }
}
