package io.bwbroker.raft.replica;

import io.bwbroker.core.api.DiskSpace;
import io.bwbroker.raft.replica.GroupMessage.DiskReport;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Exchanges the members' levels of disk space. A full disk stops only its member, so the group needs space on a connected majority.
 * Each connection starts at {@code SUFFICIENT}, where a member of the previous release stays.
 */
final class MajorityDiskSpace {
    private final ReplicaEnvironment environment;
    private final MemberLinks links;
    private final DiskSpace[] levels;
    /** The local level as each member knows it. */
    private final DiskSpace[] sentLevels;

    private boolean allSufficient = true;

    MajorityDiskSpace(ReplicaEnvironment environment, MemberLinks links) {
        this.environment = environment;
        this.links = links;
        levels = new DiskSpace[Membership.MAX_MEMBER_COUNT];
        Arrays.fill(levels, DiskSpace.SUFFICIENT);
        sentLevels = levels.clone();
    }

    void setLevel(int memberIndex, DiskSpace level) {
        levels[memberIndex] = level;
        allSufficient = Arrays.stream(levels).allMatch(DiskSpace.SUFFICIENT::equals);
    }

    void handleDisconnect(int memberIndex) {
        sentLevels[memberIndex] = DiskSpace.SUFFICIENT;
        setLevel(memberIndex, DiskSpace.SUFFICIENT);
    }

    void sendReports() {
        DiskSpace localLevel = levels[environment.localIndex()];
        for (int index = 0; index < levels.length; index++) {
            if (sentLevels[index] != localLevel && links.isConnected(index)) {
                sentLevels[index] = localLevel;
                links.sendMessage(index, new DiskReport(localLevel));
            }
        }
    }

    /** Returns the best level that a majority has, or the worst of the connected voters if they are fewer. */
    DiskSpace getLevel() {
        if (allSufficient) {
            return DiskSpace.SUFFICIENT;
        }
        return IntStream.range(0, levels.length)
                .filter(index -> index == environment.localIndex() || links.isVoterConnected(index))
                .mapToObj(index -> levels[index])
                .sorted()
                .limit(environment.getMajorityCount())
                .toList()
                .getLast();
    }
}
