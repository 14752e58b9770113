package io.bwbroker.core.state;

import com.google.common.collect.Iterables;
import com.google.common.graph.SuccessorsFunction;
import com.google.common.graph.Traverser;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.RecoveryState;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ScanProgress;
import io.bwbroker.proto.Termination;
import java.util.List;
import java.util.Set;

/** The borders across which a recovery may still return a commit. A write-off gives a border up. */
public record PendingBorders(DomainState state, LeaderLog log) {
    public boolean isEmpty() {
        return listNeighbours().isEmpty();
    }

    /** Returns whether the request of {@code reservation} may be the retry of one that was committed across such a border. */
    public boolean mayReturnCommit(Reservation reservation) {
        return !reservation.getRequest().getReroute()
                && mayReturnCommit(
                        reservation.getDestination(), reservation.getRequest().getPath());
    }

    /** Returns whether a route to {@code destination}, or {@code path} unless that is empty, can begin with such a border. */
    public boolean mayReturnCommit(String destination, Path path) {
        List<String> neighbourIds = listNeighbours();
        if (neighbourIds.isEmpty()) {
            return false;
        }
        Topology topology = state.getConfig().getTopology();
        String lastId = topology.findSiteDomain(destination);
        if (lastId == null) {
            return true;
        }
        if (lastId.equals(state.getDomainId())) {
            return false;
        }
        if (path.getLinksCount() > 0) {
            String firstId = topology.findNextDomain(state.getDomainId(), path.getLinks(0));
            return firstId == null || neighbourIds.contains(firstId);
        }
        SuccessorsFunction<String> otherDomains =
                id -> id.equals(state.getDomainId()) ? Set.of() : topology.getNeighbours(id);
        return Iterables.contains(Traverser.forGraph(otherDomains).breadthFirst(neighbourIds), lastId);
    }

    public List<String> listNeighbours() {
        RecoveryState recovery = state.getHeaderView().getRecovery();
        if (!RecoveryStates.hasPendingScans(recovery)) {
            return List.of();
        }
        List<ScanProgress> scans = recovery.getScansList().stream()
                .filter(scan -> !isWrittenOff(scan.getNeighbour()))
                .toList();
        // A neighbour that only waits for this domain reports a depth of 2 more than this domain's worst scan.
        int minDepth = scans.stream().mapToInt(ScanProgress::getDepth).min().orElse(0);
        return scans.stream()
                .filter(scan -> scan.getDepth() < Math.min(minDepth + 2, Limits.MAX_PATH_DOMAINS))
                .map(ScanProgress::getNeighbour)
                .toList();
    }

    private boolean isWrittenOff(String neighbourId) {
        Termination order = log.findTermination(neighbourId);
        return order != null && order.hasDisruption() && !order.getReconnected();
    }
}
