package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.Reply;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Termination;
import io.bwbroker.proto.WriteOffResult;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.check.DeadCarrierChecker;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Scheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The origin d0 reaches z through t1 or t2, and t1 stays down. */
class DeadCarrierTest {
    private final Scenario scenario = new Scenario(createSpec(), BrokerOptions.DEFAULT, Set.of());

    @Test
    void replacementAroundItIsConfirmedAndCanBeChanged() {
        scenario.reserve("old", createRequest(1));
        stopTransit();

        ClientCall<Reservation> replacement = scenario.reserve("new", createReplacement("old", 2));

        assertThat(replacement.getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
        assertThat(find("old"))
                .returns(Phase.RELEASING, Reservation::getPhase)
                .returns("new", Reservation::getReplacedBy);
        assertThat(scenario.getModel("z").listAllocations("d0/jelvane/old")).isEmpty();
        assertThat(scenario.reserve("newer", createReplacement("new", 2).setMbps(9_000))
                        .getValue()
                        .getPhase())
                .isEqualTo(Phase.CONFIRMED);
        assertThat(scenario.release("newer").getValue().getPhase()).isEqualTo(Phase.RELEASED);
        scenario.finishAndExpect("old", Phase.RELEASED);
    }

    @Test
    void secondReplacementFreesTheFirstReservationWithoutSupersede() {
        scenario.reserve("old", createRequest(1));
        stopTransit();
        scenario.dropTypes(Signal.Type.SUPERSEDE);
        scenario.reserve("new", createReplacement("old", 2));
        assertThat(scenario.getModel("z").listAllocations("d0/jelvane/old")).hasSize(1);

        scenario.reserve("newer", createReplacement("new", 2));

        assertThat(scenario.getModel("z").listAllocations("d0/jelvane/old")).isEmpty();
        scenario.finishAndExpect("newer", Phase.CONFIRMED);
    }

    /** d2 relays the RELEASE before its record is durable, so d3 credits by its tiers and d2 by the write-off. */
    @Test
    void releaseThatOnlyTheLastDomainHasKeptConvergesAfterTheReturn() {
        Scenario chain = new Scenario(WriteOffScenario.createSpec(), BrokerOptions.DEFAULT, Set.of());
        ReservationRequest.Builder request = Scenario.createRequest("d0", "d3", 3_000).toBuilder()
                .setStartS(Scheduler.EPOCH_MS / 1000 + 3_600)
                .setPath(WriteOffScenario.CHAIN_PATH);
        long chargeMicros = chain.reserve("feed", request).getValue().getHops(3).getChargeMicros();
        chain.blockCommits("d2");
        chain.release("feed");
        IntStream.range(0, 3).forEach(chain.federation.getDomain("d1")::crash);
        chain.crashLeader("d2");
        chain.getGroup("d2").setCommitsBlocked(false);
        DeadCarrierChecker checker = new DeadCarrierChecker(chain.checked, "d1");

        checker.checkProgressAndWriteOff();
        assertThat(chain.getModel("d3").listAdjustedCredits("d0/jelvane/feed"))
                .extracting(LedgerEntry::getAmountMicros)
                .containsExactly(0L);

        checker.checkReturn();
        assertThat(chain.getModel("d3").listAdjustedCredits("d0/jelvane/feed"))
                .extracting(LedgerEntry::getAmountMicros)
                .containsExactly(chargeMicros);
    }

    @Test
    void listingIsAvailableWhileAnInheritedCommitIsStuck() {
        scenario.dropTypes(Signal.Type.COMMITTED);
        scenario.reserve("stuck", createRequest(1));
        stopTransit();
        scenario.crashLeader("d0");

        for (long timeoutMs : List.of(7_000, 100)) {
            ClientCall<Long> listing = scenario.client.callBroker(
                    scenario.getLeader("d0"),
                    "list",
                    (broker, callback) -> broker.awaitReservationListing(CheckedClient.CUSTOMER, callback));
            scenario.runForMs(timeoutMs);
            assertThat(listing.getReply()).isInstanceOf(Reply.Success.class);
        }
    }

    @Test
    void writeOffEndsAnInheritedHoldTowardIt() {
        scenario.dropSignals(envelope -> envelope.matches("t1", "d0", Signal.Type.HELD));
        scenario.reserve("feed", createRequest(1));
        scenario.crashLeader("d0");
        stopTransit();
        scenario.runForMs(60_000);

        assertThat(writeOff("d0").getHoldCount()).isEqualTo(1);

        assertThat(scenario.getModel("d0").listHolds()).isEmpty();
        assertThat(scenario.reserve("feed", createRequest(1)).getValue().getNeverConfirmed())
                .isTrue();
        ClientCall<DomainConfig> removal = scenario.client.changeConfig(
                scenario.getLeader("d0"),
                ConfigChange.newBuilder().setRemoveDescriptor("t1").build());
        scenario.runUntilSettled();
        assertThat(removal.getReply()).isInstanceOf(Reply.Success.class);
    }

    @ParameterizedTest
    @EnumSource(names = {"COMMIT", "COMMITTED"})
    void writtenOffReplacementLeavesTheOldReservationInEveryDomain(Signal.Type lostType) {
        scenario.reserve("old", createRequest(2));
        scenario.dropTypes(lostType);
        ClientCall<Reservation> replacement = scenario.reserve("new", createReplacement("old", 1));
        stopTransit();

        writeOff("d0");
        writeOff("z");

        assertThat(replacement.getValue().getNeverConfirmed()).isTrue();
        assertThat(find("old").getPhase()).isEqualTo(Phase.CONFIRMED);
        for (String domainId : List.of("d0", "t2", "z")) {
            assertThat(scenario.getModel(domainId).listAllocations("d0/jelvane/old"))
                    .hasSize(1);
            assertThat(scenario.getModel(domainId).listAllocations("d0/jelvane/new"))
                    .isEmpty();
        }
    }

    @Test
    void writeOffEndsEveryMemberOfAGroup() {
        scenario.dropSignals(envelope -> envelope.matches("t1", "d0", Signal.Type.COMMITTED));
        ClientCall<GroupStatus> group = scenario.client.reserveGroup(
                scenario.getLeader("d0"),
                "match",
                ImmutableMap.of(
                        "a", createRequest(1).build(), "b", createRequest(2).build()));
        scenario.runUntilSettled();
        stopTransit();
        assertThat(find("b").getPhase()).isEqualTo(Phase.COMMITTING);

        writeOff("d0");

        assertThat(group.getValue().getReservationsList()).allMatch(Reservation::getNeverConfirmed);
        assertThat(find("b").getPhase()).isEqualTo(Phase.RELEASED);
        assertThat(find("b").getHopsList()).allMatch(hop -> hop.getCreditMicros() == hop.getChargeMicros());
    }

    @ParameterizedTest
    @ValueSource(strings = {"d0", "t1", "z"})
    void terminationAndReplacementHaveOneOrder(String domainId) {
        Set<Boolean> winners = new HashSet<>();
        for (int delayMs = 0; delayMs < 30; delayMs++) {
            String oldId = "old" + delayMs;
            String newId = "new" + delayMs;
            scenario.reserve(oldId, createRequest(1).setMbps(1));
            List<ClientCall<Termination>> terminations = new ArrayList<>();
            scenario.federation
                    .getScheduler()
                    .schedule(
                            delayMs * 1_000L,
                            () -> terminations.add(scenario.client.callBroker(
                                    scenario.getLeader(domainId),
                                    "terminate",
                                    (broker, callback) ->
                                            broker.terminate("operator", "d0/jelvane/" + oldId, "unpaid", callback))));
            scenario.runForMs(10);
            ClientCall<Reservation> replacement = scenario.reserve(newId, createReplacement(oldId, 1));
            scenario.runForMs(1_000);

            boolean replaced = replacement.getReply() instanceof Reply.Success<Reservation>(Reservation value)
                    && value.getPhase() == Phase.CONFIRMED;
            assertThat(terminations.getFirst().getReply())
                    .isInstanceOf(replaced ? Reply.Failure.class : Reply.Success.class);
            assertThat(scenario.getModel("d0").listEvents())
                    .filteredOn(event -> event.getRequestId().equals(oldId))
                    .extracting(Event::getType)
                    .containsExactly(Event.Type.CONFIRMED, replaced ? Event.Type.REPLACED : Event.Type.TERMINATED);
            winners.add(replaced);
        }
        assertThat(winners).hasSize(2);
    }

    @Test
    void terminationDoesNotRefuseAnInheritedReplacement() {
        scenario.reserve("old", createRequest(1));
        scenario.dropTypes(Signal.Type.HELD);
        scenario.reserve("new", createReplacement("old", 1));
        scenario.blockCommits("d0");
        scenario.dropTypes();
        scenario.runForMs(500);
        assertThat(scenario.getModel("z").listCharges("d0/jelvane/new")).hasSize(1);
        scenario.dropTypes(Signal.Type.RECOVER);
        scenario.getGroup("d0").electLeader(0);
        scenario.getGroup("d0").setCommitsBlocked(false);
        scenario.runUntilSettled();

        ClientCall<Termination> termination = scenario.client.callBroker(
                scenario.getLeader("d0"),
                "terminate",
                (broker, callback) -> broker.terminate("operator", "d0/jelvane/old", "unpaid", callback));
        scenario.runUntilSettled();

        assertThat(find("new").getPhase()).isEqualTo(Phase.UNDECIDED);
        scenario.finishAndExpect("new", Phase.CONFIRMED);
        assertThat(termination.getReply()).isInstanceOf(Reply.Failure.class);
    }

    @Test
    void stalledReleasesCostAFewSignalsAndFinishWhenItReturns() {
        int feedCount = 600;
        IntStream.range(0, feedCount)
                .forEach(index ->
                        scenario.reserve("feed" + index, createRequest(1).setMbps(1)));
        stopTransit();
        IntStream.range(0, feedCount)
                .forEach(index -> scenario.client.release(scenario.getLeader("d0"), "feed" + index));
        scenario.runForMs(10_000);
        int sentCount = scenario.listSent("d0", "t1", Signal.Type.RELEASE).size();

        scenario.runForMs(10_000);

        assertThat(scenario.listSent("d0", "t1", Signal.Type.RELEASE).size() - sentCount)
                .isBetween(1, 100);
        scenario.finishAndExpect("feed0", Phase.RELEASED);
    }

    private static FederationSpec createSpec() {
        FederationSpec spec = new FederationSpec().addDomain("d0", 3).addDomain("z", 3);
        for (int index = 1; index <= 2; index++) {
            spec.addDomain("t" + index, 3)
                    .addLink("in" + index, "t" + index, "d0", Scenario.CAPACITY_MBPS)
                    .addLink("out" + index, "z", "t" + index, Scenario.CAPACITY_MBPS);
        }
        return spec;
    }

    private static Path.Builder createPath(int transitIndex) {
        return Path.newBuilder().addLinks("in" + transitIndex).addLinks("out" + transitIndex);
    }

    private static ReservationRequest.Builder createRequest(int transitIndex) {
        return Scenario.createRequest("d0", "z", 6_000).toBuilder()
                .setStartS(Scheduler.EPOCH_MS / 1000)
                .setPath(createPath(transitIndex));
    }

    private static ReservationRequest.Builder createReplacement(String oldId, int transitIndex) {
        return ReservationRequest.newBuilder().setReplaces(oldId).setPath(createPath(transitIndex));
    }

    private void stopTransit() {
        IntStream.range(0, 3).forEach(scenario.federation.getDomain("t1")::crash);
        scenario.runForMs(2_000);
    }

    private WriteOffResult writeOff(String domainId) {
        scenario.checked.model().markWrittenOff("t1");
        ClientCall<WriteOffResult> call = scenario.client.callBroker(
                scenario.getLeader(domainId),
                "writeOff",
                (broker, callback) -> broker.writeOff("operator", "t1", "insolvent", callback));
        scenario.federation.getScheduler().runUntil(call::isAnswered, 2_000);
        scenario.runUntilSettled();
        return call.getValue();
    }

    private Reservation find(String requestId) {
        return scenario.getModel("d0").findReservation("d0/jelvane/" + requestId);
    }
}
