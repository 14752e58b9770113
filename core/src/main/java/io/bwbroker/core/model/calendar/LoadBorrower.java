package io.bwbroker.core.model.calendar;

import io.bwbroker.proto.Allocation;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Covers the load of one hold with that of replaced allocations. On every link and at every instant, the hold borrows at most
 * its own load, and an allocation lends at most its own. Neither an abort nor a release can therefore raise a link's total load.
 */
public final class LoadBorrower {
    /** Bounds the size of a hold record, and the work for one lender. To borrow less is always safe. */
    private static final int MAX_LOAD_COUNT = 2048;

    private final Allocation allocation;
    private final List<Allocation> borrowedLoads = new ArrayList<>();

    public LoadBorrower(Allocation allocation) {
        this.allocation = allocation;
    }

    /** Returns all that {@link #borrowLoads} has returned. */
    public List<Allocation> getBorrowedLoads() {
        return borrowedLoads;
    }

    /** Borrows as much as possible of what {@code lentLoads} leave of {@code lender}. Call it once for each lender. */
    public List<Allocation> borrowLoads(Allocation lender, List<Allocation> lentLoads) {
        long startS = Math.max(allocation.getStartS(), lender.getStartS());
        long endS = Math.min(allocation.getEndS(), lender.getEndS());
        if (startS >= endS || borrowedLoads.size() + lentLoads.size() >= MAX_LOAD_COUNT) {
            return List.of();
        }
        List<Allocation> loads = new ArrayList<>();
        for (String linkId : allocation.getLinksList()) {
            if (lender.getLinksList().contains(linkId)) {
                loads.addAll(listMinimumLoads(
                        linkId,
                        startS,
                        endS,
                        new Remainder(allocation.getMbps(), LoadSum.create(linkId, borrowedLoads)),
                        new Remainder(lender.getMbps(), LoadSum.create(linkId, lentLoads))));
            }
        }
        borrowedLoads.addAll(loads);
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
