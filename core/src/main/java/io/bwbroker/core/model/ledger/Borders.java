package io.bwbroker.core.model.ledger;

import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Hold;
import java.util.function.Predicate;

/** Selects the records of a domain that it shares with one neighbour. */
public final class Borders {
    private Borders() {}

    public static boolean crossesBorder(Hold hold, String neighbourId) {
        return hold.getUpstreamDomain().equals(neighbourId)
                || hold.getDownstreamDomain().equals(neighbourId);
    }

    /** Passes the allocations whose hold may cross the border, among them those whose egress is not in the directory. */
    public static Predicate<Allocation> createAllocationFilter(Topology topology, String domainId, String neighbourId) {
        return allocation -> {
            String nextDomain = topology.findNextDomain(domainId, allocation.getEgress());
            return allocation.getUpstreamDomain().equals(neighbourId)
                    || (nextDomain == null
                            ? !domainId.equals(topology.findSiteDomain(allocation.getEgress()))
                            : nextDomain.equals(neighbourId));
        };
    }
}
