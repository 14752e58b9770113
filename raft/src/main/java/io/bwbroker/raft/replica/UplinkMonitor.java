package io.bwbroker.raft.replica;

import io.bwbroker.raft.log.DurableRaftLog;
import io.bwbroker.raft.replica.GroupMessage.UplinkReport;
import io.bwbroker.raft.replica.GroupMessage.UplinkRequest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a leader whose uplink is throttled. If its entries reach a majority only slowly, it asks a follower's {@link
 * UplinkTester} whether that member reaches a majority much faster. If so, and the entries stay slow, it hands over. See
 * journal/decisions/uplink-measurement.md.
 */
final class UplinkMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(UplinkMonitor.class);

    /** A successor sends this many times faster. */
    private static final int SPEED_FACTOR = 3;

    /** The interval between two tests doubles within these limits, because their padding delays entries. */
    private static final long MIN_TEST_INTERVAL_MS = 1000;

    private static final long MAX_TEST_INTERVAL_MS = 30_000;

    /** The request waits behind a message of the largest size. The previous release never answers it. */
    private static final long REPORT_TIMEOUT_MS = 15_000;

    /** How long a member that has handed over remembers the delay of its entries. */
    private static final long HANDOVER_MEMORY_MS = 60_000;

    private enum Phase {
        MEASURING,
        /** The leader proposes nothing, and requests the test once its log is committed. */
        DRAINING,
        TESTING,
        /** The candidate is faster, unless the slow period has ended meanwhile for all members. */
        CONFIRMING
    }

    private final NetworkProbe probe;
    private final ReplicaClock clock;
    private final DurableRaftLog log;
    private final RaftEngine engine;
    private final MemberLinks links;
    private final LeadershipTransfer transfer;
    private final GroupMembers members;
    private final ThroughputMeter[] meters;
    private final BitSet testedMembers = new BitSet();

    /** The term that the meters and the following fields describe. */
    private int term = -1;

    private Phase phase = Phase.MEASURING;
    private long phaseDeadlineMs;
    private int candidateIndex;
    private UplinkRequest request = new UplinkRequest(0, 0);
    private long pauseDeadlineMs;
    private long testIntervalMs;
    private long nextTestMs;

    private int handoverDelayMs;
    private long handoverTimeMs;

    UplinkMonitor(
            ReplicaEnvironment environment,
            ReplicaClock clock,
            DurableRaftLog log,
            RaftEngine engine,
            MemberLinks links,
            LeadershipTransfer transfer) {
        this.probe = environment.networkProbe();
        this.clock = clock;
        this.log = log;
        this.engine = engine;
        this.links = links;
        this.transfer = transfer;
        members = environment.members();
        meters = new ThroughputMeter[Membership.MAX_MEMBER_COUNT];
        Arrays.setAll(meters, _ -> new ThroughputMeter());
    }

    /** Is called before the leader sends {@code byteCount} bytes of entries to a follower. */
    void recordEntries(int memberIndex, int byteCount) {
        if (byteCount < ThroughputMeter.MIN_MESSAGE_BYTES) {
            return;
        }
        if (term != engine.getQuorum().epoch()) {
            term = engine.getQuorum().epoch();
            phase = Phase.MEASURING;
            pauseDeadlineMs = 0;
            nextTestMs = 0;
            testedMembers.clear();
            Arrays.setAll(meters, _ -> new ThroughputMeter());
        }
        meters[memberIndex].beginMessage(
                byteCount, probe.readSendCounters(memberIndex), links.getSentCount(memberIndex));
    }

    /** Is called for every message. A follower sends several a second while entries are arriving. */
    void handleMessage(int senderIndex) {
        ThroughputMeter meter = meters[senderIndex];
        if (meter.hasMessageInTransit()
                && isLeadingTerm()
                && meter.recordProgress(
                        probe.readSendCounters(senderIndex), links.getSentCount(senderIndex), clock.getElapsedMs())
                && !transfer.isInProgress()) {
            handleSlowMessage();
        }
    }

    void handleDisconnect(int memberIndex) {
        meters[memberIndex] = new ThroughputMeter();
        if (phase != Phase.MEASURING && memberIndex == candidateIndex) {
            endTest(Phase.MEASURING);
        }
    }

    void handleReport(int senderIndex, MessageHeader header, UplinkReport report) {
        if (phase != Phase.TESTING || senderIndex != candidateIndex || header.term() != term) {
            return;
        }
        endTest(report.passed() ? Phase.CONFIRMING : Phase.MEASURING);
        for (ThroughputMeter meter : meters) {
            meter.limitSample(ThroughputMeter.SAMPLE_MS / 2);
        }
    }

    /** Returns whether the leader must not propose now. */
    boolean isPausingEntries() {
        return isLeadingTerm() && (phase == Phase.DRAINING || clock.getElapsedMs() < pauseDeadlineMs);
    }

    /** Returns how long an entry took when this member handed over, or 0 unless that was recently. */
    int getRecentEntryDelayMs() {
        return clock.getElapsedMs() - handoverTimeMs < HANDOVER_MEMORY_MS ? handoverDelayMs : 0;
    }

    /** Returns the delay until more work is due. */
    long poll() {
        if (phase == Phase.MEASURING || !isLeadingTerm()) {
            return ReplicaClock.NO_DEADLINE_MS;
        }
        long nowMs = clock.getElapsedMs();
        if (phase == Phase.DRAINING) {
            if (engine.getHighWatermark() >= log.endOffset().offset()) {
                requestTest();
                long roundTripMs = probe.readSendCounters(candidateIndex).minRoundTripMs();
                pauseDeadlineMs =
                        nowMs + clock.toElapsedDelayMs(UplinkTester.computeTimeoutMs(roundTripMs) + roundTripMs);
            }
        } else if (nowMs >= phaseDeadlineMs) {
            endTest(Phase.MEASURING);
        }
        return nowMs < pauseDeadlineMs ? pauseDeadlineMs - nowMs : ReplicaClock.NO_DEADLINE_MS;
    }

    private boolean isLeadingTerm() {
        return engine.getQuorum().isLeader() && term == engine.getQuorum().epoch();
    }

    private void handleSlowMessage() {
        long nowMs = clock.getElapsedMs();
        int requiredFollowerCount = members.getMajorityCount() - 1;
        int[] fastestFirst = IntStream.range(0, meters.length)
                .filter(links::isVoterConnected)
                .boxed()
                .sorted(Comparator.comparingDouble(index -> -meters[index].getBytesPerMs(nowMs)))
                .mapToInt(Integer::intValue)
                .toArray();
        if (requiredFollowerCount == 0 || fastestFirst.length < requiredFollowerCount) {
            return;
        }
        // This follower completes the majority, so its connection limits the commits.
        int limitingIndex = fastestFirst[requiredFollowerCount - 1];
        double bytesPerMs = meters[limitingIndex].getBytesPerMs(nowMs);
        if (Double.isInfinite(bytesPerMs)) {
            return;
        }
        int entryDelayMs = (int) (meters[limitingIndex].getLastSlowMessageBytes() / bytesPerMs);
        if (phase == Phase.CONFIRMING) {
            LOGGER.warn(
                    "Handing leadership to member {}, whose uplink is much faster than this node's {} kbit/s",
                    candidateIndex,
                    Math.round(bytesPerMs * Byte.SIZE));
            phase = Phase.MEASURING;
            handoverDelayMs = entryDelayMs;
            handoverTimeMs = nowMs;
            transfer.beginTransfer(candidateIndex);
        } else if (phase == Phase.MEASURING && nowMs >= nextTestMs && selectCandidate(fastestFirst)) {
            boolean isRepeated = nowMs - nextTestMs < ThroughputMeter.LIFETIME_MS;
            testIntervalMs = isRepeated ? Math.min(2 * testIntervalMs, MAX_TEST_INTERVAL_MS) : MIN_TEST_INTERVAL_MS;
            // The candidate's distance must not cost what its throughput gains.
            long maxRoundTripMs = probe.readSendCounters(limitingIndex).minRoundTripMs() + entryDelayMs / 2;
            request = new UplinkRequest((int) (SPEED_FACTOR * bytesPerMs + 1), (int) maxRoundTripMs);
            if (fastestFirst.length > requiredFollowerCount) {
                requestTest();
            } else {
                // The candidate needs this member for its majority, and entries would delay its TCP acknowledgements.
                phase = Phase.DRAINING;
            }
        }
    }

    /** Takes the followers in turn, and first the one that has the least to catch up. Returns whether there is one. */
    private boolean selectCandidate(int[] followerIndexes) {
        candidateIndex = Arrays.stream(followerIndexes)
                .filter(index -> findLogOffset(index) >= 0)
                .boxed()
                .max(Comparator.<Integer, Boolean>comparing(index -> !testedMembers.get(index))
                        .thenComparingLong(this::findLogOffset))
                .orElse(-1);
        if (candidateIndex < 0) {
            return false;
        }
        if (testedMembers.get(candidateIndex)) {
            testedMembers.clear();
        }
        testedMembers.set(candidateIndex);
        return true;
    }

    private void requestTest() {
        phase = Phase.TESTING;
        phaseDeadlineMs = clock.getElapsedMs() + REPORT_TIMEOUT_MS;
        links.sendMessage(candidateIndex, request);
    }

    private void endTest(Phase nextPhase) {
        phase = nextPhase;
        phaseDeadlineMs = clock.getElapsedMs() + ThroughputMeter.LIFETIME_MS;
        pauseDeadlineMs = 0;
        nextTestMs = clock.getElapsedMs() + testIntervalMs;
    }

    /** Returns the end of the log of a possible successor, or else -1. */
    private long findLogOffset(int memberIndex) {
        MessageHeader header = links.getLastHeader(memberIndex);
        return header != null && header.canSucceedLeader()
                ? header.records().get(memberIndex).logOffset()
                : -1;
    }
}
