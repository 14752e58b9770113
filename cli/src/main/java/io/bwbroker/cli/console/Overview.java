package io.bwbroker.cli.console;

import io.bwbroker.cli.console.DomainMonitor.NodeHealth;
import io.bwbroker.client.OperatorClient.LinkLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The live figures of the page. Links, rate and latency cover only the domains that the viewer operates. */
record Overview(
        Map<String, List<NodeHealth>> nodesByDomain,
        List<LinkLoad> links,
        double setupsPerSecond,
        @Nullable Double medianMs,
        @Nullable Double p99Ms) {

    static Overview collectOverview(List<DomainMonitor> monitors) {
        Map<String, List<NodeHealth>> nodesByDomain = new TreeMap<>();
        List<LinkLoad> links = new ArrayList<>();
        SetupHistogram rates = SetupHistogram.EMPTY;
        for (DomainMonitor monitor : monitors) {
            nodesByDomain.put(monitor.getDomainId(), monitor.pollHealth());
            links.addAll(monitor.pollLinks());
            rates = rates.add(monitor.pollSetupRates());
        }
        return new Overview(
                nodesByDomain, links, rates.getTotal(), rates.estimateQuantileMs(0.5), rates.estimateQuantileMs(0.99));
    }
}
