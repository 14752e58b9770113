package io.bwbroker.core.api;

import io.bwbroker.proto.Signal;
import java.util.List;

/** Receives what happens on the sessions between this domain's leader and its neighbours' leaders. */
public interface NeighbourListener {
    /** A session with a leader of {@code domainId} has begun. It may replace another, whose signals may be lost. */
    void onNeighbourConnected(String domainId);

    /** No session with {@code domainId} carries signals in both directions. */
    void onNeighbourDisconnected(String domainId);

    /** {@code domainId} is authenticated by the sender's certificate. Nothing in {@code signal} is trusted. */
    void onSignal(String domainId, Signal signal);

    /** Receives the signals of one frame, in order. */
    default void onSignals(String domainId, List<PeerSignal> signals) {
        signals.forEach(signal -> onSignal(domainId, signal.toMessage()));
    }
}
