package io.bwbroker.raft.replica;

import io.bwbroker.raft.replica.GroupMessage.FasterMember;
import io.bwbroker.raft.replica.GroupMessage.Padding;
import io.bwbroker.raft.replica.GroupMessage.PaddingRequest;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a leader whose uplink is throttled. A follower whose entries arrive slowly requests padding from another
 * follower. If that arrives much faster, neither its own link nor one that all members share is the cause, and it names that
 * follower to the leader. The leader hands over once no majority is left without such a report. See
 * journal/decisions/throttled-leader.md.
 */
final class UplinkMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(UplinkMonitor.class);

    /** A message is slow if its parts arrive for this long. */
    private static final long SLOW_MESSAGE_MS = 100;

    /** TCP's slow start needs fewer round trips for the largest message, so distance alone is not slow. */
    private static final int SLOW_ROUND_TRIP_COUNT = 8;

    private static final long ROUND_TRIP_LIFETIME_MS = 60_000;

    /** A comparison needs this much time of slow messages, and then requests the bytes that the leader sends in that time. */
    private static final long SAMPLE_MS = 600;

    private static final int SPEED_FACTOR = 3;

    /** The padding is requested in parts, so that one part cannot occupy a slow link for a whole fetch timeout. */
    private static final int PART_COUNT = 5;

    private static final int MAX_PART_BYTES = 1 << 20;

    /** A sample of this age says nothing about the present. It also limits the rate of comparisons. */
    private static final long LIFETIME_MS = 3000;

    /** A follower that lags reports only after two messages of the largest size. */
    private static final long REPORT_LIFETIME_MS = 10_000;

    private final ReplicaEnvironment environment;
    private final ReplicaClock clock;
    private final RaftEngine engine;
    private final MemberLinks links;
    private final LeadershipTransfer transfer;

    /** The leader's record of each follower's latest report. */
    private final long[] reportTimesMs;

    /** The member that each follower's latest report names. */
    private final int[] reportedIndexes;

    /** The least round-trip time to the leader of {@code roundTripTerm}, which is the one without a queue. */
    private long minRoundTripMs;

    private int roundTripTerm = -1;
    private long minRoundTripExpiryMs;
    private long nextRoundTripReadMs;

    private long sampleEndMs;
    private long sampleDurationMs;
    private long sampleBytes;

    private int comparedIndex;
    private int comparedTerm;
    private long comparisonStartMs;
    private int partBytes;
    private int missingPartCount;

    UplinkMonitor(
            ReplicaEnvironment environment,
            ReplicaClock clock,
            RaftEngine engine,
            MemberLinks links,
            LeadershipTransfer transfer) {
        this.environment = environment;
        this.clock = clock;
        this.engine = engine;
        this.links = links;
        this.transfer = transfer;
        reportTimesMs = new long[environment.memberCount()];
        reportedIndexes = new int[environment.memberCount()];
    }

    /** Is called for every whole message of the leader that this member follows. */
    void handleMessageOfLeader(int leaderIndex, MessageHeader header) {
        long nowMs = clock.getElapsedMs();
        updateRoundTrip(leaderIndex, header.term());
        long durationMs = links.getLastMessageDurationMs(leaderIndex);
        // A process that stalls also sends and reads slowly.
        if (durationMs < Math.max(SLOW_MESSAGE_MS, SLOW_ROUND_TRIP_COUNT * minRoundTripMs)
                || Math.max(header.lagMs(), clock.getLocalLagMs()) >= ReplicaClock.LAG_UNIT_MS) {
            return;
        }
        if (nowMs - durationMs - sampleEndMs > LIFETIME_MS) {
            clearSample();
        }
        sampleEndMs = nowMs;
        // One message may have waited for a retransmission, so it is never a whole sample.
        boolean isFirst = sampleBytes == 0;
        sampleDurationMs += durationMs;
        sampleBytes += links.getLastMessageBytes(leaderIndex);
        if (!isFirst && sampleDurationMs >= SAMPLE_MS && nowMs - comparisonStartMs >= LIFETIME_MS) {
            startComparison(leaderIndex);
            clearSample();
        }
    }

    private void updateRoundTrip(int leaderIndex, int term) {
        long nowMs = clock.getElapsedMs();
        if (nowMs >= nextRoundTripReadMs || term != roundTripTerm) {
            nextRoundTripReadMs = nowMs + LIFETIME_MS;
            long roundTripMs = environment.networkProbe().getRoundTripMs(leaderIndex);
            if (roundTripMs <= minRoundTripMs || nowMs >= minRoundTripExpiryMs || term != roundTripTerm) {
                minRoundTripMs = roundTripMs;
                minRoundTripExpiryMs = nowMs + ROUND_TRIP_LIFETIME_MS;
                roundTripTerm = term;
            }
        }
    }

    private void clearSample() {
        sampleDurationMs = 0;
        sampleBytes = 0;
    }

    private void startComparison(int leaderIndex) {
        int memberCount = environment.memberCount();
        // Every follower may have had an equal share of the leader's uplink.
        long byteCount = sampleBytes * (memberCount - 1) * SAMPLE_MS / sampleDurationMs / PART_COUNT;
        for (int step = 1; step <= memberCount && byteCount <= MAX_PART_BYTES; step++) {
            int index = (comparedIndex + step) % memberCount;
            if (index != leaderIndex && links.isConnected(index)) {
                comparedIndex = index;
                comparedTerm = engine.getQuorum().epoch();
                comparisonStartMs = clock.getElapsedMs();
                partBytes = (int) byteCount;
                missingPartCount = PART_COUNT;
                links.sendMessage(index, new PaddingRequest(partBytes));
                return;
            }
        }
    }

    void handlePaddingRequest(int senderIndex, PaddingRequest request) {
        links.sendMessage(senderIndex, new Padding(Math.clamp(request.byteCount(), 0, MAX_PART_BYTES)));
    }

    void handlePadding(int senderIndex, Padding padding) {
        if (senderIndex != comparedIndex
                || padding.byteCount() != partBytes
                || comparedTerm != engine.getQuorum().epoch()
                || engine.getFollowedIndex() < 0
                || clock.getElapsedMs() - comparisonStartMs > SAMPLE_MS / SPEED_FACTOR) {
            return;
        }
        if (--missingPartCount > 0) {
            links.sendMessage(senderIndex, new PaddingRequest(partBytes));
        } else {
            links.sendMessage(engine.getFollowedIndex(), new FasterMember(senderIndex));
        }
    }

    void handleReport(int senderIndex, MessageHeader header, FasterMember report) {
        if (!engine.getQuorum().isLeader()
                || header.term() != engine.getQuorum().epoch()
                || report.memberIndex() < 0
                || report.memberIndex() >= reportTimesMs.length) {
            return;
        }
        reportTimesMs[senderIndex] = clock.getElapsedMs();
        reportedIndexes[senderIndex] = report.memberIndex();
        int servedCount = 1;
        int successorIndex = -1;
        for (int index = 0; index < reportTimesMs.length; index++) {
            if (clock.getElapsedMs() - reportTimesMs[index] > REPORT_LIFETIME_MS) {
                servedCount += links.isConnected(index) ? 1 : 0;
            } else if (findLogOffset(reportedIndexes[index]) > findLogOffset(successorIndex)) {
                successorIndex = reportedIndexes[index];
            }
        }
        if (servedCount < environment.getMajorityCount() && successorIndex >= 0 && !transfer.isInProgress()) {
            LOGGER.warn("Handing leadership to member {}, whose uplink is much faster", successorIndex);
            Arrays.fill(reportTimesMs, 0);
            transfer.beginTransfer(successorIndex);
        }
    }

    /** Returns the end of the log of a possible successor, which must catch up over the slow uplink, or else -1. */
    private long findLogOffset(int memberIndex) {
        MessageHeader header = memberIndex < 0 ? null : links.getLastHeader(memberIndex);
        return header != null && header.canSucceedLeader()
                ? header.records().get(memberIndex).logOffset()
                : -1;
    }
}
