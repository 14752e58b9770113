package io.bwbroker.core.model.ledger;

import com.google.common.collect.Iterables;
import io.bwbroker.proto.Disruption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The outages of a booked reservation with the interval {@code [startS, endS)}. */
public record OutageList(List<Disruption> outages, long startS, long endS) {
    /** Further elements for outages that have begun, so that planned ones never hide them. */
    private static final int RESERVED_COUNT = 4;

    public boolean containsOutage(Disruption outage) {
        return findIndex(outage) >= 0;
    }

    /** Returns the outages after a notice of {@code outage} at {@code nowS}, or null if it must wait because too many have not ended. */
    public @Nullable List<Disruption> applyNotice(Disruption outage, long nowS) {
        List<Disruption> result = new ArrayList<>(outages);
        int index = findIndex(outage);
        Disruption bounded = Disruptions.boundStart(outage, nowS);
        if (index >= 0) {
            // An outage only ever shrinks, so the order of its notices does not matter.
            Disruption known = outages.get(index);
            result.set(
                    index,
                    known.toBuilder()
                            .setEndS(Math.min(known.getEndS(), outage.getEndS()))
                            .build());
        } else if (Disruptions.overlaps(outage, startS, endS) && !Disruptions.isInHull(outages, bounded)) {
            result.removeIf(known -> !Disruptions.overlaps(known, startS, endS));
            if (result.size() >= Disruptions.MAX_OUTAGE_COUNT
                    && !mergeClosestEnded(result, nowS)
                    && (outage.getStartS() > nowS || result.size() >= Disruptions.MAX_OUTAGE_COUNT + RESERVED_COUNT)) {
                return null;
            }
            result.add(bounded);
        }
        return result;
    }

    private int findIndex(Disruption outage) {
        return Iterables.indexOf(outages, known -> Disruptions.hasSameCause(known, outage));
    }

    /** Replaces two ended outages with their hull, whose gap is credited too. Returns false if fewer than two have ended. */
    private static boolean mergeClosestEnded(List<Disruption> outages, long nowS) {
        List<Disruption> ended = outages.stream()
                .filter(outage -> outage.getEndS() <= nowS)
                .sorted(Comparator.comparingLong(Disruption::getStartS))
                .toList();
        int index = IntStream.range(1, ended.size())
                .boxed()
                .min(Comparator.comparingLong(next ->
                        ended.get(next).getStartS() - ended.get(next - 1).getEndS()))
                .orElse(0);
        if (index == 0) {
            return false;
        }
        Disruption earlier = ended.get(index - 1);
        Disruption later = ended.get(index);
        outages.remove(later);
        outages.set(
                outages.indexOf(earlier),
                earlier.toBuilder()
                        .clearSerial()
                        .setEndS(Math.max(earlier.getEndS(), later.getEndS()))
                        .build());
        return true;
    }
}
