package io.bwbroker.node.peer;

import static io.bwbroker.node.peer.NeighbourConnection.NO_TERM;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.node.network.Transports;
import io.bwbroker.node.peer.NeighbourConnection.Status;
import io.bwbroker.node.security.PeerName;
import io.bwbroker.proto.NodeAddress;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections to one neighbour's nodes, and the choice of the one that carries the session.
 *
 * <p>A leader connects to every node of the neighbour, so a follower that wins an election already has a standby
 * connection to it. Each leader selects the open connection whose remote node announces the highest leader term, and
 * the session exists once both ends have selected the same connection. A selection ends only by closing the
 * connection, so no frame of one session can reach another.
 *
 * <p>A leader of an unsupported release loses its first session, and is not selected again. Its connections stay open as
 * standby connections, so both domains count the other as unreachable, and neither dials again.
 */
final class NeighbourDomain implements PeerEndpoint.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(NeighbourDomain.class);
    private static final PeerEndpoint.Limits LIMITS = new PeerEndpoint.Limits(SignalWriter.MAX_BATCH_BYTES, 4 << 20);
    private static final long MAX_UNSENT_KERNEL_BYTES = 128 << 10;

    /** No leader of the neighbour is known. */
    private static final Dialler.Schedule SEARCH_SCHEDULE = new Dialler.Schedule(0, 0, 100, 400);
    /** A leader is selected. The other nodes are dialled only if it does not answer soon. */
    private static final Dialler.Schedule SELECTION_SCHEDULE = new Dialler.Schedule(150, 150, 100, 400);
    /** The session exists. The handshakes are spread out, because a new leader is busy. */
    private static final Dialler.Schedule STANDBY_SCHEDULE = new Dialler.Schedule(500, 4000, 1000, 2000);

    /** A session without a frame or a TCP acknowledgement for this long has missed a heartbeat. */
    private static final long SESSION_SILENCE_MS = NeighbourSessions.TICK_INTERVAL_MS + 250;
    /** No session counts as silent sooner, so that a neighbour that fails never looks reachable to followers only. */
    private static final long PROBE_SILENCE_MS = 250;
    /** A follower probes about this many times per tick interval. */
    private static final int PROBES_PER_TICK = 5;

    private record Session(
            PeerConnection connection, SignalWriter signals, RequestExchange requests, DistanceMeter meter) {}

    private final String domainId;
    private final Connector connector;
    private final NeighbourSessions owner;
    private final Map<String, PeerEndpoint> endpointsByNodeId = new HashMap<>();
    private final Map<PeerConnection, NeighbourConnection> connections = new LinkedHashMap<>();
    /** Handlers outlive their session, so a neighbour that reconnects could otherwise start any number of them. */
    private final Semaphore handlerPermits = new Semaphore(2 * RequestExchange.MAX_ACTIVE_REQUESTS);

    private @Nullable NeighbourConnection selected;
    private @Nullable Session session;
    /** The local leader term in which the listener was told of a session that it still considers established. */
    private int reportedTerm = NO_TERM;

    /** The term of the neighbour's leader that runs an unsupported release. */
    private int refusedTerm = NO_TERM;

    /** The probes that this follower has sent since its leader began to ask for them. */
    private long probeCount;

    /** It outlasts a session, since the next leader is probably about as far. */
    private int distanceMs;

    NeighbourDomain(String domainId, Connector connector, NeighbourSessions owner) {
        this.domainId = domainId;
        this.connector = connector;
        this.owner = owner;
    }

    @Nullable
    PeerEndpoint findEndpoint(String nodeId) {
        return endpointsByNodeId.get(nodeId);
    }

    int getDistanceMs() {
        return distanceMs;
    }

    boolean hasSession() {
        return session != null;
    }

    /** Returns whether the network carries this node's packets to the neighbour's leader and back. */
    boolean isReachable() {
        if (selected != null) {
            Channel channel = selected.getConnection().getChannel();
            return selected.hasReceivedFrame(PROBE_SILENCE_MS)
                    || (!Transports.hasRetransmissionTimedOut(channel)
                            && (selected.hasReceivedFrame(SESSION_SILENCE_MS)
                                    || Transports.hasReceivedAck(channel, SESSION_SILENCE_MS)));
        }
        if (owner.getLeaderTerm() != NO_TERM) {
            // Another leader of this domain would refuse the neighbour too, so a refusal is no reason for a transfer.
            return refusedTerm != NO_TERM || endpointsByNodeId.values().stream().anyMatch(PeerEndpoint::isHandshaking);
        }
        return connections.values().stream()
                .anyMatch(connection -> connection.getRemoteStatus().leaderTerm() != NO_TERM
                        && connection.hasReceivedFrame(PROBE_SILENCE_MS));
    }

    /** Makes a follower ask every node of the neighbour for its status, or stop dialling them unless {@code enabled}. */
    void setProbing(boolean enabled) {
        probeCount = enabled && owner.getLeaderTerm() == NO_TERM ? probeCount + 1 : 0;
        if (probeCount > 0 && probeCount % PROBES_PER_TICK == 0) {
            checkSession();
        } else if (probeCount > 0) {
            connections.values().forEach(connection -> sendStatus(connection, true));
        }
        updateDialSchedules();
    }

    /** Also closes the connections of removed nodes and those whose certificate is no longer trusted. */
    void setNodes(List<NodeAddress> nodes) {
        Map<String, PeerEndpoint> removedEndpoints = new HashMap<>(endpointsByNodeId);
        for (NodeAddress node : nodes) {
            removedEndpoints.remove(node.getId());
            PeerEndpoint endpoint = endpointsByNodeId.computeIfAbsent(
                    node.getId(), nodeId -> new PeerEndpoint(connector, new PeerName(domainId, nodeId), LIMITS, this));
            endpoint.setAddresses(List.of(InetSocketAddress.createUnresolved(node.getHost(), node.getPeerPort())));
            endpoint.closeIfUntrusted();
        }
        endpointsByNodeId.keySet().removeAll(removedEndpoints.keySet());
        removedEndpoints.values().forEach(PeerEndpoint::close);
        updateDialSchedules();
    }

    /** Ends the session of this node's previous leader term, without calling the listener, and sends the new term. */
    void announceLeaderTerm() {
        reportedTerm = NO_TERM;
        closeSelection();
        selected = findLeaderConnection();
        connections.values().forEach(connection -> sendStatus(connection, false));
        updateDialSchedules();
    }

    /** Returns whether the signal is the first one since the last {@link #flush}. */
    boolean queueSignal(PeerSignal signal) {
        if (session == null) {
            return false;
        }
        boolean isFirst = session.signals().isEmpty();
        session.signals().addSignal(signal);
        return isFirst;
    }

    void flush() {
        if (session != null) {
            session.signals().flush();
        }
    }

    CompletableFuture<ByteString> sendRequest(ByteString request) {
        return session == null
                ? NeighbourSessions.createNoSessionFailure(domainId)
                : session.requests().sendRequest(request);
    }

    /** Checks the session, or without one every connection, because a standby connection can have died unnoticed. */
    void checkSession() {
        if (session != null && selected != null) {
            selected.closeIfSilent();
            session.connection().sendFrame(FrameType.HEARTBEAT, session.meter().createHeartbeat(System.nanoTime()));
            return;
        }
        for (NeighbourConnection connection : connections.values()) {
            connection.closeIfSilent();
            sendStatus(connection, true);
        }
    }

    @Override
    public void onConnected(PeerConnection peerConnection) {
        Transports.limitUnsentBytes(peerConnection.getChannel(), MAX_UNSENT_KERNEL_BYTES);
        NeighbourConnection connection = new NeighbourConnection(peerConnection);
        connections.put(peerConnection, connection);
        if (owner.getLeaderTerm() != NO_TERM) {
            sendStatus(connection, false);
        }
    }

    @Override
    public void onDisconnected(PeerConnection peerConnection) {
        NeighbourConnection removed = connections.remove(peerConnection);
        if (removed != null && !removed.isRefused() && removed.getRemoteStatus().leaderTerm() == refusedTerm) {
            // The refused leader may have stopped, and a restore after its upgrade can repeat its term.
            refusedTerm = NO_TERM;
        }
        updateSession();
    }

    @Override
    public PeerEndpoint.FrameTask decodeFrame(PeerConnection peerConnection, FrameType type, byte[] payload)
            throws IOException {
        if (type != FrameType.SIGNALS) {
            return () -> onFrame(peerConnection, type, payload);
        }
        List<PeerSignal> signals = peerConnection.getSignalCodec().decodeSignals(payload);
        return () -> {
            acceptSessionFrame(peerConnection, type);
            NeighbourConnection connection = Objects.requireNonNull(selected);
            if (connection.recordSignals() && !PeerReleases.isSupported(payload, signals)) {
                refuseLeader(connection);
            } else {
                owner.getListener().onSignals(domainId, signals);
            }
        };
    }

    @Override
    public void onFrame(PeerConnection peerConnection, FrameType type, byte[] payload) throws IOException {
        if (type == FrameType.STATUS) {
            handleStatus(recordFrame(peerConnection), Status.decode(ByteBuffer.wrap(payload)));
            return;
        }
        Session current = acceptSessionFrame(peerConnection, type);
        switch (type) {
            case HEARTBEAT -> {
                current.meter().recordHeartbeat(ByteBuffer.wrap(payload), System.nanoTime());
                int measuredMs = current.meter().getDistanceMs(Transports.getRoundTripMs(peerConnection.getChannel()));
                distanceMs = current.meter().hasSample() ? measuredMs : Math.max(distanceMs, measuredMs);
                NeighbourConnection connection = Objects.requireNonNull(selected);
                if (connection.recordHeartbeat() > PeerReleases.MAX_HEARTBEATS_BEFORE_SIGNALS) {
                    refuseLeader(connection);
                }
            }
            case REQUEST, RESPONSE, FAILURE -> current.requests().handleChunk(type, ByteBuffer.wrap(payload));
            default -> throw new ProtocolException(type + " frame on a connection between neighbours");
        }
    }

    private void refuseLeader(NeighbourConnection connection) {
        refusedTerm = connection.getRemoteStatus().leaderTerm();
        connection.markRefused();
        LOG.warn(
                "event=neighbour_unsupported detail=\"{} runs a release before {}, and counts as unreachable."
                        + " Its operator must upgrade it to {} or later.\"",
                domainId,
                PeerReleases.OLDEST_SUPPORTED,
                PeerReleases.OLDEST_SUPPORTED);
        updateSession();
    }

    private NeighbourConnection recordFrame(PeerConnection peerConnection) {
        NeighbourConnection connection = Objects.requireNonNull(connections.get(peerConnection));
        connection.recordFrame();
        return connection;
    }

    private Session acceptSessionFrame(PeerConnection peerConnection, FrameType type) throws ProtocolException {
        recordFrame(peerConnection);
        if (session == null || session.connection() != peerConnection) {
            throw new ProtocolException(type + " frame outside a session");
        }
        return session;
    }

    private void handleStatus(NeighbourConnection connection, Status status) {
        if (connection == selected
                && status.leaderTerm() != connection.getRemoteStatus().leaderTerm()) {
            connection.getConnection().close();
        }
        connection.setRemoteStatus(status);
        if (status.isReplyRequested()) {
            sendStatus(connection, false);
        }
        updateSession();
    }

    private void updateSession() {
        NeighbourConnection leaderConnection = findLeaderConnection();
        if (leaderConnection != selected) {
            closeSelection();
            selected = leaderConnection;
            if (leaderConnection != null) {
                sendStatus(leaderConnection, false);
            }
        }
        if (session == null && selected != null && selected.getRemoteStatus().selectedTerm() == owner.getLeaderTerm()) {
            PeerConnection connection = selected.getConnection();
            connection.sendFrame(FrameType.SIGNALS, PeerReleases.createAnnouncement());
            session = new Session(
                    connection,
                    new SignalWriter(connection),
                    new RequestExchange(domainId, connection, this::handleRequest),
                    new DistanceMeter());
            reportedTerm = owner.getLeaderTerm();
            owner.getListener().onNeighbourConnected(domainId);
        } else if (session == null && reportedTerm != NO_TERM && reportedTerm == owner.getLeaderTerm()) {
            reportedTerm = NO_TERM;
            owner.getListener().onNeighbourDisconnected(domainId);
        }
        updateDialSchedules();
    }

    /** Returns null unless this node leads, and has not refused that leader. The selected connection wins a tie. */
    private @Nullable NeighbourConnection findLeaderConnection() {
        NeighbourConnection best = null;
        int bestTerm = NO_TERM;
        for (NeighbourConnection connection : connections.values()) {
            int term = connection.getRemoteStatus().leaderTerm();
            if (connection.getConnection().isOpen()
                    && (term > bestTerm || (term == bestTerm && connection == selected))) {
                best = connection;
                bestTerm = term;
            }
        }
        return owner.getLeaderTerm() == NO_TERM || bestTerm == refusedTerm ? null : best;
    }

    private void closeSelection() {
        if (selected != null) {
            selected.getConnection().close();
            selected = null;
        }
        if (session != null) {
            // The callers' continuations run later, so that they cannot re-enter a change of session.
            connector.getEventLoop().execute(session.requests()::failCalls);
            session = null;
        }
    }

    private void sendStatus(NeighbourConnection connection, boolean isReplyRequested) {
        int selectedTerm = connection == selected ? connection.getRemoteStatus().leaderTerm() : NO_TERM;
        connection.sendStatus(new Status(owner.getLeaderTerm(), selectedTerm, isReplyRequested));
    }

    private void updateDialSchedules() {
        Dialler.Schedule schedule = null;
        if (owner.getLeaderTerm() != NO_TERM) {
            schedule = session != null ? STANDBY_SCHEDULE : selected != null ? SELECTION_SCHEDULE : SEARCH_SCHEDULE;
        } else if (probeCount > 0 && !isReachable()) {
            schedule = SEARCH_SCHEDULE;
        }
        for (PeerEndpoint endpoint : endpointsByNodeId.values()) {
            endpoint.setDialSchedule(schedule);
        }
    }

    private CompletableFuture<ByteString> handleRequest(ByteString request) {
        if (!handlerPermits.tryAcquire()) {
            return CompletableFuture.failedFuture(new IOException("too many requests are in progress"));
        }
        return CompletableFuture.completedFuture(request)
                .thenCompose(content -> owner.getRequestHandler().handleRequest(domainId, content))
                .whenComplete((_, _) -> handlerPermits.release());
    }

    void closeUntrustedConnections() {
        endpointsByNodeId.values().forEach(PeerEndpoint::closeIfUntrusted);
    }
}
