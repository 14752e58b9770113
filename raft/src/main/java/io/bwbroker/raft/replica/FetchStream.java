package io.bwbroker.raft.replica;

import io.bwbroker.raft.log.DurableRaftLog;
import io.bwbroker.raft.replica.GroupMessage.EarlyResponse;
import io.bwbroker.raft.replica.GroupMessage.Request;
import io.bwbroker.raft.replica.GroupMessage.StreamState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.raft.RaftRequest;
import org.jspecify.annotations.Nullable;

/**
 * The follower's side of pipelining. A <em>stream</em> is a run of fetches of which each directly follows the records of the
 * response before it. Within a stream the leader can predict the next fetch, and sends its {@link EarlyResponse} without waiting for
 * it. The library gets such a response only while it has exactly that fetch pending, so it sees its usual protocol. Any other
 * fetch begins a new stream, which makes the leader send again from there. See journal/decisions/entries-in-flight.md.
 */
final class FetchStream {
    private final DurableRaftLog log;
    private final RaftEngine engine;
    private final MemberLinks links;

    /** Those of this poll. They share one append, so that a slow disk builds no queue of syncs. */
    private final List<FetchResponseData> earlyResponses = new ArrayList<>();

    private int streamId;
    private int leaderIndex = -1;

    /** The unsent fetch that continues the stream. */
    private RaftRequest.@Nullable Outbound nextFetch;

    FetchStream(DurableRaftLog log, RaftEngine engine, MemberLinks links) {
        this.log = log;
        this.engine = engine;
        this.links = links;
    }

    /** Returns the message for {@code fetch}, which the caller must send. */
    Request createRequest(RaftRequest.Outbound fetch) {
        if (fetch != nextFetch) {
            streamId++;
            leaderIndex = fetch.destination().id();
        }
        nextFetch = null;
        return new Request(
                fetch.correlationId(), fetch.data(), new StreamState(streamId, links.computeEchoTimeMs(leaderIndex)));
    }

    /** Passes a response for which {@link FetchMessages#isRecordsResponse} holds to the library. */
    void handleResponse(int senderIndex, int correlationId, FetchResponseData response) {
        RaftRequest.Outbound fetch = engine.getChannel().getPendingRequest(senderIndex);
        long endOffset = log.endOffset().offset();
        engine.handleResponse(senderIndex, correlationId, response);
        boolean accepted = senderIndex == leaderIndex
                && fetch != null
                && fetch.correlationId() == correlationId
                && (log.endOffset().offset() > endOffset
                        || FetchMessages.getRecords(response).sizeInBytes() == 0);
        nextFetch = accepted ? engine.getChannel().getPendingRequest(senderIndex) : null;
    }

    void addEarlyResponse(int senderIndex, EarlyResponse response) {
        if (senderIndex == leaderIndex && response.streamId() == streamId) {
            earlyResponses.add(response.data());
        }
    }

    /** Call it after the messages of a poll have been dispatched, and before a fetch is sent. */
    void submitEarlyResponses() {
        if (earlyResponses.isEmpty()) {
            return;
        }
        FetchResponseData response = mergeEarlyResponses();
        earlyResponses.clear();
        RaftRequest.Outbound fetch = engine.getChannel().getPendingRequest(leaderIndex);
        if (fetch != null && fetch.data() instanceof FetchRequestData request && isAnsweredBy(request, response)) {
            engine.getChannel().removeUnsentRequest(fetch);
            handleResponse(leaderIndex, fetch.correlationId(), response);
        } else {
            nextFetch = null;
        }
    }

    private static boolean isAnsweredBy(FetchRequestData request, FetchResponseData response) {
        FetchRequestData.FetchPartition fetch = FetchMessages.getPartition(request);
        return FetchMessages.hasRecordsOfLeader(response, fetch.currentLeaderEpoch())
                && fetch.lastFetchedEpoch() == fetch.currentLeaderEpoch()
                && FetchMessages.getRecords(response).firstBatch().baseOffset() == fetch.fetchOffset();
    }

    private FetchResponseData mergeEarlyResponses() {
        FetchResponseData last = earlyResponses.getLast();
        if (earlyResponses.size() > 1) {
            List<MemoryRecords> parts =
                    earlyResponses.stream().map(FetchMessages::getRecords).toList();
            ByteBuffer merged = ByteBuffer.allocate(
                    parts.stream().mapToInt(MemoryRecords::sizeInBytes).sum());
            parts.forEach(part -> merged.put(part.buffer()));
            FetchMessages.getPartition(last).setRecords(MemoryRecords.readableRecords(merged.flip()));
        }
        return last;
    }
}
