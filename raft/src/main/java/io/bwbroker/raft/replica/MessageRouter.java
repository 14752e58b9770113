package io.bwbroker.raft.replica;

import io.bwbroker.raft.replica.GroupMessage.ChunkRefusal;
import io.bwbroker.raft.replica.GroupMessage.ChunkRequest;
import io.bwbroker.raft.replica.GroupMessage.ChunkResponse;
import io.bwbroker.raft.replica.GroupMessage.ClockReport;
import io.bwbroker.raft.replica.GroupMessage.CommitReport;
import io.bwbroker.raft.replica.GroupMessage.EarlyResponse;
import io.bwbroker.raft.replica.GroupMessage.FirstLiveTerm;
import io.bwbroker.raft.replica.GroupMessage.HealthReport;
import io.bwbroker.raft.replica.GroupMessage.HealthRequest;
import io.bwbroker.raft.replica.GroupMessage.KeepAlive;
import io.bwbroker.raft.replica.GroupMessage.LossProbe;
import io.bwbroker.raft.replica.GroupMessage.LossReport;
import io.bwbroker.raft.replica.GroupMessage.Request;
import io.bwbroker.raft.replica.GroupMessage.Response;
import io.bwbroker.raft.replica.GroupMessage.TermEnds;
import io.bwbroker.raft.replica.GroupMessage.TransferProgress;
import io.bwbroker.raft.replica.GroupMessage.UplinkReport;
import io.bwbroker.raft.replica.GroupMessage.UplinkRequest;
import org.apache.kafka.common.message.EndQuorumEpochRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.VoteRequestData;
import org.apache.kafka.common.message.VoteResponseData;
import org.apache.kafka.common.protocol.ApiMessage;

/** Checks each message's header, and then passes the message to the component that handles it. */
record MessageRouter(
        ReplicaEnvironment environment,
        ReplicaClock clock,
        MajorityClock majorityClock,
        MajorityDiskSpace diskSpace,
        RaftEngine engine,
        MemberLinks links,
        LostDiskGuard guard,
        ElectionCoordinator elections,
        UnanimousElection unanimousElection,
        LeadershipTransfer transfer,
        DivergenceGuard divergence,
        ForkDetector forks,
        HealthMonitor healthMonitor,
        HealthReporter healthReporter,
        LeaderPreference preference,
        UplinkMonitor uplinkMonitor,
        UplinkTester uplinkTester,
        LossCounters lossCounters,
        TermHistory termHistory,
        FetchScheduler fetches,
        FetchStream fetchStream,
        ResyncBarriers barriers,
        ApplyScheduler applyScheduler,
        EntryProposer proposer,
        StoreExporter exporter,
        StoreImporter importer,
        Maintenance maintenance)
        implements MemberLinks.Handler {
    @Override
    public MessageHeader createHeader(int receiverIndex) {
        return new MessageHeader(
                engine.getQuorum().epoch(),
                engine.getQuorum().leaderIdOrSentinel(),
                engine.getQuorum().isLeader(),
                // Like a lost disk, a minority fork must not keep the others from a unanimous election.
                forks.isMinorityFork() ? DiskState.LOST : guard.getState(),
                elections.isElectable(),
                environment.wallClockMs().getAsLong(),
                engine.getHighWatermark(),
                barriers.getResyncOffset(receiverIndex),
                clock.getLocalLagMs(),
                guard.getRecords());
    }

    @Override
    public void handleMessage(int senderIndex, MessageHeader header, GroupMessage message) {
        boolean senderDiskLost = header.diskState() == DiskState.LOST
                || header.records().get(senderIndex).isBehind(guard.getRecord(senderIndex));
        guard.mergeRecords(senderIndex, header.records());
        if (namesOtherLeaderOfTerm(header)) {
            divergence.recordReusedTerm(header, header.term());
            // The report is not repeated, and shows whether this member must abstain from the next election.
            if (message instanceof CommitReport report) {
                forks.handleReport(senderIndex, report);
            }
            return;
        }
        guard.offerResyncOffset(header.resyncOffset());
        majorityClock.recordTime(senderIndex, header.wallClockMs());
        elections.handleHeader(senderIndex, header);
        if (header.leading() || engine.getQuorum().isLeader()) {
            clock.recordPeerLag(header.lagMs());
        }
        uplinkMonitor.handleMessage(senderIndex);
        // A pattern switch is slow without the C2 compiler.
        if (message instanceof Request request) {
            handleRequest(senderIndex, request, senderDiskLost ? DiskState.LOST : header.diskState());
        } else if (message instanceof Response response) {
            handleResponse(senderIndex, header, response);
        } else if (message instanceof EarlyResponse response) {
            applyScheduler.addReceivedBytes(
                    FetchMessages.getRecords(response.data()).sizeInBytes());
            fetchStream.addEarlyResponse(senderIndex, response);
        } else {
            handleMaintenanceMessage(senderIndex, header, message);
        }
    }

    private void handleMaintenanceMessage(int senderIndex, MessageHeader header, GroupMessage message) {
        maintenance.requestRun();
        if (message instanceof ChunkRequest request) {
            exporter.handleRequest(senderIndex, request);
        } else if (message instanceof ChunkResponse chunk) {
            importer.handleChunk(senderIndex, chunk);
        } else if (message instanceof ChunkRefusal refusal) {
            importer.handleRefusal(senderIndex, refusal);
        } else if (message instanceof HealthRequest request) {
            healthReporter.handleRequest(senderIndex, request);
        } else if (message instanceof HealthReport report) {
            healthMonitor.handleReport(senderIndex, header, report);
        } else if (message instanceof LossProbe) {
            lossCounters.handleProbe(senderIndex);
        } else if (message instanceof LossReport report) {
            lossCounters.handleReport(senderIndex, report);
        } else if (message instanceof TermEnds termEnds) {
            handleTermEnds(header, termEnds);
        } else if (message instanceof GroupMessage.DiskReport report) {
            diskSpace.setLevel(senderIndex, report.level());
        } else if (message instanceof ClockReport report) {
            majorityClock.addUnknownTimes(report.timesMs());
        } else if (message instanceof CommitReport report) {
            forks.handleReport(senderIndex, report);
        } else if (message instanceof FirstLiveTerm live) {
            // A voter that lacks a committed entry may also have missed later ones, which a rollback has removed.
            if (header.records().get(senderIndex).logOffset()
                    >= forks.createReport().position().offset()) {
                proposer.reportLeader(live.term());
            }
        } else if (message instanceof TransferProgress progress) {
            if (progress.stalled() && isLeaderOrFollowerOf(senderIndex)) {
                clock.expectPacketBursts();
            }
            exporter.extendDeadlines(senderIndex);
            transfer.recordProgress(senderIndex);
            recordContact(senderIndex, header);
        } else if (message instanceof KeepAlive || message instanceof GroupMessage.Padding) {
            recordContact(senderIndex, header);
        } else if (message instanceof UplinkRequest request) {
            uplinkTester.handleRequest(senderIndex, request);
        } else if (message instanceof UplinkReport report) {
            uplinkMonitor.handleReport(senderIndex, header, report);
        }
    }

    /** Restarts the timeout for a member whose fetch or response is delayed by a slow connection or a long turn. */
    private void recordContact(int senderIndex, MessageHeader header) {
        if (engine.getFollowedIndex() == senderIndex && header.leading()) {
            engine.restartFetchTimeout();
        } else if (engine.getQuorum().isLeader()
                && header.term() == engine.getQuorum().epoch()
                && countsTowardMajority(senderIndex, header.diskState())) {
            engine.recordFollowerContact(senderIndex);
        }
    }

    /** {@code termEnds} precedes a snapshot, which would replace this member's log. */
    private void handleTermEnds(MessageHeader leader, TermEnds termEnds) {
        int committedTerm = forks.createReport().position().term();
        if (termHistory.isTermReused(committedTerm, termEnds.encoded())) {
            divergence.recordReusedTerm(leader, committedTerm);
        }
        if (!divergence.isDiverged()) {
            termHistory.replaceTermEnds(termEnds.encoded());
        }
    }

    @Override
    public CommitReport createCommitReport() {
        return forks.createReport();
    }

    @Override
    public ClockReport createClockReport() {
        return new ClockReport(majorityClock.listTimesMs());
    }

    @Override
    public void handlePartialMessage(int senderIndex) {
        MessageHeader header = links.getLastHeader(senderIndex);
        if (header != null) {
            recordContact(senderIndex, header);
        }
        importer.handlePartialMessage(senderIndex);
        maintenance.requestRun();
    }

    @Override
    public void handleStalledMessage(int senderIndex) {
        if (isLeaderOrFollowerOf(senderIndex)) {
            clock.expectPacketBursts();
            links.sendMessage(senderIndex, new TransferProgress(/* stalled= */ true));
        }
    }

    private boolean isLeaderOrFollowerOf(int memberIndex) {
        return engine.getQuorum().isLeader() || engine.getFollowedIndex() == memberIndex;
    }

    @Override
    public void handleDisconnect(int memberIndex) {
        engine.getChannel().failRequest(memberIndex);
        fetches.handleDisconnect(memberIndex);
        elections.handleDisconnect(memberIndex);
        unanimousElection.handleDisconnect(memberIndex);
        transfer.handleDisconnect(memberIndex);
        preference.handleDisconnect(memberIndex);
        uplinkMonitor.handleDisconnect(memberIndex);
        uplinkTester.handleDisconnect(memberIndex);
        diskSpace.handleDisconnect(memberIndex);
        barriers.clearBarrier(memberIndex);
        exporter.cancelExports(memberIndex);
        importer.handleSourceFailure(memberIndex);
        guard.expediteWrite();
        maintenance.requestRun();
    }

    private void handleRequest(int senderIndex, Request request, DiskState senderDiskState) {
        if (request.data() instanceof FetchRequestData) {
            fetches.addFetch(senderIndex, request, countsTowardMajority(senderIndex, senderDiskState));
            if (senderDiskState != DiskState.COMPLETE) {
                barriers.requireBarrier(senderIndex);
            } else {
                barriers.clearBarrier(senderIndex);
            }
        } else if (request.data() instanceof VoteRequestData) {
            elections.handleVoteRequest(senderIndex, request, senderDiskState == DiskState.LOST);
        } else {
            if (request.data() instanceof EndQuorumEpochRequestData resignation) {
                transfer.handleResignation(resignation);
            }
            links.sendMessage(senderIndex, new Response(request.correlationId(), engine.handleRequest(request.data())));
        }
    }

    private boolean countsTowardMajority(int memberIndex, DiskState diskState) {
        return environment.members().isVoter(memberIndex)
                && (diskState == DiskState.COMPLETE
                        || !guard.excludesResyncingMembers()
                        || (diskState == DiskState.UNVERIFIED && unanimousElection.isUnanimousVoter(memberIndex)));
    }

    private void handleResponse(int senderIndex, MessageHeader header, Response response) {
        ApiMessage data = response.data();
        if (data instanceof VoteResponseData && !elections.acceptsVoteResponse()) {
            data = RequestChannel.createUnavailableResponse(data);
        } else if (namesForgottenLeadership(header)
                && data instanceof VoteResponseData vote
                && engine.getQuorum().isProspective()) {
            // In a group of two, the pre-vote must still count: this member may be the only one that can win.
            vote.topics().forEach(topic -> topic.partitions().getFirst().setLeaderId(-1));
        } else if (namesForgottenLeadership(header)) {
            data = RequestChannel.createUnavailableResponse(data);
        } else if (data instanceof FetchResponseData fetchResponse && FetchMessages.causesTruncation(fetchResponse)) {
            if (header.term() >= engine.getQuorum().epoch() && divergence.permitsTruncation(header, fetchResponse)) {
                guard.saveGuardState();
            } else {
                data = RequestChannel.createUnavailableResponse(data);
            }
        } else if (FetchMessages.isRecordsResponse(data)) {
            if (header.term() == engine.getQuorum().epoch()) {
                divergence.recordAgreement();
            }
            applyScheduler.addReceivedBytes(FetchMessages.getRecords(data).sizeInBytes());
            fetchStream.handleResponse(senderIndex, response.correlationId(), (FetchResponseData) data);
            return;
        }
        if (data instanceof VoteResponseData) {
            unanimousElection.handleVoteResponse(
                    senderIndex, header.diskState(), new Response(response.correlationId(), data));
            engine.runDueWork();
        } else {
            engine.handleResponse(senderIndex, response.correlationId(), data);
        }
    }

    /** Only members that were rolled back elect a second leader in a term. The library throws when it hears of one. */
    private boolean namesOtherLeaderOfTerm(MessageHeader header) {
        int leaderIndex = engine.getQuorum().leaderIdOrSentinel();
        return header.leaderIndex() != leaderIndex
                && header.term() == engine.getQuorum().epoch()
                && header.leaderIndex() >= 0
                && leaderIndex >= 0;
    }

    /** The library throws when it hears that it leads a term that its disk has lost. */
    private boolean namesForgottenLeadership(MessageHeader header) {
        int localIndex = environment.localIndex();
        return header.leaderIndex() == localIndex
                && (header.term() > engine.getQuorum().epoch()
                        || (header.term() == engine.getQuorum().epoch()
                                && engine.getQuorum().leaderIdOrSentinel() != localIndex));
    }
}
