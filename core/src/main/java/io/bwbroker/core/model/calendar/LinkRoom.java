package io.bwbroker.core.model.calendar;

import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Alternatives;
import java.util.OptionalLong;
import java.util.function.LongBinaryOperator;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The room on one link for a request, for which {@code ignoredMbps} from {@code ignoredStartS} to {@code ignoredEndS} count
 * as free: the load of the reservation that it replaces.
 */
public record LinkRoom(LinkCalendar calendar, long ignoredStartS, long ignoredEndS, long ignoredMbps) {
    /** Bounds the work of one search. Its result is then a start before which nothing fits, and the caller asks again. */
    private static final int MAX_SEARCH_STEPS = 32;

    /** {@code ignored} counts only if it occupies {@code linkId}. */
    public static LinkRoom create(LinkCalendar calendar, String linkId, @Nullable Allocation ignored) {
        return ignored == null || !ignored.getLinksList().contains(linkId)
                ? new LinkRoom(calendar, 0, 0, 0)
                : new LinkRoom(calendar, ignored.getStartS(), ignored.getEndS(), ignored.getMbps());
    }

    public long getFreeMbps(long startS, long endS) {
        return getMinimumMbps(calendar::getFreeMbps, startS, endS);
    }

    public long getUncommittedMbps(long startS, long endS) {
        return getMinimumMbps(calendar::getUncommittedMbps, startS, endS);
    }

    /** Returns bounds on what committed reservations leave room for instead of {@code request}, which does not fit. */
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
        return LongStream.concat(calendar.listNearestChangesS(timeS, step), LongStream.of(ignoredStartS, ignoredEndS))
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
        long overlapStartS = Math.clamp(ignoredStartS, startS, endS);
        long overlapEndS = Math.clamp(ignoredEndS, startS, endS);
        if (overlapStartS >= overlapEndS) {
            return remainingMbps.applyAsLong(startS, endS);
        }
        long minimumMbps = remainingMbps.applyAsLong(overlapStartS, overlapEndS) + ignoredMbps;
        if (startS < overlapStartS) {
            minimumMbps = Math.min(minimumMbps, remainingMbps.applyAsLong(startS, overlapStartS));
        }
        return overlapEndS < endS ? Math.min(minimumMbps, remainingMbps.applyAsLong(overlapEndS, endS)) : minimumMbps;
    }
}
