package io.bwbroker.core.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Limits the repetitions on each path, so that signals without an answer cost the same however many they are. */
final class RepetitionLimit {
    private static final long PERIOD_MS = 1000;

    private final int countPerPeriod;
    /** A count is negative while answers have added more than the repetitions have used. */
    private final Map<List<String>, Integer> usedCountsByPath = new HashMap<>();

    private long periodEndMs = Long.MIN_VALUE;

    RepetitionLimit(int countPerPeriod) {
        this.countPerPeriod = countPerPeriod;
    }

    /** Returns whether one more signal may be repeated on {@code path}, and counts it if so. */
    boolean tryAcquire(List<String> path, long nowMs) {
        if (nowMs >= periodEndMs) {
            periodEndMs = nowMs + PERIOD_MS;
            usedCountsByPath.values().removeIf(count -> count >= 0);
            usedCountsByPath.replaceAll((_, count) -> count / 2);
        }
        int usedCount = usedCountsByPath.getOrDefault(path, 0);
        if (usedCount < countPerPeriod) {
            usedCountsByPath.put(path, usedCount + 1);
        }
        return usedCount < countPerPeriod;
    }

    /** A repetition that has ended its signal permits two more, so the rate doubles with each round trip while repeating helps. */
    void recordSuccess(List<String> path) {
        usedCountsByPath.merge(path, -2, Integer::sum);
    }
}
