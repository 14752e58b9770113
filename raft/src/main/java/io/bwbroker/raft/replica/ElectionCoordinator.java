package io.bwbroker.raft.replica;

import io.bwbroker.raft.log.DurableRaftLog;
import io.bwbroker.raft.replica.GroupMessage.FirstLiveTerm;
import io.bwbroker.raft.replica.GroupMessage.Request;
import io.bwbroker.raft.replica.GroupMessage.Response;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.VoteRequestData;
import org.apache.kafka.common.message.VoteResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.raft.Endpoints;
import org.apache.kafka.raft.ProspectiveState;
import org.apache.kafka.raft.RaftRequest;
import org.apache.kafka.raft.RaftUtil;
import org.jspecify.annotations.Nullable;

/**
 * Filters and times the library's vote messages. It delays, fails or rejects them but never grants a vote, so it
 * affects only who is elected and how soon.
 */
final class ElectionCoordinator {
    /** After the first contact, how long a starting member waits for the others' records before it takes part. */
    private static final long CONTACT_WAIT_MS = 500;
    /** After the first contact, how long a starting member supports only the best log that it can reach. */
    private static final long BEST_LOG_WAIT_MS = 2000;
    /** Lets the members that lost the leader at the same moment learn each other's progress. */
    private static final long PROGRESS_EXCHANGE_MS = 3;
    /** The delay of a member's pre-vote for each member that is a better candidate. */
    private static final long STAGGER_MS = 25;
    /** How long a member that granted a pre-vote suspends its own, so that the vote is not split. */
    private static final long YIELD_MS = 100;
    /** The least election timeout, in round trips. */
    private static final double ELECTION_ROUND_TRIP_COUNT = 1.5;

    private final ReplicaEnvironment environment;
    private final int electionTimeoutMs;
    private final ReplicaClock clock;
    private final DurableRaftLog log;
    private final RaftEngine engine;
    private final MemberLinks links;
    private final LostDiskGuard guard;
    private final LeadershipTransfer transfer;
    /** Whether the store is complete and the log has not diverged. */
    private final BooleanSupplier stateUsable;

    private final IntSupplier firstLiveTerm;

    private final BitSet contactedMembers = new BitSet();
    private long contactDeadlineMs = Long.MAX_VALUE;
    private long bestLogDeadlineMs = Long.MAX_VALUE;
    /** Incoming pre-votes, by sender, that wait until this follower learns whether its leader is alive. */
    private final Map<Integer, Request> heldPreVotes = new TreeMap<>();
    /** The members whose pending request is a pre-vote that has not been sent. */
    private final Set<Integer> unsentPreVotes = new TreeSet<>();

    private @Nullable ProspectiveState prospective;
    private long prospectiveStartMs;
    private boolean preVoteSent;
    /** Whether the leader has been heard since it last timed out or disconnected. */
    private boolean leaderAlive;

    private long yieldDeadlineMs;
    /** Whether this member is still in the term that it led before its start. */
    private boolean restartedAsLeader;

    ElectionCoordinator(
            ReplicaEnvironment environment,
            ReplicaOptions options,
            ReplicaClock clock,
            DurableRaftLog log,
            RaftEngine engine,
            MemberLinks links,
            LostDiskGuard guard,
            LeadershipTransfer transfer,
            BooleanSupplier stateUsable,
            IntSupplier firstLiveTerm) {
        this.environment = environment;
        electionTimeoutMs = options.electionTimeoutMs();
        this.clock = clock;
        this.log = log;
        this.engine = engine;
        this.links = links;
        this.guard = guard;
        this.transfer = transfer;
        this.stateUsable = stateUsable;
        this.firstLiveTerm = firstLiveTerm;
        restartedAsLeader = engine.getQuorum().isResigned();
    }

    boolean isElectable() {
        return environment.members().isLocalVoter() && !guard.isExcluded() && stateUsable.getAsBoolean();
    }

    /** Returns the factor by which the election timeout must grow to outlast the round trip to every member. */
    double computeTimeoutFactor() {
        long roundTripMs = 0;
        for (int index = 0; index < environment.members().getIndexCount(); index++) {
            if (links.isConnected(index)) {
                roundTripMs = Math.max(
                        roundTripMs,
                        environment.networkProbe().readSendCounters(index).minRoundTripMs());
            }
        }
        return ELECTION_ROUND_TRIP_COUNT * roundTripMs / electionTimeoutMs;
    }

    void handleHeader(int senderIndex, MessageHeader header) {
        if (!contactedMembers.get(senderIndex) && environment.members().isVoter(senderIndex)) {
            contactedMembers.set(senderIndex);
            boolean allContacted = environment
                    .members()
                    .getMembership()
                    .streamVoterIndexes()
                    .allMatch(index -> index == environment.localIndex() || contactedMembers.get(index));
            contactDeadlineMs = allContacted ? 0 : Math.min(contactDeadlineMs, clock.milliseconds() + CONTACT_WAIT_MS);
            bestLogDeadlineMs = Math.min(bestLogDeadlineMs, clock.milliseconds() + BEST_LOG_WAIT_MS);
        }
        if (header.leading() && header.term() == engine.getQuorum().epoch()) {
            trackState();
            leaderAlive = true;
            bestLogDeadlineMs = 0;
            answerHeldPreVotes();
        }
    }

    void handleDisconnect(int memberIndex) {
        heldPreVotes.remove(memberIndex);
        if (memberIndex == engine.getQuorum().leaderIdOrSentinel()) {
            leaderAlive = false;
        }
        if (engine.getFollowedIndex() == memberIndex) {
            engine.setFetchTimeout(0);
        }
    }

    /** Handles a vote request. {@code senderDiskLost} may be true before the sender itself knows. */
    void handleVoteRequest(int senderIndex, Request request, boolean senderDiskLost) {
        heldPreVotes.remove(senderIndex);
        if (senderDiskLost && (guard.excludesResyncingMembers() || guard.isResyncing())) {
            refuseVoteRequest(senderIndex, request);
        } else if (isPreVote(request.data())
                && engine.getQuorum().isFollower()
                && leaderAlive
                && getPartition(request.data()).replicaEpoch()
                        == engine.getQuorum().epoch()) {
            // The sender may have noticed the leader's failure first, and a rejection would cost it an election
            // timeout.
            heldPreVotes.put(senderIndex, request);
        } else {
            answerVoteRequest(senderIndex, request);
        }
    }

    /** Returns whether a vote response may reach the library. */
    boolean acceptsVoteResponse() {
        return isElectable() && !(engine.getQuorum().isProspective() && clock.milliseconds() < yieldDeadlineMs);
    }

    /** Sends, delays or fails an outgoing vote request. */
    void routeVoteRequest(RaftRequest.Outbound request) {
        if (isPreVote(request.data())) {
            unsentPreVotes.add(request.destination().id());
        } else {
            sendVoteRequest(request);
        }
    }

    /** Returns the delay until more work is due. */
    long poll() {
        if (restartedAsLeader) {
            resumeLeadership();
        }
        trackState();
        if (!engine.getQuorum().isFollower()) {
            answerHeldPreVotes();
        }
        if (engine.getQuorum().isLeader() && !isElectable()) {
            engine.resignLeadership();
        }
        if (!engine.getQuorum().isProspective()) {
            unsentPreVotes.clear();
            return ReplicaClock.NO_DEADLINE_MS;
        }
        if (leaderAlive && engine.getQuorum().hasLeader()) {
            rejectOwnPreVotes();
        }
        if (unsentPreVotes.isEmpty()) {
            return ReplicaClock.NO_DEADLINE_MS;
        }
        long sendTimeMs = prospectiveStartMs + PROGRESS_EXCHANGE_MS + STAGGER_MS * countBetterCandidates();
        long delayMs = Math.max(sendTimeMs, yieldDeadlineMs) - clock.milliseconds();
        if (delayMs > 0) {
            return delayMs;
        }
        preVoteSent = true;
        for (int memberIndex : unsentPreVotes) {
            RaftRequest.Outbound request = engine.getChannel().getPendingRequest(memberIndex);
            if (request != null) {
                sendVoteRequest(request);
            }
        }
        unsentPreVotes.clear();
        return ReplicaClock.NO_DEADLINE_MS;
    }

    /** After a restart of the whole group the former leader usually has the best log, which the others wait for. */
    private void resumeLeadership() {
        restartedAsLeader = engine.getQuorum().isResigned();
        if (restartedAsLeader
                && getElectablePeers()
                                .filter(this::isWorseCandidateInCurrentTerm)
                                .count()
                        == environment.members().getVoterCount() - 1) {
            engine.restartElection();
        }
    }

    private boolean isWorseCandidateInCurrentTerm(int memberIndex) {
        MessageHeader header = links.getLastHeader(memberIndex);
        return header != null && header.term() == engine.getQuorum().epoch() && !isBetterCandidate(memberIndex);
    }

    private void trackState() {
        ProspectiveState current =
                engine.getQuorum().isProspective() ? engine.getQuorum().prospectiveStateOrThrow() : null;
        if (current == prospective) {
            return;
        }
        ProspectiveState previous = prospective;
        prospective = current;
        if (current != null) {
            prospectiveStartMs = clock.milliseconds();
            preVoteSent = false;
            leaderAlive = false;
            links.broadcastHeartbeat();
        } else if (previous != null
                && engine.getQuorum().isFollower()
                && engine.getQuorum().epoch() == previous.epoch()
                && !leaderAlive) {
            engine.setFetchTimeout(RaftClientFactory.RETRY_BACKOFF_MS);
        }
    }

    /** Ends a needless pre-vote, during which this member would not fetch. */
    private void rejectOwnPreVotes() {
        unsentPreVotes.clear();
        for (int index = 0; index < environment.members().getIndexCount(); index++) {
            RaftRequest.Outbound request = engine.getChannel().getPendingRequest(index);
            if (request != null && isPreVote(request.data())) {
                VoteResponseData rejection = RaftUtil.singletonVoteResponse(
                        RequestChannel.LISTENER,
                        request.data().highestSupportedVersion(),
                        Errors.NONE,
                        log.topicPartition(),
                        Errors.NONE,
                        engine.getQuorum().epoch(),
                        engine.getQuorum().leaderIdOrSentinel(),
                        /* voteGranted= */ false,
                        Endpoints.empty());
                engine.getChannel().completeRequest(index, request.correlationId(), rejection);
            }
        }
    }

    private void sendVoteRequest(RaftRequest.Outbound request) {
        int memberIndex = request.destination().id();
        if (isElectable() && mayVoteFor(environment.localIndex()) && links.isConnected(memberIndex)) {
            links.sendMessage(memberIndex, new Request(request.correlationId(), request.data()));
        } else {
            engine.getChannel().failRequest(memberIndex);
        }
    }

    private void answerHeldPreVotes() {
        if (!heldPreVotes.isEmpty()) {
            heldPreVotes.forEach(this::answerVoteRequest);
            heldPreVotes.clear();
        }
    }

    private void answerVoteRequest(int senderIndex, Request request) {
        if (!mayVoteFor(senderIndex)) {
            refuseVoteRequest(senderIndex, request);
            return;
        }
        VoteResponseData response = (VoteResponseData) engine.handleRequest(request.data());
        boolean granted = isGranted(response);
        trackState();
        if (granted && isPreVote(request.data()) && (!preVoteSent || isBetterCandidate(senderIndex))) {
            yieldDeadlineMs = clock.milliseconds() + YIELD_MS;
        }
        if (granted) {
            links.sendCommitReport(senderIndex);
            if (firstLiveTerm.getAsInt() != Integer.MAX_VALUE) {
                links.sendMessage(senderIndex, new FirstLiveTerm(firstLiveTerm.getAsInt()));
            }
        }
        links.sendMessage(senderIndex, new Response(request.correlationId(), response));
    }

    private void refuseVoteRequest(int senderIndex, Request request) {
        ApiMessage response = RequestChannel.createUnavailableResponse(request.data());
        links.sendMessage(senderIndex, new Response(request.correlationId(), response));
    }

    private boolean mayVoteFor(int candidateIndex) {
        if (clock.milliseconds() < contactDeadlineMs || guard.isExcluded()) {
            return false;
        }
        int preferredIndex = transfer.getPreferredCandidate();
        if (preferredIndex != LeadershipTransfer.ANY_MEMBER && preferredIndex != candidateIndex) {
            return false;
        }
        // A rollback that no record shows yet must not elect a log that lacks what another reachable member holds.
        return clock.milliseconds() >= bestLogDeadlineMs
                || getElectablePeers()
                        .allMatch(index -> guard.getRecord(index).compareLog(guard.getRecord(candidateIndex)) <= 0);
    }

    private IntStream getElectablePeers() {
        return IntStream.range(0, environment.members().getIndexCount()).filter(index -> {
            MessageHeader header = links.getLastHeader(index);
            return header != null && header.electable();
        });
    }

    private long countBetterCandidates() {
        return getElectablePeers()
                .filter(index -> index != engine.getQuorum().leaderIdOrSentinel() && isBetterCandidate(index))
                .count();
    }

    private boolean isBetterCandidate(int memberIndex) {
        int comparison = guard.getRecord(memberIndex).compareLog(guard.getRecord(environment.localIndex()));
        return comparison > 0 || (comparison == 0 && memberIndex < environment.localIndex());
    }

    private static boolean isPreVote(ApiMessage request) {
        return request instanceof VoteRequestData && getPartition(request).preVote();
    }

    static boolean isGranted(VoteResponseData response) {
        return !response.topics().isEmpty()
                && response.topics().getFirst().partitions().getFirst().voteGranted();
    }

    static VoteRequestData.PartitionData getPartition(ApiMessage request) {
        return ((VoteRequestData) request).topics().getFirst().partitions().getFirst();
    }
}
