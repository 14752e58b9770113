package io.bwbroker.node;

import io.bwbroker.core.NodeSettings;
import java.util.Properties;
import java.util.random.RandomGenerator;

/**
 * Faults that a firewall cannot cause inside a TLS connection or for one process. They make {@code bwbroker chaos}
 * reproduce loss, repetition, distance and wrong clocks; each only costs time, so all are off unless a scenario sets
 * them. See journal/fault-scenarios.md.
 */
record FaultInjection(long signalDelayMs, long signalLossPercent, long signalDuplicatePercent, long clockOffsetMs) {
    static FaultInjection fromProperties(Properties properties) {
        NodeSettings settings = new NodeSettings(properties);
        return new FaultInjection(
                settings.readLong("test.signalDelayMs", 0),
                settings.readLong("test.signalLossPercent", 0),
                settings.readLong("test.signalDuplicatePercent", 0),
                settings.readLong("test.clockOffsetMs", 0));
    }

    /** Returns how often to send the next signal. */
    int drawCopyCount(RandomGenerator random) {
        int percentile = random.nextInt(100);
        if (percentile < signalLossPercent) {
            return 0;
        }
        return percentile < signalLossPercent + signalDuplicatePercent ? 2 : 1;
    }
}
