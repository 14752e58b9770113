package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.DiskSpace;
import io.bwbroker.core.api.Reply;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A domain whose disks are nearly full sheds new work, refuses nothing for that reason, and resumes by itself. */
class FullDiskTest {
    /** Longer than every deadline, and than the age at which a request takes a new arrival time. */
    private static final long LONG_WAIT_MS = 600_000;

    private Scenario scenario = Scenario.startChain();

    @Test
    void originShedsRequestsButNotReleasesReadsOrQuotes() {
        scenario.reserve("old", 1);
        setDiskSpace("d0", DiskSpace.CRITICAL);

        assertShed(scenario.reserve("new", 1));
        assertShed(reserveGroup());
        ClientCall<Reservation> read = scenario.client.getReservation(scenario.getLeader("d0"), "old");
        ClientCall<Reservation> quote = scenario.client.quote(scenario.getLeader("d0"), createRequest(1));
        scenario.runUntilSettled();
        assertThat(List.of(read.getValue().getPhase(), quote.getValue().getPhase()))
                .containsOnly(Phase.CONFIRMED);
        assertThat(scenario.release("old").getValue().getPhase()).isEqualTo(Phase.RELEASED);
        assertThat(getDecisionCount("d0")).isEqualTo(1);

        setDiskSpace("d0", DiskSpace.SUFFICIENT);
        assertThat(scenario.reserve("new", 1).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"d1", "d2"})
    void requestWaitsWithoutHoldsOrRecordsForItsOnlyPath(String fullId) {
        setDiskSpace(fullId, DiskSpace.LOW);
        scenario.reserve("waiting", 1);
        scenario.runForMs(LONG_WAIT_MS);

        assertThat(getPhase("waiting")).isEqualTo(Phase.UNDECIDED);
        assertThat(scenario.getModel("d0").listHolds()).isEmpty();
        assertThat(getDecisionCount(fullId)).isZero();
        // One hold for each arrival time.
        assertThat(getDecisionCount("d0")).isLessThanOrEqualTo(3);

        setDiskSpace(fullId, DiskSpace.SUFFICIENT);
        scenario.runForMs(2_000);
        assertThat(getPhase("waiting")).isEqualTo(Phase.CONFIRMED);
        scenario.finishAndExpect("waiting", Phase.CONFIRMED);
    }

    @Test
    void requestTakesALongerRouteAndWaitsOnceThatIsSoldOut() {
        FederationSpec spec = Scenario.createChain()
                .addDomain("x", 1)
                .addDomain("y", 1)
                .addLink("d0-x", "d0", "x", 100)
                .addLink("x-y", "x", "y", 100)
                .addLink("y-d2", "y", "d2", 100);
        scenario = new Scenario(spec, BrokerOptions.DEFAULT, Set.of());
        setDiskSpace("d1", DiskSpace.LOW);

        assertThat(scenario.reserve("around", 100).getValue().getPathList()).containsExactly("d0-x", "x-y", "y-d2");
        scenario.reserve("waiting", 100);
        scenario.runForMs(LONG_WAIT_MS);
        assertThat(getPhase("waiting")).isEqualTo(Phase.UNDECIDED);

        setDiskSpace("d1", DiskSpace.SUFFICIENT);
        scenario.finishAndExpect("waiting", Phase.CONFIRMED);
    }

    @Test
    void groupWaits() {
        setDiskSpace("d1", DiskSpace.LOW);
        reserveGroup();
        scenario.runForMs(LONG_WAIT_MS);
        assertThat(getPhase("local")).isEqualTo(Phase.UNDECIDED);

        setDiskSpace("d1", DiskSpace.SUFFICIENT);
        scenario.finishAndExpect("remote", Phase.CONFIRMED);
    }

    @Test
    void releasePassesWaitingRequestsOfWhichTheExcessIsShed() {
        scenario.reserve("old", 1);
        setDiskSpace("d1", DiskSpace.CRITICAL);
        List<ClientCall<Reservation>> calls = IntStream.range(0, 700)
                .mapToObj(index -> scenario.client.reserve(scenario.getLeader("d0"), "r" + index, createRequest(1)))
                .toList();
        scenario.runForMs(1_000);

        assertShed(calls.getLast());
        assertShed(scenario.reserve("later", 1));
        assertThat(scenario.release("old").getValue().getPhase()).isEqualTo(Phase.RELEASED);
        assertThat(scenario.getLeader("d2").getBroker().getLocalView().getLiveReservationCount())
                .isZero();

        setDiskSpace("d1", DiskSpace.SUFFICIENT);
        scenario.runForMs(5_000);
        assertThat(scenario.reserve("later", 1).getValue().getPhase()).isEqualTo(Phase.CONFIRMED);
        scenario.finishAndExpect("r0", Phase.CONFIRMED);
    }

    @Test
    void replacementPassesUntilHalfOfTheReserveIsUsed() {
        scenario.reserve("old", 1);
        setDiskSpace("d1", DiskSpace.LOW);
        scenario.reserve(
                "second", ReservationRequest.newBuilder().setReplaces("old").setMbps(2));
        setDiskSpace("d1", DiskSpace.CRITICAL);
        scenario.reserve(
                "third", ReservationRequest.newBuilder().setReplaces("second").setMbps(3));
        scenario.runForMs(20_000);

        assertThat(List.of(getPhase("second"), getPhase("third"))).containsExactly(Phase.CONFIRMED, Phase.UNDECIDED);
        setDiskSpace("d1", DiskSpace.SUFFICIENT);
        scenario.finishAndExpect("third", Phase.CONFIRMED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void releaseEndsAWaitingChange(boolean releasesFeed) {
        scenario.reserve("feed", 1);
        setDiskSpace("d1", DiskSpace.CRITICAL);
        scenario.client.reviseFeed(
                scenario.getLeader("d0"),
                "feed",
                "longer",
                FeedRevision.newBuilder().setExtendS(600).build());
        scenario.runForMs(10_000);

        ClientCall<?> release =
                releasesFeed ? scenario.client.releaseFeed(scenario.getLeader("d0"), "feed") : scenario.release("feed");
        scenario.runUntilSettled();

        assertThat(release.getReply()).isInstanceOf(Reply.Success.class);
        setDiskSpace("d1", DiskSpace.SUFFICIENT);
        scenario.finishAndExpect("feed", Phase.RELEASED);
    }

    @Test
    void witnessStoresNoDepositsAndIsReplaced() {
        WitnessScenario hub = new WitnessScenario(4);
        String fullId = hub.listWitnesses().getFirst();
        int chunkCount = hub.listStoredChunks(fullId).size();
        hub.base.federation.getDomain(fullId).setDiskSpace(DiskSpace.LOW);

        hub.reserveLocally("first");
        hub.base.runForMs(LONG_WAIT_MS);

        assertThat(hub.listStoredChunks(fullId)).hasSize(chunkCount);
        assertThat(hub.listWitnesses()).hasSize(3).doesNotContain(fullId);
    }

    @Test
    void onlyWitnessCatchesUpOnceItHasSpace() {
        WitnessScenario hub = new WitnessScenario(1);
        int chunkCount = hub.listStoredChunks("n0").size();
        hub.base.federation.getDomain("n0").setDiskSpace(DiskSpace.LOW);
        hub.reserveLocally("first");
        hub.base.runForMs(20_000);
        assertThat(hub.measureSetupMs("second", WitnessScenario.HUB)).isLessThan(100);
        assertThat(hub.base.getWitnesses(WitnessScenario.HUB).hasQuorum()).isFalse();

        hub.base.federation.getDomain("n0").setDiskSpace(DiskSpace.SUFFICIENT);
        hub.base.runForMs(20_000);

        assertThat(hub.listStoredChunks("n0")).hasSizeGreaterThanOrEqualTo(chunkCount + 2);
        assertThat(hub.base.getWitnesses(WitnessScenario.HUB).hasQuorum()).isTrue();
    }

    private ClientCall<?> reserveGroup() {
        ClientCall<?> call = scenario.client.reserveGroup(
                scenario.getLeader("d0"),
                "group",
                new TreeMap<>(Map.of("local", Scenario.createRequest("d0", "d0", 1), "remote", createRequest(1))));
        scenario.runUntilSettled();
        return call;
    }

    private static ReservationRequest createRequest(long mbps) {
        return Scenario.createRequest("d0", "d2", mbps);
    }

    private void setDiskSpace(String domainId, DiskSpace level) {
        scenario.federation.getDomain(domainId).setDiskSpace(level);
    }

    private Phase getPhase(String requestId) {
        return scenario.getModel("d0")
                .findReservation(CheckedClient.getReservationId("d0", requestId))
                .getPhase();
    }

    private long getDecisionCount(String domainId) {
        return scenario.getLeader(domainId)
                .getBroker()
                .getLocalView()
                .getCounts()
                .getDecisionCount();
    }

    private static void assertShed(ClientCall<?> call) {
        assertThat(call.getReply()).isInstanceOfSatisfying(Reply.Failure.class, failure -> {
            assertThat(failure.kind()).isEqualTo(Reply.Kind.OVERLOADED);
            assertThat(failure.detail()).contains("disk space");
        });
    }
}
