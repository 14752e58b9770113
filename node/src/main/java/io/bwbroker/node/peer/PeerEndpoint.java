package io.bwbroker.node.peer;

import io.bwbroker.node.security.PeerName;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One remote node, with at most one established connection, which either side may have dialled. */
final class PeerEndpoint {
    /** A rejected certificate costs a whole handshake and is rarely corrected quickly. */
    private static final long REJECTION_DELAY_MS = 1000;

    record Limits(int maxPayloadBytes, int maxBufferedBytes) {}

    /** Is called only from socket events. The connections of one endpoint never overlap. */
    interface Listener {
        void onConnected(PeerConnection connection);

        void onDisconnected(PeerConnection connection);

        /** Reports that a part of the next frame has arrived. */
        default void onPartialFrame() {}

        /** An {@link IOException} reports a malformed frame and closes the connection. Any other one is fatal. */
        void onFrame(PeerConnection connection, FrameType type, byte[] payload) throws IOException;

        /** Runs on the I/O thread, so it must use no mutable state of the node. The result runs on the state thread. */
        default FrameTask decodeFrame(PeerConnection connection, FrameType type, byte[] payload) throws IOException {
            return () -> onFrame(connection, type, payload);
        }
    }

    interface FrameTask {
        void run() throws IOException;
    }

    private final Connector connector;
    private final PeerName name;
    private final Limits limits;
    private final Listener listener;
    private final Dialler dialler;
    private Dialler.@Nullable Schedule dialSchedule;
    private @Nullable PeerConnection connection;
    private long adoptionTimeNs;

    PeerEndpoint(Connector connector, PeerName name, Limits limits, Listener listener) {
        this.connector = connector;
        this.name = name;
        this.limits = limits;
        this.listener = listener;
        dialler = new Dialler(name, connector.getEventLoop(), address -> connector.dial(this, address));
    }

    PeerName getName() {
        return name;
    }

    Limits getLimits() {
        return limits;
    }

    Listener getListener() {
        return listener;
    }

    @Nullable
    PeerConnection getConnection() {
        return connection;
    }

    /** {@code addresses} has at least one element while there is a schedule. */
    void setAddresses(List<InetSocketAddress> addresses) {
        dialler.setAddresses(addresses);
    }

    /** Sets how to dial while there is no connection. With null, the endpoint only accepts. */
    void setDialSchedule(Dialler.@Nullable Schedule schedule) {
        if (schedule != dialSchedule) {
            dialSchedule = schedule;
            restartDialler(0);
        }
    }

    boolean isHandshaking() {
        return dialler.hasActiveAttempt();
    }

    void delayDialling() {
        restartDialler(REJECTION_DELAY_MS);
    }

    /**
     * Returns whether {@code candidate} raced with the current connection. One that was opened later shows that the
     * peer has lost the current connection, for example in a restart.
     */
    boolean isRedundant(PeerConnection candidate) {
        return connection != null && connection.isOpen() && candidate.getOpenTimeNs() - adoptionTimeNs < 0;
    }

    void adoptConnection(PeerConnection newConnection) {
        if (connection != null) {
            connection.close();
            releaseConnection(connection);
        }
        connection = newConnection;
        adoptionTimeNs = System.nanoTime();
        dialler.stop();
        dialler.closeAttemptsExcept(newConnection.getChannel());
        listener.onConnected(newConnection);
    }

    void releaseConnection(PeerConnection closedConnection) {
        if (connection == closedConnection) {
            connection = null;
            restartDialler(0);
            listener.onDisconnected(closedConnection);
        }
    }

    void closeIfUntrusted() {
        if (connection != null && !connector.isTrusted(connection)) {
            connection.close();
        }
    }

    void close() {
        setDialSchedule(null);
        dialler.closeAttemptsExcept(null);
        if (connection != null) {
            connection.close();
        }
    }

    private void restartDialler(long minDelayMs) {
        if (dialSchedule != null && connection == null) {
            dialler.start(dialSchedule, minDelayMs);
        } else {
            dialler.stop();
        }
    }
}
