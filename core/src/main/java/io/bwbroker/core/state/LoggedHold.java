package io.bwbroker.core.state;

import io.bwbroker.core.model.store.EncodedMessage;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.Hold;

/** A hold and its bytes in the log, from which its rows are copied. */
record LoggedHold(Hold hold, EncodedMessage encoded) {
    LoggedHold(Hold hold) {
        this(hold, EncodedMessage.encode(hold));
    }

    long getSeq() {
        return hold.getDecision().getSeq();
    }

    EncodedMessage getEncodedDecision() {
        return encoded.getField(Hold.DECISION_FIELD_NUMBER, Decision.getDefaultInstance());
    }

    EncodedMessage getEncodedAllocation() {
        return encoded.getField(Hold.ALLOCATION_FIELD_NUMBER, Allocation.getDefaultInstance());
    }
}
