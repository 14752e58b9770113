package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.RollbackScenario.ABANDON;
import static io.bwbroker.simulation.scenario.RollbackScenario.FORCE;
import static io.bwbroker.simulation.scenario.RollbackScenario.PLAIN;
import static io.bwbroker.simulation.scenario.WitnessScenario.HUB;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.api.ResumeOptions;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.Reservation;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.Scheduler;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A witness keeps the newest deposits, and a restore knows whether they reach back to its backup. */
class WitnessWindowTest {
    private static final int WINDOW_BYTES = 16 << 10;
    private static final int REQUEST_COUNT = 200;

    private final WitnessScenario hub = new WitnessScenario(2, WINDOW_BYTES);

    @Test
    void restoreWithinTheWindowIsWhole() {
        fillWindow();
        Snapshot backup = hub.base.createSnapshot(HUB);
        Reservation expected = hub.reserveLocally("newest");
        assertThat(measureStoredBytes("n0")).isBetween(WINDOW_BYTES / 2, WINDOW_BYTES);
        assertThat(hub.base.getWitnesses(HUB).witnesses())
                .allMatch(witness -> witness.windowStartMs() > 0 && witness.maxWindowBytes() == WINDOW_BYTES);

        hub.restoreHub(backup);

        hub.resumeHub(PLAIN).getValue();
        assertThat(hub.reserveLocally("newest")).isEqualTo(expected);
        hub.base.finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossFromBeforeTheWindowNeedsTheOperator(boolean isRollback) {
        Snapshot snapshot = hub.base.createSnapshot(HUB);
        long snapshotMs = hub.getTimeMs();
        fillWindow();
        Reservation expected = hub.reserveLocally("newest");
        long lossMs = hub.getTimeMs();
        hub.base.rollBack(HUB, snapshot);
        if (!isRollback) {
            hub.base.getGroup(HUB).restore(snapshot, /* awaitsOperator= */ false);
        }
        hub.base.start(HUB);
        hub.base.runForMs(10_000);

        RecoveryReport report = hub.base.getRecovery(HUB);
        assertThat(report.state()).isEqualTo(RecoveryReport.State.AWAITING_RESUME);
        assertThat(report.missingDepositsUntilMs() - Scheduler.EPOCH_MS).isBetween(snapshotMs, lossMs);
        assertThat(RestoreTest.getFailureKind(hub.base.await(hub.startRequest("local0", HUB))))
                .isEqualTo(Reply.Kind.UNAVAILABLE);
        assertThat(RestoreTest.getFailureKind(hub.resumeHub(FORCE))).isEqualTo(Reply.Kind.CONFLICT);

        hub.resumeHub(new ResumeOptions(/* force= */ false, /* abandonsDeposits= */ true))
                .getValue();
        assertThat(hub.reserveLocally("newest")).isEqualTo(expected);
        hub.restoreHub(hub.base.createSnapshot(HUB));
        hub.resumeHub(PLAIN).getValue();
    }

    @Test
    void formerWitnessFillsTheGap() {
        hub.base.pinWitnesses(HUB, "n0");
        Snapshot backup = hub.base.createSnapshot(HUB);
        int count = depositUntilOnlyN0HasTheOldest();

        hub.restoreHub(backup);

        hub.resumeHub(PLAIN).getValue();
        assertThat(hub.base.getCounts(HUB).getChargeCount()).isEqualTo(count);
    }

    @Test
    void abandonedGapDoesNotReturnFromAFormerWitness() {
        hub.base.pinWitnesses(HUB, "n0");
        Snapshot backup = hub.base.createSnapshot(HUB);
        int count = depositUntilOnlyN0HasTheOldest();
        hub.base.stop("n0");
        hub.restoreHub(backup);
        hub.resumeHub(ABANDON).getValue();
        hub.base.runForMs(1_000);
        long retainedCount = hub.base.getCounts(HUB).getChargeCount();
        assertThat(retainedCount).isBetween(1L, count - 1L);

        hub.base.stop(HUB);
        hub.base.start("n0");
        hub.restoreHub(backup);
        hub.resumeHub(PLAIN).getValue();

        assertThat(hub.base.getCounts(HUB).getChargeCount()).isEqualTo(retainedCount);
    }

    /** The witnesses' last dropped chunk is abandoned, which says nothing about those between the two backups. */
    @Test
    void abandonedGapDoesNotHideAnEarlierOne() {
        Snapshot olderBackup = hub.base.createSnapshot(HUB);
        hub.reserveLocally("between");
        Snapshot backup = hub.base.createSnapshot(HUB);
        fillWindow();
        hub.restoreHub(backup);
        hub.resumeHub(ABANDON).getValue();
        hub.base.runForMs(1_000);

        hub.restoreHub(olderBackup);

        assertThat(hub.base.getRecovery(HUB).missingDepositsUntilMs()).isPositive();
        assertThat(RestoreTest.getFailureKind(hub.resumeHub(PLAIN))).isEqualTo(Reply.Kind.CONFLICT);
    }

    @Test
    void newWitnessGetsOnlyTheWindow() {
        hub.base.pinWitnesses(HUB, "n0");
        Snapshot backup = hub.base.createSnapshot(HUB);
        fillWindow();
        int[] sentBytes = {0};
        hub.base.federation.getNetwork().setBorderInterceptor(envelope -> {
            sentBytes[0] += envelope.parseBorderMessage().getDepositBatch().getSerializedSize();
            return false;
        });

        hub.base.pinWitnesses(HUB, "n1");
        hub.base.runForMs(1_000);

        assertThat(hub.listWitnesses()).containsExactly("n1");
        assertThat(sentBytes[0]).isBetween(WINDOW_BYTES / 2, WINDOW_BYTES);
        hub.base.stop("n0");
        hub.restoreHub(backup);
        assertThat(hub.base.getRecovery(HUB).missingDepositsUntilMs()).isPositive();
    }

    @Test
    void windowStaysBoundedAcrossARestartOfTheWitness() {
        fillWindow();
        hub.base.stop("n0");
        hub.base.start("n0");
        hub.base.runForMs(5_000);
        DepositChunk newestBeforeRestart = hub.listStoredChunks("n0").getLast();

        IntStream.range(0, REQUEST_COUNT).forEach(index -> hub.reserveLocally("later" + index));
        hub.base.runForMs(100);

        assertThat(measureStoredBytes("n0")).isBetween(WINDOW_BYTES / 2, WINDOW_BYTES);
        assertThat(hub.listStoredChunks("n0")).doesNotContain(newestBeforeRestart);
    }

    /** Such an owner would not notice a gap. */
    @Test
    void witnessDropsNothingOfThePreviousRelease() {
        hub.base.rewriteBorderMessages(HUB, message -> {
            if (message.hasEvidence()) {
                message.getEvidenceBuilder().clearFeatureLevel();
            }
        });
        hub.base.stop(HUB);
        hub.base.start(HUB);
        hub.reserveLocally("oldest");
        hub.base.runForMs(100);
        DepositChunk oldest = hub.listStoredChunks("n0").getFirst();

        fillWindow();

        assertThat(hub.listStoredChunks("n0").getFirst()).isEqualTo(oldest);
        assertThat(measureStoredBytes("n0")).isLessThan(2 * WINDOW_BYTES);
        assertThat(hub.base.getWitnesses(HUB).hasQuorum()).isFalse();
    }

    /** n0 keeps the deposits from its time as the witness, of which its successor n1 drops the first. Returns the number of reservations. */
    private int depositUntilOnlyN0HasTheOldest() {
        int count = 0;
        while (measureStoredBytes("n0") < WINDOW_BYTES / 2) {
            hub.reserveLocally("local" + count++);
        }
        hub.base.pinWitnesses(HUB, "n1");
        hub.base.runForMs(1_000);
        while (hub.base.getWitnesses(HUB).witnesses().getFirst().windowStartMs() == 0) {
            hub.reserveLocally("local" + count++);
        }
        return count;
    }

    private void fillWindow() {
        IntStream.range(0, REQUEST_COUNT).forEach(index -> hub.reserveLocally("local" + index));
        hub.base.runForMs(100);
    }

    private int measureStoredBytes(String witnessId) {
        return hub.listStoredChunks(witnessId).stream()
                .mapToInt(DepositChunk::getSerializedSize)
                .sum();
    }
}
