package io.bwbroker.raft.replica;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * The {@link Membership} under which a replica runs. It is the latest of those in the node's configuration, on its disk, in its
 * committed log and in its peers' reports. All of them have been committed, so they differ only in age.
 */
public final class GroupMembers {
    private static final String METADATA_NAME = "membership";

    private final String localId;
    private final int localIndex;

    @SuppressWarnings("NullAway.Init")
    private VersionedMetadata metadata;

    private Membership active;
    /** Is on the disk, and becomes active before the replica sends another message. */
    private Membership latest;

    private int voterCount;
    private int memberCount;

    public GroupMembers(Membership configured, String localId) {
        this.localId = localId;
        localIndex = configured.nodeIds().indexOf(localId);
        if (localIndex < 0) {
            throw new IllegalArgumentException("localId=" + localId + " is not in " + configured.nodeIds());
        }
        active = configured;
        latest = configured;
    }

    /** Must precede every other call. */
    void loadMembership(VersionedMetadata source) {
        metadata = source;
        ByteBuffer input = metadata.readValue(METADATA_NAME);
        Membership stored = input == null ? null : Membership.readFrom(input);
        if (stored != null && stored.version() >= latest.version()) {
            latest = stored;
        } else if (latest.version() > 0) {
            saveLatest();
        }
        activateLatest();
    }

    /** Stores {@code committed} if it is the latest so far. */
    void offerMembership(Membership committed) {
        if (committed.version() > latest.version()) {
            latest = committed;
            saveLatest();
        }
    }

    private void saveLatest() {
        metadata.writeValue(METADATA_NAME, output -> output.put(latest.encode()));
    }

    boolean isOutdated() {
        return latest.version() != active.version();
    }

    void activateLatest() {
        active = latest;
        voterCount = active.listVoterIds().size();
        memberCount = active.listMemberIds().size();
    }

    Membership getMembership() {
        return active;
    }

    int getLocalIndex() {
        return localIndex;
    }

    /** Returns whether this node is no longer a member. Another one may have its index. */
    boolean isRemoved() {
        return !active.getNodeId(localIndex).equals(localId);
    }

    boolean isVoter(int memberIndex) {
        return active.isVoter(memberIndex) && (memberIndex != localIndex || !isRemoved());
    }

    boolean isLocalVoter() {
        return isVoter(localIndex);
    }

    /** Returns the voter set for the library. That of a removed node must only be without its index, since it connects to nobody. */
    List<Integer> listLibraryVoters() {
        return isRemoved()
                ? List.of((localIndex + 1) % Membership.MAX_MEMBER_COUNT)
                : active.streamVoterIndexes().boxed().toList();
    }

    int getVoterCount() {
        return voterCount;
    }

    /** Includes the learner. */
    int getMemberCount() {
        return memberCount;
    }

    /** Returns a number that exceeds the index of every member. */
    int getIndexCount() {
        return active.nodeIds().size();
    }

    int getMajorityCount() {
        return voterCount / 2 + 1;
    }
}
