package io.bwbroker.raft.replica;

import com.google.errorprone.annotations.Immutable;
import io.bwbroker.core.api.StateMachine;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** One member of a domain's Raft group. It drives a {@link StateMachine}, and is used on the state thread only. */
public interface Replica extends AutoCloseable {
    enum Role {
        LEADER,
        FOLLOWER,
        CANDIDATE,
        RECOVERING
    }

    /**
     * {@code leaderIndex} is -1 if no leader is known. The role is {@code LEADER} exactly while the state machine has
     * leadership. {@code ready} means that the node is that leader, or has caught up with one that it follows.
     */
    @Immutable
    record Status(Role role, int term, int leaderIndex, boolean ready) {}

    @Immutable
    record Statistics(long appliedOffset, long logEndOffset, long proposedEntryCount, long leaderChangeCount) {}

    /**
     * Does all work that is due, proposals included. The caller calls it again after every batch of events, and after
     * the returned number of nanoseconds at the latest.
     */
    long poll();

    Status getStatus();

    /** {@code listener} runs whenever the status changes, after the state machine was told of a change of leadership. */
    void addStatusListener(Consumer<Status> listener);

    Statistics getStatistics();

    /** Returns the members that this node knows. The indexes in this interface refer to them. */
    Membership getMembership();

    /** Returns whether the other voters would have an available majority without {@code nodeId}. Only the leader knows that. */
    boolean canRemoveMember(String nodeId);

    /** Returns the latest Unix time that a majority of the clocks has reached, if a majority is known. Where unknown clocks leave several candidates, it is the earliest that is not behind {@code referenceTimeMs}. */
    OptionalLong getMajorityTimeMs(long referenceTimeMs);

    /** Hands leadership to an up-to-date follower, if this node leads and is not the only member. */
    void transferLeadership();

    /** Hands leadership to {@code targetIndex}, if this node leads and {@link #canLead} holds for that other member. */
    void transferLeadership(int targetIndex);

    /** Returns whether the member is this node, or a connected follower of this node that is not resyncing. */
    boolean canLead(int memberIndex);

    /** Returns whether this node has long heard from neither a leader nor a majority, so that no election will give it a leader. */
    boolean isCutOff();

    @Override
    void close();
}
