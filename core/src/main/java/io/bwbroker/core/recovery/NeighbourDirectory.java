package io.bwbroker.core.recovery;

import com.google.common.collect.Sets;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.core.signalling.SessionTable;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.RecoveryStates;
import io.bwbroker.core.witness.WitnessTable;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Termination;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** This domain's neighbours, and their write-offs. */
record NeighbourDirectory(DomainState state, LeaderLog log, SessionTable sessions, WitnessTable witnesses) {
    /** Fits a frame beside the records of the evidence. */
    private static final int MAX_REPORTED_LINK_COUNT = 512;

    /** Includes those of a lost configuration. */
    Set<String> getNeighbours() {
        Set<String> neighbourIds = new TreeSet<>(getLinkedNeighbours());
        neighbourIds.addAll(
                RecoveryStates.listLostNeighbours(state.getHeaderView().getRecovery()));
        return neighbourIds;
    }

    /** Returns the witnesses that are not {@code heard}, unless those that are form a read quorum. */
    Set<String> listAwaitedWitnesses(Predicate<String> heard) {
        return witnesses.listAwaitedWitnesses(
                Sets.filter(getNeighbours(), id -> !isWrittenOff(id)),
                heard,
                id -> sessions.isHeard(id) && !sessions.getEvidence(id).getDepositsUncertain());
    }

    Set<String> getLinkedNeighbours() {
        return state.getConfig().getTopology().getNeighbours(state.getDomainId());
    }

    /** Returns the links of the border with {@code neighbourId} that {@code ownerId} owns. */
    List<String> listBorderLinks(String neighbourId, String ownerId) {
        return state.getConfig().getTopology().listOwnedLinks(ownerId).stream()
                .filter(linkId -> connectsDomains(linkId, neighbourId))
                .limit(MAX_REPORTED_LINK_COUNT)
                .toList();
    }

    /** Returns why {@code linkId}, which the directory assigns to {@code ownerId}, may belong to this domain, or null. */
    @Nullable
    String findOwnerConflict(String linkId, String ownerId) {
        if (sessions.getEvidence(ownerId).getReceiverLinkIdsList().contains(linkId)) {
            return "this domain has taken " + linkId + " over from " + ownerId + "; repeat that import and add-link";
        }
        return RecoveryStates.hasLostConfig(state.getHeaderView().getRecovery()) && !sessions.isHeard(ownerId)
                ? ownerId + " has not confirmed that it still owns " + linkId
                : null;
    }

    /** Returns whether the lost configuration has removed this domain's {@code linkId}, and the neighbour at its other end has added it. */
    boolean hasGivenAway(String linkId) {
        return RecoveryStates.hasLostConfig(state.getHeaderView().getRecovery())
                && getLinkedNeighbours().stream()
                        .anyMatch(id ->
                                sessions.getEvidence(id).getSenderLinkIdsList().contains(linkId)
                                        && connectsDomains(linkId, id));
    }

    /** Returns whether this domain's {@code linkId} is known to end elsewhere than at {@code neighbourId}, which is empty for a site. */
    boolean hasOtherEnd(String linkId, String neighbourId) {
        return state.getConfig().getTopology().findSiteDomain(linkId) != null
                ? !neighbourId.isEmpty()
                : !connectsDomains(linkId, neighbourId)
                        && getLinkedNeighbours().stream().anyMatch(otherId -> connectsDomains(linkId, otherId));
    }

    private boolean connectsDomains(String linkId, String neighbourId) {
        Topology topology = state.getConfig().getTopology();
        return neighbourId.equals(topology.findNextDomain(state.getDomainId(), linkId))
                || state.getDomainId().equals(topology.findNextDomain(neighbourId, linkId));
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
                : connectsDomains(linkId, neighbourId);
    }

    /** Returns whether the import of {@code descriptor} would leave the border with its domain without a link. */
    boolean closesBorder(DomainDescriptor descriptor) {
        String domainId = state.getDomainId();
        return getLinkedNeighbours().contains(descriptor.getId())
                && descriptor.getLinksList().stream()
                        .noneMatch(link ->
                                link.getA().equals(domainId) || link.getB().equals(domainId))
                && state.getConfig().getTopology().listOwnedLinks(domainId).stream()
                        .noneMatch(linkId -> connectsDomains(linkId, descriptor.getId()));
    }

    boolean hasIncompleteWriteOff() {
        return getNeighbours().stream()
                .map(log::findTermination)
                .anyMatch(order -> order != null && !order.getComplete());
    }
}
