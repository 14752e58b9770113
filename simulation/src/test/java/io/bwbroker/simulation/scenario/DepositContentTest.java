package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.DepositScenario.createRequest;
import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Termination;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the deposits of an origin contain, and their size. */
class DepositContentTest {
    private final DepositScenario deposits = new DepositScenario();
    private final RollbackScenario scenario = deposits.scenario;

    @Test
    void protectedFeedThatIsExtendedAndReleasedDepositsAtMostTwoKilobytes() {
        Map<Long, DepositChunk> chunksById = new HashMap<>();
        scenario.rewriteBorderMessages(
                "d0",
                message -> message.getDepositBatch()
                        .getChunksList()
                        .forEach(chunk -> chunksById.put(chunk.getId(), chunk)));
        String feedId = "round-12-camera-104";

        deposits.reserve(feedId, createRequest("z", 5_000).setProtectable(true).putLabels("match", "match-12-13"))
                .getValue();
        deposits.reviseFeed(feedId, "protect", FeedRevision.newBuilder().setBackup(true))
                .getValue();
        deposits.reviseFeed(feedId, "extra-time", FeedRevision.newBuilder().setExtendS(1_800))
                .getValue();
        deposits.releaseFeed(feedId).getValue();
        scenario.finish();

        assertThat(chunksById.values().stream()
                        .mapToInt(DepositChunk::getSerializedSize)
                        .sum())
                .isBetween(1, 2_048);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void feedKeepsTheFixedPathOfItsTerminatedPrimary(String lateNeighbourId) {
        Snapshot backup = scenario.createSnapshot("d0");
        Path fixedPath = Path.newBuilder().addLinks("b").addLinks("bz").build();
        deposits.reserve("feed", createRequest("z", 1_000).setPath(fixedPath));
        deposits.reserve("spare", createRequest("z", 1_000).setDiverseFrom("feed"));
        String reservationId = CheckedClient.getReservationId("d0", "feed");
        deposits.<Termination>callBroker(
                "b", (broker, callback) -> broker.terminate("operator", reservationId, "unpaid", callback));

        restoreOrigin(backup, lateNeighbourId);

        assertThat(deposits.getFeed("feed").feed().getPrimaryConstraints().getPath())
                .isEqualTo(fixedPath);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void feedListsTheReleasedReservationThatHasCarriedItsExtraTime(String lateNeighbourId) {
        Snapshot backup = scenario.createSnapshot("d0");
        deposits.reserve("feed", createRequest("z", 1_000));
        deposits.reserve(
                "extra",
                ReservationRequest.newBuilder().setExtendedRequestId("feed").setDurationS(900));
        deposits.reviseFeed("feed", "move", FeedRevision.newBuilder().setStartS(START_S + 4_650));
        scenario.runForMs(1_000);
        scenario.await(scenario.checker.release("d0", "feed:move")).getValue();
        FeedState expected = deposits.getFeed("feed");

        restoreOrigin(backup, lateNeighbourId);

        FeedState actual = deposits.getFeed("feed");
        assertThat(actual.feed().getRequestIdsList())
                .containsExactlyInAnyOrderElementsOf(expected.feed().getRequestIdsList())
                .contains("feed:move");
        assertThat(actual.getNetMicros()).isEqualTo(expected.getNetMicros());
    }

    private void restoreOrigin(Snapshot backup, String lateNeighbourId) {
        scenario.runForMs(2_000);
        scenario.restore("d0", backup);
        scenario.stop(lateNeighbourId);
        scenario.start("d0");
        scenario.runForMs(2_000);
        scenario.start(lateNeighbourId);
        scenario.runForMs(10_000);
        scenario.await(scenario.checker.resume("d0", false)).getValue();
    }
}
