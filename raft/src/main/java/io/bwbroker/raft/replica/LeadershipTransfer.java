package io.bwbroker.raft.replica;

import io.bwbroker.raft.log.DurableRaftLog;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.EndQuorumEpochRequestData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands leadership over. The leader stops proposing, waits until its successor has the whole log, and resigns. Its
 * resignation names the successor, and for a short time every member supports no other candidate.
 */
final class LeadershipTransfer {
    static final int ANY_MEMBER = -1;

    private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipTransfer.class);
    /** How long the leader waits for the entries in flight before it resigns anyway. */
    private static final long COMMIT_TIMEOUT_MS = 200;
    /** How long a named successor gets to catch up, and then again to win, before the group continues without it. */
    private static final long SUCCESSOR_TIMEOUT_MS = 1000;

    /** The limit for a successor whose entries keep arriving, as over a throttled uplink. It counts from the last commit. */
    private static final long MAX_CATCH_UP_MS = 10_000;

    private final ReplicaClock clock;
    private final DurableRaftLog log;
    private final RaftEngine engine;
    private final EntryApplier applier;
    private final LostDiskGuard guard;

    /** The term whose leader hands over or has done so, or -1. */
    private int term = -1;

    private int successorIndex = ANY_MEMBER;
    private long startMs;

    /** When the successor last reported that entries are arriving. */
    private long progressMs;

    /** When entries were last in flight. The group would wait for those without a transfer too. */
    private long inFlightMs;

    private long preferenceDeadlineMs;

    LeadershipTransfer(
            ReplicaClock clock, DurableRaftLog log, RaftEngine engine, EntryApplier applier, LostDiskGuard guard) {
        this.clock = clock;
        this.log = log;
        this.engine = engine;
        this.applier = applier;
        this.guard = guard;
    }

    boolean isInProgress() {
        return term == engine.getQuorum().epoch() && engine.getQuorum().isLeader();
    }

    /** Requires leadership. It replaces the successor of a transfer in progress. */
    void beginTransfer(int targetIndex) {
        if (!isInProgress()) {
            term = engine.getQuorum().epoch();
            startMs = clock.readElapsedMs();
        }
        successorIndex = targetIndex;
    }

    void recordProgress(int memberIndex) {
        if (memberIndex == successorIndex) {
            progressMs = clock.getElapsedMs();
        }
    }

    /** Resigns when the transfer is ready for it. Returns the delay until more work is due. */
    long poll() {
        if (!isInProgress()) {
            return ReplicaClock.NO_DEADLINE_MS;
        }
        long elapsedMs = clock.getElapsedMs() - startMs;
        if (applier.getPosition().offset() < log.endOffset().offset()) {
            inFlightMs = clock.getElapsedMs();
            if (elapsedMs < COMMIT_TIMEOUT_MS) {
                return COMMIT_TIMEOUT_MS - elapsedMs;
            }
        }
        if (successorIndex == ANY_MEMBER || hasWholeLog(successorIndex)) {
            preferenceDeadlineMs = clock.milliseconds() + SUCCESSOR_TIMEOUT_MS;
            engine.resignLeadership();
            return 0;
        }
        long endMs = Math.min(
                Math.max(startMs, progressMs) + clock.toElapsedDelayMs(SUCCESSOR_TIMEOUT_MS),
                Math.max(startMs, inFlightMs) + MAX_CATCH_UP_MS);
        if (clock.getElapsedMs() < endMs) {
            return endMs - clock.getElapsedMs();
        }
        LOGGER.warn("Keeping leadership: member {} did not catch up within {} ms", successorIndex, elapsedMs);
        term = -1;
        return 0;
    }

    /** Makes the successor the only preferred candidate of this member's resignation. */
    void nameSuccessor(EndQuorumEpochRequestData resignation) {
        if (getPreferredCandidate() != ANY_MEMBER) {
            getPartition(resignation)
                    .setPreferredCandidates(List.of(new EndQuorumEpochRequestData.ReplicaInfo()
                            .setCandidateId(successorIndex)
                            .setCandidateDirectoryId(Uuid.ZERO_UUID)));
        }
    }

    void handleResignation(EndQuorumEpochRequestData resignation) {
        EndQuorumEpochRequestData.PartitionData partition = getPartition(resignation);
        if (partition.leaderEpoch() == engine.getQuorum().epoch()
                && term != engine.getQuorum().epoch()
                && partition.preferredCandidates().size() == 1) {
            term = engine.getQuorum().epoch();
            successorIndex = partition.preferredCandidates().getFirst().candidateId();
            preferenceDeadlineMs = clock.milliseconds() + SUCCESSOR_TIMEOUT_MS;
        }
    }

    void handleDisconnect(int memberIndex) {
        if (memberIndex == successorIndex) {
            term = -1;
        }
    }

    /** Returns the only member to support in an election, or {@link #ANY_MEMBER}. */
    int getPreferredCandidate() {
        boolean undecided = engine.getQuorum().epoch() == term
                || (engine.getQuorum().epoch() > term && !engine.getQuorum().hasLeader());
        return term >= 0 && undecided && clock.milliseconds() < preferenceDeadlineMs ? successorIndex : ANY_MEMBER;
    }

    private boolean hasWholeLog(int memberIndex) {
        Progress progress = guard.getRecord(memberIndex);
        return progress.logTerm() == term
                && progress.logOffset() >= log.endOffset().offset();
    }

    private static EndQuorumEpochRequestData.PartitionData getPartition(EndQuorumEpochRequestData request) {
        return request.topics().getFirst().partitions().getFirst();
    }
}
