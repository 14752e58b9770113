package io.bwbroker.node.replication;

import io.bwbroker.core.StateMachine;
import io.bwbroker.node.replication.GroupMessage.ChunkRefusal;
import io.bwbroker.node.replication.GroupMessage.ChunkRequest;
import io.bwbroker.node.replication.GroupMessage.ChunkResponse;
import io.bwbroker.node.replication.GroupMessage.Heartbeat;
import io.bwbroker.node.replication.GroupMessage.Request;
import io.bwbroker.node.replication.GroupMessage.Response;
import io.bwbroker.node.storage.MetadataStore;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.VoteRequestData;
import org.apache.kafka.common.message.VoteResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.raft.QuorumState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Replica} on Apache Kafka's Raft library. It has no thread and does no I/O of its own, and all of its work
 * happens in {@link #poll}. After an exception from {@code poll} the node must stop.
 */
public final class RaftReplica implements Replica {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftReplica.class);

    private final ReplicaEnvironment environment;
    private final DurableRaftLog log;
    private final ReplicaClock clock;
    private final MajorityClock majorityClock;
    private final LostDiskGuard guard;
    private final RaftEngine engine;
    private final QuorumState quorum;
    private final MemberLinks links;
    private final EntryApplier applier;
    private final EntryProposer proposer;
    private final FetchScheduler fetches;
    private final ElectionCoordinator elections;
    private final RecoveryBarriers barriers;
    private final LogCompactor compactor;
    private final StoreExporter exporter;
    private final StoreImporter importer;
    private final List<Consumer<Status>> statusListeners = new ArrayList<>();
    private Status status;
    private int lastTermWithLeader = -1;
    private long leaderChangeCount;

    /**
     * Restores {@code stateMachine} from the store and registers with the transport, which must not be connected yet.
     *
     * @throws CorruptDataException if the only member of a group has lost data
     */
    public RaftReplica(
            ReplicaEnvironment environment, ReplicaStorage storage, StateMachine stateMachine, ReplicaOptions options) {
        this.environment = environment;
        log = storage.log();
        clock = new ReplicaClock(environment.monotonicNanos());
        majorityClock = new MajorityClock(environment, clock);
        VersionedMetadata metadata = new VersionedMetadata(storage.metadata());
        ElectionStore electionStore = new ElectionStore(environment, metadata, log);
        guard = new LostDiskGuard(environment, options, clock, metadata, electionStore);
        checkStoreAgainstLog(storage.store().getAppliedPosition().offset());

        engine = new RaftEngine(environment, options, clock, log, electionStore);
        quorum = engine.getQuorum();
        links = new MemberLinks(environment, options, clock, new MessageRouter());
        applier = new EntryApplier(storage, stateMachine);
        proposer = new EntryProposer(options, clock, log, engine, applier, stateMachine);
        fetches = new FetchScheduler(environment, options, clock, log, engine, links);
        elections = new ElectionCoordinator(
                environment, options, clock, log, engine, links, guard, applier::isStoreComplete);
        barriers = new RecoveryBarriers(environment.memberCount(), log, engine);
        compactor = new LogCompactor(options, clock, storage, applier);
        exporter = new StoreExporter(environment, options, clock, storage.store(), applier, links);
        importer = new StoreImporter(environment, clock, storage, applier, engine, links);

        applier.restoreState();
        status = new Status(isRecovering() ? Role.RECOVERING : Role.FOLLOWER, quorum.epoch(), -1, false);
        // The call only has to wake the state thread: the poll that follows reads the durable end offset.
        log.setDurabilityListener(() -> {});
        environment.transport().setListener(links);
    }

    /** Writes the initial state of a member of a new group. A member that lacks it has lost its disk. */
    public static void initializeMetadata(MetadataStore metadata) {
        LostDiskGuard.initializeMetadata(new VersionedMetadata(metadata));
    }

    private void checkStoreAgainstLog(long storeOffset) {
        long endOffset = log.endOffset().offset();
        // A store that is behind the log's start is an interrupted import, which needs a peer but broke no promise.
        if (storeOffset > endOffset || (storeOffset < log.startOffset() && environment.memberCount() == 1)) {
            guard.beginRecovery("the store is at offset=" + storeOffset + ", outside the log [" + log.startOffset()
                    + ", " + endOffset + "]");
        }
    }

    @Override
    public long poll() {
        clock.beginPoll();
        links.dispatchEvents();
        sendRequests();
        long delayMs = elections.poll();
        fetches.submitAcknowledgements();

        proposer.updateLeadership();
        if (applier.applySlice(engine.getHighWatermark())) {
            delayMs = 0;
        }
        proposer.updateLeadership();
        publishStatus();
        delayMs = Math.min(delayMs, proposer.poll());
        delayMs = Math.min(delayMs, fetches.sendResponses(proposer.isTransferring()));

        compactor.poll();
        delayMs = Math.min(delayMs, exporter.poll());
        delayMs = Math.min(delayMs, importer.poll());
        if (proposer.isLeading() && !guard.excludesRecoveringMembers()) {
            guard.offerRecoveryOffset(applier.getPosition().offset());
        }
        delayMs = Math.min(delayMs, guard.poll(applier.getPosition().offset()));
        delayMs = Math.min(delayMs, links.poll());
        proposer.updateLeadership();
        publishStatus();
        return clock.endPoll(engine.getChannel().hasUnsentRequest() ? 0 : Math.min(delayMs, engine.getDelayMs()));
    }

    private void sendRequests() {
        engine.runDueWork();
        RequestChannel channel = engine.getChannel();
        for (var request = channel.pollUnsentRequest(); request != null; request = channel.pollUnsentRequest()) {
            int memberIndex = request.destination().id();
            if (request.data() instanceof VoteRequestData) {
                elections.routeVoteRequest(request);
            } else if (links.isConnected(memberIndex)) {
                links.sendMessage(memberIndex, new Request(request.correlationId(), request.data()));
            } else {
                channel.failRequest(memberIndex);
            }
        }
    }

    private void publishStatus() {
        int leaderIndex = proposer.isLeading() ? environment.localIndex() : engine.getFollowedIndex();
        Role role = getRole();
        boolean ready = role == Role.LEADER || (role == Role.FOLLOWER && hasCaughtUpWith(leaderIndex));
        if (role == status.role()
                && quorum.epoch() == status.term()
                && leaderIndex == status.leaderIndex()
                && ready == status.ready()) {
            return;
        }
        if (leaderIndex >= 0 && quorum.epoch() != lastTermWithLeader) {
            lastTermWithLeader = quorum.epoch();
            leaderChangeCount++;
            LOGGER.info("Member {} leads term {}", leaderIndex, lastTermWithLeader);
        }
        status = new Status(role, quorum.epoch(), leaderIndex, ready);
        statusListeners.forEach(listener -> listener.accept(status));
    }

    private Role getRole() {
        if (proposer.isLeading()) {
            return Role.LEADER;
        }
        if (isRecovering()) {
            return Role.RECOVERING;
        }
        return quorum.isNomineeState() || quorum.isLeader() ? Role.CANDIDATE : Role.FOLLOWER;
    }

    private boolean isRecovering() {
        return guard.isRecovering() || !applier.isStoreComplete();
    }

    private boolean hasCaughtUpWith(int leaderIndex) {
        if (leaderIndex < 0) {
            return false;
        }
        if (status.ready() && status.term() == quorum.epoch()) {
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
    public OptionalLong getMajorityTimeMs() {
        return majorityClock.getMajorityTimeMs();
    }

    @Override
    public void transferLeadership() {
        if (environment.memberCount() > 1) {
            proposer.beginTransfer();
        }
    }

    /** Syncs the log and the progress records. It does not close the storage or the transport. */
    @Override
    public void close() {
        exporter.close();
        engine.close();
        guard.flushRecords();
    }

    /** Checks each message's header, and then passes the message to the component that handles it. */
    private final class MessageRouter implements MemberLinks.Handler {
        @Override
        public MessageHeader createHeader(int receiverIndex) {
            return new MessageHeader(
                    quorum.epoch(),
                    quorum.leaderIdOrSentinel(),
                    quorum.isLeader(),
                    guard.isRecovering(),
                    elections.isElectable(),
                    environment.wallClockMs().getAsLong(),
                    engine.getHighWatermark(),
                    barriers.getRecoveryOffset(receiverIndex),
                    guard.getRecords());
        }

        @Override
        public void handleMessage(int senderIndex, MessageHeader header, GroupMessage message) {
            boolean senderDiskLost =
                    header.diskLost() || header.records().get(senderIndex).isBehind(guard.getRecord(senderIndex));
            guard.mergeRecords(senderIndex, header.records());
            guard.offerRecoveryOffset(header.recoveryOffset());
            majorityClock.recordTime(senderIndex, header.wallClockMs());
            elections.handleHeader(senderIndex, header);
            switch (message) {
                case Heartbeat heartbeat -> {}
                case Request request -> handleRequest(senderIndex, request, senderDiskLost);
                case Response response -> handleResponse(senderIndex, header, response);
                case ChunkRequest request -> exporter.handleRequest(senderIndex, request);
                case ChunkResponse chunk -> importer.handleChunk(senderIndex, chunk);
                case ChunkRefusal refusal -> importer.handleRefusal(senderIndex, refusal);
            }
        }

        @Override
        public void handleDisconnect(int memberIndex) {
            engine.getChannel().failRequest(memberIndex);
            fetches.handleDisconnect(memberIndex);
            elections.handleDisconnect(memberIndex);
            barriers.clearBarrier(memberIndex);
            exporter.cancelExports(memberIndex);
            importer.handleSourceFailure(memberIndex);
            guard.expediteWrite();
        }

        private void handleRequest(int senderIndex, Request request, boolean senderDiskLost) {
            if (request.data() instanceof FetchRequestData) {
                fetches.addFetch(senderIndex, request, !(senderDiskLost && guard.excludesRecoveringMembers()));
                if (senderDiskLost) {
                    barriers.requireBarrier(senderIndex);
                } else {
                    barriers.clearBarrier(senderIndex);
                }
            } else if (request.data() instanceof VoteRequestData) {
                elections.handleVoteRequest(senderIndex, request, senderDiskLost);
            } else {
                links.sendMessage(
                        senderIndex, new Response(request.correlationId(), engine.handleRequest(request.data())));
            }
        }

        private void handleResponse(int senderIndex, MessageHeader header, Response response) {
            ApiMessage data = response.data();
            if (data instanceof VoteResponseData && !elections.acceptsVoteResponse()) {
                data = RequestChannel.createUnavailableResponse(data);
            } else if (namesForgottenLeadership(header)
                    && data instanceof VoteResponseData vote
                    && quorum.isProspective()) {
                // In a group of two, the pre-vote must still count: this member may be the only one that can win.
                vote.topics().forEach(topic -> topic.partitions().getFirst().setLeaderId(-1));
            } else if (namesForgottenLeadership(header)) {
                data = RequestChannel.createUnavailableResponse(data);
            } else if (data instanceof FetchResponseData fetchResponse && causesTruncation(fetchResponse)) {
                guard.saveGuardState();
            }
            engine.getChannel().completeRequest(senderIndex, response.correlationId(), data);
            engine.runDueWork();
        }

        /** The library throws when it hears that it leads a term that its disk has lost. */
        private boolean namesForgottenLeadership(MessageHeader header) {
            int localIndex = environment.localIndex();
            return header.leaderIndex() == localIndex
                    && (header.term() > quorum.epoch()
                            || (header.term() == quorum.epoch() && quorum.leaderIdOrSentinel() != localIndex));
        }

        private static boolean causesTruncation(FetchResponseData response) {
            if (response.responses().isEmpty()) {
                return false;
            }
            FetchResponseData.PartitionData partition = FetchScheduler.getPartition(response);
            return partition.divergingEpoch().epoch() >= 0
                    || partition.snapshotId().epoch() >= 0;
        }
    }
}
