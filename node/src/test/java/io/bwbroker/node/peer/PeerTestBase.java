package io.bwbroker.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.security.TestDomain;
import io.bwbroker.proto.Directory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The neighbours a and b, and the domain c, which is linked only to b. No test may leave a fatal error. */
@Timeout(3 * TestPeer.TIMEOUT_S)
@ParameterizedClass(name = "ioThreads={0}")
@ValueSource(booleans = {false, true})
abstract class PeerTestBase {
    @Parameter
    boolean useIoThreads;

    TestDomain domainA;
    TestDomain domainB;
    TestDomain domainC;
    Directory directory;
    private final List<TestPeer> peers = new ArrayList<>();

    @BeforeEach
    void createDomains(@TempDir Path fileDirectory) throws IOException {
        domainA = TestDomain.create(fileDirectory, "a", 3);
        domainB = TestDomain.create(fileDirectory, "b", 3);
        domainC = TestDomain.create(fileDirectory, "c", 1);
        directory = TestDomain.createDirectory(
                domainA.createDescriptor("b"), domainB.createDescriptor(), domainC.createDescriptor("b"));
    }

    TestPeer startPeer(TestDomain domain, int index) throws IOException {
        return startPeer(domain, index, directory);
    }

    TestPeer startPeer(TestDomain domain, int index, @Nullable Directory initialDirectory) throws IOException {
        return startPeer(domain.createConfig(index), initialDirectory);
    }

    TestPeer startPeer(NodeConfig config, @Nullable Directory initialDirectory) {
        TestPeer peer = new TestPeer(config, initialDirectory, useIoThreads);
        peers.add(peer);
        return peer;
    }

    @AfterEach
    void closePeers() {
        peers.forEach(TestPeer::close);
        assertThat(peers).flatMap(peer -> peer.fatalErrors).isEmpty();
    }
}
