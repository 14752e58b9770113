package io.bwbroker.raft.replica;

import io.bwbroker.raft.log.DurableRaftLog;
import io.bwbroker.raft.replica.GroupMessage.EarlyResponse;
import io.bwbroker.raft.replica.GroupMessage.Request;
import io.bwbroker.raft.replica.GroupMessage.Response;
import io.bwbroker.raft.replica.GroupMessage.StreamState;
import io.bwbroker.raft.replica.GroupMessage.TermEnds;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.raft.Isolation;
import org.apache.kafka.raft.QuorumState;
import org.apache.kafka.raft.ValidOffsetAndEpoch;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each follower's fetch reaches the library and when it is answered. A fetch is both the acknowledgement
 * of everything before its offset and the request for more.
 *
 * <p>Only as many followers as a majority needs are <em>eager</em> and receive each entry at once. The others are
 * <em>lazy</em> and receive batches. A distant eager follower gets the response to its next fetch before that fetch arrives; see
 * {@link FetchStream}.
 */
final class FetchScheduler {
    /** Added to a member index to get an ID outside the voter set, whose acknowledgements the library ignores. */
    private static final int OBSERVER_ID_BASE = 100;
    /** A lazy follower's batch is sent early at this size, while it is still in the log's cache. */
    private static final int MAX_LAZY_BATCH_BYTES = 256 << 10;

    /** A follower that has delayed a commit does not replace a more distant one for this long. */
    private static final long STALL_MEMORY_MS = 10_000;

    private static final class Follower {
        final int index;
        final RoundTripMeter roundTripMeter = new RoundTripMeter();

        @Nullable
        Request fetch;

        long receiveTimeMs;
        /** How much of {@code fetch} the library has counted as an acknowledgement. */
        long submittedOffset;

        int streamId;
        /** The end of the records that the stream has been sent, or 0 unless the follower is distant. */
        long sentOffset;

        long lastStallMs;

        /** The end of the follower's log, if its last record is of the current term, or else 0. */
        long matchOffset;

        boolean voting;
        boolean eager;
        long lastResponseMs;
        long logEndAtLastResponse;
        long appliedBytesAtLastResponse;

        Follower(int index) {
            this.index = index;
        }

        /** Returns whether it has a fetch that no response has answered, not even an early one. */
        boolean isWaiting() {
            return fetch != null && matchOffset >= sentOffset;
        }

        int getRoundTripMs() {
            return roundTripMeter.getRoundTripMs();
        }

        boolean isDistant() {
            return getRoundTripMs() >= Pacer.MIN_PIPELINING_ROUND_TRIP_MS;
        }
    }

    private final ReplicaOptions options;
    private final LongSupplier wallClockMs;
    private final ReplicaClock clock;
    private final DurableRaftLog log;
    private final RaftEngine engine;
    private final MemberLinks links;
    private final EntryApplier applier;
    private final TermHistory termHistory;
    private final UplinkMonitor uplinkMonitor;
    private final GroupMembers members;
    private final Follower[] followers;
    /** False only if no follower has a fetch. */
    private boolean mayHoldFetch;

    private int term;
    private long lastHighWatermark;
    /** Since when a commit has been waiting, or 0. */
    private long stallStartMs;

    private long stallCount;

    FetchScheduler(
            ReplicaEnvironment environment,
            ReplicaOptions options,
            ReplicaClock clock,
            DurableRaftLog log,
            RaftEngine engine,
            MemberLinks links,
            EntryApplier applier,
            TermHistory termHistory,
            UplinkMonitor uplinkMonitor) {
        this.uplinkMonitor = uplinkMonitor;
        this.termHistory = termHistory;
        this.options = options;
        wallClockMs = environment.wallClockMs();
        this.clock = clock;
        this.log = log;
        this.engine = engine;
        this.links = links;
        this.applier = applier;
        members = environment.members();
        followers = new Follower[Membership.MAX_MEMBER_COUNT];
        Arrays.setAll(followers, Follower::new);
    }

    /** Holds {@code fetch}. Unless {@code voting}, it counts toward no majority. */
    void addFetch(int memberIndex, Request fetch, boolean voting) {
        resetIfTermChanged();
        Follower follower = followers[memberIndex];
        mayHoldFetch = true;
        follower.fetch = fetch;
        follower.receiveTimeMs = clock.getElapsedMs();
        follower.submittedOffset = 0;
        follower.voting = voting;
        follower.eager &= voting;
        FetchRequestData.FetchPartition partition = getPartition(fetch);
        follower.matchOffset = partition.lastFetchedEpoch() == term && !termHistory.isTermReused(partition)
                ? partition.fetchOffset()
                : 0;
        StreamState stream = fetch.stream();
        if (stream == null || stream.id() != follower.streamId || follower.matchOffset == 0) {
            follower.streamId = stream == null ? 0 : stream.id();
            follower.sentOffset = 0;
        }
        if (stream != null && stream.echoTimeMs() != MemberLinks.NO_ECHO) {
            follower.roundTripMeter.addSample(wallClockMs.getAsLong() - stream.echoTimeMs(), follower.receiveTimeMs);
        }
        ((FetchRequestData) fetch.data()).replicaState().setReplicaId(memberIndex + (voting ? 0 : OBSERVER_ID_BASE));
    }

    /** Returns the round-trip time to the most distant eager follower, or 0 if none gets early responses. */
    int getPipeliningRoundTripMs() {
        int roundTripMs = 0;
        for (Follower follower : followers) {
            if (follower.eager && follower.sentOffset > 0) {
                roundTripMs = Math.max(roundTripMs, follower.getRoundTripMs());
            }
        }
        return roundTripMs;
    }

    /** Returns how often an eager follower was replaced for delaying a commit. */
    long getStallCount() {
        return stallCount;
    }

    /** Returns the end of the member's log if that is in this leader's term, or else 0. */
    long getMatchOffset(int memberIndex) {
        resetIfTermChanged();
        return followers[memberIndex].matchOffset;
    }

    /** Returns whether the member has all that the log held at the last response to it. */
    boolean hasCaughtUp(int memberIndex) {
        return getMatchOffset(memberIndex) >= Math.max(1, followers[memberIndex].logEndAtLastResponse);
    }

    void handleDisconnect(int memberIndex) {
        followers[memberIndex] = new Follower(memberIndex);
    }

    /** Passes acknowledgements to the library once they can raise the high watermark, so that its code runs once. */
    void submitAcknowledgements() {
        if (!engine.getQuorum().isLeader()) {
            return;
        }
        resetIfTermChanged();
        int acknowledgementCount = 0;
        for (Follower follower : followers) {
            acknowledgementCount += isAheadOfHighWatermark(follower) ? 1 : 0;
        }
        if (acknowledgementCount < members.getMajorityCount() - 1) {
            return;
        }
        for (Follower follower : followers) {
            Request fetch = follower.fetch;
            // The library counts the leader's log as durable.
            long offset = Math.min(follower.matchOffset, log.getDurableEndOffset());
            if (fetch != null
                    && follower.voting
                    && offset > Math.max(follower.submittedOffset, engine.getHighWatermark())
                    && continuesLog(follower, fetch)) {
                follower.submittedOffset = offset;
                engine.recordAcknowledgement(follower.index, offset);
            }
        }
    }

    /** Returns whether {@code fetch} is addressed to this leader, and follows an entry that it has appended in this term. */
    private boolean continuesLog(Follower follower, Request fetch) {
        return follower.matchOffset > 0
                && engine.getQuorum().isLeader()
                && engine.getQuorum().epoch() == term
                && getPartition(fetch).currentLeaderEpoch() == term
                && log.validateOffsetAndEpoch(follower.matchOffset, term).kind() == ValidOffsetAndEpoch.Kind.VALID;
    }

    private boolean isAheadOfHighWatermark(Follower follower) {
        return follower.voting && follower.matchOffset > Math.max(0, engine.getHighWatermark());
    }

    /** Answers the fetches that are due, and returns the delay until the next one is. */
    long sendResponses(boolean allEager) {
        if (!engine.getQuorum().isLeader() && !mayHoldFetch) {
            return ReplicaClock.NO_DEADLINE_MS;
        }
        mayHoldFetch = false;
        resetIfTermChanged();
        long nowMs = clock.getElapsedMs();
        long delayMs = engine.getQuorum().isLeader() ? selectEagerFollowers() : ReplicaClock.NO_DEADLINE_MS;
        boolean heartbeatDue = false;
        for (Follower follower : followers) {
            heartbeatDue |= follower.isWaiting() && nowMs >= follower.lastResponseMs + options.heartbeatIntervalMs();
        }
        // Heartbeats that are half due join one that is due, so that an idle leader wakes once for all followers.
        long heartbeatIntervalMs = options.heartbeatIntervalMs() / (heartbeatDue ? 2 : 1);
        for (Follower follower : followers) {
            Request fetch = follower.fetch;
            if (fetch != null && nowMs >= getResponseTimeMs(follower, fetch, allEager, heartbeatIntervalMs)) {
                follower.fetch = null;
                recordResponse(follower);
                FetchResponseData response = createResponse(follower, fetch);
                if (FetchMessages.namesSnapshot(response)) {
                    links.sendMessage(follower.index, new TermEnds(termHistory.getEncodedTermEnds()));
                } else if (FetchMessages.isRecordsResponse(response)) {
                    uplinkMonitor.recordEntries(
                            follower.index, FetchMessages.getRecords(response).sizeInBytes());
                }
                links.sendMessage(follower.index, new Response(fetch.correlationId(), response));
            } else if (fetch != null) {
                mayHoldFetch = true;
                long responseTimeMs = getResponseTimeMs(follower, fetch, allEager, options.heartbeatIntervalMs());
                delayMs = Math.min(delayMs, responseTimeMs - nowMs);
            }
            if (isEarlyResponseDue(follower)) {
                recordResponse(follower);
                FetchResponseData response = readRecords(follower, follower.sentOffset);
                uplinkMonitor.recordEntries(
                        follower.index, FetchMessages.getRecords(response).sizeInBytes());
                links.sendMessage(follower.index, new EarlyResponse(follower.streamId, response));
            }
        }
        return delayMs;
    }

    private void recordResponse(Follower follower) {
        follower.lastResponseMs = clock.getElapsedMs();
        follower.logEndAtLastResponse = log.endOffset().offset();
        follower.appliedBytesAtLastResponse = applier.getAppliedBytes();
    }

    /** A follower that is catching up gets one response for each fetch, which limits the bytes in transit. */
    private boolean isEarlyResponseDue(Follower follower) {
        return follower.sentOffset > 0
                && follower.eager
                && follower.isDistant()
                && engine.getQuorum().isLeader()
                && follower.sentOffset >= Math.max(follower.logEndAtLastResponse, log.startOffset())
                && follower.sentOffset < log.endOffset().offset();
    }

    /** Returns whether a fetch waits for the local sync. */
    boolean hasHeldAcknowledgement(long durableEndOffset) {
        for (Follower follower : followers) {
            if (follower.fetch != null && follower.matchOffset > durableEndOffset) {
                return true;
            }
        }
        return false;
    }

    /** A fetch that continues the log only needs its records. The library's client answers every other. */
    private FetchResponseData createResponse(Follower follower, Request fetch) {
        QuorumState quorum = engine.getQuorum();
        follower.sentOffset = 0;
        if (follower.matchOffset == 0 && quorum.isLeader() && termHistory.isTermReused(getPartition(fetch))) {
            FetchResponseData response = FetchMessages.createRecordsResponse(
                    term, quorum.leaderIdOrSentinel(), engine.getHighWatermark(), MemoryRecords.EMPTY);
            termHistory.reportReusedTerm(getPartition(fetch), FetchMessages.getPartition(response));
            return response;
        }
        if (!continuesLog(follower, fetch)) {
            return submitFetch(fetch);
        }
        // The library also tracks liveness by acknowledgements, so a heartbeat repeats the last one.
        boolean heartbeat = follower.matchOffset == log.endOffset().offset();
        if (follower.voting && (follower.submittedOffset < follower.matchOffset || heartbeat)) {
            engine.recordAcknowledgement(follower.index, follower.matchOffset);
        }
        return readRecords(follower, follower.matchOffset);
    }

    private FetchResponseData readRecords(Follower follower, long offset) {
        FetchResponseData response = FetchMessages.createRecordsResponse(
                term,
                engine.getQuorum().leaderIdOrSentinel(),
                engine.getHighWatermark(),
                log.read(offset, Isolation.UNCOMMITTED, FetchMessages.MAX_FETCH_BYTES).records);
        follower.sentOffset = follower.isDistant() ? FetchMessages.findEndOffset(response, offset) : 0;
        return response;
    }

    private long getResponseTimeMs(Follower follower, Request fetch, boolean allEager, long heartbeatIntervalMs) {
        FetchRequestData.FetchPartition partition = getPartition(fetch);
        if (partition.currentLeaderEpoch() < term) {
            return 0;
        }
        if (partition.currentLeaderEpoch() > term || !engine.getQuorum().isLeader()) {
            // A member that gets no leader's address retries at once, so the backoff is applied here.
            return follower.receiveTimeMs + RaftClientFactory.RETRY_BACKOFF_MS;
        }
        if (!follower.isWaiting() || isAheadOfDurableLog(follower)) {
            return Long.MAX_VALUE;
        }
        if (follower.matchOffset == 0 || follower.matchOffset < follower.logEndAtLastResponse) {
            return 0; // The follower is catching up.
        }
        if (follower.matchOffset >= log.endOffset().offset()) {
            return follower.lastResponseMs + heartbeatIntervalMs;
        }
        boolean batchFull = applier.getAppliedBytes() - follower.appliedBytesAtLastResponse >= MAX_LAZY_BATCH_BYTES;
        return follower.eager || allEager || batchFull ? 0 : follower.lastResponseMs + options.heartbeatIntervalMs();
    }

    /** The library counts the leader's log as durable, so such an acknowledgement would commit an entry too early. */
    private boolean isAheadOfDurableLog(Follower follower) {
        return follower.matchOffset > log.getDurableEndOffset();
    }

    /** Fills the eager set and replaces members that delay a commit. Returns the delay until the next replacement. */
    private long selectEagerFollowers() {
        int missingCount = members.getMajorityCount() - 1;
        for (Follower follower : followers) {
            missingCount -= follower.eager ? 1 : 0;
        }
        while (missingCount > 0 && promoteFollower()) {
            missingCount--;
        }

        long nowMs = clock.getElapsedMs();
        int roundTripMs = replaceDistantFollowers(nowMs);
        long highWatermark = engine.getHighWatermark();
        // The batch of a lazy follower can raise the high watermark, although the eager one is still silent.
        boolean stallContinues = false;
        for (Follower follower : followers) {
            stallContinues |= follower.eager
                    && !follower.isWaiting()
                    && follower.receiveTimeMs <= stallStartMs
                    && follower.matchOffset < highWatermark;
        }
        if (highWatermark >= log.endOffset().offset() && !stallContinues) {
            stallStartMs = 0;
            return ReplicaClock.NO_DEADLINE_MS;
        }
        if (stallStartMs == 0 || (highWatermark != lastHighWatermark && !stallContinues)) {
            stallStartMs = nowMs;
            lastHighWatermark = highWatermark;
        }
        long promotionDelayMs = (long) options.promotionDelayMs() + roundTripMs;
        if (nowMs >= stallStartMs + promotionDelayMs) {
            for (Follower follower : followers) {
                if (follower.eager
                        && !follower.isWaiting()
                        && follower.matchOffset <= highWatermark
                        && promoteFollower()) {
                    follower.eager = false;
                    follower.lastStallMs = nowMs;
                    stallCount++;
                    stallStartMs = nowMs;
                }
            }
        }
        // If no follower could be promoted, the arrival of a fetch causes the next attempt.
        long delayMs = stallStartMs + promotionDelayMs - nowMs;
        return delayMs > 0 ? delayMs : ReplicaClock.NO_DEADLINE_MS;
    }

    /** Exchanges eager followers for lazy ones that are clearly nearer. Returns the longest round trip of a distant eager one, or 0. */
    private int replaceDistantFollowers(long nowMs) {
        int maxRoundTripMs = 0;
        for (Follower follower : followers) {
            if (!follower.eager || !follower.isDistant()) {
                continue;
            }
            int roundTripMs = follower.getRoundTripMs();
            maxRoundTripMs = Math.max(maxRoundTripMs, roundTripMs);
            for (Follower other : followers) {
                if (follower.eager
                        && isPromotable(other)
                        && other.matchOffset >= other.logEndAtLastResponse
                        && nowMs - other.lastStallMs >= STALL_MEMORY_MS
                        && other.getRoundTripMs() + Pacer.MIN_PIPELINING_ROUND_TRIP_MS <= roundTripMs) {
                    follower.eager = false;
                    other.eager = true;
                }
            }
        }
        return maxRoundTripMs;
    }

    private static boolean isPromotable(Follower follower) {
        return !follower.eager && follower.voting && follower.isWaiting();
    }

    /** Makes the most up-to-date lazy follower with a waiting fetch eager. Returns whether there was one. */
    private boolean promoteFollower() {
        Follower best = null;
        for (Follower follower : followers) {
            if (isPromotable(follower) && (best == null || follower.matchOffset > best.matchOffset)) {
                best = follower;
            }
        }
        if (best != null) {
            best.eager = true;
        }
        return best != null;
    }

    private void resetIfTermChanged() {
        if (term != engine.getQuorum().epoch()) {
            term = engine.getQuorum().epoch();
            stallStartMs = 0;
            for (Follower follower : followers) {
                follower.eager = false;
                follower.matchOffset = 0;
                follower.sentOffset = 0;
                follower.logEndAtLastResponse = 0;
            }
        }
    }

    private FetchResponseData submitFetch(Request fetch) {
        FetchResponseData response = (FetchResponseData) engine.handleRequest(fetch.data());
        if (response.responses().isEmpty()) {
            return response;
        }
        FetchResponseData.PartitionData partition = FetchMessages.getPartition(response);
        if (partition.errorCode() == Errors.UNKNOWN_SERVER_ERROR.code()) {
            // The library logs and swallows the failure, and the follower would retry forever.
            throw new IllegalStateException(
                    "the log cannot be read at offset=" + getPartition(fetch).fetchOffset());
        }
        termHistory.reportDivergence(getPartition(fetch), partition);
        return response;
    }

    private static FetchRequestData.FetchPartition getPartition(Request fetch) {
        return FetchMessages.getPartition((FetchRequestData) fetch.data());
    }
}
