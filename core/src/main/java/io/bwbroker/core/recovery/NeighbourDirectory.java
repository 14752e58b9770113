package io.bwbroker.core.recovery;

import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Termination;
import java.util.Set;

/** This domain's neighbours, and their write-offs. */
record NeighbourDirectory(DomainState state, LeaderLog log, SessionTable sessions) {
    Set<String> getNeighbours() {
        return state.getConfig().getTopology().getNeighbours(state.getDomainId());
    }

    /** A write-off stands until the neighbour connects again. */
    boolean isWrittenOff(String neighbourId) {
        Termination order = sessions.isConnected(neighbourId) ? null : log.findTermination(neighbourId);
        return order != null && order.hasDisruption() && !order.getReconnected();
    }

    /** Returns whether this domain's {@code linkId} ends at {@code neighbourId}, or is a site and that neighbour is connected. */
    boolean canUseLink(String neighbourId, String linkId) {
        Topology topology = state.getConfig().getTopology();
        return topology.findSiteDomain(linkId) != null
                ? sessions.isConnected(neighbourId)
                : neighbourId.equals(topology.findNextDomain(state.getDomainId(), linkId))
                        || topology.findNextDomain(neighbourId, linkId) != null;
    }

    /** Returns whether the import of {@code descriptor} would leave the border with its domain without a link. */
    boolean closesBorder(DomainDescriptor descriptor) {
        String domainId = state.getDomainId();
        return getNeighbours().contains(descriptor.getId())
                && descriptor.getLinksList().stream()
                        .noneMatch(link ->
                                link.getA().equals(domainId) || link.getB().equals(domainId))
                && state.getConfig().getTopology().listOwnedLinks(domainId).stream()
                        .noneMatch(linkId -> canUseLink(descriptor.getId(), linkId));
    }

    boolean hasIncompleteWriteOff() {
        return getNeighbours().stream()
                .map(log::findTermination)
                .anyMatch(order -> order != null && !order.getComplete());
    }
}
