package io.bwbroker.core.state;

import java.util.HashMap;
import java.util.Map;

/** Since when each neighbour has announced without a gap that releases wait upstream. It extends {@link ClockGuard#MAX_SIGNAL_DELAY_S} for them. */
public final class AnnouncedWaits {
    /** The most that a dishonest neighbour gains by announcing a wait that does not exist. */
    private static final long MAX_WAIT_S = 600;

    private record Period(long startMs, long lastAnnouncementMs) {}

    private final Scheduler scheduler;
    private final Map<String, Period> periodsByNeighbour = new HashMap<>();

    AnnouncedWaits(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void recordAnnouncement(String neighbourId) {
        long nowMs = scheduler.getMonotonicMs();
        periodsByNeighbour.put(neighbourId, new Period(nowMs - getWaitMs(neighbourId, nowMs), nowMs));
    }

    /** Returns for how long a release from {@code neighbourId} may have waited since it was announced. */
    long getWaitS(String neighbourId) {
        return Math.min(getWaitMs(neighbourId, scheduler.getMonotonicMs()) / 1000, MAX_WAIT_S);
    }

    private long getWaitMs(String neighbourId, long nowMs) {
        Period period = periodsByNeighbour.get(neighbourId);
        return period == null || nowMs - period.lastAnnouncementMs > ClockGuard.MAX_SIGNAL_DELAY_S * 1000
                ? 0
                : nowMs - period.startMs;
    }
}
