package io.bwbroker.core.model.calendar;

import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Alternatives;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongBinaryOperator;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** The free capacity of one link for a request, for which some load counts as free, such as that of the reservation that it replaces. */
public final class FreeCapacity {
    /** Bounds the work of one search. Its result is then a start before which nothing fits, and the caller asks again. */
    private static final int MAX_SEARCH_STEPS = 32;

    private final LinkCalendar calendar;
    private final LoadSum ignored;

    /** Only the {@code ignored} allocations that occupy {@code linkId} count. */
    public FreeCapacity(LinkCalendar calendar, String linkId, List<Allocation> ignored) {
        this.calendar = calendar;
        this.ignored = LoadSum.create(linkId, ignored);
    }

    public long getFreeMbps(long startS, long endS) {
        return getMinimumMbps(calendar::getFreeMbps, startS, endS);
    }

    public long getUncommittedMbps(long startS, long endS) {
        return getMinimumMbps(calendar::getUncommittedMbps, startS, endS);
    }

    /** Returns whether an outage or a maintenance window is the reason why {@code request}, which does not fit, is refused. */
    public boolean isLimitedByWindow(Allocation request) {
        return calendar.isReducedBelow(request.getStartS(), request.getEndS(), request.getMbps())
                || getMinimumMbps(calendar::getNominalUncommittedMbps, request.getStartS(), request.getEndS())
                        >= request.getMbps();
    }

    /** Returns bounds on what fits beside the committed reservations instead of {@code request}, which does not fit. */
    public Alternatives findAlternatives(Allocation request, long minStartS) {
        Alternatives.Builder alternatives = Alternatives.newBuilder();
        long maxMbps = getUncommittedMbps(request.getStartS(), request.getEndS());
        if (maxMbps > 0) {
            alternatives.setMaxMbps(maxMbps);
        }
        if (request.getMbps() <= calendar.getCapacityMbps()) {
            findNearestStartS(request, 1).ifPresent(alternatives::setLaterStartS);
            findNearestStartS(request, -1).stream()
                    .filter(startS -> startS >= minStartS)
                    .forEach(alternatives::setEarlierStartS);
        }
        return alternatives.build();
    }

    /** {@code step} is 1 to search forward and -1 to search backward. */
    private OptionalLong findNearestStartS(Allocation request, int step) {
        long durationS = request.getEndS() - request.getStartS();
        // The interval reaches from nearS to farS, in the direction of the search.
        long nearS = step > 0 ? request.getStartS() : request.getEndS();
        for (int count = 0; count < MAX_SEARCH_STEPS; count++) {
            long farS = nearS + step * durationS;
            LongPredicate fitsFarPart = lengthS ->
                    getUncommittedMbps(Math.min(farS, farS - step * lengthS), Math.max(farS, farS - step * lengthS))
                            >= request.getMbps();
            if (fitsFarPart.test(durationS)) {
                break;
            }
            long fittingS = findGreatest(fitsFarPart, durationS);
            OptionalLong nextS =
                    fittingS > 0 ? OptionalLong.of(farS - step * fittingS) : findNextChangeS(farS - step, step);
            if (nextS.isEmpty()) {
                return nextS;
            }
            nearS = nextS.getAsLong();
        }
        return OptionalLong.of(step > 0 ? nearS : nearS - durationS);
    }

    private OptionalLong findNextChangeS(long timeS, int step) {
        return LongStream.concat(
                        calendar.listNearestChangesS(timeS, step),
                        ignored.mbpsByStartS().keySet().stream().mapToLong(Long::longValue))
                .filter(changeS -> Long.compare(changeS, timeS) == step)
                .reduce(step > 0 ? Math::min : Math::max);
    }

    /** Returns the greatest value below {@code limit} that satisfies {@code predicate}, which is monotonic, or 0. */
    private static long findGreatest(LongPredicate predicate, long limit) {
        long low = 0;
        for (long high = limit; high - low > 1; ) {
            long middle = (low + high) >>> 1;
            if (predicate.test(middle)) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private long getMinimumMbps(LongBinaryOperator remainingMbps, long startS, long endS) {
        long minimumMbps = Long.MAX_VALUE;
        long periodStartS = startS;
        for (long periodEndS : ignored.listPeriodEndsS(startS, endS)) {
            minimumMbps = Math.min(
                    minimumMbps, remainingMbps.applyAsLong(periodStartS, periodEndS) + ignored.getMbps(periodStartS));
            periodStartS = periodEndS;
        }
        return minimumMbps;
    }
}
