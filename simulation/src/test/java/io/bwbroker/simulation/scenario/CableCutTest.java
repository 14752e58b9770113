package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.BrokerService;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.AbstractGroup;
import io.bwbroker.simulation.federation.Conditions;
import io.bwbroker.simulation.federation.Federation;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Observer;
import io.bwbroker.simulation.federation.Scheduler;
import io.bwbroker.simulation.federation.SimulatedDomain;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of the reroutes when six links from d0 to z fail together. The only other route leads through the carrier "bypass". */
class CableCutTest {
    private static final long NOW_S = Scheduler.EPOCH_MS / 1000;
    private static final int LINK_COUNT = 6;
    private static final int FUTURE_COUNT = 1_800;
    private static final int RUNNING_COUNT = 12;

    private final Federation federation = new Federation(0, createSpec(), BrokerOptions.DEFAULT, true);
    private final Scheduler scheduler = federation.getScheduler();

    /** A hop takes 40 ms, so the reroutes take several seconds. The checkers would take minutes for this many. */
    @BeforeEach
    void bookFeeds() {
        federation.start(Conditions.createFaultless(40_000, 2_000), Observer.NONE, AbstractGroup::new, Set.of());
        // The order of booking is the reverse of that of the starts, and the last link has the earliest future feeds.
        for (int index = FUTURE_COUNT - 1; index >= 0; index--) {
            int rank = index * LINK_COUNT / FUTURE_COUNT;
            startBooking("future" + index, NOW_S + 3_600L * (2 + rank), LINK_COUNT - 1 - rank);
        }
        for (int index = 0; index < RUNNING_COUNT; index++) {
            startBooking("running" + index, NOW_S, index % LINK_COUNT);
        }
        scheduler.runForMs(5_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "d0", "z"})
    void runningFeedsGoFirstAndTheOthersFollowByTheirStart(String failingDomainId) {
        if (!failingDomainId.isEmpty()) {
            Signal.Type lostType = failingDomainId.equals("z") ? Signal.Type.DISRUPTED : Signal.Type.HOLD;
            federation.getNetwork().setInterceptor(envelope -> envelope.signal().getType() == lostType);
        }

        IntStream.range(0, LINK_COUNT).forEach(this::declareOutage);
        if (!failingDomainId.isEmpty()) {
            scheduler.runForMs(200);
            federation.getNetwork().setInterceptor(_ -> false);
            SimulatedDomain domain = federation.getDomain(failingDomainId);
            domain.crash(domain.getLeader().getIndex());
            ((AbstractGroup) domain.getGroup()).electLeader(0);
        }

        List<String> restoredIds = awaitRestorations(FUTURE_COUNT + RUNNING_COUNT);
        // The first page of each outage does not wait for the others, and fills the origin's window.
        assertThat(restoredIds.subList(0, 200))
                .filteredOn(id -> id.startsWith("running"))
                .hasSize(RUNNING_COUNT);
        List<Integer> futureIndexes = restoredIds.stream()
                .filter(id -> id.startsWith("future"))
                .map(id -> Integer.parseInt(id.substring("future".length())))
                .toList();
        assertThat(futureIndexes.subList(200, FUTURE_COUNT / 2)).allMatch(index -> index < 3 * FUTURE_COUNT / 4);
    }

    @Test
    void runningFeedWhoseRerouteHasFailedDoesNotWaitForTheFutureOnes() {
        Outage bypassOutage =
                createOutage("out").toBuilder().setEndS(NOW_S + 3_600).build();
        putOutage(bypassOutage);
        scheduler.runForMs(100);
        IntStream.range(0, LINK_COUNT).forEach(this::declareOutage);
        scheduler.runForMs(3_000);
        assertThat(listRestoredIds()).isNotEmpty().noneMatch(id -> id.startsWith("running"));

        callLeader("z", broker -> broker.withdrawOutage("operator", bypassOutage.getId(), _ -> {}));

        assertThat(awaitRestorations(FUTURE_COUNT + RUNNING_COUNT).subList(0, 3 * FUTURE_COUNT / 4))
                .filteredOn(id -> id.startsWith("running"))
                .hasSize(RUNNING_COUNT);
    }

    @Test
    void noticesOfFutureFeedsWaitForTheRunningOnesUnlessThoseStall() {
        federation.getNetwork().setInterceptor(envelope -> envelope.signal().getType() == Signal.Type.HOLD);

        IntStream.range(0, LINK_COUNT).forEach(this::declareOutage);

        scheduler.runForMs(1_500);
        assertThat(listEventIds(Event.Type.IMPAIRED)).hasSize(RUNNING_COUNT + LINK_COUNT * Sweep.PAGE_SIZE);
        scheduler.runForMs(2_000);
        assertThat(listEventIds(Event.Type.IMPAIRED)).hasSize(RUNNING_COUNT + FUTURE_COUNT);
    }

    private static FederationSpec createSpec() {
        FederationSpec spec = new FederationSpec()
                .addDomain("d0", 3)
                .addDomain("z", 3)
                .addDomain("bypass", 1)
                .addLink("in", "bypass", "d0", Scenario.CAPACITY_MBPS)
                .addLink("out", "z", "bypass", Scenario.CAPACITY_MBPS);
        IntStream.range(0, LINK_COUNT).forEach(index -> spec.addLink("l" + index, "z", "d0", Scenario.CAPACITY_MBPS));
        return spec;
    }

    private void startBooking(String requestId, long startS, int linkIndex) {
        ReservationRequest request = Scenario.createRequest("d0", "z", 1).toBuilder()
                .setStartS(startS)
                .setPath(Path.newBuilder().addLinks("l" + linkIndex))
                .setReroutePercent(1_000)
                .build();
        callLeader("d0", broker -> broker.reserve(CUSTOMER, requestId, request, _ -> {}));
    }

    private void callLeader(String domainId, Consumer<BrokerService> call) {
        SimulatedNode leader = federation.getDomain(domainId).getLeader();
        leader.execute(() -> call.accept(leader.getBroker()));
    }

    private static Outage createOutage(String linkId) {
        return Outage.newBuilder()
                .setId("cut-" + linkId)
                .setLink(linkId)
                .setStartS(NOW_S)
                .setEndS(NOW_S + 86_400)
                .build();
    }

    private void declareOutage(int linkIndex) {
        putOutage(createOutage("l" + linkIndex));
    }

    private void putOutage(Outage outage) {
        callLeader("z", broker -> broker.putOutage("operator", outage, _ -> {}));
    }

    private List<String> awaitRestorations(int expectedCount) {
        for (int second = 0; second < 120 && listRestoredIds().size() < expectedCount; second++) {
            scheduler.runForMs(1_000);
        }
        assertThat(listRestoredIds()).hasSize(expectedCount);
        return listRestoredIds();
    }

    private List<String> listRestoredIds() {
        return listEventIds(Event.Type.RESTORED);
    }

    private List<String> listEventIds(Event.Type type) {
        return new History(federation.getDomain("d0").getLeader().getDiskStore())
                .listEvents(CUSTOMER, 0, Integer.MAX_VALUE).stream()
                        .filter(event -> event.getType() == type)
                        .map(Event::getRequestId)
                        .toList();
    }
}
