package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.Reply;
import io.bwbroker.proto.Extension;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.Envelope;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ExtensionTest {
    private final Scenario scenario = new Scenario(
            Scenario.createChain().addLink("direct", "d0", "d2", Scenario.CAPACITY_MBPS),
            BrokerOptions.DEFAULT,
            Set.of());
    private final long endS = scenario.reserve("feed", 1_000).getValue().getEndS();

    @Test
    void eachExtensionFollowsTheLatestOfItsChain() {
        assertThat(extend("a", "feed").getValue().getStartS()).isEqualTo(endS);
        assertThat(extend("b", "feed").getValue().getStartS()).isEqualTo(endS + 1_800);
        assertThat(extend("c", "a").getValue().getStartS()).isEqualTo(endS + 3_600);
        assertThat(listExtensions("feed")).containsExactly("a", "b", "c");
        assertThat(listExtensions("a")).containsExactly("c");
    }

    @Test
    void releasedExtensionCanBeBoughtAgain() {
        extend("a", "feed");
        scenario.release("a");

        assertThat(listExtensions("feed")).isEmpty();
        assertThat(extend("b", "feed").getValue().getStartS()).isEqualTo(endS);
    }

    @Test
    void racingExtensionsFollowEachOther() {
        List<ClientCall<Reservation>> calls = Stream.of("a", "b", "c", "b")
                .map(id -> scenario.client.reserve(
                        scenario.getLeader("d0"), id, createExtension("feed").build()))
                .toList();
        scenario.runUntilSettled();

        assertThat(calls)
                .extracting(call -> call.getValue().getStartS() - endS)
                .containsExactly(0L, 1_800L, 3_600L, 1_800L);
    }

    @Test
    void extensionWaitsForOneThatAnEarlierLeaderLeftUndecided() {
        scenario.dropTypes(Signal.Type.HELD);
        extend("a", "feed");
        scenario.crashLeader("d0");
        ClientCall<Reservation> second = extend("b", "feed");
        scenario.finishAndExpect("a", Phase.CONFIRMED);

        assertThat(second.getValue().getStartS()).isEqualTo(endS + 1_800);
    }

    /** Other calls take their IDs while they wait, and are pending at their timeout. */
    @Test
    void waitingExtensionsAreNotAnsweredWithOtherRequests() {
        scenario.dropSignals(envelope -> envelope.signal().getType() == Signal.Type.COMMITTED
                || (envelope.signal().getType() == Signal.Type.HELD
                        && Envelope.parseAttempt(envelope.signal().getAttempt())
                                .getRequestId()
                                .equals("a")));
        extend("a", "feed");
        scenario.crashLeader("d0");
        ClientCall<Reservation> single = extend("b", "feed");
        ClientCall<GroupStatus> group = scenario.client.reserveGroup(
                scenario.getLeader("d0"),
                "g",
                Map.of("c", createExtension("feed").build()));
        scenario.reserve("b", 1_000);
        scenario.client.reserveGroup(
                scenario.getLeader("d0"), "g", Map.of("c", Scenario.createRequest("d0", "d2", 1_000)));
        scenario.runForMs(6_000);

        assertThat(List.of(RestoreTest.getFailureKind(single), RestoreTest.getFailureKind(group)))
                .containsOnly(Reply.Kind.PARAMETER_MISMATCH);
        scenario.finishAndExpect("a", Phase.CONFIRMED);
    }

    @Test
    void releaseNamesWhatStaysBooked() {
        extend("a", "feed");
        scenario.reserve(
                "backup", Scenario.createRequest("d0", "d2", 1_000).toBuilder().setDiverseFrom("feed"));

        Reservation released = scenario.release("feed").getValue();

        assertThat(released.getBackupsList()).containsExactly("backup");
        assertThat(listExtensions("feed")).containsExactly("a");
    }

    @Test
    void endedIntervalIsInvalid() {
        ReservationRequest.Builder request = Scenario.createRequest("d0", "d2", 1).toBuilder()
                .setStartS(endS - 4_200)
                .setDurationS(600);

        assertThat(scenario.reserve("ended", request).getReply()).asString().contains("INVALID", "already ended");
    }

    private ClientCall<Reservation> extend(String requestId, String baseId) {
        return scenario.reserve(requestId, createExtension(baseId));
    }

    private static ReservationRequest.Builder createExtension(String baseId) {
        return ReservationRequest.newBuilder().setExtendedRequestId(baseId).setDurationS(1_800);
    }

    private List<String> listExtensions(String requestId) {
        ClientCall<Reservation> call = scenario.client.getReservation(scenario.getLeader("d0"), requestId);
        scenario.runUntilSettled();
        return call.getValue().getExtensionsList().stream()
                .map(Extension::getRequestId)
                .toList();
    }
}
