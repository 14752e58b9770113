package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static io.bwbroker.simulation.scenario.RouteOptionScenario.bookPair;
import static io.bwbroker.simulation.scenario.RouteOptionScenario.createPath;
import static io.bwbroker.simulation.scenario.RouteOptionScenario.createPrimary;
import static io.bwbroker.simulation.scenario.RouteOptionScenario.createRevision;
import static io.bwbroker.simulation.scenario.RouteOptionScenario.excludeDomains;
import static io.bwbroker.simulation.scenario.RouteOptionScenario.limitDelay;
import static io.bwbroker.simulation.scenario.RouteOptionScenario.limitDifference;
import static io.bwbroker.simulation.scenario.RouteOptionScenario.listCarriers;
import static io.bwbroker.simulation.scenario.RouteOptionScenario.updateLink;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.LinkUpdate;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.RouteOptions;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The route options of a feed, in a {@link RouteOptionScenario}. */
class FeedRouteOptionsTest {
    private final FeedScenario feeds = RouteOptionScenario.create(0);

    @Test
    void everyPurchaseOfTheFeedAvoidsItsExcludedDomains() {
        feeds.reserve("feed", createPrimary("").setRouteOptions(excludeDomains("c", "d")));
        feeds.reserve("backup", createRequest().setDiverseFrom("feed"));
        feeds.extend("extra", "backup");
        feeds.reserve(
                "wider", ReservationRequest.newBuilder().setReplaces("feed").setMbps(2_000));
        feeds.revise(FeedRevision.newBuilder().setStartS(START_S + 86_400).setBackup(false));
        feeds.revise(FeedRevision.newBuilder().setBackup(true));
        feeds.cutLink("a");
        feeds.cutLink("b");
        feeds.scenario.runForMs(5_000);

        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.IMPAIRED);
        assertThat(feeds.scenario.getModel("d0").getReservations().values())
                .filteredOn(Reservations::wasConfirmed)
                .hasSizeGreaterThan(5)
                .allMatch(part -> List.of("a", "b").contains(part.getPath(1)));
    }

    @Test
    void rerouteWaitsUntilARevisionClearsTheLimit() {
        feeds.reserve("feed", createPrimary("").setRouteOptions(limitDelay(2_000)));
        feeds.cutLink("a");
        feeds.scenario.runForMs(5_000);
        assertThat(listCarriers(feeds, false)).containsExactly("a");

        assertThat(feeds.tryRevision(FeedRevision.newBuilder().addClearedFields("max_delay_us"))
                        .getReservationsList())
                .isEmpty();
        feeds.scenario.runForMs(5_000);

        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.OK);
        assertThat(feeds.getFeed().feed().hasRouteOptions()).isFalse();
    }

    @Test
    void limitOfOneFeedDoesNotStopTheRerouteOfAnother() {
        feeds.reserve("feed", createPrimary("a").setStartS(START_S + 1));
        // More than the origin reroutes at a time, so that a refusal precedes the turn of the later feed.
        for (int index = 0; index < 70; index++) {
            feeds.reserve("limited" + index, createPrimary("a").setMbps(1).setRouteOptions(limitDelay(2_000)));
        }
        feeds.revise(FeedRevision.newBuilder().setReroutePercent(0).setMaxPriceMicros(1_000_000));
        feeds.setRateFactor("b", 100);
        feeds.setRateFactor("c", 100);
        feeds.setRateFactor("d", 100);
        feeds.cutLink("a");
        feeds.scenario.runForMs(5_000);
        assertThat(listCarriers(feeds, false)).containsExactly("a");

        feeds.tryRevision(FeedRevision.newBuilder().setReroutePercent(10_000));
        feeds.scenario.runForMs(5_000);

        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.OK);
    }

    @Test
    void rerouteStaysWithinTheDifferenceFromTheOtherLeg() {
        bookPair(feeds, "a", "b");
        feeds.revise(createRevision(limitDifference(3_000)));
        feeds.setRateFactor("c", 5);

        feeds.cutLink("a");

        assertThat(listCarriers(feeds, false)).containsExactly("c");
    }

    @Test
    void revisionMovesOnlyTheLegThatMissesTheLimit() {
        bookPair(feeds, "a", "c");

        feeds.revise(createRevision(limitDelay(3_000)));

        assertThat(feeds.listLive(false)).extracting(Reservation::getRequestId).containsExactly("feed");
        assertThat(listCarriers(feeds, true)).containsExactly("b");
        assertThat(feeds.revise(createRevision(limitDelay(4_000)))).isZero();
    }

    @Test
    void revisionMovesBothLegsIfNoBackupMatchesThePrimary() {
        bookPair(feeds, "c", "a");

        feeds.revise(createRevision(excludeDomains("d").setMaxDelayDifferenceUs(1_000)));

        assertThat(List.of(listCarriers(feeds, false), listCarriers(feeds, true)))
                .containsExactlyInAnyOrder(List.of("a"), List.of("b"));
    }

    @Test
    void newBackupMovesAPrimaryWhoseDelayNoOtherRouteMatches() {
        feeds.reserve("feed", createPrimary("").setRouteOptions(excludeDomains("a", "b", "d")));

        feeds.revise(createRevision(excludeDomains("d").setMaxDelayDifferenceUs(1_000))
                .setBackup(true));

        assertThat(List.of(listCarriers(feeds, false), listCarriers(feeds, true)))
                .containsExactlyInAnyOrder(List.of("a"), List.of("b"));
    }

    @Test
    void refusedRevisionChangesNothing() {
        bookPair(feeds, "c", "d");
        FeedState before = feeds.getFeed();

        GroupStatus result = feeds.tryRevision(createRevision(limitDelay(2_000)));

        assertThat(result.getReservationsList())
                .anyMatch(member -> member.getRefusal().getReason() == Refusal.Reason.NO_ROUTE);
        assertThat(feeds.getFeed()).isEqualTo(before);
    }

    @Test
    void onlyAChangeOfTheObjectiveRoutesTheFeedAgain() {
        RouteOptions.Builder fastest = RouteOptions.newBuilder().setOptimize(RouteOptions.Objective.DELAY);
        bookPair(feeds, "d", "a");

        feeds.revise(createRevision(fastest));

        assertThat(listCarriers(feeds, false)).containsExactly("a");
        assertThat(listCarriers(feeds, true)).containsExactly("b");
        assertThat(feeds.tryRevision(createRevision(fastest)).getReservationsList())
                .isEmpty();

        feeds.revise(createRevision(RouteOptions.newBuilder().setOptimize(RouteOptions.Objective.PRICE)));

        assertThat(listCarriers(feeds, false)).containsExactly("c");
        assertThat(listCarriers(feeds, true)).containsExactly("d");
    }

    @Test
    void fixedPathIsCheckedAgainstTheOptions() {
        assertNoRoute("slow", createPrimary("c").setRouteOptions(limitDelay(5_999)));
        assertNoRoute("excluded", createPrimary("c").setRouteOptions(excludeDomains("c")));
        feeds.reserve(
                "feed", createPrimary("c").setRouteOptions(limitDelay(6_000).setMaxDelayDifferenceUs(3_000)));

        assertNoRoute("inherited", createRequest().setDiverseFrom("feed").setPath(createPath("d")));
        assertNoRoute("different", createRequest().setDiverseFrom("feed").setPath(createPath("a")));
        assertThat(feeds.tryRevision(createRevision(limitDelay(3_000)))
                        .getReservations(0)
                        .getRefusal()
                        .getReason())
                .isEqualTo(Refusal.Reason.NO_ROUTE);
        feeds.revise(createRevision(limitDelay(3_000)).addClearedFields("path"));
    }

    @Test
    void backupNarrowsTheOptionsOfItsOwnLeg() {
        feeds.reserve("feed", createPrimary("b").setRouteOptions(limitDelay(6_000)));
        assertNoRoute(
                "wider",
                createRequest().setDiverseFrom("feed").setPath(createPath("d")).setRouteOptions(limitDelay(9_000)));
        feeds.reserve("backup", createRequest().setDiverseFrom("feed").setRouteOptions(excludeDomains("c")));
        feeds.cutLink("a");
        feeds.scenario.runForMs(5_000);

        assertThat(listCarriers(feeds, true)).containsExactly("a");
        assertThat(feeds.getFeed().feed().getRouteOptions())
                .isEqualTo(limitDelay(6_000).build());

        feeds.tryRevision(FeedRevision.newBuilder().addClearedFields("exclude_domains"));
        feeds.scenario.runForMs(5_000);

        assertThat(listCarriers(feeds, true)).containsExactly("c");
    }

    @Test
    void differenceOfABackupInAGroupSelectsItsPrimary() {
        Map<String, ReservationRequest> requests = Map.of(
                "feed", createRequest().setRouteOptions(excludeDomains("d")).build(),
                "backup",
                        createRequest()
                                .setDiverseFrom("feed")
                                .setRouteOptions(limitDifference(1_000))
                                .build());

        feeds.awaitReply(feeds.scenario.client.reserveGroup(feeds.scenario.getLeader("d0"), "pair", requests));

        assertThat(List.of(listCarriers(feeds, false), listCarriers(feeds, true)))
                .containsExactlyInAnyOrder(List.of("a"), List.of("b"));
        assertThat(feeds.getFeed().feed().getRouteOptions())
                .isEqualTo(excludeDomains("d").setMaxDelayDifferenceUs(1_000).build());
    }

    /** Both a and d are within 4 ms of c, but they differ by 5 ms. */
    @Test
    void differenceAlsoAppliesBetweenTwoBackupsOfOneGroup() {
        Map<String, ReservationRequest> requests = Map.of(
                "feed",
                        createPrimary("c")
                                .setRouteOptions(limitDifference(4_000))
                                .build(),
                "first",
                        createRequest()
                                .setDiverseFrom("feed")
                                .setPath(createPath("a"))
                                .build(),
                "second",
                        createRequest()
                                .setDiverseFrom("feed")
                                .setPath(createPath("d"))
                                .build());

        GroupStatus result = feeds.awaitReply(
                        feeds.scenario.client.reserveGroup(feeds.scenario.getLeader("d0"), "legs", requests))
                .getValue();

        assertThat(result.getReservationsList())
                .anyMatch(member -> member.getRefusal().getDetail().contains("max_delay_difference_us"));
    }

    @Test
    void replacementSetsTheOptionsAndLeavesASlowBackupBehind() {
        bookPair(feeds, "c", "d");

        Reservation replacement = feeds.reserve(
                "faster", ReservationRequest.newBuilder().setReplaces("feed").setRouteOptions(limitDelay(3_000)));

        assertThat(replacement.getLeftBehindList()).containsExactly("backup");
        feeds.revise(FeedRevision.newBuilder());
        assertThat(List.of(listCarriers(feeds, false), listCarriers(feeds, true)))
                .containsExactlyInAnyOrder(List.of("a"), List.of("b"));
    }

    @Test
    void raisedDelayLeavesTheReservationBehindUntilARevision() {
        feeds.reserve(
                "feed", createPrimary("").setRouteOptions(limitDelay(3_000).setOptimize(RouteOptions.Objective.DELAY)));

        updateLink(feeds, LinkUpdate.newBuilder().setId("0a").setDelayUs(5_000));

        assertThat(feeds.getFeed().listLeftBehind(feeds.getTopology(), feeds.getNowS()))
                .hasSize(1);
        assertNoRoute(
                "extra",
                ReservationRequest.newBuilder().setExtendedRequestId("feed").setDurationS(600));
        feeds.revise(FeedRevision.newBuilder().setExtendS(600));
        assertThat(listCarriers(feeds, false)).containsExactly("a", "b");
        feeds.revise(FeedRevision.newBuilder());
        assertThat(listCarriers(feeds, false)).containsExactly("b", "b");
    }

    @Test
    void retryIsComparedByTheMeaningOfItsOptions() {
        Reservation first = feeds.reserve("feed", createRequest().setRouteOptions(excludeDomains("d", "c")));

        assertThat(feeds.reserve(
                        "feed",
                        createRequest()
                                .setRouteOptions(
                                        excludeDomains("c", "d", "c").setOptimize(RouteOptions.Objective.HOPS))))
                .isEqualTo(first);
        assertRejected(
                feeds.scenario.reserve(
                        "feed",
                        createRequest().setRouteOptions(excludeDomains("c", "d").setMaxDelayUs(9_000))),
                "different parameters: max_delay_us");
        assertRejected(feeds.scenario.reserve("feed", createRequest()), "different parameters: exclude_domains");
        feeds.awaitReply(feeds.startRevision(
                        "limit", createRevision(limitDelay(9_000)).build()))
                .getValue();
        assertRejected(
                feeds.startRevision("limit", createRevision(limitDelay(8_000)).build()), "other parameters");
    }

    @Test
    void rejectsInvalidOptions() {
        assertRejected(
                feeds.scenario.reserve("typo", createRequest().setRouteOptions(excludeDomains("C"))),
                "unknown domain C");
        assertRejected(
                feeds.scenario.reserve("negative", createRequest().setRouteOptions(limitDelay(-1))), "max_delay_us");
        feeds.reserve("feed", createRequest());
        assertRejected(
                feeds.startRevision("typo", createRevision(excludeDomains("C")).build()), "unknown domain C");
        assertRejected(
                feeds.startRevision(
                        "both",
                        createRevision(limitDelay(1))
                                .addClearedFields("max_delay_us")
                                .build()),
                "cannot be combined with a value of max_delay_us");
    }

    /** The only limit that these links can meet is an exclusion. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void optionsReturnAfterARestore(boolean revised) {
        DepositScenario deposits = new DepositScenario();
        Snapshot backup = deposits.scenario.createSnapshot("d0");
        ReservationRequest.Builder request = DepositScenario.createRequest("z", 1_000);
        if (revised) {
            request.setPath(DepositScenario.createPath("a"));
        } else {
            request.setRouteOptions(excludeDomains("b"));
        }
        deposits.reserve("feed", request).getValue();
        if (revised) {
            deposits.reviseFeed("feed", "exclude", createRevision(excludeDomains("b")))
                    .getValue();
        }

        deposits.restoreDomain("d0", backup);

        assertThat(deposits.getFeed("feed").feed().getRouteOptions())
                .isEqualTo(excludeDomains("b").build());
        assertThat(deposits.reserve(
                                "backup",
                                DepositScenario.createRequest("z", 1_000).setDiverseFrom("feed"))
                        .getValue()
                        .getRefusal()
                        .getReason())
                .isEqualTo(Refusal.Reason.NO_ROUTE);
        deposits.scenario.finish();
    }

    private void assertNoRoute(String requestId, ReservationRequest.Builder request) {
        assertThat(feeds.awaitReply(feeds.scenario.reserve(requestId, request))
                        .getValue()
                        .getRefusal()
                        .getReason())
                .as(requestId)
                .isEqualTo(Refusal.Reason.NO_ROUTE);
    }

    private void assertRejected(ClientCall<?> call, String expectedDetail) {
        assertThat(feeds.awaitReply(call).getReply())
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.detail()).contains(expectedDetail));
    }
}
