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
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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
    private final Map<String, LoadSweep> originSweepsByLink = new ConcurrentHashMap<>();
    private final ListMultimap<Set<String>, Load> loadsByLinkGroup = ArrayListMultimap.create();

    synchronized void addCapacities(List<LinkCapacity> links) {
        links.forEach(capacity -> capacities.put(capacity.link().id(), capacity));
    }

    /** Adds the origins' confirmations without a known release to the sums only. See {@link #listSuspectLinks}. */
    void sumConfirmations(Map<String, OriginRecord> recordsById) {
        ListMultimap<String, Load> loadsByLink = ArrayListMultimap.create();
        recordsById.forEach((id, record) -> {
            Load load = createLoad(id, record.outcome());
            record.outcome().route().streamLinks().forEach(linkId -> loadsByLink.put(linkId, load));
        });
        loadsByLink
                .asMap()
                .forEach((linkId, loads) -> originSweepsByLink
                        .computeIfAbsent(linkId, _ -> new LoadSweep())
                        .addLoads(loads));
    }

    /**
     * Returns the links whose sums exceed a capacity. The sums can count a reservation twice, or after its release, so the
     * origins' confirmations on these links must then be passed to {@link #addConfirmation}.
     */
    synchronized Set<String> listSuspectLinks() {
        Set<Set<String>> groups = new HashSet<>(loadsByLinkGroup.keySet());
        originSweepsByLink.keySet().forEach(linkId -> groups.add(Set.of(linkId)));
        return groups.parallelStream()
                .filter(group -> findExcess(group, sumAllLoads(group)).isPresent())
                .flatMap(Set::stream)
                .collect(Collectors.toSet());
    }

    private LoadSweep sumAllLoads(Set<String> group) {
        List<LoadSweep> sweeps = group.stream()
                .map(originSweepsByLink::get)
                .filter(Objects::nonNull)
                .toList();
        Collection<Load> loads = collectLoads(group).values();
        if (loads.isEmpty() && sweeps.size() == 1) {
            return sweeps.getFirst();
        }
        LoadSweep sum = LoadSweep.sumLoads(loads);
        sweeps.forEach(sum::addSweep);
        return sum;
    }

    /** Adds {@code outcome}, a confirmation without a known release, on those of its links that {@code linkFilter} accepts. */
    void addConfirmation(String reservationId, Outcome outcome, Predicate<String> linkFilter) {
        addLoad(
                createLoad(reservationId, outcome),
                outcome.route().streamLinks().filter(linkFilter).map(Set::of));
    }

    private static Load createLoad(String reservationId, Outcome outcome) {
        return new Load(
                reservationId,
                outcome.mbps(),
                Instant.ofEpochSecond(outcome.startS()),
                Instant.ofEpochSecond(outcome.endS()));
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
            if (findExcess(group, LoadSweep.sumLoads(loads)).isPresent()) {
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
            findExcess(group, LoadSweep.sumLoads(loads.values()))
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

    private Optional<String> findExcess(Set<String> group, LoadSweep sweep) {
        List<LinkCapacity> links =
                group.stream().map(capacities::get).filter(Objects::nonNull).toList();
        return links.size() == group.size() ? sweep.findExcess(links) : Optional.empty();
    }
}
