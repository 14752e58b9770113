package io.bwbroker.node.peer;

import static io.bwbroker.node.peer.RawPeer.encodeFrame;
import static io.bwbroker.node.peer.RawPeer.encodeHello;
import static io.bwbroker.node.peer.RawPeer.encodeStatus;
import static io.bwbroker.node.peer.TestPeer.createSignal;
import static io.bwbroker.node.security.TestDomain.HOST;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.bwbroker.node.network.DescriptorBudget;
import io.bwbroker.node.security.CertificateAuthority;
import io.bwbroker.node.security.CertifiedKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The target is a-n0, the arbiter of all its connections, so it sends HELLO only to a peer that it has accepted. */
class InvalidPeerTest extends PeerTestBase {
    private static final byte[] SIGNAL_FRAME = RawPeer.encodeSignals(createSignal(1));

    private TestPeer target;

    @BeforeEach
    void startTarget() throws IOException {
        target = startPeer(domainA, 0).becomeLeader(1);
    }

    @Test
    void acceptsDocumentedWireFormat() throws Exception {
        try (RawPeer peer = openSession()) {
            peer.write(SIGNAL_FRAME);

            assertThat(target.signals.take()).isEqualTo(createSignal(1));
        }
    }

    @Test
    void rejectsUnauthorizedCertificates() throws IOException {
        Map<String, CertifiedKey> keys = Map.of(
                "unknown CA",
                        domainB.withAuthority(CertificateAuthority.create("b")).issueCertificate(0),
                "CA of c naming b", domainB.withAuthority(domainC.authority()).issueCertificate(0),
                "CA of b naming a member",
                        domainA.withAuthority(domainB.authority()).issueCertificate(1),
                "domain without a link", domainC.issueCertificate(0),
                "unlisted member", domainA.authority().issueNodeCertificate("a", "a-n9", HOST),
                "unlisted neighbour node", domainB.authority().issueNodeCertificate("b", "b-n9", HOST),
                "the target's own name", domainA.issueCertificate(0));

        for (Map.Entry<String, CertifiedKey> entry : keys.entrySet()) {
            try (RawPeer peer = RawPeer.connect(target, entry.getValue())) {
                assertThat(peer.write(encodeHello(1)).readUntilClosed())
                        .as(entry.getKey())
                        .isEmpty();
            }
        }
        try (RawPeer peer = RawPeer.connect(target, null)) {
            assertThat(peer.write(encodeHello(1)).readUntilClosed()).isEmpty();
        }
        assertThat(target.events).isEmpty();
    }

    @Test
    void rejectsOtherVersionAndFramesBeforeHello() throws IOException {
        for (byte[] input : List.of(encodeHello(2), encodeFrame(FrameType.HELLO, new byte[1]), encodeStatus(1, 1))) {
            try (RawPeer peer = RawPeer.connect(target, domainB.issueCertificate(0))) {
                assertThat(peer.write(input).readUntilClosed()).isEmpty();
            }
        }
    }

    @Test
    void acceptsSignalsOnlyInSessionOfNeighbour() throws IOException {
        for (CertifiedKey key : List.of(domainB.issueCertificate(0), domainA.issueCertificate(1))) {
            try (RawPeer peer = RawPeer.connect(target, key)) {
                peer.exchangeHello().write(SIGNAL_FRAME).readUntilClosed();
            }
        }

        assertThat(target.signals).isEmpty();
        assertThat(target.messages).isEmpty();
    }

    /** Each input is followed by a valid signal, which would be delivered if the connection stayed open. */
    @Test
    void malformedFrameClosesOnlyItsConnection() throws IOException {
        TestPeer member = startPeer(domainA, 1);
        member.waitForLastEvent("+0");
        target.runOnLoop(() -> target.network.getNeighbours().setRequestHandler((_, _) -> new CompletableFuture<>()));
        byte[] request = encodeFrame(FrameType.REQUEST, new byte[] {0, 0, 0, 0, 1});
        List<byte[]> inputs = List.of(
                encodeFrame(FrameType.GROUP_MESSAGE, new byte[8]),
                encodeHello(1),
                encodeFrame(FrameType.SIGNALS, new byte[] {10, 100}),
                encodeFrame(FrameType.STATUS, new byte[2]),
                encodeFrame(FrameType.REQUEST, new byte[2]),
                encodeFrame(FrameType.RESPONSE, new byte[] {0, 0, 0, 9, 1}),
                encodeFrame(FrameType.HEARTBEAT, new byte[SignalWriter.MAX_BATCH_BYTES + 1]),
                repeatBytes(encodeFrame(FrameType.REQUEST, new byte[200_000]), 21),
                repeatBytes(request, RequestExchange.MAX_ACTIVE_REQUESTS + 1),
                ByteBuffer.allocate(5).putInt(0).put((byte) 99).array());

        for (byte[] input : inputs) {
            try (RawPeer peer = openSession()) {
                peer.write(Bytes.concat(input, SIGNAL_FRAME)).readUntilClosed();
            }
            target.waitForLastEvent("-b");
        }

        assertThat(target.signals).isEmpty();
        assertThat(target.messages).isEmpty();
        assertThat(member.events).containsExactly("+0");
    }

    @Test
    void closesSessionOfPeerThatOnlyReceives() throws IOException {
        try (RawPeer peer = openSession()) {
            assertThat(peer.readUntilClosed()).contains(FrameType.HEARTBEAT);
        }
        target.waitForLastEvent("-b");
    }

    @Test
    void closesStalledHandshakes() throws IOException {
        try (RawPeer beforeTls = RawPeer.connectWithoutTls(target);
                RawPeer beforeHello = RawPeer.connect(target, domainB.issueCertificate(0))) {
            assertThat(beforeHello.write(new byte[2]).readUntilClosed()).isEmpty();
            assertThat(beforeTls.readUntilClosed()).isEmpty();
        }
    }

    @Test
    void idleConnectionsDoNotLockNeighbourOut() throws IOException {
        List<RawPeer> idlePeers = new ArrayList<>();
        try {
            while (idlePeers.size() <= DescriptorBudget.getMaxPeerHandshakeCount()) {
                idlePeers.add(RawPeer.connectWithoutTls(target));
            }
            openSession().close();

            assertThat(target.events).contains("+b");
        } finally {
            for (RawPeer peer : idlePeers) {
                peer.close();
            }
        }
    }

    private RawPeer openSession() throws IOException {
        RawPeer peer = RawPeer.connect(target, domainB.issueCertificate(0)).exchangeHello();
        target.events.clear();
        peer.write(encodeStatus(1, 1))
                .write(encodeFrame(
                        FrameType.SIGNALS, PeerReleases.createAnnouncement().array()));
        TestPeer.waitUntil(() -> assertThat(target.events).contains("+b"));
        return peer;
    }

    private static byte[] repeatBytes(byte[] bytes, int count) {
        return Bytes.concat(Collections.nCopies(count, bytes).toArray(byte[][]::new));
    }
}
