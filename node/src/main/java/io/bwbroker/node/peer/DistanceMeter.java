package io.bwbroker.node.peer;

import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/**
 * Measures the least round trip of one session with its heartbeats. Each has the sender's clock, and the receiver's last time plus the time
 * since that arrived, so neither clock's origin matters. The heartbeats of the previous release are empty.
 */
final class DistanceMeter {
    private static final int HEARTBEAT_BYTES = 2 * Long.BYTES;
    private static final long NO_TIME = Long.MIN_VALUE;

    /** TCP's round trip includes the time for which the receiver delays an acknowledgement. */
    private static final long ACK_DELAY_MS = 40;

    private static final int MAX_DISTANCE_MS = 2000;

    /** The peer's clock minus this node's, less the delay on the way here. */
    private long peerOffsetNs = NO_TIME;

    private long minRoundTripNs = Long.MAX_VALUE;

    ByteBuffer createHeartbeat(long nowNs) {
        return ByteBuffer.allocate(HEARTBEAT_BYTES)
                .putLong(nowNs)
                .putLong(peerOffsetNs == NO_TIME ? NO_TIME : nowNs + peerOffsetNs)
                .flip();
    }

    void recordHeartbeat(ByteBuffer payload, long nowNs) {
        if (payload.remaining() >= HEARTBEAT_BYTES) {
            peerOffsetNs = payload.getLong() - nowNs;
            long echoedNs = payload.getLong();
            if (echoedNs != NO_TIME) {
                minRoundTripNs = Math.clamp(nowNs - echoedNs, 0, minRoundTripNs);
            }
        }
    }

    boolean hasSample() {
        return minRoundTripNs != Long.MAX_VALUE;
    }

    /**
     * A recent heartbeat may have waited for a busy node, so only the least one counts. The kernel answers TCP whatever the load, so
     * {@code tcpRoundTripMs} shows a network route that has become longer since. Only the heartbeats pass through a proxy.
     */
    int getDistanceMs(long tcpRoundTripMs) {
        long heartbeatMs = hasSample() ? TimeUnit.NANOSECONDS.toMillis(minRoundTripNs) : 0;
        return (int) Math.min(Math.max(heartbeatMs, tcpRoundTripMs - ACK_DELAY_MS), MAX_DISTANCE_MS);
    }
}
