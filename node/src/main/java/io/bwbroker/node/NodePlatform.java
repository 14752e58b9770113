package io.bwbroker.node;

import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.node.peer.Neighbours;
import java.util.concurrent.ScheduledExecutorService;

/** The wall clock and the way out for signals. A program that embeds a node may replace them. */
public interface NodePlatform {
    NodePlatform SYSTEM = new NodePlatform() {};

    default long getLocalTimeMs() {
        return System.currentTimeMillis();
    }

    /** Called on {@code stateThread}, the only thread that may use {@code neighbours}. */
    default void sendSignal(
            Neighbours neighbours, ScheduledExecutorService stateThread, String domainId, PeerSignal signal) {
        neighbours.sendPeerSignal(domainId, signal);
    }
}
