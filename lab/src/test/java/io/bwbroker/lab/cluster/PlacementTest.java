package io.bwbroker.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.InetAddresses;
import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.cli.support.nodes.LeaderPlacement;
import io.bwbroker.cli.support.nodes.MachineResources;
import io.bwbroker.cli.support.nodes.Placement;
import io.bwbroker.lab.topology.Preset;
import io.bwbroker.lab.topology.TopologyGenerator;
import io.bwbroker.node.config.NodeConfig.Member;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class PlacementTest {
    private static final Federation SMALL = Preset.SMALL.generateFederation();

    @Test
    @EnabledOnOs(OS.LINUX)
    void everyLocalNodeHasItsOwnAddressAndPortsBeyond255Domains() {
        Federation federation = TopologyGenerator.generateFederation(600, 1, 1);
        List<Member> members = listMembers(Placement.createLocal(10_000).assignAddresses(federation));

        assertThat(members.getFirst().getUrl()).isEqualTo("https://127.1.1.1:10000");
        assertThat(members).extracting(Member::host).doesNotHaveDuplicates().allMatch(InetAddresses::isInetAddress);
        assertThat(members.stream().flatMap(member -> Stream.of(member.apiPort(), member.peerPort())))
                .doesNotHaveDuplicates()
                .allMatch(port -> port < MachineResources.FIRST_EPHEMERAL_PORT);
    }

    private static Map<String, Long> countLeadersByHost(Placement placement, Federation federation) {
        Map<String, String> leadersByDomain = placement.assignLeaders(federation);
        return listMembers(placement.assignAddresses(federation)).stream()
                .filter(member -> leadersByDomain.containsValue(member.id()))
                .collect(Collectors.groupingBy(Member::host, Collectors.counting()));
    }

    @Test
    void leadersAreSpreadOverAllHostsOrTheNamedOnes() {
        Federation federation = Preset.JELVANE.generateFederation();
        List<String> hosts = List.of("a1", "b1", "c1", "a2", "b2", "c2");
        Placement placement = new Placement(10_000, hosts, Map.of(), null);

        assertThat(countLeadersByHost(placement, federation).values())
                .hasSize(6)
                .allMatch(count -> Math.abs(count - 10) <= 1);
        assertThat(countLeadersByHost(
                        placement.withLeaders(new LeaderPlacement(List.of("b1", "b2"), null)), federation))
                .containsOnlyKeys("b1", "b2")
                .allSatisfy((_, count) -> assertThat(count).isBetween(28L, 32L));
        assertThatThrownBy(() -> placement
                        .withLeaders(new LeaderPlacement(List.of("d1"), null))
                        .assignLeaders(federation))
                .hasMessageContaining("--leader-hosts names d1");
        assertThatThrownBy(() -> placement
                        .withLeaders(new LeaderPlacement(List.of("a1"), null))
                        .assignLeaders(federation))
                .hasMessageContaining("has no node on --leader-hosts");
    }

    @Test
    void localDomainsPreferALeaderOnlyOnRequest() {
        Placement placement = Placement.createLocal(10_000);

        assertThat(placement.assignLeaders(SMALL)).isEmpty();
        assertThat(placement.withLeaders(new LeaderPlacement(List.of(), 2)).assignLeaders(SMALL))
                .hasSize(6)
                .allSatisfy((domainId, nodeId) -> assertThat(nodeId).isEqualTo(domainId + "-n2"));
    }

    @Test
    void nodesOfADomainGetSeparateHostsAndHostsGetEqualShares() {
        Map<String, List<String>> pins = ClusterOptions.parsePins(List.of("d02,d05=x,y,z"));
        Map<String, List<Member>> members =
                new Placement(10_000, List.of("a", "b", "c", "d"), pins, null).assignAddresses(SMALL);

        assertThat(members.values())
                .allSatisfy(
                        domain -> assertThat(domain).extracting(Member::host).doesNotHaveDuplicates());
        assertThat(members.get("d05")).extracting(Member::host).containsOnly("x", "y", "z");
        assertThat(listMembers(members).stream().collect(Collectors.groupingBy(Member::host, Collectors.counting())))
                .isEqualTo(Map.of("a", 3L, "b", 3L, "c", 3L, "d", 3L, "x", 2L, "y", 2L, "z", 2L));
    }

    @Test
    void rejectsAnImpossiblePlacement() {
        List<String> hosts = List.of("a", "b", "c");

        assertRejected(Placement.createLocal(65_530), "--base-port must be from 1 to 65500");
        assertRejected(new Placement(10_000, List.of("a", "b", "b"), Map.of(), null), "need separate hosts");
        assertRejected(new Placement(10_000, List.of("a", "b", "c d"), Map.of(), null), "not a DNS name");
        assertRejected(new Placement(10_000, hosts, Map.of("d99", hosts), null), "unknown domain d99");
    }

    private static void assertRejected(Placement placement, String message) {
        assertThatThrownBy(() -> placement.assignAddresses(SMALL)).hasMessageContaining(message);
    }

    private static List<Member> listMembers(Map<String, List<Member>> membersByDomain) {
        return membersByDomain.values().stream().flatMap(List::stream).toList();
    }
}
