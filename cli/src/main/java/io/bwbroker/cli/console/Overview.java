package io.bwbroker.cli.console;

import io.bwbroker.cli.console.DomainMonitor.NodeHealth;
import io.bwbroker.cli.console.LinkMonitor.LinkState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The live figures of the page. Links, rate and latency cover only the domains that the viewer operates.
 *
 * @param unknownLoadDomains the operated domains that {@code links} lacks
 * @param unknownRateDomains the operated domains that the rate and the latency lack
 * @param unauthorizedDomains the operated domains that reject the operator token
 */
record Overview(
        Map<String, List<NodeHealth>> nodesByDomain,
        List<LinkState> links,
        List<String> unknownLoadDomains,
        List<String> unknownRateDomains,
        List<String> unauthorizedDomains,
        double setupsPerSecond,
        double refusalsPerSecond,
        double decisionsPerSecond,
        @Nullable Double medianMs,
        @Nullable Double p99Ms) {

    static Overview collectOverview(List<DomainMonitor> monitors) {
        Map<String, List<NodeHealth>> nodesByDomain = new TreeMap<>();
        List<LinkState> links = new ArrayList<>();
        List<String> unknownLoadDomains = new ArrayList<>();
        List<String> unknownRateDomains = new ArrayList<>();
        SetupHistogram rates = SetupHistogram.EMPTY;
        for (DomainMonitor monitor : monitors) {
            String domainId = monitor.getDomainId();
            nodesByDomain.put(domainId, monitor.pollHealth());
            if (monitor.isOperated()) {
                monitor.pollLinks().ifPresentOrElse(links::addAll, () -> unknownLoadDomains.add(domainId));
                Optional<SetupHistogram> domainRates = monitor.pollSetupRates();
                if (domainRates.isPresent()) {
                    rates = rates.add(domainRates.get());
                } else {
                    unknownRateDomains.add(domainId);
                }
            }
        }
        return new Overview(
                nodesByDomain,
                links,
                unknownLoadDomains,
                unknownRateDomains,
                monitors.stream()
                        .filter(DomainMonitor::isUnauthorized)
                        .map(DomainMonitor::getDomainId)
                        .toList(),
                rates.getTotal(),
                rates.refusals(),
                rates.decisions(),
                rates.estimateQuantileMs(0.5),
                rates.estimateQuantileMs(0.99));
    }
}
