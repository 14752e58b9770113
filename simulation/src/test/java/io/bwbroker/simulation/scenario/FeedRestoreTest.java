package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import io.bwbroker.simulation.federation.AbstractGroup.Snapshot;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedRestoreTest {
    private final RollbackScenario scenario =
            new RollbackScenario(FederationSpec.createChain(3, 1, 20_000).addLink("direct", "d0", "d2", 20_000));

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void recoveryRebuildsTheFeedAndRetriesBuyNothing(int savedStepCount) {
        List<FeedRevision> revisions = List.of(
                FeedRevision.newBuilder().setBackup(true).setBackupMbps(500).build(),
                FeedRevision.newBuilder().setExtendS(1_800).build(),
                FeedRevision.newBuilder().setMbps(2_000).build(),
                FeedRevision.newBuilder().setExtendS(600).build());
        List<Snapshot> backups = new ArrayList<>(List.of(scenario.createSnapshot("d0")));
        scenario.reserve("feed", 1_000);
        for (int index = 0; index < revisions.size(); index++) {
            backups.add(scenario.createSnapshot("d0"));
            reviseFeed(index, revisions.get(index));
        }
        List<Object> expected = describeFeed();

        scenario.restore("d0", backups.get(savedStepCount));
        scenario.startAndResume("d0");
        scenario.runForMs(1_000);

        assertThat(describeFeed()).isEqualTo(expected);
        for (int index = 0; index < revisions.size(); index++) {
            reviseFeed(index, revisions.get(index));
            assertThat(describeFeed()).isEqualTo(expected);
        }
        scenario.finish();
    }

    private void reviseFeed(int index, FeedRevision revision) {
        assertThat(scenario.await(scenario.checker.<GroupStatus>callLeader(
                                "d0",
                                (node, callback) ->
                                        node.getBroker().reviseFeed(CUSTOMER, "feed", "r" + index, revision, callback)))
                        .getValue()
                        .getFeedsCount())
                .isOne();
    }

    private List<Object> describeFeed() {
        FeedState feed = new FeedState(scenario.await(scenario.checker.<FeedStatus>callLeader(
                        "d0", (node, callback) -> node.getBroker().getFeed(CUSTOMER, "feed", callback)))
                .getValue());
        return List.of(
                feed.getIntent(),
                feed.feed().getReleased(),
                feed.getNetMicros(),
                feed.listBooked().stream().map(Reservation::getRequestId).toList());
    }
}
