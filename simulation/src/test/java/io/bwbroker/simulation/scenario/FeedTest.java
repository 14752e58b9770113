package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static io.bwbroker.simulation.scenario.FeedScenario.OTHER_SITE;
import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cases that need virtual time or lost signals. acceptance/test_feeds.py has the others. */
class FeedTest {
    @Test
    void backupThatIsBookedDuringARerouteIsDiverse() {
        FeedScenario feed = new FeedScenario(3, true);
        String link = feed.reserve("feed", createRequest()).getPath(0);
        feed.scenario.dropTypes(Signal.Type.HELD);
        feed.cutLink(link);
        ClientCall<Reservation> backup =
                feed.scenario.reserve("backup", createRequest().setDiverseFrom("feed"));
        feed.scenario.dropTypes();

        assertThat(feed.awaitReply(backup).getValue().getPath(0))
                .isNotIn(link, feed.listLive(false).getFirst().getPath(0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revisionCostIsFinalWhileTheReplacedReservationIsReleasing(boolean refunds) {
        FeedScenario feed = new FeedScenario(1, refunds);
        long bookedMicros = feed.reserve("feed", createRequest()).getTotalMicros();
        FeedRevision revision = FeedRevision.newBuilder().setMbps(2_000).build();
        feed.scenario.dropTypes(Signal.Type.RELEASED);
        ClientCall<GroupStatus> first = feed.startRevision("upgrade", revision);
        feed.scenario.runForMs(7_000);
        long costMicros = first.getValue().getCostMicros();
        feed.scenario.dropTypes();
        feed.scenario.runForMs(20_000);

        assertThat(costMicros)
                .isEqualTo(feed.sumLedgersMicros() - bookedMicros)
                .isEqualTo(feed.awaitReply(feed.startRevision("upgrade", revision))
                        .getValue()
                        .getCostMicros());
    }

    @Test
    void revisionCostIsFinalIfACarrierHasTerminatedTheReplacedReservationFirst() {
        FeedScenario feed = new FeedScenario(1, false);
        feed.reserve("feed", createRequest());
        feed.scenario.dropTypes(Signal.Type.DISRUPTED, Signal.Type.RELEASED);
        feed.terminateReservation("z", "feed");
        FeedRevision revision = FeedRevision.newBuilder().setMbps(500).build();
        long expectedMicros = feed.awaitReply(feed.startRevision("shrink", revision))
                .getValue()
                .getCostMicros();

        feed.scenario.dropTypes();
        feed.scenario.runForMs(5_000);

        assertThat(feed.awaitReply(feed.startRevision("shrink", revision))
                        .getValue()
                        .getCostMicros())
                .isEqualTo(expectedMicros);
        assertThat(feed.getFeed().getNetMicros()).isEqualTo(feed.sumLedgersMicros());
    }

    @Test
    void newBackupEndsTheUnprotectedEventOfARemovedOne() {
        FeedScenario feed = new FeedScenario(2, true);
        feed.reserve("feed", createRequest());
        feed.revise(FeedRevision.newBuilder().setBackup(true));
        feed.terminateReservation("z", "feed:backup");
        feed.revise(FeedRevision.newBuilder().setBackup(false));
        assertThat(feed.listEvents(Event.Type.PROTECTED)).isEmpty();

        feed.revise(FeedRevision.newBuilder().setBackup(true));

        assertThat(feed.listEvents(Event.Type.PROTECTED)).hasSize(1);
    }

    @Test
    void backupOfADeletedFeedIsRejected() {
        FeedScenario feed = new FeedScenario(2, true);
        feed.reserve("feed", createRequest());
        feed.awaitReply(feed.scenario.client.releaseFeed(feed.scenario.getLeader("d0"), "feed"))
                .getValue();

        ReservationRequest.Builder backup = createRequest().setDiverseFrom("feed");
        assertThat(List.of(
                        feed.scenario.reserve("backup", backup),
                        feed.awaitReply(feed.scenario.client.reserveGroup(
                                feed.scenario.getLeader("d0"), "group", Map.of("member", backup.build())))))
                .extracting(RestoreTest::getFailureKind)
                .containsOnly(Reply.Kind.INVALID);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestDiverseFromTheLastReleasedReservationStartsAFeed(boolean terminated) {
        FeedScenario feed = new FeedScenario(2, true);
        String link = feed.reserve("old", createRequest()).getPath(0);
        if (terminated) {
            feed.terminateReservation(link, "old");
        } else {
            feed.scenario.release("old");
        }

        assertThat(feed.reserve("feed", createRequest().setDiverseFrom("old")).getPath(0))
                .isNotEqualTo(link);

        assertThat(feed.getFeed().feed().getFeedId()).isEqualTo("feed");
        assertThat(feed.getFeed().getIntent().getBackupsMap()).isEmpty();
        feed.revise(FeedRevision.newBuilder().setMbps(2_000).setBackup(true));
        assertThat(feed.getHealth()).isEqualTo(Feed.Health.OK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void feedIsRestoredWhenTheGapOfATerminatedPartIsRepairedOrHasPassed(boolean repaired) {
        FeedScenario feed = new FeedScenario(1, true);
        feed.reserve("feed", createRequest().clearStartS().setDurationS(60));
        feed.extend("extension", "feed");
        feed.startOutage("a", feed.getNowS(), feed.getNowS() + 30);
        feed.scenario.runForMs(500);
        feed.terminateReservation("a", "feed");
        feed.repairLink("a");
        assertThat(feed.listEvents(Event.Type.RESTORED)).isEmpty();

        if (repaired) {
            feed.revise(FeedRevision.newBuilder());
        } else {
            feed.scenario.runForMs(65_000);
        }

        assertThat(feed.getHealth()).isEqualTo(Feed.Health.OK);
        assertThat(feed.listEvents(Event.Type.RESTORED)).singleElement().returns("", Event::getCause);
    }

    @Test
    void feedDoesNotShowReleasedWhileItsExtensionIsCommitting() {
        FeedScenario feed = new FeedScenario(1, true);
        feed.reserve("feed", createRequest());
        feed.scenario.dropTypes(Signal.Type.COMMITTED);
        feed.scenario.reserve(
                "extension",
                ReservationRequest.newBuilder().setExtendedRequestId("feed").setDurationS(60));
        feed.scenario.release("feed").getValue();

        ClientCall<FeedStatus> read = feed.scenario.client.callBroker(
                feed.scenario.getLeader("d0"),
                "getFeed",
                (broker, callback) -> broker.getFeed(CUSTOMER, "feed", callback));
        feed.scenario.dropTypes();

        assertThat(feed.awaitReply(read).getValue().getFeed().getReleased()).isFalse();
    }

    @Test
    void retryAfterAFailoverWaitsForTheReleaseOfTheReplacedReservation() {
        FeedScenario feed = new FeedScenario(1, true);
        feed.reserve("feed", createRequest());
        feed.reserve("other", createRequest());
        FeedRevision revision = FeedRevision.newBuilder().setMbps(500).build();
        ReservationRequest.Builder request = ReservationRequest.newBuilder().setReplaces("other");
        feed.scenario.dropTypes(Signal.Type.RELEASE);
        feed.startRevision("shrink", revision);
        feed.scenario.reserve("replacement", request);
        feed.scenario.crashLeader("d0");

        List<ClientCall<?>> retries =
                List.of(feed.startRevision("shrink", revision), feed.scenario.reserve("replacement", request));

        assertThat(retries).noneMatch(ClientCall::isAnswered);
        feed.scenario.finishAndExpect("feed", Reservation.Phase.RELEASED);
        retries.forEach(ClientCall::getValue);
    }

    @Test
    void clocksThatJumpPastTheEndOnlyDelayRestored() {
        FeedScenario feed = new FeedScenario(1, true);
        feed.reserve("feed", createRequest());
        feed.cutLink("a");
        feed.scenario.setClockOffsetMs("d0", 5 * 86_400_000L);
        feed.repairLink("a");

        feed.scenario.setClockOffsetMs("d0", 0);
        feed.scenario.runForMs(5_000);

        assertThat(feed.listEvents(Event.Type.RESTORED)).hasSize(1);
    }

    @Test
    void clocksThatJumpPastAGapOnlyDelayUnprotected() {
        FeedScenario feed = new FeedScenario(2, true);
        feed.reserve("feed", createRequest());
        feed.revise(FeedRevision.newBuilder().setBackup(true));
        feed.revise(FeedRevision.newBuilder().setExtendS(1_800));
        feed.scenario.setClockOffsetMs("d0", (START_S + 3_700 - feed.getNowS()) * 1000);
        feed.scenario.release("feed:backup").getValue();

        feed.scenario.setClockOffsetMs("d0", 0);
        feed.scenario.runForMs(5_000);

        assertThat(feed.listEvents(Event.Type.UNPROTECTED)).hasSize(1);
    }

    @Test
    void extensionOfBackupBeyondTheFeedBuysNoTimeTwice() {
        FeedScenario feed = new FeedScenario(2, true);
        feed.reserve("feed", createRequest());
        feed.reserve("backup", createRequest().setDiverseFrom("feed").setStartS(START_S + 1));
        Reservation first = feed.extend("first", "backup");
        feed.<Reservation>call("d0", (broker, callback) -> broker.release(CUSTOMER, "backup", callback))
                .getValue();

        assertThat(feed.extend("second", "first").getStartS()).isEqualTo(first.getEndS());
    }

    /** It asserts nothing that the checkers do, so that its mutations test them. */
    @Test
    void extensionFollowsTheLastPartAfterAReplacement() {
        FeedScenario feed = new FeedScenario(2, true);
        feed.reserve("feed", createRequest());
        feed.extend("first", "feed");
        feed.scenario
                .reserve(
                        "longer",
                        ReservationRequest.newBuilder().setReplaces("first").setDurationS(3_600))
                .getValue();

        feed.extend("second", "feed");
    }

    @Test
    void successiveReroutesShareOneBudget() {
        FeedScenario feed = new FeedScenario(3, true);
        feed.setRateFactor("b", 2);
        feed.setRateFactor("c", 3);
        feed.reserve(
                "feed",
                createRequest()
                        .setReroutePercent(50)
                        .setPath(io.bwbroker.proto.Path.newBuilder()
                                .addLinks("a")
                                .addLinks("az")));
        feed.cutLink("a");
        feed.cutLink("b");
        feed.scenario.crashLeader("d0");
        feed.scenario.runForMs(20_000);

        assertThat(feed.getHealth()).isEqualTo(Feed.Health.IMPAIRED);
        assertThat(feed.listEvents(Event.Type.REFUSED)).hasSize(1);
        feed.revise(FeedRevision.newBuilder().setReroutePercent(65));
        feed.scenario.runForMs(3_000);
        assertThat(feed.getFeed().getNetMicros()).isEqualTo(5 * 3_600 + 300);
    }

    @Test
    void outageThatRunsOutIsReportedAsRestored() {
        FeedScenario feed = new FeedScenario(1, true);
        feed.reserve("feed", createRequest().clearStartS());
        feed.startOutage("a", feed.getNowS(), feed.getNowS() + 60);
        feed.scenario.runForMs(58_000);
        assertThat(feed.listEvents(Event.Type.RESTORED)).isEmpty();
        feed.scenario.runForMs(5_000);

        assertThat(feed.listEvents(Event.Type.RESTORED))
                .singleElement()
                .returns("outage_ended", Event::getCause)
                .returns("a", Event::getLink);
    }

    @Test
    void legsThatHadToShareLinksAreSeparatedAfterTheRepair() {
        FeedScenario feed = new FeedScenario(2, true);
        String link =
                feed.reserve("feed", createRequest().setReroutePercent(10)).getPath(0);
        feed.revise(FeedRevision.newBuilder().setBackup(true));
        feed.cutLink(link);
        feed.revise(FeedRevision.newBuilder().setExtendS(1_800));
        assertThat(feed.isDiverse()).isFalse();

        feed.repairLink(link);
        feed.scenario.runForMs(5_000);

        assertThat(feed.isDiverse()).isTrue();
        assertThat(feed.listEvents(Event.Type.PROTECTED)).hasSize(1);
    }

    @Test
    void replacementOfAReroutedReservationReplacesTheReroute() {
        FeedScenario feed = new FeedScenario(2, true);
        feed.cutLink(feed.reserve("feed", createRequest()).getPath(0));
        ReservationRequest.Builder request =
                ReservationRequest.newBuilder().setReplaces("feed").setMbps(2_000);

        assertThat(feed.reserve("larger", request)).isEqualTo(feed.reserve("larger", request));
        assertThat(feed.listLive(false)).extracting(Reservation::getRequestId).containsExactly("larger");
    }

    @Test
    void releaseIsPendingUntilTheRerouteIsReleased() {
        FeedScenario feed = new FeedScenario(2, true);
        feed.cutLink(feed.reserve("feed", createRequest()).getPath(0));
        feed.scenario.dropTypes(Signal.Type.RELEASE);
        assertThat(feed.awaitReply(feed.scenario.release("feed")).getValue())
                .returns("feed", Reservation::getRequestId)
                .returns(true, Reservation::getReleasePending);

        feed.scenario.dropTypes();
        assertThat(feed.awaitReply(feed.scenario.release("feed")).getValue().getReleasePending())
                .isFalse();
        assertThat(feed.listLive(false)).isEmpty();
    }

    /** Odd seeds have a running feed. Each revision may race with an outage and a failover. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void feedStaysWholeThroughRandomChanges(int seed) {
        Random random = new Random(new SplittableRandom(seed).nextLong());
        List<String> links = List.of("a", "b", "c").subList(0, 2 + random.nextInt(2));
        FeedScenario feed = new FeedScenario(links.size(), random.nextBoolean());
        feed.reserve("feed", seed % 2 == 0 ? createRequest() : createRequest().clearStartS());
        for (int step = 0; step < 25 && !feed.getFeed().feed().getReleased(); step++) {
            String link = links.get(random.nextInt(links.size()));
            List<Reservation> live = feed.getFeed().listLive(feed.getNowS());
            Reservation member = live.get(random.nextInt(live.size()));
            String id = "step" + step;
            switch (random.nextInt(12)) {
                case 0 -> feed.cutLink(link);
                case 1, 2, 3 -> feed.repairLink(link);
                case 4 -> feed.terminateReservation(member.getPath(0), member.getRequestId());
                case 5 -> {
                    ReservationRequest request = drawSingleChange(random, member);
                    feed.<Reservation>call("d0", (broker, callback) -> broker.reserve(CUSTOMER, id, request, callback));
                }
                default -> reviseUnderFaults(feed, random, id, link);
            }
            feed.scenario.runForMs(5_000);
            assertThat(feed.getFeed().getNetMicros()).isEqualTo(feed.sumLedgersMicros());
            assertThat(feed.getFeed().feed().getReportedHealth()).isEqualTo(feed.getHealth());
        }
        feed.<FeedStatus>call("d0", (broker, callback) -> broker.releaseFeed(CUSTOMER, "feed", callback))
                .getValue();

        assertThat(feed.scenario.getModel("d0").getReservations().values())
                .extracting(Reservation::getPhase)
                .isSubsetOf(Reservation.Phase.RELEASED, Reservation.Phase.REFUSED);
        assertThat(feed.getFeed().getNetMicros()).isEqualTo(feed.sumLedgersMicros());
        feed.scenario.checked.healAndCheckProgress();
        feed.scenario.checked.checkDisruptions();
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("simulation.feedSeedCount", 100));
    }

    private static void reviseUnderFaults(FeedScenario feed, Random random, String revisionId, String link) {
        FeedIntent before = feed.getFeed().getIntent();
        boolean degraded =
                !feed.isDiverse() || feed.getFeed().listBooked().stream().anyMatch(Reservations::isDisrupted);
        FeedRevision revision = drawRevision(random, before, feed.getNowS());
        if (random.nextInt(6) == 0) {
            degraded = true;
            feed.startOutage(link, feed.getNowS(), START_S + 10 * 86_400);
            feed.scenario.runForMs(random.nextInt(20));
        }
        feed.startRevision(revisionId, revision);
        if (random.nextInt(3) == 0) {
            feed.scenario.runForMs(random.nextInt(40));
            feed.scenario.crashLeader(random.nextBoolean() ? "d0" : link);
            feed.scenario.federation.heal();
        }
        feed.scenario.runForMs(3_000);
        boolean confirmed = feed.awaitReply(feed.startRevision(revisionId, revision))
                        .getValue()
                        .getFeedsCount()
                == 1;
        feed.scenario.runForMs(3_000);
        FeedIntent after = feed.getFeed().getIntent();
        if (!confirmed) {
            assertThat(after).isEqualTo(before);
            return;
        }
        assertThat(after.getStartS()).isEqualTo(revision.hasStartS() ? revision.getStartS() : before.getStartS());
        assertThat(after.getEndS() - after.getStartS())
                .isEqualTo(
                        revision.hasDurationS()
                                ? revision.getDurationS()
                                : before.getEndS() - before.getStartS() + revision.getExtendS());
        assertThat(after.getPrimary().getMbps())
                .isEqualTo(
                        revision.hasMbps()
                                ? revision.getMbps()
                                : before.getPrimary().getMbps());
        assertThat(after.getPrimary().getDestination())
                .isEqualTo(
                        revision.hasDestination()
                                ? revision.getDestination()
                                : before.getPrimary().getDestination());
        assertThat(after.getBackupsCount() > 0)
                .isEqualTo(revision.hasBackup() ? revision.getBackup() : before.getBackupsCount() > 0);
        feed.assertWhole();
        if (!feed.isDiverse()) {
            assertThat(degraded).as("only an outage permits shared links").isTrue();
            assertThat(feed.getHealth()).isNotEqualTo(Feed.Health.OK);
        }
    }

    private static FeedRevision drawRevision(Random random, FeedIntent intent, long nowS) {
        FeedRevision.Builder revision = FeedRevision.newBuilder();
        do {
            switch (random.nextInt(7)) {
                case 0 -> revision.setStartS(Math.max(nowS, intent.getStartS() + 900L * random.nextInt(-4, 8)));
                case 1 -> revision.clearExtendS().setDurationS(900L * random.nextInt(2, 10));
                case 2 -> revision.clearDurationS().setExtendS(900);
                case 3 -> revision.setMbps(1_000L * random.nextInt(1, 12));
                case 4 ->
                    revision.setDestination(random.nextBoolean() ? OTHER_SITE : FederationSpec.getDestination("z"));
                case 5 -> revision.clearBackupMbps().setBackup(random.nextInt(4) > 0);
                default -> revision.setBackup(true).setBackupMbps(2_000);
            }
        } while (random.nextInt(3) == 0);
        return revision.build();
    }

    private static ReservationRequest drawSingleChange(Random random, Reservation member) {
        ReservationRequest.Builder request = ReservationRequest.newBuilder().setReplaces(member.getRequestId());
        switch (random.nextInt(3)) {
            case 0 ->
                request.clearReplaces()
                        .setExtendedRequestId(member.getRequestId())
                        .setDurationS(900);
            case 1 -> request.setStartS(member.getStartS() + 900L * random.nextInt(1, 8));
            default -> request.setDestination(OTHER_SITE);
        }
        return request.build();
    }
}
