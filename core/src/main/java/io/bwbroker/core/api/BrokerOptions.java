package io.bwbroker.core.api;

import com.google.common.primitives.Ints;
import java.util.Properties;

/**
 * Settings of one node that do not affect the replicated state.
 *
 * @param shedThreshold the largest window of an origin: the number of undecided requests toward one destination domain
 *     above which new ones always wait in the queue
 * @param targetDelayMs the queueing delay in the domains of a path that a window allows
 * @param maxLiveReservations the number of holds and allocations in the calendars above which the domain refuses
 * @param horizonIntervalMs the interval at which the leader logs the verified time and prunes the calendars
 * @param maxDepositBytes the size of one neighbour's deposits beyond which the domain drops the oldest
 */
public record BrokerOptions(
        int shedThreshold, int targetDelayMs, int maxLiveReservations, long horizonIntervalMs, long maxDepositBytes) {
    private static final long DEFAULT_MAX_DEPOSIT_BYTES = 4L << 30;

    public static final BrokerOptions DEFAULT = new BrokerOptions(512, 50, 1_000_000, 60_000);

    /** Twice what one reservation at distinct times takes, so that the calendars leave half of the heap free. */
    private static final int HEAP_BYTES_PER_RESERVATION = 384;

    public BrokerOptions(int shedThreshold, int targetDelayMs, int maxLiveReservations, long horizonIntervalMs) {
        this(shedThreshold, targetDelayMs, maxLiveReservations, horizonIntervalMs, DEFAULT_MAX_DEPOSIT_BYTES);
    }

    public static BrokerOptions fromProperties(Properties properties, long maxHeapBytes) {
        NodeSettings settings = new NodeSettings(properties);
        return new BrokerOptions(
                settings.readInteger("shedThreshold", DEFAULT.shedThreshold),
                settings.readInteger("targetDelayMs", DEFAULT.targetDelayMs),
                settings.readInteger(
                        "maxLiveReservations", Ints.saturatedCast(maxHeapBytes / HEAP_BYTES_PER_RESERVATION)),
                settings.readLong("horizonIntervalMs", DEFAULT.horizonIntervalMs),
                settings.readLong("maxDepositBytes", DEFAULT.maxDepositBytes));
    }

    public BrokerOptions withMaxLiveReservations(int count) {
        return new BrokerOptions(shedThreshold, targetDelayMs, count, horizonIntervalMs, maxDepositBytes);
    }
}
