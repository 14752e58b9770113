package io.bwbroker.raft.replica;

import io.bwbroker.core.api.DiskSpace;
import io.bwbroker.core.api.StateMachine;
import io.bwbroker.raft.log.DurableRaftLog;
import io.bwbroker.raft.replica.GroupMessage.Request;
import io.bwbroker.raft.storage.MetadataStore;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.apache.kafka.common.message.EndQuorumEpochRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.VoteRequestData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Replica} on Apache Kafka's Raft library. It has no thread and does no I/O of its own, and all of its work
 * happens in {@link #poll}. After an exception from {@code poll} the node must stop.
 */
public final class RaftReplica implements Replica {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftReplica.class);
    private static final long NO_OFFSET = -1;

    private final ReplicaEnvironment environment;
    private final GroupMembers members;
    private final StateMachine stateMachine;
    private final DurableRaftLog log;
    private final ReplicaClock clock;
    private final MajorityClock majorityClock;
    private final MajorityDiskSpace diskSpace;
    private final LostDiskGuard guard;
    private final RaftEngine engine;
    private final MemberLinks links;
    private final EntryApplier applier;
    private final ApplyScheduler applyScheduler;
    private final EntryProposer proposer;
    private final FetchScheduler fetches;
    private final FetchStream fetchStream;
    private final ElectionCoordinator elections;
    private final UnanimousElection unanimousElection;
    private final LeadershipTransfer transfer;
    private final MembershipChanger changer;
    private final LeaderPreference preference;
    private final UplinkMonitor uplinkMonitor;
    private final DivergenceGuard divergence;
    private final ForkDetector forks;
    private final Maintenance maintenance;
    private final StoreExporter exporter;
    private final List<Consumer<Status>> statusListeners = new ArrayList<>();
    private List<String> preferredIds = List.of();
    private Status status;
    private int lastTermWithLeader = -1;
    private long leaderChangeCount;

    /** The durable end offset while a commit or a response waits for it to grow, otherwise {@link #NO_OFFSET}. */
    private long awaitedSyncOffset = NO_OFFSET;

    /**
     * Restores {@code stateMachine} from the store and registers with the transport, which must not be connected yet.
     *
     * @throws CorruptDataException if the only member of a group has lost data
     */
    public RaftReplica(
            ReplicaEnvironment environment, ReplicaStorage storage, StateMachine stateMachine, ReplicaOptions options) {
        this.environment = environment;
        this.stateMachine = stateMachine;
        log = storage.log();
        clock = new ReplicaClock(environment.monotonicNanos());
        majorityClock = new MajorityClock(environment, clock);
        VersionedMetadata metadata = new VersionedMetadata(storage.metadata());
        members = environment.members();
        members.loadMembership(metadata);
        ElectionStore electionStore = new ElectionStore(environment, metadata, log);
        applier = new EntryApplier(storage, stateMachine, members);
        guard = new LostDiskGuard(
                environment, options, clock, metadata, electionStore, storage.rollbackEvidence(), applier);
        checkStoreAgainstLog(storage.store().getAppliedPosition().offset());

        engine = new RaftEngine(environment, options, clock, log, electionStore);
        links = new MemberLinks(environment, options, clock);
        diskSpace = new MajorityDiskSpace(environment, links);
        applyScheduler = new ApplyScheduler(options, clock, applier);
        TermHistory termHistory = new TermHistory(metadata, log);
        transfer = new LeadershipTransfer(clock, log, engine, applier, guard);
        uplinkMonitor = new UplinkMonitor(environment, clock, log, engine, links, transfer);
        UplinkTester uplinkTester = new UplinkTester(environment, clock, engine, links);
        fetches = new FetchScheduler(
                environment, options, clock, log, engine, links, applier, termHistory, uplinkMonitor);
        fetchStream = new FetchStream(log, engine, links);
        proposer = new EntryProposer(environment, options, clock, log, engine, applier, fetches, stateMachine);
        changer = new MembershipChanger(members, clock, log, engine, links, guard, fetches, proposer, transfer);
        divergence = new DivergenceGuard(metadata, log, applier);
        forks = new ForkDetector(environment, log, applier, termHistory);
        LossCounters lossCounters = new LossCounters(environment, clock, links);
        preference = new LeaderPreference(environment, clock, links);
        HealthMonitor healthMonitor =
                new HealthMonitor(environment, clock, log, engine, links, transfer, fetches, lossCounters, preference);
        HealthReporter healthReporter = new HealthReporter(
                environment,
                clock,
                log,
                engine,
                links,
                lossCounters,
                uplinkMonitor,
                () -> getStatus().ready());
        elections = new ElectionCoordinator(
                environment,
                options,
                clock,
                log,
                engine,
                links,
                guard,
                transfer,
                this::isStateUsable,
                stateMachine::getFirstLiveTerm);
        unanimousElection = new UnanimousElection(environment, engine, links, guard);
        ResyncBarriers barriers = new ResyncBarriers(log, engine);
        LogCompactor compactor = new LogCompactor(environment, options, clock, storage, applier, links, termHistory);
        exporter = new StoreExporter(environment, options, clock, storage.store(), applier, links, this::isStateUsable);
        StoreImporter importer = new StoreImporter(environment, clock, storage, applier, engine, links);
        LostLeaderDetector lostLeaderDetector = new LostLeaderDetector(environment, options, clock, engine, links);
        maintenance = new Maintenance(
                clock,
                links,
                guard,
                healthMonitor,
                healthReporter,
                uplinkTester,
                lostLeaderDetector,
                compactor,
                exporter,
                importer);

        links.setHandler(new MessageRouter(
                environment,
                clock,
                majorityClock,
                diskSpace,
                engine,
                links,
                guard,
                elections,
                unanimousElection,
                transfer,
                divergence,
                forks,
                healthMonitor,
                healthReporter,
                preference,
                uplinkMonitor,
                uplinkTester,
                lossCounters,
                termHistory,
                fetches,
                fetchStream,
                barriers,
                applyScheduler,
                proposer,
                exporter,
                importer,
                maintenance));
        applier.restoreState();
        status = new Status(
                isResyncing() ? Role.RECOVERING : Role.FOLLOWER,
                engine.getQuorum().epoch(),
                -1,
                false);
        environment.transport().setMembership(members.getMembership());
        environment.transport().setListener(links);
    }

    /** Writes the initial state of a member of a new group. A member that lacks it has lost its disk. */
    public static void initializeMetadata(MetadataStore metadata) {
        LostDiskGuard.initializeMetadata(new VersionedMetadata(metadata));
    }

    private void checkStoreAgainstLog(long storeOffset) {
        long endOffset = log.endOffset().offset();
        // A store that is behind the log's start is an interrupted import, which needs a peer but broke no promise.
        if (storeOffset > endOffset
                || (storeOffset < log.startOffset() && members.getVoterCount() == 1 && members.isLocalVoter())) {
            guard.markLost("the store is at offset=" + storeOffset + ", outside the log [" + log.startOffset() + ", "
                    + endOffset + "]");
        }
    }

    @Override
    public long poll() {
        if (links.hasEvents() || maintenance.isAwaitingCompletion() || hasAwaitedSyncFinished()) {
            return pollComponents();
        }
        if (proposer.isScheduleOutdated()) {
            long nowMs = clock.readElapsedMs();
            clock.limitDelay(nowMs + Math.max(0, proposer.scheduleEntry(nowMs)));
        }
        long remainingNanos = clock.readRemainingNanos();
        return remainingNanos > 0 ? remainingNanos : pollComponents();
    }

    /**
     * Keeps the other members from timing this one out. Another thread calls it while the state thread is too busy to
     * {@link #poll}.
     */
    public void sendKeepAlives() {
        links.sendKeepAlives();
    }

    /** Returns the least time that {@link Pacer} currently asks the state thread to leave between two reads of its sockets. */
    public long getReadIntervalNanos() {
        return proposer.getReadIntervalNanos();
    }

    /** Makes the other members stretch their timeouts, before a pause of the whole process such as a full collection. */
    public void announcePause() {
        clock.expectPause();
        links.broadcastHeartbeat();
    }

    /** Returns whether the state thread has recently stalled, as it does when it is overloaded or starved. */
    public boolean isLagging() {
        return clock.getLocalLagMs() >= ReplicaClock.LAG_UNIT_MS / 2;
    }

    /** Returns the latest delay that {@link Pacer} has chosen for an entry. */
    public int getPacingDelayMs() {
        return proposer.getPacingDelayMs();
    }

    public void setLocalDiskSpace(DiskSpace level) {
        diskSpace.setLevel(environment.localIndex(), level);
        diskSpace.sendReports();
    }

    /** Returns the best level that a majority of the members has. */
    public DiskSpace getDiskSpace() {
        return diskSpace.getLevel();
    }

    private boolean hasAwaitedSyncFinished() {
        return awaitedSyncOffset != NO_OFFSET && log.getDurableEndOffset() != awaitedSyncOffset;
    }

    private long pollComponents() {
        boolean leaderKnown =
                engine.getQuorum().isFollower() || engine.getQuorum().isLeader();
        clock.beginPoll(leaderKnown, leaderKnown ? 1 : elections.computeTimeoutFactor());
        long durableEndOffset = log.getDurableEndOffset();
        links.dispatchEvents();
        activateMembership();
        fetchStream.submitEarlyResponses();
        diskSpace.sendReports();
        unanimousElection.resignIfUnverified();
        sendRequests();
        long delayMs = elections.poll();
        fetches.submitAcknowledgements();

        proposer.updateLeadership();
        boolean readyFollower = engine.getQuorum().isFollower()
                && status.ready()
                && status.term() == engine.getQuorum().epoch();
        long committedOffset = Math.max(
                engine.getHighWatermark(), applier.getCommittedPosition().offset());
        if (applyScheduler.applyDueEntries(committedOffset, readyFollower)) {
            delayMs = 0;
        }
        activateMembership();
        proposer.updateLeadership();
        publishStatus();
        delayMs = Math.min(delayMs, uplinkMonitor.poll());
        delayMs = Math.min(delayMs, changer.poll());
        boolean draining = transfer.isInProgress() || changer.isPausingEntries();
        delayMs = Math.min(delayMs, proposer.poll(draining || uplinkMonitor.isPausingEntries()));
        delayMs = Math.min(delayMs, transfer.poll());
        delayMs = Math.min(delayMs, fetches.sendResponses(changer.isPausingEntries() || transfer.isInProgress()));

        // A resyncing member that is not excluded leads only with the votes of all others.
        if (guard.isResyncing() && proposer.isLeading() && !guard.isExcluded()) {
            guard.offerResyncOffset(applier.getPosition().offset());
        }
        guard.updateRollbackEvidence();
        if (!status.ready() && unanimousElection.isMajorityResyncing()) {
            stateMachine.onRollbackSuspected();
        }
        if (!status.ready() || guard.isResyncing()) {
            maintenance.requestRun();
        }
        delayMs = Math.min(delayMs, maintenance.poll());
        proposer.updateLeadership();
        publishStatus();
        boolean awaitingSync = fetches.hasHeldAcknowledgement(durableEndOffset)
                || (engine.getQuorum().isLeader() && engine.getHighWatermark() > durableEndOffset);
        if (awaitingSync) {
            // The listener only has to wake the state thread: the poll that follows reads the durable end offset.
            log.notifyAfterNextSync(() -> {});
        }
        awaitedSyncOffset = awaitingSync ? durableEndOffset : NO_OFFSET;
        if (engine.getChannel().hasUnsentRequest() || hasAwaitedSyncFinished()) {
            delayMs = 0;
        }
        return clock.endPoll(Math.min(delayMs, clock.toElapsedDelayMs(engine.getDelayMs())));
    }

    /** Continues under the latest membership, if that has changed. Its voters then elect a leader. */
    private void activateMembership() {
        if (!members.isOutdated()) {
            return;
        }
        Membership previous = members.getMembership();
        links.disconnectAll();
        members.activateLatest();
        Membership current = members.getMembership();
        LOGGER.info(members.isRemoved() ? "This node has been removed from {}" : "Continuing under {}", current);
        for (int index = 0; index < Membership.MAX_MEMBER_COUNT; index++) {
            if (!previous.getNodeId(index).equals(current.getNodeId(index))) {
                majorityClock.forgetMember(index);
                preference.forgetMember(index);
            }
        }
        guard.handleMembershipChange();
        engine.restartClient();
        proposer.updateLeadership();
        links.announceMembership(previous);
        setPreferredLeaders(preferredIds);
        publishStatus();
    }

    private void sendRequests() {
        engine.runDueWork();
        RequestChannel channel = engine.getChannel();
        for (var request = channel.pollUnsentRequest(); request != null; request = channel.pollUnsentRequest()) {
            int memberIndex = request.destination().id();
            if (request.data() instanceof FetchRequestData fetch) {
                FetchRequestData.FetchPartition partition = FetchMessages.getPartition(fetch);
                FetchMessages.setLastChecksum(
                        partition, log.findChecksum(partition.lastFetchedEpoch(), partition.fetchOffset()));
            } else if (request.data() instanceof EndQuorumEpochRequestData resignation) {
                transfer.nameSuccessor(resignation);
            }
            if (request.data() instanceof VoteRequestData) {
                elections.routeVoteRequest(request);
            } else if (!links.isConnected(memberIndex)) {
                channel.failRequest(memberIndex);
            } else if (!links.isReceiving(memberIndex) || !channel.repeatsSentFetch(request)) {
                // The library repeats a fetch after its request timeout, even if the response is arriving.
                channel.markSent(request);
                links.sendMessage(
                        memberIndex,
                        request.data() instanceof FetchRequestData
                                ? fetchStream.createRequest(request)
                                : new Request(request.correlationId(), request.data()));
            }
        }
    }

    private void publishStatus() {
        int leaderIndex = proposer.isLeading() ? environment.localIndex() : engine.getFollowedIndex();
        Role role = getRole();
        boolean ready = role == Role.LEADER || (role == Role.FOLLOWER && hasCaughtUpWith(leaderIndex));
        if (role == status.role()
                && engine.getQuorum().epoch() == status.term()
                && leaderIndex == status.leaderIndex()
                && ready == status.ready()) {
            return;
        }
        if (leaderIndex >= 0 && engine.getQuorum().epoch() != lastTermWithLeader) {
            lastTermWithLeader = engine.getQuorum().epoch();
            leaderChangeCount++;
            preference.recordLeader(leaderIndex);
            LOGGER.info("Member {} leads term {}", leaderIndex, lastTermWithLeader);
        }
        status = new Status(role, engine.getQuorum().epoch(), leaderIndex, ready);
        if (ready) {
            proposer.reportLeader(engine.getQuorum().epoch());
        }
        maintenance.requestRun();
        statusListeners.forEach(listener -> listener.accept(status));
    }

    private Role getRole() {
        if (proposer.isLeading()) {
            return Role.LEADER;
        }
        if (isResyncing()) {
            return Role.RECOVERING;
        }
        return engine.getQuorum().isNomineeState() || engine.getQuorum().isLeader() ? Role.CANDIDATE : Role.FOLLOWER;
    }

    private boolean isResyncing() {
        return guard.isResyncing() || !isStateUsable();
    }

    private boolean isStateUsable() {
        return applier.isStoreComplete() && !divergence.isDiverged() && !forks.isMinorityFork();
    }

    private boolean hasCaughtUpWith(int leaderIndex) {
        if (leaderIndex < 0) {
            return false;
        }
        if (status.ready() && status.term() == engine.getQuorum().epoch()) {
            return true;
        }
        MessageHeader header = links.getLastHeader(leaderIndex);
        return header != null
                && header.leading()
                && header.highWatermark() >= 0
                && applier.getPosition().offset() >= header.highWatermark();
    }

    @Override
    public Status getStatus() {
        return status;
    }

    @Override
    public void addStatusListener(Consumer<Status> listener) {
        statusListeners.add(listener);
    }

    @Override
    public Statistics getStatistics() {
        return new Statistics(
                applier.getPosition().offset(),
                log.endOffset().offset(),
                proposer.getProposedEntryCount(),
                leaderChangeCount);
    }

    @Override
    public OptionalLong getMajorityTimeMs(long referenceTimeMs) {
        return majorityClock.getMajorityTimeMs(referenceTimeMs);
    }

    @Override
    public void transferLeadership() {
        if (members.getVoterCount() > 1) {
            beginTransfer(LeadershipTransfer.ANY_MEMBER);
        }
    }

    @Override
    public void transferLeadership(int targetIndex) {
        if (targetIndex != environment.localIndex() && canLead(targetIndex)) {
            beginTransfer(targetIndex);
        }
    }

    /** Makes the first healthy voter among {@code nodeIds} the leader. Every member must be given the same list. */
    public void setPreferredLeaders(List<String> nodeIds) {
        preferredIds = List.copyOf(nodeIds);
        preference.setPreferredIndexes(nodeIds.stream()
                .map(getMembership().nodeIds()::indexOf)
                .filter(members::isVoter)
                .toList());
    }

    /**
     * Makes the group add and remove members until it consists of {@code nodeIds}, unless none of them is a voter. The list must be
     * replicated state, and be passed while the entry that changes it is applied.
     */
    public void setTargetMembers(List<String> nodeIds) {
        changer.setTarget(nodeIds);
        clock.limitDelay(clock.readElapsedMs());
    }

    @Override
    public Membership getMembership() {
        return members.getMembership();
    }

    @Override
    public boolean canRemoveMember(String nodeId) {
        return changer.canRemove(nodeId);
    }

    @Override
    public boolean canLead(int memberIndex) {
        MessageHeader header = links.getLastHeader(memberIndex);
        return memberIndex == environment.localIndex() || (header != null && header.canSucceedLeader());
    }

    @Override
    public boolean isCutOff() {
        int reachableCount = members.isLocalVoter() ? 1 : 0;
        for (int index = 0; index < members.getIndexCount(); index++) {
            if (index != environment.localIndex() && members.isVoter(index) && links.hasRecentMessage(index)) {
                if (index == engine.getQuorum().leaderIdOrSentinel()) {
                    return false;
                }
                reachableCount++;
            }
        }
        return reachableCount < environment.getMajorityCount();
    }

    private void beginTransfer(int targetIndex) {
        if (proposer.isLeading()) {
            transfer.beginTransfer(targetIndex);
            clock.limitDelay(clock.readElapsedMs());
        }
    }

    /** Syncs the log and the progress records. It does not close the storage or the transport. */
    @Override
    public void close() {
        exporter.close();
        engine.close();
        guard.flushRecords();
    }
}
