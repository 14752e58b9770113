package io.bwbroker.raft.replica;

import io.bwbroker.raft.log.DurableRaftLog;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.raft.FollowerState;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.LeaderState;
import org.apache.kafka.raft.LogOffsetMetadata;
import org.apache.kafka.raft.QuorumState;
import org.apache.kafka.raft.RaftRequest;
import org.apache.kafka.raft.RaftResponse;
import org.apache.kafka.raft.ReplicaKey;

/**
 * Drives the library's client synchronously. No listener is registered with it: {@link EntryApplier} reads committed
 * records from the log, which avoids KAFKA-21234, and the role comes from the quorum state, which shows a resignation.
 *
 * <p>A message that only continues the current term's log goes to the library's leader or follower state, without a poll of its
 * client. See journal/decisions/entry-cost.md.
 */
final class RaftEngine {
    private final ReplicaClock clock;
    private final DurableRaftLog log;
    private final RequestChannel channel = new RequestChannel();
    private final EntrySerde serde = new EntrySerde();
    private final Function<InlineMessageQueue, KafkaRaftClient<byte[]>> clientFactory;
    private InlineMessageQueue queue = new InlineMessageQueue();
    private KafkaRaftClient<byte[]> client;
    private QuorumState quorum;
    private final long fetchTimeoutMs;
    private long deadlineMs;
    private int appendedEntryBytes;

    RaftEngine(
            ReplicaEnvironment environment,
            ReplicaOptions options,
            ReplicaClock clock,
            DurableRaftLog log,
            ElectionStore electionStore) {
        this.clock = clock;
        this.log = log;
        fetchTimeoutMs = options.fetchTimeoutMs();
        clientFactory = clientQueue -> RaftClientFactory.createClient(
                environment, options, clock, log, electionStore, channel, clientQueue, serde, () -> appendedEntryBytes);
        client = clientFactory.apply(queue);
        quorum = RaftClientFactory.getQuorumState(client);
    }

    /** Replaces the client, whose voter set is static, with one for the current membership. A voter starts a pre-vote at once. */
    void restartClient() {
        client.close();
        channel.clearRequests();
        queue = new InlineMessageQueue();
        client = clientFactory.apply(queue);
        quorum = RaftClientFactory.getQuorumState(client);
        if (quorum.isUnattached() && quorum.isVoter()) {
            RaftClientFactory.getElectionTimer(quorum.unattachedStateOrThrow()).reset(0);
        }
        deadlineMs = 0;
    }

    RequestChannel getChannel() {
        return channel;
    }

    /** Returns the library's state, for reading only. A change of the membership replaces it. */
    QuorumState getQuorum() {
        return quorum;
    }

    /** Returns the end of the committed log, or -1 if it is unknown. */
    long getHighWatermark() {
        Optional<LogOffsetMetadata> highWatermark = quorum.highWatermark();
        return highWatermark.isPresent() ? highWatermark.get().offset() : -1;
    }

    /** Returns the leader that this member follows, or -1 if it is not a follower. */
    int getFollowedIndex() {
        return quorum.isFollower() ? quorum.followerStateOrThrow().leaderId() : -1;
    }

    /** Returns the delay until {@link #runDueWork} has work. */
    long getDelayMs() {
        return queue.isEmpty() ? deadlineMs - clock.milliseconds() : 0;
    }

    /** Handles the completed requests and expired timers. */
    void runDueWork() {
        while (getDelayMs() <= 0) {
            pollClient();
        }
    }

    /** Returns the library's response to {@code request}. A fetch is answered at once, even without records. */
    ApiMessage handleRequest(ApiMessage request) {
        if (request instanceof FetchRequestData fetch) {
            fetch.setMaxWaitMs(0);
        }
        var inbound = new RaftRequest.Inbound(
                RequestChannel.LISTENER, 0, request.highestSupportedVersion(), request, clock.milliseconds());
        CompletableFuture<RaftResponse.Outbound> response =
                client.handle(inbound).toCompletableFuture();
        while (!queue.isEmpty()) {
            pollClient();
        }
        runDueWork();
        return response.resultNow().data();
    }

    /** Tells this leader that a voter has synced the log before {@code endOffset}, which must continue the local one. */
    void recordAcknowledgement(int memberIndex, long endOffset) {
        LeaderState<byte[]> leader = quorum.leaderStateOrThrow();
        if (leader.updateReplicaState(createKey(memberIndex), clock.milliseconds(), new LogOffsetMetadata(endOffset))) {
            log.updateHighWatermark(leader.highWatermark().orElseThrow());
        }
    }

    /** Handles the response to a request of the library, unless a different request has replaced {@code correlationId}. */
    void handleResponse(int memberIndex, int correlationId, ApiMessage response) {
        RaftRequest.Outbound request = channel.getPendingRequest(memberIndex);
        if (request != null
                && request.correlationId() == correlationId
                && isContinuedBy(request, response)
                && tryAppendRecords((FetchResponseData) response)) {
            FetchMessages.getPartition((FetchRequestData) request.data())
                    .setLastFetchedEpoch(log.lastFetchedEpoch())
                    .setFetchOffset(log.endOffset().offset())
                    .setHighWatermark(getHighWatermark());
            channel.repeatFetch(request);
        } else {
            channel.completeRequest(memberIndex, correlationId, response);
            runDueWork();
        }
    }

    /** The client times a request from its creation, so it must see a response long before that timeout. */
    private boolean isContinuedBy(RaftRequest.Outbound request, ApiMessage response) {
        return getDelayMs() > 0
                && clock.milliseconds() - request.createdTimeMs() < fetchTimeoutMs / 5
                && request.destination().id() == getFollowedIndex()
                && request.data() instanceof FetchRequestData fetch
                && FetchMessages.getPartition(fetch).currentLeaderEpoch() == quorum.epoch()
                && FetchMessages.hasRecordsOfLeader(response, quorum.epoch());
    }

    /** Returns false, with the log unchanged, if the records are invalid. The client then reports them and fetches again. */
    private boolean tryAppendRecords(FetchResponseData response) {
        try {
            log.appendAsFollower(FetchMessages.getRecords(response), quorum.epoch());
        } catch (CorruptRecordException | InvalidRecordException _) {
            return false;
        }
        log.flush(false);
        FollowerState follower = quorum.followerStateOrThrow();
        long highWatermark = Math.min(
                log.endOffset().offset(), FetchMessages.getPartition(response).highWatermark());
        if (highWatermark >= 0 && follower.updateHighWatermark(OptionalLong.of(highWatermark))) {
            log.updateHighWatermark(new LogOffsetMetadata(highWatermark));
        }
        follower.resetFetchTimeoutForSuccessfulFetch(clock.milliseconds());
        return true;
    }

    /** Appends one record in the current term and starts its sync. Requires leadership. */
    void appendRecord(byte[] entry) {
        appendedEntryBytes = entry.length;
        client.prepareAppend(quorum.epoch(), List.of(entry));
        client.schedulePreparedAppend();
        pollClient();
        runDueWork();
    }

    void appendMembership(Membership membership) {
        appendRecord(serde.createBarrier(membership));
    }

    void resignLeadership() {
        client.resign(quorum.epoch());
        pollClient();
        runDueWork();
    }

    /** Makes this follower start an election unless the leader answers a fetch within {@code timeoutMs}. */
    void setFetchTimeout(long timeoutMs) {
        quorum.followerStateOrThrow().overrideFetchTimeout(clock.milliseconds(), timeoutMs);
        deadlineMs = 0;
    }

    void restartFetchTimeout() {
        setFetchTimeout(fetchTimeoutMs);
    }

    /** Counts as a fetch for the check by which this leader resigns without a majority. It acknowledges no entry. */
    void recordFollowerContact(int memberIndex) {
        quorum.leaderStateOrThrow().updateCheckQuorumForFollowingVoter(createKey(memberIndex), clock.milliseconds());
    }

    private static ReplicaKey createKey(int memberIndex) {
        return ReplicaKey.of(memberIndex, ReplicaKey.NO_DIRECTORY_ID);
    }

    /** Makes a resigned leader enter the next term and start a pre-vote, without the election timeout before each step. */
    void restartElection() {
        RaftClientFactory.getElectionTimer(quorum.resignedStateOrThrow()).reset(0);
        pollClient();
        if (quorum.isUnattached()) {
            RaftClientFactory.getElectionTimer(quorum.unattachedStateOrThrow()).reset(0);
            pollClient();
        }
        runDueWork();
    }

    /** Syncs the log. */
    void close() {
        client.close();
    }

    /** An observer starts no election when a timer expires, and the library would then ask for polls without a pause. */
    private void renewObserverTimers() {
        if (quorum.isUnattached()) {
            RaftClientFactory.getElectionTimer(quorum.unattachedStateOrThrow()).updateAndReset(fetchTimeoutMs);
        } else if (quorum.isFollower()) {
            quorum.followerStateOrThrow().overrideFetchTimeout(clock.milliseconds(), fetchTimeoutMs);
        }
    }

    private void pollClient() {
        if (quorum.isFollower()) {
            // Suppresses the UpdateRaftVoter request, which only prepares an upgrade to dynamic voters.
            quorum.followerStateOrThrow().setHasUpdatedLeader();
        }
        if (quorum.isObserver()) {
            renewObserverTimers();
        }
        client.poll();
        deadlineMs = clock.milliseconds() + queue.getIdleTimeMs();
    }
}
