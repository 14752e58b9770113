package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static io.bwbroker.simulation.scenario.DepositScenario.createRequest;
import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRecord;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Termination;
import io.bwbroker.proto.WriteOffResult;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Notices and releases that reach a feed before the migration has repaired it. A restore of the earlier backup must repair it again. */
class FeedMigrationTest {
    private final DepositScenario deposits = new DepositScenario();
    private final RollbackScenario scenario = deposits.scenario;
    private final Reservation extension;
    private final Snapshot backup;
    private final List<byte[]> unrepairedEntries;

    /** Stops the origin with a feed that lacks its extra time, as after the migration of adc90eb. */
    FeedMigrationTest() {
        deposits.reserve("feed", createRequest("z", 1_000));
        deposits.reserve(
                "extension",
                ReservationRequest.newBuilder().setExtendedRequestId("feed").setDurationS(600));
        backup = scenario.createSnapshot("d0");
        extension = readReservation("extension");
        Feed.Builder row = scenario
                .federation
                .getDomain("d0")
                .getLeader()
                .getDiskStore()
                .get(StoreKeys.createFeedKey(CUSTOMER, "feed"), Feed.parser())
                .toBuilder();
        row.getIntentBuilder().setEndS(extension.getStartS());
        unrepairedEntries = List.of(
                DomainState.serializeEntry(LogRecord.newBuilder().setFeedsReplayed(false)),
                DomainState.serializeEntry(LogRecord.newBuilder()
                        .setFeed(FeedRecord.newBuilder().setFeed(row))
                        .addRelatedReservations(extension.toBuilder().setMigrated(true))
                        .setSkipsDeposit(true)));
        scenario.rollBack("d0", backup);
        scenario.getGroup("d0").appendEntries(unrepairedEntries);
    }

    @Test
    void outageDepositsNoUnrepairedIntent() {
        declareOutage();

        assertRestoreKeepsExtraTime();
    }

    @Test
    void terminationDepositsNoUnrepairedIntent() {
        deposits.<Termination>callBroker(
                "z",
                (broker, callback) -> broker.terminate("operator", "d0/" + CUSTOMER + "/feed", "unpaid", callback));

        assertRestoreKeepsExtraTime();
    }

    @Test
    void releaseWaitsForTheRepair() {
        scenario.start("d0");
        scenario.runForMs(5);

        ClientCall<Reservation> release =
                deposits.callBroker("d0", (broker, callback) -> broker.release(CUSTOMER, "feed", callback));

        assertThat(release.getReply()).isInstanceOfSatisfying(Reply.Failure.class, failure -> {
            assertThat(failure.kind()).isEqualTo(Reply.Kind.UNAVAILABLE);
            assertThat(failure.detail()).contains("after an upgrade");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void writeOffDuringTheMigrationEndsTheOriginsHold(int migrationTimeMs) {
        scenario.start("d0");
        scenario.runForMs(5_000);
        scenario.dropSignals("a", "d0", Signal.Type.HELD);
        scenario.checker.reserve("d0", "stalled", createRequest("a", 1_000).build());
        Snapshot undecided = scenario.createSnapshot("d0");
        scenario.stop("a");
        scenario.rollBack("d0", undecided);
        scenario.getGroup("d0").appendEntries(unrepairedEntries);
        scenario.start("d0");
        scenario.runForMs(migrationTimeMs);
        scenario.getGroup("d0").setCommitsBlocked(true);
        scenario.runForMs(2_500);
        scenario.checker.<WriteOffResult>callLeader(
                "d0", (node, callback) -> node.getBroker().writeOff("operator", "a", "insolvent", callback));

        scenario.getGroup("d0").setCommitsBlocked(false);
        scenario.runForMs(10_000);

        assertThat(deposits.getHistory("d0").listHolds()).isEmpty();
        assertThat(readReservation("stalled").getNeverConfirmed()).isTrue();
    }

    private void declareOutage() {
        Outage outage = Outage.newBuilder()
                .setId("cut")
                .setLink(extension.getDestination())
                .setStartS(START_S)
                .setEndS(START_S + 60)
                .build();
        deposits.<Outage>callBroker("z", (broker, callback) -> broker.putOutage("operator", outage, callback))
                .getValue();
    }

    private void assertRestoreKeepsExtraTime() {
        startWithSlowMigration();
        assertThat(readReservation("feed").getDisruptionsList()).hasSize(1);
        assertThat(deposits.getFeed("feed").getIntent().getEndS()).isEqualTo(extension.getEndS());

        scenario.restore("d0", backup);
        scenario.getGroup("d0").appendEntries(unrepairedEntries);
        startWithSlowMigration();
        scenario.await(scenario.checker.resume("d0", /* force= */ false)).getValue();

        assertThat(deposits.getFeed("feed").getIntent().getEndS()).isEqualTo(extension.getEndS());
    }

    /** The neighbours' signals then arrive between two pages of the migration. */
    private void startWithSlowMigration() {
        scenario.start("d0");
        for (int round = 0; round < 200 && !scenario.getCounts("d0").getFeedsReplayed(); round++) {
            scenario.getGroup("d0").setCommitsBlocked(true);
            scenario.runForMs(200);
            scenario.getGroup("d0").setCommitsBlocked(false);
            scenario.runForMs(1);
        }
        scenario.runForMs(10_000);
    }

    private Reservation readReservation(String requestId) {
        return deposits.getHistory("d0")
                .view()
                .get(StoreKeys.createReservationKey(CUSTOMER, requestId), Reservation.parser());
    }
}
