package io.bwbroker.raft.replica;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.apache.kafka.common.message.BeginQuorumEpochRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.raft.NetworkChannel;
import org.apache.kafka.raft.RaftRequest;
import org.apache.kafka.raft.RaftResponse;
import org.apache.kafka.raft.RaftUtil;
import org.jspecify.annotations.Nullable;

/** Queues the library's outgoing requests and matches responses to them. The library has one per member at a time. */
final class RequestChannel implements NetworkChannel {
    static final ListenerName LISTENER = new ListenerName("RAFT");

    private record PendingRequest(RaftRequest.Outbound request, CompletableFuture<RaftResponse.Inbound> response) {}

    private final Map<Integer, PendingRequest> pendingByMember = new HashMap<>();
    private final List<RaftRequest.Outbound> unsentRequests = new ArrayList<>();
    /** The last fetch that was written to each member's connection, until it is answered or has failed. */
    private final Map<Integer, RaftRequest.Outbound> sentFetches = new HashMap<>();

    private int nextCorrelationId;

    boolean hasUnsentRequest() {
        return !unsentRequests.isEmpty();
    }

    RaftRequest.@Nullable Outbound pollUnsentRequest() {
        return unsentRequests.isEmpty() ? null : unsentRequests.removeFirst();
    }

    /** Forgets the requests of a client that has been closed. */
    void clearRequests() {
        pendingByMember.clear();
        unsentRequests.clear();
        sentFetches.clear();
    }

    void removeUnsentRequest(RaftRequest.Outbound request) {
        unsentRequests.remove(request);
    }

    RaftRequest.@Nullable Outbound getPendingRequest(int memberIndex) {
        PendingRequest pending = pendingByMember.get(memberIndex);
        return pending == null ? null : pending.request;
    }

    void markSent(RaftRequest.Outbound request) {
        if (request.data() instanceof FetchRequestData) {
            sentFetches.put(request.destination().id(), request);
        }
    }

    /** Returns whether the response to an unanswered fetch will answer {@code request} too. */
    boolean repeatsSentFetch(RaftRequest.Outbound request) {
        RaftRequest.Outbound sent = sentFetches.get(request.destination().id());
        return sent != null && sent.data().equals(request.data());
    }

    /** Passes {@code data} to the library, unless a different request has replaced {@code correlationId}. */
    void completeRequest(int memberIndex, int correlationId, ApiMessage data) {
        PendingRequest pending = pendingByMember.get(memberIndex);
        RaftRequest.Outbound sent = sentFetches.get(memberIndex);
        boolean answersSentFetch = sent != null && sent.correlationId() == correlationId;
        boolean answersPending = pending != null
                && (pending.request.correlationId() == correlationId
                        || (answersSentFetch && repeatsSentFetch(pending.request)));
        if (answersSentFetch || answersPending) {
            sentFetches.remove(memberIndex);
        }
        if (pending != null && answersPending) {
            pendingByMember.remove(memberIndex);
            pending.response.complete(
                    new RaftResponse.Inbound(pending.request.correlationId(), data, pending.request.destination()));
        }
    }

    /** Queues a pending fetch again after its response was handled outside the library, which still waits for one. */
    void repeatFetch(RaftRequest.Outbound fetch) {
        sentFetches.remove(fetch.destination().id());
        unsentRequests.add(fetch);
    }

    /** Fails the pending request to a member, if there is one. The library retries it after a backoff. */
    void failRequest(int memberIndex) {
        RaftRequest.Outbound request = getPendingRequest(memberIndex);
        if (request != null) {
            completeRequest(memberIndex, request.correlationId(), createUnavailableResponse(request.data()));
        }
    }

    static ApiMessage createUnavailableResponse(ApiMessage request) {
        return RaftUtil.errorResponse(ApiKeys.forId(request.apiKey()), Errors.BROKER_NOT_AVAILABLE);
    }

    @Override
    public int newCorrelationId() {
        return nextCorrelationId++;
    }

    @Override
    public CompletionStage<RaftResponse.Inbound> send(RaftRequest.Outbound request) {
        PendingRequest pending = new PendingRequest(request, new CompletableFuture<>());
        pendingByMember.put(request.destination().id(), pending);
        int index = unsentRequests.size();
        while (index > 0 && mustPrecede(request, unsentRequests.get(index - 1))) {
            index--;
        }
        unsentRequests.add(index, request);
        return pending.response;
    }

    /** The library announces a leader in the order of an immutable set, which differs between JVMs. A simulation would not replay. */
    private static boolean mustPrecede(RaftRequest.Outbound request, RaftRequest.Outbound queued) {
        return request.data() instanceof BeginQuorumEpochRequestData
                && queued.data() instanceof BeginQuorumEpochRequestData
                && request.destination().id() < queued.destination().id();
    }

    @Override
    public ListenerName listenerName() {
        return LISTENER;
    }

    @Override
    public void close() {}
}
