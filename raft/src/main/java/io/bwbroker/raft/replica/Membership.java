package io.bwbroker.raft.replica;

import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.Immutable;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The nodes of a group. A node keeps its index for as long as it is a member. See journal/decisions/membership.md.
 *
 * @param version 0 for the group's first membership. Each later one has a higher version.
 * @param nodeIds by member index, with {@link #UNUSED} at the index of a removed node
 * @param learnerIndex the member that replicates without a vote, or {@link #NO_LEARNER}
 */
@Immutable
public record Membership(int version, ImmutableList<String> nodeIds, int learnerIndex) {
    public static final int MAX_MEMBER_COUNT = 7;
    public static final int NO_LEARNER = -1;
    public static final String UNUSED = "";

    public Membership {
        List<String> usedIds = nodeIds.stream().filter(id -> !id.equals(UNUSED)).toList();
        boolean isLearnerValid = learnerIndex == NO_LEARNER
                || (learnerIndex >= 0
                        && learnerIndex < nodeIds.size()
                        && !nodeIds.get(learnerIndex).equals(UNUSED));
        if (nodeIds.size() > MAX_MEMBER_COUNT
                || usedIds.stream().distinct().count() < usedIds.size()
                || !isLearnerValid
                || usedIds.size() < (learnerIndex == NO_LEARNER ? 1 : 2)) {
            throw new IllegalArgumentException("nodeIds=" + nodeIds + " must have 1 to " + MAX_MEMBER_COUNT
                    + " distinct IDs, of which one is not at learnerIndex=" + learnerIndex);
        }
    }

    /** Returns a membership in which all of {@code nodeIds} vote. */
    public static Membership ofVoters(int version, List<String> nodeIds) {
        return new Membership(version, ImmutableList.copyOf(nodeIds), NO_LEARNER);
    }

    static Membership readFrom(ByteBuffer input) {
        int version = input.getInt();
        int learnerIndex = input.get();
        ImmutableList.Builder<String> nodeIds = ImmutableList.builder();
        for (int remainingCount = input.get(); remainingCount > 0; remainingCount--) {
            byte[] id = new byte[Byte.toUnsignedInt(input.get())];
            input.get(id);
            nodeIds.add(new String(id, StandardCharsets.US_ASCII));
        }
        return new Membership(version, nodeIds.build(), learnerIndex);
    }

    byte[] encode() {
        int idBytes = nodeIds.stream().mapToInt(id -> 1 + id.length()).sum();
        ByteBuffer output = ByteBuffer.allocate(Integer.BYTES + 2 + idBytes)
                .putInt(version)
                .put((byte) learnerIndex)
                .put((byte) nodeIds.size());
        nodeIds.forEach(id -> output.put((byte) id.length()).put(id.getBytes(StandardCharsets.US_ASCII)));
        return output.array();
    }

    /** Returns {@link #UNUSED} if no member has {@code index}. */
    public String getNodeId(int index) {
        return index >= 0 && index < nodeIds.size() ? nodeIds.get(index) : UNUSED;
    }

    public boolean isVoter(int index) {
        return index != learnerIndex && !getNodeId(index).equals(UNUSED);
    }

    public IntStream streamVoterIndexes() {
        return IntStream.range(0, nodeIds.size()).filter(this::isVoter);
    }

    public List<String> listVoterIds() {
        return streamVoterIndexes().mapToObj(nodeIds::get).toList();
    }

    /** Includes the learner. */
    public List<String> listMemberIds() {
        return nodeIds.stream().filter(id -> !id.equals(UNUSED)).toList();
    }

    public int countMajority() {
        return (int) streamVoterIndexes().count() / 2 + 1;
    }

    /** Gives {@code nodeId} the lowest unused index. */
    Membership addLearner(int newVersion, String nodeId) {
        List<String> ids = new ArrayList<>(nodeIds);
        if (!ids.contains(UNUSED)) {
            ids.add(UNUSED);
        }
        int index = ids.indexOf(UNUSED);
        ids.set(index, nodeId);
        return new Membership(newVersion, ImmutableList.copyOf(ids), index);
    }

    Membership promoteLearner(int newVersion) {
        return new Membership(newVersion, nodeIds, NO_LEARNER);
    }

    Membership removeMember(int newVersion, int index) {
        List<String> ids = new ArrayList<>(nodeIds);
        ids.set(index, UNUSED);
        return new Membership(newVersion, ImmutableList.copyOf(ids), index == learnerIndex ? NO_LEARNER : learnerIndex);
    }
}
