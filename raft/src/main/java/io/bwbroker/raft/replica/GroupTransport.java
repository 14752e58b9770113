package io.bwbroker.raft.replica;

import java.nio.ByteBuffer;

/**
 * Authenticated connections between the nodes of one domain, which the transport opens and reopens by itself. A member
 * is named by its index in the {@link Membership}. Within a connection, messages arrive in order and without gaps. All
 * other methods than {@link #sendConcurrently}, and all callbacks, run on the state thread, and no method calls the listener.
 */
public interface GroupTransport {
    int MAX_MESSAGE_BYTES = 16 << 20;

    interface Listener {
        /** Precedes every message of a connection. Connections to one member never overlap. */
        void onConnected(int memberIndex);

        void onDisconnected(int memberIndex);

        /** Reports that a part of the next message has arrived. It is called a few times a second at least, while parts arrive. */
        default void onPartialMessage(int memberIndex) {}

        /** {@code message} is a heap buffer that the listener may keep. */
        void onMessage(int memberIndex, ByteBuffer message);
    }

    void setListener(Listener listener);

    /** Connects to the nodes of {@code membership} from now on. It closes the connection at each index whose node changes, without a report. */
    void setMembership(Membership membership);

    /** Writes {@code message} to the socket at once, or drops it if the member is not connected. The caller must not modify it afterwards. */
    void send(int memberIndex, ByteBuffer message);

    /** As {@link #send}, from another thread while the state thread is busy. A transport that cannot do so drops the message. */
    default void sendConcurrently(int memberIndex, ByteBuffer message) {}

    /** Closes a connection that the caller has found silent, so that a new one is opened. */
    void reconnect(int memberIndex);
}
