package io.bwbroker.cli.audit;

import io.bwbroker.cli.audit.DomainRecords.MaintenanceWindow;
import io.bwbroker.cli.audit.Violation.Promise;
import io.bwbroker.client.OperatorClient.Allocation;
import io.bwbroker.client.OperatorClient.Hold;
import io.bwbroker.client.OperatorClient.LinkLoad;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Recomputes the load of one domain's links from now on, with a sweep that shares no code with the broker. */
final class CapacityCheck {
    private CapacityCheck() {}

    /** {@code allocations} must have been read just before. */
    static List<Violation> findViolations(DomainRecords domain, List<Allocation> allocations) {
        List<Hold> holds = domain.listHolds();
        List<LinkLoad> links = domain.listLinks();
        List<MaintenanceWindow> windows = domain.listMaintenanceWindows();
        List<Violation> violations = sweepLinks(links, windows, allocations, holds);
        if (!violations.isEmpty()) {
            // The listings are separate reads. Only an allocation that is listed both before and after the others
            // certainly existed together with them.
            Set<Allocation> laterAllocations = new HashSet<>(domain.listAllocations());
            violations = sweepLinks(
                    links,
                    windows,
                    allocations.stream().filter(laterAllocations::contains).toList(),
                    holds);
        }
        for (LinkLoad link : links) {
            if (link.peakTotalMbps() > link.capacityMbps()) {
                violations.add(new Violation(Promise.CAPACITY, link.id(), "its owner reports " + link));
            }
        }
        return violations;
    }

    private static List<Violation> sweepLinks(
            List<LinkLoad> links, List<MaintenanceWindow> windows, List<Allocation> allocations, List<Hold> holds) {
        Instant now = Instant.now();
        Map<String, NavigableMap<Instant, Long>> loadChanges = new HashMap<>();
        allocations.forEach(load -> addLoad(loadChanges, load.links(), load.mbps(), load.start(), load.end()));
        holds.forEach(load -> addLoad(loadChanges, load.links(), load.mbps(), load.start(), load.end()));
        windows.forEach(window -> addLoad(loadChanges, List.of(window.link()), 0, window.start(), window.end()));
        List<Violation> violations = new ArrayList<>();
        for (LinkLoad link : links) {
            NavigableMap<Instant, Long> changes = loadChanges.getOrDefault(link.id(), new TreeMap<>());
            changes.putIfAbsent(now, 0L);
            List<MaintenanceWindow> linkWindows = windows.stream()
                    .filter(window -> window.link().equals(link.id()))
                    .toList();
            long loadMbps = 0;
            for (var change : changes.entrySet()) {
                Instant time = change.getKey();
                loadMbps += change.getValue();
                long capacityMbps = findCapacityMbps(link, linkWindows, time);
                if (loadMbps > capacityMbps && !time.isBefore(now)) {
                    violations.add(new Violation(
                            Promise.CAPACITY,
                            link.id(),
                            "committed plus held load of " + loadMbps + " Mbps exceeds " + capacityMbps + " Mbps at "
                                    + time));
                    break;
                }
            }
        }
        return violations;
    }

    /** Changes at the same instant are summed, so intervals are half-open and equal bookings each count. */
    private static void addLoad(
            Map<String, NavigableMap<Instant, Long>> loadChanges,
            List<String> links,
            long mbps,
            Instant start,
            Instant end) {
        for (String link : links) {
            NavigableMap<Instant, Long> changes = loadChanges.computeIfAbsent(link, _ -> new TreeMap<>());
            changes.merge(start, mbps, Long::sum);
            changes.merge(end, -mbps, Long::sum);
        }
    }

    private static long findCapacityMbps(LinkLoad link, List<MaintenanceWindow> windows, Instant time) {
        return windows.stream()
                .filter(window -> !time.isBefore(window.start()) && time.isBefore(window.end()))
                .mapToLong(MaintenanceWindow::capacityMbps)
                .reduce(link.capacityMbps(), Math::min);
    }
}
