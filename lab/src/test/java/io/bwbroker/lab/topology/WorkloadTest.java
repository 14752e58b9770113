package io.bwbroker.lab.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadTest {
    private static final List<String> SITES = List.of("c", "a", "d", "b");

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void popularityFollowsTheSortedIdsWhateverTheSeed(long seed) {
        Map<String, Long> counts =
                drawFeeds(seed).stream().collect(Collectors.groupingBy(Workload.Feed::source, Collectors.counting()));

        assertThat(Stream.of("d", "c", "b", "a").map(counts::get).toList()).isSorted();
        assertThat(counts.get("a")).isGreaterThan(2 * counts.get("d"));
    }

    @Test
    void feedsAreReproducibleAndWithinLimits() {
        assertThat(drawFeeds(1))
                .isEqualTo(drawFeeds(1))
                .isNotEqualTo(drawFeeds(2))
                .allSatisfy(feed -> {
                    assertThat(feed.destination()).isNotEqualTo(feed.source());
                    assertThat(feed.mbps()).isBetween(2_000, 8_000);
                    assertThat(feed.durationS()).isBetween(7_200, 14_400);
                });
    }

    @Test
    void rejectsASourceThatIsTheOnlyDestination() {
        assertThatIllegalArgumentException().isThrownBy(() -> new Workload(SITES, List.of("a"), 1));
    }

    private static List<Workload.Feed> drawFeeds(long seed) {
        return Stream.generate(new Workload(SITES, SITES, seed)::nextFeed)
                .limit(10_000)
                .toList();
    }
}
