package io.bwbroker.core.model.ledger;

import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Termination;

/** Selects the records of a domain that it shares with one neighbour. */
public final class Borders {
    private Borders() {}

    public static boolean crossesBorder(Hold hold, String neighbourId) {
        return hold.getUpstreamDomain().equals(neighbourId)
                || hold.getDownstreamDomain().equals(neighbourId);
    }

    /** Returns whether {@code hold} crosses the border of the write-off {@code order}, and existed at its time. */
    public static boolean isCovered(Hold hold, Termination order) {
        return crossesBorder(hold, order.getReservationId())
                && (!order.hasMaxHoldSeq() || hold.getDecision().getSeq() <= order.getMaxHoldSeq());
    }
}
