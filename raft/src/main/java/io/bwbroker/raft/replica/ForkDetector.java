package io.bwbroker.raft.replica;

import io.bwbroker.raft.log.DurableRaftLog;
import io.bwbroker.raft.replica.GroupMessage.CommitReport;
import io.bwbroker.raft.storage.LogPosition;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds that this member's log would win an election although it lacks entries that other members have committed, which happens only
 * after a rollback. Those members would not follow it, so it must not lead if too few others remain.
 */
final class ForkDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(ForkDetector.class);

    private final DurableRaftLog log;
    private final EntryApplier applier;
    private final TermHistory termHistory;
    private final GroupMembers members;
    private final Map<Integer, CommitReport> conflictingReports = new TreeMap<>();

    ForkDetector(ReplicaEnvironment environment, DurableRaftLog log, EntryApplier applier, TermHistory termHistory) {
        this.log = log;
        this.applier = applier;
        this.termHistory = termHistory;
        members = environment.members();
    }

    CommitReport createReport() {
        LogPosition committed = applier.getCommittedPosition();
        return new CommitReport(committed, termHistory.findTermChecksum(committed.term()));
    }

    void handleReport(int senderIndex, CommitReport report) {
        boolean wasMinorityFork = isMinorityFork();
        conflictingReports.put(senderIndex, report);
        if (isMinorityFork() && !wasMinorityFork) {
            LOGGER.error(
                    "The log lacks entries that the members {} have committed, so members were rolled back. This node does not lead.",
                    conflictingReports.keySet());
        }
    }

    boolean isMinorityFork() {
        if (conflictingReports.isEmpty()) {
            return false;
        }
        conflictingReports
                .entrySet()
                .removeIf(entry -> !members.isVoter(entry.getKey()) || !conflictsWithLog(entry.getValue()));
        return conflictingReports.size() > members.getVoterCount() - members.getMajorityCount();
    }

    private boolean conflictsWithLog(CommitReport report) {
        LogPosition position = report.position();
        return position.offset() > 0
                && (termHistory.isTermReused(position.term(), report.termChecksum())
                        || (log.lastFetchedEpoch() > position.term() && termHistory.lacksPosition(position)));
    }
}
