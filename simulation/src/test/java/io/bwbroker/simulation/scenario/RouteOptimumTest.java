package io.bwbroker.simulation.scenario;

import static io.bwbroker.proto.Refusal.Reason.CAPACITY;
import static io.bwbroker.proto.Refusal.Reason.NO_ROUTE;
import static io.bwbroker.proto.Refusal.Reason.POLICY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.RouteOptions;
import io.bwbroker.proto.RouteOptions.Objective;
import io.bwbroker.simulation.check.ClientCall;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Compares the answers of an origin with an exhaustive search. The first request of each federation meets a cold origin. */
class RouteOptimumTest {
    private static final int SEED_COUNT = Integer.getInteger("simulation.seedCount", 300);
    private static final List<Objective> OBJECTIVES = List.of(Objective.HOPS, Objective.PRICE, Objective.DELAY);
    private static final long UNKNOWN_DELAY_US = 1L << 40;
    private static final double FIBRE_DELAY_US_PER_KM = 5;

    private RoutingModel model;
    private Scenario scenario;
    private Random random;
    private String originId;
    private String description;
    private int requestCount;

    @Test
    void findsTheOptimumOnRandomNetworks() {
        for (int seed = 0; seed < SEED_COUNT / 3; seed++) {
            random = new Random(seed * 7919L);
            int domainCount = 4 + random.nextInt(7);
            model = RoutingModel.createRandom(
                    random, domainCount, domainCount + random.nextInt(14), random.nextInt(3) * 0.15, 0.1, link -> {
                        Link.Builder edited = addRiskGroups(link.toBuilder(), 4);
                        return (random.nextInt(10) == 0 ? edited : edited.setDelayUs(100L * random.nextInt(12)))
                                .build();
                    });
            model.addNeighbourPrices(random, random.nextInt(3) * 0.4);
            for (int i = random.nextInt(5); i > 0; i--) {
                model.addRandomRule(random);
            }
            startScenario("d0");
            for (int last = domainCount - 1; last >= 0; last--) {
                checkDestination("d" + last, "seed=" + seed);
            }
            scenario.checked.healAndCheckProgress();
        }
    }

    /** Each city is a domain. Its price, the narrow links and the risk groups are drawn. */
    @Test
    void findsTheOptimumOnTheEuropeanNetworkOfSndlib() throws IOException {
        List<String[]> rows =
                Resources.readLines(Resources.getResource("topologies/nobel-eu.txt"), StandardCharsets.UTF_8).stream()
                        .filter(line -> !line.startsWith("#"))
                        .map(line -> line.split(" "))
                        .toList();
        assertThat(rows).hasSize(41);
        for (int seed = 0; seed < Math.max(1, SEED_COUNT / 300); seed++) {
            random = new Random(seed * 7919L);
            model = new RoutingModel();
            for (String[] row : rows) {
                for (String city : List.of(row[0], row[1])) {
                    if (!model.spec.listDomainIds().contains(city)) {
                        model.addDomain(city, 1 + random.nextInt(100));
                    }
                }
                Link.Builder link = Link.newBuilder()
                        .setId(row[0] + "-" + row[1])
                        .setA(row[0])
                        .setB(row[1])
                        .setDelayUs(Math.round(Double.parseDouble(row[2]) * FIBRE_DELAY_US_PER_KM));
                model.addLink(addRiskGroups(link, 8).build(), row[random.nextInt(2)], random.nextInt(20) == 0);
            }
            model.addNeighbourPrices(random, 0.2);
            List<String> cities = model.spec.listDomainIds();
            startScenario(cities.get(random.nextInt(cities.size())));
            for (String city : cities) {
                checkDestination(city, "seed=" + seed);
            }
        }
    }

    private Link.Builder addRiskGroups(Link.Builder link, int groupCount) {
        for (int group = 0; group < groupCount; group++) {
            if (random.nextInt(3 * groupCount) == 0) {
                link.addRiskGroups("cable" + group);
            }
        }
        return link;
    }

    private void checkDestination(String lastId, String seedDescription) {
        List<Route> all = model.listAllRoutes(originId, lastId);
        List<Route> admitted = model.listAdmittedRoutes(originId, lastId);
        int firstIndex = random.nextInt(OBJECTIVES.size());
        for (int index = 0; index < 2 * OBJECTIVES.size(); index++) {
            RouteOptions.Builder options =
                    RouteOptions.newBuilder().setOptimize(OBJECTIVES.get((firstIndex + index) % OBJECTIVES.size()));
            if (index >= OBJECTIVES.size() && !all.isEmpty()) {
                addLimits(options, lastId, all);
            }
            if (options.getOptimize() == Objective.HOPS) {
                options.clearOptimize();
            }
            description = seedDescription + " last=" + lastId + " options=" + options;
            ReservationRequest.Builder request =
                    Scenario.createRequest(originId, lastId, RoutingModel.MBPS).toBuilder();
            if (!options.getAllFields().isEmpty()) {
                request.setRouteOptions(options);
            }
            Predicate<Route> allowed = route -> meetsLimits(route, options.build());
            checkRequest(request, filter(all, allowed), filter(admitted, allowed));
            checkFastestDelay(request, all);
            if (!lastId.equals(originId)) {
                checkPair(request, filter(all, allowed), filter(admitted, allowed));
            }
        }
    }

    private void addLimits(RouteOptions.Builder options, String lastId, List<Route> routes) {
        if (random.nextBoolean()) {
            long delayUs = computeDelayUs(routes.get(random.nextInt(Math.min(4, routes.size()))));
            options.setMaxDelayUs(Math.max(1, delayUs % UNKNOWN_DELAY_US - random.nextInt(2)));
        }
        if (random.nextBoolean()) {
            options.setMaxDelayDifferenceUs(100L * random.nextInt(8));
        }
        List<String> domainIds = model.spec.listDomainIds();
        String excludedId = domainIds.get(random.nextInt(domainIds.size()));
        if (random.nextBoolean() && !excludedId.equals(originId) && !excludedId.equals(lastId)) {
            options.getExcludeDomainsBuilder().addNames(excludedId);
        }
    }

    /** A plain setup promises only the fewest domains. Any other request is exact, whether it comes first or second. */
    private void checkRequest(ReservationRequest.Builder request, List<Route> allowed, List<Route> admitted) {
        Objective objective = request.getRouteOptions().getOptimize();
        boolean quoteFirst = random.nextBoolean();
        for (boolean quote : List.of(quoteFirst, !quoteFirst)) {
            Reservation result = quote ? quote(request) : reserve(request);
            if (admitted.isEmpty()) {
                assertThat(result.getRefusal().getReason())
                        .as("%s: %s", description, result)
                        .isIn(allowed.isEmpty() ? List.of(NO_ROUTE) : List.of(CAPACITY, POLICY));
            } else {
                checkOptimum(
                        result,
                        admitted,
                        quote || objective != Objective.HOPS
                                ? createOrder(objective)
                                : Comparator.comparingInt(route -> route.links().size()));
            }
        }
    }

    private void checkFastestDelay(ReservationRequest.Builder request, List<Route> all) {
        RouteOptions options = request.getRouteOptions();
        long minDelayUs = all.stream()
                .filter(route ->
                        meetsLimits(route, options.toBuilder().clearMaxDelayUs().build()))
                .mapToLong(this::computeDelayUs)
                .min()
                .orElse(UNKNOWN_DELAY_US);
        if (options.hasMaxDelayUs() && minDelayUs > options.getMaxDelayUs() && minDelayUs < UNKNOWN_DELAY_US) {
            assertThat(quote(request).getRefusal().getDetail())
                    .as(description)
                    .endsWith("the fastest route has delay_us=" + minDelayUs + ", above max_delay_us="
                            + options.getMaxDelayUs());
        }
    }

    /** The primary is the best route that has a backup, and the backup the best one for that primary. */
    private void checkPair(ReservationRequest.Builder request, List<Route> allowed, List<Route> admitted) {
        RouteOptions options = request.getRouteOptions();
        Comparator<Route> order = createOrder(options.getOptimize());
        List<Route> primaries =
                filter(admitted, primary -> admitted.stream().anyMatch(backup -> formPair(primary, backup, options)));
        if (admitted.isEmpty()) {
            return;
        }
        description += " protectable";
        ReservationRequest.Builder protectable = request.clone().setProtectable(true);
        checkOptimum(quote(protectable), primaries.isEmpty() ? admitted : primaries, order);
        Reservation primary = reserve(protectable);
        assertThat(getRoute(primary)).as(description).isIn(primaries.isEmpty() ? admitted : primaries);
        description += " backup of " + primary.getPathList();
        Predicate<Route> isBackup = backup -> formPair(getRoute(primary), backup, options);
        checkRequest(
                request.clone().setDiverseFrom(primary.getRequestId()),
                filter(allowed, isBackup),
                filter(admitted, isBackup));
    }

    private void checkOptimum(Reservation result, List<Route> admitted, Comparator<Route> order) {
        assertThat(result.getPhase()).as("%s: %s", description, result).isEqualTo(Reservation.Phase.CONFIRMED);
        assertThat(getRoute(result)).as(description).isIn(admitted);
        // Only a transit domain with many refusals of single routes makes a worse route come first.
        if (result.getEarlierRefusalsCount() < 16) {
            assertThat(getRoute(result))
                    .as(description)
                    .usingComparator(order)
                    .isEqualTo(Collections.min(admitted, order));
        }
    }

    private Comparator<Route> createOrder(Objective objective) {
        Comparator<Route> byLength =
                Comparator.comparingInt(route -> route.links().size());
        Comparator<Route> byPrice = Comparator.comparingLong(model::computePriceMicros);
        return switch (objective) {
            case PRICE -> byPrice;
            case DELAY -> Comparator.comparingLong(this::computeDelayUs).thenComparing(byPrice);
            default -> byLength.thenComparing(byPrice);
        };
    }

    private boolean meetsLimits(Route route, RouteOptions options) {
        return (!options.hasMaxDelayUs() || computeDelayUs(route) <= options.getMaxDelayUs())
                && Collections.disjoint(
                        route.domains(), options.getExcludeDomains().getNamesList());
    }

    private boolean formPair(Route primary, Route backup, RouteOptions options) {
        return RoutingModel.areDiverse(primary, backup)
                && Collections.disjoint(listRiskGroups(primary), listRiskGroups(backup))
                && (!options.hasMaxDelayDifferenceUs()
                        || (Math.max(computeDelayUs(primary), computeDelayUs(backup)) < UNKNOWN_DELAY_US
                                && Math.abs(computeDelayUs(primary) - computeDelayUs(backup))
                                        <= options.getMaxDelayDifferenceUs()));
    }

    private long computeDelayUs(Route route) {
        return route.links().stream()
                .map(model.spec::getLink)
                .mapToLong(link -> link.hasDelayUs() ? link.getDelayUs() : UNKNOWN_DELAY_US)
                .sum();
    }

    private List<String> listRiskGroups(Route route) {
        return route.links().stream()
                .flatMap(linkId -> model.spec.getLink(linkId).getRiskGroupsList().stream())
                .toList();
    }

    private void startScenario(String newOriginId) {
        originId = newOriginId;
        scenario = new Scenario(model.spec, BrokerOptions.DEFAULT, Set.of());
    }

    private Reservation reserve(ReservationRequest.Builder request) {
        return awaitValue(scenario.client.reserve(scenario.getLeader(originId), "r" + requestCount++, request.build()));
    }

    private Reservation quote(ReservationRequest.Builder request) {
        return awaitValue(scenario.client.quote(scenario.getLeader(originId), request.build()));
    }

    private Reservation awaitValue(ClientCall<Reservation> call) {
        scenario.federation.getScheduler().runUntil(call::isAnswered, 6_000);
        return call.getValue();
    }

    private static List<Route> filter(List<Route> routes, Predicate<Route> predicate) {
        return routes.stream().filter(predicate).toList();
    }

    private static Route getRoute(Reservation reservation) {
        return new Route(reservation.getHopsList().stream().map(Hop::getDomain).toList(), reservation.getPathList());
    }
}
