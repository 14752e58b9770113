package io.bwbroker.core.recovery;

import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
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

    boolean hasIncompleteWriteOff() {
        return getNeighbours().stream()
                .map(log::findTermination)
                .anyMatch(order -> order != null && !order.getComplete());
    }
}
