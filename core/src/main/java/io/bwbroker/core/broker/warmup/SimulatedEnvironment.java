package io.bwbroker.core.broker.warmup;

import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.proto.DomainConfig;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;

/**
 * The environment of a broker that serves no real customer: all of its domain's clocks agree, its secrets are as
 * predictable as {@code random}, and its reports are discarded. A subclass provides the clocks and the network.
 */
public abstract class SimulatedEnvironment implements BrokerEnvironment {
    private final RandomGenerator random;

    protected SimulatedEnvironment(RandomGenerator random) {
        this.random = random;
    }

    @Override
    public OptionalLong getMajorityTimeMs() {
        return OptionalLong.of(getLocalTimeMs());
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public long createSecret() {
        return random.nextLong();
    }

    @Override
    public void onConfigDurable(DomainConfig config) {}

    @Override
    public void logEvent(String event, String reservationId, String detail) {}
}
