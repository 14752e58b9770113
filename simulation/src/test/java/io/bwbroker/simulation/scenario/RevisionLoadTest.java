package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each member of a group or revision is checked beside what the rest of it holds and releases. */
class RevisionLoadTest {
    @Test
    void feedsSwapTheirTimesOnAFullLinkAlthoughOneReleasesItsExtension() {
        FeedScenario feeds = new FeedScenario(1, true);
        feeds.reserve("feed", createFullRequest());
        feeds.extend("extra", "feed");
        feeds.reserve("late", createFullRequest().setStartS(START_S + 5_400).setDurationS(5_400));

        GroupStatus result = submitGroup(
                feeds,
                Map.of(),
                ImmutableMap.of(
                        "feed",
                                FeedRevision.newBuilder()
                                        .setStartS(START_S + 5_400)
                                        .build(),
                        "late", FeedRevision.newBuilder().setStartS(START_S).build()));

        assertThat(result.getFeedsCount()).as("%s", result).isEqualTo(2);
        assertThat(result.getReservations(0).getFreedRequestIdsList()).containsExactly("extra");
    }

    @ParameterizedTest
    @CsvSource({"3600, CONFIRMED", "3601, REFUSED"})
    void groupBooksOnlyTheCapacityThatItReleases(long durationS, Reservation.Phase expectedPhase) {
        FeedScenario feeds = new FeedScenario(1, true);
        feeds.reserve("feed", createFullRequest());
        feeds.reserve("late", createFullRequest().setStartS(START_S + 3_600));

        GroupStatus result = submitGroup(
                feeds,
                Map.of("new", createFullRequest().setDurationS(durationS).build()),
                Map.of("feed", FeedRevision.newBuilder().setRelease(true).build()));

        assertThat(result.getReservations(0).getPhase()).isEqualTo(expectedPhase);
        assertThat(feeds.listLive(false)).hasSize(expectedPhase == Reservation.Phase.CONFIRMED ? 0 : 1);
    }

    @Test
    void primaryTakesTheCapacityOfTheBackupThatItsRevisionReleases() {
        FeedScenario feeds = new FeedScenario(2, true);
        feeds.reserve("feed", createFullRequest());
        feeds.revise(FeedRevision.newBuilder().setBackup(true));
        Path.Builder path =
                Path.newBuilder().addAllLinks(feeds.listLive(true).getFirst().getPathList());
        FeedRevision.Builder revision =
                FeedRevision.newBuilder().setBackup(false).setPath(path);

        assertThat(quoteRevision(feeds, revision).getReservationsList()).noneMatch(Reservation::hasRefusal);
        feeds.revise(revision);
    }

    @ParameterizedTest
    @CsvSource({"1999, 2, hold_quota", "2000, 1, hold_quota", "2000, 2, ''"})
    void quoteAndRevisionAgreeOnTheHoldQuota(long maxHeldMbps, int maxHoldCount, String expectedRule) {
        FeedScenario feeds = new FeedScenario(
                1,
                true,
                spec -> spec.editTerms("z")
                        .getAdmissionBuilder()
                        .setMaxHeldMbpsPerNeighbour(maxHeldMbps)
                        .setMaxHoldsPerNeighbour(maxHoldCount));
        feeds.reserve("feed", createRequest());
        feeds.extend("extra", "feed");
        FeedRevision.Builder delay = FeedRevision.newBuilder().setStartS(START_S + 600);

        assertThat(quoteRevision(feeds, delay)
                        .getReservationsList()
                        .getLast()
                        .getRefusal()
                        .getRule())
                .isEqualTo(expectedRule);
        assertThat(feeds.tryRevision(delay).getReservationsList())
                .extracting(member -> member.getRefusal().getRule())
                .contains(expectedRule);
    }

    private static ReservationRequest.Builder createFullRequest() {
        return createRequest().setMbps(Scenario.CAPACITY_MBPS);
    }

    private static FeedStatus quoteRevision(FeedScenario feeds, FeedRevision.Builder revision) {
        return feeds.<FeedStatus>call(
                        "d0", (broker, callback) -> broker.quoteRevision(CUSTOMER, "feed", revision.build(), callback))
                .getValue();
    }

    private static GroupStatus submitGroup(
            FeedScenario feeds, Map<String, ReservationRequest> requests, Map<String, FeedRevision> revisions) {
        return feeds.<GroupStatus>call(
                        "d0",
                        (broker, callback) -> broker.reserveGroup(CUSTOMER, "group", requests, revisions, callback))
                .getValue();
    }
}
