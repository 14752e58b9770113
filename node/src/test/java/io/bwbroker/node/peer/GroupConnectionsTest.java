package io.bwbroker.node.peer;

import static io.bwbroker.node.peer.TestPeer.waitUntil;
import static io.bwbroker.node.security.TestDomain.createDirectory;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.node.security.CertificateAuthority;
import io.bwbroker.node.security.TestDomain;
import io.bwbroker.raft.replica.GroupTransport;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class GroupConnectionsTest extends PeerTestBase {
    @Test
    void deliversMessagesInOrderUpToSizeLimit() throws Exception {
        TestPeer first = startPeer(domainA, 0, createDirectory());
        TestPeer second = startPeer(domainA, 1, createDirectory());
        first.waitForLastEvent("+1");

        for (int size : new int[] {0, 1, 70_000, GroupTransport.MAX_MESSAGE_BYTES}) {
            byte[] content = new byte[size];
            new Random(size).nextBytes(content);
            first.runOnLoop(() -> {
                first.network.getGroupTransport().send(1, ByteBuffer.wrap(content));
                first.network.getGroupTransport().send(1, ByteBuffer.allocate(3));
            });
            assertThat(second.messages.take()).isEqualTo(ByteBuffer.wrap(content));
            assertThat(second.messages.take()).isEqualTo(ByteBuffer.allocate(3));
        }
    }

    /** If the delays of the messages added up, they would take longer than the test's timeout. */
    @Test
    void emulatedDelayKeepsOrderAndThroughput() throws Exception {
        int messageCount = 2000;
        TestPeer first = startPeer(domainA, 0, createDirectory());
        String firstName = "a/" + first.config.node();
        TestPeer second = startPeer(domainA.createConfig(1, Map.of(firstName, 150_000L)), createDirectory());
        waitForMessage(first, second);

        long startNs = System.nanoTime();
        first.runOnLoop(() -> {
            for (int index = 0; index < messageCount; index++) {
                first.network
                        .getGroupTransport()
                        .send(1, ByteBuffer.allocate(99).putInt(0, index));
            }
        });

        for (int index = 0; index < messageCount; ) {
            ByteBuffer message = second.messages.take();
            // The others are those of waitForMessage.
            if (message.remaining() == 99) {
                assertThat(message.getInt()).isEqualTo(index++);
                assertThat(System.nanoTime() - startNs).isGreaterThanOrEqualTo(150_000_000);
            }
        }
        assertThat(second.callOnLoop(() -> second.network.getNetworkProbe().getRoundTripMs(0)))
                .isGreaterThanOrEqualTo(300);
    }

    @Test
    void sendsConcurrentlyWhileStateThreadStalls() throws Exception {
        TestPeer first = startPeer(domainA, 0, createDirectory());
        TestPeer second = startPeer(domainA, 1, createDirectory());
        first.waitForLastEvent("+1");
        first.pause();

        first.network.getGroupTransport().sendConcurrently(1, ByteBuffer.allocate(3));

        // Without epoll, the transport drops the message.
        if (Epoll.isAvailable()) {
            assertThat(second.messages.take()).isEqualTo(ByteBuffer.allocate(3));
        }
        first.resume();
        first.runOnLoop(() -> first.network.getGroupTransport().send(1, ByteBuffer.allocate(4)));
        assertThat(second.messages.take()).isEqualTo(ByteBuffer.allocate(4));
    }

    @Test
    void deliversBacklogAfterStateThreadStalls() throws Exception {
        TestPeer first = startPeer(domainA, 0, createDirectory());
        TestPeer second = startPeer(domainA, 1, createDirectory());
        first.waitForLastEvent("+1");
        second.waitForLastEvent("+0");
        int messageCount = 32;

        second.pause();
        for (int index = 0; index < messageCount; index++) {
            ByteBuffer message = ByteBuffer.allocate(64 << 10).putInt(0, index);
            first.runOnLoop(() -> first.network.getGroupTransport().send(1, message));
        }
        second.resume();

        for (int index = 0; index < messageCount; index++) {
            assertThat(second.messages.take().getInt()).isEqualTo(index);
        }
    }

    @Test
    void simultaneousDialsYieldConnectionsThatNeverOverlap() throws IOException {
        TestPeer first = startPeer(domainA, 0);
        TestPeer second = startPeer(domainA, 1);
        for (int round = 0; round < 20; round++) {
            waitForMessage(first, second);
            int eventCount = first.events.size();
            first.runOnLoop(() -> {
                first.network.getGroupTransport().reconnect(1);
                assertThat(first.events).as("events during reconnect()").hasSize(eventCount);
            });
        }
        waitForMessage(second, first);

        assertThat(String.join("", first.events)).matches("(\\+1-1){20,}\\+1");
        assertThat(String.join("", second.events)).matches("(\\+0-0){20,}\\+0");
    }

    @Test
    void reportsStoppedMemberAndReconnectsAfterRestart() throws IOException {
        TestPeer first = startPeer(domainA, 0);
        TestPeer second = startPeer(domainA, 1);
        waitForMessage(first, second);

        second.close();
        first.waitForLastEvent("-1");

        waitForMessage(first, startPeer(domainA, 1));
    }

    @Test
    void movedMemberReplacesStaleConnectionInBothRoles() throws IOException {
        TestPeer middle = startPeer(domainA, 1);
        for (int index : new int[] {0, 2}) {
            TestPeer stale = startPeer(domainA, index);
            waitForMessage(middle, stale);
            stale.pause();

            waitForMessage(middle, startPeer(domainA.withPeerPort(index, TestDomain.findFreePort()), index));
        }
    }

    @Test
    void dialsAddressFromDirectory() throws IOException {
        TestDomain moved =
                domainA.withPeerPort(0, TestDomain.findFreePort()).withPeerPort(1, TestDomain.findFreePort());
        TestPeer first =
                startPeer(domainA.withPeerPort(0, moved.members().get(0).peerPort()), 0);
        TestPeer second =
                startPeer(domainA.withPeerPort(1, moved.members().get(1).peerPort()), 1);

        first.setDirectory(createDirectory(moved.createDescriptor()));

        waitForMessage(first, second);
    }

    @Test
    void closesConnectionInsteadOfBufferingForPausedMember() throws IOException {
        TestPeer first = startPeer(domainA, 0);
        TestPeer second = startPeer(domainA, 1);
        waitForMessage(first, second);
        second.pause();

        for (int count = 0; count < 64; count++) {
            first.runOnLoop(() -> first.network.getGroupTransport().send(1, ByteBuffer.allocate(1 << 20)));
        }

        first.waitForLastEvent("-1");
    }

    @Test
    void rotatesCaAndCertificatesWithoutRestart() throws IOException {
        TestPeer first = startPeer(domainA, 0);
        TestPeer second = startPeer(domainA, 1);
        waitForMessage(first, second);
        TestDomain rotated = domainA.withAuthority(CertificateAuthority.create("a"));

        for (TestPeer peer : new TestPeer[] {first, second}) {
            Files.writeString(peer.config.caFile(), rotated.authority().getCertificatePem());
            rotated.issueCertificate(peer.config.getLocalIndex())
                    .write(peer.config.certificateFile(), peer.config.keyFile());
            peer.setDirectory(createDirectory(rotated.createDescriptor()));
        }

        waitUntil(() -> assertThat(first.events).contains("-1"));
        waitForMessage(first, second);
    }

    @Test
    void closesConnectionWhoseCaHasLeftTheCaFile() throws IOException {
        TestPeer first = startPeer(domainA, 0, null);
        waitForMessage(first, startPeer(domainA, 1, null));

        TestDomain rotated = domainA.withAuthority(CertificateAuthority.create("a"));
        Files.writeString(first.config.caFile(), rotated.authority().getCertificatePem());
        rotated.issueCertificate(0).write(first.config.certificateFile(), first.config.keyFile());

        first.waitForLastEvent("-1");
    }

    private static void waitForMessage(TestPeer sender, TestPeer receiver) {
        ByteBuffer message = ByteBuffer.allocate(Long.BYTES).putLong(0, System.nanoTime());
        waitUntil(() -> {
            sender.runOnLoop(() -> sender.network.getGroupTransport().send(receiver.config.getLocalIndex(), message));
            assertThat(receiver.messages).contains(message);
        });
    }
}
