package io.bwbroker.raft.replica;

import io.bwbroker.core.api.StateMachine;
import io.bwbroker.raft.log.DurableRaftLog;
import java.util.function.IntSupplier;
import org.apache.kafka.raft.QuorumState;

/** Tells the state machine when it has leadership, and paces its entries. */
final class EntryProposer {
    private static final int NOT_LEADING = -1;

    /** A full entry gains nothing by waiting for the one in flight. Together they still fit in the log's cache. */
    private static final int EXTRA_FULL_ENTRY_COUNT = 2;

    private final IntSupplier processorLoadPercent;
    private final ReplicaOptions options;
    private final ReplicaClock clock;
    private final DurableRaftLog log;
    private final RaftEngine engine;
    private final EntryApplier applier;
    private final StateMachine stateMachine;

    private int leadingTerm = NOT_LEADING;

    /** The highest urgency of the unproposed records, and when they are due. */
    private StateMachine.Urgency scheduledUrgency = StateMachine.Urgency.NONE;

    private long proposalTimeMs = Long.MAX_VALUE;

    private int pacingDelayMs;
    private long readIntervalNanos;
    private long proposedEntryCount;

    EntryProposer(
            IntSupplier processorLoadPercent,
            ReplicaOptions options,
            ReplicaClock clock,
            DurableRaftLog log,
            RaftEngine engine,
            EntryApplier applier,
            StateMachine stateMachine) {
        this.processorLoadPercent = processorLoadPercent;
        this.options = options;
        this.clock = clock;
        this.log = log;
        this.engine = engine;
        this.applier = applier;
        this.stateMachine = stateMachine;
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
            clearSchedule();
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
            clearSchedule();
            return ReplicaClock.NO_DEADLINE_MS;
        }
        if (urgency != scheduledUrgency) {
            scheduledUrgency = urgency;
            pacingDelayMs = Pacer.computeEntryDelayMs(processorLoadPercent.getAsInt(), options);
            int delayMs = switch (urgency) {
                case NONE, DEFERRED -> options.deferredEntryDelayMs();
                case AWAITED -> pacingDelayMs;
                case FULL -> 0;
            };
            readIntervalNanos =
                    urgency == StateMachine.Urgency.DEFERRED ? 0 : Pacer.computeReadIntervalNanos(pacingDelayMs);
            proposalTimeMs = Math.min(proposalTimeMs, nowMs + delayMs);
        }
        int maxInFlightCount =
                options.maxInFlightEntries() + (urgency == StateMachine.Urgency.FULL ? EXTRA_FULL_ENTRY_COUNT : 0);
        if (log.endOffset().offset() - applier.getPosition().offset() >= maxInFlightCount) {
            return ReplicaClock.NO_DEADLINE_MS;
        }
        return proposalTimeMs - nowMs;
    }

    int getPacingDelayMs() {
        return pacingDelayMs;
    }

    long getReadIntervalNanos() {
        return readIntervalNanos;
    }

    private void clearSchedule() {
        readIntervalNanos = 0;
        scheduledUrgency = StateMachine.Urgency.NONE;
        proposalTimeMs = Long.MAX_VALUE;
    }

    /** Proposes an entry if one is due, unless {@code paused}. Returns the delay until the next may be. */
    long poll(boolean paused) {
        if (!isLeading() || paused) {
            return ReplicaClock.NO_DEADLINE_MS;
        }
        long nowMs = clock.getElapsedMs();
        long delayMs = scheduleEntry(nowMs);
        if (delayMs > 0) {
            return delayMs;
        }
        clearSchedule();
        proposedEntryCount++;
        byte[] entry = stateMachine.pollEntry();
        applier.addProposal(leadingTerm, entry);
        engine.appendRecord(entry);
        return scheduleEntry(nowMs);
    }
}
