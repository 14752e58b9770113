package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.Reply;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Pricing;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits of one purchase. The origin draws routes at random, so each test repeats its purchase. */
class CostLimitTest {
    private static final int PURCHASE_COUNT = 12;
    /** An hour of 1 Gbps in three domains, with their setup fees. */
    private static final long HOUR_MICROS = 3 * 3_700;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revisionTakesTheRouteThatItsLimitAllows(boolean limitsCost) {
        FeedScenario feed = bookFeedThroughA(true);
        feed.setRateFactor("c", 3);
        FeedRevision.Builder revision = FeedRevision.newBuilder().setBackup(true);

        for (int index = 0; index < PURCHASE_COUNT; index++) {
            assertThat(feed.revise(
                            limitsCost
                                    ? revision.setMaxCostMicros(HOUR_MICROS)
                                    : revision.setMaxTotalMicros(HOUR_MICROS)))
                    .isEqualTo(HOUR_MICROS);
            assertThat(feed.getFeed().feed().hasMaxPriceMicros()).isFalse();
            feed.revise(FeedRevision.newBuilder().setBackup(false));
        }
    }

    @Test
    void refusalNamesTheCheapestTotal() {
        FeedScenario feed = bookFeedThroughA(true);
        feed.setRateFactor("c", 3);

        for (int index = 0; index < PURCHASE_COUNT; index++) {
            Refusal refusal = feed.tryRevision(
                            FeedRevision.newBuilder().setBackup(true).setMaxTotalMicros(HOUR_MICROS - 1))
                    .getReservations(0)
                    .getRefusal();
            assertThat(refusal.getReason()).isEqualTo(Refusal.Reason.PRICE);
            assertThat(refusal.getDetail()).isEqualTo("total_micros=11100 exceeds max_total_micros=11099");
        }
        assertThat(feed.sumLedgersMicros()).isEqualTo(HOUR_MICROS);
    }

    @Test
    void costLimitCountsTheCreditThatAnotherRouteLoses() {
        FeedScenario feed = bookFeedThroughA(false);
        feed.reserve("filler", createRequestThroughA().setMbps(Scenario.CAPACITY_MBPS - 1_000));
        FeedRevision.Builder upgrade = FeedRevision.newBuilder().setMbps(2_000);
        // The added Gbps in three domains, and the price of a, which refunds nothing.
        long expectedMicros = 3 * 3_600 + 3_700;

        Refusal refusal = feed.tryRevision(upgrade.setMaxCostMicros(expectedMicros - 1))
                .getReservations(0)
                .getRefusal();

        assertThat(refusal.getReason()).isEqualTo(Refusal.Reason.PRICE);
        assertThat(refusal.getDetail()).isEqualTo("cost_micros=14500 exceeds max_cost_micros=14499");
        assertThat(feed.revise(upgrade.setMaxCostMicros(expectedMicros))).isEqualTo(expectedMicros);
    }

    @Test
    void revisionThatOnlyReleasesIsRejectedBelowItsCredit() {
        FeedScenario feed = bookFeedThroughA(true);
        feed.revise(FeedRevision.newBuilder().setBackup(true));
        FeedRevision.Builder revision = FeedRevision.newBuilder().setBackup(false);

        assertThat(RestoreTest.getFailureKind(feed.awaitReply(feed.startRevision(
                        "drop", revision.setMaxCostMicros(-10_801).build()))))
                .isEqualTo(Reply.Kind.INVALID);
        assertThat(feed.revise(revision.setMaxCostMicros(-10_800))).isEqualTo(-10_800);
    }

    @Test
    void primaryAndBackupShareTheirLimits() {
        FeedScenario feed = new FeedScenario(3, true);
        feed.setRateFactor("b", 2);
        feed.setRateFactor("c", 9);

        for (int index = 0; index < PURCHASE_COUNT; index++) {
            ReservationRequest.Builder request = createRequest().setStartS(START_S + 3_600L * index);
            String feedId = "feed" + index;
            Map<String, ReservationRequest> requests = new TreeMap<>(Map.of(
                    feedId,
                    request.setMaxCostMicros(HOUR_MICROS + 3_600).build(),
                    feedId + ":backup",
                    request.setMaxCostMicros(HOUR_MICROS).setDiverseFrom(feedId).build()));
            GroupStatus group = feed.awaitReply(
                            feed.scenario.client.reserveGroup(feed.scenario.getLeader("d0"), feedId, requests))
                    .getValue();

            assertThat(group.getCostMicros()).as("%s", group).isEqualTo(2 * HOUR_MICROS + 3_600);
            assertThat(group.getReservationsList())
                    .extracting(member -> member.getPath(0))
                    .containsExactlyInAnyOrder("a", "b");
        }
    }

    /** The two crossing routes are expensive, and each blocks a cheap route of the other leg. */
    @Test
    void bothLegsMoveIfNeitherCanAlone() {
        FederationSpec spec = new FederationSpec();
        for (String id : List.of("d0", "a", "b", "x", "y", "z")) {
            spec.addDomain(id, 1).editTerms(id).setPricing(Pricing.newBuilder().setSetupFeeMicros(100));
        }
        for (String id : List.of("d0-a", "d0-b", "a-x", "a-y", "b-x", "b-y", "x-z", "y-z")) {
            spec.addLink(id, id.split("-", 2)[0], id.split("-", 2)[1], Scenario.CAPACITY_MBPS);
        }
        Map.of("x", "b", "y", "a")
                .forEach((id, neighbour) -> spec.editTerms(id)
                        .getPricingBuilder()
                        .addRatesBuilder()
                        .setNeighbour(neighbour)
                        .setMicrosPerGbpsHour(3_600));
        Scenario scenario = new Scenario(spec, BrokerOptions.DEFAULT, Set.of());

        for (int index = 0; index < PURCHASE_COUNT; index++) {
            ReservationRequest.Builder request =
                    createRequest().setStartS(START_S + 3_600L * index).setMaxCostMicros(400);
            String feedId = "feed" + index;
            var call = scenario.client.reserveGroup(
                    scenario.getLeader("d0"),
                    feedId,
                    new TreeMap<>(Map.of(
                            feedId,
                            request.build(),
                            feedId + ":backup",
                            request.setDiverseFrom(feedId).build())));
            scenario.runForMs(1_000);

            assertThat(call.getValue().getCostMicros())
                    .as("%s", call.getValue())
                    .isEqualTo(800);
        }
    }

    private static FeedScenario bookFeedThroughA(boolean refunds) {
        FeedScenario feed = new FeedScenario(3, refunds);
        feed.reserve("feed", createRequestThroughA());
        feed.revise(FeedRevision.newBuilder().addClearedFields("path"));
        return feed;
    }

    private static ReservationRequest.Builder createRequestThroughA() {
        return createRequest().setPath(Path.newBuilder().addAllLinks(List.of("a", "az")));
    }
}
