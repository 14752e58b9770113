package io.bwbroker.core.model.feed;

import io.bwbroker.core.model.routing.Exclusions;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.proto.Directory;

/** Defines when the legs of a feed are diverse. */
public final class DiverseRoutes {
    /** For a comparison of booked routes that ignores risk groups. */
    public static final Topology NO_RISK_GROUPS = new Topology(Directory.getDefaultInstance());

    private DiverseRoutes() {}

    /** Returns the links and transit domains of {@code route}, and the links that share a risk group with it. */
    public static Exclusions createExclusions(Route route, Topology topology) {
        return Exclusions.NONE.withRoute(route).withLinks(topology.listLinksSharingRisk(route.links()));
    }
}
