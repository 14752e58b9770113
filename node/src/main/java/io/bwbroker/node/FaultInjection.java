package io.bwbroker.node;

import java.util.Properties;
import java.util.random.RandomGenerator;

/**
 * Faults that a firewall cannot cause inside a TLS connection or for one process. They make {@code bwbroker chaos}
 * reproduce loss, repetition, distance and wrong clocks; each only costs time, so all are off unless a scenario sets
 * them. See journal/fault-scenarios.md.
 */
record FaultInjection(long signalDelayMs, long signalLossPercent, long signalDuplicatePercent, long clockOffsetMs) {
    static FaultInjection fromProperties(Properties properties) {
        return new FaultInjection(
                readValue(properties, "signalDelayMs"),
                readValue(properties, "signalLossPercent"),
                readValue(properties, "signalDuplicatePercent"),
                readValue(properties, "clockOffsetMs"));
    }

    /** Returns how often to send the next signal. */
    int drawCopyCount(RandomGenerator random) {
        int percentile = random.nextInt(100);
        if (percentile < signalLossPercent) {
            return 0;
        }
        return percentile < signalLossPercent + signalDuplicatePercent ? 2 : 1;
    }

    private static long readValue(Properties properties, String name) {
        return Long.parseLong(properties.getProperty("bwbroker.test." + name, "0"));
    }
}
