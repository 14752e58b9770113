package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.DiskSpace;
import io.bwbroker.raft.replica.RaftReplica;
import org.junit.jupiter.api.Test;

/** The leader acts on the best level of disk space that a connected majority has. */
class DiskSpaceTest {
    private final GroupFixture fixture = GroupFixture.startGroup(3, 1);
    private final int leader = fixture.group.findLeader();
    private final int first = fixture.getFollower(1);
    private final int second = fixture.getFollower(2);

    @Test
    void followersCountAsTheLeaderDoes() {
        assertThat(setLevel(first, DiskSpace.CRITICAL)).isEqualTo(DiskSpace.SUFFICIENT);
        assertThat(setLevel(second, DiskSpace.LOW)).isEqualTo(DiskSpace.LOW);
        assertThat(setLevel(second, DiskSpace.CRITICAL)).isEqualTo(DiskSpace.CRITICAL);
        assertThat(setLevel(first, DiskSpace.SUFFICIENT)).isEqualTo(DiskSpace.SUFFICIENT);
        assertThat(setLevel(leader, DiskSpace.LOW)).isEqualTo(DiskSpace.LOW);
    }

    @Test
    void stoppedMemberHasNoSpaceUntilItReturns() {
        setLevel(first, DiskSpace.LOW);
        fixture.group.crashMember(second);
        fixture.waitUntil("the leader sheds", () -> getReplica(leader).getDiskSpace() == DiskSpace.LOW);

        fixture.group.startMember(second);
        fixture.waitUntil("the leader admits", () -> getReplica(leader).getDiskSpace() == DiskSpace.SUFFICIENT);
    }

    @Test
    void restartedMemberLearnsTheLevels() {
        setLevel(first, DiskSpace.LOW);
        setLevel(second, DiskSpace.LOW);
        fixture.group.crashMember(leader);
        fixture.group.startMember(leader);
        fixture.awaitConvergence();
        fixture.scheduler.runFor(2_000);

        assertThat(getReplica(leader).getDiskSpace()).isEqualTo(DiskSpace.LOW);
    }

    /** Returns the leader's resulting level. */
    private DiskSpace setLevel(int memberIndex, DiskSpace level) {
        fixture.group
                .getProcess(memberIndex)
                .execute(() -> getReplica(memberIndex).setLocalDiskSpace(level));
        fixture.scheduler.runFor(50);
        return getReplica(leader).getDiskSpace();
    }

    private RaftReplica getReplica(int memberIndex) {
        return (RaftReplica) fixture.group.getProcess(memberIndex).getReplica();
    }
}
