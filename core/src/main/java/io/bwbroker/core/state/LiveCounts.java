package io.bwbroker.core.state;

import io.bwbroker.core.model.codec.Load;
import io.bwbroker.core.model.ledger.LoadIndex;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.agrona.collections.Long2LongCounterMap;

/** Counts the holds and allocations that occupy the calendars, in all and for each payer. */
public final class LiveCounts {
    private static final long SECONDS_PER_DAY = LoadIndex.COUNT_INTERVAL_S;

    private static final class PayerCounts {
        final Long2LongCounterMap countsByEndDay = new Long2LongCounterMap(/* initialValue= */ 0);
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

    /** {@code count} is negative to stop counting earlier ones. */
    void add(String payerKey, long endS, int count) {
        long endDay = endS / SECONDS_PER_DAY;
        if (count != 0 && endDay > prunedDay) {
            PayerCounts counts = countsByPayer.computeIfAbsent(payerKey, _ -> new PayerCounts());
            counts.countsByEndDay.addAndGet(endDay, count);
            counts.count += count;
            totalCount += count;
        }
    }

    /** Stops counting what ends on the day of {@code horizonS} or earlier. */
    void prune(long horizonS) {
        prunedDay = Math.max(prunedDay, horizonS / SECONDS_PER_DAY);
        for (PayerCounts counts : countsByPayer.values()) {
            LongStream.Builder endDays = LongStream.builder();
            counts.countsByEndDay.forEach((endDay, _) -> endDays.add(endDay));
            int endedCount = (int) endDays.build()
                    .filter(endDay -> endDay <= prunedDay)
                    .map(counts.countsByEndDay::remove)
                    .sum();
            counts.count -= endedCount;
            totalCount -= endedCount;
        }
        countsByPayer.values().removeIf(counts -> counts.count == 0);
    }
}
