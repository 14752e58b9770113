package io.bwbroker.core.model.ledger;

import io.bwbroker.proto.Hold;

/** Selects the records of a domain that it shares with one neighbour. */
public final class Borders {
    private Borders() {}

    public static boolean crossesBorder(Hold hold, String neighbourId) {
        return hold.getUpstreamDomain().equals(neighbourId)
                || hold.getDownstreamDomain().equals(neighbourId);
    }
}
