package io.bwbroker.core.admission;

import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Overlap;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Replacement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a domain's own terms and calendars say about an attempt. */
public sealed interface Verdict {
    record Refused(Refusal refusal) implements Verdict {}

    /**
     * Committed reservations leave room.
     *
     * @param contended whether holds are in the way
     * @param replacement present if the attempt replaces an allocation of this domain
     * @param overlaps the load that a hold would borrow, without {@code hold_seq}
     */
    record Admissible(
            Allocation allocation,
            Offer offer,
            boolean contended,
            @Nullable Replacement replacement,
            List<Overlap> overlaps)
            implements Verdict {}
}
