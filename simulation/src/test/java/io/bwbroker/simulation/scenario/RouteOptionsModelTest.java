package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static io.bwbroker.simulation.scenario.RouteOptionScenario.DELAYS_US;
import static io.bwbroker.simulation.scenario.RouteOptionScenario.createPrimary;
import static io.bwbroker.simulation.scenario.RouteOptionScenario.excludeDomains;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares a feed of a {@link RouteOptionScenario} with a model of its limits after each call, outage and failover. A revision of the
 * limits must be confirmed exactly if the carriers that they leave can carry all legs.
 */
class RouteOptionsModelTest {
    private static final List<String> CABLED_IDS = List.of("b", "c");
    private static final List<String> CARRIER_IDS = List.copyOf(DELAYS_US.keySet());

    /** {@code Long.MAX_VALUE} stands for no limit. */
    private record Model(long maxDelayUs, long maxDifferenceUs, Set<String> excludedIds, boolean hasBackup) {
        boolean allowsCarrier(String id) {
            return DELAYS_US.get(id) <= maxDelayUs && !excludedIds.contains(id);
        }

        boolean allowsDelays(String firstId, String secondId) {
            return Math.abs(DELAYS_US.get(firstId) - DELAYS_US.get(secondId)) <= maxDifferenceUs;
        }

        boolean isFeasible() {
            List<String> allowedIds =
                    CARRIER_IDS.stream().filter(this::allowsCarrier).toList();
            return allowedIds.stream()
                    .anyMatch(first -> !hasBackup
                            || allowedIds.stream()
                                    .anyMatch(second -> areDiverse(first, second) && allowsDelays(first, second)));
        }
    }

    private final List<String> steps = new ArrayList<>();
    private FeedScenario feeds;
    private SplittableRandom random;
    private Model model = new Model(Long.MAX_VALUE, Long.MAX_VALUE, Set.of(), false);

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("simulation.feedSeedCount", 60));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void legsMeetTheLimitsOfTheCalls(int seed) {
        feeds = RouteOptionScenario.create(seed, CABLED_IDS.toArray(String[]::new));
        random = new SplittableRandom(seed);
        feeds.reserve("feed", createPrimary(""));
        for (int index = 0; index < 15; index++) {
            switch (random.nextInt(8)) {
                case 0 -> reviseTime(FeedRevision.newBuilder().setExtendS(600));
                case 1 -> reviseTime(FeedRevision.newBuilder().setStartS(START_S + 1_800L * random.nextInt(6)));
                case 2 -> cutAndRepairLink();
                case 3 -> {
                    steps.add("failover");
                    feeds.scenario.crashLeader("d0");
                    feeds.scenario.federation.heal();
                    feeds.scenario.runForMs(3_000);
                }
                default -> reviseLimits();
            }
            assertLegs();
        }
    }

    private static boolean areDiverse(String firstId, String secondId) {
        return !firstId.equals(secondId) && !CABLED_IDS.containsAll(List.of(firstId, secondId));
    }

    private void assertLegs() {
        for (Reservation primary : feeds.listLive(false)) {
            String primaryId = primary.getPath(1);
            assertThat(primaryId).as("the primary after %s", steps).matches(model::allowsCarrier);
            assertThat(feeds.listLive(true))
                    .filteredOn(backup -> Reservations.overlap(primary, backup))
                    .extracting(backup -> backup.getPath(1))
                    .as("the backups of %s after %s", primaryId, steps)
                    .matches(ids -> ids.isEmpty() != model.hasBackup)
                    .allMatch(id ->
                            model.allowsCarrier(id) && model.allowsDelays(primaryId, id) && areDiverse(primaryId, id));
        }
    }

    private void reviseTime(FeedRevision.Builder revision) {
        steps.add(revision.toString());
        feeds.revise(revision);
    }

    private void cutAndRepairLink() {
        String carrierId = CARRIER_IDS.get(random.nextInt(CARRIER_IDS.size()));
        steps.add("cut " + carrierId);
        feeds.cutLink(carrierId);
        feeds.scenario.runForMs(3_000);
        assertLegs();
        feeds.repairLink(carrierId);
        feeds.scenario.runForMs(3_000);
    }

    private void reviseLimits() {
        FeedRevision.Builder revision = FeedRevision.newBuilder();
        long maxDelayUs = model.maxDelayUs;
        long maxDifferenceUs = model.maxDifferenceUs;
        Set<String> excludedIds = model.excludedIds;
        boolean hasBackup = model.hasBackup;
        switch (random.nextInt(7)) {
            case 0 ->
                maxDelayUs = revision.getRouteOptionsBuilder()
                        .setMaxDelayUs(1_000L * random.nextInt(1, 8))
                        .getMaxDelayUs();
            case 1 ->
                maxDifferenceUs = revision.getRouteOptionsBuilder()
                        .setMaxDelayDifferenceUs(1_000L * random.nextInt(5))
                        .getMaxDelayDifferenceUs();
            case 2 -> {
                excludedIds = Set.copyOf(
                        CARRIER_IDS.stream().filter(_ -> random.nextInt(3) == 0).toList());
                revision.setRouteOptions(
                        excludeDomains(excludedIds.stream().sorted().toArray(String[]::new)));
            }
            case 3 -> revision.getRouteOptionsBuilder().setOptimizeValue(random.nextInt(3));
            case 4 -> {
                maxDelayUs = Long.MAX_VALUE;
                maxDifferenceUs = Long.MAX_VALUE;
                revision.addClearedFields("max_delay_difference_us").addClearedFields("max_delay_us");
            }
            default -> hasBackup = revision.setBackup(random.nextInt(4) > 0).getBackup();
        }
        steps.add(revision.toString());
        Model revised = new Model(maxDelayUs, maxDifferenceUs, excludedIds, hasBackup);

        GroupStatus result = feeds.tryRevision(revision);

        assertThat(result.getFeedsCount() == 1)
                .as("whether %s is confirmed after %s: %s", revised, steps, result)
                .isEqualTo(revised.isFeasible());
        model = revised.isFeasible() ? revised : model;
        feeds.assertWhole();
    }
}
