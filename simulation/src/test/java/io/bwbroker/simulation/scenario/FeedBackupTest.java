package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which legs of a feed must avoid each other, and when the primary moves for a backup. */
class FeedBackupTest {
    private static final FeedRevision ADD_BACKUP =
            FeedRevision.newBuilder().setBackup(true).build();
    private static final List<String> SHORTEST_PATH = List.of("d0-p", "p-q", "q-z");
    private static final long MOVED_START_S = FeedScenario.START_S + 18_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupMovesAPrimaryThatLeavesNoDiverseRoute(boolean hasFullDetour) {
        FeedScenario feeds = createTrap(hasFullDetour);
        assertThat(feeds.reserve("feed", createRequest()).getPathList()).isEqualTo(SHORTEST_PATH);
        feeds.extend("extra", "feed");
        if (hasFullDetour) {
            feeds.reserve(
                    "full",
                    createRequest()
                            .setMbps(Scenario.CAPACITY_MBPS)
                            .setPath(Path.newBuilder().addAllLinks(List.of("d0-v", "v-w", "w-x", "x-z"))));
        }
        FeedStatus quote = feeds.<FeedStatus>call(
                        "d0", (broker, callback) -> broker.quoteRevision(CUSTOMER, "feed", ADD_BACKUP, callback))
                .getValue();

        long costMicros = feeds.revise(ADD_BACKUP.toBuilder());

        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.OK);
        assertThat(quote.getReservationsList())
                .extracting(member -> member.getRequest().getReplaces())
                .containsExactly("feed", "extra", "");
        assertThat(quote.getReservationsList().stream()
                        .mapToLong(member -> member.getTotalMicros() - member.getReplacedCreditMicros())
                        .sum())
                .isEqualTo(costMicros);
    }

    @Test
    void backupLeavesAPrimaryThatHasADiverseRoute() {
        FeedScenario feeds = createTrap(true);
        feeds.reserve("feed", createRequest());

        feeds.revise(ADD_BACKUP.toBuilder());

        assertThat(feeds.listLive(false)).extracting(Reservation::getRequestId).containsExactly("feed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupIsRefusedIfThePrimaryCannotMove(boolean hasFixedPath) {
        FeedScenario feeds = createTrap(false);
        Path.Builder path = Path.newBuilder().addAllLinks(SHORTEST_PATH);
        feeds.reserve("feed", hasFixedPath ? createRequest().setPath(path) : createRequest());
        if (!hasFixedPath) {
            feeds.reserve(
                    "full",
                    createRequest()
                            .setMbps(Scenario.CAPACITY_MBPS)
                            .setPath(Path.newBuilder().addAllLinks(List.of("d0-t", "t-u", "u-q")))
                            .setDestination(FederationSpec.getDestination("q")));
        }

        assertThat(feeds.tryRevision(ADD_BACKUP.toBuilder()).getReservationsList())
                .extracting(member -> member.getRefusal().getReason())
                .containsExactly(Refusal.Reason.NO_ROUTE);
        assertThat(feeds.listLive(false)).extracting(Reservation::getRequestId).containsExactly("feed");
    }

    @Test
    void backupIsRefusedAsUnreachableIfTheMovedPrimaryCrossesAStoppedCarrier() {
        assertThat(listBackupRefusalsWithout("r"))
                .contains(Refusal.Reason.UNREACHABLE)
                .doesNotContain(Refusal.Reason.NO_ROUTE);
    }

    /** The known issue feed-64. The reason should be UNREACHABLE. */
    @Test
    void expectedFailureBackupHasNoRouteIfTheOnlyPairCrossesAStoppedCarrier() {
        assertThat(listBackupRefusalsWithout("t")).contains(Refusal.Reason.NO_ROUTE);
    }

    private List<Refusal.Reason> listBackupRefusalsWithout(String stoppedDomainId) {
        FeedScenario feeds = createTrap(false);
        feeds.reserve("feed", createRequest());
        IntStream.range(0, 3).forEach(feeds.scenario.federation.getDomain(stoppedDomainId)::crash);
        feeds.scenario.runForMs(2_000);

        List<Reservation> members = feeds.tryRevision(ADD_BACKUP.toBuilder()).getReservationsList();

        assertThat(feeds.listLive(false)).extracting(Reservation::getRequestId).containsExactly("feed");
        return members.stream().map(member -> member.getRefusal().getReason()).toList();
    }

    @Test
    void primaryMayShareTheRouteOfABackupThatFollowsAnother() {
        FeedScenario feeds = new FeedScenario(2, true);
        List<String> path = feeds.reserve("feed", createRequest()).getPathList();
        feeds.reserve("second", createRequest().setDiverseFrom("feed"));
        feeds.reserve("third", createRequest().setDiverseFrom("second"));

        feeds.reserve(
                "wider", ReservationRequest.newBuilder().setReplaces("feed").setMbps(2_000));
        feeds.terminateReservation("z", "wider");
        for (FeedRevision.Builder revision :
                List.of(FeedRevision.newBuilder(), FeedRevision.newBuilder().setExtendS(600))) {
            assertThat(feeds.tryRevision(revision).getFeedsCount()).isOne();
        }

        assertThat(feeds.listLive(false))
                .hasSize(2)
                .allMatch(part -> part.getPathList().equals(path));
        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.OK);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7})
    void newPrimaryAvoidsMovedBackupsThatFollowEachOther(long seed) {
        FeedScenario feeds = new FeedScenario(seed, 3, true, _ -> {});
        feeds.reserve("feed", createRequest());
        feeds.reserve("first", createRequest().setDiverseFrom("feed"));
        feeds.awaitReply(feeds.scenario.release("feed")).getValue();
        feeds.reserve("second", createRequest().setDiverseFrom("first"));
        feeds.terminateReservation("d0", "first");
        feeds.reserve("third", createRequest().setDiverseFrom("second"));

        feeds.tryRevision(FeedRevision.newBuilder().setStartS(MOVED_START_S));

        assertLegsMovedToDistinctRoutes(feeds);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7})
    void primaryWhoseRouteIsFullAvoidsAMovedBackupThatFollowsAnother(long seed) {
        FeedScenario feeds = new FeedScenario(
                seed,
                3,
                true,
                spec -> spec.addDomain("e", 3)
                        .addLink("e", "e", "d0", Scenario.CAPACITY_MBPS)
                        .addLink("ez", "e", "z", Scenario.CAPACITY_MBPS));
        feeds.reserve("feed", createRequest().setPath(createPath("a")));
        feeds.revise(FeedRevision.newBuilder().addClearedFields("path"));
        feeds.reserve("second", createRequest().setDiverseFrom("feed").setPath(createPath("b")));
        feeds.reserve("third", createRequest().setDiverseFrom("second").setPath(createPath("c")));
        feeds.reserve(
                "full",
                createRequest()
                        .setStartS(MOVED_START_S)
                        .setMbps(Scenario.CAPACITY_MBPS)
                        .setPath(createPath("a")));

        feeds.tryRevision(FeedRevision.newBuilder().setStartS(MOVED_START_S));

        assertLegsMovedToDistinctRoutes(feeds);
    }

    @Test
    void rerouteAvoidsABackupThatFollowsAnother() {
        FeedScenario feeds = new FeedScenario(3, true);
        feeds.reserve("feed", createRequest().setPath(createPath("a")));
        feeds.reserve("second", createRequest().setDiverseFrom("feed").setPath(createPath("b")));
        feeds.reserve("third", createRequest().setDiverseFrom("second").setPath(createPath("c")));

        feeds.cutLink("a");
        feeds.scenario.runForMs(3_000);

        assertThat(feeds.listLive(false)).extracting(Reservation::getRequestId).containsExactly("feed");
        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.OK);
    }

    private static void assertLegsMovedToDistinctRoutes(FeedScenario feeds) {
        assertThat(feeds.getFeed().listBooked())
                .hasSize(3)
                .allMatch(part -> part.getStartS() == MOVED_START_S)
                .flatExtracting(Reservation::getPathList)
                .doesNotHaveDuplicates();
    }

    private static Path.Builder createPath(String transitId) {
        return Path.newBuilder().addLinks(transitId).addLinks(transitId + "z");
    }

    /** The shortest route crosses both routes of the only diverse pair. The detour is diverse from all three. */
    private static FeedScenario createTrap(boolean hasDetour) {
        return new FeedScenario(0, true, spec -> {
            String links = "d0-p p-q q-z p-r r-s s-z d0-t t-u u-q" + (hasDetour ? " d0-v v-w w-x x-z" : "");
            for (String linkId : Splitter.on(' ').split(links)) {
                List<String> ends = Splitter.on('-').splitToList(linkId);
                if (!spec.listDomainIds().contains(ends.getLast())) {
                    spec.addDomain(ends.getLast(), 3);
                }
                spec.addLink(linkId, ends.getFirst(), ends.getLast(), Scenario.CAPACITY_MBPS);
            }
        });
    }
}
