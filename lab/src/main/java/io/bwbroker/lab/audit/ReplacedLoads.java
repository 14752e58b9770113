package io.bwbroker.lab.audit;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.math.LongMath;
import io.bwbroker.lab.audit.LoadSweep.Load;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Learns from the origins which allocations a hold replaces, or its group or revision replaces or releases. A link counts the larger of the two sums. */
final class ReplacedLoads {
    private record Change(Set<String> replacedIds, List<Load> holds) {}

    private final Map<String, ? extends DomainRecords> domains;
    private final SetMultimap<String, String> replacedIdsByHoldId = HashMultimap.create();

    ReplacedLoads(Map<String, ? extends DomainRecords> domains) {
        this.domains = domains;
    }

    /** {@code holdIds} are the reservation IDs of holds that were listed before. */
    void readOrigins(Set<String> holdIds) {
        holdIds.stream()
                .map(ReservationIds::getOrigin)
                .distinct()
                .flatMap(originId -> Stream.ofNullable(domains.get(originId)))
                .forEach(origin -> readOrigin(origin, holdIds));
    }

    /** Returns, as negative loads, what the {@code holds} of one link share with its {@code allocations}. */
    List<Load> listOverlaps(Collection<Load> allocations, Collection<Load> holds) {
        List<Load> overlaps = new ArrayList<>();
        Set<String> allocatedIds = allocations.stream().map(Load::reservationId).collect(Collectors.toSet());
        // A committed replacement shares its load until the old reservation is released.
        Stream<Load> committed = allocations.stream()
                .filter(load -> !Collections.disjoint(allocatedIds, replacedIdsByHoldId.get(load.reservationId())));
        for (Change change :
                listChanges(Stream.concat(holds.stream(), committed).toList())) {
            List<Load> replaced = allocations.stream()
                    .filter(allocation -> change.replacedIds.contains(allocation.reservationId()))
                    .toList();
            List<Instant> times = Stream.concat(replaced.stream(), change.holds.stream())
                    .flatMap(load -> Stream.of(load.start(), load.end()))
                    .distinct()
                    .sorted()
                    .toList();
            for (int i = 1; i < times.size(); i++) {
                Instant start = times.get(i - 1);
                long mbps = Math.min(sumMbps(replaced, start), sumMbps(change.holds, start));
                overlaps.add(new Load("", -mbps, start, times.get(i)));
            }
        }
        return overlaps;
    }

    /** Changes of a common reservation count as one, so that no allocation is subtracted twice. */
    private List<Change> listChanges(Collection<Load> holds) {
        List<Change> changes = new ArrayList<>();
        for (Load hold : holds) {
            Change merged = new Change(
                    new HashSet<>(replacedIdsByHoldId.get(hold.reservationId())), new ArrayList<>(List.of(hold)));
            if (merged.replacedIds.isEmpty()) {
                continue;
            }
            for (Iterator<Change> others = changes.iterator(); others.hasNext(); ) {
                Change other = others.next();
                if (!Collections.disjoint(other.replacedIds, merged.replacedIds)) {
                    merged.replacedIds.addAll(other.replacedIds);
                    merged.holds.addAll(other.holds);
                    others.remove();
                }
            }
            changes.add(merged);
        }
        return changes;
    }

    private void readOrigin(DomainRecords origin, Set<String> holdIds) {
        SetMultimap<String, String> replacedIdsByChange = HashMultimap.create();
        Map<String, String> changesByHoldId = new HashMap<>();
        origin.forEachReservation(document -> {
            String id = document.reservationId();
            String prefix = id.substring(0, id.length() - document.requestId().length());
            // The members of a revision have no group_id, but the same feed and arrival time.
            String changeId = document.groupId() == null
                    ? "feed " + prefix + document.feedId() + " " + document.createdAt()
                    : "group " + prefix + document.groupId();
            document.frees().forEach(freedId -> replacedIdsByChange.put(changeId, prefix + freedId));
            if (document.replaces() != null) {
                replacedIdsByChange.put(changeId, prefix + document.replaces());
            }
            if (holdIds.contains(id)) {
                changesByHoldId.put(id, changeId);
            }
        });
        changesByHoldId.forEach((id, changeId) -> replacedIdsByHoldId.putAll(id, replacedIdsByChange.get(changeId)));
    }

    private static long sumMbps(List<Load> loads, Instant time) {
        return loads.stream()
                .filter(load -> !time.isBefore(load.start()) && time.isBefore(load.end()))
                .mapToLong(Load::mbps)
                .reduce(0, LongMath::saturatedAdd);
    }
}
