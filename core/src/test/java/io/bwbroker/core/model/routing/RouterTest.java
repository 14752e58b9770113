package io.bwbroker.core.model.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.core.broker.warmup.SampleConfigs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RouterTest {
    private final Random random = new Random(1);

    @Test
    void spreadsEvenlyOverTheShortestRoutesOnly() {
        Router router = createRouter("a-b", "a-b2", "b-d", "a-c", "c-d", "a-e", "e-f", "f-d");
        Map<List<String>, Integer> counts = new HashMap<>();
        for (int i = 0; i < 3000; i++) {
            counts.merge(findRoute(router, "d", Exclusions.NONE).links(), 1, Integer::sum);
        }
        assertThat(counts)
                .containsOnlyKeys(List.of(List.of("a.b", "b.d"), List.of("a.b2", "b.d"), List.of("a.c", "c.d")));
        assertThat(counts.values()).allSatisfy(count -> assertThat(count).isBetween(880, 1120));
    }

    @Test
    void avoidsExcludedLinksDomainsAndBorders() {
        Router router = createRouter("a-b", "a-b2", "b-d", "a-e", "e-f", "f-d");
        assertThat(findRoute(router, "d", Exclusions.NONE.withLink("a.b")).links())
                .containsExactly("a.b2", "b.d");
        assertThat(findRoute(router, "d", Exclusions.NONE.withDomain("b")).domains())
                .containsExactly("a", "e", "f", "d");
        assertThat(findRoute(router, "d", Exclusions.NONE.withDomain("e").withBorder(new Exclusions.Border("a", "b"))))
                .isNull();
    }

    @Test
    void usesAOneWayLinkInItsDirectionOnly() {
        assertThat(findRoute(createRouter("b>a"), "b", Exclusions.NONE)).isNull();
        assertThat(findRoute(createRouter("a>b"), "b", Exclusions.NONE).links()).containsExactly("a.b");
    }

    @Test
    void findsADiversePairWhereTheShortestRouteBlocksOne() throws SearchBudget.ExceededException {
        Router router = createRouter("a-b", "b-c", "c-z", "b-d", "d-e", "e-z", "a-f", "f-g", "g-c");
        Route shortest = findRoute(router, "z", Exclusions.NONE);
        assertThat(findRoute(router, "z", Exclusions.NONE.withRoute(shortest))).isNull();
        RouteFinder finder = new RouteFinder(
                router, "z", new RouteConstraints(), RouteMetric.FEWEST_DOMAINS, true, random, new SearchBudget(1000));
        Route primary = new PairSearch(finder, Exclusions.NONE, DelayRange.UNLIMITED, OptionalLong.empty())
                .findPair()
                .primary();
        Route backup = findRoute(router, "z", Exclusions.NONE.withRoute(primary));
        assertThat(List.of(primary.domains(), backup.domains()))
                .containsExactlyInAnyOrder(List.of("a", "b", "d", "e", "z"), List.of("a", "f", "g", "c", "z"));
    }

    @Test
    void rejectsAPathThatIsNoLoopFreeChain() {
        Topology topology = new Topology(SampleConfigs.createDirectory("a-b", "a-b2", "c-d"));
        assertThatThrownBy(() -> topology.resolveRoute("path", "a", List.of("a.b", "a.b2")))
                .hasMessageContaining("loop");
        assertThatThrownBy(() -> topology.resolveRoute("path", "a", List.of("c.d")))
                .hasMessageContaining("does not lead out of a");
        assertThatThrownBy(() -> topology.resolveRoute("path", "a", List.of("x")))
                .hasMessageContaining("unknown link x");
    }

    private Route findRoute(Router router, String destination, Exclusions exclusions) {
        return router.findRoute(destination, exclusions, RouteMetric.FEWEST_DOMAINS, random);
    }

    private static Router createRouter(String... links) {
        return new Router(new Topology(SampleConfigs.createDirectory(links)), "a");
    }
}
