package io.bwbroker.node.replication;

import io.bwbroker.node.replication.GroupMessage.ChunkRefusal;
import io.bwbroker.node.replication.GroupMessage.ChunkRequest;
import io.bwbroker.node.replication.GroupMessage.ChunkResponse;
import io.bwbroker.node.replication.GroupMessage.Request;
import io.bwbroker.node.replication.GroupMessage.Response;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.VoteRequestData;
import org.apache.kafka.common.message.VoteResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.raft.QuorumState;

/** Checks each message's header, and then passes the message to the component that handles it. */
record MessageRouter(
        ReplicaEnvironment environment,
        ReplicaClock clock,
        MajorityClock majorityClock,
        RaftEngine engine,
        QuorumState quorum,
        MemberLinks links,
        LostDiskGuard guard,
        ElectionCoordinator elections,
        FetchScheduler fetches,
        RecoveryBarriers barriers,
        ApplyScheduler applyScheduler,
        StoreExporter exporter,
        StoreImporter importer)
        implements MemberLinks.Handler {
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
                clock.getLocalLagMs(),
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
        if (header.leading() || quorum.isLeader()) {
            clock.recordPeerLag(header.lagMs());
        }
        // A pattern switch is slow without the C2 compiler.
        if (message instanceof Request request) {
            handleRequest(senderIndex, request, senderDiskLost);
        } else if (message instanceof Response response) {
            handleResponse(senderIndex, header, response);
        } else if (message instanceof ChunkRequest request) {
            exporter.handleRequest(senderIndex, request);
        } else if (message instanceof ChunkResponse chunk) {
            importer.handleChunk(senderIndex, chunk);
        } else if (message instanceof ChunkRefusal refusal) {
            importer.handleRefusal(senderIndex, refusal);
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
            links.sendMessage(senderIndex, new Response(request.correlationId(), engine.handleRequest(request.data())));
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
        } else if (data instanceof FetchResponseData fetchResponse && FetchMessages.causesTruncation(fetchResponse)) {
            guard.saveGuardState();
        } else if (FetchMessages.isRecordsResponse(data)) {
            applyScheduler.addReceivedBytes(FetchMessages.getRecords(data).sizeInBytes());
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
}
