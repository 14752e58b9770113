package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The neighbours show a domain that all of its disks were rolled back, and it recovers by itself. */
class RollbackTest {
    @ParameterizedTest
    @CsvSource({"d0,1", "d1,1", "d2,1", "d0,3", "d1,3", "d2,3"})
    void detectsRollbackBeforeFirstAdmission(String domainId, int nodeCount) {
        RollbackScenario scenario = new RollbackScenario(3, nodeCount);
        Snapshot snapshot = scenario.createSnapshot(domainId);
        Reservation lost = scenario.reserve("lost", 16_000).getValue();

        scenario.rollBack(domainId, snapshot);
        scenario.start(domainId);
        List<ClientCall<Reservation>> calls = List.of(
                scenario.checker.reserve("d0", "lost", scenario.createRequest(16_000)),
                scenario.checker.reserve("d0", "new", scenario.createRequest(16_000)));
        calls.forEach(scenario::await);
        scenario.runForMs(1_000);

        assertThat(scenario.getRecovery(domainId).state()).isEqualTo(RecoveryReport.State.SERVING);
        assertThat(scenario.reserve("lost", 16_000).getValue()).isEqualTo(lost);
        assertThat(scenario.reserve("new", 16_000).getValue().getRefusal().getReason())
                .isEqualTo(Refusal.Reason.CAPACITY);
        scenario.finish();
    }

    /** d2 has no neighbour that remembers, until d1 has recovered. */
    @Test
    void passesEvidenceToNeighbourThatWasRolledBackToo() {
        RollbackScenario scenario = new RollbackScenario(3, 3);
        Snapshot first = scenario.createSnapshot("d1");
        Snapshot second = scenario.createSnapshot("d2");
        scenario.reserve("lost", 16_000);
        scenario.rollBack("d1", first);
        scenario.rollBack("d2", second);
        scenario.start("d2", "d1");
        scenario.finish();
    }

    @ParameterizedTest
    @ValueSource(strings = {"d0", "d1", "d2"})
    void recoversRelease(String domainId) {
        RollbackScenario scenario = new RollbackScenario(3, 3);
        scenario.reserve("r", 16_000);
        Snapshot snapshot = scenario.createSnapshot(domainId);
        scenario.await(scenario.checker.release("d0", "r"));
        scenario.rollBack(domainId, snapshot);
        scenario.start(domainId);
        scenario.finish();
    }

    /**
     * d2 has lost the commit of "old" and its vote on "new", and no witness has a later position. The next leader of d1 repeats the {@code HOLD}
     * of "new", for which d2 must not make another offer.
     */
    @Test
    void keepsVoteOnReplacementOfLostCommit() {
        assertThat(replaceAndListOutcomes(/* rollsBack= */ true))
                .isEqualTo(replaceAndListOutcomes(/* rollsBack= */ false));
    }

    /** Returns the phases and the hops of the old reservation and of its replacement. */
    private static List<List<Object>> replaceAndListOutcomes(boolean rollsBack) {
        FederationSpec spec = FederationSpec.createChain(3, 3, RollbackScenario.CAPACITY_MBPS);
        // The offer of a replacement then carries what the tiers keep.
        spec.editTerms("d2").addRefundTiers(RefundTier.newBuilder().setRefundPercent(33));
        RollbackScenario scenario = new RollbackScenario(spec);
        scenario.runForMs(2_000);
        scenario.federation
                .getNetwork()
                .setBorderInterceptor(envelope -> envelope.from().equals("d2")
                        && envelope.parseBorderMessage().hasSignedPosition());
        scenario.dropSignals("d1", "d2", Signal.Type.COMMIT);
        ReservationRequest request = scenario.createRequest(1_000).toBuilder()
                .setStartS(Scheduler.EPOCH_MS / 1000 + 3_600)
                .build();
        ClientCall<Reservation> old = scenario.checker.reserve("d0", "old", request);
        Snapshot snapshot = scenario.createSnapshot("d2");
        scenario.deliverAllSignals();
        scenario.await(old);
        ReservationRequest replacement = ReservationRequest.newBuilder()
                .setReplaces("old")
                .setMbps(6_000)
                .build();
        scenario.federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.signal().getType() == Signal.Type.COMMIT);
        scenario.checker.reserve("d0", "new", replacement);
        scenario.runForMs(100);
        if (rollsBack) {
            scenario.rollBack("d2", snapshot);
            scenario.start("d2");
            scenario.runForMs(100);
        }
        scenario.getGroup("d1").electLeader(0);
        scenario.runForMs(100);
        scenario.deliverAllSignals();
        scenario.finish();

        return Stream.of(
                        scenario.checker.reserve("d0", "old", request),
                        scenario.checker.reserve("d0", "new", replacement))
                .map(call -> scenario.await(call).getValue())
                .map(outcome -> List.<Object>of(outcome.getPhase(), outcome.getHopsList()))
                .toList();
    }

    @Test
    void detectsSecondRollback() {
        RollbackScenario scenario = new RollbackScenario(3, 3);
        for (String requestId : List.of("first", "second")) {
            Snapshot snapshot = scenario.createSnapshot("d1");
            scenario.reserve(requestId, 8_000);
            scenario.rollBack("d1", snapshot);
            scenario.start("d1");
            scenario.finish();
        }
    }

    /** The origin has lost three terms, in which it has only placed holds. */
    @Test
    void originAbortsHoldsOfLostTermsAndRepeatsNoAttemptId() {
        RollbackScenario scenario = new RollbackScenario(3, 3);
        List<Attempt> attempts = new ArrayList<>();
        scenario.federation.getNetwork().setInterceptor(envelope -> {
            if (envelope.matches("d0", "d1", Signal.Type.HOLD)) {
                attempts.add(Envelope.parseAttempt(envelope.signal().getAttempt()));
            }
            return envelope.signal().getType() == Signal.Type.HELD;
        });
        Snapshot snapshot = scenario.createSnapshot("d0");
        for (int i = 0; i < 3; i++) {
            scenario.getGroup("d0").electLeader(0);
            scenario.runForMs(50);
            scenario.checker.reserve("d0", "r" + i, scenario.createRequest(1_000));
            scenario.runForMs(50);
        }
        scenario.rollBack("d0", snapshot);
        scenario.deliverAllSignals();
        scenario.start("d0");
        scenario.runForMs(3_000);
        Attempt later = Envelope.parseAttempt(
                scenario.reserve("later", 1_000).getValue().getAttempt());
        assertThat(attempts).extracting(Attempt::getTerm).contains(later.getTerm(), later.getTerm() + 2);
        assertThat(attempts).extracting(Attempt::getSequence).doesNotContain(later.getSequence());
        scenario.finish();
    }

    /** The operator has resumed the domain on its old state. It recovers as soon as the neighbour returns. */
    @Test
    void recoversFromNeighbourThatReturnsLate() {
        RollbackScenario scenario = new RollbackScenario(3, 3);
        Snapshot snapshot = scenario.createSnapshot("d1");
        scenario.await(scenario.checker.reserve("d1", "east", Scenario.createRequest("d1", "d2", 16_000)));
        scenario.stop("d2");
        scenario.rollBack("d1", snapshot);
        scenario.start("d1");
        scenario.runForMs(1_000);
        scenario.await(scenario.checker.resume("d1", true)).getValue();
        scenario.await(scenario.checker.reserve("d1", "west", Scenario.createRequest("d1", "d0", 1_000)))
                .getValue();

        scenario.start("d2");
        scenario.runForMs(1_000);
        scenario.checker.reserve("d1", "east", Scenario.createRequest("d1", "d2", 16_000));
        scenario.finish();
    }
}
