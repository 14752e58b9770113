package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.PriceScope;
import io.bwbroker.proto.Rate;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.RouteOptions;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Terms;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.Conditions;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Scheduler;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an origin keeps across requests. The transit domains a, b and c each lead from d0 to z, and a is the cheapest. */
class RouteMemoryTest {
    private static final List<String> TRANSIT_IDS = List.of("a", "b", "c");
    private static final long MINUTE_MS = 60_000;

    private final FederationSpec spec = new FederationSpec().addDomain("d0", 1).addDomain("z", 1);
    private Scenario scenario;
    private int requestCount;

    RouteMemoryTest() {
        for (String id : TRANSIT_IDS) {
            spec.addDomain(id, 1).addLink(id, id, "d0", id.equals("a") ? 10_000 : 1_000_000);
            spec.addLink(id + "z", id, "z", 1_000_000);
            spec.editTerms(id)
                    .getPricingBuilder()
                    .setSetupFeeMicros(0)
                    .setMicrosPerGbpsHour(1_000_000L * (1 + TRANSIT_IDS.indexOf(id)));
        }
    }

    @Test
    void plainSetupWaitsForNoQuote() {
        startScenario();
        scenario.dropTypes(Signal.Type.QUOTE);

        assertThat(scenario.reserve("cold", createRequest(1)).getValue().getPhase())
                .isEqualTo(Reservation.Phase.CONFIRMED);
    }

    @Test
    void oneSetupTeachesThePricesOfTheUnusedRoutes() {
        startWarm();

        assertThat(IntStream.range(0, 20).mapToObj(_ -> reserveVia(createRequest(1))))
                .containsOnly("a");
    }

    @Test
    void requestWithADelayLimitDoesNotReplaceTheSurveyOfPlainOnes() {
        spec.addLink(createLink("fast", "d0", "c").setDelayUs(1).build(), "c", 1_000_000);
        spec.addLink(createLink("fast-z", "c", "z").setDelayUs(1).build(), "c", 1_000_000);
        startScenario();
        ReservationRequest.Builder limited = createRequest(1);
        limited.getRouteOptionsBuilder().setMaxDelayUs(2);
        assertThat(reserveVia(limited)).isEqualTo("fast");
        reserveVia(createRequest(1));

        assertThat(reserveVia(createRequest(1))).isEqualTo("a");
    }

    @Test
    void backupOfADirectLinkGetsItsOwnSurvey() {
        spec.addLink("direct", "z", "d0", 1_000_000);
        startScenario();
        ReservationRequest.Builder backup = createRequest(1);
        backup.getDiverseFromPathBuilder().addLinks("direct");
        assertThat(reserveVia(createRequest(1))).isEqualTo("direct");
        reserveVia(backup);

        assertThat(countSent(Signal.Type.QUOTE)).isEqualTo(TRANSIT_IDS.size());
        assertThat(reserveVia(backup)).isEqualTo("a");
    }

    @Test
    void feeAndRateDecideByTheSizeOfTheRequest() {
        spec.editTerms("a").getPricingBuilder().setSetupFeeMicros(2_000_000);
        startWarm();

        assertThat(reserveVia(createRequest(1_999))).isEqualTo("b");
        assertThat(reserveVia(createRequest(2_001))).isEqualTo("a");
    }

    @Test
    void ratesOfAnotherTimeOfDayAreKnown() {
        spec.editTerms("c")
                .getPricingBuilder()
                .addRates(Rate.newBuilder().setFrom("02:00").setTo("04:00").setMicrosPerGbpsHour(1));
        startScenario();
        long midnightS = (Scheduler.EPOCH_MS / 1000 / 86_400 + 2) * 86_400;
        quote(createRequest(1).setStartS(midnightS));
        scenario.runUntilSettled();
        long initialCount = countSent(Signal.Type.QUOTE);

        assertThat(quote(createRequest(1).setStartS(midnightS + 9_000)).getPath(0))
                .isEqualTo("c");
        assertThat(quote(createRequest(1).setStartS(midnightS + 18_000)).getPath(0))
                .isEqualTo("a");
        assertThat(countSent(Signal.Type.QUOTE)).isEqualTo(initialCount + 2);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 9_000, 29_000, 50 * MINUTE_MS})
    void changedRateTakesEffectWithinAMinuteWithoutRequests(long idleMs) {
        startWarm();
        scenario.runForMs(idleMs);
        setRate("c", 1);
        scenario.runForMs(MINUTE_MS);
        assertThat(reserveVia(createRequest(1))).isEqualTo("c");

        setRate("c", 9_000_000);
        scenario.runForMs(MINUTE_MS);
        assertThat(reserveVia(createRequest(1))).isEqualTo("a");
    }

    @Test
    void raisedRateIsPaidOnce() {
        startWarm();
        setRate("a", 9_000_000);
        reserveVia(createRequest(1));

        assertThat(reserveVia(createRequest(1))).isEqualTo("b");
    }

    @Test
    void rememberedPriceCausesNoRefusal() {
        startWarm();
        long cheapestMicros = quote(createRequest(1_000)).getTotalMicros();
        setRate("c", 1);

        assertThat(reserveVia(createRequest(1_000).setMaxPriceMicros(cheapestMicros - 1)))
                .isEqualTo("c");
    }

    @Test
    void numberOfQuotesDoesNotGrowWithTheLoadAndEndsWhenIdle() {
        startWarm();
        long initialCount = countSent(Signal.Type.QUOTE);
        scenario.runForMs(MINUTE_MS);
        long idleCount = countSent(Signal.Type.QUOTE) - initialCount;
        assertThat(idleCount).isEqualTo(2L * TRANSIT_IDS.size());

        IntStream.range(0, 600).forEach(_ -> reserveVia(createRequest(1)));
        assertThat(countSent(Signal.Type.QUOTE) - initialCount).isEqualTo(2 * idleCount);

        scenario.runForMs(61 * MINUTE_MS);
        long finalCount = countSent(Signal.Type.QUOTE);
        scenario.runForMs(10 * MINUTE_MS);
        assertThat(countSent(Signal.Type.QUOTE)).isEqualTo(finalCount);
    }

    @Test
    void quoteOfAWarmOriginTakesOneRoundTrip() {
        startWarm();
        long initialCount = countSent(Signal.Type.QUOTE);

        assertThat(quote(createRequest(7_000)).getPath(0)).isEqualTo("a");
        assertThat(countSent(Signal.Type.QUOTE)).isEqualTo(initialCount + 1);
    }

    @Test
    void fullLinkDoesNotHideThePricesBehindIt() {
        startScenario();
        reserveVia(createRequest(20_000));

        assertThat(IntStream.range(0, 10).mapToObj(_ -> reserveVia(createRequest(1))))
                .containsOnly("a");
    }

    @Test
    void cheapLinkThatFillsIsTriedOnceAndStillGetsWhatFits() {
        startWarm();
        assertThat(reserveVia(createRequest(6_000))).isEqualTo("a");
        assertThat(reserveVia(createRequest(6_000))).isEqualTo("b");
        long holdCount = countSent(Signal.Type.HOLD);

        assertThat(reserveVia(createRequest(6_000))).isEqualTo("b");
        assertThat(countSent(Signal.Type.HOLD)).isEqualTo(holdCount + 1);
        assertThat(reserveVia(createRequest(3_000))).isEqualTo("a");
    }

    @Test
    void rememberedFullLinkCausesNoRefusal() {
        startWarm();
        scenario.reserve("first", createRequest(6_000));
        assertThat(reserveVia(createRequest(6_000))).isEqualTo("b");
        scenario.release("first");
        ReservationRequest.Builder request = createRequest(6_000);
        request.getRouteOptionsBuilder()
                .getExcludeDomainsBuilder()
                .addNames("b")
                .addNames("c");

        assertThat(reserveVia(request)).isEqualTo("a");
    }

    @Test
    void cheapDomainThatRefusesIsNotAskedByEverySetup() {
        startWarm();
        changeTerms(
                "a",
                spec.editTerms("a")
                        .clone()
                        .setAdmission(
                                spec.editTerms("a").getAdmission().toBuilder().setMaxRequestMbps(10)));
        assertThat(reserveVia(createRequest(11))).isEqualTo("b");
        long holdCount = countSent(Signal.Type.HOLD);

        assertThat(reserveVia(createRequest(11))).isEqualTo("b");
        assertThat(countSent(Signal.Type.HOLD)).isEqualTo(holdCount + 1);
        assertThat(reserveVia(createRequest(10))).isEqualTo("a");
    }

    @Test
    void silentRivalDoesNotCostAQuote() {
        startScenario();
        scenario.dropSignals(envelope -> envelope.matches("d0", "a", Signal.Type.QUOTE));

        assertThat(quote(createRequest(1_000)).getPath(0)).isEqualTo("b");
    }

    /** The previous release states no list price. */
    @Test
    void pricesAreLearnedFromOffersAlone() {
        startScenario();
        scenario.dropSignals(envelope -> {
            Signal.Builder answer = envelope.signal().toBuilder();
            if (!envelope.to().equals("d0")
                    || answer.getPriceScopesList().stream().noneMatch(PriceScope::hasListPrice)) {
                return false;
            }
            answer.getPriceScopesBuilderList().forEach(PriceScope.Builder::clearListPrice);
            scenario.federation
                    .getNetwork()
                    .deliver(new Envelope(envelope.from(), "d0", answer.build()), scenario.getLeader("d0"));
            return true;
        });
        assertThat(quote(createRequest(1_000)).getPath(0)).isEqualTo("a");
        assertThat(reserveVia(createRequest(3_000))).isEqualTo("a");

        setRate("c", 1);
        assertThat(quote(createRequest(1_000)).getPath(0)).isEqualTo("c");
        assertThat(reserveVia(createRequest(3_000))).isEqualTo("c");
    }

    /** Each of 40 transit domains owns a full link, so one proof takes 40 attempts. A relayed refusal crosses one more domain. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void concurrentRequestsShareTheProofOfTheirRefusal(boolean relayed) {
        List<String> fullIds =
                IntStream.range(0, 40).mapToObj(index -> "t" + index).toList();
        spec.addDomain("y", 1);
        for (String id : fullIds) {
            spec.addDomain(id, 1).addLink(id, id, "d0", 1_000_000);
            String ownerId = relayed ? "behind-" + id : id;
            if (relayed) {
                spec.addDomain(ownerId, 1).addLink(ownerId, ownerId, id, 1_000_000);
            }
            spec.addLink(id + "y", ownerId, "y", 10);
        }
        startScenario();
        List<ClientCall<Reservation>> calls = IntStream.range(0, 100)
                .mapToObj(index -> {
                    scenario.runForMs(1);
                    return scenario.client.reserve(
                            scenario.getLeader("d0"), "r" + index, Scenario.createRequest("d0", "y", 11));
                })
                .toList();
        scenario.runForMs(4_000);

        assertThat(calls)
                .extracting(call -> call.getValue().getRefusal().getReason())
                .containsOnly(Refusal.Reason.CAPACITY);
        assertThat(fullIds.stream()
                        .mapToInt(id -> scenario.listSent("d0", id, Signal.Type.HOLD)
                                        .size()
                                + scenario.listSent("d0", id, Signal.Type.QUOTE).size())
                        .sum())
                .isLessThan(7 * calls.size());

        // The refusals before its arrival prove nothing about a later request.
        scenario.client.changeConfig(
                scenario.getLeader(relayed ? "behind-t7" : "t7"),
                ConfigChange.newBuilder()
                        .setSetCapacity(FederationSpec.createCapacity("t7y", 11))
                        .build());
        scenario.runUntilSettled();
        assertThat(reserveVia(Scenario.createRequest("d0", "y", 11).toBuilder()))
                .isEqualTo("t7");
    }

    /** Sequential quotes would not finish within the 2 s of a search for the optimum. */
    @Test
    void coldOriginFindsTheCheapestOfADistantNetwork() {
        for (int seed = 0; seed < 5; seed++) {
            RoutingModel model = RoutingModel.createRandom(new Random(seed * 7919L), 60, 150, 0, 0);
            scenario = new Scenario(
                    seed, model.spec, BrokerOptions.DEFAULT, Conditions.createFaultless(30_000, 2_000), Set.of());
            ReservationRequest.Builder request = Scenario.createRequest("d0", "d59", RoutingModel.MBPS).toBuilder();
            request.getRouteOptionsBuilder().setOptimize(RouteOptions.Objective.PRICE);

            assertThat(quote(request).getTotalMicros()).isEqualTo(model.computeMinPriceMicros("d0", "d59"));
        }
    }

    private void startScenario() {
        scenario = new Scenario(spec, BrokerOptions.DEFAULT, Set.of());
    }

    private void startWarm() {
        startScenario();
        reserveVia(createRequest(1));
    }

    private void setRate(String domainId, long microsPerGbpsHour) {
        Terms.Builder terms = spec.editTerms(domainId).clone();
        terms.getPricingBuilder().setMicrosPerGbpsHour(microsPerGbpsHour);
        changeTerms(domainId, terms);
    }

    private void changeTerms(String domainId, Terms.Builder terms) {
        scenario.client.changeConfig(
                scenario.getLeader(domainId),
                ConfigChange.newBuilder().setSetTerms(terms).build());
        scenario.runUntilSettled();
    }

    /** Returns the first link of the confirmed path, which has the ID of its transit domain. */
    private String reserveVia(ReservationRequest.Builder request) {
        Reservation confirmed = awaitValue(scenario.reserve("request" + requestCount++, request));
        assertThat(confirmed.getPhase()).isEqualTo(Reservation.Phase.CONFIRMED);
        return confirmed.getPath(0);
    }

    private Reservation quote(ReservationRequest.Builder request) {
        return awaitValue(scenario.client.quote(scenario.getLeader("d0"), request.build()));
    }

    private Reservation awaitValue(ClientCall<Reservation> call) {
        scenario.federation.getScheduler().runUntil(call::isAnswered, 6_000);
        return call.getValue();
    }

    private long countSent(Signal.Type type) {
        return TRANSIT_IDS.stream()
                .mapToLong(id -> scenario.listSent("d0", id, type).size())
                .sum();
    }

    private static Link.Builder createLink(String id, String fromDomain, String toDomain) {
        return Link.newBuilder().setId(id).setA(fromDomain).setB(toDomain);
    }

    private static ReservationRequest.Builder createRequest(long mbps) {
        return Scenario.createRequest("d0", "z", mbps).toBuilder();
    }
}
