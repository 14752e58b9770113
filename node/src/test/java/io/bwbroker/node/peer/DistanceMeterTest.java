package io.bwbroker.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class DistanceMeterTest {
    private static final long MS = 1_000_000;
    private static final long PEER_CLOCK_OFFSET_NS = -987_654_321_000L;

    private final DistanceMeter local = new DistanceMeter();
    private final DistanceMeter peer = new DistanceMeter();

    @Test
    void keepsTheLeastRoundTripWithoutThePeersWait() {
        exchangeHeartbeats(0, 900, 150);
        assertThat(local.getDistanceMs(0)).isEqualTo(1050);
        exchangeHeartbeats(2000, 140, 160);
        exchangeHeartbeats(4000, 150, 700);

        assertThat(local.getDistanceMs(0)).isEqualTo(300);
    }

    @Test
    void followsTcpBeyondItsDelayedAcknowledgements() {
        exchangeHeartbeats(0, 0, 0);

        assertThat(local.getDistanceMs(40)).isZero();
        assertThat(local.getDistanceMs(340)).isEqualTo(300);
    }

    @Test
    void takesNoSampleFromFirstOrEmptyHeartbeat() {
        local.recordHeartbeat(ByteBuffer.allocate(0), MS);
        local.recordHeartbeat(peer.createHeartbeat(0), 2 * MS);

        assertThat(local.hasSample()).isFalse();
        assertThat(local.getDistanceMs(0)).isZero();
    }

    /** The peer sends its heartbeat 400 ms after it has received one. */
    private void exchangeHeartbeats(long startMs, long outMs, long backMs) {
        long arrivalNs = (startMs + outMs) * MS + PEER_CLOCK_OFFSET_NS;
        peer.recordHeartbeat(local.createHeartbeat(startMs * MS), arrivalNs);
        local.recordHeartbeat(peer.createHeartbeat(arrivalNs + 400 * MS), (startMs + outMs + 400 + backMs) * MS);
    }
}
