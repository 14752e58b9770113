package io.bwbroker.node.documents;

import io.bwbroker.core.api.DomainView;
import io.bwbroker.core.model.routing.Topology;

/** What the document of a reservation or feed needs besides the stored rows. Any thread may read it. */
public record DocumentContext(String origin, Topology topology, long nowS) {
    /** Runs on the state thread. */
    public static DocumentContext create(String origin, DomainView view) {
        return new DocumentContext(origin, view.getTopology(), view.getTimeMs() / 1_000);
    }
}
