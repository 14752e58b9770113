package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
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

        long[] setupsMs = measureCalls(400, 5, this::reserve);
        scenario.runForMs(2_000);
        long[] releasesMs =
                measureCalls(400, 5, index -> scenario.client.release(scenario.getLeader("d0"), "r" + index));

        assertThat(LongStream.of(setupsMs).max().orElseThrow()).isLessThan(3 * ROUND_TRIP_MS);
        assertThat(LongStream.of(setupsMs).skip(300).max().orElseThrow()).isLessThan(2 * ROUND_TRIP_MS + SLACK_MS);
        assertThat(LongStream.of(releasesMs).skip(300).max().orElseThrow()).isLessThan(ROUND_TRIP_MS + SLACK_MS);
        for (Signal.Type type : List.of(Signal.Type.HOLD, Signal.Type.COMMIT, Signal.Type.RELEASE)) {
            assertThat(scenario.listSent("d1", "d2", type)).as("%s", type).hasSize(400);
        }
        assertThat(scenario.listSent("d1", "d0", Signal.Type.INQUIRE)).isEmpty();
        scenario.finishAndExpect("r399", Reservation.Phase.RELEASED);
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

    /** Its answer also waits for the release of the old reservation. */
    @Test
    void replacementsReachTheirFloor() {
        network.setDelayUs("d1", "d2", 150_000);
        measureCalls(400, 5, this::reserve);

        long[] latenciesMs = measureCalls(
                400,
                5,
                index -> scenario.client.reserve(
                        scenario.getLeader("d0"),
                        "new" + index,
                        REQUEST.toBuilder().setMbps(2).setReplaces("r" + index).build()));
        assertThat(LongStream.of(latenciesMs).skip(300).max().orElseThrow())
                .isLessThan(3 * ROUND_TRIP_MS + 2 * SLACK_MS);
        scenario.finishAndExpect("r399", Reservation.Phase.RELEASED);
    }

    @Test
    void groupsReachTheirFloor() {
        network.setDelayUs("d1", "d2", 150_000);

        long[] latenciesMs = measureCalls(
                200,
                10,
                index -> scenario.client.reserveGroup(
                        scenario.getLeader("d0"), "g" + index, Map.of("a" + index, REQUEST, "b" + index, REQUEST)));
        assertThat(LongStream.of(latenciesMs).skip(150).max().orElseThrow()).isLessThan(2 * ROUND_TRIP_MS + SLACK_MS);
        scenario.finishAndExpect("b199", Reservation.Phase.CONFIRMED);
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
    private long[] measureCalls(int count, long intervalMs, IntFunction<ClientCall<?>> caller) {
        long startUs = scenario.federation.getScheduler().getTimeUs();
        List<ClientCall<?>> calls = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            calls.add(caller.apply(index));
            scenario.runForMs(intervalMs);
        }
        scenario.runForMs(6_000);
        long[] latenciesMs = new long[count];
        for (int index = 0; index < count; index++) {
            assertThat(calls.get(index).getValue()).isNotNull();
            latenciesMs[index] = (calls.get(index).getReplyTimeUs() - startUs) / 1000 - index * intervalMs;
        }
        return latenciesMs;
    }
}
