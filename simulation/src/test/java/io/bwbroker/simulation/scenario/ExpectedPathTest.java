package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Refusal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An expected path binds one purchase, and no later one. */
class ExpectedPathTest {
    private final FeedScenario feed = new FeedScenario(3, true);

    @Test
    void revisionTakesItsExpectedPath() {
        bookThrough("a");

        for (String transit : List.of("b", "c", "c", "b", "b", "c")) {
            feed.revise(FeedRevision.newBuilder().setBackup(true).addExpectedPaths(createPath(transit)));
            assertThat(feed.listLive(true).getFirst().getPath(0)).isEqualTo(transit);
            feed.revise(FeedRevision.newBuilder().setBackup(false));
        }
    }

    @Test
    void fullPathIsRefusedOnlyWhileItIsExpected() {
        bookThrough("a");
        feed.reserve("filler", createRequest().setPath(createPath("a")).setMbps(Scenario.CAPACITY_MBPS - 1_000));
        FeedRevision.Builder upgrade = FeedRevision.newBuilder().setMbps(2_000);

        GroupStatus refused = feed.tryRevision(upgrade.clone().addExpectedPaths(createPath("a")));
        feed.revise(upgrade);

        assertThat(refused.getReservations(0).getRefusal().getReason()).isEqualTo(Refusal.Reason.CAPACITY);
        assertThat(feed.listLive(false).getFirst().getPath(0)).isNotEqualTo("a");
    }

    @Test
    void rerouteLeavesAnExpectedPath() {
        bookThrough("a");
        feed.revise(FeedRevision.newBuilder().setMbps(2_000).addExpectedPaths(createPath("a")));

        feed.startOutage("a", START_S, START_S + 3_600);
        feed.scenario.runForMs(5_000);

        assertThat(feed.listLive(false).getFirst().getPath(0)).isNotEqualTo("a");
    }

    @Test
    void revisionIsRejectedIfItNeedsAnotherNumberOfPaths() {
        bookThrough("a");

        var call = feed.startRevision(
                "both",
                FeedRevision.newBuilder()
                        .setMbps(2_000)
                        .setBackup(true)
                        .addExpectedPaths(createPath("a"))
                        .build());

        assertThat(feed.awaitReply(call).getReply().toString()).contains("has 1 paths, but the revision now buys 2");
    }

    private void bookThrough(String transit) {
        GroupStatus group = feed.awaitReply(feed.scenario.client.reserveGroup(
                        feed.scenario.getLeader("d0"),
                        "group",
                        Map.of(
                                "feed",
                                createRequest()
                                        .setExpectedPath(createPath(transit))
                                        .build())))
                .getValue();
        assertThat(group.getReservations(0).getPathList()).containsExactly(transit, transit + "z");
    }

    private static Path createPath(String transit) {
        return Path.newBuilder().addLinks(transit).addLinks(transit + "z").build();
    }
}
