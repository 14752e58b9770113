package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The last domain acts as one on afa51d9: it ignores {@code SUPERSEDE}, and may have freed the old reservation with the commit of the new one. */
class LegacyReplacementTest {
    private final WriteOffScenario scenario = new WriteOffScenario();
    private final RollbackScenario base = scenario.base;

    @Test
    void domainThatChargesNothingKeepsTheOldReservation() {
        FederationSpec spec = WriteOffScenario.createSpec();
        spec.editTerms("d3").getPricingBuilder().setSetupFeeMicros(0).setMicrosPerGbpsHour(0);
        WriteOffScenario unpriced = new WriteOffScenario(spec);
        unpriced.reserve("old", unpriced.createRequest(600));
        unpriced.base.dropSignals("t", "d0", Signal.Type.COMMITTED);
        unpriced.startRequest("new", WriteOffScenario.createReplacement("old").setPath(WriteOffScenario.BYPASS_PATH));
        unpriced.base.stop("t");
        unpriced.base.dropSignals("d0", "d1", Signal.Type.SUPERSEDE);

        unpriced.writeOff("d0", "t");
        unpriced.base.runForMs(20_000);

        assertThat(unpriced.getReservation("old").getPhase()).isEqualTo(Reservation.Phase.CONFIRMED);
        assertThat(unpriced.getReservation("new").getPhase()).isEqualTo(Reservation.Phase.RELEASED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldReservationEndsIfADomainBeforeTheDeadOneSealsUnversionedReceipts(boolean isUnversioned) {
        WriteOffScenario forked = new WriteOffScenario(
                WriteOffScenario.createSpec().addLink("fork", "d1", "t", RollbackScenario.CAPACITY_MBPS));
        forked.reserve("old", forked.createRequest(600));
        forked.base.dropSignals("t", "d1", Signal.Type.COMMITTED);
        forked.startRequest(
                "new",
                WriteOffScenario.createReplacement("old")
                        .setPath(Path.newBuilder().addAllLinks(List.of("l0", "fork", "out"))));
        forked.base.stop("t");
        List<Envelope> answers = new ArrayList<>();
        forked.base
                .federation
                .getNetwork()
                .setInterceptor(
                        envelope -> envelope.matches("d1", "d0", Signal.Type.RELEASED) && answers.add(envelope));
        forked.startWriteOff("d1", "t");
        forked.base.runForMs(10_000);

        Signal.Builder answer = answers.getLast().signal().toBuilder();
        if (isUnversioned) {
            answer.addReceipts(ByteString.copyFromUtf8("a receipt without a version"));
        }
        forked.base
                .federation
                .getNetwork()
                .deliver(
                        new Envelope("d1", "d0", answer.build()),
                        forked.base.federation.getDomain("d0").getLeader());
        forked.base.runForMs(5_000);

        assertThat(forked.getReservation("new").getPhase()).isEqualTo(Reservation.Phase.RELEASED);
        assertThat(Reservations.isTerminated(forked.getReservation("old"))).isEqualTo(isUnversioned);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void oldReservationEndsOnlyIfADomainBeyondTheDeadOneHasFreedIt(boolean isFreed, boolean failsOver) {
        scenario.reserve("old", scenario.createRequest(600));
        base.dropSignals("t", "d0", Signal.Type.COMMITTED);
        scenario.startRequest("new", WriteOffScenario.createReplacement("old").setPath(WriteOffScenario.BYPASS_PATH));
        if (isFreed) {
            Signal signal = Signal.newBuilder()
                    .setType(Signal.Type.SUPERSEDE)
                    .setAttempt(scenario.getReservation("new").getAttempt())
                    .build();
            base.federation
                    .getNetwork()
                    .deliver(
                            new Envelope("t", "d3", signal),
                            base.federation.getDomain("d3").getLeader());
            base.runForMs(100);
        }
        base.stop("t");
        base.dropSignals("d2", "d3", Signal.Type.SUPERSEDE);

        scenario.writeOff("d0", "t");
        if (failsOver) {
            base.getGroup("d0").electLeader(0);
        }
        base.runForMs(20_000);

        Reservation old = scenario.getReservation("old");
        assertThat(old.getPhase()).isEqualTo(isFreed ? Reservation.Phase.RELEASED : Reservation.Phase.CONFIRMED);
        assertThat(Reservations.isTerminated(old)).isEqualTo(isFreed);
        assertThat(scenario.getReservation("new").getPhase()).isEqualTo(Reservation.Phase.RELEASED);
    }
}
