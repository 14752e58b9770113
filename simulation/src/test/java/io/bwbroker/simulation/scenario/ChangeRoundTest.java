package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.Reply;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.SimulatedNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The entries that the origin logs for a change of a protected feed. */
class ChangeRoundTest {
    private static final FeedRevision EXTENSION =
            FeedRevision.newBuilder().setExtendS(1_800).build();

    private final FeedScenario feed = new FeedScenario(2, /* refunds= */ true);
    private final Scenario scenario = feed.scenario;

    @BeforeEach
    void bookProtectedFeed() {
        feed.reserve("feed", FeedScenario.createRequest());
        feed.revise(FeedRevision.newBuilder().setBackup(true));
        scenario.runForMs(1_000);
    }

    @Test
    void extensionLogsTwoHoldsItsDecisionAndItsConfirmation() {
        int initialCount = countOriginEntries();

        assertThat(feed.tryRevision(EXTENSION.toBuilder()).getReservationsCount())
                .isEqualTo(2);

        assertThat(countOriginEntries() - initialCount).isEqualTo(4);
    }

    @Test
    void releaseLogsItsStartAndTheCreditOfEachLeg() {
        int initialCount = countOriginEntries();

        FeedStatus released = feed.<FeedStatus>call(
                        "d0", (broker, callback) -> broker.releaseFeed(CUSTOMER, "feed", callback))
                .getValue();

        assertThat(released.getFeed().getReleased()).isTrue();
        assertThat(countOriginEntries() - initialCount).isEqualTo(2);
    }

    @Test
    void deposedLeaderAnswersNoRepeatedRevision() {
        feed.awaitReply(feed.startRevision("extension", EXTENSION)).getValue();
        SimulatedNode deposed = scenario.getLeader("d0");
        scenario.failOver("d0");

        ClientCall<GroupStatus> repetition = scenario.client.reviseFeed(deposed, "feed", "extension", EXTENSION);
        scenario.runForMs(7_000);

        assertThat(RestoreTest.getFailureKind(repetition)).isEqualTo(Reply.Kind.UNAVAILABLE);
    }

    private int countOriginEntries() {
        return scenario.federation.getDomain("d0").getCommittedLog().getSize();
    }
}
