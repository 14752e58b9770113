package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.raft.replica.Replica.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreTransferTest {
    private final GroupFixture fixture = GroupFixture.startGroup(3, 1, GroupFixture.SMALL_CHECKPOINTS);
    private final SimulatedGroup<HistoryStateMachine> group = fixture.group;
    private final int leader = group.findLeader();
    private final int importer = fixture.getFollower(1);
    private final int source = fixture.getFollower(2);

    /** Returns while {@code importer} is partway through a transfer that lasts many checkpoints. */
    private void beginImportUnderLoad() {
        group.crashMember(importer);
        fixture.commitEntries(2000);
        group.setDiskLatency(importer, 30);
        fixture.startLoad(2);
        group.startMember(importer);
        fixture.awaitRole(importer, Role.RECOVERING);
        fixture.scheduler.runFor(500);
        assertThat(group.getStatus(importer).role()).isEqualTo(Role.RECOVERING);
    }

    private void assertImportCompletes() {
        fixture.waitUntil(
                "the import completes", () -> group.getStatus(importer).ready());
        assertThat(group.getStateMachine(importer).getRestoreCount()).isEqualTo(2);
        fixture.stopLoad();
        fixture.awaitConvergence();
    }

    @Test
    void logStaysBoundedAndKeepsATailForAShortOutage() {
        fixture.commitEntries(1000);
        fixture.awaitConvergence();
        SimulatedDisk disk = group.getDisk(leader);
        assertThat(disk.getLogEndOffset() - disk.getLogStartOffset()).isBetween(100L, 210L);
        group.crashMember(importer);
        fixture.commitEntries(90);
        group.startMember(importer);
        fixture.awaitConvergence();
        assertThat(group.getStateMachine(importer).getRestoreCount()).isEqualTo(1);
    }

    @Test
    void oneTransferSufficesUnderLoad() {
        beginImportUnderLoad();
        assertImportCompletes();
    }

    @Test
    void transferSurvivesTheDeathOfItsSource() {
        beginImportUnderLoad();
        group.crashMember(source);
        assertImportCompletes();
    }

    @Test
    void importerVotesButDoesNotLead() {
        beginImportUnderLoad();
        fixture.stopLoad();
        fixture.scheduler.runFor(200);
        group.crashMember(leader);
        assertThat(fixture.awaitRole(source, Role.LEADER)).isLessThan(100);
        assertThat(group.getStatus(importer).role()).isEqualTo(Role.RECOVERING);
        assertImportCompletes();
    }

    @Test
    void importerIsStillRecoveringAfterARestart() {
        beginImportUnderLoad();
        group.cutPower(importer);
        group.startMember(importer);
        assertThat(group.getStatus(importer).role()).isEqualTo(Role.RECOVERING);
        assertImportCompletes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dataSurvivesTheLeadersDiskWhileOneFollowerImportsAndTheOtherWasDown(boolean restartSource) {
        beginImportUnderLoad();
        group.setDiskLatency(importer, 100);
        group.crashMember(source);
        fixture.commitEntries(500);
        group.setDiskLatency(source, 100);
        if (restartSource) {
            group.startMember(source);
            fixture.scheduler.runFor(300);
        }
        assertThat(group.getStatus(importer).role()).isEqualTo(Role.RECOVERING);
        group.wipeDisk(leader);
        group.cutPower(source);
        group.setDiskLatency(importer, 1);
        group.setDiskLatency(source, 1);
        group.startAll();
        fixture.commitEntries(10);
        fixture.awaitConvergence();
    }

    @Test
    void memberWhoseStoreIsAheadOfItsLogResyncs() {
        fixture.commitEntries(250);
        fixture.awaitConvergence();
        group.crashMember(importer);
        SimulatedDisk disk = group.getDisk(importer);
        disk.truncateLog(disk.storePosition.offset() - 10);
        group.startMember(importer);
        assertThat(group.getStatus(importer).role()).isEqualTo(Role.RECOVERING);
        fixture.commitEntries(10);
        fixture.awaitConvergence();
    }
}
