package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.WriteOffScenario.CHAIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.bwbroker.core.config.ConfigEditor;
import io.bwbroker.core.model.ledger.Adjustments;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.FormerNeighbour;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.Envelope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The ledgers of a path take the credits that the customer was shown, once a written-off carrier returns. */
class AdjustmentTest {
    private final WriteOffScenario scenario = new WriteOffScenario();
    private final RollbackScenario base = scenario.base;

    @ParameterizedTest
    @CsvSource({"d0, d2, 1", "d2, d0, 1", "d1, d3, 2", "d3, d1, 2"})
    void bothSidesOfADeadCarrierConvergeOnTheUpstreamTime(String firstId, String secondId, int deadIndex) {
        Reservation shown = writeOffFromBothSides(firstId, secondId, CHAIN.get(deadIndex));
        List<LedgerEntry> credits = scenario.listCredits("d3", "feed");
        assertThat(shown.getHopsList())
                .filteredOn(Hop::getCreditPresumed)
                .extracting(Hop::getDomain)
                .isEqualTo(CHAIN.subList(deadIndex, 4));
        assertThat(credits.getFirst().getAmountMicros())
                .isNotEqualTo(shown.getHops(3).getCreditMicros());

        scenario.restart(CHAIN.get(deadIndex));

        assertConverged(shown);
        assertThat(scenario.listCredits("d3", "feed")).isEqualTo(credits);
        assertThat(scenario.listAdjustments("d3", "feed"))
                .extracting(LedgerEntry::getAmountMicros)
                .containsExactly(
                        -credits.getFirst().getAmountMicros(), shown.getHops(3).getCreditMicros());
        assertThat(scenario.listAdjustments(CHAIN.get(deadIndex), "feed")).isEmpty();
    }

    /** The last domain has credited by its tiers, or has yet to receive the release. */
    @ParameterizedTest
    @CsvSource({"d3, d2, RELEASED, false", "d2, d3, RELEASE, false", "d1, d0, RELEASED, true", "d2, d3, RELEASE, true"})
    void releaseThatHasCrossedTheDeadCarrierConverges(
            String from, String to, Signal.Type droppedType, boolean changesLeaders) {
        scenario.reserve("feed", scenario.createRequest(-600));
        base.dropSignals(from, to, droppedType);
        scenario.startRelease("feed");
        base.stop("d1");
        if (changesLeaders) {
            List.of("d0", "d2").forEach(id -> base.getGroup(id).electLeader(0));
        }
        base.runForMs(120_000);
        scenario.writeOff("d0", "d1");
        scenario.writeOff("d2", "d1");
        base.deliverAllSignals();
        base.runForMs(120_000);
        Reservation shown = scenario.getReservation("feed");

        scenario.restart("d1");

        assertConverged(shown);
    }

    @Test
    void acknowledgedCommitOfARequestWith410IsCreditedInFull() {
        base.dropSignals("d1", "d0", Signal.Type.COMMITTED);
        scenario.startRequest("feed", scenario.createRequest(-600));
        base.stop("d1");
        scenario.writeOff("d0", "d1");
        scenario.writeOff("d2", "d1");
        Reservation shown = scenario.getReservation("feed");
        assertThat(shown.getNeverConfirmed()).isTrue();
        assertThat(scenario.getNetMicros("d3", "feed")).isPositive();

        base.deliverAllSignals();
        scenario.restart("d1");

        assertConverged(shown);
        assertThat(CHAIN)
                .allSatisfy(id -> assertThat(scenario.getNetMicros(id, "feed")).isZero());
    }

    @Test
    void returningCarrierCreditsNoOutageThatTheOriginHasMissed() {
        scenario.reserve("feed", scenario.createRequest(-600));
        base.dropSignals("d3", "d2", Signal.Type.DISRUPTED);
        scenario.declareOutage("d3", "cut", "d3-destination", scenario.getNowS() - 480, scenario.getNowS() + 600);
        base.stop("d3");
        scenario.writeOff("d2", "d3");
        Reservation shown = scenario.getReservation("feed");

        base.deliverAllSignals();
        scenario.restart("d3");

        assertConverged(shown);
        assertThat(scenario.listAdjustments("d3", "feed")).isEmpty();
    }

    /** Either the origin alone misses the outage, or the transit domain does too. */
    @ParameterizedTest
    @CsvSource({"d0, d2, false", "d2, d0, false", "d0, d2, true", "d2, d0, true"})
    void bothNeighboursOfATransitDomainConvergeAfterAnOutage(String firstId, String secondId, boolean dropsNotice) {
        scenario.reserve("feed", scenario.createRequest(-600));
        base.stop("d0");
        if (dropsNotice) {
            base.dropSignals("d2", "d1", Signal.Type.DISRUPTED);
        }
        scenario.declareOutage("d2", "cut", "l1", scenario.getNowS() - 480, scenario.getNowS() + 600);
        base.stop("d2");
        List.of(firstId, secondId).forEach(id -> scenario.writeOff("d1", id));

        base.deliverAllSignals();
        List.of(firstId, secondId).forEach(scenario::restart);
        base.runForMs(60_000);

        assertConverged(scenario.getReservation("feed"));
    }

    /** d2 presumes for d3 while d0 presumes for all. A late copy of the figures of d2 changes nothing. */
    @Test
    void presumptionNearestToTheOriginPrevails() {
        scenario.reserve("feed", scenario.createRequest(-600));
        List.of("d1", "d3").forEach(base::stop);
        scenario.writeOff("d0", "d1");
        base.runForMs(30_000);
        scenario.writeOff("d2", "d1");
        scenario.writeOff("d2", "d3");
        Reservation shown = scenario.getReservation("feed");
        List<Envelope> presumptions = recordPresumptions();
        scenario.restart("d3");
        assertThat(scenario.getNetMicros("d3", "feed")).isGreaterThan(getNetMicros(shown.getHops(3)));

        scenario.restart("d1");
        List<LedgerEntry> adjustments = scenario.listAdjustments("d3", "feed");
        List.copyOf(presumptions).reversed().forEach(this::deliverSignal);

        assertThat(presumptions)
                .extracting(envelope -> envelope.signal().getPresumerIndex())
                .contains(0, 2);
        assertConverged(shown);
        assertThat(scenario.listAdjustments("d3", "feed")).isEqualTo(adjustments);
    }

    @Test
    void adjustedTransitDomainPassesTheFiguresOnAfterAFailover() {
        Reservation shown = writeOffFromBothSides("d0", "d2", "d1");
        base.dropSignals("d2", "d3", Signal.Type.RELEASE);
        scenario.restart("d1");
        base.stop("d1");

        base.getGroup("d2").electLeader(0);
        base.deliverAllSignals();
        base.runForMs(5_000);

        assertThat(scenario.getNetMicros("d3", "feed")).isEqualTo(getNetMicros(shown.getHops(3)));
    }

    /** The backup has nothing, the charge, the credit, or the adjustments too. */
    @ParameterizedTest
    @CsvSource({"d2, 0", "d2, 1", "d2, 2", "d2, 3", "d3, 0", "d3, 1", "d3, 2", "d3, 3"})
    void restoreReturnsEachAdjustmentOnce(String domainId, int backupIndex) {
        List<Snapshot> backups = new ArrayList<>(List.of(base.createSnapshot(domainId)));
        scenario.reserve("feed", scenario.createRequest(-600));
        backups.add(base.createSnapshot(domainId));
        base.stop("d1");
        scenario.writeOff("d0", "d1");
        base.runForMs(30_000);
        scenario.writeOff("d2", "d1");
        backups.add(base.createSnapshot(domainId));
        Reservation shown = scenario.getReservation("feed");
        scenario.restart("d1");
        backups.add(base.createSnapshot(domainId));
        List<LedgerEntry> expectedEntries = listEntriesWithoutTime(domainId);

        base.restore(domainId, backups.get(backupIndex));
        base.startAndResume(domainId);
        base.runForMs(5_000);

        assertThat(listEntriesWithoutTime(domainId)).hasSize(3).isEqualTo(expectedEntries);
        assertConverged(shown);
    }

    @Test
    void adjustmentIsRepeatedIfItsDepositHasReachedNoWitness() {
        Reservation shown = writeOffFromBothSides("d0", "d2", "d1");
        Snapshot backup = base.createSnapshot("d3");
        base.dropSignals("d2", "d3", Signal.Type.RELEASE);
        scenario.restart("d1");
        base.federation
                .getNetwork()
                .setBorderInterceptor(envelope -> envelope.from().equals("d3"));
        base.federation.getNetwork().setInterceptor(_ -> false);
        base.federation
                .getScheduler()
                .runUntil(() -> !scenario.listAdjustments("d3", "feed").isEmpty(), 10_000);
        base.runForMs(50);
        assertThat(scenario.listAdjustments("d3", "feed")).isNotEmpty();

        base.restore("d3", backup);
        base.federation.getNetwork().setBorderInterceptor(_ -> false);
        base.startAndResume("d3");
        base.runForMs(5_000);

        assertConverged(shown);
    }

    @Test
    void outageOfAFormerNeighbourIsCreditedAcrossTheClosedBorder() {
        scenario.reserve("feed", scenario.createRequest(0).setDurationS(10));
        long startS = scenario.getNowS();
        base.runForMs(20_000);
        base.changeConfig("d3", ConfigChange.newBuilder().setRemoveLink("l2"));
        base.changeConfig(
                "d2",
                ConfigChange.newBuilder()
                        .setPutDescriptor(ConfigEditor.getOwnDescriptor(
                                "d3", getConfig("d3").getDirectory())));
        assertThat(getConfig("d2").getFormerNeighboursList())
                .extracting(FormerNeighbour::getId)
                .containsExactly("d3");
        assertThat(getConfig("d3").getFormerNeighbours(0).getSessionEndS()).isGreaterThan(scenario.getNowS() + 86_400);

        scenario.declareOutage("d3", "cut", "d3-destination", startS - 60, startS + 3_600);
        base.runForMs(10_000);

        assertConverged(scenario.getReservation("feed"));
        assertThat(CHAIN)
                .allSatisfy(id -> assertThat(scenario.getNetMicros(id, "feed")).isZero());
    }

    @Test
    void restoredOriginStillShowsWhichCreditsArePresumed() {
        Snapshot backup = base.createSnapshot("d0");
        Reservation shown = writeOffFromBothSides("d1", "d3", "d2");

        base.restore("d0", backup);
        scenario.restart("d0");

        assertThat(scenario.getReservation("feed").getHopsList()).isEqualTo(shown.getHopsList());
    }

    /** Such a neighbour answers without {@code presumer_index}. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyANeighbourWithoutAdjustmentsEndsTheRepetitionByAnyAnswer(boolean hasAdjustments) {
        Reservation shown = writeOffFromBothSides("d0", "d2", "d1");
        base.rewriteBorderMessages("d1", message -> {
            if (message.hasEvidence() && !hasAdjustments) {
                message.getEvidenceBuilder().clearFeatureLevel();
            }
        });
        base.dropSignals("d0", "d1", Signal.Type.RELEASE);
        scenario.restart("d1");

        deliverSignal(new Envelope(
                "d1",
                "d0",
                Signal.newBuilder()
                        .setType(Signal.Type.RELEASED)
                        .setAttempt(shown.getAttempt())
                        .addAllReleaseTimesS(List.of(1L, 1L, 1L))
                        .build()));

        assertThat(scenario.getHistory("d0").listRows(Table.PRESUMED_RELEASE, Hold.parser()))
                .hasSize(hasAdjustments ? 1 : 0);
        assertThat(scenario.getReservation("feed")).isEqualTo(shown);
    }

    @Test
    void neighbourCannotAdjustBeyondThePriceOrWithoutEnd() {
        Reservation feed = scenario.reserve("feed", scenario.createRequest(600));
        scenario.startRelease("feed");
        Signal.Builder claim = Signal.newBuilder()
                .setType(Signal.Type.RELEASE)
                .setAttempt(feed.getAttempt())
                .setPresumerIndex(2);
        deliverSignal(new Envelope("d2", "d3", claim.build()));
        claim.addReleaseTimesS(scenario.listCredits("d3", "feed").getFirst().getBillingTimeS())
                .addExtraCreditsMicros(1);
        deliverSignal(new Envelope("d2", "d3", claim.setPresumerIndex(3).build()));
        assertThat(scenario.listAdjustments("d3", "feed")).isEmpty();

        for (int i = 0; i < 2 * Adjustments.MAX_COUNT; i++) {
            deliverSignal(new Envelope(
                    "d2",
                    "d3",
                    claim.setPresumerIndex(2)
                            .setExtraCreditsMicros(0, i % 2 == 0 ? 1 : 2 * feed.getTotalMicros())
                            .build()));
        }

        assertThat(scenario.listAdjustments("d3", "feed")).hasSize(Adjustments.MAX_COUNT);
        assertThat(scenario.getNetMicros("d3", "feed")).isZero();
        assertThat(scenario.getHistory("d3")
                        .applyAdjustments(scenario.listCredits("d3", "feed").getFirst())
                        .getDisruptedAttempt())
                .isEqualTo(feed.getAttempt());
    }

    /** Returns the running feed after two write-offs that are 30 s apart. */
    private Reservation writeOffFromBothSides(String firstId, String secondId, String deadId) {
        scenario.reserve("feed", scenario.createRequest(-600));
        base.stop(deadId);
        scenario.writeOff(firstId, deadId);
        base.runForMs(30_000);
        scenario.writeOff(secondId, deadId);
        return scenario.getReservation("feed");
    }

    private DomainConfig getConfig(String domainId) {
        return base.federation
                .getDomain(domainId)
                .getLeader()
                .getBroker()
                .getLocalView()
                .getConfig();
    }

    private List<Envelope> recordPresumptions() {
        List<Envelope> presumptions = new ArrayList<>();
        base.federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.signal().getType() == Signal.Type.RELEASE
                        && envelope.signal().hasPresumerIndex()
                        && !presumptions.add(envelope));
        return presumptions;
    }

    private void deliverSignal(Envelope envelope) {
        base.federation
                .getNetwork()
                .deliver(envelope, base.federation.getDomain(envelope.to()).getLeader());
        base.runForMs(100);
    }

    /** Requires that the customer's credits are unchanged and equal each ledger, and that each border agrees at every billing time. */
    private void assertConverged(Reservation shown) {
        assertThat(scenario.getReservation("feed")).isEqualTo(shown);
        for (int i = 0; i < CHAIN.size(); i++) {
            String domainId = CHAIN.get(i);
            assertThat(scenario.listCredits(domainId, "feed")).hasSize(1);
            assertThat(scenario.getNetMicros(domainId, "feed")).as(domainId).isEqualTo(getNetMicros(shown.getHops(i)));
            assertThat(scenario.getHistory(domainId).listRows(Table.PRESUMED_RELEASE, Hold.parser()))
                    .isEmpty();
            if (i > 0) {
                assertThat(sumByTime(
                                domainId,
                                LedgerEntry::getBillingTimeS,
                                entry -> entry.getAmountMicros() + entry.getDownstreamMicros()))
                        .as(domainId)
                        .isEqualTo(sumByTime(
                                CHAIN.get(i - 1),
                                Billing::getDownstreamBillingTimeS,
                                LedgerEntry::getDownstreamMicros));
            }
        }
    }

    private Map<Long, Long> sumByTime(
            String domainId, ToLongFunction<LedgerEntry> getTimeS, ToLongFunction<LedgerEntry> getMicros) {
        Map<Long, Long> microsByTimeS = new HashMap<>();
        listEntriesWithoutTime(domainId)
                .forEach(entry ->
                        microsByTimeS.merge(getTimeS.applyAsLong(entry), getMicros.applyAsLong(entry), Long::sum));
        microsByTimeS.values().removeIf(micros -> micros == 0);
        return microsByTimeS;
    }

    private List<LedgerEntry> listEntriesWithoutTime(String domainId) {
        List<LedgerEntry> entries = new ArrayList<>();
        Iterables.concat(scenario.listCredits(domainId, "feed"), scenario.listAdjustments(domainId, "feed"))
                .forEach(entry -> entries.add(entry.toBuilder().clearTimeMs().build()));
        return entries;
    }

    private static long getNetMicros(Hop hop) {
        return hop.getChargeMicros() - hop.getCreditMicros();
    }
}
