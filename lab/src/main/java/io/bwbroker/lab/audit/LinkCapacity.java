package io.bwbroker.lab.audit;

import io.bwbroker.client.OperatorClient.LinkLoad;
import io.bwbroker.lab.audit.DomainRecords.MaintenanceWindow;
import java.time.Instant;
import java.util.List;

/** A link's capacity over time, as its owner lists it. */
record LinkCapacity(LinkLoad link, List<MaintenanceWindow> windows) {
    static List<LinkCapacity> readCapacities(DomainRecords owner) {
        List<LinkLoad> links = owner.listLinks();
        List<MaintenanceWindow> windows = owner.listMaintenanceWindows();
        return links.stream()
                .map(link -> new LinkCapacity(
                        link,
                        windows.stream()
                                .filter(window -> window.link().equals(link.id()))
                                .toList()))
                .toList();
    }

    long findCapacityMbps(Instant time) {
        return windows.stream()
                .filter(window -> !time.isBefore(window.start()) && time.isBefore(window.end()))
                .mapToLong(MaintenanceWindow::capacityMbps)
                .reduce(link.capacityMbps(), Math::min);
    }
}
