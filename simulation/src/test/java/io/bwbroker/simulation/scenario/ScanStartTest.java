package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan returns what follows the backup, and not the history before it. Each test ends with the check that no outcome is lost. */
class ScanStartTest {
    /** More than one bucket of the ledger's indexes. */
    private static final int OLD_COUNT = 600;

    private final RollbackScenario scenario = new RollbackScenario(3, 3);
    private final List<Integer> pageSizes = new ArrayList<>();

    ScanStartTest() {
        for (int index = 0; index < OLD_COUNT; index++) {
            scenario.reserve("old-" + index, index % 20 == 19 ? 30_000 : 1);
            if (index % 20 == 1) {
                release("old-" + index);
            }
        }
        scenario.reserve("last", 1);
        rewriteMessages(_ -> {});
    }

    @ParameterizedTest
    @CsvSource({"d0, false", "d1, false", "d2, false", "d0, true", "d1, true", "d2, true"})
    void scanReturnsOnlyTheLoss(String domainId, boolean rollsBack) {
        Snapshot backup = scenario.createSnapshot(domainId);
        changeState();

        if (rollsBack) {
            scenario.rollBack(domainId, backup);
        } else {
            scenario.restore(domainId, backup);
        }
        scenario.startAndResume(domainId);

        assertThat(countReturnedRecords()).isBetween(3, 20);
        scenario.finish();
    }

    @ParameterizedTest
    @ValueSource(strings = {"d0", "d1"})
    void scanReturnsTheCommitOfAHoldOfTheBackup(String domainId) {
        scenario.dropSignals("d1", "d0", Signal.Type.HELD);
        scenario.checker.reserve("d0", "held", scenario.createRequest(1));
        scenario.runForMs(50);
        scenario.deliverAllSignals();
        Snapshot backup = scenario.createSnapshot(domainId);
        assertThat(scenario.reserve("held", 1).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
        changeState();

        scenario.restore(domainId, backup);
        scenario.startAndResume(domainId);

        assertThat(countReturnedRecords()).isBetween(4, 30);
        scenario.finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neighbourThatHasRecoveredTheAnchorReturnsEverything(boolean neighbourBackupHasAnchor) {
        Snapshot neighbourBackup = scenario.createSnapshot("d1");
        if (!neighbourBackupHasAnchor) {
            scenario.reserve("anchor", 1);
        }
        Snapshot backup = scenario.createSnapshot("d0");
        release("old-0");
        scenario.reserve("new", 1);
        scenario.restore("d1", neighbourBackup);
        scenario.restore("d0", backup);

        scenario.startAndResume("d0", "d1");

        assertThat(countReturnedRecords() > OLD_COUNT / 2).isEqualTo(!neighbourBackupHasAnchor);
        scenario.finish();
    }

    @Test
    void backupOfAnUnfinishedRecoveryKeepsTheEarlierStart() {
        Snapshot backup = scenario.createSnapshot("d1");
        changeState();
        scenario.restore("d1", backup);
        scenario.federation
                .getNetwork()
                .setBorderInterceptor(envelope -> envelope.from().equals("d0")
                        && envelope.parseBorderMessage().hasScanPage());
        scenario.start("d1");
        scenario.runForMs(2_000);
        scenario.restore("d1", scenario.createSnapshot("d1"));
        scenario.federation.getNetwork().setBorderInterceptor(_ -> false);

        scenario.startAndResume("d1");

        assertThat(countReturnedRecords()).isLessThan(40);
        scenario.finish();
    }

    @Test
    void neighbourThatIgnoresTheStartReturnsEverything() {
        rewriteMessages(message -> {
            if (message.hasScanRequest()) {
                message.getScanRequestBuilder().clearAnchorAttempt().clearAfterDepositId();
            }
        });
        Snapshot backup = scenario.createSnapshot("d0");
        changeState();

        scenario.restore("d0", backup);
        scenario.startAndResume("d0");

        assertThat(countReturnedRecords()).isGreaterThan(OLD_COUNT);
        scenario.finish();
    }

    private void changeState() {
        release("old-0");
        scenario.reserve("new", 1);
        scenario.reserve("refused", 30_000);
        scenario.reserve("released", 1);
        release("released");
        scenario.runForMs(1_500);
    }

    private void release(String requestId) {
        assertThat(scenario.await(scenario.checker.release("d0", requestId))
                        .getValue()
                        .getPhase())
                .isEqualTo(Phase.RELEASED);
    }

    private void rewriteMessages(Consumer<BorderMessage.Builder> editor) {
        scenario.rewriteBorderMessages(
                editor.andThen(message -> pageSizes.add(message.getScanPage().getRecordsCount())));
    }

    private int countReturnedRecords() {
        return pageSizes.stream().mapToInt(Integer::intValue).sum();
    }
}
