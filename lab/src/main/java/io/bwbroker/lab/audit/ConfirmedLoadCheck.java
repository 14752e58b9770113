package io.bwbroker.lab.audit;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.bwbroker.client.OperatorClient.Allocation;
import io.bwbroker.lab.audit.LoadSweep.Load;
import io.bwbroker.lab.audit.OriginRecord.Outcome;
import io.bwbroker.lab.audit.Violation.Promise;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Checks each link against what any origin, domain or client knows to be confirmed, since an owner that has lost data
 * lists too few allocations. A reservation counts once for each link. Thread-safe.
 *
 * <p>A neighbour's records show which border a reservation crosses, but not on which of its parallel links. So load is
 * kept by link group, of which the reservation uses one link, and is compared with the group's total capacity.
 */
final class ConfirmedLoadCheck {
    private final Map<String, LinkCapacity> capacities = new HashMap<>();
    private final ListMultimap<Set<String>, Load> loadsByLinkGroup = ArrayListMultimap.create();

    synchronized void addCapacities(List<LinkCapacity> links) {
        links.forEach(capacity -> capacities.put(capacity.link().id(), capacity));
    }

    /** {@code outcome} is a confirmation without a known release. */
    void addConfirmation(String reservationId, Outcome outcome) {
        addLoad(
                new Load(
                        reservationId,
                        outcome.mbps(),
                        Instant.ofEpochSecond(outcome.startS()),
                        Instant.ofEpochSecond(outcome.endS())),
                outcome.route().streamLinks().map(Set::of));
    }

    /** {@code foreignLinkGroups} are those that the allocation implies beyond its own links. */
    void addAllocation(Allocation allocation, List<Set<String>> foreignLinkGroups) {
        addLoad(
                new Load(allocation.reservationId(), allocation.mbps(), allocation.start(), allocation.end()),
                Stream.concat(allocation.links().stream().map(Set::of), foreignLinkGroups.stream()));
    }

    private synchronized void addLoad(Load load, Stream<Set<String>> linkGroups) {
        if (load.end().isAfter(Instant.now())) {
            linkGroups.filter(group -> !group.isEmpty()).forEach(group -> loadsByLinkGroup.put(group, load));
        }
    }

    /** Returns the IDs of the reservations on the link groups that appear to be overbooked. */
    synchronized Set<String> listOverbookedIds() {
        Set<String> reservationIds = new HashSet<>();
        for (Set<String> group : loadsByLinkGroup.keySet()) {
            Collection<Load> loads = collectLoads(group).values();
            if (findExcess(group, loads).isPresent()) {
                loads.forEach(load -> reservationIds.add(load.reservationId()));
            }
        }
        return reservationIds;
    }

    /** Ignores the reservations in {@code releasedIds}, whose capacity may have been sold again during the audit. */
    synchronized List<Violation> findViolations(Set<String> releasedIds) {
        List<Violation> violations = new ArrayList<>();
        for (Set<String> group : loadsByLinkGroup.keySet()) {
            Map<String, Load> loads = collectLoads(group);
            loads.keySet().removeIf(releasedIds::contains);
            findExcess(group, loads.values())
                    .ifPresent(excess -> violations.add(new Violation(
                            Promise.CAPACITY, String.join("+", new TreeSet<>(group)), "confirmed " + excess)));
        }
        return violations;
    }

    /** Returns the loads that certainly use a link of {@code group}, by reservation ID. */
    private Map<String, Load> collectLoads(Set<String> group) {
        Stream<Set<String>> subgroups = group.size() == 1
                ? Stream.of(group)
                : loadsByLinkGroup.keySet().stream().filter(group::containsAll);
        Map<String, Load> loads = new HashMap<>();
        subgroups.forEach(subgroup ->
                loadsByLinkGroup.get(subgroup).forEach(load -> loads.putIfAbsent(load.reservationId(), load)));
        return loads;
    }

    private Optional<String> findExcess(Set<String> group, Collection<Load> loads) {
        List<LinkCapacity> links =
                group.stream().map(capacities::get).filter(Objects::nonNull).toList();
        return links.size() == group.size() ? LoadSweep.findExcess(loads, links) : Optional.empty();
    }
}
