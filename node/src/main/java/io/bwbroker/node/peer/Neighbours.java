package io.bwbroker.node.peer;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.proto.Signal;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The sessions between this domain's leader and the leaders of its neighbours, used on the state thread. */
public interface Neighbours {
    int MAX_REQUEST_BYTES = 4 << 20;

    interface RequestHandler {
        /** {@code domainId} is authenticated. The result may complete on any thread. */
        CompletableFuture<ByteString> handleRequest(String domainId, ByteString request);
    }

    /** Queues {@code signal} until {@link #flush}, or drops it if there is no session. A congested one keeps only border messages and markers. */
    void sendSignal(String domainId, Signal signal);

    default void sendPeerSignal(String domainId, PeerSignal signal) {
        sendSignal(domainId, signal.toMessage());
    }

    /** Writes the queued signals, as one frame per neighbour. */
    void flush();

    /** Calls the neighbour's {@link RequestHandler}. Fails if there is no session, it ends, or the handler fails. */
    CompletableFuture<ByteString> sendRequest(String domainId, ByteString request);

    void setRequestHandler(RequestHandler handler);

    /** Returns the round trip to the leader of {@code domainId} without queueing, or 0 if that is unknown. */
    default int getDistanceMs(String domainId) {
        return 0;
    }

    /** Returns, for each neighbour, whether a session is established. It is empty unless this node leads. */
    Map<String, Boolean> getConnectionStates();
}
