package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.model.feed.LegSegments;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.WriteOffResult;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.check.ClientCall;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a call that names a time, backup, path, price limit or label changes it. */
class FeedIntentTest {
    private static final long END_S = START_S + 3_600;

    private final FeedScenario feeds = new FeedScenario(2, true);
    private final Scenario scenario = feeds.scenario;

    @Test
    void deleteOfAFeedWithoutReservationsRejectsLaterBackups() {
        feeds.reserve("feed", createRequest());
        scenario.release("feed");
        deleteFeed();

        assertInvalid(scenario.reserve("backup", createRequest().setDiverseFrom("feed")));
    }

    @Test
    void deleteOfARevisedFeedRejectsLaterReplacements() {
        feeds.reserve("feed", createRequest());
        feeds.revise(FeedRevision.newBuilder().setMbps(2_000));
        deleteFeed();

        assertInvalid(scenario.reserve("new", createReplacement("feed")));
    }

    @Test
    void releaseOfABackupSurvivesARevisionThatIsCommitting() {
        reserveWithBackup();

        releaseDuringRevision("feed:backup", FeedRevision.newBuilder().setMbps(2_000));

        assertThat(feeds.getFeed().getIntent().getBackupsMap()).isEmpty();
        assertThat(feeds.getFeed().getIntent().getPrimary().getMbps()).isEqualTo(2_000);
    }

    @Test
    void releaseOfExtraTimeSurvivesARevisionThatIsCommitting() {
        feeds.reserve("feed", createRequest());
        feeds.extend("extra", "feed");

        releaseDuringRevision(
                "extra", FeedRevision.newBuilder().setStartS(START_S - 600).setEndS(END_S + 1_800));

        assertInterval(START_S - 600, END_S);
    }

    @Test
    void releaseOfExtraTimeDuringAFurtherExtensionKeepsTheMatch() {
        feeds.reserve("feed", createRequest());
        feeds.extend("extra", "feed");

        releaseDuringExtension("extra");

        assertInterval(START_S, END_S + 2_400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void releaseOfTheMatchSurvivesAnExtensionThatIsCommitting(boolean isRevision) {
        feeds.reserve("feed", createRequest());

        if (isRevision) {
            releaseDuringRevision("feed", FeedRevision.newBuilder().setExtendS(600));
        } else {
            releaseDuringExtension("feed");
        }

        assertInterval(END_S, END_S + 600);
    }

    @ParameterizedTest
    @ValueSource(strings = {"feed", "second"})
    void releaseOfExtraTimeKeepsTheTimeOfATerminatedPartBesideIt(String terminatedId) {
        feeds.reserve("feed", createRequest().setPath(createPath("a")));
        feeds.extend("first", "feed");
        feeds.extend("second", "feed");
        feeds.terminateReservation("a", terminatedId);

        scenario.release("first");

        assertInterval(START_S, END_S + 3_600);
    }

    @Test
    void releaseOfTheLastPartKeepsATerminatedPartBeforeIt() {
        feeds.reserve("feed", createRequest().setPath(createPath("a")));
        feeds.extend("first", "feed");
        feeds.extend("second", "feed");
        feeds.terminateReservation("a", "first");

        scenario.release("second");

        assertInterval(START_S, END_S + 1_800);
    }

    @Test
    void releaseOfTheOnlyLaterPartSurvivesAnExtensionThatIsCommitting() {
        feeds.reserve("feed", createRequest());
        feeds.extend("extra", "feed");
        scenario.release("feed");
        scenario.runForMs(2_000);

        releaseDuringRevision("extra", FeedRevision.newBuilder().setExtendS(600));

        assertInterval(END_S + 1_800, END_S + 2_400);
    }

    @Test
    void feedIsReleasedIfItsPrimaryAndItsBackupAreReleasedAtOnce() {
        reserveWithBackup();
        scenario.dropTypes(Signal.Type.COMMITTED);
        ClientCall<GroupStatus> call = scenario.client.callBroker(
                scenario.getLeader("d0"),
                "group",
                (broker, callback) -> broker.reserveGroup(
                        CheckedClient.CUSTOMER,
                        "group",
                        Map.of("other", createRequest().build()),
                        Map.of(
                                "feed",
                                FeedRevision.newBuilder().setBackup(false).build()),
                        callback));
        scenario.runUntilSettled();
        scenario.release("feed").getValue();
        scenario.dropTypes();
        feeds.awaitReply(call).getValue();

        assertThat(feeds.getFeed().feed().getReleased()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupOutlastsTheReleaseOfBothLegsRunningExtraTime(boolean isPrimaryFirst) {
        feeds.reserve("feed", createRequest().clearStartS().setDurationS(10));
        feeds.revise(FeedRevision.newBuilder().setBackup(true));
        feeds.revise(FeedRevision.newBuilder().setExtendS(600));
        List<String> requestIds = List.of("feed:r1", "feed:backup:r1");

        for (String requestId : isPrimaryFirst ? requestIds : requestIds.reversed()) {
            scenario.runForMs(15_000);
            scenario.release(requestId).getValue();
        }
        feeds.revise(FeedRevision.newBuilder().setExtendS(600));

        assertThat(feeds.listLive(true)).hasSize(1);
    }

    @Test
    void feedIsImpairedWhileAPartLacksItsBandwidth() {
        feeds.reserve("feed", createRequest());
        feeds.extend("extra", "feed");

        feeds.reserve("wide", createReplacement("feed").setMbps(8_000));

        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.IMPAIRED);
    }

    @Test
    void releaseOfAWiderMatchLeavesTheBandwidthOfTheExtraTime() {
        feeds.reserve("feed", createRequest());
        Reservation extension = feeds.extend("extra", "feed");
        feeds.reserve("wide", createReplacement("feed").setMbps(8_000));

        scenario.release("wide").getValue();

        assertThat(feeds.getFeed().getIntent().getPrimary().getMbps()).isEqualTo(1_000);
        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.OK);
        feeds.revise(FeedRevision.newBuilder().setExtendS(600));
        assertThat(feeds.listLive(false).getFirst().getRequestId()).isEqualTo(extension.getRequestId());
    }

    @ParameterizedTest
    @CsvSource({"1000, 0", "0, 1000"})
    void reroutePercentOfAnExtensionAppliesToItAlone(int feedPercent, int extensionPercent) {
        String linkId = feeds.reserve("feed", createRequest().setReroutePercent(feedPercent))
                .getPath(0);
        feeds.reserve(
                "extra",
                ReservationRequest.newBuilder()
                        .setExtendedRequestId("feed")
                        .setDurationS(600)
                        .setReroutePercent(extensionPercent));
        feeds.setRateFactor(linkId.equals("a") ? "b" : "a", 2);

        feeds.cutLink(linkId);
        scenario.runForMs(3_000);

        assertThat(feeds.getFeed().feed().getReroutePercent()).isEqualTo(feedPercent);
        assertThat(feeds.listLive(false))
                .extracting(part -> part.getRequest().getReroute())
                .containsExactly(feedPercent > 0, extensionPercent > 0);
        feeds.revise(FeedRevision.newBuilder().setReroutePercent(1_000));
        scenario.runForMs(5_000);
        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.OK);
    }

    @Test
    void releaseOfAllThatRemainsOfABackupRemovesIt() {
        feeds.reserve("feed", createRequest().clearStartS().setDurationS(10));
        feeds.revise(FeedRevision.newBuilder().setBackup(true));
        feeds.revise(FeedRevision.newBuilder().setExtendS(600));
        scenario.runForMs(15_000);

        scenario.release("feed:backup:r1");

        assertThat(feeds.getFeed().getIntent().getBackupsMap()).isEmpty();
    }

    @Test
    void replacementLeavesThePathOfTheRevisedReservationThatItNames() {
        feeds.reserve("feed", createRequest());
        feeds.revise(FeedRevision.newBuilder().setMbps(2_000));
        List<String> oldPath = feeds.listLive(false).getFirst().getPathList();

        assertThat(feeds.reserve("moved", createReplacement("feed").setDiverseFrom("feed"))
                        .getPathList())
                .doesNotContainAnyElementsOf(oldPath);
    }

    @Test
    void requestAvoidsThePathOfARevisedAndTerminatedReservation() {
        feeds.reserve("feed", createRequest().setPath(createPath("a")));
        feeds.revise(FeedRevision.newBuilder().setMbps(2_000));
        feeds.terminateReservation("a", "feed:r0");

        assertThat(scenario.reserve(
                                "again", createRequest().setDiverseFrom("feed").setPath(createPath("a")))
                        .getValue()
                        .getRefusal()
                        .getReason())
                .isEqualTo(Refusal.Reason.NO_ROUTE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changeOfThePrimaryKeepsTerminatedExtraTime(boolean replaces) {
        reserveWithBackup();
        feeds.revise(FeedRevision.newBuilder().setExtendS(3_600));
        feeds.terminateReservation("z", "feed:r1");

        if (replaces) {
            feeds.reserve("new", createReplacement("feed").setMbps(2_000));
        } else {
            feeds.extend("new", "feed");
        }

        assertInterval(START_S, END_S + 3_600);
    }

    @Test
    void extensionTakesTheFeedIdAfterATerminatedPrimaryWasBoughtAgain() {
        feeds.reserve("feed", createRequest());
        feeds.revise(FeedRevision.newBuilder().setBackup(true));
        feeds.terminateReservation("z", "feed");
        feeds.revise(FeedRevision.newBuilder());

        assertThat(feeds.extend("extra", "feed").getStartS()).isEqualTo(START_S + 3_600);
    }

    @Test
    void extraTimeOfARevisionHasTheLabelsThatAReplacementHasGivenTheFeed() {
        feeds.reserve("feed", createRequest().putLabels("match", "old"));
        feeds.extend("extra", "feed");
        feeds.reserve(
                "renamed", ReservationRequest.newBuilder().setReplaces("feed").putLabels("match", "new"));

        feeds.revise(FeedRevision.newBuilder().setExtendS(600));

        assertThat(feeds.listLive(false).getLast().getEffectiveRequest().getLabelsMap())
                .containsEntry("match", "new");
    }

    @Test
    void shortBackupKeepsTheIntervalOfATerminatedPrimary() {
        reserveWithBackup();
        feeds.terminateReservation("z", "feed");

        feeds.reserve("short", createRequest().setDurationS(600).setDiverseFrom("feed:backup"));

        assertInterval(START_S, END_S);
    }

    @Test
    void releaseOfExtraTimeShortensAFeedWhoseFirstPartIsTerminated() {
        reserveWithBackup();
        feeds.revise(FeedRevision.newBuilder().setExtendS(1_800));
        feeds.terminateReservation("z", "feed");

        scenario.release("feed:r1");

        assertInterval(START_S, END_S);
    }

    @Test
    void deliveredPartOfReleasedExtraTimeIsNotBoughtAgain() {
        feeds.reserve("feed", createRequest().clearStartS().setDurationS(10));
        feeds.extend("extra", "feed");
        scenario.runForMs(30_000);

        long releasedAtS = scenario.release("extra").getValue().getReleasedAtS();

        assertThat(feeds.getFeed().getIntent().getEndS()).isEqualTo(releasedAtS);
        assertThat(feeds.extend("again", "feed").getStartS()).isEqualTo(releasedAtS);
    }

    @Test
    void revisionEndsRunningExtraTimeButNotTheMatchInThePast() {
        long endS = feeds.reserve("feed", createRequest().clearStartS().setDurationS(10))
                .getEndS();
        feeds.revise(FeedRevision.newBuilder().setBackup(true).setExtendS(600));
        scenario.runForMs(30_000);

        assertThat(feeds.awaitReply(feeds.startRevision(
                                "early",
                                FeedRevision.newBuilder().setEndS(endS - 1).build()))
                        .getReply())
                .asString()
                .contains("INVALID", "already ended");
        feeds.tryRevision(FeedRevision.newBuilder().setEndS(endS));

        assertThat(feeds.getFeed().getState(feeds.getNowS())).isEqualTo("ended");
        assertThat(feeds.getFeed().getIntent().getEndS()).isBetween(endS + 20, feeds.getNowS());
        assertThat(feeds.getFeed().listLive(feeds.getNowS())).isEmpty();
    }

    @Test
    void releaseOfReroutedExtraTimeLeavesNoneOfItsSegment() {
        feeds.reserve("feed", createRequest().clearStartS().setDurationS(10));
        String linkId = feeds.extend("extra", "feed").getPath(0);
        scenario.runForMs(20_000);
        feeds.cutLink(linkId);
        scenario.runForMs(5_000);

        scenario.release("extra").getValue();

        assertThat(feeds.getFeed().getIntent().getSegmentsOrThrow("").getEntriesList())
                .noneMatch(LegSegments::isExtraTime);
    }

    @Test
    void replacementOfExtraTimeLeavesTheMatchAlone() {
        Reservation match = feeds.reserve("feed", createRequest());
        feeds.extend("extra", "feed");

        feeds.reserve("later", createReplacement("extra").setStartS(END_S + 300).setMbps(2_000));
        feeds.revise(FeedRevision.newBuilder().setExtendS(600));

        assertThat(feeds.listLive(false).getFirst()).isEqualTo(match);
    }

    @Test
    void priceLimitOfTheFeedAppliesAfterAnExtension() {
        long totalMicros = feeds.reserve("feed", createRequest()).getTotalMicros();
        feeds.revise(FeedRevision.newBuilder().setMaxPriceMicros(totalMicros));
        feeds.extend("extra", "feed");

        assertRefused(FeedRevision.newBuilder().setExtendS(7_200), Refusal.Reason.PRICE);
    }

    @Test
    void fixedPathAppliesAfterAnExtensionAndAChangeOfSites() {
        feeds.reserve("feed", createRequest().setPath(createPath("a")));
        feeds.extend("extra", "feed");
        feeds.revise(FeedRevision.newBuilder().setDestination(FeedScenario.OTHER_SITE));
        feeds.reserve(
                "full",
                createRequest()
                        .setPath(createPath("a"))
                        .setStartS(END_S + 1_800)
                        .setMbps(Scenario.CAPACITY_MBPS));

        assertRefused(FeedRevision.newBuilder().setExtendS(600), Refusal.Reason.CAPACITY);
    }

    @ParameterizedTest
    @ValueSource(longs = {86_400, -7_200})
    void releaseOfTheMatchLeavesTheTimeThatWasLeftBehind(long shiftS) {
        feeds.reserve("feed", createRequest());
        feeds.extend("extra", "feed");
        feeds.reserve("moved", createReplacement("feed").setStartS(START_S + shiftS));

        scenario.release("moved").getValue();

        assertInterval(END_S, END_S + 1_800);
        feeds.revise(FeedRevision.newBuilder());
        assertInterval(END_S, END_S + 1_800);
    }

    @Test
    void releaseOfTheMatchKeepsTheTimeOfItsBackup() {
        feeds.reserve("feed", createRequest());
        feeds.extend("extra", "feed");
        feeds.reserve("moved", createReplacement("feed").setStartS(START_S + 86_400));
        feeds.reserve("backup", createRequest().setStartS(START_S + 86_400).setDiverseFrom("moved"));

        scenario.release("moved").getValue();

        assertInterval(START_S + 86_400, END_S + 86_400);
    }

    @Test
    void backupInheritsTheLabelsOfItsFeed() {
        feeds.reserve("feed", createRequest().putLabels("match", "final"));

        Reservation backup = feeds.reserve("backup", createRequest().setDiverseFrom("feed"));

        assertThat(Requests.getEffective(backup).getLabelsMap()).isEqualTo(Map.of("match", "final"));
    }

    private void reserveWithBackup() {
        feeds.reserve("feed", createRequest());
        feeds.revise(FeedRevision.newBuilder().setBackup(true).setBackupMbps(500));
    }

    private void releaseDuringRevision(String requestId, FeedRevision.Builder revision) {
        scenario.dropTypes(Signal.Type.COMMITTED);
        ClientCall<GroupStatus> call = feeds.startRevision("slow", revision.build());
        scenario.runUntilSettled();
        assertThat(scenario.release(requestId).getValue().getPhase()).isEqualTo(Reservation.Phase.RELEASED);
        scenario.dropTypes();
        assertThat(feeds.awaitReply(call).getValue().getFeedsCount()).isOne();
    }

    private void releaseDuringExtension(String requestId) {
        scenario.dropTypes(Signal.Type.COMMITTED);
        ClientCall<Reservation> call = scenario.reserve(
                "slow",
                ReservationRequest.newBuilder().setExtendedRequestId("feed").setDurationS(600));
        assertThat(scenario.release(requestId).getValue().getPhase()).isEqualTo(Reservation.Phase.RELEASED);
        scenario.dropTypes();
        assertThat(feeds.awaitReply(call).getValue().getPhase()).isEqualTo(Reservation.Phase.CONFIRMED);
    }

    private void deleteFeed() {
        feeds.awaitReply(scenario.client.releaseFeed(scenario.getLeader("d0"), "feed"))
                .getValue();
    }

    private void assertInterval(long expectedStartS, long expectedEndS) {
        assertThat(feeds.getFeed().getIntent())
                .returns(expectedStartS, FeedIntent::getStartS)
                .returns(expectedEndS, FeedIntent::getEndS);
    }

    private void assertRefused(FeedRevision.Builder revision, Refusal.Reason expectedReason) {
        assertThat(feeds.tryRevision(revision).getReservations(0).getRefusal().getReason())
                .isEqualTo(expectedReason);
    }

    private static void assertInvalid(ClientCall<?> call) {
        assertThat(call.getReply()).asString().contains("INVALID", "was released");
    }

    private static ReservationRequest.Builder createReplacement(String requestId) {
        return ReservationRequest.newBuilder().setReplaces(requestId);
    }

    @Test
    void writeOffEndsTheFixedPathOfAPrimary() {
        FeedScenario threeRoutes = new FeedScenario(3, true);
        threeRoutes.reserve("feed", createRequest().setPath(createPath("a")));
        threeRoutes.revise(FeedRevision.newBuilder().setBackup(true));
        for (int index = 0; index < 3; index++) {
            threeRoutes.scenario.federation.getDomain("a").crash(index);
        }
        threeRoutes.scenario.runForMs(2_000);
        threeRoutes.scenario.checked.model().markWrittenOff("a");
        for (String domainId : List.of("d0", "z")) {
            threeRoutes
                    .<WriteOffResult>call(
                            domainId, (broker, callback) -> broker.writeOff("operator", "a", "insolvent", callback))
                    .getValue();
        }

        threeRoutes.revise(FeedRevision.newBuilder().setExtendS(600));

        assertThat(threeRoutes.isDiverse()).isTrue();
    }

    private static Path.Builder createPath(String carrierId) {
        return Path.newBuilder().addLinks(carrierId).addLinks(carrierId + "z");
    }
}
