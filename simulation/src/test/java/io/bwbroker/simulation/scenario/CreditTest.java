package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.WriteOffScenario.BYPASS_PATH;
import static io.bwbroker.simulation.scenario.WriteOffScenario.CHAIN;
import static io.bwbroker.simulation.scenario.WriteOffScenario.createReplacement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.ImmutableMap;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Termination;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.Envelope;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The amounts in the ledgers, whatever the order and the delay of the signals. */
class CreditTest {
    private final WriteOffScenario scenario = new WriteOffScenario();
    private final RollbackScenario base = scenario.base;

    @Test
    void replacementCreditSurvivesTheEarlierReleaseOfTheReplacement() {
        scenario.reserve("old", scenario.createRequest(600));
        base.federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.matches("d1", "d2", Signal.Type.SUPERSEDE)
                        || (envelope.matches("d1", "d2", Signal.Type.RELEASE)
                                && Envelope.parseAttempt(envelope.signal().getAttempt())
                                        .getRequestId()
                                        .equals("old")));
        scenario.reserve("new", createReplacement("old").setDurationS(3_601));
        scenario.startRelease("new");

        deliverAllSignals();

        assertDeliveredTime("old", 0);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            d3-destination, l0 l1 l2, 100, 700
            d3-destination, l0 l1 l2, 50, 700
            d3-destination, l0 l1 l2, 0, 700
            d3-destination, in out, 100, 700
            d3-destination, in out, 50, 700
            d3-destination, in out, 0, 700
            t-destination, in, 100, 700
            t-destination, in, 50, 700
            d1-destination, l0, 100, 700
            d1-destination, l0, 50, 700
            d3-destination, l0 l1 l2, 50, 70
            t-destination, in, 50, 70
            """)
    void delayedCommitChargesNoSecondTwice(String destination, String linkIds, int refundPercent, int delayS) {
        if (refundPercent == 100) {
            removeTiers();
        } else {
            setRefundPercent(refundPercent);
        }
        scenario.reserve("old", scenario.createRequest(-60));
        base.federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.signal().getType() == Signal.Type.COMMIT);
        scenario.startRequest(
                "new",
                createReplacement("old")
                        .setDestination(destination)
                        .setPath(Path.newBuilder().addAllLinks(List.of(linkIds.split(" ")))));
        base.runForMs(delayS * 1000L);

        deliverAllSignals();

        long takeoverS = scenario.getReservation("new").getStartS();
        for (String domainId : CHAIN) {
            LedgerEntry credit = scenario.listCredits(domainId, "old").getFirst();
            long unusedMicros = scenario.computeUsageMicros(
                    domainId, scenario.getReservation("old").getEndS() - takeoverS);
            long expectedMicros = scenario.listCharges(domainId, "new").isEmpty()
                    ? unusedMicros * refundPercent / 100
                    : getFeeMicros(domainId) + unusedMicros;
            assertThat(credit.getAmountMicros()).as(domainId).isCloseTo(expectedMicros, within(1L));
            assertThat(credit.getBillingTimeS())
                    .as(domainId)
                    .isEqualTo(
                            domainId.equals("d0") || delayS < ClockGuard.MAX_RELEASE_WAIT_S
                                    ? takeoverS
                                    : credit.getTimeMs() / 1000);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void terminationThatRacesAReleaseSucceedsOnlyWithItsCredit(int delayMs) {
        for (String domainId : CHAIN) {
            scenario.reserve(domainId, scenario.createRequest(600));
            ClientCall<Termination> termination = base.checker.callLeader(
                    domainId,
                    (node, callback) -> base.federation
                            .getScheduler()
                            .schedule(
                                    1_000L * delayMs,
                                    () -> node.execute(() -> node.getBroker()
                                            .terminate(
                                                    "operator",
                                                    CheckedClient.getReservationId("d0", domainId),
                                                    "unpaid",
                                                    callback))));
            scenario.startRelease(domainId);

            assertThat(scenario.getNetMicros("d0", domainId) == 0)
                    .as("the credit is that of the termination by %s", domainId)
                    .isEqualTo(base.await(termination).getReply() instanceof Reply.Success);
        }
    }

    @Test
    void supersededReservationKeepsAnOutageThatIsWithdrawnBeforeItsRelease() {
        scenario.reserve("old", scenario.createRequest(-300));
        base.stop("d1");
        scenario.declareOutage("d3", "cut", "l2", scenario.getNowS() - 120, scenario.getNowS() + 3_600);
        base.runForMs(2_000);
        scenario.reserve("new", createReplacement("old").setPath(WriteOffScenario.BYPASS_PATH));
        base.runForMs(5_000);
        scenario.withdrawOutage("d3", "cut");
        base.runForMs(5_000);

        scenario.restart("d1");

        assertThat(scenario.getReservation("old").getDisruptionsCount()).isOne();
        assertThat(scenario.getNetMicros("d1", "old")).isCloseTo(scenario.computeUsageMicros("d1", 180), within(1L));
    }

    /** A limit of the guarantees: d1 cannot tell this from a replacement whose {@code COMMIT} was delayed. */
    @Test
    void claimedReplacementOnAnotherPathBackdatesARefundAndIsMarked() {
        removeTiers();
        Reservation feed = scenario.reserve("feed", scenario.createRequest(0));
        base.runForMs(1_800_000);

        claimReplacement(
                feed,
                Envelope.parseAttempt(feed.getAttempt()).toBuilder()
                        .clearDomains()
                        .addAllDomains(List.of("d0", "t"))
                        .clearLinks()
                        .addLinks("in"));

        assertThat(scenario.listCredits("d1", "feed"))
                .singleElement()
                .returns(scenario.computeUsageMicros("d1", 3_600), LedgerEntry::getAmountMicros)
                .returns(feed.getAttempt(), LedgerEntry::getDisruptedAttempt);
    }

    /** Sends d1 a {@code RELEASE} of {@code feed} as of its start, which names a {@code replacement} that no domain has. */
    private void claimReplacement(Reservation feed, Attempt.Builder replacement) {
        Signal release = Signal.newBuilder()
                .setType(Signal.Type.RELEASE)
                .setAttempt(feed.getAttempt())
                .setReleasedAtS(feed.getStartS())
                .setReplacementAttempt(replacement.build().toByteString())
                .build();
        base.federation
                .getNetwork()
                .deliver(
                        new Envelope("d0", "d1", release),
                        base.federation.getDomain("d1").getLeader());
        base.runForMs(100);
    }

    @Test
    void falseReplacementBackdatesNoRefund() {
        removeTiers();
        Reservation feed = scenario.reserve("feed", scenario.createRequest(0));
        base.runForMs(1_800_000);
        long unusedS = feed.getEndS() - scenario.getNowS();

        claimReplacement(
                feed, Envelope.parseAttempt(feed.getAttempt()).toBuilder().setDomains(1, "t"));

        for (String domainId : CHAIN.subList(1, CHAIN.size())) {
            assertThat(scenario.listCredits(domainId, "feed").getFirst().getAmountMicros())
                    .isCloseTo(scenario.computeUsageMicros(domainId, unusedS), within(1L));
        }
    }

    @Test
    void reservationThatEndsDuringAStalledReplacementIsReleasedAtTheTakeover() {
        Reservation old = scenario.reserve("old", scenario.createRequest(-600).setDurationS(615));
        scenario.declareOutage("d3", "cut", "d3-destination", old.getStartS(), old.getStartS() + 1);
        base.dropSignals("d1", "d2", Signal.Type.COMMIT);
        scenario.startRequest("new", createReplacement("old").setDurationS(1_200));
        base.runForMs(25_000);

        deliverAllSignals();

        assertThat(scenario.getReservation("old").getReplacedBy()).isEqualTo("new");
        assertDeliveredTime("old", scenario.getReservation("new").getStartS() - old.getStartS() - 1);
    }

    @Test
    void writtenOffReplacementAddsNothingToARefund() {
        scenario.reserve("old", scenario.createRequest(600));
        base.dropSignals("t", "d0", Signal.Type.COMMITTED);
        scenario.startRequest("new", createReplacement("old").setPath(BYPASS_PATH));
        base.stop("t");
        scenario.writeOff("d0", "t");

        assertThat(scenario.startRelease("old").getValue().getHopsList())
                .extracting(Hop::getCreditMicros)
                .containsOnly(0L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void releaseCollectsTheOutageWhoseNoticeItOvertakes(boolean withdrawn) {
        Reservation feed = scenario.reserve("feed", scenario.createRequest(-600));
        base.dropSignals("d1", "d0", Signal.Type.DISRUPTED);
        scenario.declareOutage("d3", "cut", "d3-destination", feed.getStartS() + 100, feed.getStartS() + 400);
        if (withdrawn) {
            scenario.withdrawOutage("d3", "cut");
        }

        Reservation released = scenario.startRelease("feed").getValue();

        assertThat(released.getDisruptionsList())
                .extracting(Disruption::getLink)
                .containsExactly("d3-destination");
        assertDeliveredTime("feed", released.getReleasedAtS() - feed.getStartS() - 300);
        assertThat(scenario.getHistory("d0").listEvents(CheckedClient.CUSTOMER, 0, 10))
                .extracting(Event::getType)
                .containsExactly(Event.Type.CONFIRMED, Event.Type.IMPAIRED, Event.Type.RELEASED);
    }

    /** The origin's recovery has the withdrawal announced again, while the first notice has no answer. */
    @Test
    void releaseCollectsAWithdrawnOutageThatARecoveryAnnouncesAgain() {
        Reservation feed = scenario.reserve("feed", scenario.createRequest(-600));
        base.dropSignals("d1", "d0", Signal.Type.DISRUPTED);
        scenario.declareOutage("d3", "cut", "d3-destination", feed.getStartS() + 100, feed.getStartS() + 400);
        scenario.withdrawOutage("d3", "cut");
        base.restore("d0", base.createSnapshot("d0"));
        base.startAndResume("d0");
        base.runForMs(5_000);

        Reservation released = scenario.startRelease("feed").getValue();

        assertDeliveredTime("feed", released.getReleasedAtS() - feed.getStartS() - 300);
        deliverAllSignals();
        assertThat(scenario.listOutages("d3")).isEmpty();
    }

    /** With a positive {@code startOffsetS}, the outage is withdrawn before its start. */
    @ParameterizedTest
    @CsvSource({"-100, ''", "-100, d0", "-100, d1", "-100, d3", "10, ''", "10, d0", "10, d1"})
    void releaseCollectsTheWithdrawalWhoseNoticeItOvertakes(long startOffsetS, String restoredId) {
        removeTiers();
        Reservation feed = scenario.reserve("feed", scenario.createRequest(-600));
        long startS = scenario.getNowS() + startOffsetS;
        scenario.declareOutage("d3", "cut", "d3-destination", startS, feed.getEndS());
        Snapshot snapshot = restoredId.isEmpty() ? null : base.createSnapshot(restoredId);
        base.dropSignals("d1", "d0", Signal.Type.DISRUPTED);
        long outageS = Math.max(0, scenario.getNowS() - startS);
        scenario.withdrawOutage("d3", "cut");
        base.runForMs(30_000);

        Reservation released = base.await(scenario.startRelease("feed")).getValue();

        deliverAllSignals();
        if (snapshot != null) {
            base.restore(restoredId, snapshot);
            base.startAndResume(restoredId);
        }
        assertThat(scenario.getReservation("feed").getDisruptionsList())
                .extracting(Disruption::getEndS)
                .containsExactly(startS + outageS);
        long deliveredS = released.getReleasedAtS() - feed.getStartS() - outageS;
        for (String domainId : CHAIN) {
            assertThat(scenario.getNetMicros(domainId, "feed"))
                    .as(domainId)
                    .isCloseTo(
                            scenario.computeUsageMicros(domainId, deliveredS)
                                    + (outageS == 0 ? getFeeMicros(domainId) : 0),
                            within(1L));
        }
    }

    @Test
    void outageThatIsDeclaredAfterTheReleaseIsNotCredited() {
        Reservation feed = scenario.reserve("feed", scenario.createRequest(600));
        base.dropSignals("d1", "d2", Signal.Type.RELEASE);
        base.await(scenario.startRelease("feed"));
        scenario.declareOutage("d3", "cut", "d3-destination", feed.getStartS(), feed.getEndS());

        deliverAllSignals();

        assertThat(scenario.getReservation("feed").getHopsList())
                .extracting(Hop::getCreditMicros)
                .containsOnly(0L);
    }

    @Test
    void withdrawalThatMeetsAStalledReleaseEndsTheCreditedTime() {
        Reservation feed = scenario.reserve("feed", scenario.createRequest(-600));
        scenario.declareOutage("d3", "cut", "d3-destination", feed.getStartS(), feed.getEndS());
        base.dropSignals("d1", "d0", Signal.Type.DISRUPTED);
        long repairS = scenario.getNowS();
        scenario.withdrawOutage("d3", "cut");
        base.runForMs(30_000);
        base.dropSignals("d0", "d1", Signal.Type.RELEASE);
        scenario.startRelease("feed");
        base.runForMs(10_000);

        deliverAllSignals();

        assertDeliveredTime("feed", scenario.getReservation("feed").getReleasedAtS() - repairS);
    }

    @Test
    void releaseCollectsTheTerminationWhoseNoticeItOvertakes() {
        scenario.reserve("feed", scenario.createRequest(600));
        base.dropSignals("d1", "d0", Signal.Type.DISRUPTED);
        base.await(scenario.startTermination("d2", "feed"));

        Reservation released = scenario.startRelease("feed").getValue();

        assertThat(released.getDisruptionsList())
                .extracting(Disruption::getReason)
                .containsExactly("unpaid");
        assertDeliveredTime("feed", 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"d0", "d1"})
    void restoreOfAPendingReleaseKeepsTheDisruptionsThatItHasCollected(String restoredId) {
        Reservation feed = scenario.reserve("feed", scenario.createRequest(-600));
        scenario.declareOutage("d3", "cut", "d3-destination", feed.getStartS(), feed.getEndS());
        base.federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.matches("d1", "d0", Signal.Type.DISRUPTED)
                        || envelope.matches("d2", "d1", Signal.Type.RELEASED));
        scenario.withdrawOutage("d3", "cut");
        base.runForMs(30_000);
        scenario.startTermination("d2", "feed");
        scenario.startRelease("feed");
        Snapshot snapshot = base.createSnapshot(restoredId);
        deliverAllSignals();
        Reservation released = scenario.getReservation("feed");
        assertThat(released.getDisruptionsList()).hasSize(2);

        base.restore(restoredId, snapshot);
        base.startAndResume(restoredId);

        assertThat(scenario.getReservation("feed").getDisruptionsList())
                .containsExactlyInAnyOrderElementsOf(released.getDisruptionsList());
        assertThat(scenario.getHistory("d0").listEvents(CheckedClient.CUSTOMER, 0, 10))
                .extracting(Event::getType)
                .endsWith(Event.Type.TERMINATED);
    }

    @ParameterizedTest
    @CsvSource({"d0, d0-source", "d3, d3-destination"})
    void terminationWithoutTheOriginCreditsAnEndedOutage(String ownerId, String linkId) {
        Reservation feed = scenario.reserve("feed", scenario.createRequest(-600));
        scenario.declareOutage(ownerId, "cut", linkId, feed.getStartS(), feed.getStartS() + 480);
        scenario.withdrawOutage(ownerId, "cut");
        base.stop("d0");
        long deliveredS = scenario.getNowS() - feed.getStartS() - 480;

        base.await(scenario.startTermination("d2", "feed"));

        scenario.restart("d0");
        assertDeliveredTime("feed", deliveredS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void terminationWithoutTheOriginNeedsNoCopyOfAnOutage(boolean receivesDeclaration) {
        Reservation feed = scenario.reserve("feed", scenario.createRequest(-600));
        if (!receivesDeclaration) {
            base.dropSignals("d2", "d3", Signal.Type.NOTED);
        }
        scenario.declareOutage("d0", "cut", "d0-source", feed.getStartS(), feed.getEndS());
        base.dropSignals("d2", "d3", Signal.Type.NOTED);
        long repairS = scenario.getNowS();
        scenario.withdrawOutage("d0", "cut");
        base.runForMs(30_000);
        base.stop("d0");
        long deliveredS = scenario.getNowS() - repairS;

        base.await(scenario.startTermination("d1", "feed"));

        assertThat(scenario.getHistory("d3")
                        .findAttemptRecord(feed.getAttempt())
                        .hasReleasedAtS())
                .isTrue();
        scenario.restart("d0");
        assertDeliveredTime("feed", deliveredS);
    }

    @Test
    void requestThatIsTerminatedWithoutTheOriginAndThenWrittenOffIsCreditedInFull() {
        base.dropSignals("d0", "t", Signal.Type.COMMIT);
        startGroup(scenario.createRequest(-600));
        base.stop("t");
        base.stop("d0");
        base.await(scenario.startTermination("d2", "feed"));
        base.dropSignals("d1", "d0", Signal.Type.DISRUPTED);
        scenario.restart("d0");

        scenario.writeOff("d0", "t");

        deliverAllSignals();
        assertThat(scenario.getReservation("feed").getNeverConfirmed()).isTrue();
        assertDeliveredTime("feed", 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupOfAWrittenOffOriginIsConfirmedUnlessItReplaces(boolean replaces) {
        scenario.reserve(
                "old",
                scenario.createRequest(-600).setDestination("d0-destination").clearPath());
        base.dropSignals("d1", "d0", Signal.Type.COMMITTED);
        startGroup(replaces ? scenario.createRequest(-600).setReplaces("old") : scenario.createRequest(-600));
        base.stop("d0");
        scenario.writeOff("d1", "d0");
        scenario.restart("d0");

        deliverAllSignals();

        assertThat(scenario.getReservation("feed").getNeverConfirmed()).isEqualTo(replaces);
        assertThat(scenario.getReservation("old").getPhase()).isEqualTo(Reservation.Phase.CONFIRMED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void carriersReturnWhatTheyHaveKeptOfAWrittenOffGroup(boolean restoresOrigin) {
        scenario.reserve(
                "old",
                scenario.createRequest(-600).setDestination("d0-destination").clearPath());
        Snapshot snapshot = base.createSnapshot("d0");
        base.dropSignals("d1", "d0", Signal.Type.COMMITTED);
        startGroup(scenario.createRequest(-600).setReplaces("old"));
        base.stop("d0");
        base.runForMs(30_000);
        scenario.writeOff("d1", "d0");
        assertThat(scenario.getNetMicros("d1", "feed")).isPositive();
        scenario.restart("d0");
        deliverAllSignals();

        if (restoresOrigin) {
            base.restore("d0", snapshot);
            base.startAndResume("d0");
            deliverAllSignals();
        }

        Reservation feed = scenario.getReservation("feed");
        assertThat(feed.getNeverConfirmed()).isTrue();
        assertThat(CHAIN)
                .allSatisfy(domainId ->
                        assertThat(scenario.getNetMicros(domainId, "feed")).isZero());
        assertThat(feed.getHopsList().stream().mapToLong(Hop::getCreditMicros).sum())
                .isEqualTo(feed.getTotalMicros());
    }

    @Test
    void terminationWaitsForADecidedReplacement() {
        Reservation old = scenario.reserve("old", scenario.createRequest(600));
        base.dropSignals("d0", "t", Signal.Type.COMMIT);
        scenario.startRequest("new", createReplacement("old").setPath(BYPASS_PATH));

        base.await(scenario.startTermination("d2", "old"));

        assertThat(scenario.getHistory("d2").findAttemptRecord(old.getAttempt()).hasReleasedAtS())
                .isFalse();
        base.stop("d0");
        base.runForMs(2_000);
        assertThat(scenario.getHistory("d2").findAttemptRecord(old.getAttempt()).hasReleasedAtS())
                .isTrue();
    }

    @Test
    void terminationFollowsTheWriteOffOfAStalledReplacement() {
        scenario.reserve("old", scenario.createRequest(600));
        base.dropSignals("d0", "t", Signal.Type.COMMIT);
        scenario.startRequest("new", createReplacement("old").setPath(BYPASS_PATH));
        base.stop("t");
        assertThat(base.await(scenario.startTermination("d2", "old")).getValue().getComplete())
                .isFalse();

        scenario.writeOff("d0", "t");

        deliverAllSignals();
        assertDeliveredTime("old", 0);
    }

    @Test
    void stalledRevisionReleasesAtItsArrival() {
        scenario.reserve("feed", scenario.createRequest(-60));
        scenario.reserve("backup", scenario.createRequest(-60).clearPath().setDiverseFrom("feed"));
        base.dropSignals("d1", "d2", Signal.Type.COMMIT);
        FeedRevision revision =
                FeedRevision.newBuilder().setBackup(false).setExtendS(600).build();
        scenario.<GroupStatus>startCall(
                "d0",
                (broker, callback) -> broker.reviseFeed(CheckedClient.CUSTOMER, "feed", "longer", revision, callback));
        base.runForMs(12_000);

        deliverAllSignals();

        assertThat(scenario.listCredits("d3", "backup"))
                .extracting(LedgerEntry::getBillingTimeS)
                .containsExactly(scenario.getReservation("feed:longer").getArrivalMs() / 1000);
    }

    @Test
    void plannedOutagesHideNoPresentOne() {
        Reservation feed = scenario.reserve("feed", scenario.createRequest(0));
        for (int index = 0; index < 64; index++) {
            long startS = feed.getStartS() + 600 + 10L * index;
            scenario.declareOutage("d3", "planned" + index, "d3-destination", startS, startS + 1);
        }

        scenario.declareOutage("d3", "cut", "d3-destination", feed.getStartS(), feed.getStartS() + 60);

        assertThat(scenario.getReservation("feed").getDisruptionsList())
                .extracting(Disruption::getStartS)
                .hasSize(65)
                .contains(feed.getStartS());
    }

    @Test
    void writeOffAfterAFailoverCreditsWhatEndedDuringTheAbsence() {
        scenario.reserve("feed", scenario.createRequest(10).setDurationS(10));
        base.stop("d1");
        base.runForMs(30_000);
        base.getGroup("d0").electLeader(0);
        base.runForMs(1_000);

        scenario.writeOff("d0", "d1");

        assertThat(scenario.getNetMicros("d0", "feed")).isZero();
    }

    @Test
    void inheritedReplacementHasTheStartOfItsAttempt() {
        scenario.reserve("old", scenario.createRequest(-60));
        base.dropSignals("d1", "d0", Signal.Type.HELD);
        base.getGroup("d1").setCommitsBlocked(true);
        scenario.startRequest("new", createReplacement("old").setMbps(1));
        base.stop("d0");
        base.getGroup("d1").electLeader(0);
        base.getGroup("d1").setCommitsBlocked(false);
        base.runForMs(70_000);
        base.start("d0");
        base.runForMs(2_000);
        base.getGroup("d0").electLeader(0);

        deliverAllSignals();

        Reservation replacement = scenario.getReservation("new");
        assertThat(replacement.getStartS())
                .isEqualTo(Envelope.parseAttempt(replacement.getAttempt()).getStartS())
                .isEqualTo(scenario.getReservation("old").getReleasedAtS());
    }

    @Test
    void deferredCreditIsWrittenAlthoughTheWriteOffSkipsItsEndedReservation() {
        scenario.reserve("feed", scenario.createRequest(10).setDurationS(10));
        base.dropSignals("d1", "d0", Signal.Type.DISRUPTED);
        scenario.startTermination("d2", "feed");
        base.runForMs(30_000);
        base.stop("d0");

        scenario.writeOff("d1", "d0");

        base.runForMs(5_000);
        assertThat(scenario.getNetMicros("d3", "feed")).isZero();
    }

    @Test
    void outageThatIsWithdrawnDuringAReplacementEarnsOnlyTheKeptTime() {
        Reservation old = scenario.reserve("old", scenario.createRequest(600));
        scenario.declareOutage("d3", "cut", "d3-destination", old.getEndS() - 60, old.getEndS());
        base.dropSignals("d1", "d2", Signal.Type.COMMIT);
        scenario.startRequest("new", createReplacement("old").setDurationS(1_000));
        scenario.withdrawOutage("d3", "cut");

        deliverAllSignals();

        assertDeliveredTime("old", 2_600);
    }

    @Test
    void repeatedReleaseAddsNoOutageOfItsOwnSecond() {
        Reservation feed = scenario.reserve("feed", scenario.createRequest(600));
        base.runForMs(1_000 - base.federation.getScheduler().getTimeMs() % 1_000);
        base.dropSignals("d1", "d0", Signal.Type.RELEASED);
        scenario.startRelease("feed");
        scenario.declareOutage("d0", "cut", "d0-source", feed.getStartS(), feed.getEndS());

        deliverAllSignals();

        assertThat(scenario.getReservation("feed").getHopsList())
                .extracting(Hop::getCreditMicros)
                .containsOnly(0L);
    }

    @Test
    void creditOfASupersededReservationIsNotOwedByTheDownstreamNeighbour() {
        Reservation old = scenario.reserve("old", scenario.createRequest(600));
        base.stop("d1");

        scenario.reserve("new", createReplacement("old").setPath(BYPASS_PATH));

        base.runForMs(2_000);
        assertThat(ReleaseStatuses.isDeferred(scenario.getHistory("d3").findAttemptRecord(old.getAttempt())))
                .isTrue();
    }

    @Test
    void restoredLastDomainKeepsADeferredCreditPending() {
        Reservation feed = scenario.reserve("feed", scenario.createRequest(-600));
        Snapshot snapshot = base.createSnapshot("d3");
        scenario.declareOutage("d0", "cut", "d0-source", feed.getStartS(), feed.getEndS());
        base.dropSignals("d1", "d0", Signal.Type.DISRUPTED);
        base.await(scenario.startTermination("d2", "feed"));

        base.restore("d3", snapshot);
        base.startAndResume("d3");

        assertThat(ReleaseStatuses.awaitsCredit(scenario.getHistory("d3").findAttemptRecord(feed.getAttempt())))
                .isTrue();
        deliverAllSignals();
        assertDeliveredTime("feed", 0);
    }

    @Test
    void attestedCreditIsRecoveredFromDownstream() {
        removeTiers();
        scenario.reserve("old", scenario.createRequest(-60));
        Snapshot snapshot = base.createSnapshot("d1");
        base.dropSignals("d0", "t", Signal.Type.COMMIT);
        scenario.startRequest("new", createReplacement("old").setPath(BYPASS_PATH));
        base.runForMs(700_000);
        deliverAllSignals();
        // The attestation matters only if d1 has dated the release after the takeover.
        assertThat(scenario.listCredits("d1", "old").getFirst().getBillingTimeS())
                .isGreaterThan(scenario.getReservation("new").getStartS());
        long expectedMicros = scenario.getNetMicros("d1", "old");
        base.stop("d0");

        base.restore("d1", snapshot);
        scenario.restart("d1");

        assertThat(scenario.getNetMicros("d1", "old")).isEqualTo(expectedMicros);
    }

    @ParameterizedTest
    @ValueSource(strings = {"d1", "d3"})
    void claimedTakeoverIsRecovered(String domainId) {
        removeTiers();
        Reservation old = scenario.reserve("old", scenario.createRequest(-60));
        Snapshot snapshot = base.createSnapshot(domainId);
        base.dropSignals("d0", "t", Signal.Type.COMMIT);
        scenario.startRequest(
                "new",
                createReplacement("old")
                        .setDestination("t-destination")
                        .setPath(Path.newBuilder().addLinks("in")));
        base.runForMs(700_000);
        deliverAllSignals();
        long expectedMicros = scenario.getNetMicros(domainId, "old");

        base.restore(domainId, snapshot);
        base.startAndResume(domainId);

        assertThat(scenario.getNetMicros(domainId, "old")).isEqualTo(expectedMicros);
        assertThat(scenario.listCredits(domainId, "old"))
                .extracting(LedgerEntry::getDisruptedAttempt)
                .containsExactly(old.getAttempt());
    }

    /** The last outages of the longer series are adjacent, so that their hull has no gap. */
    @ParameterizedTest
    @ValueSource(ints = {14, 70})
    void endOfAnOutageErasesNoOther(int endedCount) {
        Reservation feed = scenario.reserve("feed", scenario.createRequest(-600));
        for (int index = 0; index < endedCount; index++) {
            long startS = feed.getStartS() + 2L * index + Math.min(index, 50);
            scenario.declareOutage("d3", "flap", "d3-destination", startS, startS + 2);
        }
        scenario.declareOutage("d3", "planned", "d3-destination", feed.getEndS() - 1_800, feed.getEndS());
        scenario.declareOutage("d3", "cut", "d3-destination", scenario.getNowS() + 60, scenario.getNowS() + 120);

        scenario.withdrawOutage("d3", "cut");

        base.runForMs(3_100_000);
        assertDeliveredTime("feed", 1_800 - 2L * endedCount);
    }

    @Test
    void revisionThatANewLeaderContinuesStartsAtTheTakeover() {
        scenario.reserve("feed", scenario.createRequest(-60));
        base.dropSignals("d1", "d0", Signal.Type.HELD);
        FeedRevision revision = FeedRevision.newBuilder().setDurationS(3_700).build();
        scenario.<GroupStatus>startCall(
                "d0",
                (broker, callback) -> broker.reviseFeed(CheckedClient.CUSTOMER, "feed", "longer", revision, callback));
        base.runForMs(3_000);
        base.federation
                .getDomain("d0")
                .crash(base.federation.getDomain("d0").getLeader().getIndex());

        deliverAllSignals();

        assertThat(scenario.getReservation("feed:longer").getStartS())
                .isEqualTo(scenario.getReservation("feed").getReleasedAtS());
    }

    /** For four minutes the revision keeps its arrival time, and so costs what it does without downtime. */
    @ParameterizedTest
    @CsvSource({"0, false, 4", "10000, false, 4", "100000, false, 4", "250000, true, 0"})
    void revisionThatIsContinuedAfterTheEndOfAPartAddsNoCostForIt(
            long downtimeMs, boolean arrivesAfterTheEnd, long expectedCostMicros) {
        scenario.reserve("feed", scenario.createRequest(-600).setDurationS(605));
        reviseFeed("extra", FeedRevision.newBuilder().setExtendS(3_600));
        if (downtimeMs > 0) {
            base.dropSignals("d1", "d0", Signal.Type.HELD);
            reviseFeed("lower", FeedRevision.newBuilder().setMbps(1_800));
            base.stop("d0");
            base.runForMs(downtimeMs);
            base.deliverAllSignals();
            scenario.restart("d0");
        }

        GroupStatus status =
                reviseFeed("lower", FeedRevision.newBuilder().setMbps(1_800)).getValue();
        Reservation ended = status.getReservations(0);
        assertThat(ended.getRefusal().getRule()).isEmpty();
        assertThat(ended.getEndS() < ended.getArrivalMs() / 1000).isEqualTo(arrivesAfterTheEnd);
        assertThat(Reservations.sumCreditsMicros(scenario.getReservation("feed")))
                .isEqualTo(ended.getTotalMicros() - expectedCostMicros)
                .isEqualTo(ended.getReplacedCreditMicros());
    }

    private ClientCall<GroupStatus> reviseFeed(String revisionId, FeedRevision.Builder revision) {
        return scenario.startCall(
                "d0",
                (broker, callback) ->
                        broker.reviseFeed(CheckedClient.CUSTOMER, "feed", revisionId, revision.build(), callback));
    }

    /** Starts a group of {@code request} as "feed", and a member on the bypass. */
    private void startGroup(ReservationRequest.Builder request) {
        Map<String, ReservationRequest> requests = ImmutableMap.of(
                "feed",
                request.build(),
                "other",
                scenario.createRequest(600).setPath(BYPASS_PATH).build());
        scenario.<GroupStatus>startCall(
                "d0",
                (broker, callback) ->
                        broker.reserveGroup(CheckedClient.CUSTOMER, "group", requests, Map.of(), callback));
    }

    private void removeTiers() {
        CHAIN.forEach(id -> base.changeConfig(
                id,
                ConfigChange.newBuilder()
                        .setSetTerms(base.federation.getSpec().editTerms(id).clearRefundTiers())));
    }

    private void setRefundPercent(int refundPercent) {
        CHAIN.forEach(id -> base.changeConfig(
                id,
                ConfigChange.newBuilder()
                        .setSetTerms(base.federation
                                .getSpec()
                                .editTerms(id)
                                .clearRefundTiers()
                                .addRefundTiers(RefundTier.newBuilder().setRefundPercent(refundPercent)))));
    }

    private long getFeeMicros(String domainId) {
        return base.federation.getSpec().editTerms(domainId).getPricing().getSetupFeeMicros();
    }

    private void deliverAllSignals() {
        base.deliverAllSignals();
        base.runForMs(5_000);
    }

    /** Requires that each carrier keeps the price of {@code deliveredS}, and no setup fee. */
    private void assertDeliveredTime(String requestId, long deliveredS) {
        for (String domainId : CHAIN) {
            assertThat(scenario.getNetMicros(domainId, requestId))
                    .as(domainId)
                    .isCloseTo(scenario.computeUsageMicros(domainId, deliveredS), within(1L));
        }
    }
}
