package io.bwbroker.core.signalling;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.codec.AttemptSignal;

/** Takes the signals that a domain must not answer from its own state, because that may be incomplete. */
public interface SignalFilter {
    /**
     * Returns true if the participant must ignore {@code signal}, which is valid.
     *
     * @param active whether the participant has the attempt in memory; otherwise its attempt record is cached, if it needs one
     */
    boolean interceptSignal(LocalAttempt local, AttemptSignal signal, boolean active);
}
