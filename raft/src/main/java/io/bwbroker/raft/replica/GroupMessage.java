package io.bwbroker.raft.replica;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.DiskSpace;
import io.bwbroker.raft.storage.LogPosition;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/** The body of a message between members. {@link MessageCodec} encodes it. */
sealed interface GroupMessage {
    /** Carries only the header. */
    record Heartbeat() implements GroupMessage {}

    /** Says that a long message of the receiver is still arriving at the sender, or has {@code stalled} on its way. */
    record TransferProgress(boolean stalled) implements GroupMessage {}

    /** Says that the sender's state thread is busy. Its header repeats that of the previous message, with the current time. */
    record KeepAlive() implements GroupMessage {}

    /** Asks a follower whether it can send at {@code bytesPerMs} to a majority that is within {@code maxRoundTripMs}. */
    record UplinkRequest(int bytesPerMs, int maxRoundTripMs) implements GroupMessage {}

    record UplinkReport(boolean passed) implements GroupMessage {}

    /** Its transfer time measures the connection. The receiver ignores it. */
    record Padding(int byteCount) implements GroupMessage {}

    /** The last entry that the sender knows to be committed, with {@link TermHistory#findTermChecksum} of its term. */
    record CommitReport(LogPosition position, long termChecksum) implements GroupMessage {}

    /** The sender's estimate of each member's Unix time, or {@link Long#MIN_VALUE} where it has none. */
    record ClockReport(List<Long> timesMs) implements GroupMessage {}

    /** Precedes a granted vote. {@code term} is the sender's {@code StateMachine.getFirstLiveTerm}. */
    record FirstLiveTerm(int term) implements GroupMessage {}

    /** A request of the Raft library. Only a fetch has a {@code stream}, and not one of the previous release. */
    record Request(
            int correlationId, ApiMessage data, @Nullable StreamState stream) implements GroupMessage {
        Request(int correlationId, ApiMessage data) {
            this(correlationId, data, null);
        }
    }

    /**
     * @param id names the sender's {@link FetchStream}
     * @param echoTimeMs see {@link MemberLinks#computeEchoTimeMs}
     */
    record StreamState(int id, long echoTimeMs) {}

    /** Answers the fetch that will follow the previous response of a {@link FetchStream}. */
    record EarlyResponse(int streamId, FetchResponseData data) implements GroupMessage {}

    /** The sender's level has changed. */
    record DiskReport(DiskSpace level) implements GroupMessage {}

    record Response(int correlationId, ApiMessage data) implements GroupMessage {}

    /**
     * Asks for the next chunk. A new {@code transferId} starts a copy of a store at {@code logStart} or later.
     *
     * @param formatVersion the latest that the sender can read
     */
    record ChunkRequest(long transferId, int chunkIndex, LogPosition logStart, int formatVersion)
            implements GroupMessage {}

    record ChunkResponse(long transferId, LogPosition position, boolean last, ByteString data)
            implements GroupMessage {}

    /** Asks a follower to probe {@code neighbours}, and to measure its packet loss if {@code measuresLoss}. */
    record HealthRequest(BitSet neighbours, boolean measuresLoss) implements GroupMessage {}

    /**
     * {@code lossCount} of the latest {@code messageCount} messages to the other followers, or of the answers, were lost.
     *
     * @param ready whether the sender has caught up with its leader
     * @param formatVersion the one that the sender would write as the leader
     */
    record HealthReport(
            BitSet reachableNeighbours, int syncMs, int messageCount, int lossCount, boolean ready, int formatVersion)
            implements GroupMessage {}

    /** Asks for a {@link LossReport}. */
    record LossProbe() implements GroupMessage {}

    /** The sender has retransmitted {@code retransmitCount} segments to the receiver since its last report. */
    record LossReport(int retransmitCount) implements GroupMessage {}

    /** The leader's {@link TermHistory}, which precedes a snapshot. */
    record TermEnds(ByteBuffer encoded) implements GroupMessage {}

    /** The sender cannot start or continue the transfer. */
    record ChunkRefusal(long transferId) implements GroupMessage {}
}
