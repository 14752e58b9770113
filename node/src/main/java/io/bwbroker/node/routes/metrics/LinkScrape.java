package io.bwbroker.node.routes.metrics;

import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.Immutable;
import io.bwbroker.core.api.DomainView;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.Outage;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** The load and the outages of the domain's links at one instant, which only an operator may see. */
@Immutable
final class LinkScrape {
    @Immutable
    private record Link(String id, long capacityMbps, long loadMbps, long peakLoadMbps) {}

    private final ImmutableList<Link> links;
    private final DomainConfig config;
    private final long nowS;

    /** Runs on the state thread. The limit on the configuration's size bounds the links, and each takes logarithmic time. */
    LinkScrape(DomainView view) {
        nowS = view.getTimeMs() / 1000;
        config = view.getConfig();
        links = view.listLinks().stream()
                .map(link -> new Link(
                        link.id(),
                        link.capacityMbps(),
                        Objects.requireNonNull(view.listCalendarSteps(link.id(), nowS, nowS + 1, 1))
                                .getFirst()
                                .committedMbps(),
                        link.peakCommittedMbps()))
                .collect(ImmutableList.toImmutableList());
    }

    void addTo(Exposition exposition) {
        List<Outage> outages = config.getOutagesList().stream()
                .filter(outage -> !outage.hasWithdrawnAtS() && nowS < outage.getEndS())
                .toList();
        List<Outage> activeOutages =
                outages.stream().filter(outage -> outage.getStartS() <= nowS).toList();
        Exposition.Family counts = exposition.addGauges("outages", "The domain's outages that have not ended.");
        counts.addSample(countDeclarations(activeOutages), "state", "active");
        counts.addSample(countDeclarations(outages) - countDeclarations(activeOutages), "state", "scheduled");

        Set<String> failedLinkIds = activeOutages.stream().map(Outage::getLink).collect(Collectors.toSet());
        Exposition.Family capacities = exposition.addGauges("link_capacity_mbps", "The configured capacity.");
        Exposition.Family loads = exposition.addGauges("link_load_mbps", "The committed load now.");
        Exposition.Family peaks = exposition.addGauges("link_peak_load_mbps", "The peak committed load from now on.");
        Exposition.Family failures = exposition.addGauges("link_down", "Whether a link has an outage now.");
        for (Link link : links) {
            capacities.addSample(link.capacityMbps(), "link", link.id());
            loads.addSample(link.loadMbps(), "link", link.id());
            peaks.addSample(link.peakLoadMbps(), "link", link.id());
            failures.addFlag(failedLinkIds.contains(link.id()), "link", link.id());
        }
    }

    /** The outage of a risk group has one element for each link. */
    private static long countDeclarations(List<Outage> outages) {
        return outages.stream().map(Outage::getId).distinct().count();
    }
}
