package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.feed.LegSegments;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedSegment;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Termination;
import io.bwbroker.simulation.check.CheckedClient;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that name a reservation which the origin has rerouted or revised. */
class NamedPartTest {
    private final FeedScenario feeds = new FeedScenario(2, true);

    @ParameterizedTest
    @CsvSource({"false, 1800", "true, 1800", "false, 3600"})
    void releaseOfExtraTimeKeepsADelayedMatch(boolean byRevision, long delayS) {
        String extraId = reserveDelayedMatch(byRevision, delayS);
        long netMicros = feeds.sumLedgersMicros();
        Reservation preview = feeds.<Reservation>call(
                        "d0", (broker, callback) -> broker.quoteRelease(CUSTOMER, extraId, callback))
                .getValue();

        for (int callCount = 0; callCount < 2; callCount++) {
            feeds.awaitReply(feeds.scenario.release(extraId)).getValue();

            assertThat(feeds.getFeed().getIntent().getEndS()).isEqualTo(START_S + delayS + 3_600);
            feeds.assertWhole();
            assertThat(netMicros - feeds.sumLedgersMicros())
                    .isEqualTo(3 * 1_800)
                    .isEqualTo(Reservations.sumCreditsMicros(preview))
                    .isEqualTo(getRefundMicros(extraId));
        }
    }

    @Test
    void releaseOfMergedExtraTimeReleasesNothingIfTheRestCannotBeHeld() {
        reserveDelayedMatch(false, 1_800);
        List<Reservation> expected = feeds.listLive(false);
        feeds.scenario.dropTypes(Signal.Type.HOLD);

        assertThat(RestoreTest.getFailureKind(feeds.awaitReply(feeds.scenario.release("extra"))))
                .isEqualTo(Reply.Kind.UNAVAILABLE);
        assertThat(feeds.listLive(false)).isEqualTo(expected);
    }

    /** The refund falls from all to nothing 20 s after the call, and requests that will be refused fill the window for 100 s. */
    @Test
    void releaseOfMergedExtraTimeKeepsItsRefundUnderLoad() {
        long noticeS = 86_400;
        FeedScenario loaded = new FeedScenario(
                1,
                true,
                spec -> spec.listDomainIds()
                        .forEach(id -> spec.editTerms(id)
                                .addRefundTiers(RefundTier.newBuilder()
                                        .setMinNoticeS(noticeS)
                                        .setRefundPercent(100))
                                .addRefundTiers(RefundTier.getDefaultInstance())));
        Scenario scenario = loaded.scenario;
        loaded.reserve("feed", createRequest());
        loaded.extend("extra", "feed");
        loaded.revise(FeedRevision.newBuilder().setStartS(START_S + 1_800));
        long mergedStartS = loaded.listLive(false).getLast().getStartS();
        scenario.runForMs((mergedStartS - noticeS - 20 - loaded.getNowS()) * 1000);
        long netMicros = loaded.sumLedgersMicros();
        scenario.blockCommits("a");
        for (int index = 0; index < BrokerOptions.DEFAULT.shedThreshold(); index++) {
            scenario.client.reserve(
                    scenario.getLeader("d0"),
                    "other" + index,
                    Scenario.createRequest("d0", "z", 1).toBuilder()
                            .setMaxPriceMicros(1)
                            .build());
        }

        scenario.release("extra");
        scenario.runForMs(100_000);
        scenario.getGroup("a").setCommitsBlocked(false);
        scenario.runForMs(10_000);

        assertThat(loaded.getFeed().getIntent().getEndS()).isEqualTo(START_S + 1_800 + 3_600);
        assertThat(netMicros - loaded.sumLedgersMicros()).isEqualTo(3 * 1_800);
    }

    @Test
    void replacementOfMergedExtraTimeChangesOnlyItsEnd() {
        reserveDelayedMatch(false, 1_800);

        assertThat(RestoreTest.getFailureKind(feeds.scenario.reserve(
                        "narrow", createReplacement("extra").setMbps(500))))
                .isEqualTo(Reply.Kind.INVALID);
        assertThat(feeds.reserve("short", createReplacement("extra").setDurationS(600))
                        .getEndS())
                .isEqualTo(START_S + 1_800 + 3_600 + 600);
        feeds.assertWhole();
    }

    @Test
    void releaseOfShortenedExtraTimeKeepsADelayedMatch() {
        reserveDelayedMatch(false, 1_800);
        feeds.reserve("short", createReplacement("extra").setDurationS(600));

        feeds.awaitReply(feeds.scenario.release("short")).getValue();

        assertThat(feeds.getFeed().getIntent().getEndS()).isEqualTo(START_S + 1_800 + 3_600);
        feeds.assertWhole();
    }

    @Test
    void replacementOfExtraTimeThatAnotherReservationCarriesIsRejected() {
        reserveTwoDelayedExtensions();

        assertThat(RestoreTest.getFailureKind(feeds.scenario.reserve(
                        "short", createReplacement("extra").setDurationS(600))))
                .isEqualTo(Reply.Kind.INVALID);
    }

    @ParameterizedTest
    @CsvSource({"extra", "penalties"})
    void idOfAStretchedReservationStandsForAllThatRemainsOfIt(String releasedId) {
        reserveTwoDelayedExtensions();
        String stretchedId = feeds.listLive(false).getLast().getRequestId();

        feeds.awaitReply(feeds.scenario.release(releasedId)).getValue();
        feeds.awaitReply(feeds.scenario.release(stretchedId)).getValue();

        assertThat(feeds.getFeed().getIntent().getEndS()).isEqualTo(START_S + 5_400);
        feeds.assertWhole();
    }

    @Test
    void releaseOfARevisionsReservationFollowsThatOfItsExtraTime() {
        feeds.reserve("feed", createRequest());
        feeds.extend("extra", "feed");
        feeds.revise(FeedRevision.newBuilder().setEndS(START_S + 9_000));

        feeds.awaitReply(feeds.scenario.release("extra")).getValue();

        feeds.awaitReply(feeds.scenario.release("feed:r0")).getValue();

        assertThat(feeds.listLive(false)).extracting(Reservation::getRequestId).containsExactly("feed");
    }

    @Test
    void durationOfAReplacementCountsFromAStartThatWasMovedEarlier() {
        long startS = feeds.getNowS() + 3;
        feeds.reserve("feed", createRequest().setStartS(startS));
        feeds.revise(FeedRevision.newBuilder().setStartS(startS - 600));
        feeds.scenario.runForMs(5_000);
        feeds.revise(FeedRevision.newBuilder().setMbps(2_000));

        assertThat(feeds.reserve("short", createReplacement("feed").setDurationS(3_000))
                        .getEndS())
                .isEqualTo(startS + 2_400);
    }

    @Test
    void releaseOfExtraTimeThatAShorteningHasRemovedKeepsLaterExtraTime() {
        reserveTwoDelayedExtensions();
        feeds.revise(FeedRevision.newBuilder().setDurationS(3_600));
        feeds.extend("again", "feed");

        feeds.awaitReply(feeds.scenario.release("extra")).getValue();
        feeds.awaitReply(feeds.scenario.release("penalties")).getValue();

        assertThat(feeds.getFeed().getIntent().getEndS()).isEqualTo(START_S + 3_000 + 5_400);
        feeds.assertWhole();
    }

    @ParameterizedTest
    @CsvSource({"900", "1800", "2700"})
    void releaseOfExtraTimeKeepsAMatchThatAReplacementHasMovedOverIt(long delayS) {
        feeds.reserve("feed", createRequest());
        feeds.extend("extra", "feed");
        feeds.reserve("later", createReplacement("feed").setStartS(START_S + delayS));
        feeds.revise(FeedRevision.newBuilder().setMbps(2_000));

        feeds.awaitReply(feeds.scenario.release("extra")).getValue();

        assertThat(feeds.getFeed().getIntent().getEndS()).isEqualTo(START_S + delayS + 3_600);
        feeds.assertWhole();
    }

    @Test
    void releaseOfDelayedExtraTimeKeepsAMatchThatAReplacementHasLengthened() {
        reserveDelayedMatch(false, 1_800);
        feeds.reserve("longer", createReplacement("feed").setDurationS(4_500));

        feeds.awaitReply(feeds.scenario.release("extra")).getValue();

        assertThat(feeds.getFeed().getIntent().getEndS()).isEqualTo(START_S + 1_800 + 4_500);
    }

    /** Whether the longer match is still booked makes no difference. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void durationCountsFromWhatALongerMatchHasLeftOfTheExtraTime(boolean terminated) {
        reserveMatchOverItsExtraTime();
        if (terminated) {
            feeds.terminateReservation("z", "longer");
        }

        feeds.reserve("other", createReplacement("extra").setDurationS(1_800));

        assertThat(feeds.getFeed().getIntent().getEndS()).isEqualTo(START_S + 4_200 + 1_800);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void extraTimeGetsBackWhatALongerMatchGivesUp(boolean rerouted) {
        reserveMatchOverItsExtraTime();
        if (rerouted) {
            feeds.cutLink(feeds.listLive(false).getLast().getPath(0));
        }
        feeds.reserve("shorter", createReplacement("longer").setDurationS(3_600));

        feeds.awaitReply(feeds.scenario.release("extra")).getValue();

        assertThat(feeds.listLive(false)).extracting(Reservation::getRequestId).containsExactly("shorter");
        assertThat(feeds.getFeed().getIntent().getEndS()).isEqualTo(START_S + 3_600);
    }

    /** The revision keeps the extension's reservation whole, and clips the match to start after it. */
    @Test
    void releaseOfCoveredExtraTimeDuringARevisionKeepsTheMatch() {
        feeds.reserve("feed", createRequest());
        feeds.extend("extra", "feed");
        feeds.reserve("later", createReplacement("feed").setStartS(START_S + 4_200));
        feeds.scenario.dropTypes(Signal.Type.COMMITTED);
        var _ = feeds.startRevision("repair", FeedRevision.getDefaultInstance());
        feeds.scenario.runForMs(900);

        feeds.scenario.release("extra");
        feeds.scenario.dropTypes();
        feeds.scenario.runForMs(3_000);
        feeds.awaitReply(feeds.scenario.release("extra")).getValue();

        assertThat(feeds.getFeed().getIntent().getStartS()).isEqualTo(START_S + 4_200);
        feeds.assertWhole();
    }

    /** The delay moves the first extension into the reservation of the second. */
    @Test
    void replacementOfMovedExtraTimeKeepsThatOfItsCarrier() {
        feeds.reserve("feed", createRequest());
        feeds.reserve(
                "first",
                ReservationRequest.newBuilder().setExtendedRequestId("feed").setDurationS(600));
        List.of("second", "third").forEach(requestId -> feeds.extend(requestId, "feed"));
        feeds.revise(FeedRevision.newBuilder().setStartS(START_S + 900));

        feeds.reserve("same", createReplacement("first"));

        assertThat(LegSegments.listSegments(feeds.getFeed().getIntent(), ""))
                .extracting(FeedSegment::getRequestId)
                .containsExactly("", "same", "second", "third");
    }

    @Test
    void releaseOfMovedExtraTimeKeepsTheExtraTimeThatItOverlaps() {
        reserveDelayedMatch(false, 1_800);
        feeds.extend("penalties", "feed");
        feeds.reserve("longer", createReplacement("extra").setDurationS(2_400));

        feeds.awaitReply(feeds.scenario.release("longer")).getValue();

        assertThat(feeds.listLive(false).getLast()).returns("penalties", Reservation::getRequestId);
        assertThat(LegSegments.listSegments(feeds.getFeed().getIntent(), "").getLast())
                .returns("penalties", FeedSegment::getRequestId)
                .returns(START_S + 7_200, FeedSegment::getStartS);
    }

    /** Each release leaves the end of the delayed match in a remainder, and both join the chain of the first reservation. */
    @Test
    void idOfARemainderStandsForNoOtherRemainder() {
        feeds.reserve("feed", createRequest().setDurationS(7_200));
        List.of("extra", "penalties", "third").forEach(requestId -> feeds.extend(requestId, "feed"));
        feeds.revise(FeedRevision.newBuilder().setStartS(START_S + 3_600));
        feeds.awaitReply(feeds.scenario.release("extra")).getValue();
        feeds.awaitReply(feeds.scenario.release("penalties")).getValue();
        List<Reservation> parts = feeds.listLive(false);

        feeds.awaitReply(feeds.scenario.release(parts.get(2).getRequestId())).getValue();

        assertThat(feeds.listLive(false)).contains(parts.get(0), parts.get(1)).doesNotContain(parts.get(2));
    }

    @Test
    void durationCountsFromATakeoverAfterTheClocksHaveSteppedBack() {
        feeds.reserve("feed", createRequest().setStartS(feeds.getNowS()).setDurationS(5));
        feeds.extend("extra", "feed");
        feeds.scenario.runForMs(30_000);
        Reservation wider = feeds.reserve("wider", createReplacement("extra").setMbps(2_000));
        feeds.scenario.setClockOffsetMs("d0", -10_000);

        Reservation longer = feeds.reserve("longer", createReplacement("wider").setDurationS(3_600));

        assertThat(longer.getEndS()).isEqualTo(wider.getStartS() + 3_600);
    }

    @Test
    void feedDoesNotEndInReleasedTime() {
        feeds.reserve("feed", createRequest());
        feeds.extend("first", "feed");
        feeds.extend("second", "feed");
        feeds.awaitReply(feeds.scenario.release("first")).getValue();

        feeds.reserve("later", createReplacement("second").setStartS(START_S + 9_000));

        assertThat(feeds.getFeed().getIntent().getEndS()).isEqualTo(START_S + 3_600);
    }

    /** After the move, two reservations carry the extra time with which the feed then starts. */
    @Test
    void releaseOfTheLastPrimaryKeepsTheIntervalWhateverItsReservations() {
        feeds.reserve("feed", createRequest());
        feeds.revise(FeedRevision.newBuilder().setBackup(true));
        feeds.extend("first", "feed");
        feeds.extend("second", "feed");
        feeds.revise(FeedRevision.newBuilder().setStartS(START_S - 600));
        feeds.awaitReply(feeds.scenario.release("first")).getValue();
        feeds.awaitReply(feeds.scenario.release("feed")).getValue();
        assertThat(feeds.getFeed().getIntent().getStartS()).isEqualTo(START_S + 4_800);

        feeds.awaitReply(feeds.scenario.release("second")).getValue();

        assertThat(feeds.listLive(false)).isEmpty();
        assertThat(feeds.getFeed().getIntent())
                .returns(START_S + 4_800, FeedIntent::getStartS)
                .returns(START_S + 6_600, FeedIntent::getEndS);
    }

    @Test
    void releaseOfMovedExtraTimeWithWhichTheFeedStartsShortensIt() {
        feeds.reserve("feed", createRequest());
        feeds.extend("first", "feed");
        feeds.extend("second", "feed");
        feeds.awaitReply(feeds.scenario.release("feed")).getValue();
        feeds.revise(FeedRevision.newBuilder().setStartS(START_S + 4_800).setBackup(true));

        feeds.awaitReply(feeds.scenario.release("first")).getValue();

        assertThat(feeds.getFeed().getIntent().getStartS()).isEqualTo(START_S + 6_600);
        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.OK);
    }

    @Test
    void extensionTakesTheFeedIdAfterADelayHasReleasedTheFirstReservation() {
        reserveDelayedMatch(false, 3_600);

        assertThat(feeds.extend("penalties", "feed").getStartS()).isEqualTo(START_S + 9_000);
    }

    @Test
    void durationOfAReplacementCountsFromTheStartBeforeTheReroute() {
        long startS = reserveReroutedMatch();

        assertThat(feeds.reserve("short", createReplacement("feed").setDurationS(3_000))
                        .getEndS())
                .isEqualTo(startS + 3_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void durationCountsFromTheTakeoverOfRunningExtraTime(boolean rerouted) {
        feeds.reserve("feed", createRequest().setStartS(feeds.getNowS() - 58).setDurationS(60));
        feeds.extend("extra", "feed");
        feeds.scenario.runForMs(5_000);
        Reservation wide = feeds.reserve("wide", createReplacement("extra").setMbps(2_000));
        feeds.scenario.runForMs(5_000);
        if (rerouted) {
            feeds.cutLink(wide.getPath(0));
        }
        assertThat(feeds.listEvents(Event.Type.REPLACED)).hasSize(rerouted ? 2 : 1);

        assertThat(feeds.reserve("short", createReplacement("wide").setDurationS(600))
                        .getEndS())
                .isEqualTo(wide.getStartS() + 600);
    }

    @Test
    void moveKeepsTheDurationBeforeTheReroute() {
        reserveReroutedMatch();

        assertThat(feeds.reserve("replay", createReplacement("feed").setStartS(START_S))
                        .getEndS())
                .isEqualTo(START_S + 3_600);
    }

    @Test
    void replacementsThatRepeatTheStartBuyNoDeliveredTime() {
        long startS = reserveReroutedMatch();
        long expectedMicros = feeds.sumLedgersMicros();

        feeds.reserve("second", createReplacement("feed").setStartS(startS).setDurationS(3_600));
        feeds.reserve("third", createReplacement("second").setStartS(startS).setDurationS(3_600));

        assertThat(feeds.sumLedgersMicros()).isEqualTo(expectedMicros);
    }

    @Test
    void everyExtensionKeepsItsIdAfterAMoveHasMergedThem() {
        feeds.reserve("feed", createRequest());
        for (int index = 0; index < 34; index++) {
            feeds.extend("extra" + index, "feed");
        }
        long startS = START_S + 2 * 86_400;
        feeds.revise(FeedRevision.newBuilder().setStartS(startS));

        for (String requestId : List.of("extra33", "extra33", "extra0", "extra0")) {
            feeds.awaitReply(feeds.scenario.release(requestId)).getValue();
        }

        assertThat(feeds.listLive(false))
                .extracting(part -> List.of(part.getStartS() - startS, part.getEndS() - startS))
                .containsExactly(List.of(0L, 3_600L), List.of(5_400L, 3_600L + 33 * 1_800));
    }

    @ParameterizedTest
    @ValueSource(longs = {-600, -1_800, -3_600, 1_800, 86_400})
    void replacementChangesTheEndOfExtraTimeWhereverAMoveHasLeftIt(long delayS) {
        reserveDelayedMatch(false, delayS);

        feeds.reserve("longer", createReplacement("extra").setDurationS(2_400));

        assertThat(feeds.getFeed().getIntent().getEndS()).isEqualTo(START_S + delayS + 6_000);
        feeds.assertWhole();
        feeds.awaitReply(feeds.scenario.release("longer")).getValue();
        assertThat(feeds.getFeed().getIntent().getEndS()).isEqualTo(START_S + delayS + 3_600);
        feeds.assertWhole();
        feeds.awaitReply(feeds.scenario.release("feed")).getValue();
        assertThat(feeds.listLive(false)).isEmpty();
    }

    @Test
    void releaseOfExtraTimeBuysNothingAboveThePriceLimit() {
        feeds.reserve("feed", createRequest().setMaxPriceMicros(20_000));
        feeds.extend("extra", "feed");
        feeds.extend("penalties", "feed");
        feeds.revise(FeedRevision.newBuilder().setStartS(START_S + 3_000));
        feeds.setRateFactor("z", 100);
        List<Reservation> expected = feeds.listLive(false);

        assertThat(RestoreTest.getFailureKind(feeds.awaitReply(feeds.scenario.release("extra"))))
                .isEqualTo(Reply.Kind.INVALID);
        assertThat(feeds.listLive(false)).isEqualTo(expected);

        feeds.revise(FeedRevision.newBuilder().setMaxPriceMicros(200_000));
        feeds.awaitReply(feeds.scenario.release("extra")).getValue();
        assertThat(feeds.listLive(false).getLast().getStartS()).isEqualTo(START_S + 8_400);
    }

    @ParameterizedTest
    @CsvSource({"resized", "terminated", "terminatedBeforeExtension"})
    void idOfExtendSStandsForTheExtraTimeAlone(String history) {
        feeds.reserve("feed", createRequest());
        feeds.revise(FeedRevision.newBuilder().setBackup(true));
        if (history.equals("terminatedBeforeExtension")) {
            feeds.revise(FeedRevision.newBuilder().setExtendS(600));
        }
        if (!history.equals("resized")) {
            feeds.terminateReservation("z", "feed");
        }
        long endS = feeds.getFeed().getIntent().getEndS();
        FeedRevision.Builder revision = FeedRevision.newBuilder().setExtendS(1_800);
        feeds.awaitReply(feeds.startRevision(
                        "extra", (history.equals("resized") ? revision.setMbps(500) : revision).build()))
                .getValue();

        feeds.awaitReply(feeds.scenario.release("feed:extra")).getValue();
        feeds.awaitReply(feeds.scenario.release("feed:backup:extra")).getValue();

        assertThat(feeds.getFeed().getIntent().getEndS()).isEqualTo(endS);
        assertThat(feeds.getFeed().getIntent().getBackupsCount()).isOne();
        feeds.assertWhole();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void extraTimeOutlastsTheTerminationOfTheReservationThatListedIt(boolean duringRevision) {
        feeds.reserve("feed", createRequest());
        feeds.extend("extra", "feed");
        feeds.extend("penalties", "feed");
        feeds.revise(FeedRevision.newBuilder().setStartS(START_S + 3_600));
        if (duringRevision) {
            // The revision replaces only the last reservation, which then receives the entry.
            feeds.scenario.dropTypes(Signal.Type.COMMITTED);
            feeds.startRevision(
                    "longer",
                    FeedRevision.newBuilder().setEndS(START_S + 11_400).build());
            feeds.scenario.runForMs(200);
            String reservationId = CheckedClient.getReservationId("d0", "extra");
            feeds.scenario.client.<Termination>callBroker(
                    feeds.scenario.getLeader("z"),
                    "terminate",
                    (broker, callback) -> broker.terminate("operator", reservationId, "unpaid", callback));
            feeds.scenario.runForMs(200);
            feeds.scenario.dropTypes();
            feeds.scenario.runUntilSettled();
        } else {
            feeds.terminateReservation("z", "extra");
        }

        for (int callCount = 0; callCount < 2; callCount++) {
            feeds.awaitReply(feeds.scenario.release("extra")).getValue();

            long startS = START_S + (duringRevision ? 7_800 : 7_200);
            assertThat(feeds.listLive(false))
                    .extracting(part -> List.of(part.getStartS(), part.getEndS()))
                    .containsExactly(List.of(START_S + 5_400, startS), List.of(startS + 1_800, startS + 3_600));
        }
    }

    @Test
    void extraTimeOutlastsAShorteningThatReleasesTheReservationThatListedIt() {
        feeds.reserve("feed", createRequest());
        feeds.extend("extra", "feed");
        feeds.extend("penalties", "feed");
        feeds.revise(FeedRevision.newBuilder().setStartS(START_S - 600));
        feeds.revise(FeedRevision.newBuilder().setEndS(START_S + 5_400));

        feeds.awaitReply(feeds.scenario.release("penalties")).getValue();

        assertThat(feeds.getFeed().getIntent().getEndS()).isEqualTo(START_S + 4_800);
        feeds.assertWhole();
    }

    @Test
    void repeatedReleaseOfExtraTimeKeepsAMatchThatStartsWithinIt() {
        feeds.reserve("feed", createRequest());
        feeds.extend("extra", "feed");
        feeds.reserve("later", createReplacement("feed").setStartS(START_S + 4_000));

        for (int callCount = 0; callCount < 2; callCount++) {
            feeds.awaitReply(feeds.scenario.release("extra")).getValue();
        }

        assertThat(feeds.listLive(false)).extracting(Reservation::getRequestId).containsExactly("later");
    }

    private long getRefundMicros(String requestId) {
        return Reservations.sumCreditsMicros(
                feeds.<Reservation>call("d0", (broker, callback) -> broker.quoteRelease(CUSTOMER, requestId, callback))
                        .getValue());
    }

    /** Returns the request ID of the extra time. */
    private String reserveDelayedMatch(boolean byRevision, long delayS) {
        feeds.reserve("feed", createRequest());
        if (byRevision) {
            feeds.revise(FeedRevision.newBuilder().setExtendS(1_800));
        } else {
            feeds.extend("extra", "feed");
        }
        feeds.revise(FeedRevision.newBuilder().setStartS(START_S + delayS));
        return byRevision ? "feed:r0" : "extra";
    }

    private void reserveMatchOverItsExtraTime() {
        feeds.reserve("feed", createRequest());
        feeds.extend("extra", "feed");
        feeds.reserve("longer", createReplacement("feed").setDurationS(4_200));
    }

    private void reserveTwoDelayedExtensions() {
        feeds.reserve("feed", createRequest());
        feeds.extend("extra", "feed");
        feeds.extend("penalties", "feed");
        feeds.revise(FeedRevision.newBuilder().setStartS(START_S + 3_000));
    }

    /** Returns the start of the feed. */
    private long reserveReroutedMatch() {
        long startS = feeds.getNowS() - 800;
        feeds.cutLink(feeds.reserve("feed", createRequest().setStartS(startS)).getPath(0));
        assertThat(feeds.listEvents(Event.Type.REPLACED)).hasSize(1);
        return startS;
    }

    private static ReservationRequest.Builder createReplacement(String requestId) {
        return ReservationRequest.newBuilder().setReplaces(requestId);
    }
}
