package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.FederationSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replacements that keep a link during its outage. */
class OutageReplacementTest {
    private final FeedScenario feeds = new FeedScenario(2, true);

    @ParameterizedTest
    @CsvSource({"d0, false", "z, false", "d0, true", "z, true"})
    void shortenedFeedKeepsTheOutageOfItsAccessLink(String ownerId, boolean hasBackup) {
        feeds.reserve("feed", createRequest());
        if (hasBackup) {
            feeds.revise(FeedRevision.newBuilder().setBackup(true));
        }
        String linkId = startAccessOutage(ownerId, START_S + 60);

        feeds.revise(FeedRevision.newBuilder().setDurationS(1_800));

        assertImpairedBy(linkId);
        feeds.repairLink(ownerId);
        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.OK);
        // The withdrawal reaches one leg at a time.
        assertThat(feeds.listEvents(Event.Type.RESTORED)).hasSize(hasBackup ? 2 : 1);
    }

    @Test
    void rerouteKeepsAnAccessLinkDuringItsOutage() {
        String failedLinkId = feeds.reserve("feed", createRequest()).getPath(0);
        String linkId = startAccessOutage("z", START_S + 60);

        feeds.cutLink(failedLinkId);
        feeds.scenario.runUntilSettled();

        assertThat(feeds.listLive(false).getFirst().getPathList()).doesNotContain(failedLinkId);
        assertImpairedBy(linkId);
    }

    @Test
    void releaseOfDelayedExtraTimeKeepsImpairedTime() {
        feeds.reserve("feed", createRequest());
        feeds.extend("extra", "feed");
        feeds.revise(FeedRevision.newBuilder().setStartS(START_S + 600));
        String linkId = startAccessOutage("d0", START_S + 3_600);

        feeds.awaitReply(feeds.scenario.release("extra")).getValue();

        assertThat(feeds.getFeed().getIntent().getEndS()).isEqualTo(START_S + 600 + 3_600);
        feeds.assertWhole();
        assertImpairedBy(linkId);
    }

    @Test
    void noticeThatMissesTheConfirmationIsRepeatedByANewLeader() {
        feeds.reserve("feed", createRequest());
        startAccessOutage("z", START_S + 60);
        feeds.scenario.dropTypes(Signal.Type.DISRUPTED);
        feeds.reserve("short", createReplacement().setDurationS(1_800));
        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.OK);

        feeds.scenario.crashLeader("z");
        feeds.scenario.dropTypes();
        feeds.scenario.runForMs(5_000);

        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.IMPAIRED);
    }

    @ParameterizedTest
    @CsvSource({"1001, 3600, 60", "1000, 3700, 3570"})
    void replacementThatAddsLoadDuringAnOutageIsRefused(long mbps, long durationS, long outageOffsetS) {
        feeds.reserve("feed", createRequest());
        startAccessOutage("z", START_S + outageOffsetS);

        Reservation result = feeds.scenario
                .reserve("larger", createReplacement().setMbps(mbps).setDurationS(durationS))
                .getValue();

        assertThat(result.getRefusal().getReason()).isEqualTo(Refusal.Reason.CAPACITY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupSellsNoLoadThatASiblingFreesDuringAnOutage(boolean isMoved) {
        feeds.reserve("feed", createRequest());
        feeds.reserve("later", createRequest().setStartS(START_S + 3_600));
        startAccessOutage("z", START_S + 60);
        ReservationRequest.Builder second =
                isMoved ? ReservationRequest.newBuilder().setReplaces("later").setStartS(START_S) : createRequest();

        GroupStatus result = feeds.awaitReply(feeds.scenario.client.reserveGroup(
                        feeds.scenario.getLeader("d0"),
                        "swap",
                        ImmutableMap.of(
                                "first",
                                createReplacement().setStartS(START_S + 3_600).build(),
                                "second",
                                second.build())))
                .getValue();

        assertThat(result.getReservationsList())
                .extracting(member -> member.getRefusal().getReason())
                .contains(Refusal.Reason.CAPACITY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"d0", "z"})
    void releaseThatSplitsAReservationKeepsTheOutageOfItsLaterPart(String ownerId) {
        feeds.reserve("feed", createRequest());
        feeds.extend("extra", "feed");
        feeds.extend("penalties", "feed");
        feeds.revise(FeedRevision.newBuilder().setStartS(START_S + 6_000));
        String linkId = startAccessOutage(ownerId, START_S + 6_000 + 7_000);

        feeds.<Reservation>call("d0", (broker, callback) -> broker.quoteRelease(CUSTOMER, "extra", callback))
                .getValue();
        feeds.awaitReply(feeds.scenario.release("extra")).getValue();

        assertThat(feeds.listLive(false).getLast().getStartS()).isEqualTo(START_S + 6_000 + 5_400);
        assertImpairedBy(linkId);
    }

    @ParameterizedTest
    @CsvSource({"1000, 1800, true", "500, 3600, true", "1000, 3600, false", "1001, 1800, false"})
    void onlyAChangeThatAddsNoLoadKeepsTheOnlyRouteDuringItsOutage(long mbps, long durationS, boolean isConfirmed) {
        FeedScenario single = new FeedScenario(1, true);
        single.reserve("feed", createRequest());
        single.startOutage("a", START_S + 60, START_S + 120);
        single.scenario.runForMs(500);

        Reservation result = single.scenario
                .reserve("changed", createReplacement().setMbps(mbps).setDurationS(durationS))
                .getValue();

        assertThat(result.getRefusal().getReason())
                .isEqualTo(isConfirmed ? Refusal.Reason.REASON_UNSPECIFIED : Refusal.Reason.NO_ROUTE);
        single.revise(FeedRevision.newBuilder().setDurationS(900));
        assertThat(single.getHealth()).isEqualTo(Feed.Health.IMPAIRED);
    }

    @Test
    void groupExchangesTheLoadOfAFullLinkOutsideTheTimeOfAnOutage() {
        FeedScenario single = new FeedScenario(1, true);
        long mbps = Scenario.CAPACITY_MBPS / 2;
        Path path = Path.newBuilder().addLinks("a").addLinks("az").build();
        single.reserve("feed", createRequest().setMbps(mbps).setPath(path));
        single.reserve("long", createRequest().setMbps(mbps).setPath(path).setDurationS(7_200));
        single.reserve("other", createRequest().setMbps(mbps).setStartS(START_S + 3_600));
        single.startOutage("a", START_S + 60, START_S + 120);
        single.scenario.runForMs(500);

        GroupStatus result = single.awaitReply(single.scenario.client.reserveGroup(
                        single.scenario.getLeader("d0"),
                        "exchange",
                        ImmutableMap.of(
                                "stretched",
                                createReplacement().setDurationS(7_200).build(),
                                "clipped",
                                createReplacement()
                                        .setReplaces("long")
                                        .setDurationS(3_600)
                                        .build())))
                .getValue();

        assertThat(result.getReservationsList())
                .extracting(Reservation::getPhase)
                .containsOnly(Reservation.Phase.CONFIRMED);
    }

    private static ReservationRequest.Builder createReplacement() {
        return ReservationRequest.newBuilder().setReplaces("feed");
    }

    /** Returns the feed's access link in {@code ownerId}, which is out for 60 s from {@code startS}. */
    private String startAccessOutage(String ownerId, long startS) {
        Outage outage = Outage.newBuilder()
                .setId("cut")
                .setLink(ownerId.equals("z") ? FederationSpec.getDestination("z") : FederationSpec.getSource("d0"))
                .setStartS(startS)
                .setEndS(startS + 60)
                .build();
        feeds.<Outage>call(ownerId, (broker, callback) -> broker.putOutage("operator", outage, callback));
        return outage.getLink();
    }

    /** Also requires that no event has reported the feed as restored in between. */
    private void assertImpairedBy(String linkId) {
        Reservation last = feeds.listLive(false).getLast();
        assertThat(last.getDisruptionsList()).extracting(Disruption::getLink).containsExactly(linkId);
        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.IMPAIRED);
        assertThat(feeds.listEvents(Event.Type.IMPAIRED))
                .filteredOn(event -> event.getRequestId().equals(last.getRequestId()))
                .extracting(Event::getLink)
                .containsExactly(linkId);
        assertThat(feeds.listEvents(Event.Type.RESTORED)).isEmpty();
    }
}
