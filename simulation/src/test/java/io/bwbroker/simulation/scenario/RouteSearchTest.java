package io.bwbroker.simulation.scenario;

import static io.bwbroker.proto.Refusal.Reason.CAPACITY;
import static io.bwbroker.proto.Refusal.Reason.NO_ROUTE;
import static io.bwbroker.proto.Refusal.Reason.POLICY;
import static io.bwbroker.proto.Refusal.Reason.PRICE;
import static io.bwbroker.proto.Refusal.Reason.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.ClientCall;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request from d0 is refused only if no route would have been admitted. */
class RouteSearchTest {
    private static final int SEED_COUNT = Integer.getInteger("simulation.seedCount", 300);

    private Scenario scenario;
    private int requestCount;

    @Test
    void matchesExhaustiveSearch() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(seed * 7919L);
            int domainCount = 4 + random.nextInt(7);
            RoutingModel model = RoutingModel.createRandom(
                    random, domainCount, domainCount + random.nextInt(14), random.nextInt(4) * 0.15, 0.15);
            model.addNeighbourPrices(random, random.nextInt(3) * 0.4);
            for (int i = random.nextInt(8); i > 0; i--) {
                model.addRandomRule(random);
            }
            startScenario(model);
            for (int last = 0; last < domainCount; last++) {
                checkDestination(model, "d" + last, random, "seed=" + seed + " last=d" + last);
            }
            scenario.checked.healAndCheckProgress();
        }
    }

    @Test
    void protectsEveryFeasiblePairOfASparseBackbone() {
        for (int seed = 0; seed < SEED_COUNT / 60; seed++) {
            RoutingModel model = RoutingModel.createRandom(new Random(seed * 7919L), 32, 48, 0.12, 0);
            startScenario(model);
            for (int last = 1; last < 32; last++) {
                List<Route> admitted = model.listAdmittedRoutes("d0", "d" + last);
                if (!admitted.isEmpty()) {
                    checkBackup(createRequest("d" + last), admitted, "seed=" + seed + " last=d" + last);
                }
            }
        }
    }

    @Test
    void findsThePriceBoundaryOfALargeNetworkWithFewHolds() {
        for (double neighbourShare : List.of(0.0, 0.1, 1.0)) {
            Random random = new Random(1);
            RoutingModel model = RoutingModel.createRandom(random, 60, 400, 0.1, 0);
            model.addNeighbourPrices(random, neighbourShare);
            startScenario(model);
            for (int last = 50; last < 60; last++) {
                long minPriceMicros = model.computeMinPriceMicros("d0", "d" + last);
                long initialCount = countDecisions();
                Reservation refused = reserve(createRequest("d" + last).setMaxPriceMicros(minPriceMicros - 1));
                assertThat(refused.getRefusal().getReason()).isIn(PRICE, CAPACITY);
                assertThat(refused.getEarlierRefusalsCount()).isLessThanOrEqualTo(16);
                assertThat(countDecisions() - initialCount).isLessThan(30);
                assertThat(reserve(createRequest("d" + last).setMaxPriceMicros(minPriceMicros))
                                .getTotalMicros())
                        .isEqualTo(minPriceMicros);
            }
        }
    }

    @Test
    void provesThatEveryTransitOfACutDomainIsRefused() {
        RoutingModel model = RoutingModel.createRandom(new Random(2), 60, 400, 0, 0);
        addLeaves(model, "d59", "last", "stub");
        // Only a walk that visits d59 twice would satisfy the rule.
        model.addRule("d59", "upstream == 'stub' || downstream == 'stub'", _ -> false);
        startScenario(model);
        assertThat(reserve(createRequest("last")).getRefusal().getReason()).isEqualTo(POLICY);
    }

    @Test
    void reportsAnIncompleteSearchAsTimeout() {
        RoutingModel model = RoutingModel.createRandom(new Random(3), 60, 400, 0, 0);
        model.addRule("d0", "size(domains) > 30", _ -> false);
        startScenario(model);
        long initialCount = countDecisions();
        Refusal refusal = reserve(createRequest("d59")).getRefusal();
        assertThat(refusal.getReason()).isEqualTo(TIMEOUT);
        assertThat(refusal.getDetail()).contains("a route may remain");
        assertThat(countDecisions() - initialCount).isLessThan(30);
    }

    @ParameterizedTest
    @ValueSource(strings = {"size(links) < 1", "'absent' in links"})
    void leavesATransitDomainThatRefusesRouteAfterRoute(String rule) {
        RoutingModel model = RoutingModel.createRandom(new Random(4), 60, 400, 0, 0);
        addLeaves(model, "d59", "last");
        model.addRule("d59", rule, _ -> false);
        String previousId = "d0";
        for (int i = 0; i < 12; i++) {
            addLeaves(model, previousId, "detour" + i);
            previousId = "detour" + i;
        }
        model.addLink(createLink(previousId, "last"), "last", false);
        startScenario(model);
        assertThat(reserve(createRequest("last")).getHopsCount()).isEqualTo(14);
    }

    @Test
    void confirmsThePrimaryWhileItsBackupIsSilent() {
        startScenario(createTriangle());
        scenario.dropSignals(envelope -> envelope.matches("d0", "d1", Signal.Type.QUOTE));
        assertThat(reserve(createRequest("d2").setProtectable(true)).getPathList())
                .containsExactly("d0-d2");
    }

    @Test
    void ignoresClaimsAboutTheLinksOfAnotherCarrier() {
        RoutingModel model = createTriangle();
        addLeaves(model, "d2", "last");
        addLeaves(model, "d0", DishonestNeighbour.ID);
        model.addLink(createLink(DishonestNeighbour.ID, "last"), DishonestNeighbour.ID, false);
        for (String linkId : List.of("dishonest-last", "last-destination")) {
            scenario = new Scenario(model.spec, BrokerOptions.DEFAULT, Set.of(DishonestNeighbour.ID));
            // The dishonest neighbour's route is one of the two shortest, so some request reaches it.
            ClientCall<Reservation> call;
            do {
                call = startSetup(createRequest("last"));
                scenario.runUntilSettled();
            } while (call.isAnswered());
            Signal.Builder blocked =
                    scenario.listSent("d0", DishonestNeighbour.ID, Signal.Type.HOLD).getFirst().toBuilder()
                            .setType(Signal.Type.BLOCKED);
            Refusal.Builder refusal = blocked.getRefusalBuilder()
                    .setReason(CAPACITY)
                    .setDomain(DishonestNeighbour.ID)
                    .setLink(linkId)
                    .addAllOtherFullLinks(List.of("d0-d2", "d2-last", "last-destination"));
            scenario.deliver(DishonestNeighbour.ID, "d0", blocked.build());
            assertThat(call.isAnswered()).isEqualTo(linkId.equals("dishonest-last"));
            refusal.setLink("dishonest-last");
            scenario.deliver(DishonestNeighbour.ID, "d0", blocked.build());
            assertThat(awaitValue(call).getPathList()).containsExactly("d0-d2", "d2-last");
        }
    }

    private void checkDestination(RoutingModel model, String lastId, Random random, String description) {
        List<Route> admitted = model.listAdmittedRoutes("d0", lastId);
        checkRequest(createRequest(lastId), admitted, description);
        if (admitted.isEmpty()) {
            return;
        }
        long minPriceMicros =
                admitted.stream().mapToLong(model::computePriceMicros).min().orElseThrow();
        long someRoutePriceMicros = model.computePriceMicros(admitted.get(random.nextInt(admitted.size())));
        for (long limitMicros : List.of(minPriceMicros - 1, minPriceMicros, someRoutePriceMicros, Long.MAX_VALUE)) {
            List<Route> affordable = admitted.stream()
                    .filter(route -> model.computePriceMicros(route) <= limitMicros)
                    .toList();
            ReservationRequest.Builder request = createRequest(lastId).setMaxPriceMicros(limitMicros);
            checkRequest(request, affordable, description + " limitMicros=" + limitMicros);
            if (!affordable.isEmpty() && !lastId.equals("d0")) {
                checkBackup(request, affordable, description + " backup limitMicros=" + limitMicros);
            }
        }
    }

    private void checkBackup(ReservationRequest.Builder request, List<Route> admitted, String description) {
        boolean pairExists = admitted.stream()
                .anyMatch(route -> !listDiverseRoutes(admitted, route).isEmpty());
        ReservationRequest.Builder protectable = request.clone().setProtectable(true);
        Reservation primary = reserve(protectable);
        for (Reservation result : List.of(primary, quote(protectable))) {
            assertThat(getRoute(result)).as(description).isIn(admitted);
            assertThat(!listDiverseRoutes(admitted, getRoute(result)).isEmpty())
                    .as(description)
                    .isEqualTo(pairExists);
        }
        checkRequest(
                request.clone().setDiverseFrom(primary.getRequestId()),
                listDiverseRoutes(admitted, getRoute(primary)),
                description);
    }

    private void checkRequest(ReservationRequest.Builder request, List<Route> admitted, String description) {
        for (Reservation result : List.of(quote(request), reserve(request))) {
            if (admitted.isEmpty()) {
                assertThat(result.getRefusal().getReason()).as(description).isIn(CAPACITY, POLICY, PRICE, NO_ROUTE);
            } else {
                assertThat(result.getPhase()).as("%s: %s", description, result).isEqualTo(Phase.CONFIRMED);
                assertThat(getRoute(result)).as(description).isIn(admitted);
                // Only a transit domain with many refusals of single routes makes a longer route come first.
                if (result.getEarlierRefusalsCount() < 16) {
                    assertThat(admitted)
                            .as(description)
                            .allMatch(route -> route.links().size() >= result.getPathCount());
                }
            }
        }
    }

    private void startScenario(RoutingModel model) {
        scenario = new Scenario(model.spec, BrokerOptions.DEFAULT, Set.of());
    }

    private ClientCall<Reservation> startSetup(ReservationRequest.Builder request) {
        return scenario.client.reserve(scenario.getLeader("d0"), "r" + requestCount++, request.build());
    }

    private Reservation reserve(ReservationRequest.Builder request) {
        return awaitValue(startSetup(request));
    }

    private Reservation quote(ReservationRequest.Builder request) {
        return awaitValue(scenario.client.quote(scenario.getLeader("d0"), request.build()));
    }

    private Reservation awaitValue(ClientCall<Reservation> call) {
        for (int elapsedMs = 0; elapsedMs < 6_000 && !call.isAnswered(); elapsedMs++) {
            scenario.runForMs(1);
        }
        return call.getValue();
    }

    private long countDecisions() {
        return scenario.federation.listDomains().stream()
                .mapToLong(domain -> domain.getLeader()
                        .getBroker()
                        .getLocalView()
                        .getCounts()
                        .getDecisionCount())
                .sum();
    }

    private static RoutingModel createTriangle() {
        RoutingModel model = new RoutingModel();
        model.addDomain("d0", 1);
        addLeaves(model, "d0", "d1", "d2");
        model.addLink(createLink("d1", "d2"), "d1", false);
        return model;
    }

    private static void addLeaves(RoutingModel model, String parentId, String... leafIds) {
        for (String leafId : leafIds) {
            model.addDomain(leafId, 1);
            model.addLink(createLink(parentId, leafId), parentId, false);
        }
    }

    private static Link createLink(String a, String b) {
        return Link.newBuilder().setId(a + "-" + b).setA(a).setB(b).build();
    }

    private static ReservationRequest.Builder createRequest(String lastId) {
        return Scenario.createRequest("d0", lastId, RoutingModel.MBPS).toBuilder();
    }

    private static List<Route> listDiverseRoutes(List<Route> routes, Route other) {
        return routes.stream()
                .filter(route -> RoutingModel.areDiverse(route, other))
                .toList();
    }

    private static Route getRoute(Reservation reservation) {
        return new Route(reservation.getHopsList().stream().map(Hop::getDomain).toList(), reservation.getPathList());
    }
}
