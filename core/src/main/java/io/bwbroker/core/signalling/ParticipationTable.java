package io.bwbroker.core.signalling;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.core.model.codec.AttemptKey;
import io.bwbroker.core.model.codec.AttemptSignal;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.state.PendingEntry;
import io.bwbroker.core.state.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Owns a leader's participations. One exists from an attempt's hold until its abort or its {@code COMMITTED}. */
final class ParticipationTable {
    private final Map<AttemptKey, Participation> participationsByKey = new LinkedHashMap<>();
    private final Scheduler scheduler;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from eliminating the loads of prefetch.
    private long prefetchSink;

    ParticipationTable(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    @Nullable
    Participation find(AttemptKey attemptKey) {
        return participationsByKey.get(attemptKey);
    }

    /**
     * Loads the participations of {@code signals} into the processor's cache, and changes nothing else. In this short loop the cache misses
     * of several signals overlap, whereas each handler would wait for its own. See journal/decisions/state-thread.md.
     */
    void prefetch(List<PeerSignal> signals) {
        for (int i = 0; i < signals.size(); i++) {
            Participation participation =
                    signals.get(i) instanceof AttemptSignal signal ? find(signal.attempt()) : null;
            if (participation != null) {
                prefetchSink += participation.local.getDomainCount()
                        + participation.hold.getLoad().mbps();
            }
        }
    }

    boolean contains(LocalAttempt local) {
        return participationsByKey.containsKey(local.getAttemptKey());
    }

    boolean isEmpty() {
        return participationsByKey.isEmpty();
    }

    /** Returns a copy, oldest first. */
    List<Participation> listAll() {
        return List.copyOf(participationsByKey.values());
    }

    /** Returns a copy of those that began at or before {@code maxStartMs}. It visits no younger participation. */
    List<Participation> listStartedBy(long maxStartMs) {
        return participationsByKey.values().stream()
                .takeWhile(participation -> participation.startMs <= maxStartMs)
                .toList();
    }

    /** Returns the holds that have been unresolved for a whole deadline, unless {@link StallMonitor} explains that. It visits no younger participation. */
    Stream<Participation> streamStalled() {
        return participationsByKey.values().stream().takeWhile(this::isOld).filter(this::hasStalled);
    }

    /** Returns the other holds. */
    Stream<Participation> streamRecent() {
        return participationsByKey.values().stream()
                .filter(participation -> participation.isHolding() && !hasStalled(participation));
    }

    private boolean hasStalled(Participation participation) {
        return participation.isHolding()
                && isOld(participation)
                && scheduler.getMonotonicMs() >= participation.explainedUntilMs;
    }

    private boolean isOld(Participation participation) {
        return scheduler.getMonotonicMs() - participation.startMs >= Limits.DEADLINE_MS;
    }

    /** {@code local} has no participation, and {@code hold} is durable once {@code entry} is. */
    Participation add(LocalAttempt local, LoggedHold hold, PendingEntry entry) {
        Participation participation = new Participation(local, hold, entry, scheduler.getMonotonicMs());
        participationsByKey.put(local.getAttemptKey(), participation);
        return participation;
    }

    void remove(LocalAttempt local) {
        Participation participation = participationsByKey.remove(local.getAttemptKey());
        if (participation != null) {
            participation.removed = true;
        }
    }
}
