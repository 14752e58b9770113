package io.bwbroker.core.signalling;

import io.bwbroker.core.model.codec.AttemptSignal;

/** The coordinator, as the participant of its own domain sees it: the upstream neighbour of the first hop. */
public interface OriginListener {
    /** Receives a signal that has reached the origin. */
    void onUpstreamSignal(AttemptSignal signal);
}
