package io.bwbroker.lab.audit;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hashing;
import io.bwbroker.client.OperatorClient.Allocation;
import io.bwbroker.client.OperatorClient.Hold;
import io.bwbroker.client.OperatorClient.LinkLoad;
import io.bwbroker.lab.audit.LoadSweep.Load;
import io.bwbroker.lab.audit.Violation.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;

/** Checks one domain's links against its own allocations, holds and reported peaks. */
final class CapacityCheck {
    private final DomainRecords domain;
    private final ReplacedLoads replaced;
    private final Map<String, LoadSweep> sweepsByLink = new HashMap<>();
    private final LongHashSet allocationFingerprints = new LongHashSet();

    CapacityCheck(DomainRecords domain, ReplacedLoads replaced) {
        this.domain = domain;
        this.replaced = replaced;
    }

    void addAllocation(Allocation allocation) {
        allocationFingerprints.add(computeFingerprint(allocation));
        Load load = createLoad(allocation);
        allocation.links().forEach(linkId -> getSweep(linkId).addLoad(load));
    }

    /** The added allocations, {@code holds} and {@code links} must have been read just before, in this order. */
    List<Violation> findViolations(List<Hold> holds, List<LinkCapacity> links) {
        ListMultimap<String, Load> holdsByLink = ArrayListMultimap.create();
        for (Hold hold : holds) {
            Load load = new Load(hold.reservationId(), hold.mbps(), hold.start(), hold.end());
            hold.links().forEach(linkId -> holdsByLink.put(linkId, load));
        }
        holdsByLink.forEach((linkId, load) -> getSweep(linkId).addLoad(load));
        List<LinkCapacity> exceededLinks = links.stream()
                .filter(capacity -> getSweep(capacity.link().id())
                        .findExcess(List.of(capacity))
                        .isPresent())
                .toList();
        List<Violation> violations = new ArrayList<>();
        if (!exceededLinks.isEmpty()) {
            violations.addAll(recheckLinks(exceededLinks, holdsByLink));
        }
        for (LinkCapacity capacity : links) {
            LinkLoad link = capacity.link();
            if (link.peakTotalMbps() > link.capacityMbps()) {
                violations.add(new Violation(Promise.CAPACITY, link.id(), "its owner reports " + link));
            }
        }
        return violations;
    }

    /**
     * The listings are separate reads. Only an allocation that is listed both before and after the others certainly
     * existed together with them. A replacement also shares load with what it replaces.
     */
    private List<Violation> recheckLinks(List<LinkCapacity> links, ListMultimap<String, Load> holdsByLink) {
        Set<String> linkIds =
                links.stream().map(capacity -> capacity.link().id()).collect(Collectors.toSet());
        ListMultimap<String, Load> allocationsByLink = ArrayListMultimap.create();
        domain.forEachAllocation(allocation -> {
            if (allocationFingerprints.contains(computeFingerprint(allocation))) {
                allocation.links().stream()
                        .filter(linkIds::contains)
                        .forEach(linkId -> allocationsByLink.put(linkId, createLoad(allocation)));
            }
        });
        replaced.readOrigins(Stream.concat(holdsByLink.values().stream(), allocationsByLink.values().stream())
                .map(Load::reservationId)
                .collect(Collectors.toSet()));
        List<Violation> violations = new ArrayList<>();
        for (LinkCapacity capacity : links) {
            String linkId = capacity.link().id();
            List<Load> loads = new ArrayList<>(allocationsByLink.get(linkId));
            loads.addAll(holdsByLink.get(linkId));
            loads.addAll(replaced.listOverlaps(allocationsByLink.get(linkId), holdsByLink.get(linkId)));
            LoadSweep.sumLoads(loads)
                    .findExcess(List.of(capacity))
                    .ifPresent(excess ->
                            violations.add(new Violation(Promise.CAPACITY, linkId, "committed plus held " + excess)));
        }
        return violations;
    }

    private LoadSweep getSweep(String linkId) {
        return sweepsByLink.computeIfAbsent(linkId, _ -> new LoadSweep());
    }

    private static Load createLoad(Allocation allocation) {
        return new Load(allocation.reservationId(), allocation.mbps(), allocation.start(), allocation.end());
    }

    private static long computeFingerprint(Allocation allocation) {
        return Hashing.farmHashFingerprint64()
                .hashUnencodedChars(allocation.reservationId())
                .asLong();
    }
}
