package io.bwbroker.core.model.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.bwbroker.core.model.codec.Load;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.proto.Event;

/** What an applied record adds to the {@link Ledger} once it is durable. */
public sealed interface LedgerChange {
    /** A store that implements this sees each change in order with its writes, as the checker of a simulation must. */
    interface Observer {
        void onLedgerChange(LedgerChange change);
    }

    /** An admit decision and its unresolved hold. */
    record Held(LoggedHold hold) implements LedgerChange {}

    /** A decision that holds nothing. */
    record Decided(long seq, ByteString decisionRecord) implements LedgerChange {}

    record Aborted(long holdSeq) implements LedgerChange {}

    /** A charge, an allocation, an attempt record and, unless {@code eventSeq} is 0, an {@code ALLOCATED} event at {@code timeMs}. */
    record Committed(LoggedHold hold, ByteString commitRecord, long chargeSeq, long eventSeq, long timeMs)
            implements LedgerChange {}

    record Freed(long holdSeq, Load load) implements LedgerChange {
        public long endS() {
            return load.endS();
        }
    }

    /** An event other than {@code ALLOCATED}. {@code details} is an {@link Event} with its remaining fields. */
    record Published(String feed, long seq, Event.Type type, long timeMs, MessageLite details)
            implements LedgerChange {}
}
