package io.bwbroker.simulation.scenario;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeMap;
import com.google.common.collect.TreeRangeSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a customer has asked of one feed, by the rules of docs/customer/feeds.md. It learns of no termination, reroute or failover. */
final class FeedIntentModel {
    /** The owner of time that is not extra time, and the key of the layer that a revision leaves. */
    static final String MAIN = "";

    /** Each request since the last revision has added a layer, which maps its time to the ID of the extra time. The later layer prevails. */
    static final class Leg {
        private final Map<String, RangeMap<Long, String>> layersByRequestId = new LinkedHashMap<>();

        /** The layers of moved extra time, which still shares the reservation of other time. */
        private final Set<String> movedIds = new HashSet<>();

        RangeMap<Long, String> getSegments() {
            RangeMap<Long, String> segments = TreeRangeMap.create();
            layersByRequestId.values().forEach(layer -> layer.asMapOfRanges().forEach(segments::putCoalescing));
            return segments;
        }

        RangeSet<Long> getTime() {
            return TreeRangeSet.create(getSegments().asMapOfRanges().keySet());
        }

        RangeSet<Long> getExtraTime(String requestId) {
            RangeSet<Long> time = TreeRangeSet.create();
            getSegments().asMapOfRanges().forEach((range, owner) -> {
                if (owner.equals(requestId)) {
                    time.add(range);
                }
            });
            return time;
        }

        /** Includes the extra time that a later layer hides. */
        List<String> listExtraIds() {
            return layersByRequestId.values().stream()
                    .flatMap(layer -> layer.asMapOfRanges().values().stream())
                    .filter(owner -> !owner.equals(MAIN))
                    .distinct()
                    .toList();
        }

        private RangeMap<Long, String> addLayer(String requestId, Range<Long> time, String owner) {
            RangeMap<Long, String> layer = TreeRangeMap.create();
            layer.put(time, owner);
            layersByRequestId.put(requestId, layer);
            return layer;
        }

        private void removeExtraTime(String requestId) {
            layersByRequestId
                    .values()
                    .forEach(layer -> layer.asMapOfRanges().values().removeIf(requestId::equals));
        }
    }

    final Leg primary = new Leg();

    @Nullable
    Leg backup;

    long startS;
    long endS;
    long mbps = 1_000;

    FeedIntentModel(long startS, long endS) {
        this.startS = startS;
        this.endS = endS;
        primary.addLayer(MAIN, getInterval(), MAIN);
    }

    Range<Long> getInterval() {
        return Range.closedOpen(startS, endS);
    }

    List<Leg> listLegs() {
        return backup == null ? List.of(primary) : List.of(primary, backup);
    }

    /** {@code extends} continues the leg's last time in the interval or at its end. */
    void extendLeg(Leg leg, String requestId, long durationS) {
        RangeSet<Long> time = leg.getTime();
        long fromS = time.rangeContaining(time.subRangeSet(Range.closedOpen(startS, endS + 1))
                                .span()
                                .upperEndpoint()
                        - 1)
                .upperEndpoint();
        leg.addLayer(requestId, Range.closedOpen(fromS, fromS + durationS), selectOwner(requestId, fromS));
        if (leg == primary) {
            endS = leg.getTime().rangeContaining(fromS).upperEndpoint();
        }
    }

    void releaseExtraTime(Leg leg, String requestId) {
        leg.removeExtraTime(requestId);
        if (leg == primary) {
            setInterval(leg.getTime().subRangeSet(getInterval()).span());
        }
    }

    /** The request {@code requestId} gives the extra time {@code oldId} the time {@code newTime}. */
    void replaceExtraTime(Leg leg, String oldId, boolean hasMoved, String requestId, Range<Long> newTime, long nowS) {
        if (hasMoved) {
            leg.movedIds.add(requestId);
        }
        Range<Long> oldRun =
                leg.getTime().rangeContaining(leg.getExtraTime(oldId).span().lowerEndpoint());
        long oldStartS = leg.getExtraTime(oldId).span().lowerEndpoint();
        leg.removeExtraTime(oldId);
        leg.addLayer(requestId, newTime, selectOwner(requestId, newTime.lowerEndpoint()));
        followReplacement(leg, oldStartS, oldRun, newTime, nowS);
    }

    /** The request {@code requestId} replaces {@code oldTime}, which {@code oldId} has asked for. Only a change that ends no later keeps extra time. */
    void replaceTime(Leg leg, String oldId, Range<Long> oldTime, String requestId, Range<Long> newTime, long nowS) {
        Range<Long> oldRun = leg.getTime().rangeContaining(oldTime.upperEndpoint() - 1);
        RangeMap<Long, String> kept = TreeRangeMap.create();
        if (newTime.upperEndpoint() <= oldTime.upperEndpoint()) {
            kept.putAll(leg.getSegments().subRangeMap(oldTime).subRangeMap(newTime));
        }
        boolean hasOwnLayer = leg.layersByRequestId.containsKey(oldId) && !leg.movedIds.contains(oldId);
        RangeMap<Long, String> oldLayer = leg.layersByRequestId.get(hasOwnLayer ? oldId : MAIN);
        Range<Long> undelivered = oldTime.intersection(Range.atLeast(nowS));
        RangeSet<Long> movedTime = TreeRangeSet.create(List.of(undelivered));
        movedTime.removeAll(oldLayer.asMapOfRanges().keySet());
        oldLayer.remove(undelivered);
        Maps.filterKeys(leg.layersByRequestId, leg.movedIds::contains)
                .values()
                .forEach(layer -> movedTime.asRanges().forEach(layer::remove));
        leg.addLayer(requestId, newTime, MAIN).putAll(kept);
        followReplacement(leg, oldTime.lowerEndpoint(), oldRun, newTime, nowS);
    }

    /** A revision gives each leg the interval, and moves the extra time by {@code shiftS}. */
    void reviseInterval(long newStartS, long newEndS, long shiftS) {
        Range<Long> interval = Range.closedOpen(newStartS, newEndS);
        for (Leg leg : listLegs()) {
            RangeMap<Long, String> old = leg.getSegments().subRangeMap(Range.atLeast(startS));
            leg.layersByRequestId.clear();
            RangeMap<Long, String> layer = leg.addLayer(MAIN, interval, MAIN);
            old.asMapOfRanges().forEach((time, owner) -> {
                Range<Long> moved = Range.closedOpen(time.lowerEndpoint() + shiftS, time.upperEndpoint() + shiftS);
                if (moved.isConnected(interval)) {
                    layer.put(moved.intersection(interval), owner);
                }
            });
        }
        setInterval(interval);
    }

    /** With {@code extend_s}, the extra time of each leg follows all that the leg already has. */
    void extendFeed(String revisionId, long durationS) {
        Range<Long> added = Range.closedOpen(endS, endS + durationS);
        Map<Leg, Long> startsS = new LinkedHashMap<>();
        for (Leg leg : listLegs()) {
            RangeSet<Long> known = leg.getTime().subRangeSet(added);
            startsS.put(leg, known.isEmpty() ? endS : known.span().upperEndpoint());
        }
        reviseInterval(startS, added.upperEndpoint(), 0);
        startsS.forEach((leg, fromS) -> leg.layersByRequestId
                .get(MAIN)
                .put(Range.closedOpen(fromS, endS), (leg == primary ? "feed:" : "feed:backup:") + revisionId));
    }

    void setBackup(boolean hasBackup) {
        backup = !hasBackup ? null : backup == null ? new Leg() : backup;
        reviseInterval(startS, endS, 0);
    }

    /** The feed takes the gapless time around a primary's replacement, or that from its start if an earlier part has not ended. Time beyond an older gap stays. */
    private void followReplacement(Leg leg, long oldStartS, Range<Long> oldRun, Range<Long> newTime, long nowS) {
        if (leg != primary) {
            return;
        }
        boolean hasEarlierPart = oldStartS > Math.max(nowS, startS);
        RangeSet<Long> time = leg.getTime();
        if (hasEarlierPart) {
            time.add(Range.closedOpen(startS, oldStartS));
        }
        Range<Long> run = time.rangeContaining(hasEarlierPart ? startS : newTime.lowerEndpoint());
        boolean staysInInterval = newTime.lowerEndpoint() <= endS && newTime.upperEndpoint() > startS;
        boolean keepsStart = (startS <= nowS && run.lowerEndpoint() <= nowS)
                || (staysInInterval && oldRun.lowerEndpoint() > Math.max(nowS, startS));
        endS = staysInInterval && oldRun.upperEndpoint() < endS
                ? Math.max(endS, run.upperEndpoint())
                : run.upperEndpoint();
        startS = !keepsStart ? run.lowerEndpoint() : startS <= nowS ? startS : Math.min(startS, run.lowerEndpoint());
        endS = leg.getTime().subRangeSet(getInterval()).span().upperEndpoint();
    }

    /** The time with which a feed starts is not extra time. */
    private String selectOwner(String requestId, long fromS) {
        return fromS > startS ? requestId : MAIN;
    }

    private void setInterval(Range<Long> interval) {
        startS = interval.lowerEndpoint();
        endS = interval.upperEndpoint();
    }
}
