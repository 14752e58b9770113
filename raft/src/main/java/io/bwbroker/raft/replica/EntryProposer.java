package io.bwbroker.raft.replica;

import io.bwbroker.core.api.StateMachine;
import io.bwbroker.raft.log.DurableRaftLog;
import org.apache.kafka.raft.QuorumState;

/** Tells the state machine when it has leadership, and paces its entries. */
final class EntryProposer {
    private static final int NOT_LEADING = -1;
    private static final long NO_ROUND = -1;
    private static final int AVERAGED_ROUND_COUNT = 32;

    /** A full entry gains nothing by waiting for the one in flight. Together they still fit in the log's cache. */
    private static final int EXTRA_FULL_ENTRY_COUNT = 2;

    /** Limits the entries that the distance adds, so that they too stay in the log's cache. */
    private static final int MAX_TRANSIT_BYTES = 512 << 10;

    private final ReplicaEnvironment environment;
    private final ReplicaOptions options;
    private final ReplicaClock clock;
    private final DurableRaftLog log;
    private final RaftEngine engine;
    private final EntryApplier applier;
    private final FetchScheduler fetches;
    private final StateMachine stateMachine;

    private int leadingTerm = NOT_LEADING;

    /** What the state machine had reported when {@link #proposalTimeMs} was computed. */
    private StateMachine.Urgency scheduledUrgency = StateMachine.Urgency.NONE;

    private long scheduledDeadlineMs = StateMachine.NO_DEADLINE;

    /** No deadline moves the proposal before this time. */
    private long earliestTimeMs;

    private long proposalTimeMs = Long.MAX_VALUE;

    private long lastProposalMs;

    /** When the entry that ends at {@code roundEndOffset} was proposed, until it is applied. */
    private long roundStartMs = NO_ROUND;

    private long roundEndOffset;

    /** A moving average of the time from an entry's proposal until it is applied. */
    private double roundMs;

    private int budgetMs;
    private int pacingDelayMs;
    private long readIntervalNanos;
    private long proposedEntryCount;

    EntryProposer(
            ReplicaEnvironment environment,
            ReplicaOptions options,
            ReplicaClock clock,
            DurableRaftLog log,
            RaftEngine engine,
            EntryApplier applier,
            FetchScheduler fetches,
            StateMachine stateMachine) {
        this.environment = environment;
        this.options = options;
        this.clock = clock;
        this.log = log;
        this.engine = engine;
        this.applier = applier;
        this.fetches = fetches;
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
            roundStartMs = NO_ROUND;
            clearSchedule();
            applier.clearProposals();
            stateMachine.onLeadershipLost();
        }
        if (!isLeading() && quorum.isLeader() && applier.getPosition().term() == quorum.epoch()) {
            leadingTerm = quorum.epoch();
            stateMachine.onLeadershipGained(leadingTerm);
        }
    }

    /** Returns whether the unproposed records may be due earlier than {@link #scheduleEntry} has last returned. */
    boolean isScheduleOutdated() {
        return stateMachine.getUrgency() != scheduledUrgency
                || stateMachine.getDeadlineMs(budgetMs) < scheduledDeadlineMs;
    }

    /** Returns the delay from {@code nowMs} until an entry is due. */
    long scheduleEntry(long nowMs) {
        StateMachine.Urgency urgency = stateMachine.getUrgency();
        if (!isLeading() || urgency == StateMachine.Urgency.NONE) {
            clearSchedule();
            return ReplicaClock.NO_DEADLINE_MS;
        }
        if (urgency != scheduledUrgency) {
            scheduledUrgency = urgency;
            pacingDelayMs =
                    Pacer.computeEntryDelayMs(environment.processorLoadPercent().getAsInt(), options);
            budgetMs = Pacer.computeBudgetMs(pacingDelayMs, roundMs);
            earliestTimeMs = nowMs + Pacer.computeMinDelayMs(pacingDelayMs, options);
            int delayMs = switch (urgency) {
                case NONE, DEFERRED -> options.deferredEntryDelayMs();
                case AWAITED -> pacingDelayMs;
                case FULL -> 0;
            };
            readIntervalNanos =
                    urgency == StateMachine.Urgency.DEFERRED ? 0 : Pacer.computeReadIntervalNanos(pacingDelayMs);
            proposalTimeMs = Math.min(proposalTimeMs, nowMs + delayMs);
        }
        long deadlineMs = stateMachine.getDeadlineMs(budgetMs);
        if (deadlineMs < scheduledDeadlineMs) {
            scheduledDeadlineMs = deadlineMs;
            long remainingMs = deadlineMs - environment.wallClockMs().getAsLong();
            proposalTimeMs = Math.min(proposalTimeMs, Math.max(earliestTimeMs, clock.readElapsedMs() + remainingMs));
        }
        int maxInFlightCount =
                options.maxInFlightEntries() + (urgency == StateMachine.Urgency.FULL ? EXTRA_FULL_ENTRY_COUNT : 0);
        long inFlightCount = log.endOffset().offset() - applier.getPosition().offset();
        if (inFlightCount < maxInFlightCount) {
            return proposalTimeMs - nowMs;
        }
        int roundTripMs = fetches.getPipeliningRoundTripMs();
        if (inFlightCount >= options.maxInFlightEntries() + Pacer.computeTransitEntryCount(roundTripMs)
                || applier.getProposedBytes() >= MAX_TRANSIT_BYTES) {
            return ReplicaClock.NO_DEADLINE_MS;
        }
        return Math.max(proposalTimeMs, lastProposalMs + Pacer.computeEntrySpacingMs(roundTripMs)) - nowMs;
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
        scheduledDeadlineMs = StateMachine.NO_DEADLINE;
        proposalTimeMs = Long.MAX_VALUE;
    }

    /** Proposes an entry if one is due, unless {@code paused}. Returns the delay until the next may be. */
    long poll(boolean paused) {
        if (!isLeading() || paused) {
            return ReplicaClock.NO_DEADLINE_MS;
        }
        long nowMs = clock.getElapsedMs();
        if (roundStartMs != NO_ROUND && applier.getPosition().offset() >= roundEndOffset) {
            int maxRoundMs = pacingDelayMs + fetches.getPipeliningRoundTripMs();
            roundMs += (Math.min(nowMs - roundStartMs, maxRoundMs) - roundMs) / AVERAGED_ROUND_COUNT;
            roundStartMs = NO_ROUND;
        }
        long delayMs = scheduleEntry(nowMs);
        if (delayMs > 0) {
            return delayMs;
        }
        clearSchedule();
        proposedEntryCount++;
        lastProposalMs = nowMs;
        if (roundStartMs == NO_ROUND) {
            roundStartMs = nowMs;
            roundEndOffset = log.endOffset().offset() + 1;
        }
        byte[] entry = stateMachine.pollEntry();
        applier.addProposal(leadingTerm, entry);
        engine.appendRecord(entry);
        return scheduleEntry(nowMs);
    }
}
