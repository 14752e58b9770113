package io.bwbroker.node.network;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Divides the process's file descriptors, so that callers cannot take those that the store and the peers need. */
public final class DescriptorBudget {
    private static final long LIMIT =
            ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                    ? system.getMaxFileDescriptorCount()
                    : Long.MAX_VALUE;

    private DescriptorBudget() {}

    public static int getMaxApiConnectionCount() {
        return Math.clamp(LIMIT / 2, 1, 4_096);
    }

    /** Applies to the connections before the end of TLS, and again to those between TLS and HELLO. */
    public static int getMaxPeerHandshakeCount() {
        return Math.clamp(LIMIT / 16, 1, 256);
    }
}
