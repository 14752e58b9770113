package io.bwbroker.core.state;

import io.bwbroker.proto.Allocation;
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

    /** Returns the count of the neighbour that pays for {@code allocation} or, at the origin, of its customer. */
    public int getPayerCount(Allocation allocation) {
        PayerCounts counts = countsByPayer.get(getPayerKey(allocation));
        return counts == null ? 0 : counts.count;
    }

    /** {@code sign} is 1 to count {@code allocation}, -1 to stop counting it, or 0. */
    void add(Allocation allocation, int sign) {
        long endDay = allocation.getEndS() / SECONDS_PER_DAY;
        if (sign != 0 && endDay > prunedDay) {
            PayerCounts counts = countsByPayer.computeIfAbsent(getPayerKey(allocation), _ -> new PayerCounts());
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

    /** Returns the upstream domain, or else ORIGIN/CUSTOMER, which is no domain's name. */
    private static String getPayerKey(Allocation allocation) {
        String reservationId = allocation.getReservationId();
        return allocation.getUpstreamDomain().isEmpty()
                ? reservationId.substring(0, reservationId.lastIndexOf('/'))
                : allocation.getUpstreamDomain();
    }
}
