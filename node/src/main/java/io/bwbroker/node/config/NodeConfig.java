package io.bwbroker.node.config;

import com.google.errorprone.annotations.Immutable;
import io.bwbroker.raft.replica.Membership;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The configuration file of one node, whose JSON names are the components in snake case.
 *
 * @param members the addresses of the nodes. Until the members change, it lists all of them, in the same order on each node.
 * @param membership the members when the file was written; the node learns later changes from its peers
 * @param bindHost the address to listen on and to bind outgoing connections to; null means this member's host
 * @param dataDir holds the replicated state and nothing else
 * @param caFile the PEM certificates of the domain's own CA
 * @param bootstrapFile the domain's first {@code DomainConfig} as JSON, which the first leader writes to the log
 * @param emulatedDelaysUs how long the node holds back each frame from the peer {@code DOMAIN/NODE}, in a simulated federation
 */
@Immutable
public record NodeConfig(
        int formatVersion,
        String domain,
        String node,
        @SuppressWarnings("Immutable") List<Member> members,
        Membership membership,
        @Nullable String bindHost,
        Path dataDir,
        Path pidFile,
        Path caFile,
        Path certificateFile,
        Path keyFile,
        Path bootstrapFile,
        @SuppressWarnings("Immutable") Map<String, Long> emulatedDelaysUs) {
    public static final int FORMAT_VERSION = 1;
    public static final long MAX_EMULATED_DELAY_US = 1_000_000;

    @Immutable
    public record Member(String id, String host, int apiPort, int peerPort) {
        public String getUrl() {
            return "https://" + host + ":" + apiPort;
        }
    }

    public NodeConfig {
        members = List.copyOf(members);
        emulatedDelaysUs = Map.copyOf(emulatedDelaysUs);
    }

    public NodeConfig(
            int formatVersion,
            String domain,
            String node,
            List<Member> members,
            @Nullable String bindHost,
            Path dataDir,
            Path pidFile,
            Path caFile,
            Path certificateFile,
            Path keyFile,
            Path bootstrapFile) {
        this(
                formatVersion,
                domain,
                node,
                members,
                createFirstMembership(members),
                bindHost,
                dataDir,
                pidFile,
                caFile,
                certificateFile,
                keyFile,
                bootstrapFile,
                Map.of());
    }

    public static Membership createFirstMembership(List<Member> members) {
        return Membership.ofVoters(0, members.stream().map(Member::id).toList());
    }

    public int getLocalIndex() {
        return membership.nodeIds().indexOf(node);
    }

    public Optional<Member> findMember(String nodeId) {
        return members.stream().filter(member -> member.id().equals(nodeId)).findFirst();
    }

    public Member getLocalMember() {
        return findMember(node).orElseThrow();
    }

    public Path resolveProgressFile() {
        return Path.of(pidFile + ".seal");
    }

    public String getListenHost() {
        return bindHost == null ? getLocalMember().host() : bindHost;
    }
}
