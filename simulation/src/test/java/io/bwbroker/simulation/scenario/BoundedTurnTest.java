package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.state.Job;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A large group advances in pages, between which the leader serves other calls, and stays all-or-nothing. */
class BoundedTurnTest {
    /** Two pages in each phase, and a part of a third. */
    private static final int PART_COUNT = 2 * Job.PAGE_SIZE + 1;

    /** A revision of {@link #PART_COUNT} members is answered within about this time. */
    private static final int REVISION_MS = 60;

    private final FeedScenario feeds = new FeedScenario(2, true);
    private final Scenario scenario = feeds.scenario;

    @Test
    void workPerTurnDoesNotGrowWithTheSizeOfAGroup() {
        long smallBookingWork = measureMaxTurnWork(() -> bookFeeds("small", 64));
        long smallRevisionWork = measureMaxTurnWork(() -> reviseFeeds("small", 64));

        assertThat(measureMaxTurnWork(() -> bookFeeds("large", 256))).isEqualTo(smallBookingWork);
        assertThat(measureMaxTurnWork(() -> reviseFeeds("large", 256))).isEqualTo(smallRevisionWork);
    }

    @Test
    void plainSetupsFinishDuringThePlanTheDecisionAndTheConfirmation() {
        feeds.awaitReply(bookFeeds("feed", 256)).getValue();
        int heldCount = countSignalsToOrigin(Signal.Type.HELD);
        int committedCount = countSignalsToOrigin(Signal.Type.COMMITTED);

        ClientCall<GroupStatus> call = reviseFeeds("feed", 256);
        runUntil(reservePlain("planning")::isAnswered);
        assertThat(listMembers()).isEmpty();

        runUntil(() -> countSignalsToOrigin(Signal.Type.HELD) == heldCount + 1 + 256);
        runUntil(reservePlain("deciding")::isAnswered);
        assertThat(listMembers()).hasSize(256).allMatch(member -> member.getPhase() == Reservation.Phase.UNDECIDED);

        runUntil(() -> countSignalsToOrigin(Signal.Type.COMMITTED) == committedCount + 2 + 256);
        runUntil(reservePlain("confirming")::isAnswered);
        assertThat(listMembers()).hasSize(256).allMatch(Reservations::isCommitting);

        assertThat(feeds.awaitReply(call).getValue().getFeedsCount()).isEqualTo(256);
        assertThat(listMembers()).hasSize(256).allMatch(Reservations::isBooked);
    }

    @ParameterizedTest
    @MethodSource("streamDelaysMs")
    void failoverBetweenPagesLeavesAllMembersOrNone(int delayMs) {
        startRevisionAndRun(delayMs);

        scenario.crashLeader("d0");
        scenario.runForMs(1_000);

        assertThat(listMembers().size()).isIn(0, PART_COUNT);
        assertThat(listMembers()).allMatch(Reservations::isBooked);
        feeds.awaitReply(startRevision()).getValue();
        assertThat(listMembers()).hasSize(PART_COUNT);
        assertFeedMatchesLedgers();
    }

    @Test
    void requestIdThatIsUsedDuringThePlanFailsTheGroup() {
        ClientCall<GroupStatus> call = bookFeeds("feed", PART_COUNT);

        ClientCall<Reservation> plain = reservePlain("feed0");

        assertThat(feeds.awaitReply(call).getReply())
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.kind()).isEqualTo(Reply.Kind.PARAMETER_MISMATCH));
        assertThat(scenario.getModel("d0").getReservations().values()).containsExactly(plain.getValue());
    }

    @ParameterizedTest
    @MethodSource("streamDelaysMs")
    void releaseBetweenPagesIsNotOverwritten(int delayMs) {
        long endS = feeds.reserve("feed", FeedScenario.createRequest()).getEndS();
        feeds.extend("extra", "feed");
        Map<String, ReservationRequest> backups = new LinkedHashMap<>();
        IntStream.range(0, PART_COUNT)
                .forEach(index -> backups.put(
                        "backup" + index,
                        createSmallRequest().toBuilder().setDiverseFrom("feed").build()));
        ClientCall<GroupStatus> call = startGroup("backups", backups, Map.of());
        scenario.runForMs(delayMs);

        feeds.awaitReply(scenario.release("extra")).getValue();

        assertThat(feeds.awaitReply(call).getValue().getReservationsList()).allMatch(Reservations::isBooked);
        assertThat(feeds.getFeed().getIntent().getEndS()).isEqualTo(endS);
        assertThat(feeds.getFeed().listBooked()).hasSize(1 + PART_COUNT);
    }

    @ParameterizedTest
    @MethodSource("streamDelaysMs")
    void terminationBetweenPagesLeavesTheFeedConsistent(int delayMs) {
        ClientCall<GroupStatus> call = startRevisionAndRun(delayMs);

        feeds.terminateReservation("d0", "part1");

        feeds.awaitReply(call).getValue();
        scenario.finishAndExpect("part1", Reservation.Phase.RELEASED);
        assertThat(feeds.getFeed().getNetMicros()).isEqualTo(feeds.sumLedgersMicros());
    }

    static IntStream streamDelaysMs() {
        return IntStream.iterate(0, delayMs -> delayMs < REVISION_MS, delayMs -> delayMs + 3);
    }

    private ClientCall<GroupStatus> startRevisionAndRun(int delayMs) {
        feeds.reserve("feed", FeedScenario.createRequest());
        IntStream.range(1, PART_COUNT).forEach(index -> feeds.extend("part" + index, "feed"));
        ClientCall<GroupStatus> call = startRevision();
        scenario.runForMs(delayMs);
        return call;
    }

    private ClientCall<GroupStatus> startRevision() {
        return feeds.startRevision(
                "raise", FeedRevision.newBuilder().setMbps(2_000).build());
    }

    private void assertFeedMatchesLedgers() {
        scenario.finishAndExpect("feed", Reservation.Phase.RELEASED);
        feeds.assertWhole();
        assertThat(feeds.getFeed().getNetMicros()).isEqualTo(feeds.sumLedgersMicros());
    }

    /** Returns the most clock reads of the origin in one event of the simulation, until the call is answered. */
    private long measureMaxTurnWork(Supplier<ClientCall<GroupStatus>> caller) {
        SimulatedNode leader = scenario.getLeader("d0");
        long startCount = leader.getClockReadCount();
        ClientCall<GroupStatus> call = caller.get();
        LongSummaryStatistics turnWork = new LongSummaryStatistics();
        runUntil(() -> {
            turnWork.accept(leader.getClockReadCount() - startCount - turnWork.getSum());
            return call.isAnswered();
        });
        assertThat(call.getValue().getReservationsList()).isNotEmpty().allMatch(Reservations::isBooked);
        scenario.runUntilSettled();
        return turnWork.getMax();
    }

    private ClientCall<GroupStatus> bookFeeds(String prefix, int count) {
        Map<String, ReservationRequest> requests = new LinkedHashMap<>();
        IntStream.range(0, count).forEach(index -> requests.put(prefix + index, createSmallRequest()));
        return startGroup(prefix + "-booking", requests, Map.of());
    }

    private ClientCall<GroupStatus> reviseFeeds(String prefix, int count) {
        Map<String, FeedRevision> revisions = new LinkedHashMap<>();
        IntStream.range(0, count)
                .forEach(index -> revisions.put(
                        prefix + index, FeedRevision.newBuilder().setMbps(2).build()));
        return startGroup(prefix + "-revision", Map.of(), revisions);
    }

    private ClientCall<GroupStatus> startGroup(
            String groupId, Map<String, ReservationRequest> requests, Map<String, FeedRevision> revisions) {
        return scenario.client.callBroker(
                scenario.getLeader("d0"),
                "group",
                (broker, callback) -> broker.reserveGroup(CUSTOMER, groupId, requests, revisions, callback));
    }

    private ClientCall<Reservation> reservePlain(String requestId) {
        return scenario.client.reserve(scenario.getLeader("d0"), requestId, createSmallRequest());
    }

    private static ReservationRequest createSmallRequest() {
        return FeedScenario.createRequest().setMbps(1).build();
    }

    /** Returns the durable members of the revisions. */
    private List<Reservation> listMembers() {
        return scenario.getModel("d0").getReservations().values().stream()
                .filter(row -> row.getRequest().hasReplaces())
                .toList();
    }

    private int countSignalsToOrigin(Signal.Type type) {
        return scenario.listSent("a", "d0", type).size()
                + scenario.listSent("b", "d0", type).size();
    }

    private void runUntil(BooleanSupplier condition) {
        assertThat(scenario.federation.getScheduler().runUntil(condition, 5_000))
                .isTrue();
    }
}
