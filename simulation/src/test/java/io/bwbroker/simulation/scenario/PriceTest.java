package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.WriteOffScenario.CHAIN;
import static io.bwbroker.simulation.scenario.WriteOffScenario.createReplacement;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Pricing;
import io.bwbroker.proto.Rate;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Terms;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.Scheduler;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each part of a reservation keeps the rates and terms at which it was bought. A second costs 1 micro at the base rate. */
class PriceTest {
    /** 09:00 UTC. */
    private static final long START_S = Scheduler.EPOCH_MS / 1000 + 3_600;

    private static final long FEE_MICROS = 1_000;

    private final WriteOffScenario scenario = new WriteOffScenario();
    private final RollbackScenario base = scenario.base;

    @ParameterizedTest
    @ValueSource(strings = {"d0", "d1", "d3"})
    void restoredDomainKeepsTheRatesOfEachPart(String restoredId) {
        setTerms(createTerms("07:50", "08:00"));
        Snapshot snapshot = base.createSnapshot(restoredId);
        reserve(START_S - 4_200);
        base.restore(restoredId, snapshot);
        base.startAndResume(restoredId);

        Reservation released = scenario.startRelease("feed").getValue();

        assertNetMicros(FEE_MICROS + 6_000 + released.getReleasedAtS() - (START_S - 3_600), "feed");
    }

    @Test
    void bordersAgreeBehindADomainThatDropsTheParts() {
        setTerms(createTerms("07:50", "08:00"));
        editOffers(
                envelope -> envelope.matches("d2", "d1", Signal.Type.HELD),
                offer -> offer.clearParts().clearPartsMac());
        reserve(START_S - 4_200);
        base.getGroup("d3").electLeader(0);
        base.runForMs(1_000);

        Reservation released = scenario.startRelease("feed").getValue();

        long unusedS = released.getEndS() - released.getReleasedAtS();
        long averageMicros = 9_000 * unusedS / 3_600;
        assertThat(released.getHopsList())
                .extracting(Hop::getCreditMicros)
                .containsExactly(unusedS, unusedS, averageMicros, averageMicros);
        for (Hop hop : released.getHopsList()) {
            assertThat(scenario.listCredits(hop.getDomain(), "feed"))
                    .extracting(LedgerEntry::getAmountMicros)
                    .containsExactly(hop.getCreditMicros());
        }
    }

    @Test
    void commitWithAlteredPartsIsRejected() {
        setTerms(createTerms("07:50", "08:00"));
        editOffers(
                envelope -> envelope.matches("d0", "d1", Signal.Type.COMMIT),
                offer -> offer.getPartsBuilder(0).setRates(1, 0));

        reserve(START_S - 4_200);

        assertThat(scenario.listCharges("d1", "feed")).isEmpty();
    }

    @Test
    void keptTimeCostsItsOldPriceAfterAPeakIsAdded() {
        setTerms(createTerms());
        reserve(START_S);
        setTerms(createTerms("09:30", "23:00"));

        scenario.reserve(
                "clipped", createReplacement("feed").setStartS(START_S + 1_800).setDurationS(1_800));

        assertNetMicros(FEE_MICROS + 1_800, "feed", "clipped");
    }

    /** An offset of 120 s undoes the stretch, and one of 3,600 s gives up all of the first interval. */
    @ParameterizedTest
    @ValueSource(longs = {120, 3_600})
    void clipAfterAStretchForfeitsWhatTheTiersKeep(long startOffsetS) {
        setTerms(createTerms()
                .addRefundTiers(RefundTier.newBuilder().setMinNoticeS(3_660).setRefundPercent(100)));
        reserve(START_S);
        scenario.reserve(
                "stretched", createReplacement("feed").setStartS(START_S + 120).setDurationS(36_000));

        scenario.reserve(
                "clipped",
                createReplacement("stretched").setStartS(START_S + startOffsetS).setDurationS(3_480));

        assertNetMicros(FEE_MICROS + startOffsetS + 3_480, "feed", "stretched", "clipped");
    }

    @Test
    void rerouteKeepsTheTiersOfTheBooking() {
        setTerms(createTerms());
        reserve(START_S);
        setTerms(createTerms().addRefundTiers(RefundTier.getDefaultInstance()));
        scenario.declareOutage("d2", "cut", "l1", START_S, START_S + 60);
        String rerouteId = scenario.getReservation("feed").getReplacedBy();

        scenario.startRelease(rerouteId);

        assertThat(scenario.getNetMicros("d3", "feed", rerouteId)).isEqualTo(FEE_MICROS);
    }

    @Test
    void replacementOfADeliveredReservationRefundsNoFee() {
        setTerms(createTerms());
        reserve(scenario.getNowS() - 600);
        base.runForMs(3_010_000);

        scenario.reserve("next", createReplacement("feed").setStartS(START_S));

        assertNetMicros(2 * (FEE_MICROS + 3_600), "feed", "next");
    }

    @Test
    void refundOfARevisedReservationStaysAfterItsRelease() {
        setTerms(createTerms());
        reserve(START_S);
        for (long mbps : List.of(2L, 4L)) {
            FeedRevision revision = FeedRevision.newBuilder().setMbps(mbps).build();
            scenario.<GroupStatus>startCall(
                    "d0",
                    (broker, callback) ->
                            broker.reviseFeed(CheckedClient.CUSTOMER, "feed", "r" + mbps, revision, callback));
        }
        scenario.startRelease("feed");

        Reservation refund = scenario.<Reservation>startCall(
                        "d0", (broker, callback) -> broker.quoteRelease(CheckedClient.CUSTOMER, "feed", callback))
                .getValue();

        assertThat(refund.getHopsList()).extracting(Hop::getCreditMicros).containsOnly(4 * 3_600L);
    }

    private void reserve(long startS) {
        scenario.reserve("feed", scenario.createRequest(0).setStartS(startS).setMbps(1));
    }

    private void setTerms(Terms.Builder terms) {
        base.federation
                .getSpec()
                .listDomainIds()
                .forEach(id -> base.changeConfig(id, ConfigChange.newBuilder().setSetTerms(terms)));
    }

    private void editOffers(Predicate<Envelope> selector, Consumer<Offer.Builder> edit) {
        base.federation.getNetwork().setInterceptor(envelope -> {
            if (!selector.test(envelope)) {
                return false;
            }
            Signal.Builder signal = envelope.signal().toBuilder();
            signal.getOffersBuilderList().forEach(edit);
            base.federation
                    .getScheduler()
                    .schedule(
                            1_000,
                            () -> base.federation
                                    .getNetwork()
                                    .deliver(
                                            new Envelope(envelope.from(), envelope.to(), signal.build()),
                                            base.federation
                                                    .getDomain(envelope.to())
                                                    .getLeader()));
            return true;
        });
    }

    private void assertNetMicros(long expectedMicros, String... requestIds) {
        CHAIN.forEach(
                id -> assertThat(scenario.getNetMicros(id, requestIds)).as(id).isEqualTo(expectedMicros));
    }

    private static Terms.Builder createTerms() {
        return Terms.newBuilder()
                .setPricing(Pricing.newBuilder().setSetupFeeMicros(FEE_MICROS).setMicrosPerGbpsHour(3_600_000));
    }

    /** A second of the peak costs 10 micros. */
    private static Terms.Builder createTerms(String peakFrom, String peakTo) {
        Terms.Builder terms = createTerms();
        terms.getPricingBuilder()
                .addRates(Rate.newBuilder().setFrom(peakFrom).setTo(peakTo).setMicrosPerGbpsHour(36_000_000));
        return terms;
    }
}
