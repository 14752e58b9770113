package io.bwbroker.core.state;

import io.bwbroker.core.model.codec.Load;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Counts the holds and allocations that occupy the calendars, in all and for each payer. */
public final class LiveCounts {
    private static final long SECONDS_PER_DAY = 86_400;

    private static final class PayerCounts {
        final NavigableMap<Long, Integer> countsByEndDay = new TreeMap<>();
        int count;
    }

    private final Map<String, PayerCounts> countsByPayer = new HashMap<>();
    private long prunedDay = Long.MIN_VALUE;
    private int totalCount;

    public int getTotalCount() {
        return totalCount;
    }

    /** Returns the count of the neighbour that pays for {@code load} or, at the origin, of its customer. */
    public int getPayerCount(Load load) {
        PayerCounts counts = countsByPayer.get(load.payerKey());
        return counts == null ? 0 : counts.count;
    }

    /** {@code sign} is 1 to count {@code load}, -1 to stop counting it, or 0. */
    void add(Load load, int sign) {
        long endDay = load.endS() / SECONDS_PER_DAY;
        if (sign != 0 && endDay > prunedDay) {
            PayerCounts counts = countsByPayer.computeIfAbsent(load.payerKey(), _ -> new PayerCounts());
            counts.countsByEndDay.merge(endDay, sign, (count, change) -> count + change == 0 ? null : count + change);
            counts.count += sign;
            totalCount += sign;
        }
    }

    /** Stops counting what ends on the day of {@code horizonS} or earlier. */
    void prune(long horizonS) {
        prunedDay = Math.max(prunedDay, horizonS / SECONDS_PER_DAY);
        for (PayerCounts counts : countsByPayer.values()) {
            Map<Long, Integer> ended = counts.countsByEndDay.headMap(prunedDay, true);
            int endedCount = ended.values().stream().mapToInt(Integer::intValue).sum();
            ended.clear();
            counts.count -= endedCount;
            totalCount -= endedCount;
        }
        countsByPayer.values().removeIf(counts -> counts.count == 0);
    }
}
