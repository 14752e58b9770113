package io.bwbroker.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.cli.support.nodes.ClusterDirectory;
import io.bwbroker.cli.support.nodes.ClusterInitializer;
import io.bwbroker.cli.support.nodes.EmulatedDelays;
import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.cli.support.nodes.Installation;
import io.bwbroker.cli.support.nodes.Placement;
import io.bwbroker.cli.support.nodes.TopologyFile;
import io.bwbroker.core.model.names.Tokens;
import io.bwbroker.lab.topology.Preset;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.config.NodeConfigFile;
import io.bwbroker.node.json.ProtoJson;
import io.bwbroker.proto.Credential;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.LinkCapacity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterInitializerTest {
    private static final Federation SMALL = Preset.SMALL.generateFederation();
    private static final Installation INSTALLATION = new Installation(Path.of("/opt/bwbroker"));

    @TempDir
    Path directory;

    @Test
    void nodeReceivesOnlyItsOwnDomainsSecretsAndTerms() throws IOException {
        initializeCluster(SMALL);
        ClusterManifest.Domain domain =
                ClusterManifest.read(directory).domains().get(2);
        Path configFile = Path.of(domain.nodes().getFirst().command().getLast());
        NodeConfig node = NodeConfigFile.read(configFile);
        DomainConfig config =
                ProtoJson.read(node.bootstrapFile(), DomainConfig.newBuilder()).build();

        assertThat(config.getTerms()).isEqualTo(SMALL.domains().get(2).terms());
        assertThat(config.getCapacitiesList())
                .extracting(LinkCapacity::getId)
                .containsExactlyInAnyOrderElementsOf(Stream.concat(
                                SMALL.getOwnedLinks("d03").stream().map(Federation.Link::id), domain.sites().stream())
                        .toList());
        assertThat(config.getCredentialsList())
                .extracting(Credential::getTokenSha256)
                .containsExactly(
                        Tokens.hashToken(domain.operatorToken()),
                        Tokens.hashToken(domain.customerTokens().get("jelvane")));
        assertThat(config.getDirectory().getDomainsList())
                .extracting(descriptor -> descriptor.getCaCertificates(0))
                .hasSize(6)
                .doesNotHaveDuplicates();
        assertThat(configFile.getParent().toFile().list())
                .containsExactlyInAnyOrder("node.json", "bootstrap.json", "ca.pem", "node.pem", "node.key", "data");
        assertThat(node.dataDir()).isAbsolute().isNotEmptyDirectory();
        for (Path secret :
                List.of(directory.resolve("cluster.json"), node.keyFile(), directory.resolve("domains/d03/ca.key"))) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
                    .isEqualTo("rw-------");
        }
        assertThat(TopologyFile.read(directory.resolve("topology.json"))).isEqualTo(SMALL);
    }

    @Test
    void delaysOnlyNodesWithDifferentNumbers() throws IOException {
        ClusterDirectory cluster = new ClusterDirectory(directory);
        Federation.Link link = SMALL.links().getFirst();
        Placement placement = Placement.createLocal(10_000).withDelays(new EmulatedDelays(10_000, false));

        new ClusterInitializer(cluster, SMALL, placement).initializeCluster(INSTALLATION);

        assertThat(NodeConfigFile.read(cluster.getDomain(link.a()).getConfigFile(link.a() + "-n1"))
                        .emulatedDelaysUs())
                .containsEntry(link.a() + "/" + link.a() + "-n2", 10_000L)
                .containsEntry(link.b() + "/" + link.b() + "-n3", 10_000L)
                .doesNotContainKey(link.b() + "/" + link.b() + "-n1");
        assertThatThrownBy(() -> new EmulatedDelays(-1, false))
                .hasMessageContaining("--node-delay-us must be from 0 to");
    }

    @Test
    void borderAddsTheLeastDelayOfItsLinks() {
        Federation.Link link = new Federation.Link("l1", "d01", "d02", "d01", 1, false);
        Federation federation = new Federation(
                "USD",
                SMALL.customers(),
                SMALL.domains(),
                List.of(
                        link.withDelayAndRiskGroups(90_000L, List.of()),
                        link.withDelayAndRiskGroups(70_000L, List.of())),
                List.of());
        var membersByDomain = Placement.createLocal(10_000).assignAddresses(federation);

        assertThat(new EmulatedDelays(5, true)
                        .computeNodeDelays(federation, membersByDomain, "d02")
                        .get("d02-n1"))
                .containsEntry("d01/d01-n1", 70_000L)
                .containsEntry("d01/d01-n2", 70_005L)
                .containsEntry("d02/d02-n2", 5L);
        assertThat(EmulatedDelays.NONE
                        .computeNodeDelays(federation, membersByDomain, "d02")
                        .get("d02-n1"))
                .isEmpty();
    }

    @Test
    void failureLeavesNoPartialCluster() {
        Federation.Site siteWithInvalidCapacity = new Federation.Site("s", "d06", -1);
        Federation invalid = new Federation(
                "USD", SMALL.customers(), SMALL.domains(), SMALL.links(), List.of(siteWithInvalidCapacity));

        assertThatThrownBy(() -> initializeCluster(invalid)).hasMessageContaining("domain d06");

        assertThat(directory.toFile().list()).containsExactly(".lock");
    }

    @Test
    void replacesTheOutputOfAKilledAttempt() throws IOException {
        Files.writeString(directory.resolve(".incomplete"), "topology");
        Files.writeString(directory.resolve("topology.json"), "{}");
        Files.createDirectories(directory.resolve("domains/d01/nodes"));

        initializeCluster(SMALL);

        assertThat(directory.toFile().list())
                .containsExactlyInAnyOrder(".lock", "cluster.json", "topology.json", "domains");
    }

    @Test
    void neverOverwritesAClusterEvenWithoutItsManifest() throws IOException {
        initializeCluster(SMALL);
        assertThatThrownBy(() -> initializeCluster(SMALL)).hasMessageContaining("already holds a cluster");

        Files.delete(directory.resolve("cluster.json"));
        assertThatThrownBy(() -> initializeCluster(SMALL)).hasMessageContaining("restore that file");
        assertThat(directory.resolve("domains/d01/ca.key")).exists();
    }

    @Test
    void keepsTheUsersOwnTopologyFile() throws IOException {
        String text = TopologyFile.format(SMALL) + "\n\n";
        Path file = Files.writeString(directory.resolve("topology.json"), text);

        assertThatThrownBy(() -> initializeCluster(Preset.MEDIUM.generateFederation()))
                .hasMessageContaining("different topology");
        initializeCluster(SMALL);

        assertThat(Files.readString(file)).isEqualTo(text);
    }

    private void initializeCluster(Federation federation) throws IOException {
        new ClusterInitializer(new ClusterDirectory(directory), federation, Placement.createLocal(10_000))
                .initializeCluster(INSTALLATION);
    }
}
