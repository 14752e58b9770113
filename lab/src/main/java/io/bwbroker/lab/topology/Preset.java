package io.bwbroker.lab.topology;

import io.bwbroker.cli.support.nodes.Federation;

/** The built-in topologies. The same preset and seed always give the same federation. */
public enum Preset {
    SMALL(CarrierGraph.SMALL_DOMAIN_COUNT),
    MEDIUM(CarrierGraph.MIN_LAYERED_DOMAIN_COUNT),
    JELVANE(TopologyGenerator.FULL_DOMAIN_COUNT);

    public static final long DEFAULT_SEED = 1;

    private final int domainCount;

    Preset(int domainCount) {
        this.domainCount = domainCount;
    }

    public int getDomainCount() {
        return domainCount;
    }

    public Federation generateFederation() {
        return TopologyGenerator.generateFederation(domainCount, DEFAULT_SEED, 1);
    }
}
