package io.bwbroker.raft.replica;

import io.bwbroker.raft.log.DurableRaftLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the leader move the group toward its target, one member at a time. A node joins as a learner, and votes once it has caught up.
 *
 * <p>For each step the leader stops proposing, waits until a majority of the next voters has its whole log, and appends the next
 * {@link Membership}. Its commit ends the term, so a leader has committed an entry under one membership before it proposes the next.
 */
final class MembershipChanger {
    private static final Logger LOGGER = LoggerFactory.getLogger(MembershipChanger.class);

    private static final long CHECK_INTERVAL_MS = 50;

    /** How long entries wait for the next voters to get the whole log. */
    private static final long DRAIN_TIMEOUT_MS = 1000;

    /** The time from one attempt at a step to the next, so that the group serves while attempts fail. */
    private static final long RETRY_INTERVAL_MS = 5000;

    private final GroupMembers members;
    private final ReplicaClock clock;
    private final DurableRaftLog log;
    private final RaftEngine engine;
    private final MemberLinks links;
    private final LostDiskGuard guard;
    private final FetchScheduler fetches;
    private final EntryProposer proposer;
    private final LeadershipTransfer transfer;

    private List<String> targetIds = List.of();

    /** The membership that was last found to equal the target. */
    private @Nullable Membership reached;

    /** The term to which the following fields belong. */
    private int term;

    private boolean proposed;
    private long drainDeadlineMs;
    private long nextAttemptMs;

    MembershipChanger(
            GroupMembers members,
            ReplicaClock clock,
            DurableRaftLog log,
            RaftEngine engine,
            MemberLinks links,
            LostDiskGuard guard,
            FetchScheduler fetches,
            EntryProposer proposer,
            LeadershipTransfer transfer) {
        this.members = members;
        this.clock = clock;
        this.log = log;
        this.engine = engine;
        this.links = links;
        this.guard = guard;
        this.fetches = fetches;
        this.proposer = proposer;
        this.transfer = transfer;
    }

    void setTarget(List<String> nodeIds) {
        targetIds = List.copyOf(nodeIds);
        reached = null;
    }

    boolean isPausingEntries() {
        return (proposed || drainDeadlineMs != 0) && term == engine.getQuorum().epoch();
    }

    /** Returns whether the voters in the target would have a majority without {@code nodeId}. Requires leadership. */
    boolean canRemove(String nodeId) {
        Membership current = members.getMembership();
        if (!current.listVoterIds().contains(nodeId)) {
            return true;
        }
        IntPredicate remains =
                index -> !current.getNodeId(index).equals(nodeId) && targetIds.contains(current.getNodeId(index));
        return current.streamVoterIndexes()
                        .filter(remains)
                        .filter(this::isAvailable)
                        .count()
                > current.streamVoterIndexes().filter(remains).count() / 2;
    }

    /** Returns the delay until more work is due. */
    @SuppressWarnings("ReferenceEquality")
    long poll() {
        if (term != engine.getQuorum().epoch()) {
            term = engine.getQuorum().epoch();
            proposed = false;
            drainDeadlineMs = 0;
            nextAttemptMs = 0;
        }
        if (reached == members.getMembership() || proposed || !proposer.isLeading()) {
            return ReplicaClock.NO_DEADLINE_MS;
        }
        long nowMs = clock.milliseconds();
        Membership next = drainDeadlineMs == 0 && nowMs < nextAttemptMs ? null : selectStep();
        if (next == null || transfer.isInProgress() || (drainDeadlineMs != 0 && nowMs >= drainDeadlineMs)) {
            drainDeadlineMs = 0;
            return reached == members.getMembership() ? ReplicaClock.NO_DEADLINE_MS : CHECK_INTERVAL_MS;
        }
        if (drainDeadlineMs == 0) {
            drainDeadlineMs = nowMs + DRAIN_TIMEOUT_MS;
            nextAttemptMs = nowMs + RETRY_INTERVAL_MS;
        }
        int learnerIndex = members.getMembership().learnerIndex();
        if (next.streamVoterIndexes().filter(this::hasWholeLog).count() >= next.countMajority()
                && (!next.isVoter(learnerIndex) || hasWholeLog(learnerIndex))) {
            drainDeadlineMs = 0;
            takeStep(next);
        }
        return CHECK_INTERVAL_MS;
    }

    private void takeStep(Membership next) {
        if (next.isVoter(members.getLocalIndex())) {
            LOGGER.info("Proposing {}", next);
            proposed = true;
            engine.appendMembership(next);
        } else {
            // The successor removes this member, and so knows of the commit without it.
            transfer.beginTransfer(next.streamVoterIndexes()
                    .filter(index -> hasWholeLog(index) && targetIds.contains(next.getNodeId(index)))
                    .findFirst()
                    .orElse(LeadershipTransfer.ANY_MEMBER));
        }
    }

    /** Returns the first step toward the target after which a majority of the voters is available. */
    private @Nullable Membership selectStep() {
        Membership current = members.getMembership();
        boolean isTargetKnown = current.listVoterIds().stream().anyMatch(targetIds::contains);
        List<Membership> steps = isTargetKnown ? listSteps(current) : List.of();
        if (steps.isEmpty()) {
            reached = current;
        }
        int learnerIndex = current.learnerIndex();
        for (Membership next : steps) {
            boolean promotes = next.isVoter(learnerIndex);
            // During the pause, the learner trails while its last batch is on the way.
            if ((!promotes
                            || (isAvailable(learnerIndex)
                                    && (drainDeadlineMs != 0 || fetches.hasCaughtUp(learnerIndex))))
                    && next.streamVoterIndexes().filter(this::isAvailable).count() >= next.countMajority()) {
                return next;
            }
        }
        return null;
    }

    private List<Membership> listSteps(Membership current) {
        // A term is later than every version that an earlier leader or a restore has chosen.
        int version = Math.max(term, current.version() + 1);
        List<Membership> steps = new ArrayList<>();
        for (String nodeId : current.listMemberIds()) {
            if (!targetIds.contains(nodeId)) {
                steps.add(current.removeMember(version, current.nodeIds().indexOf(nodeId)));
            }
        }
        if (targetIds.contains(current.getNodeId(current.learnerIndex()))) {
            steps.add(current.promoteLearner(version));
        } else if (current.learnerIndex() == Membership.NO_LEARNER
                && members.getMemberCount() < Membership.MAX_MEMBER_COUNT) {
            targetIds.stream()
                    .filter(nodeId -> !current.nodeIds().contains(nodeId))
                    .findFirst()
                    .ifPresent(nodeId -> steps.add(current.addLearner(version, nodeId)));
        }
        return steps;
    }

    private boolean isAvailable(int memberIndex) {
        if (memberIndex == members.getLocalIndex()) {
            return !guard.isResyncing();
        }
        MessageHeader header = links.getLastHeader(memberIndex);
        return header != null
                && header.diskState() == DiskState.COMPLETE
                && (header.electable() || !members.isVoter(memberIndex))
                && links.hasRecentMessage(memberIndex);
    }

    private boolean hasWholeLog(int memberIndex) {
        long endOffset = log.endOffset().offset();
        return isAvailable(memberIndex)
                && (memberIndex == members.getLocalIndex() || fetches.getMatchOffset(memberIndex) >= endOffset);
    }
}
