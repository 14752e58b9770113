package io.bwbroker.core;

import java.util.Properties;

/**
 * Settings of one node that do not affect the replicated state.
 *
 * @param earlyCrankback whether a refusing domain sends {@code BLOCKED} before its refusal is committed, which saves a
 *     replication round for each route that is refused
 * @param shedThreshold the number of undecided requests above which an origin sheds new ones, once the oldest is slow
 */
public record BrokerOptions(ContentionPolicy contentionPolicy, boolean earlyCrankback, int shedThreshold) {
    public static final BrokerOptions DEFAULT = new BrokerOptions(ContentionPolicy.PRIORITY, true, 512);

    /** What a domain does with a HOLD when only other holds are in its way. See journal/contention.md. */
    public enum ContentionPolicy {
        /**
         * Answers {@code BUSY}; the origin retries after a randomized, growing delay. It ends a race for several links
         * sooner where a replication round takes much longer than a hop, so choose it there. It is not the default
         * because it is slower for one link and over distance, and keeps no order.
         */
        BACKOFF,
        /** Queues it by arrival time, and lets it revoke younger holds that are not yet answered. */
        PRIORITY
    }

    public static BrokerOptions fromProperties(Properties properties) {
        NodeSettings settings = new NodeSettings(properties);
        return new BrokerOptions(
                settings.readEnum("contentionPolicy", DEFAULT.contentionPolicy),
                settings.readBoolean("earlyCrankback", DEFAULT.earlyCrankback),
                settings.readInteger("shedThreshold", DEFAULT.shedThreshold));
    }

    public BrokerOptions withContentionPolicy(ContentionPolicy policy) {
        return new BrokerOptions(policy, earlyCrankback, shedThreshold);
    }
}
