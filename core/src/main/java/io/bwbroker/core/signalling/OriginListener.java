package io.bwbroker.core.signalling;

import io.bwbroker.core.model.codec.AttemptSignal;
import java.util.List;
import java.util.Map;

/** The coordinator, as the participant of its own domain sees it: the upstream neighbour of the first hop. */
public interface OriginListener {
    /** Receives a signal that has reached the origin. */
    void onUpstreamSignal(AttemptSignal signal);

    /** Replaces the origin's credits. Each prefix starts with this domain. {@code congested} says whether any comes from a congested domain. See {@link CreditExchange}. */
    void onCredits(Map<List<String>, Integer> creditsByPrefix, boolean congested);
}
