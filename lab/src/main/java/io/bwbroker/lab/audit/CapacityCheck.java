package io.bwbroker.lab.audit;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.bwbroker.client.OperatorClient.Allocation;
import io.bwbroker.client.OperatorClient.Hold;
import io.bwbroker.client.OperatorClient.LinkLoad;
import io.bwbroker.lab.audit.LoadSweep.Load;
import io.bwbroker.lab.audit.Violation.Promise;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks one domain's links against its own allocations, holds and reported peaks. */
final class CapacityCheck {
    private CapacityCheck() {}

    /** {@code allocations}, {@code holds} and {@code links} must have been read just before, in this order. */
    static List<Violation> findViolations(
            DomainRecords domain,
            List<Allocation> allocations,
            List<Hold> holds,
            List<LinkCapacity> links,
            ReplacedLoads replaced) {
        List<Violation> violations = sweepLinks(links, allocations, holds, replaced);
        if (!violations.isEmpty()) {
            // The listings are separate reads. Only an allocation that is listed both before and after the others
            // certainly existed together with them.
            Set<Allocation> laterAllocations = new HashSet<>(domain.listAllocations());
            replaced.readOrigins(Stream.concat(
                            holds.stream().map(Hold::reservationId),
                            allocations.stream().map(Allocation::reservationId))
                    .collect(Collectors.toSet()));
            violations = sweepLinks(
                    links,
                    allocations.stream().filter(laterAllocations::contains).toList(),
                    holds,
                    replaced);
        }
        for (LinkCapacity capacity : links) {
            LinkLoad link = capacity.link();
            if (link.peakTotalMbps() > link.capacityMbps()) {
                violations.add(new Violation(Promise.CAPACITY, link.id(), "its owner reports " + link));
            }
        }
        return violations;
    }

    private static List<Violation> sweepLinks(
            List<LinkCapacity> links, List<Allocation> allocations, List<Hold> holds, ReplacedLoads replaced) {
        ListMultimap<String, Load> allocationsByLink = ArrayListMultimap.create();
        ListMultimap<String, Load> holdsByLink = ArrayListMultimap.create();
        for (Allocation allocation : allocations) {
            Load load = new Load(allocation.reservationId(), allocation.mbps(), allocation.start(), allocation.end());
            allocation.links().forEach(linkId -> allocationsByLink.put(linkId, load));
        }
        for (Hold hold : holds) {
            Load load = new Load(hold.reservationId(), hold.mbps(), hold.start(), hold.end());
            hold.links().forEach(linkId -> holdsByLink.put(linkId, load));
        }
        List<Violation> violations = new ArrayList<>();
        for (LinkCapacity capacity : links) {
            String linkId = capacity.link().id();
            List<Load> loads = new ArrayList<>(allocationsByLink.get(linkId));
            loads.addAll(holdsByLink.get(linkId));
            loads.addAll(replaced.listOverlaps(allocationsByLink.get(linkId), holdsByLink.get(linkId)));
            LoadSweep.findExcess(loads, List.of(capacity))
                    .ifPresent(excess ->
                            violations.add(new Violation(Promise.CAPACITY, linkId, "committed plus held " + excess)));
        }
        return violations;
    }
}
