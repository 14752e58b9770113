package io.bwbroker.core.origin;

import io.bwbroker.core.state.RecentLatency;
import java.util.LinkedHashMap;

/**
 * Decides whether an origin takes a new request. It keeps the queue short enough that every request it takes is decided
 * well within its deadline. A large burst that is answered quickly is no overload, and neither is a failover.
 */
final class LoadShedder {
    private static final int MAX_NEGOTIATIONS = 4096;
    private static final long SLOW_NEGOTIATION_MS = 250;
    /** Below this count nothing is shed, so that answers keep arriving and show when the overload ends. */
    private static final int MIN_NEGOTIATIONS = 16;

    private static final long MAX_QUEUE_DELAY_MS = 500;
    private static final long STANDING_QUEUE_MS = 200;
    /** Longer than a failover. */
    private static final long MAX_SILENCE_MS = 1000;
    /** Fewer unanswered requests are more likely to wait for a silent neighbour than for a processor. */
    private static final int MIN_SILENT_NEGOTIATIONS = 128;

    private static final long SLOW_ANSWER_MS = 1000;
    private static final long SLOW_ANSWER_MEMORY_MS = 3000;
    /** Longer than the shortest Retry-After. A longer memory would throttle a burst that follows an overload. */
    private static final long LIMIT_MEMORY_MS = 2000;

    private final int shedThreshold;
    private final RecentLatency latency;
    /** Since when each is unblocked, oldest first. Waiting for an unreachable domain is no sign of overload. */
    private final LinkedHashMap<Negotiation, Long> unblockedNegotiations = new LinkedHashMap<>();

    private int negotiationCount;
    private long slowUntilMs;
    private long limitedUntilMs;

    LoadShedder(int shedThreshold, RecentLatency latency) {
        this.shedThreshold = shedThreshold;
        this.latency = latency;
    }

    void add(Negotiation negotiation) {
        negotiationCount++;
        markUnblocked(negotiation, negotiation.getStartMs());
    }

    void markUnblocked(Negotiation negotiation, long nowMs) {
        unblockedNegotiations.putIfAbsent(negotiation, nowMs);
    }

    void markBlocked(Negotiation negotiation) {
        unblockedNegotiations.remove(negotiation);
    }

    void remove(Negotiation negotiation) {
        negotiationCount--;
        unblockedNegotiations.remove(negotiation);
    }

    /** Records that the HOLD that was sent at {@code startMs} has been answered with HELD. */
    void recordAnswer(long startMs, long nowMs) {
        latency.addSample(startMs, nowMs);
        if (nowMs - startMs >= SLOW_ANSWER_MS || latency.getMinimumMs(nowMs) >= STANDING_QUEUE_MS) {
            slowUntilMs = nowMs + SLOW_ANSWER_MEMORY_MS;
        }
    }

    /** Returns whether answers arrive, but late on all paths or very late on some. */
    boolean isAnsweringSlowly(long nowMs) {
        return nowMs < slowUntilMs;
    }

    /**
     * Returns whether to shed the next request. Once an overload has shown, the origin keeps at most half a second of work
     * until it has shed nothing for a while. Otherwise the clients that retry would refill the queue at once.
     */
    boolean shedsRequest(long nowMs) {
        int count = unblockedNegotiations.size();
        boolean exceedsLimit = count >= Math.max(MIN_NEGOTIATIONS, latency.getRecentCount());
        if (exceedsLimit && (nowMs < limitedUntilMs || showsOverload(count, nowMs))) {
            limitedUntilMs = nowMs + LIMIT_MEMORY_MS;
            return true;
        }
        return negotiationCount >= MAX_NEGOTIATIONS;
    }

    private boolean showsOverload(int count, long nowMs) {
        long oldestAgeMs = nowMs - unblockedNegotiations.firstEntry().getValue();
        return (oldestAgeMs >= MAX_QUEUE_DELAY_MS && isAnsweringSlowly(nowMs))
                || (count >= MIN_SILENT_NEGOTIATIONS
                        && Math.min(oldestAgeMs, latency.getSilenceMs(nowMs)) >= MAX_SILENCE_MS)
                || (count >= shedThreshold && oldestAgeMs >= SLOW_NEGOTIATION_MS);
    }
}
