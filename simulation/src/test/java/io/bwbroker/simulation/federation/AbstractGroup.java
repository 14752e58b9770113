package io.bwbroker.simulation.federation;

import static com.google.common.base.Verify.verify;

import io.bwbroker.core.api.StateMachine.Urgency;
import io.bwbroker.core.model.store.MemoryStore;
import io.bwbroker.core.recovery.RecoveryManager;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.proto.Secret;
import io.bwbroker.simulation.federation.ReplicationGroup.Disk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * Replication reduced to the contract of {@code StateMachine}, with every freedom that the contract leaves: an election
 * keeps any prefix of the uncommitted entries, a deposed leader runs on for a while, and followers lag or are restored.
 */
public final class AbstractGroup implements ReplicationGroup {
    /** The committed state at one moment: a backup, or a copy of every disk. */
    public record Snapshot(int entryCount, int term) {}

    private static final long MIN_ENTRY_INTERVAL_US = 500;
    private static final long DEFERRED_ENTRY_DELAY_US = 25_000;

    private final SimulatedDomain domain;
    private final Federation federation;
    private final Scheduler scheduler;
    private final List<byte[]> log = new ArrayList<>();
    private final Deque<byte[]> uncommittedEntries = new ArrayDeque<>();
    private final int[] appliedCountsAtCrash;
    private SimulatedNode leader;
    private int term;
    private long nextProposalUs = Long.MAX_VALUE;
    private int replicatedCount;
    private boolean electionScheduled;
    private boolean commitsBlocked;

    public AbstractGroup(SimulatedDomain domain) {
        this.domain = domain;
        this.federation = domain.getFederation();
        this.scheduler = federation.getScheduler();
        this.appliedCountsAtCrash = new int[domain.getNodeCount()];
    }

    @Override
    public void start() {
        for (int i = 0; i < domain.getNodeCount(); i++) {
            domain.startNode(i, new MemoryStore()).restore();
        }
        scheduler.schedule(0, () -> electLeader(0));
    }

    /** While {@code blocked}, the leader appends entries but none commits. */
    public void setCommitsBlocked(boolean blocked) {
        markCommitsBlocked(blocked);
        commitReplicatedEntries();
    }

    /**
     * Elects another node at once. The deposed leader is not told.
     *
     * @param survivingCount how many of the uncommitted entries commit
     */
    public void electLeader(int survivingCount) {
        for (int i = 0; i < survivingCount; i++) {
            log.add(uncommittedEntries.remove());
        }
        uncommittedEntries.clear();
        replicatedCount = 0;
        nextProposalUs = Long.MAX_VALUE;
        markCommitsBlocked(false);
        if (term > 0) {
            federation.getFaults().recordFault(domain.getId());
        }
        List<SimulatedNode> candidates = new ArrayList<>(listReachableNodes());
        if (candidates.size() > 1) {
            candidates.remove(leader);
        }
        SimulatedNode elected = scheduler.drawElement(candidates);
        leader = null;
        term++;
        elected.execute(() -> {
            catchUp(elected);
            leader = elected;
            elected.onLeadershipGained(term);
            reportLeader();
        });
    }

    public Snapshot createSnapshot() {
        return new Snapshot(domain.getCommittedLog().getSize(), term);
    }

    /** Returns the disks of all nodes, which are down, to {@code snapshot}. The domain then repeats its later terms. */
    public void rollBack(Snapshot snapshot) {
        verify(domain.listNodes().isEmpty(), "%s has running nodes", domain.getId());
        log.subList(snapshot.entryCount(), log.size()).clear();
        domain.getCommittedLog().truncate(snapshot.entryCount());
        uncommittedEntries.clear();
        replicatedCount = 0;
        Arrays.fill(appliedCountsAtCrash, snapshot.entryCount());
        term = snapshot.term();
    }

    public List<byte[]> listEntriesAfter(Snapshot snapshot) {
        return List.copyOf(log.subList(snapshot.entryCount(), log.size()));
    }

    /** After {@link #rollBack}, makes the disks those of the history that continued with {@code entries}. */
    public void appendEntries(List<byte[]> entries) {
        log.addAll(entries);
    }

    /** As {@link #rollBack}, but as {@code carrier restore} does it: the state is suspended, and no term repeats. */
    public void restore(Snapshot snapshot, boolean awaitsOperator) {
        rollBack(new Snapshot(snapshot.entryCount(), term));
        log.add(DomainState.serializeEntry(RecoveryManager.createRestoreRecord(awaitsOperator)));
    }

    /** After {@link #restore} of {@code snapshot}, adds the {@code secrets} of the carrier's directory. */
    public void addRestoredSecrets(Snapshot snapshot, List<Secret> secrets) {
        RecoveryManager.createSecretRecords(loadState(snapshot), secrets, domain.getMajorityTimeMs())
                .forEach(record -> log.add(DomainState.serializeEntry(record)));
    }

    /** Returns what a backup of {@code snapshot} contains. */
    public DomainState loadState(Snapshot snapshot) {
        DomainState state = DomainState.loadWithoutCalendars(domain.getId(), new MemoryStore());
        log.subList(0, snapshot.entryCount()).forEach(state::applyDurableEntry);
        return state;
    }

    @Override
    public void poll(SimulatedNode node) {
        Urgency urgency = node.isLeader() ? node.getUrgency() : Urgency.NONE;
        if (urgency != Urgency.NONE && node != leader) {
            node.pollEntry();
        } else if (urgency != Urgency.NONE) {
            long delayUs = urgency == Urgency.AWAITED ? MIN_ENTRY_INTERVAL_US : DEFERRED_ENTRY_DELAY_US;
            long dueUs = scheduler.getTimeUs() + delayUs;
            if (dueUs < nextProposalUs) {
                nextProposalUs = dueUs;
                node.schedule(delayUs, () -> proposeEntry(node, dueUs));
            }
        }
    }

    @Override
    public void crash(int nodeIndex) {
        appliedCountsAtCrash[nodeIndex] = domain.getNode(nodeIndex).getAppliedCount();
        domain.stopNode(nodeIndex);
        onReachabilityChanged(nodeIndex);
    }

    @Override
    public void restart(int nodeIndex, Disk disk) {
        int appliedCount = disk == Disk.EMPTY ? 0 : scheduler.getRandom().nextInt(appliedCountsAtCrash[nodeIndex] + 1);
        MemoryStore store = new MemoryStore();
        domain.getCommittedLog().copyWrites(0, appliedCount, store);
        domain.startNode(nodeIndex, store).restore();
        onReachabilityChanged(nodeIndex);
    }

    @Override
    public void onReachabilityChanged(int nodeIndex) {
        if (!hasWorkingLeader() && !electionScheduled) {
            electionScheduled = true;
            scheduler.schedule(scheduler.drawDurationUs(1_000, 600_000), this::finishElection);
        }
        commitReplicatedEntries();
        scheduleCatchUp();
    }

    private void markCommitsBlocked(boolean blocked) {
        if (commitsBlocked != blocked) {
            federation.getFaults().recordChange(blocked, domain.getId());
        }
        commitsBlocked = blocked;
    }

    private void finishElection() {
        electionScheduled = false;
        if (hasQuorum() && !hasWorkingLeader()) {
            electLeader(scheduler.getRandom().nextInt(uncommittedEntries.size() + 1));
            scheduleCatchUp();
        }
    }

    private void proposeEntry(SimulatedNode node, long dueUs) {
        if (node != leader || dueUs != nextProposalUs) {
            return;
        }
        nextProposalUs = Long.MAX_VALUE;
        if (node.getUrgency() == Urgency.NONE) {
            return;
        }
        uncommittedEntries.add(node.pollEntry());
        int entryTerm = term;
        Conditions conditions = federation.getConditions();
        scheduler.schedule(conditions.addJitter(conditions.replicationRoundUs(), scheduler), () -> {
            if (term == entryTerm) {
                replicatedCount++;
                commitReplicatedEntries();
            }
        });
    }

    private void commitReplicatedEntries() {
        if (replicatedCount == 0 || commitsBlocked || !hasWorkingLeader()) {
            return;
        }
        for (; replicatedCount > 0; replicatedCount--) {
            log.add(uncommittedEntries.remove());
        }
        SimulatedNode node = leader;
        node.execute(() -> catchUp(node));
        if (domain.getNodeCount() > 1) {
            scheduler.schedule(scheduler.drawDurationUs(100, 100_000), this::updateFollowers);
        }
    }

    private void scheduleCatchUp() {
        scheduler.schedule(scheduler.drawDurationUs(1_000, 500_000), this::updateFollowers);
    }

    private void reportLeader() {
        if (hasWorkingLeader()) {
            listReachableNodes().forEach(node -> node.onLeaderObserved(term));
        }
    }

    private void updateFollowers() {
        reportLeader();
        for (SimulatedNode node : listReachableNodes()) {
            boolean ignoresElection = node.isLeader() && federation.isScripted();
            if (node != leader && !ignoresElection && (node.isLeader() || node.getAppliedCount() < log.size())) {
                node.execute(() -> catchUp(node));
            }
        }
    }

    private void catchUp(SimulatedNode node) {
        if (node != leader && node.isLeader()) {
            node.onLeadershipLost();
        }
        CommittedLog committedLog = domain.getCommittedLog();
        if (node != leader && committedLog.getSize() > node.getAppliedCount() + 3 && scheduler.drawBoolean(0.1)) {
            committedLog.copyWrites(node.getAppliedCount(), committedLog.getSize(), node.getDiskStore());
            node.restore();
        }
        while (node.getAppliedCount() < log.size()) {
            node.applyEntry(log.get(node.getAppliedCount()));
        }
    }

    private boolean hasWorkingLeader() {
        return hasQuorum() && listReachableNodes().contains(leader);
    }

    private boolean hasQuorum() {
        return listReachableNodes().size() > domain.getNodeCount() / 2;
    }

    private List<SimulatedNode> listReachableNodes() {
        return domain.listNodes().stream()
                .filter(node -> !node.isPaused() && !domain.isIsolated(node.getIndex()))
                .toList();
    }
}
