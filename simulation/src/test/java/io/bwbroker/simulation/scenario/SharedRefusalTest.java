package io.bwbroker.simulation.scenario;

import static io.bwbroker.proto.Signal.Type.BLOCKED;
import static io.bwbroker.proto.Signal.Type.HOLD;
import static io.bwbroker.proto.Signal.Type.QUOTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which refusals of concurrent requests count as proof for a request from d0 to z. */
class SharedRefusalTest {
    private static final long MBPS = 1_000;
    private static final long MAX_DELAY_US = 100;

    private final FederationSpec spec = new FederationSpec().addDomain("d0", 1).addDomain("z", 1);

    /** Each of 60 full links is behind a relay of its own. A request with a delay limit adopts at most 16 refusals for each attempt. */
    @ParameterizedTest
    @CsvSource({"false, 3", "true, 6"})
    void laterRequestsNeedFewAttemptsForAnyNumberOfRelays(boolean limitsDelay, int maxAttemptCount) {
        List<String> relayIds =
                IntStream.range(0, 60).mapToObj(index -> "relay" + index).toList();
        for (String id : relayIds) {
            spec.addDomain(id, 1).addDomain("behind-" + id, 1);
            addLink(id, "d0", Scenario.CAPACITY_MBPS * 100, 1);
            addLink("behind-" + id, id, Scenario.CAPACITY_MBPS * 100, 1);
            addLink("behind-" + id, "z", MBPS - 1, 1);
        }
        Scenario scenario = new Scenario(spec, BrokerOptions.DEFAULT, Set.of());
        List<ClientCall<Reservation>> calls = IntStream.range(0, 50)
                .mapToObj(index -> scenario.client.reserve(
                        scenario.getLeader("d0"),
                        "r" + index,
                        createRequest(limitsDelay).build()))
                .toList();
        scenario.runForMs(4_000);

        assertThat(calls)
                .extracting(call -> call.getValue().getRefusal().getReason())
                .containsOnly(Refusal.Reason.CAPACITY);
        assertThat(relayIds.stream()
                        .mapToInt(id -> scenario.listSent("d0", id, HOLD).size()
                                + scenario.listSent("d0", id, QUOTE).size())
                        .sum())
                .isLessThanOrEqualTo(relayIds.size() + maxAttemptCount * calls.size());
    }

    /** The best route to the link into z crosses the dishonest neighbour, but is too slow. */
    @Test
    void neighbourCannotRefuseRequestWhoseDelayLimitAvoidsIt() {
        List.of("honest", "detour", DishonestNeighbour.ID, "hub").forEach(id -> spec.addDomain(id, 1));
        addLink("z", "d0", MBPS - 1, 1);
        String first = addLink("d0", DishonestNeighbour.ID, Scenario.CAPACITY_MBPS, MAX_DELAY_US);
        String second = addLink("hub", DishonestNeighbour.ID, Scenario.CAPACITY_MBPS, 1);
        List<String> honestPath = List.of(
                addLink("honest", "d0", Scenario.CAPACITY_MBPS, 1),
                addLink("detour", "honest", Scenario.CAPACITY_MBPS, 1),
                addLink("hub", "detour", Scenario.CAPACITY_MBPS, 1),
                addLink("z", "hub", Scenario.CAPACITY_MBPS, 1));
        Scenario scenario = new Scenario(spec, BrokerOptions.DEFAULT, Set.of(DishonestNeighbour.ID));
        scenario.dropSignals(envelope -> envelope.matches("d0", "z", HOLD));
        ClientCall<Reservation> concurrent = scenario.reserve("concurrent", createRequest(true));
        scenario.reserve(
                "crossing",
                createRequest(false)
                        .setPath(Path.newBuilder().addAllLinks(List.of(first, second, honestPath.getLast()))));
        scenario.deliver(
                DishonestNeighbour.ID,
                "d0",
                scenario.listSent("d0", DishonestNeighbour.ID, HOLD).getFirst().toBuilder()
                        .setType(BLOCKED)
                        .setRefusal(Refusal.newBuilder()
                                .setReason(Refusal.Reason.CAPACITY)
                                .setDomain("z")
                                .setLink(honestPath.getLast()))
                        .build());
        assertThat(concurrent.isAnswered()).isFalse();

        scenario.dropTypes();
        scenario.federation.getScheduler().runUntil(concurrent::isAnswered, 5_000);

        assertThat(concurrent.getValue().getPhase()).isEqualTo(Reservation.Phase.CONFIRMED);
        assertThat(concurrent.getValue().getPathList()).isEqualTo(honestPath);
    }

    /** Returns the ID of the link. */
    private String addLink(String ownerId, String otherId, long capacityMbps, long delayUs) {
        Link link = Link.newBuilder()
                .setId(ownerId + "." + otherId)
                .setA(ownerId)
                .setB(otherId)
                .setDelayUs(delayUs)
                .build();
        spec.addLink(link, ownerId, capacityMbps);
        return link.getId();
    }

    private static ReservationRequest.Builder createRequest(boolean limitsDelay) {
        ReservationRequest.Builder request = Scenario.createRequest("d0", "z", MBPS).toBuilder();
        if (limitsDelay) {
            request.getRouteOptionsBuilder().setMaxDelayUs(MAX_DELAY_US);
        }
        return request;
    }
}
