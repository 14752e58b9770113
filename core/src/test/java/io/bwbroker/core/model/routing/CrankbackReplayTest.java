package io.bwbroker.core.model.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.broker.warmup.SampleConfigs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The origin is a, and the destination z. */
class CrankbackReplayTest {
    private static final List<String> DOMAINS = List.of("a", "b", "c", "d", "e", "f", "g", "z");

    private final Random random = new Random(1);
    private final Map<String, Integer> pricesByDomain = new HashMap<>();
    private final Map<String, List<String>> relaysByRefusedLink = new HashMap<>();
    private Router router;
    private int evaluationCount;

    private final RouteMetric metric = (_, _, to) -> {
        evaluationCount++;
        return new RouteCost(1, pricesByDomain.getOrDefault(to, 0), 0);
    };

    @Test
    void evaluatesEachLinkOnceForAnyNumberOfRelays() {
        List<String> links = new ArrayList<>();
        for (char relay = 'b'; relay < 'n'; relay++) {
            char owner = (char) (relay + 'n' - 'b');
            links.addAll(List.of("a-" + relay, relay + "-" + owner, owner + "-z"));
            relaysByRefusedLink.put(owner + ".z", List.of(String.valueOf(relay)));
        }
        createRouter(links);

        assertThat(findRoute()).isNull();
        assertThat(evaluationCount).isEqualTo(links.size());
    }

    @Test
    void refusalOfTheBestRouteToADomainCountsForItsOtherLinks() {
        createRouter(List.of("a-b", "b-d", "d-z", "a-c", "c-e", "e-z"));
        List.of("d.z", "e.z").forEach(linkId -> relaysByRefusedLink.put(linkId, List.of("b", "d")));

        pricesByDomain.put("c", 1);
        assertThat(findRoute()).isNull();
        pricesByDomain.put("b", 2);
        assertThat(findRoute().domains()).containsExactly("a", "c", "e", "z");
    }

    @Test
    void drawsAmongEqualRoutes() {
        createRouter(List.of("a-b", "a-b2", "b-z", "a-c", "c-z", "a-d", "d-z"));
        relaysByRefusedLink.put("d.z", List.of());

        assertThat(IntStream.range(0, 100).mapToObj(_ -> findRoute().links().getFirst()))
                .containsOnly("a.b", "a.b2", "a.c");
    }

    /** The true refusals have no relays, and b has forged the others. */
    @Test
    void relayExcludesNoRouteThatIsBetterThanAllItsOwn() {
        int betterCount = 0;
        for (int round = 0; round < 2_000; round++) {
            Set<String> links = new HashSet<>(List.of("a-b", "g-z"));
            for (String from : DOMAINS) {
                pricesByDomain.put(from, random.nextInt(3));
                DOMAINS.stream()
                        .filter(to -> from.compareTo(to) < 0 && random.nextInt(10) < 4)
                        .forEach(to -> links.add(from + "-" + to));
            }
            createRouter(links.stream().sorted().toList());
            List<String> linkIds =
                    links.stream().map(link -> link.replace('-', '.')).sorted().toList();
            List<String> fullIds =
                    linkIds.stream().filter(_ -> random.nextInt(5) == 0).toList();
            relaysByRefusedLink.clear();
            fullIds.forEach(linkId -> relaysByRefusedLink.put(linkId, List.of()));
            Exclusions full = Exclusions.NONE.withLinks(fullIds);
            Route best = router.findRoute("z", full, metric, random);
            assertThat(computeCost(findRoute())).isEqualTo(computeCost(best));

            linkIds.stream()
                    .filter(_ -> random.nextBoolean())
                    .forEach(linkId -> relaysByRefusedLink.putIfAbsent(linkId, List.of("b")));
            RouteCost toRelay = computeCost(router.findRoute("b", full, metric, random));
            RouteCost fromRelay =
                    computeCost(new Router(router.getTopology(), "b").findRoute("z", full, metric, random));
            if (best != null
                    && (toRelay == null
                            || fromRelay == null
                            || toRelay.add(fromRelay).compareTo(computeCost(best)) > 0)) {
                betterCount++;
                assertThat(computeCost(findRoute())).as("round=%d", round).isEqualTo(computeCost(best));
            }
        }
        assertThat(betterCount).isGreaterThan(500);
    }

    private void createRouter(List<String> links) {
        router = new Router(new Topology(SampleConfigs.createDirectory(links.toArray(String[]::new))), "a");
    }

    private Route findRoute() {
        RouteMetric restricted = CrankbackReplay.restrictMetric(
                router,
                "z",
                Exclusions.NONE,
                metric,
                (linkId, isReached) -> relaysByRefusedLink.containsKey(linkId)
                        && relaysByRefusedLink.get(linkId).stream().allMatch(isReached));
        return router.findRoute("z", Exclusions.NONE, restricted, random);
    }

    private RouteCost computeCost(Route route) {
        return route == null ? null : Objects.requireNonNull(metric.sumCosts(route));
    }
}
