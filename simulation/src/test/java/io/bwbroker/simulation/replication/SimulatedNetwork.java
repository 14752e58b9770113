package io.bwbroker.simulation.replication;

import io.bwbroker.raft.replica.GroupTransport;
import io.bwbroker.raft.replica.Membership;
import io.bwbroker.raft.replica.NetworkProbe.SendCounters;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;

/**
 * TCP-like connections between the processes of one group. A blocked direction delays data and closures without
 * reporting anything, and a connection is opened only between two running processes that reach each other.
 */
final class SimulatedNetwork {
    private static final long RETRY_NANOS = 100_000_000;
    private static final long RETRANSMIT_NANOS = 200_000_000;
    private static final int TLS_RECORD_BYTES = 16 << 10;
    private static final int INITIAL_WINDOW_BYTES = 14_480;
    /** The longest wait of an acknowledgement behind the data of the opposite direction. */
    private static final long MAX_QUEUE_NANOS = 300_000_000;

    private static final long DELAYED_ACK_MS = 40;
    private static final long MIN_LATENCY_NANOS = 50_000;
    private static final long MAX_LATENCY_NANOS = 400_000;

    private final Scheduler scheduler;
    private final Random random;
    private final Endpoint[] endpoints;
    private final boolean[][] blocked;
    private final double[] lossRates;
    private final double[] inboundLossRates;
    private final long[][] retransmitCounts;
    private final long[][] nanosPerByte;
    private final long[][] roundTripsMs;
    private long messageCount;
    private int partBytes = TLS_RECORD_BYTES;

    SimulatedNetwork(int memberCount, Scheduler scheduler, Random random) {
        this.scheduler = scheduler;
        this.random = random;
        endpoints = new Endpoint[memberCount];
        blocked = new boolean[memberCount][memberCount];
        lossRates = new double[memberCount];
        inboundLossRates = new double[memberCount];
        nanosPerByte = new long[memberCount][memberCount];
        roundTripsMs = new long[memberCount][memberCount];
        retransmitCounts = new long[memberCount][memberCount];
    }

    long getMessageCount() {
        return messageCount;
    }

    void setBlocked(int fromIndex, int toIndex, boolean value) {
        blocked[fromIndex][toIndex] = value;
    }

    void setLossRate(int fromIndex, double lossRate) {
        lossRates[fromIndex] = lossRate;
    }

    void setInboundLossRate(int toIndex, double lossRate) {
        inboundLossRates[toIndex] = lossRate;
    }

    long getRetransmitCount(int fromIndex, int toIndex) {
        return retransmitCounts[fromIndex][toIndex];
    }

    /** Adds {@code value} to the round trip between two members. */
    void setRoundTripMs(int fromIndex, int toIndex, long value) {
        roundTripsMs[fromIndex][toIndex] = value;
    }

    void setPartBytes(int value) {
        partBytes = value;
    }

    void setBandwidthKbps(int fromIndex, int toIndex, long kbps) {
        nanosPerByte[fromIndex][toIndex] = 8_000_000 / kbps;
    }

    long getRoundTripMs(int fromIndex, int toIndex) {
        return roundTripsMs[fromIndex][toIndex];
    }

    SendCounters readSendCounters(int fromIndex, int toIndex) {
        Socket socket = endpoints[fromIndex].sockets[toIndex];
        return socket == null ? SendCounters.UNKNOWN : socket.counters.read(getRoundTripMs(fromIndex, toIndex));
    }

    /** Returns whether data sent {@code periodMs} ago is unacknowledged. The kernel of a paused process acknowledges it. */
    boolean isAckOverdue(int fromIndex, int toIndex, long periodMs) {
        Socket socket = endpoints[fromIndex].sockets[toIndex];
        return periodMs < roundTripsMs[fromIndex][toIndex] + DELAYED_ACK_MS
                || blocked[fromIndex][toIndex]
                || blocked[toIndex][fromIndex]
                || (socket != null && socket.retransmitTimeNanos > scheduler.getNowNanos());
    }

    GroupTransport attachProcess(SimulatedProcess process, String nodeId) {
        Endpoint endpoint = new Endpoint(process, nodeId);
        endpoints[process.getIndex()] = endpoint;
        for (Endpoint peer : endpoints) {
            if (peer != null && peer != endpoint) {
                scheduleConnect(endpoint, peer);
            }
        }
        return endpoint;
    }

    /** Closes the connections of a killed process, as its kernel would. */
    void closeConnections(int memberIndex) {
        for (int peerIndex = 0; peerIndex < endpoints.length; peerIndex++) {
            endpoints[memberIndex].reconnect(peerIndex);
        }
    }

    void resetConnection(int memberIndex, int peerIndex) {
        endpoints[memberIndex].reconnect(peerIndex);
    }

    private void scheduleConnect(Endpoint first, Endpoint second) {
        scheduler.scheduleTask(random.nextLong(2 * MAX_LATENCY_NANOS, RETRY_NANOS), () -> {
            int firstIndex = first.process.getIndex();
            int secondIndex = second.process.getIndex();
            Socket existing = first.sockets[secondIndex];
            if (!first.process.isRunning()
                    || !second.process.isRunning()
                    || !first.accepts(second)
                    || !second.accepts(first)
                    || (existing != null && existing.peer.isOpen())) {
                return;
            }
            if (blocked[firstIndex][secondIndex]
                    || blocked[secondIndex][firstIndex]
                    || first.process.isPaused()
                    || second.process.isPaused()) {
                scheduleConnect(first, second);
                return;
            }
            Socket firstSocket = new Socket(first, secondIndex);
            Socket secondSocket = new Socket(second, firstIndex);
            firstSocket.open(secondSocket);
            secondSocket.open(firstSocket);
        });
    }

    private final class Endpoint implements GroupTransport {
        final SimulatedProcess process;
        final Socket[] sockets = new Socket[endpoints.length];
        /** The sockets that the listener knows of, which lag behind {@code sockets} until the state thread runs. */
        final Socket[] announcedSockets = new Socket[endpoints.length];

        final String nodeId;
        Membership membership;
        Listener listener;

        Endpoint(SimulatedProcess process, String nodeId) {
            this.process = process;
            this.nodeId = nodeId;
        }

        boolean accepts(Endpoint peer) {
            return membership.getNodeId(peer.process.getIndex()).equals(peer.nodeId);
        }

        @Override
        public void setMembership(Membership current) {
            Membership previous = membership;
            membership = current;
            for (int index = 0; previous != null && index < endpoints.length; index++) {
                if (!previous.getNodeId(index).equals(current.getNodeId(index))) {
                    reconnect(index);
                    if (endpoints[index] != null && endpoints[index] != this) {
                        scheduleConnect(this, endpoints[index]);
                    }
                }
            }
        }

        @Override
        public void setListener(Listener listener) {
            this.listener = listener;
        }

        @Override
        public void send(int memberIndex, ByteBuffer message) {
            Socket socket = announcedSockets[memberIndex];
            if (socket != null && socket.isOpen()) {
                messageCount++;
                ByteBuffer copy =
                        ByteBuffer.allocate(message.remaining()).put(message).flip();
                int remainingBytes = copy.remaining();
                socket.restartSlowStartIfIdle(remainingBytes);
                boolean arrivesInParts = socket.getNanosPerByte() > 0 || socket.getRoundTripNanos() > 0;
                // The kernel sends the first record before it has the next one.
                int byteCount = Math.min(partBytes, TLS_RECORD_BYTES);
                for (; arrivesInParts && remainingBytes > byteCount; byteCount = partBytes) {
                    socket.transmitData(byteCount, /* isLastPart= */ false, socket.peer::receivePart);
                    remainingBytes -= byteCount;
                }
                socket.transmitData(remainingBytes, /* isLastPart= */ true, () -> socket.peer.receive(copy));
            }
        }

        @Override
        public void sendConcurrently(int memberIndex, ByteBuffer message) {
            send(memberIndex, message);
        }

        @Override
        public void reconnect(int memberIndex) {
            Socket socket = sockets[memberIndex];
            if (socket != null) {
                socket.close();
                socket.transmit(socket.peer::close);
                scheduleConnect(this, socket.peer.owner);
            }
        }
    }

    private final class Socket {
        final Endpoint owner;
        final int peerIndex;
        final Queue<Runnable> inTransit = new ArrayDeque<>();
        Socket peer;
        /** A lost message delays the later ones too. */
        long retransmitTimeNanos;

        long busyUntilNanos;
        long slowStartNanos;
        long slowStartBytes;
        long lastLongMessageEndNanos;
        final SimulatedSendCounters counters = new SimulatedSendCounters(scheduler);

        Socket(Endpoint owner, int peerIndex) {
            this.owner = owner;
            this.peerIndex = peerIndex;
        }

        boolean isOpen() {
            return owner.sockets[peerIndex] == this && owner.process.isRunning();
        }

        void open(Socket remote) {
            peer = remote;
            if (owner.sockets[peerIndex] != null) {
                owner.sockets[peerIndex].close();
            }
            owner.sockets[peerIndex] = this;
            owner.process.execute(() -> {
                owner.announcedSockets[peerIndex] = this;
                owner.listener.onConnected(peerIndex);
            });
        }

        void close() {
            if (owner.sockets[peerIndex] == this) {
                owner.sockets[peerIndex] = null;
                owner.process.execute(() -> owner.listener.onDisconnected(peerIndex));
            }
        }

        void receive(ByteBuffer message) {
            if (isOpen()) {
                owner.process.execute(() -> owner.listener.onMessage(peerIndex, message));
            }
        }

        void receivePart() {
            if (isOpen()) {
                owner.process.execute(() -> owner.listener.onPartialMessage(peerIndex));
            }
        }

        /** Short messages do not keep the congestion window open. */
        void restartSlowStartIfIdle(int messageBytes) {
            long nowNanos = scheduler.getNowNanos();
            if (nowNanos > lastLongMessageEndNanos + getRoundTripNanos() + RETRANSMIT_NANOS) {
                slowStartNanos = nowNanos;
                slowStartBytes = 0;
            }
            if (messageBytes > INITIAL_WINDOW_BYTES) {
                lastLongMessageEndNanos = nowNanos;
            }
        }

        void transmitData(int byteCount, boolean isLastPart, Runnable delivery) {
            slowStartBytes += byteCount;
            int roundIndex = 63 - Long.numberOfLeadingZeros(slowStartBytes / INITIAL_WINDOW_BYTES + 1);
            long windowOpenNanos = slowStartNanos + roundIndex * getRoundTripNanos();
            busyUntilNanos = Math.max(Math.max(busyUntilNanos, windowOpenNanos), scheduler.getNowNanos())
                    + byteCount * getNanosPerByte();
            if (!isLastPart) {
                lastLongMessageEndNanos = busyUntilNanos;
            }
            counters.recordSend();
            transmit(() -> {
                long queueNanos = peer.getNanosPerByte() == 0 ? 0 : peer.busyUntilNanos - scheduler.getNowNanos();
                // The acknowledgement of a message's end waits for data of the opposite direction.
                long delayNanos = isLastPart ? DELAYED_ACK_MS * 1_000_000 : 0;
                counters.recordArrival(
                        byteCount, getRoundTripNanos() / 2 + Math.clamp(queueNanos, 0, MAX_QUEUE_NANOS), delayNanos);
                delivery.run();
            });
            peer.counters.sendDelayedAcks();
        }

        long getRoundTripNanos() {
            return roundTripsMs[owner.process.getIndex()][peerIndex] * 1_000_000;
        }

        long getNanosPerByte() {
            return nanosPerByte[owner.process.getIndex()][peerIndex];
        }

        void transmit(Runnable delivery) {
            inTransit.add(delivery);
            int ownerIndex = owner.process.getIndex();
            double lossRate = lossRates[ownerIndex] + inboundLossRates[peerIndex];
            if (lossRate > 0 && random.nextDouble() < lossRate) {
                retransmitCounts[ownerIndex][peerIndex]++;
                // Later segments reveal a loss at once, and only a loss without them waits for the timer.
                if (inTransit.size() == 1) {
                    retransmitTimeNanos = scheduler.getNowNanos() + RETRANSMIT_NANOS;
                }
            }
            long stallNanos = Math.max(0, Math.max(retransmitTimeNanos, busyUntilNanos) - scheduler.getNowNanos());
            scheduler.scheduleTask(
                    stallNanos + getRoundTripNanos() / 2 + random.nextLong(MIN_LATENCY_NANOS, MAX_LATENCY_NANOS),
                    this::deliverNext);
        }

        private void deliverNext() {
            if (blocked[owner.process.getIndex()][peerIndex] && peer.isOpen()) {
                scheduler.scheduleTask(RETRY_NANOS, this::deliverNext);
            } else {
                inTransit.remove().run();
            }
        }
    }
}
