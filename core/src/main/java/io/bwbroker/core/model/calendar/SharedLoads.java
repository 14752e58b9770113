package io.bwbroker.core.model.calendar;

import io.bwbroker.proto.Allocation;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Covers the load of one hold with that of replaced allocations. On every link and at every instant, the hold shares at most
 * its own load, and so does an allocation. Neither an abort nor a release can therefore raise a link's total load.
 */
public final class SharedLoads {
    /** Bounds the size of a hold record, and the work for one replaced allocation. To share less is always safe. */
    private static final int MAX_LOAD_COUNT = 2048;

    private final Allocation allocation;
    private final List<Allocation> sharedLoads = new ArrayList<>();

    public SharedLoads(Allocation allocation) {
        this.allocation = allocation;
    }

    /** Returns all that {@link #shareLoads} has returned. */
    public List<Allocation> getLoads() {
        return sharedLoads;
    }

    /** Shares as much as possible of what {@code earlierSharedLoads} leave of {@code replaced}. Call it once for each replaced allocation. */
    public List<Allocation> shareLoads(Allocation replaced, List<Allocation> earlierSharedLoads) {
        long startS = Math.max(allocation.getStartS(), replaced.getStartS());
        long endS = Math.min(allocation.getEndS(), replaced.getEndS());
        if (startS >= endS || sharedLoads.size() + earlierSharedLoads.size() >= MAX_LOAD_COUNT) {
            return List.of();
        }
        List<Allocation> loads = new ArrayList<>();
        for (String linkId : allocation.getLinksList()) {
            if (replaced.getLinksList().contains(linkId)) {
                loads.addAll(listMinimumLoads(
                        linkId,
                        startS,
                        endS,
                        new Remainder(allocation.getMbps(), LoadSum.create(linkId, sharedLoads)),
                        new Remainder(replaced.getMbps(), LoadSum.create(linkId, earlierSharedLoads))));
            }
        }
        sharedLoads.addAll(loads);
        return loads;
    }

    private record Remainder(long totalMbps, LoadSum used) {
        long getMbps(long timeS) {
            return totalMbps - used.getMbps(timeS);
        }
    }

    /** Returns the minimum of the two remainders, as one load for each period in which it is constant and positive. */
    private static List<Allocation> listMinimumLoads(
            String linkId, long startS, long endS, Remainder needed, Remainder available) {
        NavigableSet<Long> changesS = new TreeSet<>(needed.used.listPeriodEndsS(startS, endS));
        changesS.addAll(available.used.listPeriodEndsS(startS, endS));
        List<Allocation> loads = new ArrayList<>();
        long periodStartS = startS;
        for (long changeS : changesS) {
            long mbps = Math.min(needed.getMbps(periodStartS), available.getMbps(periodStartS));
            if (changeS == endS || mbps != Math.min(needed.getMbps(changeS), available.getMbps(changeS))) {
                if (mbps > 0) {
                    loads.add(Allocation.newBuilder()
                            .addLinks(linkId)
                            .setMbps(mbps)
                            .setStartS(periodStartS)
                            .setEndS(changeS)
                            .build());
                }
                periodStartS = changeS;
            }
        }
        return loads;
    }
}
