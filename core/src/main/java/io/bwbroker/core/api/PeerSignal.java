package io.bwbroker.core.api;

import io.bwbroker.proto.Signal;

/** A signal between neighbours. Those of a plain setup are no messages until {@link #toMessage} is called. Immutable. */
public interface PeerSignal {
    Signal toMessage();

    /** Returns an upper bound of the signal's size in any encoding. */
    int getMaxBytes();

    /** Returns this signal after the computation that its sender has deferred to the encoding thread, if there is any. */
    default PeerSignal evaluate() {
        return this;
    }

    record Message(Signal toMessage) implements PeerSignal {
        @Override
        public int getMaxBytes() {
            return toMessage.getSerializedSize();
        }
    }
}
