package io.bwbroker.core.admission;

import io.bwbroker.core.model.codec.Load;
import io.bwbroker.core.model.codec.OfferList;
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
     * Committed reservations leave enough free capacity.
     *
     * @param ownOffer a list of this domain's offer
     * @param contended whether holds are in the way
     * @param replacement present if the attempt replaces an allocation of this domain
     * @param overlaps the load that a hold would share with replaced allocations, without {@code hold_seq}
     */
    record Admissible(
            Load load,
            OfferList ownOffer,
            boolean contended,
            @Nullable Replacement replacement,
            List<Overlap> overlaps) implements Verdict {
        /** Returns the links, bandwidth and interval of {@code load}. */
        public Allocation allocation() {
            return Allocation.newBuilder()
                    .addAllLinks(load.links())
                    .setMbps(load.mbps())
                    .setStartS(load.startS())
                    .setEndS(load.endS())
                    .build();
        }

        public Offer offer() {
            return ownOffer.getFirst();
        }
    }
}
