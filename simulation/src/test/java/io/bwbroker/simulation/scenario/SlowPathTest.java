package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.Reply;
import io.bwbroker.proto.PathMarker;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.SignalNetwork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A signal that waits in a queue is not repeated, and causes no refusal. A lost one is repeated at a bounded rate. */
class SlowPathTest {
    private final Scenario scenario = Scenario.startChain();
    private final SignalNetwork network = scenario.federation.getNetwork();

    /** The first holds alone are 8 s of work for the slow domain. The backstops of the origin and of a holder each add one signal a second. */
    @ParameterizedTest
    @ValueSource(strings = {"d0", "d1", "d2"})
    void slowDomainCausesNoRefusalAndFewRepetitions(String slowDomainId) {
        network.setProcessingTimeUs(slowDomainId, 40_000);
        reserveAll(200);
        scenario.runForMs(45_000);

        assertThat(scenario.getModel("d2").getChargeCount()).isEqualTo(200);
        assertThat(countSent("d0", "d1", Signal.Type.HOLD) + countSent("d0", "d1", Signal.Type.COMMIT))
                .isBetween(400, 400 + 2 * 45);
    }

    /** Only the markers toward d1 have shown the round trip of 10 s when the first signal toward d2 leaves. */
    @Test
    void queueOfAnotherPathSuppressesRepetitions() {
        network.setDelayUs("d0", "d1", 5_000_000);
        scenario.client.reserve(scenario.getLeader("d0"), "near", Scenario.createRequest("d0", "d1", 1));
        scenario.runForMs(12_000);
        int initialCount = countSent("d0", "d1", Signal.Type.HOLD);
        scenario.reserve("r", 1);
        scenario.runForMs(9_000);

        assertThat(findReservation("r").getPhase()).isEqualTo(Reservation.Phase.UNDECIDED);
        assertThat(countSent("d0", "d1", Signal.Type.HOLD) - initialCount).isEqualTo(1);
    }

    @Test
    void slowLogCausesNoRefusal() {
        scenario.blockCommits("d1");
        ClientCall<Reservation> call = scenario.reserve("r", 1);
        scenario.runForMs(20_000);

        assertThat(call.getValue().getPhase()).isEqualTo(Reservation.Phase.UNDECIDED);
        scenario.finishAndExpect("r", Reservation.Phase.CONFIRMED);
    }

    /** The other domains accept an arrival time for 5 minutes. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestOutlastsItsArrivalTime(boolean grouped) {
        ReservationRequest request = Scenario.createRequest("d0", "d2", 1);
        scenario.blockCommits("d1");
        if (grouped) {
            scenario.client.reserveGroup(scenario.getLeader("d0"), "group", Map.of("r", request));
        } else {
            scenario.client.reserve(scenario.getLeader("d0"), "r", request);
        }
        scenario.runForMs(600_000);

        scenario.finishAndExpect("r", Reservation.Phase.CONFIRMED);
    }

    @Test
    void slowPathCausesNoRefusalAfterAFault() {
        network.setCut("d1", "d2", true);
        scenario.runForMs(1_000);
        scenario.reserve("r", 1);
        scenario.runForMs(1_000);
        scenario.blockCommits("d2");
        network.setCut("d1", "d2", false);
        scenario.runForMs(100_000);

        scenario.finishAndExpect("r", Reservation.Phase.CONFIRMED);
    }

    @Test
    void slowPathShedsQuote() {
        network.setProcessingTimeUs("d1", 3_000_000);
        ClientCall<Reservation> call =
                scenario.client.quote(scenario.getLeader("d0"), Scenario.createRequest("d0", "d2", 1));
        scenario.runForMs(5_200);

        assertThat(call.getReply())
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.kind()).isEqualTo(Reply.Kind.OVERLOADED));
    }

    /** The hold of "first" fills the link of d0, and is older than a deadline when "second" meets it. */
    @Test
    void holdOnSlowPathHasNotStalled() {
        scenario.blockCommits("d2");
        scenario.reserve("first", Scenario.CAPACITY_MBPS);
        scenario.client.reserve(scenario.getLeader("d0"), "second", Scenario.createRequest("d0", "d1", 1));
        scenario.runForMs(15_000);
        scenario.finishAndExpect("first", Reservation.Phase.CONFIRMED);

        assertThat(findReservation("second").getRefusal().getReason()).isEqualTo(Refusal.Reason.CAPACITY);
    }

    /** A hung process keeps its session for up to 3 s. */
    @Test
    void refusesOnceTheSessionOfSlowDomainHasEnded() {
        network.setProcessingTimeUs("d2", 100_000_000);
        ClientCall<Reservation> call = scenario.reserve("r", 1);
        scenario.runForMs(2_600);
        network.setCut("d1", "d2", true);
        scenario.runForMs(1_600);

        assertThat(call.getValue().getRefusal().getReason()).isEqualTo(Refusal.Reason.UNREACHABLE);
    }

    @Test
    void repetitionRateIsIndependentOfBacklog() {
        scenario.dropTypes(Signal.Type.COMMIT);
        reserveAll(500);
        scenario.runForMs(2_000);
        int initialCount = countSent("d0", "d1", Signal.Type.COMMIT);
        scenario.runForMs(10_000);
        assertThat(countSent("d0", "d1", Signal.Type.COMMIT) - initialCount).isLessThan(1_000);

        scenario.dropTypes();
        scenario.runForMs(2_000);
        assertThat(scenario.getModel("d2").getChargeCount()).isEqualTo(500);
    }

    /** Round trips of 12 s look like a standing queue. Until they end, each COMMIT is lost, and at last the markers are too. */
    @ParameterizedTest
    @ValueSource(ints = {0, 15_000})
    void resolvesHoldsSoonAfterALongDelayHasEnded(int markerLossMs) {
        network.setDelayUs("d0", "d1", 6_000_000);
        scenario.dropTypes(Signal.Type.COMMIT);
        scenario.reserve("r", 1);
        scenario.runForMs(45_000);
        network.setDelayUs("d0", "d1", 1_000);
        network.setMarkerInterceptor(_ -> true);
        scenario.runForMs(markerLossMs);
        assertThat(scenario.checked.model().countHolds()).isPositive();

        network.setMarkerInterceptor(_ -> false);
        scenario.dropTypes();
        scenario.runForMs(10_000);
        assertThat(scenario.checked.model().countHolds()).isZero();
    }

    @Test
    void backstopReleasesHoldWithoutMarkers() {
        network.setMarkerInterceptor(_ -> true);
        scenario.dropTypes(Signal.Type.ABORT);
        ClientCall<Reservation> call = scenario.reserve(
                "r", Scenario.createRequest("d0", "d2", 1).toBuilder().setMaxPriceMicros(1));
        assertThat(call.getValue().getRefusal().getReason()).isEqualTo(Refusal.Reason.PRICE);
        assertThat(scenario.checked.model().countHolds()).isEqualTo(2);

        scenario.dropTypes();
        scenario.runForMs(5_000);
        assertThat(scenario.checked.model().countHolds()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"d1", "d2"})
    void repeatsByTimerTowardPreviousRelease(String oldDomainId) {
        scenario.hideFeatureLevel(oldDomainId);
        List<Envelope> markers = new ArrayList<>();
        network.setMarkerInterceptor(envelope ->
                envelope.from().equals(oldDomainId) || (envelope.to().equals(oldDomainId) && markers.add(envelope)));
        scenario.dropSignals(envelope -> envelope.matches("d1", "d2", Signal.Type.HOLD));
        ClientCall<Reservation> call = scenario.reserve("r", 1);
        scenario.dropTypes();
        scenario.runForMs(400);

        assertThat(call.getValue().getPhase()).isEqualTo(Reservation.Phase.CONFIRMED);
        assertThat(markers).isEmpty();
    }

    @Test
    void returnsMarkerOfNeighbourWhoseLevelWasLost() {
        scenario.hideFeatureLevel("d0");
        scenario.dropTypes(Signal.Type.HOLD);
        ClientCall<Reservation> call = scenario.reserve("r", 1);
        scenario.dropTypes();
        scenario.runForMs(400);

        assertThat(call.isAnswered()).isTrue();
        assertThat(call.getValue().getPhase()).isEqualTo(Reservation.Phase.CONFIRMED);
    }

    @Test
    void ignoresMarkerOfAnotherLeader() {
        network.setProcessingTimeUs("d1", 100_000_000);
        scenario.reserve("r", 1);
        scenario.runForMs(500);
        for (long sentMs : List.of(-1_000_000L, Long.MAX_VALUE)) {
            PathMarker.Builder marker = PathMarker.newBuilder()
                    .addAllDomains(List.of("d0", "d1", "d2"))
                    .setReturning(true)
                    .setSentMs(sentMs);
            scenario.deliver("d1", "d0", Signal.newBuilder().setMarker(marker).build());
        }
        List<String> senderIds = new ArrayList<>();
        network.setMarkerInterceptor(envelope -> senderIds.add(envelope.from()));
        scenario.runForMs(1_000);

        assertThat(senderIds).contains("d0");
        assertThat(countSent("d0", "d1", Signal.Type.HOLD)).isOne();
    }

    @Test
    void relaysOnlyMarkersThatFitTheirPath() {
        List<String> receiverIds = new ArrayList<>();
        network.setMarkerInterceptor(envelope -> receiverIds.add(envelope.to()));
        for (List<String> domains : List.of(
                List.<String>of(),
                List.of("d1", "d2"),
                List.of("d0", "d2"),
                List.of("d2", "d1", "d0"),
                List.of("d0", "d1", "no name"),
                Collections.nCopies(100, "d1"))) {
            deliverMarker(domains);
        }
        assertThat(receiverIds).isEmpty();

        deliverMarker(List.of("d0", "d1", "d2"));
        deliverMarker(List.of("d0", "d1", "unknown"));
        assertThat(receiverIds).containsExactly("d2", "d0");
    }

    private void deliverMarker(List<String> domains) {
        scenario.deliver(
                "d0",
                "d1",
                Signal.newBuilder()
                        .setMarker(PathMarker.newBuilder().addAllDomains(domains))
                        .build());
    }

    private void reserveAll(int requestCount) {
        IntStream.range(0, requestCount)
                .forEach(index -> scenario.client.reserve(
                        scenario.getLeader("d0"), "r" + index, Scenario.createRequest("d0", "d2", 1)));
    }

    private Reservation findReservation(String requestId) {
        return scenario.getModel("d0").findReservation(CheckedClient.getReservationId("d0", requestId));
    }

    private int countSent(String from, String to, Signal.Type type) {
        return scenario.listSent(from, to, type).size();
    }
}
