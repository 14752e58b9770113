package io.bwbroker.lab.topology;

import static io.bwbroker.lab.topology.TopologyGenerator.STADIUM_PREFIX;
import static io.bwbroker.lab.topology.TopologyGenerator.STUDIO_PREFIX;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.cli.support.nodes.TopologyFile;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class TopologyGeneratorTest {
    private static final int ACTIVE_FEED_COUNT = 80_000;
    private static final int BURST_FEED_COUNT = 60_000;

    @Test
    void jelvaneHasTheSizeOfTheRealFederation() {
        Federation federation = Preset.JELVANE.generateFederation();

        assertThat(federation.domains())
                .hasSize(60)
                .extracting(Federation.Domain::nodeCount)
                .containsOnly(3, 4, 5);
        assertThat(federation.getNodeCount()).isEqualTo(240);
        assertThat(federation.links()).hasSize(400);
        assertThat(findSiteIds(federation, STADIUM_PREFIX)).hasSize(300).startsWith("stadium-001");
        assertThat(findSiteIds(federation, STUDIO_PREFIX)).hasSize(40).startsWith("studio-01");
        assertThat(federation.customers()).containsExactly("jelvane");
        assertThat(federation.domains().stream()
                        .map(domain -> domain.terms().getPricing())
                        .distinct())
                .hasSizeGreaterThan(50);
        assertThat(federation.domains().stream()
                        .map(domain -> domain.terms().getAdmission())
                        .distinct())
                .hasSizeGreaterThan(10);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "2, true", "2, false", "3, true", "3, false"})
    void jelvaneCarriesAKickoffInWhichAFewLinksFill(long seed, boolean isSkewed) {
        Federation federation = TopologyGenerator.generateFederation(60, seed, 1);
        KickoffModel model = new KickoffModel(federation);
        Supplier<Workload.Feed> feeds = createFeeds(federation, isSkewed);

        assertThat(bookFeeds(model, feeds, ACTIVE_FEED_COUNT)).isEqualTo(ACTIVE_FEED_COUNT);
        assertThat(model.fullLinkIds).isEmpty();
        assertThat(bookFeeds(model, feeds, BURST_FEED_COUNT)).isGreaterThan(BURST_FEED_COUNT * 995L / 1000);
        assertThat(model.fullLinkIds).hasSizeBetween(2, 8);
        assertThat(model.firstRouteLengths.getMin()).isEqualTo(3);
        assertThat(model.firstRouteLengths.getMax()).isEqualTo(7);
        assertThat(Collections.max(model.feedCountsByTransitDomain.values()))
                .isGreaterThan((ACTIVE_FEED_COUNT + BURST_FEED_COUNT) / 2);
    }

    @ParameterizedTest
    @CsvSource({"6, 4", "12, 7", "600, 7"})
    void otherSizesCarryTheirFeedsOnPathsOfBoundedLength(int domainCount, int maxPathLength) {
        Federation federation = TopologyGenerator.generateFederation(domainCount, Preset.DEFAULT_SEED, 1);
        KickoffModel model = new KickoffModel(federation);

        assertThat(federation.domains()).hasSize(domainCount);
        assertThat(bookFeeds(model, createFeeds(federation, true), ACTIVE_FEED_COUNT))
                .isEqualTo(ACTIVE_FEED_COUNT);
        assertThat(model.firstRouteLengths.getMin()).isEqualTo(3);
        assertThat(model.firstRouteLengths.getMax()).isBetween(4, maxPathLength);
    }

    @ParameterizedTest
    @EnumSource(Preset.class)
    void presetIsValidAndSurvivesARoundTrip(Preset preset) throws IOException {
        String text = TopologyFile.format(preset.generateFederation());

        assertThat(TopologyFile.parse("preset.json", text)).isEqualTo(preset.generateFederation());
    }

    @ParameterizedTest
    @EnumSource(Preset.class)
    void linksHaveDelaysAndEachBorderHasOneOutsideTheCables(Preset preset) {
        List<Federation.Link> links = preset.generateFederation().links();

        assertThat(links).allSatisfy(link -> assertThat(link.delayUs()).isBetween(100L, 40_000L));
        assertThat(links.stream()
                        .collect(Collectors.groupingBy(link -> List.of(link.a(), link.b())))
                        .values())
                .allMatch(border ->
                        border.stream().anyMatch(link -> link.riskGroups().isEmpty()));
        assertThat(links.stream()
                        .filter(link -> !link.riskGroups().isEmpty())
                        .collect(Collectors.groupingBy(
                                Federation.Link::riskGroups,
                                Collectors.mapping(Federation.Link::owner, Collectors.toSet())))
                        .values())
                .as("the owners of each cable's links")
                .hasSizeGreaterThan(1)
                .anyMatch(owners -> owners.size() > 1);
    }

    @Test
    void seedChangesTheLinks() {
        assertThat(TopologyGenerator.generateFederation(60, 1, 1).links())
                .isNotEqualTo(TopologyGenerator.generateFederation(60, 2, 1).links());
    }

    @Test
    void rejectsParametersOutOfRange() {
        assertThatThrownBy(() -> TopologyGenerator.generateFederation(7, 1, 1))
                .hasMessageContaining("number of domains");
        assertThatThrownBy(() -> TopologyGenerator.generateFederation(60, 1, Double.NaN))
                .hasMessageContaining("capacity factor");
    }

    private static long bookFeeds(KickoffModel model, Supplier<Workload.Feed> feeds, int feedCount) {
        return Stream.generate(feeds).limit(feedCount).filter(model::bookFeed).count();
    }

    private static Supplier<Workload.Feed> createFeeds(Federation federation, boolean isSkewed) {
        List<String> stadiums = findSiteIds(federation, STADIUM_PREFIX);
        List<String> studios = findSiteIds(federation, STUDIO_PREFIX);
        Workload workload = new Workload(stadiums, studios, 42);
        Random random = new Random(42);
        return () -> {
            Workload.Feed feed = workload.nextFeed();
            return isSkewed
                    ? feed
                    : new Workload.Feed(
                            stadiums.get(random.nextInt(stadiums.size())),
                            studios.get(random.nextInt(studios.size())),
                            feed.mbps(),
                            feed.durationS());
        };
    }

    private static List<String> findSiteIds(Federation federation, String prefix) {
        return federation.sites().stream()
                .map(Federation.Site::id)
                .filter(id -> id.startsWith(prefix))
                .toList();
    }
}
