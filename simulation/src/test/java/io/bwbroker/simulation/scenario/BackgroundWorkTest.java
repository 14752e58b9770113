package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.NameList;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.RouteOptions;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.AbstractGroup;
import io.bwbroker.simulation.federation.Conditions;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.Federation;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Observer;
import io.bwbroker.simulation.federation.Scheduler;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What an origin spends on the feeds of two failed links from d0 to z. The four other routes are dearer. */
class BackgroundWorkTest {
    private static final long NOW_S = Scheduler.EPOCH_MS / 1000;
    private static final int REFUSED_COUNT = 400;
    private static final int FUTURE_COUNT = 500;

    /** With these, a few notices fill a batch. */
    private static final Map<String, String> LARGE_LABELS =
            IntStream.range(0, 16).boxed().collect(Collectors.toMap(index -> "label" + index, _ -> "x".repeat(256)));

    private final Federation federation = new Federation(0, createSpec(), BrokerOptions.DEFAULT, true);
    private final Scheduler scheduler = federation.getScheduler();
    private final List<Envelope> sentEnvelopes = new ArrayList<>();

    @Test
    void eachPassQuotesOnlySomeOfManyRefusedFeeds() {
        refuseRunningFeeds();
        sentEnvelopes.clear();

        scheduler.runForMs(20_000);

        assertThat(countSignals("d0", Signal.Type.QUOTE)).isBetween(1_000L, 3_000L);
    }

    @Test
    void higherAllowanceNeedsNoTurnInTheRotation() {
        refuseRunningFeeds();
        FeedRevision revision =
                FeedRevision.newBuilder().setReroutePercent(1_000).build();

        callLeader("d0", broker -> broker.reviseFeed(CUSTOMER, "running77", "raise", revision, _ -> {}));
        scheduler.runForMs(3_000);

        assertThat(countEvents(Event.Type.RESTORED)).isOne();
    }

    @Test
    void successfulQuotesSpeedUpTheRotation() {
        refuseRunningFeeds();
        ConfigChange freeTerms = ConfigChange.newBuilder()
                .setSetTerms(FeedScenario.createTerms(0).toBuilder().clearPricing())
                .build();

        callLeader("a", broker -> broker.changeConfig("operator", freeTerms, _ -> {}));
        scheduler.runForMs(7_000);

        assertThat(countEvents(Event.Type.RESTORED)).isEqualTo(REFUSED_COUNT);
    }

    @Test
    void reroutesOfFutureFeedsYieldToWaitingCallsAndThenUseTheCapacity() {
        cutLinksWhileCallsWait();

        scheduler.runForMs(5_000);
        assertThat(countEvents(Event.Type.RESTORED)).isBetween(1L, 150L);

        scheduler.runForMs(16_000);
        assertThat(countEvents(Event.Type.RESTORED)).isEqualTo(FUTURE_COUNT);
    }

    @Test
    void noticesOfFutureFeedsYieldToWaitingCallsAndAreNotRepeated() {
        cutLinksWhileCallsWait();

        scheduler.runForMs(1_500);
        assertThat(countEvents(Event.Type.IMPAIRED)).isBetween(1L, FUTURE_COUNT / 2L);

        scheduler.runForMs(6_000);
        assertThat(countEvents(Event.Type.IMPAIRED)).isEqualTo(FUTURE_COUNT);
        assertThat(countSignals("z", Signal.Type.DISRUPTED)).isEqualTo(FUTURE_COUNT);
    }

    @Test
    void reroutesAvoidTheFailedLinksOfOtherFeeds() {
        cutLinksOfRunningFeeds(/* reroutePercent= */ 1_000);

        assertThat(countEvents(Event.Type.RESTORED)).isEqualTo(40);
        assertThat(countSignals("d0", Signal.Type.HOLD)).isBetween(40L, 61L);
    }

    @Test
    void refusalOfADetourRemainsTheReportedOne() {
        cutLinksOfRunningFeeds(/* reroutePercent= */ 0);

        assertThat(listEvents(Event.Type.REFUSED))
                .hasSize(40)
                .extracting(event -> federation
                        .getDomain("d0")
                        .getLeader()
                        .getDiskStore()
                        .get(StoreKeys.createReservationKey(CUSTOMER, event.getRequestId()), Reservation.parser())
                        .getRefusal()
                        .getReason())
                .containsOnly(Refusal.Reason.PRICE);
    }

    private static FederationSpec createSpec() {
        FederationSpec spec = new FederationSpec()
                .addDomain("d0", 1)
                .addDomain("z", 1)
                .addDomain("busy", 1)
                .addLink("direct", "z", "d0", Scenario.CAPACITY_MBPS)
                .addLink("twin", "z", "d0", Scenario.CAPACITY_MBPS)
                .addLink("side", "busy", "d0", Scenario.CAPACITY_MBPS);
        for (String id : List.of("a", "b", "c", "d")) {
            spec.addDomain(id, 1)
                    .addLink(id, id, "d0", Scenario.CAPACITY_MBPS)
                    .addLink(id + "z", "z", id, Scenario.CAPACITY_MBPS);
        }
        spec.listDomainIds().forEach(id -> spec.editTerms(id).mergeFrom(FeedScenario.createTerms(1)));
        return spec;
    }

    /** The checkers would take minutes for this many feeds. */
    private void startFederation(long replicationRoundUs) {
        federation.start(
                Conditions.createFaultless(1_000, replicationRoundUs), Observer.NONE, AbstractGroup::new, Set.of());
        scheduler.runForMs(3_000);
        federation.getNetwork().setInterceptor(envelope -> !sentEnvelopes.add(envelope));
    }

    private void refuseRunningFeeds() {
        startFederation(/* replicationRoundUs= */ 2_000);
        for (int index = 0; index < REFUSED_COUNT; index++) {
            startBooking("running" + index, createRequest(NOW_S));
        }
        scheduler.runForMs(1_000);
        cutLinks();
        scheduler.runForMs(5_000);
        assertThat(countEvents(Event.Type.REFUSED)).isEqualTo(REFUSED_COUNT);
    }

    /** Half of the feeds are on each link, and they accept only one other route. */
    private void cutLinksOfRunningFeeds(int reroutePercent) {
        startFederation(/* replicationRoundUs= */ 2_000);
        for (int index = 0; index < 40; index++) {
            startBooking(
                    "running" + index,
                    createRequest(NOW_S)
                            .setPath(Path.newBuilder().addLinks(index % 2 == 0 ? "direct" : "twin"))
                            .setRouteOptions(RouteOptions.newBuilder()
                                    .setExcludeDomains(NameList.newBuilder().addAllNames(List.of("b", "c", "d"))))
                            .setReroutePercent(reroutePercent));
        }
        scheduler.runForMs(1_000);
        sentEnvelopes.clear();
        cutLinks();
        scheduler.runForMs(1_000);
    }

    /** The calls go to the carrier "busy", which serves fewer than half of them as they arrive. */
    private void cutLinksWhileCallsWait() {
        startFederation(/* replicationRoundUs= */ 100_000);
        for (int index = 0; index < FUTURE_COUNT; index++) {
            startBooking(
                    "future" + index,
                    createRequest(NOW_S + 7_200).setReroutePercent(1_000).putAllLabels(LARGE_LABELS));
        }
        scheduler.runForMs(10_000);
        federation.getNetwork().setProcessingTimeUs("busy", 20_000);
        for (int index = 0; index < 720; index++) {
            String requestId = "call" + index;
            scheduler.schedule(
                    index * 1_000_000L / 60,
                    () -> startBooking(requestId, Scenario.createRequest("d0", "busy", 1).toBuilder()));
        }
        scheduler.runForMs(6_000);
        cutLinks();
    }

    /** Each has its own duration, so that the refusal of one implies nothing for another. */
    private ReservationRequest.Builder createRequest(long startS) {
        return Scenario.createRequest("d0", "z", 1).toBuilder()
                .setStartS(startS)
                .setDurationS(3_600 + scheduler.getRandom().nextInt(10_000))
                .setPath(Path.newBuilder().addLinks("direct"));
    }

    private void startBooking(String requestId, ReservationRequest.Builder request) {
        callLeader("d0", broker -> broker.reserve(CUSTOMER, requestId, request.build(), _ -> {}));
    }

    private void cutLinks() {
        cutLink("direct");
        cutLink("twin");
    }

    private void cutLink(String linkId) {
        Outage outage = Outage.newBuilder()
                .setId("cut-" + linkId)
                .setLink(linkId)
                .setStartS(NOW_S)
                .setEndS(NOW_S + 86_400)
                .build();
        callLeader("z", broker -> broker.putOutage("operator", outage, _ -> {}));
    }

    private void callLeader(String domainId, Consumer<BrokerService> call) {
        SimulatedNode leader = federation.getDomain(domainId).getLeader();
        leader.execute(() -> call.accept(leader.getBroker()));
    }

    private long countSignals(String senderId, Signal.Type type) {
        return sentEnvelopes.stream()
                .filter(envelope ->
                        envelope.from().equals(senderId) && envelope.signal().getType() == type)
                .count();
    }

    private long countEvents(Event.Type type) {
        return listEvents(type).size();
    }

    private List<Event> listEvents(Event.Type type) {
        return new History(federation.getDomain("d0").getLeader().getDiskStore())
                .listEvents(CUSTOMER, 0, Integer.MAX_VALUE).stream()
                        .filter(event -> event.getType() == type)
                        .toList();
    }
}
