package io.bwbroker.core.admission;

import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Refusal;

/** What a domain's own terms and calendars say about an attempt. */
public sealed interface Verdict {
    record Refused(Refusal refusal) implements Verdict {}

    /**
     * Committed reservations leave room.
     *
     * @param contended whether holds are in the way
     */
    record Admissible(Allocation allocation, Offer offer, boolean contended) implements Verdict {}
}
