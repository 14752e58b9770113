package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.api.DomainView.LinkLoad;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Termination;
import io.bwbroker.proto.WriteOffResult;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Scheduler;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DisruptionTest {
    private static final long EPOCH_S = Scheduler.EPOCH_MS / 1000;

    private final FederationSpec spec = Scenario.createChain();
    private Scenario scenario;

    @Test
    void runningFeedIsReroutedAtNoExtraCostWhateverTheTiers() {
        spec.addLink("spare", "d1", "d2", Scenario.CAPACITY_MBPS);
        keepEverything();
        Reservation old =
                book(request().setPath(Path.newBuilder().addLinks("l0").addLinks("l1")));
        scenario.runForMs(1_234_000);

        assertThat(putOutage("d2", "l1", 1_300, 7_200))
                .extracting(Allocation::getReservationId)
                .containsExactly("d0/jelvane/old");
        scenario.runForMs(500);

        Reservation rerouted = get(get("old").getReplacedBy());
        assertThat(rerouted.getPathList()).containsExactly("l0", "spare");
        assertThat(List.of(rerouted.getStartS(), rerouted.getEndS()))
                .containsExactly(get("old").getReleasedAtS(), old.getEndS());
        assertThat(sumCredits("old") - rerouted.getTotalMicros()).isBetween(0L, 3L);
        assertThat(listEventTypes())
                .containsExactly(
                        Event.Type.CONFIRMED,
                        Event.Type.IMPAIRED,
                        Event.Type.REPLACED,
                        Event.Type.CONFIRMED,
                        Event.Type.RESTORED);
        finish(Phase.RELEASED);
    }

    @Test
    void outageThatIsWithdrawnDuringTheRerouteIsStillCredited() {
        spec.addLink("spare", "d1", "d2", Scenario.CAPACITY_MBPS);
        keepEverything();
        book(request()
                .setStartS(EPOCH_S + 600)
                .setPath(Path.newBuilder().addLinks("l0").addLinks("l1")));
        scenario.dropTypes(Signal.Type.HOLD);
        putOutage("d2", "l1", 1_300, 7_200);
        scenario.runForMs(500);
        this.<Boolean>call("d2", (broker, callback) -> broker.withdrawOutage("operator", "cut", callback));
        scenario.runForMs(500);

        // The next leader makes a new attempt.
        scenario.crashLeader("d0");
        scenario.federation.heal();
        scenario.dropTypes();
        scenario.runForMs(5_000);

        Reservation rerouted = get(get("old").getReplacedBy());
        assertThat(sumCredits("old")).isEqualTo(rerouted.getTotalMicros());
        assertThat(get("old").getDisruptionsList())
                .extracting(Disruption::getEndS)
                .containsExactly(EPOCH_S + 7_200);
        finish(Phase.RELEASED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void costlierRouteNeedsAPriceLimitThatCoversIt(boolean hasHighPriceLimit) {
        spec.addLink("direct", "d0", "d2", Scenario.CAPACITY_MBPS);
        book(hasHighPriceLimit ? request().setMaxPriceMicros(1_000_000_000) : request());

        putOutage("d0", "direct", 0, 7_200);
        scenario.runForMs(1_000);

        assertThat(listEventTypes()).endsWith(hasHighPriceLimit ? Event.Type.RESTORED : Event.Type.REFUSED);
        finish(hasHighPriceLimit ? Phase.RELEASED : Phase.CONFIRMED);
    }

    @Test
    void feedsOfABusyLinkMoveToItsParallelLinkAFewAtATime() {
        int feedCount = 300;
        spec.addLink("spare", "d1", "d2", Scenario.CAPACITY_MBPS);
        spec.addLink("direct", "d0", "d2", Scenario.CAPACITY_MBPS);
        bookFeeds(feedCount);

        scenario.dropTypes(Signal.Type.HELD);
        assertThat(putOutage("d2", "l1", 0, 7_200)).hasSize(feedCount);
        scenario.runForMs(500);
        assertThat(listEventTypes()).filteredOn(Event.Type.IMPAIRED::equals).hasSize(feedCount);
        assertThat(scenario.listSent("d0", "d1", Signal.Type.HOLD).stream()
                        .map(Signal::getAttempt)
                        .distinct())
                .hasSize(feedCount + 64);

        scenario.dropTypes();
        scenario.runForMs(2_000);
        assertThat(listEventTypes()).filteredOn(Event.Type.REPLACED::equals).hasSize(feedCount);
        assertThat(get(get("old").getReplacedBy()).getPathList()).containsExactly("l0", "spare");
        finish(Phase.RELEASED);
    }

    @Test
    void rerouteKeepsThePrimaryDiverseFromItsBackup() {
        spec.addLink("direct", "d0", "d2", Scenario.CAPACITY_MBPS);
        book(request().setMbps(1_000).setMaxPriceMicros(1_000_000_000));
        scenario.reserve("backup", request().setMbps(1_000).setDiverseFrom("old"));

        putOutage("d0", "direct", 0, 7_200);
        scenario.runForMs(1_000);

        assertThat(listEventTypes()).endsWith(Event.Type.IMPAIRED, Event.Type.UNPROTECTED, Event.Type.REFUSED);
        finish(Phase.CONFIRMED);
    }

    @Test
    void feedThatStaysIsCreditedTheOutageUntilItsWithdrawal() {
        keepEverything();
        book(request());
        putOutage("d2", "l1", 600, 3_000);
        scenario.runForMs(1_500_000 - scenario.federation.getScheduler().getTimeMs());
        scenario.dropTypes(Signal.Type.DISRUPTED);
        this.<Boolean>call("d2", (broker, callback) -> broker.withdrawOutage("operator", "cut", callback));
        scenario.crashLeader("d2");
        scenario.crashLeader("d0");
        scenario.dropTypes();
        scenario.federation.heal();
        scenario.runForMs(2_200_000);

        for (String domainId : spec.listDomainIds()) {
            Offer offer = scenario.getModel(domainId)
                    .findAttemptRecord(get("old").getAttempt())
                    .getHold()
                    .getOffer();
            assertThat(scenario.getModel(domainId)
                            .listCredits("d0/jelvane/old")
                            .getFirst()
                            .getAmountMicros())
                    .isEqualTo(offer.getPriceMicros() - offer.getUsageMicros() * 3 / 4);
        }
        finish(Phase.RELEASED);
    }

    @Test
    void holdThatCommitsAfterTheDeclarationIsImpairedToo() {
        start();
        scenario.dropTypes(Signal.Type.HELD);
        scenario.reserve("old", request());
        assertThat(putOutage("d2", "l1", 0, 7_200)).isEmpty();

        finish(Phase.CONFIRMED);
        assertThat(listEventTypes()).contains(Event.Type.IMPAIRED);
        assertThat(scenario.reserve("late", 1).getValue().getRefusal().getLink())
                .isEqualTo("l1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"d0", "d1", "d2"})
    void anyCarrierTerminatesInEveryDomain(String domainId) {
        keepEverything();
        Reservation old = book(request().setStartS(EPOCH_S + 36_000));

        assertThat(terminate(domainId).getValue().getComplete()).isTrue();

        assertThat(sumCredits("old")).isEqualTo(old.getTotalMicros());
        assertThat(get("old").getDisruptionsList())
                .extracting(Disruption::getDomain, Disruption::getReason)
                .containsExactly(tuple(domainId, "unpaid"));
        assertThat(listEventTypes()).containsExactly(Event.Type.CONFIRMED, Event.Type.TERMINATED);
        assertThat(terminate(domainId).getValue().getComplete()).isTrue();
        finish(Phase.RELEASED);
    }

    @Test
    void terminationFreesDownstreamWhileTheOriginIsSilentAndSurvivesAFailover() {
        book(request());
        scenario.dropSignals(envelope -> envelope.to().equals("d0"));

        assertThat(terminate("d1").getValue().getComplete()).isFalse();

        assertThat(scenario.getModel("d2").listAllocations("d0/jelvane/old")).isEmpty();
        scenario.crashLeader("d1");
        finish(Phase.RELEASED);
    }

    @Test
    void writtenOffHoldIsNeverConfirmedWhenTheNeighbourReturns() {
        start();
        scenario.dropTypes(Signal.Type.COMMIT);
        scenario.reserve("old", Scenario.CAPACITY_MBPS);
        assertThat(writeOff("d1", "d0").getReply()).isInstanceOf(Reply.Failure.class);
        disconnect("d1", "d0");

        ClientCall<Reservation> blocked =
                scenario.client.reserve(scenario.getLeader("d1"), "blocked", Scenario.createRequest("d1", "d2", 1));
        scenario.runForMs(4_500);
        assertThat(blocked.getValue().getRefusal())
                .returns("l1", Refusal::getLink)
                .returns("d2", Refusal::getDomain);

        assertThat(writeOff("d1", "d0").getValue().getHoldCount()).isEqualTo(1);
        assertThat(scenario.getModel("d2").listHolds()).isEmpty();
        scenario.dropTypes();
        scenario.federation.heal();
        scenario.runForMs(10_000);
        assertThat(get("old"))
                .returns(Phase.RELEASED, Reservation::getPhase)
                .returns(true, Reservation::getNeverConfirmed);
        assertThat(sumCredits("old")).isEqualTo(get("old").getTotalMicros());
        assertThat(listEventTypes()).containsExactly(Event.Type.TERMINATED);
        assertThat(scenario.getModel("d1").listCharges("d0/jelvane/old")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"d0, d1", "d1, d2"})
    void writeOffOfADownstreamNeighbourReleasesAsFarAsTheBorder(String domainId, String neighbourId) {
        keepEverything();
        Reservation old = book(request().setStartS(EPOCH_S + 36_000));
        scenario.dropSignals(envelope -> envelope.to().equals(neighbourId));
        disconnect(domainId, neighbourId);

        assertThat(writeOff(domainId, neighbourId).getValue().getAllocationCount())
                .isEqualTo(1);
        scenario.runForMs(3_000);

        assertThat(get("old").getPhase()).isEqualTo(Phase.RELEASED);
        assertThat(scenario.getModel(domainId).listCredits("d0/jelvane/old")).hasSize(1);
        assertThat(scenario.getModel(neighbourId).listCredits("d0/jelvane/old")).isEmpty();
        assertThat(sumCredits("old")).isEqualTo(old.getTotalMicros());
    }

    @Test
    void largeWriteOffRunsInBatchesAndCostsLittleAfterwards() {
        int feedCount = 700;
        bookFeeds(feedCount);
        scenario.dropSignals(
                envelope -> envelope.to().equals("d0") || envelope.signal().getType() == Signal.Type.RELEASE);
        disconnect("d1", "d0");

        ClientCall<WriteOffResult> first = writeOff("d1", "d0");
        ClientCall<WriteOffResult> repeated = writeOff("d1", "d0");
        scenario.runForMs(1_000);
        assertThat(first.getValue().getAllocationCount()).isEqualTo(feedCount);
        assertThat(repeated.getValue().getAllocationCount()).isIn(feedCount, 0);
        assertThat(getPeakMbps("d1")).isZero();

        // The next leader repeats the lost signals, although the origin never answers.
        scenario.crashLeader("d1");
        scenario.runForMs(1_000);
        scenario.dropSignals(envelope -> envelope.to().equals("d0"));
        scenario.runForMs(10_000);
        assertThat(getPeakMbps("d2")).isZero();

        scenario.runForMs(300_000);
        int noticeCount = scenario.listSent("d1", "d0", Signal.Type.DISRUPTED).size();
        int releaseCount = scenario.listSent("d1", "d2", Signal.Type.RELEASE).size();
        scenario.runForMs(60_000);
        assertThat(scenario.listSent("d1", "d0", Signal.Type.DISRUPTED).size() - noticeCount)
                .isBetween(1, 512);
        assertThat(scenario.listSent("d1", "d2", Signal.Type.RELEASE).size()).isEqualTo(releaseCount);
    }

    @Test
    void unansweredNoticesDelayNoNewOne() {
        bookFeeds(700);
        scenario.dropTypes(Signal.Type.NOTED);
        putOutage("d2", "d2-destination", 0, 7_200);
        scenario.runForMs(20_000);
        assertThat(listEventTypes().stream().filter(Event.Type.IMPAIRED::equals).count())
                .isEqualTo(700);

        this.<Termination>call(
                "d2", (broker, callback) -> broker.terminate("operator", "d0/jelvane/old", "unpaid", callback));
        scenario.runForMs(100);

        assertThat(listEventTypes().getLast()).isEqualTo(Event.Type.TERMINATED);
        finish(Phase.RELEASED);
    }

    @Test
    void linkAndCarrierAreRemovedOnlyWhenUnused() {
        book(request());
        List<ConfigChange> removals = List.of(
                ConfigChange.newBuilder().setRemoveLink("l1").build(),
                ConfigChange.newBuilder().setRemoveDescriptor("d1").build());
        for (boolean used : List.of(true, false)) {
            for (ConfigChange removal : removals) {
                ClientCall<DomainConfig> call = scenario.client.changeConfig(scenario.getLeader("d2"), removal);
                scenario.runUntilSettled();
                assertThat(call.getReply() instanceof Reply.Failure).isEqualTo(used);
            }
            scenario.release("old");
        }
        scenario.crashLeader("d2");
        scenario.federation.heal();
        scenario.runForMs(1_000);
        assertThat(scenario.getLeader("d2").getBroker().getLocalView().listLinks())
                .extracting(LinkLoad::id)
                .doesNotContain("l1")
                .isNotEmpty();
        scenario.checked.checkReplicasAgree();
    }

    @Test
    void pollWaitsForTheNextEventOfItsOwnFeed() {
        book(request());
        ClientCall<List<Event>> own =
                call("d0", (broker, callback) -> broker.listEvents(CheckedClient.CUSTOMER, 1, 2_000, callback));
        ClientCall<List<Event>> other =
                call("d0", (broker, callback) -> broker.listEvents("jelvan", 0, 2_000, callback));
        assertThat(own.isAnswered()).isFalse();

        scenario.release("old");
        assertThat(own.getValue())
                .extracting(Event::getSeq, Event::getType)
                .containsExactly(tuple(2L, Event.Type.RELEASED));
        scenario.runForMs(2_000);
        assertThat(other.getValue()).isEmpty();
        assertThat(this.<List<Event>>call("d1", (broker, callback) -> broker.listEvents("", 0, 0, callback))
                        .getValue())
                .extracting(
                        Event::getType,
                        event -> event.getAllocation().getIngress(),
                        event -> event.getAllocation().getEgress())
                .containsExactly(tuple(Event.Type.ALLOCATED, "l0", "l1"), tuple(Event.Type.FREED, "l0", "l1"));
    }

    @Test
    void longPollsOfOneFeedAreAnsweredAnIntervalApart() {
        book(request());
        BiConsumer<BrokerService, Consumer<Reply<List<Event>>>> poll =
                (broker, callback) -> broker.listEvents(CheckedClient.CUSTOMER, 0, 2_000, callback);
        assertThat(call("d0", poll).getValue()).hasSize(1);

        ClientCall<List<Event>> second = call("d0", poll);
        assertThat(second.isAnswered()).isFalse();
        scenario.runForMs(250);
        assertThat(second.getValue()).hasSize(1);
    }

    private void keepEverything() {
        spec.listDomainIds().forEach(id -> spec.editTerms(id).addRefundTiers(RefundTier.getDefaultInstance()));
    }

    private void start() {
        scenario = new Scenario(spec, BrokerOptions.DEFAULT, Set.of());
    }

    private Reservation book(ReservationRequest.Builder request) {
        start();
        return scenario.reserve("old", request).getValue();
    }

    private void bookFeeds(int feedCount) {
        ReservationRequest.Builder request =
                request().setMbps(10).setPath(Path.newBuilder().addLinks("l0").addLinks("l1"));
        book(request);
        for (int i = 1; i < feedCount; i++) {
            scenario.reserve("feed" + i, request);
        }
    }

    private static ReservationRequest.Builder request() {
        return Scenario.createRequest("d0", "d2", 6_000).toBuilder().setStartS(EPOCH_S);
    }

    private List<Allocation> putOutage(String domainId, String linkId, long startS, long endS) {
        Outage outage = Outage.newBuilder()
                .setId("cut")
                .setLink(linkId)
                .setStartS(EPOCH_S + startS)
                .setEndS(EPOCH_S + endS)
                .build();
        ClientCall<Outage> call = scenario.client.callBroker(
                scenario.getLeader(domainId),
                "outage",
                (broker, callback) -> broker.putOutage("operator", outage, callback));
        scenario.federation.getScheduler().runUntil(call::isAnswered, 100);
        call.getValue();
        return new History(scenario.getLeader(domainId).getDiskStore())
                        .listLiveHolds(
                                ByteString.EMPTY,
                                outage.getStartS(),
                                hold -> Disruptions.isAffected(hold.getAllocation(), outage),
                                1_000)
                        .rows()
                        .stream()
                        .map(Hold::getAllocation)
                        .toList();
    }

    private ClientCall<Termination> terminate(String domainId) {
        ClientCall<Termination> call = call(
                domainId, (broker, callback) -> broker.terminate("operator", "d0/jelvane/old", "unpaid", callback));
        scenario.runForMs(5_200);
        return call;
    }

    private ClientCall<WriteOffResult> writeOff(String domainId, String neighbourId) {
        scenario.checked.model().markWrittenOff(neighbourId);
        return call(domainId, (broker, callback) -> broker.writeOff("operator", neighbourId, "insolvent", callback));
    }

    private void disconnect(String domainId, String neighbourId) {
        SimulatedNode leader = scenario.getLeader(domainId);
        leader.execute(() -> leader.getBroker().onNeighbourDisconnected(neighbourId));
        // A write-off needs this long an absence.
        scenario.runForMs(2_000);
    }

    private <T> ClientCall<T> call(String domainId, BiConsumer<BrokerService, Consumer<Reply<T>>> invocation) {
        ClientCall<T> call = scenario.client.callBroker(scenario.getLeader(domainId), "call", invocation);
        scenario.runUntilSettled();
        return call;
    }

    private void finish(Phase expectedPhase) {
        scenario.finishAndExpect("old", expectedPhase);
        scenario.checked.checkDisruptions();
    }

    private Reservation get(String requestId) {
        return scenario.getModel("d0").findReservation("d0/jelvane/" + requestId);
    }

    private long getPeakMbps(String domainId) {
        return scenario.getLeader(domainId).getBroker().getLocalView().listLinks().stream()
                .mapToLong(LinkLoad::peakTotalMbps)
                .max()
                .orElseThrow();
    }

    private long sumCredits(String requestId) {
        return get(requestId).getHopsList().stream()
                .mapToLong(Hop::getCreditMicros)
                .sum();
    }

    private List<Event.Type> listEventTypes() {
        return scenario.getModel("d0").listEvents().stream()
                .filter(event -> !event.hasAllocation())
                .map(Event::getType)
                .toList();
    }
}
