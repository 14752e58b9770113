package io.bwbroker.node.http;

import io.bwbroker.node.config.NodeConfig.Member;
import io.bwbroker.node.documents.ConfigDocuments;
import io.bwbroker.proto.DomainConfig;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** Finds the leader's address. The domain's own descriptor overrides the node's configuration file. */
final class LeaderLocator {
    private record Location(int index, DomainConfig config, Member member, AsciiString url) {}

    private final ApiContext context;
    private @Nullable Location cached;

    LeaderLocator(ApiContext context) {
        this.context = context;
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
        int index = context.replica().getStatus().leaderIndex();
        if (index < 0) {
            return null;
        }
        DomainConfig config = context.broker().getLocalView().getConfig();
        if (cached == null || cached.index() != index || cached.config() != config) {
            Member configured = context.config().members().get(index);
            Member member = config.getDirectory().getDomainsList().stream()
                    .filter(domain -> domain.getId().equals(context.config().domain()))
                    .flatMap(domain -> domain.getNodesList().stream())
                    .filter(address -> address.getId().equals(configured.id()))
                    .findFirst()
                    .map(ConfigDocuments::toMember)
                    .orElse(configured);
            cached = new Location(index, config, member, new AsciiString(member.getUrl()));
        }
        return cached;
    }
}
