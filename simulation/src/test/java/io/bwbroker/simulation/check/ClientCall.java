package io.bwbroker.simulation.check;

import io.bwbroker.core.api.Reply;
import io.bwbroker.simulation.federation.SimulatedNode;

/** One call of a client to one node. */
public final class ClientCall<T> {
    final SimulatedNode node;
    long startTimeMs = -1;
    Reply<T> reply;
    long replyTimeUs;

    ClientCall(SimulatedNode node) {
        this.node = node;
    }

    public boolean isAnswered() {
        return reply != null;
    }

    /** Returns null until the call is answered. */
    public Reply<T> getReply() {
        return reply;
    }

    public long getReplyTimeUs() {
        return replyTimeUs;
    }

    /** Fails unless the call has succeeded. */
    public T getValue() {
        if (reply instanceof Reply.Success<T> success) {
            return success.value();
        }
        throw new AssertionError("expected a successful reply, but reply=" + reply);
    }
}
