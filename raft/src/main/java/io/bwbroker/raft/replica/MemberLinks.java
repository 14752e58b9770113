package io.bwbroker.raft.replica;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.bwbroker.raft.replica.GroupMessage.ClockReport;
import io.bwbroker.raft.replica.GroupMessage.CommitReport;
import io.bwbroker.raft.replica.GroupMessage.TransferProgress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections to the other members: framing, heartbeats on unused connections, and detection of silent ones.
 *
 * <p>A link counts as connected only while both ends have the same {@link Membership}, so no vote or acknowledgement crosses a change.
 * Each end reports its membership when a connection opens and when it changes, unless it is the first, which the previous release assumes.
 */
final class MemberLinks implements GroupTransport.Listener {
    /** Receives the transport's events, in order, during {@link #dispatchEvents}. */
    interface Handler {
        MessageHeader createHeader(int receiverIndex);

        void handleMessage(int senderIndex, MessageHeader header, GroupMessage message);

        CommitReport createCommitReport();

        ClockReport createClockReport();

        void handlePartialMessage(int senderIndex);

        /** No part of the incomplete message has arrived for a while. Is called once for each such gap. */
        void handleStalledMessage(int senderIndex);

        void handleDisconnect(int memberIndex);
    }

    static final long NO_ECHO = 0;

    private static final Logger LOGGER = LoggerFactory.getLogger(MemberLinks.class);
    /** Keeps clocks and progress current between members that exchange no Raft messages. */
    private static final long HEARTBEAT_INTERVAL_MS = 1000;

    /** Takes the position of a header's format version. */
    private static final byte MEMBERSHIP_REPORT = -1;

    private static final class Link {
        /** Whether the transport has a connection. */
        boolean open;

        /** The last report on the current connection. */
        @Nullable
        Membership peerMembership;

        boolean connected;
        /** Whether a part of the next message has arrived. */
        boolean receiving;

        /** When the message that is being received counts as stalled, on the scale of {@link ReplicaClock#getElapsedMs}. */
        long stallDeadlineMs;

        /** When the last request or {@link TransferProgress} was sent. Other messages do not keep a leader from resigning. */
        long lastProgressMs;

        long lastSendMs;
        long lastReceiveMs;
        /** When {@code lastHeader} was read, on the scale of {@link ReplicaClock#getElapsedMs}. */
        long lastHeaderElapsedMs;

        long silenceDeadlineMs;
        /** The last header received on the current connection. */
        @Nullable
        MessageHeader lastHeader;

        @GuardedBy("this")
        long sentCount;

        /** The last message sent on the current connection. The monitor also keeps a keep-alive from overtaking a later header. */
        @GuardedBy("this")
        @Nullable
        ByteBuffer lastSentMessage;

        @GuardedBy("this")
        int lastSentRecordCount;
    }

    /** A class instead of a capturing lambda, which C1 allocates through a call into the VM. */
    private final class MessageEvent implements Runnable {
        private final int memberIndex;
        private final ByteBuffer message;

        MessageEvent(int memberIndex, ByteBuffer message) {
            this.memberIndex = memberIndex;
            this.message = message;
        }

        @Override
        public void run() {
            receiveMessage(memberIndex, message);
        }
    }

    private final GroupMembers members;
    private final int localIndex;
    private final GroupTransport transport;
    private final LongSupplier wallClockMs;
    private final ReplicaClock clock;
    private final long responseTimeoutMs;
    private final long progressIntervalMs;
    private final Link[] links;
    private final Queue<Runnable> events = new ArrayDeque<>();

    @SuppressWarnings("NullAway.Init")
    private Handler handler;

    MemberLinks(ReplicaEnvironment environment, ReplicaOptions options, ReplicaClock clock) {
        members = environment.members();
        localIndex = environment.localIndex();
        this.transport = environment.transport();
        this.wallClockMs = environment.wallClockMs();
        this.clock = clock;
        responseTimeoutMs = options.fetchTimeoutMs() * 3L / 2;
        progressIntervalMs = options.fetchTimeoutMs() / 5;
        links = new Link[Membership.MAX_MEMBER_COUNT];
        Arrays.setAll(links, index -> new Link());
        Arrays.stream(links).forEach(this::resetSilenceDeadline);
    }

    /** Must precede every other call. The handler's components need this object first. */
    void setHandler(Handler newHandler) {
        handler = newHandler;
    }

    @Override
    public void onConnected(int memberIndex) {
        events.add(() -> {
            markClosed(memberIndex);
            links[memberIndex].open = true;
            reportMembership(memberIndex);
        });
    }

    /** Disconnects every member. Call it before the membership changes. */
    void disconnectAll() {
        for (int index = 0; index < links.length; index++) {
            markDisconnected(index);
        }
    }

    /** Tells the members of {@code previous} and the transport of the current membership. */
    void announceMembership(Membership previous) {
        Membership current = members.getMembership();
        for (int index = 0; index < links.length; index++) {
            if (!previous.getNodeId(index).equals(current.getNodeId(index))) {
                sendMembership(index);
                markClosed(index);
            }
            reportMembership(index);
        }
        transport.setMembership(current);
    }

    private void reportMembership(int memberIndex) {
        if (members.getMembership().version() > 0) {
            sendMembership(memberIndex);
        }
        updateConnected(memberIndex);
    }

    private void sendMembership(int memberIndex) {
        if (links[memberIndex].open) {
            byte[] encoded = members.getMembership().encode();
            transport.send(
                    memberIndex,
                    ByteBuffer.allocate(1 + encoded.length)
                            .put(MEMBERSHIP_REPORT)
                            .put(encoded)
                            .flip());
        }
    }

    private void updateConnected(int memberIndex) {
        Link link = links[memberIndex];
        Membership local = members.getMembership();
        boolean agrees = link.peerMembership == null ? local.version() == 0 : link.peerMembership.equals(local);
        if (!link.open || !agrees || members.isRemoved()) {
            markDisconnected(memberIndex);
        } else if (!link.connected) {
            link.connected = true;
            resetSilenceDeadline(link);
            sendCommitReport(memberIndex);
            sendMessage(memberIndex, handler.createClockReport());
        }
    }

    @Override
    public void onDisconnected(int memberIndex) {
        events.add(() -> markClosed(memberIndex));
    }

    @Override
    public void onMessage(int memberIndex, ByteBuffer message) {
        events.add(new MessageEvent(memberIndex, message));
    }

    @Override
    public void onPartialMessage(int memberIndex) {
        events.add(() -> {
            Link link = links[memberIndex];
            if (link.connected) {
                link.receiving = true;
                link.stallDeadlineMs = clock.getElapsedMs() + progressIntervalMs;
                resetSilenceDeadline(link);
                handler.handlePartialMessage(memberIndex);
                if (clock.getElapsedMs() - link.lastProgressMs >= progressIntervalMs) {
                    link.lastProgressMs = clock.getElapsedMs();
                    sendMessage(memberIndex, new TransferProgress(/* stalled= */ false));
                }
            }
        });
    }

    boolean isReceiving(int memberIndex) {
        return links[memberIndex].receiving;
    }

    void sendCommitReport(int memberIndex) {
        sendMessage(memberIndex, handler.createCommitReport());
    }

    boolean hasEvents() {
        return !events.isEmpty();
    }

    void dispatchEvents() {
        for (Runnable event = events.poll(); event != null; event = events.poll()) {
            event.run();
        }
    }

    boolean isConnected(int memberIndex) {
        return links[memberIndex].connected;
    }

    /** Returns whether the member is connected, and its acknowledgements count toward a majority. */
    boolean isVoterConnected(int memberIndex) {
        MessageHeader header = links[memberIndex].lastHeader;
        return header != null && header.diskState() == DiskState.COMPLETE && members.isVoter(memberIndex);
    }

    /** Returns how many messages were sent to the member since start-up. */
    long getSentCount(int memberIndex) {
        Link link = links[memberIndex];
        synchronized (link) {
            return link.sentCount;
        }
    }

    /** Returns when the member last sent a message or connected, on the scale of {@link ReplicaClock#milliseconds}. */
    long getLastReceiveMs(int memberIndex) {
        return links[memberIndex].lastReceiveMs;
    }

    /** Returns whether the member has been heard within the longest interval between its messages, or this one has started since. */
    boolean hasRecentMessage(int memberIndex) {
        Link link = links[memberIndex];
        boolean wasFollowing = link.lastHeader != null && link.lastHeader.leaderIndex() == localIndex;
        long timeoutMs = wasFollowing ? responseTimeoutMs : HEARTBEAT_INTERVAL_MS + progressIntervalMs;
        return clock.milliseconds() - link.lastReceiveMs < timeoutMs;
    }

    @Nullable
    MessageHeader getLastHeader(int memberIndex) {
        return links[memberIndex].lastHeader;
    }

    /**
     * Returns the wall clock of the member's last message, plus the time since this process read it, or {@link #NO_ECHO}. When the
     * result arrives there, it is one round trip behind that clock.
     */
    long computeEchoTimeMs(int memberIndex) {
        Link link = links[memberIndex];
        MessageHeader header = link.lastHeader;
        return header == null ? NO_ECHO : header.wallClockMs() + clock.readElapsedMs() - link.lastHeaderElapsedMs;
    }

    /** Sends {@code message}, or drops it if the member is not connected. */
    void sendMessage(int memberIndex, GroupMessage message) {
        Link link = links[memberIndex];
        if (link.connected) {
            link.lastSendMs = clock.getElapsedMs();
            if (message instanceof GroupMessage.Request) {
                link.lastProgressMs = link.lastSendMs;
                link.silenceDeadlineMs = Math.min(link.silenceDeadlineMs, clock.milliseconds() + responseTimeoutMs);
            }
            ByteBuffer encoded = MessageCodec.encodeMessage(handler.createHeader(memberIndex), message);
            synchronized (link) {
                link.sentCount++;
                link.lastSentMessage = encoded.duplicate();
                link.lastSentRecordCount = members.getIndexCount();
                transport.send(memberIndex, encoded);
            }
        }
    }

    /** The only method that another thread may call. */
    void sendKeepAlives() {
        for (int index = 0; index < links.length; index++) {
            Link link = links[index];
            synchronized (link) {
                if (link.lastSentMessage != null) {
                    MessageHeader header = MessageHeader.readFrom(
                                    link.lastSentMessage.duplicate(), link.lastSentRecordCount)
                            .withWallClockMs(wallClockMs.getAsLong());
                    link.sentCount++;
                    transport.sendConcurrently(index, MessageCodec.encodeMessage(header, new GroupMessage.KeepAlive()));
                }
            }
        }
    }

    void broadcastHeartbeat() {
        for (int index = 0; index < links.length; index++) {
            sendMessage(index, new GroupMessage.Heartbeat());
        }
    }

    /** Sends due heartbeats and closes silent connections. Returns the delay until more work is due. */
    long poll() {
        long delayMs = ReplicaClock.NO_DEADLINE_MS;
        for (int index = 0; index < links.length; index++) {
            Link link = links[index];
            if (!link.connected) {
                continue;
            }
            if (clock.milliseconds() >= link.silenceDeadlineMs) {
                LOGGER.info("Reconnecting to silent member {}", index);
                reconnectMember(index);
                delayMs = 0;
                continue;
            }
            if (link.receiving) {
                if (clock.getElapsedMs() >= link.stallDeadlineMs) {
                    link.stallDeadlineMs = Long.MAX_VALUE;
                    handler.handleStalledMessage(index);
                }
                delayMs = Math.min(delayMs, link.stallDeadlineMs - clock.getElapsedMs());
            }
            // A heartbeat that is nearly due shares this wake-up instead of causing one of its own.
            if (clock.getElapsedMs() - link.lastSendMs >= HEARTBEAT_INTERVAL_MS * 4 / 5) {
                sendMessage(index, new GroupMessage.Heartbeat());
            }
            delayMs = Math.min(delayMs, link.lastSendMs + HEARTBEAT_INTERVAL_MS - clock.getElapsedMs());
            delayMs = Math.min(delayMs, clock.toElapsedDelayMs(link.silenceDeadlineMs - clock.milliseconds()));
        }
        return delayMs;
    }

    private void receiveMessage(int memberIndex, ByteBuffer input) {
        Link link = links[memberIndex];
        if (link.open && input.hasRemaining() && input.get(input.position()) == MEMBERSHIP_REPORT) {
            receiveMembership(memberIndex, input.position(input.position() + 1));
            return;
        }
        if (!link.connected) {
            return;
        }
        MessageHeader header;
        GroupMessage message;
        try {
            header = MessageHeader.readFrom(input, members.getIndexCount());
            message = MessageCodec.decodeMessage(input);
        } catch (RuntimeException exception) {
            rejectMessage(memberIndex, exception);
            return;
        }
        link.lastHeader = header;
        link.lastHeaderElapsedMs = clock.getElapsedMs();
        link.receiving = false;
        resetSilenceDeadline(link);
        handler.handleMessage(memberIndex, header, message);
    }

    private void receiveMembership(int memberIndex, ByteBuffer input) {
        Membership reported;
        try {
            reported = Membership.readFrom(input);
        } catch (RuntimeException exception) {
            rejectMessage(memberIndex, exception);
            return;
        }
        links[memberIndex].peerMembership = reported;
        members.offerMembership(reported);
        updateConnected(memberIndex);
    }

    private void rejectMessage(int memberIndex, RuntimeException cause) {
        LOGGER.warn("Reconnecting to member {} after a malformed message: {}", memberIndex, cause.toString());
        reconnectMember(memberIndex);
    }

    private void resetSilenceDeadline(Link link) {
        link.lastReceiveMs = clock.milliseconds();
        link.silenceDeadlineMs = clock.milliseconds() + 2 * HEARTBEAT_INTERVAL_MS + responseTimeoutMs;
    }

    private void reconnectMember(int memberIndex) {
        transport.reconnect(memberIndex);
        markClosed(memberIndex);
    }

    private void markClosed(int memberIndex) {
        links[memberIndex].open = false;
        links[memberIndex].peerMembership = null;
        markDisconnected(memberIndex);
    }

    private void markDisconnected(int memberIndex) {
        Link link = links[memberIndex];
        if (link.connected) {
            link.connected = false;
            link.lastHeader = null;
            synchronized (link) {
                link.lastSentMessage = null;
            }
            link.receiving = false;
            handler.handleDisconnect(memberIndex);
        }
    }
}
