package io.bwbroker.raft.replica;

import io.bwbroker.raft.replica.GroupMessage.Response;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.message.VoteRequestData;
import org.apache.kafka.common.message.VoteResponseData;
import org.apache.kafka.raft.EpochState;
import org.apache.kafka.raft.QuorumState;
import org.apache.kafka.raft.RaftRequest;
import org.jspecify.annotations.Nullable;

/**
 * Withholds from the library every vote that is cast by or for a member with an {@link DiskState#UNVERIFIED} disk, until
 * all members have granted theirs or report a lost disk. The winner then has the most up-to-date log of the whole group
 * and a term that no other member can lead, whatever the unverified members have forgotten.
 */
final class UnanimousElection {
    private final ReplicaEnvironment environment;
    private final RaftEngine engine;
    private final MemberLinks links;
    private final LostDiskGuard guard;
    private final Map<Integer, Response> heldVotes = new TreeMap<>();
    private final BitSet grantingMembers = new BitSet();
    /** The pre-vote or election that {@code heldVotes} and {@code grantingMembers} belong to. */
    private @Nullable EpochState round;

    /** The members that elected this one unanimously in {@code unanimousTerm}, and have been connected since. */
    private final BitSet unanimousVoters = new BitSet();

    private int unanimousTerm = -1;

    UnanimousElection(ReplicaEnvironment environment, RaftEngine engine, MemberLinks links, LostDiskGuard guard) {
        this.environment = environment;
        this.engine = engine;
        this.links = links;
        this.guard = guard;
    }

    /** Passes {@code response} to the library, now or once the vote is unanimous. */
    void handleVoteResponse(int senderIndex, DiskState senderDiskState, Response response) {
        QuorumState quorum = engine.getQuorum();
        EpochState currentRound = quorum.isNomineeState() ? quorum.nomineeStateOrThrow() : null;
        if (currentRound != round) {
            round = currentRound;
            heldVotes.clear();
            grantingMembers.clear();
        }
        boolean granted = ElectionCoordinator.isGranted((VoteResponseData) response.data());
        boolean current = round != null && answersCurrentRound(senderIndex, response);
        if (granted && current) {
            grantingMembers.set(senderIndex);
        }
        if (!granted || (senderDiskState != DiskState.UNVERIFIED && guard.getState() != DiskState.UNVERIFIED)) {
            completeRequest(senderIndex, response);
        } else if (current) {
            heldVotes.put(senderIndex, response);
        }
        if (!heldVotes.isEmpty() && isUnanimous()) {
            if (quorum.isCandidate()) {
                unanimousTerm = quorum.epoch();
                unanimousVoters.clear();
                unanimousVoters.or(grantingMembers);
            }
            heldVotes.forEach(this::completeRequest);
            heldVotes.clear();
        }
    }

    /** The member may return with another copy of its disk. */
    void handleDisconnect(int memberIndex) {
        heldVotes.remove(memberIndex);
        grantingMembers.clear(memberIndex);
        unanimousVoters.clear(memberIndex);
    }

    /** Returns whether the member cannot have forgotten a later term, so that its acknowledgements count. */
    boolean isUnanimousVoter(int memberIndex) {
        return unanimousTerm == engine.getQuorum().epoch() && unanimousVoters.get(memberIndex);
    }

    /** Ends a leadership that this member won with only a majority, before it learned that its disk is old. */
    void resignIfUnverified() {
        QuorumState quorum = engine.getQuorum();
        if (guard.getState() == DiskState.UNVERIFIED && quorum.isLeader() && unanimousTerm != quorum.epoch()) {
            engine.resignLeadership();
        }
    }

    /** Returns whether so many disks are lost or unverified that even the best log may lack a committed entry. */
    boolean isMajorityResyncing() {
        int resyncingCount = guard.isResyncing() && environment.members().isLocalVoter() ? 1 : 0;
        for (int index = 0; index < environment.members().getIndexCount(); index++) {
            MessageHeader header = links.getLastHeader(index);
            if (header != null
                    && header.diskState() != DiskState.COMPLETE
                    && environment.members().isVoter(index)) {
                resyncingCount++;
            }
        }
        return resyncingCount > environment.members().getVoterCount() / 2;
    }

    private boolean answersCurrentRound(int senderIndex, Response response) {
        RaftRequest.Outbound request = engine.getChannel().getPendingRequest(senderIndex);
        if (request == null
                || request.correlationId() != response.correlationId()
                || !(request.data() instanceof VoteRequestData)) {
            return false;
        }
        VoteRequestData.PartitionData vote = ElectionCoordinator.getPartition(request.data());
        return vote.replicaEpoch() == engine.getQuorum().epoch()
                && vote.preVote() == engine.getQuorum().isProspective();
    }

    private boolean isUnanimous() {
        for (int index = 0; index < environment.members().getIndexCount(); index++) {
            MessageHeader header = links.getLastHeader(index);
            boolean diskLost = header != null && header.diskState() == DiskState.LOST;
            if (index != environment.localIndex()
                    && environment.members().isVoter(index)
                    && !grantingMembers.get(index)
                    && !diskLost) {
                return false;
            }
        }
        return true;
    }

    private void completeRequest(int memberIndex, Response response) {
        engine.getChannel().completeRequest(memberIndex, response.correlationId(), response.data());
    }
}
