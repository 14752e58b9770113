package io.bwbroker.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.core.api.StateMachine;
import io.bwbroker.raft.replica.Replica.Role;
import io.bwbroker.raft.storage.CorruptDataException;
import io.bwbroker.raft.storage.FileMetadataStore;
import io.bwbroker.raft.storage.LogPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts a replica, without peers, on real files. */
class ReplicaDirectoryTest {
    @TempDir
    Path dataDirectory;

    @TempDir
    Path runDirectory;

    private static final class UnconnectedTransport implements GroupTransport, NetworkProbe {
        @Override
        public void setMembership(Membership membership) {}

        @Override
        public int getNeighbourCount() {
            return 0;
        }

        @Override
        public BitSet findReachableNeighbours() {
            return new BitSet();
        }

        @Override
        public void probeNeighbours(BitSet neighbours) {}

        @Override
        public long getRoundTripMs(int memberIndex) {
            return 0;
        }

        @Override
        public SendCounters readSendCounters(int memberIndex) {
            return SendCounters.UNKNOWN;
        }

        @Override
        public boolean isAckOverdue(int memberIndex, long periodMs) {
            return false;
        }

        @Override
        public long getRetransmitCount(int memberIndex) {
            return 0;
        }

        @Override
        public void setListener(Listener listener) {}

        @Override
        public void send(int memberIndex, ByteBuffer message) {}

        @Override
        public void reconnect(int memberIndex) {}
    }

    private static final class IdleStateMachine implements StateMachine {
        @Override
        public void restore() {}

        @Override
        public void applyEntry(byte[] entry) {}

        @Override
        public void onLeadershipGained(int term) {}

        @Override
        public void onLeadershipLost() {}

        @Override
        public Urgency getUrgency() {
            return Urgency.NONE;
        }

        @Override
        public byte[] pollEntry() {
            throw new AssertionError("pollEntry with urgency=NONE");
        }
    }

    private Role getRoleAtStart(int memberCount) {
        ReplicaEnvironment environment = new ReplicaEnvironment(
                new GroupMembers(
                        Membership.ofVoters(
                                0, List.of("a", "b", "c", "d", "e", "f", "g").subList(0, memberCount)),
                        "a"),
                new UnconnectedTransport(),
                new UnconnectedTransport(),
                System::nanoTime,
                System::currentTimeMillis,
                () -> 0,
                new Random(1),
                Runnable::run,
                Runnable::run);
        try (ReplicaDirectory directory =
                        ReplicaDirectory.open(dataDirectory, getProgressFile(), memberCount, Runnable::run);
                Replica replica = new RaftReplica(
                        environment, directory.getStorage(), new IdleStateMachine(), ReplicaOptions.DEFAULT)) {
            return replica.getStatus().role();
        }
    }

    private Path getProgressFile() {
        return runDirectory.resolve("progress");
    }

    private void runScript(String script, Path copy) throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder("sh", "-ec", script);
        builder.environment().put("DATA", dataDirectory.toString());
        builder.environment().put("PROGRESS", getProgressFile().toString());
        builder.environment().put("COPY", copy.toString());
        assertThat(builder.start().waitFor()).isZero();
    }

    private void damageFiles(String partName) throws IOException {
        try (Stream<Path> paths = Files.walk(dataDirectory.resolve(partName))) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                Files.writeString(file, "damaged".repeat(1000), StandardOpenOption.WRITE);
            }
        }
    }

    @Test
    void initializedDirectoryStartsAsFollowerAndIsNotInitializedTwice() {
        ReplicaDirectory.initialize(dataDirectory);
        assertThat(getRoleAtStart(3)).isEqualTo(Role.FOLLOWER);
        assertThat(getRoleAtStart(3)).isEqualTo(Role.FOLLOWER);
        assertThatThrownBy(() -> ReplicaDirectory.initialize(dataDirectory))
                .hasMessageContaining("already initialized");
    }

    /** Each script puts {@code $COPY}, an earlier copy of {@code $DATA}, back. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "rm -r $DATA/*; mv $COPY/* $DATA",
                "cp -a $COPY/. $DATA",
                "cp -r $COPY/. $DATA",
                // As rsync -a --inplace does: it skips the unchanged marker, and restores the other files' times.
                "rm $COPY/metadata/marker; cp -a $COPY/. $DATA",
                "rm $DATA/metadata/marker"
            })
    void copyIsUnverifiedAcrossRestarts(String restoreScript, @TempDir Path copy) throws Exception {
        ReplicaDirectory.initialize(dataDirectory);
        getRoleAtStart(3);
        runScript("cp -a $DATA/. $COPY; sleep 0.1", copy);
        assertThat(getRoleAtStart(3)).isEqualTo(Role.FOLLOWER);
        runScript(restoreScript, copy);
        assertThat(getRoleAtStart(3)).isEqualTo(Role.RECOVERING);
        assertThat(getRoleAtStart(3)).isEqualTo(Role.RECOVERING);
        try (OfflineReplica replica = new OfflineReplica(dataDirectory)) {
            assertThat(replica.isComplete()).isTrue();
        }
    }

    private void enterTerm(int term) {
        try (ReplicaDirectory directory = ReplicaDirectory.open(dataDirectory, 3, Runnable::run)) {
            ElectionStore.initializeTerm(
                    new VersionedMetadata(directory.getStorage().metadata()), term);
        }
        assertThat(getRoleAtStart(3)).isEqualTo(Role.FOLLOWER);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cp -al $DATA/. $COPY",
                "tar --atime-preserve -cf $COPY/data.tar -C $DATA .",
                "chmod -R go-w $DATA"
            })
    void changeOfAttributesIsNoEvidence(String script, @TempDir Path copy) throws Exception {
        ReplicaDirectory.initialize(dataDirectory);
        enterTerm(1);
        runScript("sleep 0.05; " + script, copy);
        assertThat(getRoleAtStart(3)).isEqualTo(Role.FOLLOWER);
        Files.delete(getProgressFile());
        assertThat(getRoleAtStart(3)).isEqualTo(Role.FOLLOWER);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cp -a $COPY/data/. $DATA",
                "cp -a $COPY/data/. $DATA; cp -a $COPY/progress $PROGRESS",
                "cp -r $COPY/data/. $DATA; cp $COPY/progress $PROGRESS"
            })
    void rollbackThatKeepsTheInodesIsUnverified(String restoreScript, @TempDir Path copy) throws Exception {
        ReplicaDirectory.initialize(dataDirectory);
        enterTerm(1);
        runScript("cp -a $DATA $COPY/data; cp -a $PROGRESS $COPY/progress; sleep 0.05", copy);
        enterTerm(2);
        runScript(restoreScript, copy);
        assertThat(getRoleAtStart(3)).isEqualTo(Role.RECOVERING);
    }

    @ParameterizedTest
    @CsvSource({"false, 1, false", "true, 2, false", "false, 2, true"})
    void changeTimeIsEvidenceOnlyAfterAPowerLoss(boolean closed, long secondBootId, boolean expectedEvidence)
            throws Exception {
        ReplicaDirectory.initialize(dataDirectory);
        try (FileMetadataStore metadata = FileMetadataStore.open(dataDirectory.resolve("metadata"))) {
            FileRollbackEvidence evidence = new FileRollbackEvidence(metadata, getProgressFile(), 1);
            evidence.renew();
            evidence.writeContent(new RollbackEvidence.Content(new Progress(3, 1, 10), LogPosition.START));
            if (closed) {
                evidence.close();
            }
            runScript("sleep 0.05; chmod -R go-w $DATA", runDirectory);
            assertThat(new FileRollbackEvidence(metadata, getProgressFile(), secondBootId).getCopyEvidence() != null)
                    .isEqualTo(expectedEvidence);
        }
    }

    @Test
    void progressFileThatIsAheadOfTheDiskMakesItUnverified() {
        ReplicaDirectory.initialize(dataDirectory);
        try (ReplicaDirectory directory = ReplicaDirectory.open(dataDirectory, getProgressFile(), 3, Runnable::run)) {
            directory
                    .getStorage()
                    .rollbackEvidence()
                    .writeContent(new RollbackEvidence.Content(new Progress(3, 1, 10), LogPosition.START));
        }
        assertThat(getRoleAtStart(3)).isEqualTo(Role.RECOVERING);
    }

    @Test
    void missingOrDamagedProgressFileIsNoEvidence() throws IOException {
        ReplicaDirectory.initialize(dataDirectory);
        Files.writeString(getProgressFile(), "\1" + "damaged".repeat(10));
        assertThat(getRoleAtStart(3)).isEqualTo(Role.FOLLOWER);
        Files.delete(getProgressFile());
        assertThat(getRoleAtStart(3)).isEqualTo(Role.FOLLOWER);
    }

    @Test
    void emptyDirectoryStaysRecoveringAcrossRestarts() {
        assertThat(getRoleAtStart(3)).isEqualTo(Role.RECOVERING);
        assertThat(getRoleAtStart(3)).isEqualTo(Role.RECOVERING);
    }

    @ParameterizedTest
    @ValueSource(strings = {"metadata", "log", "store"})
    void damagedDataIsMovedAside(String partName) throws IOException {
        ReplicaDirectory.initialize(dataDirectory);
        getRoleAtStart(3);
        damageFiles(partName);
        assertThat(getRoleAtStart(3)).isEqualTo(Role.RECOVERING);
        assertThat(dataDirectory.resolve("damaged").resolve(partName)).isNotEmptyDirectory();
    }

    @Test
    void onlyMemberStopsAndKeepsItsDamagedData() throws IOException {
        ReplicaDirectory.initialize(dataDirectory);
        damageFiles("metadata");
        assertThatThrownBy(() -> getRoleAtStart(1))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("single-node domain");
        assertThat(dataDirectory.resolve("damaged")).doesNotExist();
    }

    @Test
    void directoryOfAnotherGroupSizeIsRefused() {
        ReplicaDirectory.initialize(dataDirectory);
        getRoleAtStart(3);
        assertThatThrownBy(() -> getRoleAtStart(5)).hasMessageContaining("memberCount=3");
    }
}
