package io.bwbroker.core.state;

import com.google.common.base.Suppliers;
import io.bwbroker.core.admission.AdmissionControl;
import io.bwbroker.core.config.DescriptorTable;
import io.bwbroker.core.model.routing.Router;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainConfig;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One version of a domain's configuration. What only a leader needs is derived on first use. */
public final class ActiveConfig {
    private final String domainId;
    private final DomainConfig config;
    private final DescriptorTable descriptors;
    private final LinkTable links;
    private final Supplier<Topology> topology;
    private final Supplier<Router> router;
    private final Supplier<Set<String>> neighbourIds;
    private final Supplier<AdmissionControl> admission;
    private @Nullable Topology adoptedTopology;

    ActiveConfig(String domainId, DomainConfig config, DescriptorTable descriptors, LinkTable links) {
        this(domainId, config, descriptors, links, null);
    }

    private ActiveConfig(
            String domainId,
            DomainConfig config,
            DescriptorTable descriptors,
            LinkTable links,
            @Nullable ActiveConfig sameDirectory) {
        this.domainId = domainId;
        this.config = config;
        this.descriptors = descriptors;
        this.links = links;
        Supplier<Topology> graph =
                sameDirectory == null ? Suppliers.memoize(this::createTopology) : sameDirectory.topology;
        this.topology = graph;
        this.neighbourIds = Suppliers.memoize(() -> Set.copyOf(graph.get().getNeighbours(domainId)));
        this.router = sameDirectory == null
                ? Suppliers.memoize(() -> new Router(graph.get(), domainId))
                : sameDirectory.router;
        this.admission = Suppliers.memoize(() -> new AdmissionControl(config, topology.get(), links::getCalendar));
    }

    /** Returns the next version, which keeps the topology if the directory is unchanged. */
    ActiveConfig withMessage(DomainConfig newConfig, DescriptorTable newDescriptors) {
        return new ActiveConfig(
                domainId,
                newConfig,
                newDescriptors,
                links,
                newConfig.getDirectory().equals(config.getDirectory()) ? this : null);
    }

    /** Uses {@code built}, which another thread has derived from {@code directory}, if that is the present directory. */
    public void adoptTopology(Directory directory, Topology built) {
        if (directory.equals(config.getDirectory())) {
            adoptedTopology = built;
        }
    }

    private Topology createTopology() {
        return adoptedTopology != null ? adoptedTopology : new Topology(config.getDirectory());
    }

    public DomainConfig getMessage() {
        return config;
    }

    public DescriptorTable getDescriptors() {
        return descriptors;
    }

    public Topology getTopology() {
        return topology.get();
    }

    /** Unlike {@link Topology#getNeighbours}, it visits no links. */
    public boolean isNeighbour(String otherId) {
        return neighbourIds.get().contains(otherId);
    }

    public Router getRouter() {
        return router.get();
    }

    public AdmissionControl getAdmission() {
        return admission.get();
    }
}
