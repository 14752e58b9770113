package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.SignalNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The chain d0, d1, d2, in which one border takes 150 ms one way. All times are virtual. */
class DistanceTest {
    private static final long ROUND_TRIP_MS = 302;
    /** For the replication rounds of a call. */
    private static final long SLACK_MS = 25;

    private static final ReservationRequest REQUEST = Scenario.createRequest("d0", "d2", 1);

    /** The small window keeps the tests short: 200 calls a second then fill it as 3,200 fill the default. */
    private final Scenario scenario = new Scenario(
            FederationSpec.createChain(3, 3, Scenario.CAPACITY_MBPS),
            new BrokerOptions(32, 50, 1_000_000, 60_000),
            Set.of());

    private final SignalNetwork network = scenario.federation.getNetwork();

    @ParameterizedTest
    @ValueSource(strings = {"d0", "d2"})
    void setupsAndReleasesReachTheirFloorWithoutRepetition(String distantId) {
        network.setDelayUs("d1", distantId, 150_000);

        long[] setupsMs = measureCalls(600, 5, this::reserve);
        scenario.runForMs(2_000);
        long[] releasesMs =
                measureCalls(600, 5, index -> scenario.client.release(scenario.getLeader("d0"), "r" + index));

        assertThat(LongStream.of(setupsMs).max().orElseThrow()).isLessThan(3 * ROUND_TRIP_MS);
        assertThat(LongStream.of(setupsMs).skip(300).max().orElseThrow()).isLessThan(2 * ROUND_TRIP_MS + SLACK_MS);
        assertThat(LongStream.of(releasesMs).skip(300).max().orElseThrow()).isLessThan(ROUND_TRIP_MS + SLACK_MS);
        for (Signal.Type type : List.of(Signal.Type.HOLD, Signal.Type.COMMIT, Signal.Type.RELEASE)) {
            assertThat(scenario.listSent("d1", "d2", type)).as("%s", type).hasSize(600);
        }
        assertThat(scenario.listSent("d1", "d0", Signal.Type.INQUIRE)).isEmpty();
        scenario.finishAndExpect("r599", Reservation.Phase.RELEASED);
    }

    /** Each of these answers waits for the distant witness, whose pipeline must not add a round trip. */
    @Test
    void refusalsWaitOneRoundTripForTheirWitness() {
        network.setDelayUs("d0", "d1", 150_000);
        ReservationRequest request = Scenario.createRequest("d0", "d0", 2_000_000_000L);
        // The first deposit of a domain asks what the witness has.
        measureCalls(1, 0, _ -> scenario.client.reserve(scenario.getLeader("d0"), "first", request));

        long[] refusalsMs =
                measureCalls(100, 10, index -> scenario.client.reserve(scenario.getLeader("d0"), "r" + index, request));

        assertThat(LongStream.of(refusalsMs).boxed()).allMatch(ms -> ms >= 300 && ms < 300 + SLACK_MS);
        scenario.finishAndExpect("r99", Reservation.Phase.REFUSED);
    }

    @Test
    void replacementAndGroupFinishWithinTheirCalls() {
        network.setDelayUs("d1", "d2", 150_000);
        measureCalls(1, 0, this::reserve);

        ClientCall<Reservation> replacement =
                scenario.reserve("new", REQUEST.toBuilder().setMbps(2).setReplaces("r0"));
        ClientCall<GroupStatus> group =
                scenario.client.reserveGroup(scenario.getLeader("d0"), "group", Map.of("a", REQUEST, "b", REQUEST));
        scenario.runForMs(3 * ROUND_TRIP_MS + 2 * SLACK_MS);

        assertThat(replacement.getValue().getPhase()).isEqualTo(Reservation.Phase.CONFIRMED);
        assertThat(group.getValue().getReservationsList())
                .extracting(Reservation::getPhase)
                .containsExactly(Reservation.Phase.CONFIRMED, Reservation.Phase.CONFIRMED);
        scenario.finishAndExpect("r0", Reservation.Phase.RELEASED);
    }

    @Test
    void newSessionWithDistantLeaderIsAwaited() {
        network.setDelayUs("d1", "d2", 150_000);
        network.setCut("d1", "d2", true);
        scenario.reserve("r", 1);
        scenario.runForMs(2 * ROUND_TRIP_MS);
        assertThat(scenario.listSent("d1", "d0", Signal.Type.UNREACHABLE)).isEmpty();

        scenario.runForMs(ROUND_TRIP_MS);

        assertThat(scenario.listSent("d1", "d0", Signal.Type.UNREACHABLE)).isNotEmpty();
        scenario.finishAndExpect("r", Reservation.Phase.CONFIRMED);
    }

    private ClientCall<Reservation> reserve(int index) {
        return scenario.client.reserve(scenario.getLeader("d0"), "r" + index, REQUEST);
    }

    /** Returns the latency of each call in milliseconds. */
    private long[] measureCalls(int count, long intervalMs, IntFunction<ClientCall<Reservation>> caller) {
        long startUs = scenario.federation.getScheduler().getTimeUs();
        List<ClientCall<Reservation>> calls = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            calls.add(caller.apply(index));
            scenario.runForMs(intervalMs);
        }
        scenario.runForMs(6_000);
        long[] latenciesMs = new long[count];
        for (int index = 0; index < count; index++) {
            assertThat(calls.get(index).getValue().getPhase()).isNotEqualTo(Reservation.Phase.UNDECIDED);
            latenciesMs[index] = (calls.get(index).getReplyTimeUs() - startUs) / 1000 - index * intervalMs;
        }
        return latenciesMs;
    }
}
