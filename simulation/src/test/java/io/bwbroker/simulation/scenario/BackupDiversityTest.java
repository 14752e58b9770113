package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A revision is refused only if its legs cannot be diverse. */
class BackupDiversityTest {
    private static final FeedRevision ADD_BACKUP =
            FeedRevision.newBuilder().setBackup(true).build();

    @ParameterizedTest
    @CsvSource({"absent, 2", "full, 2", "unreachable, 2", "free, 1"})
    void newBackupIsSplitOnlyIfNoRouteAvoidsAllPartsOfThePrimary(String thirdRoute, int expectedCount) {
        FeedScenario feeds = reserveOnTwoRoutes(thirdRoute.equals("absent") ? 2 : 3);
        if (thirdRoute.equals("full")) {
            feeds.reserve(
                    "other", createRequest().setMbps(Scenario.CAPACITY_MBPS).setPath(createPath("c", "cz")));
        } else if (thirdRoute.equals("unreachable")) {
            feeds.scenario.federation.getNetwork().setCut("d0", "c", true);
            feeds.scenario.federation.getNetwork().setCut("c", "d0", true);
            feeds.scenario.runForMs(3_000);
        }
        FeedStatus quote = feeds.<FeedStatus>call(
                        "d0", (broker, callback) -> broker.quoteRevision(CUSTOMER, "feed", ADD_BACKUP, callback))
                .getValue();

        long costMicros = feeds.revise(ADD_BACKUP.toBuilder());

        assertThat(feeds.listLive(true)).hasSize(expectedCount);
        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.OK);
        assertThat(quote.getReservationsList().stream()
                        .mapToLong(Reservation::getTotalMicros)
                        .sum())
                .isEqualTo(costMicros);
    }

    @ParameterizedTest
    @CsvSource({"feed", "'feed,moved'", "feed:backup"})
    void terminatedPartsAreBoughtAgainBesideALegOnTwoRoutes(String terminatedIds) {
        FeedScenario feeds = reserveOnTwoRoutes(2);
        feeds.revise(ADD_BACKUP.toBuilder());
        for (String requestId : terminatedIds.split(",", -1)) {
            feeds.terminateReservation("z", requestId);
        }

        feeds.revise(FeedRevision.newBuilder());

        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.OK);
    }

    @Test
    void quoteOfABackupThatCanBeSplitEndsWhileTheDestinationIsSilent() {
        FeedScenario feeds = reserveOnTwoRoutes(3);
        feeds.scenario.dropTypes(Signal.Type.QUOTE);

        FeedStatus quote = feeds.<FeedStatus>call(
                        "d0", (broker, callback) -> broker.quoteRevision(CUSTOMER, "feed", ADD_BACKUP, callback))
                .getValue();

        assertThat(quote.getReservationsList().getLast().hasRefusal()).isTrue();
    }

    /** The only route for a whole backup is the fourth that is quoted, and each quote takes 300 ms. */
    @Test
    void distanceDoesNotSplitABackup() {
        FeedScenario feeds = reserveOnTwoRoutes(new FeedScenario(2, true, spec -> {
            for (String id : List.of("e", "f", "g")) {
                spec.addDomain(id, 1).addLink(id, id, "d0", 1).addLink(id + "z", id, "z", 1);
            }
            spec.addDomain("h", 1).addDomain("i", 1);
            spec.addLink("h", "h", "d0", 10_000).addLink("hi", "h", "i", 10_000).addLink("iz", "i", "z", 10_000);
        }));
        List.of("e", "f", "g", "h")
                .forEach(id -> feeds.scenario.federation.getNetwork().setDelayUs("d0", id, 150_000));

        feeds.revise(ADD_BACKUP.toBuilder());

        assertThat(feeds.listLive(true)).hasSize(1);
    }

    @Test
    void revisionQuotesOnlyTheMembersThatItCanSplit() {
        FeedScenario feeds = reserveOnTwoRoutes(3);

        feeds.revise(ADD_BACKUP.toBuilder().setMbps(2_000));

        assertThat(feeds.scenario.listSent("d0", "a", Signal.Type.QUOTE)).isEmpty();
        assertThat(feeds.listLive(true)).hasSize(1);
    }

    @Test
    void revisionOfThePathMovesABackupThatSharesOnlyItsTransitCarrier() {
        FederationSpec spec = new FederationSpec();
        List.of("d0", "a", "b", "z").forEach(id -> spec.addDomain(id, 1));
        for (String id : List.of("a", "b", "b2")) {
            spec.addLink(id, id.substring(0, 1), "d0", 10_000).addLink(id + "z", id.substring(0, 1), "z", 10_000);
        }
        Scenario scenario = new Scenario(spec, BrokerOptions.DEFAULT, Set.of());
        scenario.reserve("feed", createRequest().setPath(createPath("a", "az")));
        Reservation backup = scenario.reserve("backup", createRequest().setDiverseFrom("feed"))
                .getValue();
        String firstLinkId = backup.getPath(0).equals("b") ? "b2" : "b";
        String lastLinkId = backup.getPath(1).equals("bz") ? "b2z" : "bz";

        ClientCall<GroupStatus> call = scenario.client.reviseFeed(
                scenario.getLeader("d0"),
                "feed",
                "move",
                FeedRevision.newBuilder()
                        .setPath(createPath(firstLinkId, lastLinkId))
                        .build());
        scenario.runUntilSettled();

        assertThat(call.getValue().getReservationsList())
                .extracting(Reservation::getPhase, member -> member.getPath(0))
                .containsExactly(
                        tuple(Reservation.Phase.CONFIRMED, firstLinkId), tuple(Reservation.Phase.CONFIRMED, "a"));
    }

    @Test
    void revisionKeepsABackupThatIsDiverseFromAnotherBackup() {
        FeedScenario feeds = new FeedScenario(2, true);
        feeds.reserve("feed", createRequest());
        feeds.reserve("first", createRequest().setDiverseFrom("feed"));
        feeds.reserve("second", createRequest().setDiverseFrom("first"));

        assertThat(feeds.tryRevision(FeedRevision.newBuilder()).getReservationsList())
                .isEmpty();
        for (FeedRevision.Builder revision : List.of(
                FeedRevision.newBuilder().setBackupMbps(500),
                FeedRevision.newBuilder().setMbps(2_000))) {
            assertThat(feeds.tryRevision(revision).getReservationsList())
                    .extracting(Reservation::getPhase)
                    .containsOnly(Reservation.Phase.CONFIRMED);
        }
    }

    @Test
    void revisionSeparatesThePrimaryFromABackupThatWasDiverseFromAReleasedOne() {
        FeedScenario feeds = new FeedScenario(2, true);
        feeds.reserve("feed", createRequest());
        feeds.reserve("first", createRequest().setDiverseFrom("feed"));
        feeds.awaitReply(feeds.scenario.release("first")).getValue();
        feeds.reserve("second", createRequest().setDiverseFrom("first"));
        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.UNPROTECTED);

        feeds.revise(ADD_BACKUP.toBuilder());

        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.OK);
    }

    @Test
    void requestAvoidsThePathOfAReservationThatWasMovedToAnotherTime() {
        FeedScenario feeds = new FeedScenario(2, true);
        Reservation first = feeds.reserve("feed", createRequest());
        feeds.reserve(
                "moved", ReservationRequest.newBuilder().setReplaces("feed").setStartS(START_S + 86_400));

        for (int index = 0; index < 8; index++) {
            assertThat(feeds.reserve("other" + index, createRequest().setDiverseFrom("feed"))
                            .getPathList())
                    .doesNotContainAnyElementsOf(first.getPathList());
        }
    }

    @Test
    void primaryChangesWhileItsBackupCrossesTheDomainInWhichItEnds() {
        FeedScenario feeds =
                new FeedScenario(1, true, spec -> spec.addLink("parallel", "a", "d0", Scenario.CAPACITY_MBPS));
        feeds.reserve("feed", createRequest().setDestination(FederationSpec.getDestination("a")));
        feeds.reserve("backup", createRequest().setMbps(500).setDiverseFrom("feed"));

        feeds.revise(FeedRevision.newBuilder().setMbps(2_000));
        feeds.reserve(
                "smaller", ReservationRequest.newBuilder().setReplaces("feed").setMbps(1_500));

        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.OK);
    }

    /** The match crosses a, and its extra time "moved" crosses b. */
    private static FeedScenario reserveOnTwoRoutes(int routeCount) {
        return reserveOnTwoRoutes(new FeedScenario(routeCount, true));
    }

    private static FeedScenario reserveOnTwoRoutes(FeedScenario feeds) {
        feeds.reserve("feed", createRequest().setPath(createPath("a", "az")));
        feeds.extend("extra", "feed");
        feeds.reserve(
                "moved", ReservationRequest.newBuilder().setReplaces("extra").setPath(createPath("b", "bz")));
        feeds.revise(FeedRevision.newBuilder().addClearedFields("path"));
        assertThat(feeds.listLive(false).getLast().getStartS()).isEqualTo(START_S + 3_600);
        return feeds;
    }

    private static Path.Builder createPath(String... linkIds) {
        return Path.newBuilder().addAllLinks(List.of(linkIds));
    }
}
