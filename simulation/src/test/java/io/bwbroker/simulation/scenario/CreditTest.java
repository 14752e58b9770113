package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.WriteOffScenario.BYPASS_PATH;
import static io.bwbroker.simulation.scenario.WriteOffScenario.CHAIN;
import static io.bwbroker.simulation.scenario.WriteOffScenario.createReplacement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.federation.Envelope;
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
    @ValueSource(booleans = {false, true})
    void delayedCommitKeepsTheTimeOfTheTakeover(boolean movesPath) {
        scenario.reserve("old", scenario.createRequest(-60));
        base.federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.signal().getType() == Signal.Type.COMMIT);
        scenario.startRequest(
                "new", createReplacement("old").setPath(movesPath ? BYPASS_PATH : WriteOffScenario.CHAIN_PATH));
        base.runForMs(70_000);

        deliverAllSignals();

        for (String domainId : CHAIN) {
            assertThat(scenario.listCredits(domainId, "old"))
                    .extracting(LedgerEntry::getBillingTimeS)
                    .containsExactly(scenario.getReservation("new").getStartS());
        }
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
