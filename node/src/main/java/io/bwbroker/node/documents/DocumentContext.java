package io.bwbroker.node.documents;

import com.google.errorprone.annotations.Immutable;
import io.bwbroker.core.api.DomainView;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.proto.Directory;

/** What the document of a reservation or feed needs besides the stored rows. Any thread may read it. */
@Immutable
@SuppressWarnings("Immutable") // Only its constructor writes to the collections of a Topology.
public record DocumentContext(String origin, Topology topology, long nowS) {
    /** Keeps the topology for as long as the directory is unchanged. It runs on the state thread. */
    public static final class Factory {
        private final String origin;
        private Directory directory = Directory.getDefaultInstance();
        private Topology topology = new Topology(directory);

        public Factory(String origin) {
            this.origin = origin;
        }

        public DocumentContext createContext(DomainView view) {
            return createContext(view, view.getTimeMs());
        }

        public DocumentContext createContext(DomainView view, long nowMs) {
            Directory present = view.getConfig().getDirectory();
            if (!present.equals(directory)) {
                topology = new Topology(present);
            }
            // The next comparison then ends at the identity.
            directory = present;
            return new DocumentContext(origin, topology, nowMs / 1_000);
        }
    }
}
