package io.bwbroker.raft.replica;

import io.bwbroker.raft.log.DurableRaftLog;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.LogOffsetMetadata;
import org.apache.kafka.raft.QuorumState;
import org.apache.kafka.raft.RaftRequest;
import org.apache.kafka.raft.RaftResponse;
import org.apache.kafka.raft.ReplicaKey;

/**
 * Drives the library's client synchronously. No listener is registered with it: {@link EntryApplier} reads committed
 * records from the log, which avoids KAFKA-21234, and the role comes from the quorum state, which shows a resignation.
 */
final class RaftEngine {
    private final ReplicaClock clock;
    private final RequestChannel channel = new RequestChannel();
    private final InlineMessageQueue queue = new InlineMessageQueue();
    private final KafkaRaftClient<byte[]> client;
    private final QuorumState quorum;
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
        fetchTimeoutMs = options.fetchTimeoutMs();
        client = RaftClientFactory.createClient(
                environment, options, clock, log, electionStore, channel, queue, () -> appendedEntryBytes);
        quorum = RaftClientFactory.getQuorumState(client);
    }

    RequestChannel getChannel() {
        return channel;
    }

    /** Returns the library's state, for reading only. */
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

    /** Appends one record in the current term and starts its sync. Requires leadership. */
    void appendRecord(byte[] entry) {
        appendedEntryBytes = entry.length;
        client.prepareAppend(quorum.epoch(), List.of(entry));
        client.schedulePreparedAppend();
        pollClient();
        runDueWork();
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
        quorum.leaderStateOrThrow()
                .updateCheckQuorumForFollowingVoter(
                        ReplicaKey.of(memberIndex, ReplicaKey.NO_DIRECTORY_ID), clock.milliseconds());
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

    private void pollClient() {
        if (quorum.isFollower()) {
            // Suppresses the UpdateRaftVoter request, which only prepares an upgrade to dynamic voters.
            quorum.followerStateOrThrow().setHasUpdatedLeader();
        }
        client.poll();
        deadlineMs = clock.milliseconds() + queue.getIdleTimeMs();
    }
}
