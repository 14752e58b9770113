package io.bwbroker.node.peer;

import static io.bwbroker.node.peer.TestPeer.createSignal;
import static io.bwbroker.node.peer.TestPeer.waitUntil;
import static io.bwbroker.node.security.TestDomain.createDirectory;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import io.bwbroker.node.security.CertificateAuthority;
import io.bwbroker.node.security.PeerName;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.FormerNeighbour;
import io.bwbroker.proto.Signal;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NeighbourSessionsTest extends PeerTestBase {
    private TestPeer leaderA;
    private TestPeer leaderB;

    @BeforeEach
    void establishSession() throws IOException {
        leaderA = startPeer(domainA, 0).becomeLeader(5);
        leaderB = startPeer(domainB, 0).becomeLeader(5);
        leaderA.waitForSession(leaderB);
    }

    @Test
    void deliversSignalsInOrderAcrossSeveralFrames() {
        ByteString attempt = ByteString.copyFrom(new byte[200]);
        List<Signal> expectedSignals = LongStream.rangeClosed(1, 3000)
                .mapToObj(number ->
                        createSignal(number).toBuilder().setAttempt(attempt).build())
                .toList();
        Signal oversized = Signal.newBuilder()
                .setAttempt(ByteString.copyFrom(new byte[SignalWriter.MAX_BATCH_BYTES]))
                .build();

        leaderA.runOnLoop(() -> {
            Neighbours neighbours = leaderA.network.getNeighbours();
            neighbours.sendSignal("c", createSignal(1));
            neighbours.sendSignal("b", oversized);
            expectedSignals.forEach(signal -> neighbours.sendSignal("b", signal));
            neighbours.flush();
        });

        waitUntil(() -> assertThat(leaderB.signals.stream()
                        .filter(signal -> !signal.getAttempt().isEmpty())
                        .toList())
                .isEqualTo(expectedSignals));
    }

    @Test
    void congestedSessionDeliversBorderMessage() {
        Signal filler = Signal.newBuilder()
                .setAttempt(ByteString.copyFrom(new byte[64 << 10]))
                .build();
        Signal borderMessage = Signal.newBuilder()
                .setBorderMessage(ByteString.copyFromUtf8("evidence"))
                .build();
        PeerConnection connection = findConnection(leaderA, "b", "b-n0");

        leaderB.pause();
        leaderA.runOnLoop(() -> {
            Neighbours neighbours = leaderA.network.getNeighbours();
            for (int count = 0; count < 100; count++) {
                neighbours.sendSignal("b", filler);
                neighbours.flush();
            }
            assertThat(Objects.requireNonNull(connection).isCongested()).isTrue();
            neighbours.sendSignal("b", borderMessage);
            neighbours.flush();
        });
        leaderB.resume();

        waitUntil(() -> assertThat(leaderB.signals.contains(borderMessage)).isTrue());
        assertThat(leaderA.events).containsExactly("+b");
    }

    @Test
    void heartbeatsKeepIdleSessionOpen() throws InterruptedException {
        Thread.sleep(4000);

        assertThat(leaderA.events).containsExactly("+b");
    }

    @Test
    void detectsPausedLeaderAndRecoversWhenItResumes() {
        leaderB.pause();
        leaderA.waitForLastEvent("-b");
        assertThat(leaderA.hasSession("b")).isFalse();

        leaderB.resume();
        leaderA.waitForSession(leaderB);
    }

    @Test
    void extendsSilenceTimeoutWhileKernelOfPeerAcknowledges() {
        assumeTrue(Epoll.isAvailable());
        long startTimeNs = System.nanoTime();
        leaderB.sendSignal("a", TestPeer.createSignal(1));
        leaderB.pause();

        leaderA.waitForLastEvent("-b");

        assertThat(Duration.ofNanos(System.nanoTime() - startTimeNs)).isGreaterThan(Duration.ofMillis(2200));
    }

    @Test
    void newLeaderNeedsNoNewConnection() throws IOException {
        TestPeer follower = startPeer(domainB, 1);
        waitUntil(() -> assertThat(findConnection(follower, "a", "a-n0")).isNotNull());
        PeerConnection standby = findConnection(follower, "a", "a-n0");

        leaderB.close();
        leaderA.waitForSession(follower.becomeLeader(6));

        assertThat(findConnection(follower, "a", "a-n0")).isSameAs(standby);
    }

    @Test
    void higherTermReplacesLiveLeaderWhichCannotReturn() throws Exception {
        TestPeer newLeader = startPeer(domainB, 1).becomeLeader(6);
        leaderA.waitForSession(newLeader);
        waitUntil(() -> assertThat(leaderB.hasSession("a")).isFalse());
        waitUntil(() -> assertThat(findConnection(leaderB, "a", "a-n0")).isNotNull());
        leaderA.events.clear();

        Thread.sleep(1000);

        assertThat(leaderB.hasSession("a")).isFalse();
        assertThat(leaderA.events).isEmpty();
    }

    @Test
    void acceptsLowerTermOnceOldSessionIsSilent() throws IOException {
        TestPeer restored = startPeer(domainB, 1).becomeLeader(1);
        leaderB.pause();

        leaderA.waitForSession(restored);
    }

    @Test
    void bothDomainsFailOverAtOnce() throws IOException {
        TestPeer followerA = startPeer(domainA, 1);
        TestPeer followerB = startPeer(domainB, 2);
        leaderA.pause();
        leaderB.pause();

        followerA.becomeLeader(6).waitForSession(followerB.becomeLeader(6));
    }

    @Test
    void followerHasNoSessionAndReceivesNoCallbacks() {
        leaderB.becomeFollower(6);
        leaderB.events.clear();
        leaderA.waitForLastEvent("-b");
        waitUntil(() -> assertThat(findConnection(leaderB, "a", "a-n0")).isNotNull());

        assertThat(leaderB.callOnLoop(leaderB.network.getNeighbours()::getConnectionStates))
                .isEmpty();
        assertThat(leaderB.events).isEmpty();
        leaderA.waitForSession(leaderB.becomeLeader(7));
    }

    @Test
    void handshakeOfNeighbourWaitsForDirectory() throws Exception {
        TestPeer starting = startPeer(domainC, 0, null);
        PeerEndpoint endpoint = leaderB.callOnLoop(
                () -> ((NeighbourSessions) leaderB.network.getNeighbours()).findEndpoint(new PeerName("c", "c-n0")));
        waitUntil(() -> assertThat(leaderB.callOnLoop(endpoint::isHandshaking)).isTrue());

        Thread.sleep(500);
        assertThat(leaderB.callOnLoop(endpoint::isHandshaking)).isTrue();

        starting.setDirectory(directory);
        waitUntil(() -> assertThat(findConnection(starting, "b", "b-n0")).isNotNull());
    }

    @Test
    void memberConnectsBeforeDirectory() throws IOException {
        startPeer(domainB, 1, null).waitForLastEvent("+0");
    }

    @Test
    void followsLinksInDirectory() {
        leaderA.setDirectory(createDirectory(domainA.createDescriptor(), domainB.createDescriptor()));
        leaderA.waitForLastEvent("-b");
        leaderB.waitForLastEvent("-a");

        leaderA.setDirectory(createDirectory(domainA.createDescriptor(), domainB.createDescriptor("a")));
        leaderA.waitForSession(leaderB);
    }

    @Test
    void keepsUnreportedSessionWithFormerNeighbourUntilItsEnd() {
        Directory withoutLinks = createDirectory(domainA.createDescriptor(), domainB.createDescriptor());
        FormerNeighbour.Builder former = FormerNeighbour.newBuilder().setId("b").setSessionEndS(Long.MAX_VALUE);
        leaderA.setDirectory(withoutLinks, former.build());

        leaderA.sendSignal("b", createSignal(7));

        TestPeer.waitUntil(() -> assertThat(leaderB.signals).contains(createSignal(7)));
        assertThat(leaderA.hasSession("b")).isFalse();
        leaderA.setDirectory(
                withoutLinks,
                former.setSessionEndS(System.currentTimeMillis() / 1000 + 2).build());
        leaderB.waitForLastEvent("-a");
    }

    @Test
    void dropsNeighbourWhoseCaWasReplaced() {
        leaderA.setDirectory(createDirectory(
                domainA.createDescriptor("b"),
                domainB.withAuthority(CertificateAuthority.create("b")).createDescriptor()));
        leaderA.waitForLastEvent("-b");

        leaderA.setDirectory(directory);
        leaderA.waitForSession(leaderB);
    }

    @Test
    void reportsListenerExceptionAsFatal() throws InterruptedException {
        leaderA.sendSignal("b", createSignal(-1));

        assertThat(leaderB.fatalErrors.take()).hasMessage("defect in the listener");
    }

    private static PeerConnection findConnection(TestPeer peer, String domainId, String nodeId) {
        return peer.callOnLoop(() -> ((NeighbourSessions) peer.network.getNeighbours())
                .findEndpoint(new PeerName(domainId, nodeId))
                .getConnection());
    }
}
