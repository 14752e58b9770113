package io.bwbroker.node.peer;

import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.network.Transports;
import io.bwbroker.node.security.PeerName;
import io.bwbroker.proto.NodeAddress;
import io.bwbroker.raft.replica.GroupTransport;
import io.bwbroker.raft.replica.Membership;
import io.bwbroker.raft.replica.NetworkProbe.SendCounters;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The connections to the other members of this domain. Both ends of each pair dial while it is disconnected. */
final class GroupConnections implements GroupTransport {
    private static final PeerEndpoint.Limits LIMITS = new PeerEndpoint.Limits(MAX_MESSAGE_BYTES, 2 * MAX_MESSAGE_BYTES);
    private static final Dialler.Schedule DIAL_SCHEDULE = new Dialler.Schedule(0, 0, 50, 100);

    private final NodeConfig config;
    private final Connector connector;
    private final Map<Integer, PeerEndpoint> endpointsByIndex = new HashMap<>();

    /** The connections of the endpoints, for other threads. */
    private final Map<Integer, PeerConnection> connectionsByIndex = new ConcurrentHashMap<>();

    private List<NodeAddress> directoryAddresses = List.of();
    private @Nullable Listener listener;

    GroupConnections(NodeConfig config, Connector connector) {
        this.config = config;
        this.connector = connector;
        setMembership(config.membership());
    }

    @Override
    public void setMembership(Membership membership) {
        for (int index = 0; index < Membership.MAX_MEMBER_COUNT; index++) {
            String nodeId = membership.getNodeId(index);
            PeerEndpoint previous = endpointsByIndex.get(index);
            if (previous != null && !previous.getName().equals(new PeerName(config.domain(), nodeId))) {
                endpointsByIndex.remove(index);
                connectionsByIndex.remove(index);
                previous.close();
            }
            if (index != config.getLocalIndex() && !nodeId.equals(Membership.UNUSED) && !nodeId.equals(config.node())) {
                endpointsByIndex.computeIfAbsent(
                        index,
                        key -> new PeerEndpoint(
                                connector, new PeerName(config.domain(), nodeId), LIMITS, new MemberListener(key)));
            }
        }
        setDirectoryAddresses(directoryAddresses);
    }

    /** Members connect only once there is a listener, so that it sees the start of every connection. */
    @Override
    public void setListener(Listener listener) {
        this.listener = listener;
        setDirectoryAddresses(directoryAddresses);
    }

    @Override
    public void send(int memberIndex, ByteBuffer message) {
        if (message.remaining() > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException(
                    "message of " + message.remaining() + " bytes exceeds MAX_MESSAGE_BYTES=" + MAX_MESSAGE_BYTES);
        }
        PeerConnection connection = findConnection(memberIndex);
        if (connection != null) {
            connection.sendFrame(FrameType.GROUP_MESSAGE, message.remaining(), () -> message);
        }
    }

    @Override
    public void sendConcurrently(int memberIndex, ByteBuffer message) {
        PeerConnection connection = connectionsByIndex.get(memberIndex);
        if (connection != null) {
            connection.sendFrameConcurrently(FrameType.GROUP_MESSAGE, message);
        }
    }

    @Override
    public void reconnect(int memberIndex) {
        PeerConnection connection = findConnection(memberIndex);
        if (connection != null) {
            connection.close();
        }
    }

    long getRetransmitCount(int memberIndex) {
        PeerConnection connection = findConnection(memberIndex);
        return connection == null ? 0 : Transports.getRetransmitCount(connection.getChannel());
    }

    long getRoundTripMs(int memberIndex) {
        PeerConnection connection = findConnection(memberIndex);
        return connection == null ? 0 : connection.getRoundTripMs();
    }

    SendCounters readSendCounters(int memberIndex) {
        PeerConnection connection = findConnection(memberIndex);
        return connection == null
                ? SendCounters.UNKNOWN
                : Transports.readSendCounters(connection.getChannel(), connection.getEmulatedRoundTripMs());
    }

    boolean isAckOverdue(int memberIndex, long periodMs) {
        PeerConnection connection = findConnection(memberIndex);
        return connection != null && Transports.isAckOverdue(connection.getChannel(), periodMs);
    }

    @Nullable
    PeerEndpoint findEndpoint(PeerName name) {
        for (PeerEndpoint endpoint : endpointsByIndex.values()) {
            if (listener != null && endpoint.getName().equals(name)) {
                return endpoint;
            }
        }
        return null;
    }

    /** Either the file or the directory can be the outdated one after a move, so both addresses are dialled. */
    void setDirectoryAddresses(List<NodeAddress> nodes) {
        directoryAddresses = nodes;
        endpointsByIndex.values().forEach(endpoint -> {
            String nodeId = endpoint.getName().node();
            List<InetSocketAddress> addresses = new ArrayList<>();
            config.findMember(nodeId)
                    .ifPresent(member ->
                            addresses.add(InetSocketAddress.createUnresolved(member.host(), member.peerPort())));
            for (NodeAddress node : nodes) {
                if (node.getId().equals(nodeId)) {
                    addresses.add(InetSocketAddress.createUnresolved(node.getHost(), node.getPeerPort()));
                }
            }
            // A member without a known address is only accepted.
            endpoint.setAddresses(addresses);
            endpoint.setDialSchedule(listener == null || addresses.isEmpty() ? null : DIAL_SCHEDULE);
            endpoint.closeIfUntrusted();
        });
    }

    void closeUntrustedConnections() {
        endpointsByIndex.values().forEach(PeerEndpoint::closeIfUntrusted);
    }

    void close() {
        listener = null;
        endpointsByIndex.values().forEach(PeerEndpoint::close);
    }

    private @Nullable PeerConnection findConnection(int memberIndex) {
        PeerEndpoint endpoint = endpointsByIndex.get(memberIndex);
        return endpoint == null ? null : endpoint.getConnection();
    }

    private final class MemberListener implements PeerEndpoint.Listener {
        private final int memberIndex;

        MemberListener(int memberIndex) {
            this.memberIndex = memberIndex;
        }

        /** Returns false once the node has left the group. */
        @SuppressWarnings("ReferenceEquality")
        private boolean isCurrent() {
            PeerEndpoint endpoint = endpointsByIndex.get(memberIndex);
            return endpoint != null && endpoint.getListener() == this;
        }

        @Override
        public void onConnected(PeerConnection connection) {
            if (!isCurrent()) {
                connection.close();
                return;
            }
            connectionsByIndex.put(memberIndex, connection);
            if (listener != null) {
                listener.onConnected(memberIndex);
            }
        }

        @Override
        public void onDisconnected(PeerConnection connection) {
            connectionsByIndex.remove(memberIndex, connection);
            if (listener != null && isCurrent()) {
                listener.onDisconnected(memberIndex);
            }
        }

        @Override
        public void onPartialFrame() {
            if (listener != null && isCurrent()) {
                listener.onPartialMessage(memberIndex);
            }
        }

        @Override
        public void onFrame(PeerConnection connection, FrameType type, byte[] payload) throws ProtocolException {
            if (type != FrameType.GROUP_MESSAGE) {
                throw new ProtocolException(type + " frame on a connection between members");
            }
            if (listener != null && isCurrent()) {
                listener.onMessage(memberIndex, ByteBuffer.wrap(payload));
            }
        }
    }
}
