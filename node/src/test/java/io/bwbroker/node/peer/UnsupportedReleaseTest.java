package io.bwbroker.node.peer;

import static io.bwbroker.node.peer.RawPeer.encodeFrame;
import static io.bwbroker.node.peer.RawPeer.encodeSignals;
import static io.bwbroker.node.peer.RawPeer.encodeStatus;
import static io.bwbroker.node.peer.TestPeer.createEvidenceSignal;
import static io.bwbroker.node.peer.TestPeer.createSignal;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.Evidence;
import io.bwbroker.proto.SignalBatch;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The leader of b runs another release. */
class UnsupportedReleaseTest extends PeerTestBase {
    private static final byte[] SIGNAL_FRAME = encodeSignals(createSignal(1));
    private static final byte[] PREVIOUS_RELEASE_EVIDENCE = encodeSignals(
            createEvidenceSignal(Evidence.newBuilder().setLastDeposit(DepositChunk.getDefaultInstance())));

    private TestPeer target;

    @BeforeEach
    void startTarget() throws IOException {
        target = startPeer(domainA, 0).becomeLeader(1);
    }

    /** Evidence without {@code last_deposit}, a signal without evidence, and an idle session without evidence. */
    static List<byte[]> listUnsupportedOpenings() {
        byte[] heartbeat = encodeFrame(FrameType.HEARTBEAT, new byte[0]);
        return List.of(
                encodeSignals(createEvidenceSignal(Evidence.newBuilder())),
                SIGNAL_FRAME,
                Bytes.concat(heartbeat, heartbeat, heartbeat));
    }

    @Test
    void acceptsPreviousRelease() throws Exception {
        try (RawPeer peer = connectAsLeader(1)) {
            peer.write(Bytes.concat(PREVIOUS_RELEASE_EVIDENCE, SIGNAL_FRAME));

            assertThat(target.signals.take()).isEqualTo(createSignal(1));
        }
    }

    @Test
    void acceptsThisReleaseAlthoughItsEvidenceIsLost() throws Exception {
        byte[] announcement = encodeFrame(
                FrameType.SIGNALS,
                SignalBatch.newBuilder().setVersion(4).build().toByteArray());
        try (RawPeer peer = connectAsLeader(1)) {
            peer.write(Bytes.concat(announcement, SIGNAL_FRAME));

            TestPeer.waitUntil(() -> assertThat(target.signals).containsExactly(createSignal(1)));
        }
    }

    @ParameterizedTest
    @MethodSource("listUnsupportedOpenings")
    void refusesEarlierReleaseUntilItHasAnotherLeader(byte[] opening) throws Exception {
        try (RawPeer peer = connectAsLeader(1)) {
            peer.write(Bytes.concat(opening, SIGNAL_FRAME)).readUntilClosed();
        }
        target.waitForLastEvent("-b");
        try (RawPeer peer = connectAsLeader(1)) {
            // The third frame is a status of a later tick, so the connection stays open without a session.
            for (int frameCount = 0; frameCount < 3; frameCount++) {
                assertThat(peer.readFrame()).isEqualTo(FrameType.STATUS);
                peer.write(encodeStatus(1, 1));
            }
            assertThat(target.events).containsExactly("+b", "-b");
            assertThat(target.hasSession("b")).isFalse();
            assertThat(target.signals).isEmpty();

            peer.write(Bytes.concat(encodeStatus(2, 1), PREVIOUS_RELEASE_EVIDENCE, encodeSignals(createSignal(2))));

            assertThat(target.signals.take()).isEqualTo(createSignal(2));
        }
    }

    private RawPeer connectAsLeader(int term) throws IOException {
        return RawPeer.connect(target, domainB.issueCertificate(0))
                .exchangeHello()
                .write(encodeStatus(term, 1));
    }
}
