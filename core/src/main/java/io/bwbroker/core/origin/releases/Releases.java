package io.bwbroker.core.origin.releases;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.origin.attempts.Attempts;
import io.bwbroker.core.origin.attempts.Operation;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.feeds.ReleaseCredits;
import io.bwbroker.core.origin.flow.FlowControl;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.Reservation;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The releases in progress, and the dependencies that they share. */
public final class Releases {
    /** How unfinished work is continued from the replicated state. */
    public interface Resumption {
        /** Returns the sweep that starts a release again after the outbox has evicted it. */
        Sweep<?> getSweep();

        /** Returns the operation that confirms {@code committing}, and starts it unless it is in progress. */
        Operation resumeCommit(Reservation committing);
    }

    final LeaderLog log;
    final Scheduler scheduler;
    final Participant participant;
    final Feeds feeds;
    final FlowControl flowControl;
    final Attempts attempts;
    final Resumption resumption;
    final Supersessions supersessions;

    private final Map<ByteString, Release> releasesByKey = new HashMap<>();

    public Releases(
            LeaderLog log,
            Scheduler scheduler,
            Participant participant,
            Feeds feeds,
            FlowControl flowControl,
            Attempts attempts,
            Resumption resumption) {
        this.log = log;
        this.scheduler = scheduler;
        this.participant = participant;
        this.feeds = feeds;
        this.flowControl = flowControl;
        this.attempts = attempts;
        this.resumption = resumption;
        this.supersessions = new Supersessions(log, scheduler, participant, attempts, resumption);
    }

    public @Nullable Release findRelease(ByteString reservationKey) {
        return releasesByKey.get(reservationKey);
    }

    public void onSuperseded(ByteString attempt) {
        supersessions.onAnswer(attempt);
    }

    /** Returns the release of {@code releasing}, a result of {@link ReleaseCredits#begin}, and starts it unless it is in progress. */
    public Release startRelease(Reservation releasing) {
        return startRelease(releasing, /* inherited= */ false);
    }

    public Release startRelease(Reservation releasing, boolean inherited) {
        ByteString key = Reservations.createKey(releasing);
        Release release = releasesByKey.get(key);
        if (release == null) {
            release = new Release(
                    this, key, inherited || !releasing.getReplacedBy().isEmpty());
            releasesByKey.put(key, release);
            release.start(releasing);
        }
        return release;
    }

    /** Returns the release of {@code row}, and starts it unless it is in progress. Returns null unless the row is now {@code RELEASING}. */
    public @Nullable Release resumeRelease(Reservation row) {
        Reservation current = Objects.requireNonNull(log.findReservation(Reservations.createKey(row)));
        return current.getPhase() == Reservation.Phase.RELEASING ? startRelease(current) : null;
    }

    void removeRelease(ByteString reservationKey) {
        releasesByKey.remove(reservationKey);
    }
}
