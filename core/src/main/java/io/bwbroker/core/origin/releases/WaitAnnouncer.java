package io.bwbroker.core.origin.releases;

import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Tells the domains of each path that releases wait for it here, so that they accept the times of those releases when they arrive. */
final class WaitAnnouncer {
    /** Several announcements in a row may be lost. */
    private static final long INTERVAL_MS = ClockGuard.MAX_SIGNAL_DELAY_S * 1000 / 6;

    /** The releases that wait for one path. */
    final class WaitingPath {
        private final List<String> domains;
        private int releaseCount;

        private WaitingPath(List<String> domains) {
            this.domains = domains;
        }

        void removeRelease() {
            if (--releaseCount == 0) {
                waitingPaths.remove(domains);
            }
        }
    }

    private final Scheduler scheduler;
    private final Participant participant;
    private final Map<List<String>, WaitingPath> waitingPaths = new LinkedHashMap<>();
    private boolean scheduled;

    WaitAnnouncer(Scheduler scheduler, Participant participant) {
        this.scheduler = scheduler;
        this.participant = participant;
    }

    /** {@code downstreamDomains} is not empty. */
    WaitingPath addRelease(List<String> downstreamDomains) {
        WaitingPath path = waitingPaths.computeIfAbsent(List.copyOf(downstreamDomains), WaitingPath::new);
        path.releaseCount++;
        scheduleAnnouncement();
        return path;
    }

    private void scheduleAnnouncement() {
        if (!scheduled && !waitingPaths.isEmpty()) {
            scheduled = true;
            scheduler.schedule(INTERVAL_MS, () -> {
                scheduled = false;
                waitingPaths.keySet().forEach(participant::announceWaitingReleases);
                scheduleAnnouncement();
            });
        }
    }
}
