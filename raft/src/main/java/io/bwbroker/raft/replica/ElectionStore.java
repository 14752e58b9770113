package io.bwbroker.raft.replica;

import io.bwbroker.raft.log.DurableRaftLog;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.raft.ElectionState;
import org.apache.kafka.raft.QuorumStateStore;
import org.apache.kafka.raft.ReplicaKey;
import org.apache.kafka.server.common.KRaftVersion;

/**
 * Persists the term, vote and leader. The library writes them before it acts in a new role, so this is also where the
 * log changes between the leader's background syncs and a follower's inline syncs.
 */
final class ElectionStore implements QuorumStateStore {
    private static final String METADATA_NAME = "election";
    private static final int NONE = -1;

    private record Election(int term, int leaderIndex, int votedIndex, int membershipVersion) {}

    private final VersionedMetadata metadata;
    private final DurableRaftLog log;
    private final int localIndex;
    private final GroupMembers members;
    private Election election;
    private long termStartOffset;

    ElectionStore(ReplicaEnvironment environment, VersionedMetadata metadata, DurableRaftLog log) {
        this.metadata = metadata;
        this.log = log;
        localIndex = environment.localIndex();
        members = environment.members();
        ByteBuffer input = metadata.readValue(METADATA_NAME);
        election = input == null
                ? new Election(0, NONE, NONE, 0)
                : new Election(input.getInt(), input.get(), input.get(), input.hasRemaining() ? input.getInt() : 0);
        syncLog();
    }

    /** Returns what the election state and the log now hold durably. A truncation lowers the result. */
    Progress getDurableProgress() {
        boolean decided = election.leaderIndex != NONE || election.votedIndex != NONE;
        long electionCounter = 2L * election.term + (decided ? 1 : 0);
        long durableOffset = log.getDurableEndOffset();
        // Until a leader's first record is durable, the log's last term is not that of its durable prefix.
        return durableOffset == log.endOffset().offset() || durableOffset > termStartOffset
                ? new Progress(electionCounter, log.lastFetchedEpoch(), durableOffset)
                : new Progress(electionCounter, 0, 0);
    }

    @Override
    public Optional<ElectionState> readElectionState() {
        Set<Integer> voters = new HashSet<>(members.listLibraryVoters());
        // No leader or vote outlasts its membership, whose indexes may name other nodes now.
        if (election.membershipVersion != members.getMembership().version()) {
            return Optional.of(
                    ElectionState.withUnknownLeader(Math.max(election.term, log.lastFetchedEpoch()) + 1, voters));
        }
        // The library restarts a member that voted for itself as a candidate, and throws when it then asks for votes
        // with a log of that same term. A member that knows the leader grants no vote, so it needs no record of one.
        boolean lostElection = election.votedIndex == localIndex
                && election.leaderIndex != localIndex
                && (election.leaderIndex != NONE || log.lastFetchedEpoch() == election.term);
        if (lostElection && election.leaderIndex == NONE) {
            return Optional.of(ElectionState.withUnknownLeader(election.term + 1, voters));
        }
        Optional<ReplicaKey> votedKey = election.votedIndex == NONE || lostElection
                ? Optional.empty()
                : Optional.of(ReplicaKey.of(election.votedIndex, ReplicaKey.NO_DIRECTORY_ID));
        if (election.leaderIndex != NONE) {
            return Optional.of(ElectionState.withElectedLeader(election.term, election.leaderIndex, votedKey, voters));
        }
        return Optional.of(votedKey.map(key -> ElectionState.withVotedCandidate(election.term, key, voters))
                .orElseGet(() -> ElectionState.withUnknownLeader(election.term, voters)));
    }

    @Override
    public void writeElectionState(ElectionState state, KRaftVersion version) {
        // A former leader must not vote or fetch with a log end that a power loss could still remove.
        syncLog();
        // An only voter commits before its sync has finished, and its learner would apply that entry.
        log.setBackgroundFlush(
                state.isLeader(localIndex) && (members.getVoterCount() > 1 || members.getMemberCount() == 1));
        Election next = new Election(
                state.epoch(),
                state.leaderIdOrSentinel(),
                state.hasVoted() ? state.votedKey().id() : NONE,
                members.getMembership().version());
        if (!next.equals(election)) {
            writeElection(metadata, next);
            election = next;
        }
    }

    /** Starts a restored member in {@code term}, without a vote or a leader. */
    static void initializeTerm(VersionedMetadata metadata, int term) {
        writeElection(metadata, new Election(term, NONE, NONE, 0));
    }

    private static void writeElection(VersionedMetadata metadata, Election election) {
        metadata.writeValue(
                METADATA_NAME,
                output -> output.putInt(election.term)
                        .put((byte) election.leaderIndex)
                        .put((byte) election.votedIndex)
                        .putInt(election.membershipVersion));
    }

    private void syncLog() {
        termStartOffset = log.endOffset().offset();
        if (log.getDurableEndOffset() < termStartOffset) {
            log.flush(true);
        }
    }

    /** The library uses the path in messages only. */
    @Override
    public Path path() {
        return Path.of(METADATA_NAME);
    }

    @Override
    public void clear() {
        throw new UnsupportedOperationException("the election state is never cleared");
    }
}
