package io.bwbroker.core.state;

import com.google.common.base.Suppliers;
import io.bwbroker.core.admission.AdmissionControl;
import io.bwbroker.core.routing.Router;
import io.bwbroker.core.routing.Topology;
import io.bwbroker.proto.DomainConfig;
import java.util.function.Supplier;

/** One version of a domain's configuration. What only a leader needs is derived on first use. */
public final class ActiveConfig {
    private final DomainConfig config;
    private final Supplier<Topology> topology;
    private final Supplier<Router> router;
    private final Supplier<AdmissionControl> admission;

    ActiveConfig(String domainId, DomainConfig config, LinkTable links) {
        this.config = config;
        this.topology = Suppliers.memoize(() -> new Topology(config.getDirectory()));
        this.router = Suppliers.memoize(() -> new Router(topology.get(), domainId));
        this.admission =
                Suppliers.memoize(() -> new AdmissionControl(config.getTerms(), topology.get(), links::getCalendar));
    }

    public DomainConfig getMessage() {
        return config;
    }

    public Topology getTopology() {
        return topology.get();
    }

    public Router getRouter() {
        return router.get();
    }

    public AdmissionControl getAdmission() {
        return admission.get();
    }
}
