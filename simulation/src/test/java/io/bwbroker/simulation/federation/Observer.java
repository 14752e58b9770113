package io.bwbroker.simulation.federation;

import io.bwbroker.simulation.federation.CommittedLog.Write;
import java.util.List;

/** Sees everything that leaves a broker, and throws if it violates an invariant. */
public interface Observer {
    Observer NONE = new Observer() {};

    default void onEntryCommitted(SimulatedDomain domain, List<Write> writes) {}

    default void onSignalSent(SimulatedNode node, Envelope envelope) {}

    default void onSignalReceived(SimulatedNode node, Envelope envelope) {}

    default void onStepFinished(SimulatedNode node) {}
}
