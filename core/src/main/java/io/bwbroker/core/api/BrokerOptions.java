package io.bwbroker.core.api;

import com.google.common.primitives.Ints;
import java.util.Properties;

/**
 * Settings of one node that do not affect the replicated state.
 *
 * @param earlyCrankback whether a refusing domain sends {@code BLOCKED} before its refusal is durable, which saves a
 *     replication round for each route that is refused
 * @param shedThreshold the largest window of an origin: the number of undecided requests toward one destination domain
 *     above which new ones always wait in the queue
 * @param targetDelayMs the queueing delay in the domains of a path that a window allows
 * @param maxLiveReservations the number of holds and allocations in the calendars above which the domain refuses
 * @param horizonIntervalMs the interval at which the leader logs the verified time and prunes the calendars
 */
public record BrokerOptions(
        ContentionPolicy contentionPolicy,
        boolean earlyCrankback,
        int shedThreshold,
        int targetDelayMs,
        int maxLiveReservations,
        long horizonIntervalMs) {
    public static final BrokerOptions DEFAULT =
            new BrokerOptions(ContentionPolicy.PRIORITY, true, 512, 50, 1_000_000, 60_000);

    /** Twice what one reservation at distinct times takes, so that the calendars leave half of the heap free. */
    private static final int HEAP_BYTES_PER_RESERVATION = 384;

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

    public static BrokerOptions fromProperties(Properties properties, long maxHeapBytes) {
        NodeSettings settings = new NodeSettings(properties);
        return new BrokerOptions(
                settings.readEnum("contentionPolicy", DEFAULT.contentionPolicy),
                settings.readBoolean("earlyCrankback", DEFAULT.earlyCrankback),
                settings.readInteger("shedThreshold", DEFAULT.shedThreshold),
                settings.readInteger("targetDelayMs", DEFAULT.targetDelayMs),
                settings.readInteger(
                        "maxLiveReservations", Ints.saturatedCast(maxHeapBytes / HEAP_BYTES_PER_RESERVATION)),
                settings.readLong("horizonIntervalMs", DEFAULT.horizonIntervalMs));
    }

    public BrokerOptions withContentionPolicy(ContentionPolicy policy) {
        return new BrokerOptions(
                policy, earlyCrankback, shedThreshold, targetDelayMs, maxLiveReservations, horizonIntervalMs);
    }

    public BrokerOptions withMaxLiveReservations(int count) {
        return new BrokerOptions(
                contentionPolicy, earlyCrankback, shedThreshold, targetDelayMs, count, horizonIntervalMs);
    }
}
