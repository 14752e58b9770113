package io.bwbroker.raft.replica;

import io.bwbroker.core.api.StateMachine;
import io.bwbroker.raft.log.DurableRaftLog;
import org.apache.kafka.raft.QuorumState;

/** Tells the state machine when it has leadership, and paces its entries. */
final class EntryProposer {
    private static final int NOT_LEADING = -1;

    private final ReplicaOptions options;
    private final ReplicaClock clock;
    private final DurableRaftLog log;
    private final RaftEngine engine;
    private final EntryApplier applier;
    private final StateMachine stateMachine;
    private final Pacer pacer;
    private int leadingTerm = NOT_LEADING;

    /** Since when the state machine has had unproposed records, or 0. */
    private long deferredSinceMs;

    private long proposedEntryCount;

    EntryProposer(
            ReplicaOptions options,
            ReplicaClock clock,
            DurableRaftLog log,
            RaftEngine engine,
            EntryApplier applier,
            StateMachine stateMachine) {
        this.options = options;
        this.clock = clock;
        this.log = log;
        this.engine = engine;
        this.applier = applier;
        this.stateMachine = stateMachine;
        pacer = new Pacer(options);
    }

    boolean isLeading() {
        return leadingTerm != NOT_LEADING;
    }

    long getProposedEntryCount() {
        return proposedEntryCount;
    }

    void reportLeader(int term) {
        stateMachine.onLeaderObserved(term);
    }

    /** Reports a change of leadership to the state machine. Call it before and after entries are applied. */
    void updateLeadership() {
        QuorumState quorum = engine.getQuorum();
        if (isLeading() && (!quorum.isLeader() || quorum.epoch() != leadingTerm)) {
            leadingTerm = NOT_LEADING;
            deferredSinceMs = 0;
            applier.clearProposals();
            stateMachine.onLeadershipLost();
        }
        if (!isLeading() && quorum.isLeader() && applier.getPosition().term() == quorum.epoch()) {
            leadingTerm = quorum.epoch();
            stateMachine.onLeadershipGained(leadingTerm);
        }
    }

    /** Returns the delay from {@code nowMs} until an entry is due. Call it whenever the urgency has changed. */
    long scheduleEntry(long nowMs) {
        StateMachine.Urgency urgency = stateMachine.getUrgency();
        if (!isLeading() || urgency == StateMachine.Urgency.NONE) {
            deferredSinceMs = 0;
            return ReplicaClock.NO_DEADLINE_MS;
        }
        if (deferredSinceMs == 0) {
            deferredSinceMs = nowMs;
        }
        if (log.endOffset().offset() - applier.getPosition().offset() >= options.maxInFlightEntries()) {
            return ReplicaClock.NO_DEADLINE_MS;
        }
        long proposalTimeMs = pacer.getNextProposalMs();
        if (urgency == StateMachine.Urgency.DEFERRED) {
            proposalTimeMs = Math.max(proposalTimeMs, deferredSinceMs + options.deferredEntryDelayMs());
        }
        return proposalTimeMs - nowMs;
    }

    /** Proposes an entry if one is due and no {@code transferInProgress}. Returns the delay until the next may be. */
    long poll(boolean transferInProgress) {
        if (!isLeading() || transferInProgress) {
            return ReplicaClock.NO_DEADLINE_MS;
        }
        long nowMs = clock.getElapsedMs();
        long delayMs = scheduleEntry(nowMs);
        if (delayMs > 0) {
            return delayMs;
        }
        pacer.recordProposal(nowMs, log.getSyncTimer().getMeanStartDelayNanos());
        deferredSinceMs = 0;
        proposedEntryCount++;
        byte[] entry = stateMachine.pollEntry();
        applier.addProposal(leadingTerm, entry);
        engine.appendRecord(entry);
        return scheduleEntry(nowMs);
    }
}
