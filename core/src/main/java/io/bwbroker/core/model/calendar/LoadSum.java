package io.bwbroker.core.model.calendar;

import io.bwbroker.proto.Allocation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The sum of a few allocations on one link, as a step function of time. */
record LoadSum(NavigableMap<Long, Long> mbpsByStartS) {
    /** Only the {@code allocations} that occupy {@code linkId} count. */
    static LoadSum create(String linkId, List<Allocation> allocations) {
        NavigableMap<Long, Long> steps = new TreeMap<>();
        for (Allocation allocation : allocations) {
            if (allocation.getLinksList().contains(linkId)) {
                steps.merge(allocation.getStartS(), allocation.getMbps(), Long::sum);
                steps.merge(allocation.getEndS(), -allocation.getMbps(), Long::sum);
            }
        }
        long mbps = 0;
        for (Map.Entry<Long, Long> step : steps.entrySet()) {
            mbps += step.getValue();
            step.setValue(mbps);
        }
        return new LoadSum(steps);
    }

    long getMbps(long timeS) {
        Map.Entry<Long, Long> step = mbpsByStartS.floorEntry(timeS);
        return step == null ? 0 : step.getValue();
    }

    /** Returns the ends of the periods of constant load into which the interval divides, in order. */
    List<Long> listPeriodEndsS(long startS, long endS) {
        List<Long> endsS =
                new ArrayList<>(mbpsByStartS.subMap(startS, false, endS, false).keySet());
        endsS.add(endS);
        return endsS;
    }
}
