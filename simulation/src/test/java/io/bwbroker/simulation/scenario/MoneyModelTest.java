package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static io.bwbroker.simulation.scenario.WriteOffScenario.BYPASS_PATH;
import static io.bwbroker.simulation.scenario.WriteOffScenario.CHAIN_PATH;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Pricing;
import io.bwbroker.proto.Rate;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Terms;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Scheduler;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares every charge, credit, quote and refund preview of a random chain of replacements with {@link MoneyModel}. */
class MoneyModelTest {
    /** 400 micros for a second of 1 Mbps. */
    private static final long UNIT_RATE = 400 * 3_600_000L;

    private static final String ZONE = "Asia/Kolkata";

    private final Map<String, Terms> termsByDomain = new HashMap<>();
    private final List<Outage.Builder> outages = new ArrayList<>();
    private final RangeSet<Long> terminatedTime = TreeRangeSet.create();
    private Random random;
    private WriteOffScenario scenario;
    private Reservation current;
    private Map<String, MoneyModel> modelsByDomain;
    private int changeCount;

    static LongStream streamSeeds() {
        return LongStream.range(0, Long.getLong("simulation.moneySeedCount", 100));
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void ledgersEqualTheModel(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
        FederationSpec spec = WriteOffScenario.createSpec();
        spec.listDomainIds().forEach(id -> spec.editTerms(id).clear().mergeFrom(drawTerms(id)));
        scenario = new WriteOffScenario(spec);
        current = scenario.reserve(
                "feed",
                scenario.createRequest(random.nextInt(-300, 900)).setMbps(2).setDurationS(900));
        modelsByDomain = createModels(current);
        checkCharges();

        for (int step = 0; step < 12 && current.getEndS() > scenario.getNowS() + 200; step++) {
            startNextSecond();
            switch (random.nextInt(10)) {
                case 0, 1, 2 -> changeTerms(drawElement(spec.listDomainIds()));
                case 3, 4 -> replaceReservation();
                case 5, 6 -> reviseFeed();
                case 7 -> declareOutage();
                case 8 -> withdrawOutage();
                default -> scenario.base.runForMs(random.nextInt(60_000));
            }
            deliverAllSignals();
        }
        startNextSecond();
        endReservation();
        deliverAllSignals();

        checkCredits(scenario.getReservation(current.getRequestId()), Map.of());
    }

    /** Each domain has its own peak, and a change of terms scales all of its rates alike. */
    private Terms drawTerms(String domainId) {
        long rate = UNIT_RATE << random.nextInt(3);
        LocalTime peakStart = LocalTime.ofInstant(Instant.ofEpochMilli(Scheduler.EPOCH_MS), ZoneId.of(ZONE))
                .plusMinutes(4L * Math.floorMod(domainId.hashCode(), 4));
        Pricing.Builder pricing = Pricing.newBuilder()
                .setTimeZone(ZONE)
                .setSetupFeeMicros(1_000L * random.nextInt(4))
                .setMicrosPerGbpsHour(rate);
        if (!domainId.equals("d1")) {
            pricing.addRates(Rate.newBuilder()
                    .setFrom(peakStart.toString())
                    .setTo(peakStart.plusMinutes(6).toString())
                    .setMicrosPerGbpsHour(5 * rate));
        }
        Terms.Builder terms = Terms.newBuilder().setPricing(pricing);
        for (long noticeS = 0; noticeS <= 600; noticeS += 300) {
            if (random.nextBoolean()) {
                terms.addRefundTiers(
                        RefundTier.newBuilder().setMinNoticeS(noticeS).setRefundPercent(25 * random.nextInt(5)));
            }
        }
        termsByDomain.put(domainId, terms.build());
        return terms.build();
    }

    private void changeTerms(String domainId) {
        scenario.base.changeConfig(domainId, ConfigChange.newBuilder().setSetTerms(drawTerms(domainId)));
    }

    private void replaceReservation() {
        long startS = drawStartS();
        ReservationRequest.Builder request = WriteOffScenario.createReplacement(current.getRequestId())
                .setStartS(startS)
                .setEndS(drawEndS(startS))
                .setMbps(random.nextInt(1, 4))
                .setPath(random.nextBoolean() ? CHAIN_PATH : BYPASS_PATH);
        Reservation quote = scenario.<Reservation>startCall(
                        "d0", (broker, callback) -> broker.quote(CUSTOMER, request.build(), callback))
                .getValue();
        if (!quote.hasRefusal()) {
            Map<String, MoneyModel> quoted = createReplacementModels(quote);
            assertThat(quote.getTotalMicros())
                    .isEqualTo(quoted.values().stream()
                            .mapToLong(MoneyModel::getChargeMicros)
                            .sum());
            assertThat(quote.getReplacedCreditMicros())
                    .isEqualTo(modelsByDomain.keySet().stream()
                            .mapToLong(id -> computeCreditMicros(id, quote.getArrivalMs() / 1000, quoted))
                            .sum());
        }
        runWithFault(() -> scenario.startRequest("r" + changeCount++, request));
    }

    private void reviseFeed() {
        long startS = drawStartS();
        FeedRevision revision = FeedRevision.newBuilder()
                .setStartS(startS)
                .setEndS(drawEndS(startS))
                .setMbps(random.nextInt(1, 4))
                .build();
        // Beside an impaired reservation a revision buys a second one, and the model follows one chain.
        if (current.getDisruptionsCount() == 0) {
            runWithFault(() -> scenario.<GroupStatus>startCall(
                    "d0",
                    (broker, callback) ->
                            broker.reviseFeed(CUSTOMER, "feed", "r" + changeCount++, revision, callback)));
        }
    }

    private void runWithFault(Runnable change) {
        Signal.Type droppedType = drawElement(List.of(
                Signal.Type.TYPE_UNSPECIFIED,
                Signal.Type.HELD,
                Signal.Type.COMMIT,
                Signal.Type.RELEASE,
                Signal.Type.RELEASED));
        dropSignals(droppedType);
        change.run();
        if (random.nextBoolean()) {
            scenario.base.getGroup(drawElement(WriteOffScenario.CHAIN)).electLeader(0);
        }
        scenario.base.runForMs(droppedType == Signal.Type.COMMIT ? 20_000 : 1_000);
    }

    private void declareOutage() {
        long startS = scenario.getNowS() + random.nextInt(-100, 600);
        Outage.Builder outage = Outage.newBuilder()
                .setId("o" + outages.size())
                .setLink(drawElement(List.of("d0-source", "l1", "in")))
                .setStartS(startS)
                .setEndS(startS + random.nextInt(1, 400));
        outages.add(outage);
        scenario.declareOutage(getOwnerId(outage), outage.getId(), outage.getLink(), startS, outage.getEndS());
    }

    private void withdrawOutage() {
        scenario.base.dropSignals("d2", "d3", Signal.Type.NOTED);
        for (Outage.Builder outage : outages) {
            if (!outage.hasWithdrawnAtS()) {
                outage.setWithdrawnAtS(scenario.getNowS());
                scenario.withdrawOutage(getOwnerId(outage), outage.getId());
                return;
            }
        }
    }

    private void endReservation() {
        switch (random.nextInt(3)) {
            case 0 -> {
                Reservation preview = scenario.<Reservation>startCall(
                                "d0",
                                (broker, callback) -> broker.quoteRelease(CUSTOMER, current.getRequestId(), callback))
                        .getValue();
                assertThat(scenario.startRelease(current.getRequestId())
                                .getValue()
                                .getHopsList())
                        .isEqualTo(preview.getHopsList());
            }
            case 1 -> {
                dropSignals(Signal.Type.DISRUPTED);
                declareOutage();
                scenario.startRelease(current.getRequestId());
            }
            default -> {
                dropSignals(random.nextBoolean() ? Signal.Type.DISRUPTED : Signal.Type.TYPE_UNSPECIFIED);
                terminatedTime.add(Range.atLeast(scenario.getNowS()));
                scenario.startTermination(drawElement(current.getHopsList()).getDomain(), current.getRequestId());
                scenario.base.runForMs(3_000);
            }
        }
    }

    private void dropSignals(Signal.Type type) {
        scenario.base
                .federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.signal().getType() == type);
    }

    private void deliverAllSignals() {
        scenario.base.deliverAllSignals();
        scenario.base.runForMs(10_000);
    }

    /** Follows the replacements so far, and leaves most of a second for the calls of one step. */
    private void startNextSecond() {
        scenario.base.runForMs(1_050 - scenario.base.federation.getScheduler().getTimeMs() % 1_000);
        current = scenario.getReservation(current.getRequestId());
        while (!current.getReplacedBy().isEmpty()) {
            Reservation replacement = scenario.getReservation(current.getReplacedBy());
            Map<String, MoneyModel> replacementModels = createReplacementModels(replacement);
            checkCredits(current, replacementModels);
            current = replacement;
            modelsByDomain = replacementModels;
            checkCharges();
        }
    }

    private Map<String, MoneyModel> createModels(Reservation reservation) {
        Map<String, MoneyModel> models = new LinkedHashMap<>();
        String upstreamId = "";
        for (Hop hop : reservation.getHopsList()) {
            Terms terms = termsByDomain.get(hop.getDomain());
            models.put(
                    hop.getDomain(),
                    new MoneyModel(terms, upstreamId, reservation.getStartS(), reservation.getEndS(), (int)
                            reservation.getMbps()));
            upstreamId = hop.getDomain();
        }
        return models;
    }

    private Map<String, MoneyModel> createReplacementModels(Reservation replacement) {
        Map<String, MoneyModel> models = createModels(replacement);
        models.forEach((id, model) -> {
            if (modelsByDomain.containsKey(id)) {
                model.replaceReservation(modelsByDomain.get(id), replacement.getArrivalMs() / 1000, getDisruptedTime());
            }
        });
        return models;
    }

    private void checkCharges() {
        modelsByDomain.forEach((id, model) -> assertThat(scenario.listCharges(id, current.getRequestId()))
                .as("the charge of %s for %s", id, current)
                .extracting(LedgerEntry::getAmountMicros)
                .containsExactly(model.getChargeMicros()));
    }

    private void checkCredits(Reservation released, Map<String, MoneyModel> replacementModels) {
        long downstreamMicros = 0;
        for (Hop hop : released.getHopsList().reversed()) {
            long expectedMicros = computeCreditMicros(hop.getDomain(), released.getReleasedAtS(), replacementModels);
            assertThat(scenario.listCredits(hop.getDomain(), released.getRequestId()))
                    .as("the credit of %s for %s", hop.getDomain(), released)
                    .extracting(credit ->
                            List.of(hop.getCreditMicros(), credit.getAmountMicros(), credit.getDownstreamMicros()))
                    .containsExactly(List.of(expectedMicros, expectedMicros, downstreamMicros));
            downstreamMicros += expectedMicros;
        }
    }

    private long computeCreditMicros(String domainId, long releasedAtS, Map<String, MoneyModel> replacementModels) {
        return modelsByDomain
                .get(domainId)
                .getCreditMicros(releasedAtS, getDisruptedTime(), replacementModels.get(domainId));
    }

    /** Follows from the operators' calls, and not from what the origin has recorded. */
    private RangeSet<Long> getDisruptedTime() {
        RangeSet<Long> time = TreeRangeSet.create(terminatedTime);
        for (Outage.Builder outage : outages) {
            long endS =
                    Math.min(outage.getEndS(), outage.hasWithdrawnAtS() ? outage.getWithdrawnAtS() : Long.MAX_VALUE);
            if (outage.getStartS() < endS
                    && (outage.getLink().equals(current.getSource())
                            || current.getPathList().contains(outage.getLink()))) {
                time.add(Range.closedOpen(outage.getStartS(), endS));
            }
        }
        return time;
    }

    private long drawStartS() {
        return Math.max(scenario.getNowS(), current.getStartS() + random.nextInt(-2, 3) * 150L);
    }

    private long drawEndS(long startS) {
        return Math.max(startS + 400, current.getEndS() + random.nextInt(-2, 3) * 150L);
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static String getOwnerId(Outage.Builder outage) {
        return Map.of("d0-source", "d0", "l1", "d2", "in", "t").get(outage.getLink());
    }
}
