package io.bwbroker.node.http;

import io.bwbroker.core.api.BrokerService;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.config.NodeConfig.Member;
import io.bwbroker.node.documents.ConfigDocuments;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.raft.replica.Replica;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** Finds the leader's address. The domain's own descriptor overrides the node's configuration file. */
public final class LeaderLocator {
    private record Location(DomainConfig config, Member member, AsciiString url) {}

    private final NodeConfig nodeConfig;
    private final Replica replica;
    private final BrokerService broker;
    private @Nullable Location cached;

    public LeaderLocator(NodeConfig nodeConfig, Replica replica, BrokerService broker) {
        this.nodeConfig = nodeConfig;
        this.replica = replica;
        this.broker = broker;
    }

    String getDomainId() {
        return nodeConfig.domain();
    }

    boolean isLeading() {
        return replica.getStatus().role() == Replica.Role.LEADER;
    }

    boolean isCutOff() {
        return replica.isCutOff();
    }

    boolean isLocalNode(Member member) {
        return member.id().equals(nodeConfig.node());
    }

    @Nullable
    Member findLeader() {
        Location location = findLocation();
        return location == null ? null : location.member();
    }

    @Nullable
    AsciiString findLeaderUrl() {
        Location location = findLocation();
        return location == null ? null : location.url();
    }

    private @Nullable Location findLocation() {
        int index = replica.getStatus().leaderIndex();
        if (index < 0) {
            return null;
        }
        DomainConfig config = broker.getLocalView().getConfig();
        String leaderId = replica.getMembership().getNodeId(index);
        if (cached == null || !cached.member().id().equals(leaderId) || cached.config() != config) {
            Member member = config.getDirectory().getDomainsList().stream()
                    .filter(domain -> domain.getId().equals(nodeConfig.domain()))
                    .flatMap(domain -> domain.getNodesList().stream())
                    .filter(address -> address.getId().equals(leaderId))
                    .findFirst()
                    .map(ConfigDocuments::toMember)
                    .or(() -> nodeConfig.findMember(leaderId))
                    .orElse(null);
            cached = member == null ? null : new Location(config, member, new AsciiString(member.getUrl()));
        }
        return cached;
    }
}
