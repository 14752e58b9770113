package io.bwbroker.node.peer;

import io.bwbroker.node.network.Transports;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/** A connection to one node of a neighbour, with what that node last announced in a STATUS frame. */
final class NeighbourConnection {
    /** The term of a node that does not lead. */
    static final int NO_TERM = -1;

    private static final int STATUS_BYTES = 2 * Integer.BYTES + 1;
    private static final int MAX_SILENT_TICKS = 3;
    /** Applies while the peer's kernel acknowledges data: the network works, and the process may only be overloaded. */
    private static final int MAX_ACKNOWLEDGED_SILENT_TICKS = 5;

    /**
     * @param leaderTerm the term in which the sender leads its domain
     * @param selectedTerm the receiver's leader term, if the sender has selected this connection for the session
     */
    record Status(int leaderTerm, int selectedTerm, boolean isReplyRequested) {
        static Status decode(ByteBuffer payload) throws ProtocolException {
            FrameDecoder.checkLength(FrameType.STATUS, payload, STATUS_BYTES);
            return new Status(payload.getInt(), payload.getInt(), payload.get() != 0);
        }
    }

    private final PeerConnection connection;
    private Status remoteStatus = new Status(NO_TERM, NO_TERM, false);
    private int silentTickCount;
    private boolean hasReceivedSignals;
    private int earlyHeartbeatCount;
    private boolean refused;
    private long lastTickTimeNs;
    private long lastFrameTimeNs = System.nanoTime();

    NeighbourConnection(PeerConnection connection) {
        this.connection = connection;
    }

    PeerConnection getConnection() {
        return connection;
    }

    Status getRemoteStatus() {
        return remoteStatus;
    }

    void setRemoteStatus(Status status) {
        remoteStatus = status;
    }

    void sendStatus(Status status) {
        connection.sendFrame(
                FrameType.STATUS,
                ByteBuffer.allocate(STATUS_BYTES)
                        .putInt(status.leaderTerm())
                        .putInt(status.selectedTerm())
                        .put((byte) (status.isReplyRequested() ? 1 : 0))
                        .flip());
    }

    void recordFrame() {
        silentTickCount = 0;
        lastFrameTimeNs = System.nanoTime();
    }

    /** Returns whether this is the first frame of signals. */
    boolean recordSignals() {
        boolean isFirst = !hasReceivedSignals;
        hasReceivedSignals = true;
        return isFirst;
    }

    /** Returns the number of heartbeats that have preceded the first frame of signals. */
    int recordHeartbeat() {
        return hasReceivedSignals ? earlyHeartbeatCount : ++earlyHeartbeatCount;
    }

    /** Records that this end closes the connection because of the neighbour's release. */
    void markRefused() {
        refused = true;
    }

    boolean isRefused() {
        return refused;
    }

    boolean hasReceivedFrame(long periodMs) {
        return System.nanoTime() - lastFrameTimeNs < TimeUnit.MILLISECONDS.toNanos(periodMs);
    }

    /** Counts ticks instead of time: the sockets are read between ticks, so a pause of this process adds only one. */
    void closeIfSilent() {
        long nowNs = System.nanoTime();
        silentTickCount++;
        if (silentTickCount > MAX_ACKNOWLEDGED_SILENT_TICKS
                || (silentTickCount > MAX_SILENT_TICKS && !isAcknowledging(nowNs))) {
            connection.close();
        }
        lastTickTimeNs = nowNs;
    }

    /** Every tick sends a frame, so a reachable kernel has acknowledged one of the last two. */
    private boolean isAcknowledging(long nowNs) {
        long periodMs = TimeUnit.NANOSECONDS.toMillis(nowNs - lastTickTimeNs) + NeighbourSessions.TICK_INTERVAL_MS;
        return Transports.hasReceivedAck(connection.getChannel(), periodMs);
    }
}
