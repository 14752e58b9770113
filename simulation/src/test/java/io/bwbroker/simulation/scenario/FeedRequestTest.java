package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What requests and answers take from the feeds that they name. */
class FeedRequestTest {
    private final FeedScenario feeds = new FeedScenario(2, true);

    @Test
    void replacementRequiresAConfirmedDiverseFrom() {
        feeds.reserve("feed", createRequest());
        ReservationRequest.Builder replacement =
                ReservationRequest.newBuilder().setReplaces("feed").setDiverseFrom("other");
        assertThat(RestoreTest.getFailureKind(feeds.scenario.reserve("unknown", replacement)))
                .isEqualTo(Reply.Kind.INVALID);

        feeds.scenario.dropTypes(Signal.Type.COMMITTED);
        feeds.scenario.reserve("other", createRequest());

        assertThat(RestoreTest.getFailureKind(feeds.scenario.reserve("pending", replacement)))
                .isEqualTo(Reply.Kind.UNAVAILABLE);
    }

    @Test
    void extensionThatHasLeftAFixedPathIsRevisedOnItsOwn() {
        reserveOnFixedPath();
        feeds.startOutage("a", START_S + 3_600, START_S + 5_400);
        feeds.scenario.runUntilSettled();
        feeds.extend("extra", "feed");

        feeds.revise(FeedRevision.newBuilder().setMbps(500));

        assertThat(feeds.listLive(false)).extracting(part -> part.getPath(0)).containsExactly("a", "b");
    }

    @Test
    void outageOfAnotherReservationStoresNoRefusalAgain() {
        reserveOnFixedPath();
        feeds.reserve("backup", createRequest().setDiverseFrom("feed"));
        feeds.extend("extra", "feed");
        feeds.cutLink("b");

        feeds.startOutage("a", START_S + 3_600, START_S + 5_400);
        feeds.scenario.runForMs(70_000);

        assertThat(feeds.listEvents(Event.Type.REFUSED)).hasSize(2);
    }

    @Test
    void twoDiverseBackupsProtectAFeedWithoutItsPrimary() {
        FeedScenario wide = new FeedScenario(3, true);
        wide.reserve("feed", createRequest().setPath(createPath("a")));
        wide.reserve("second", createRequest().setDiverseFrom("feed").setPath(createPath("b")));
        wide.reserve("third", createRequest().setDiverseFrom("feed").setPath(createPath("c")));

        wide.terminateReservation("z", "feed");

        assertThat(wide.getHealth()).isEqualTo(Feed.Health.OK);
    }

    @Test
    void backupInheritsNoReservedLabelThatWasReplaced() {
        feeds.reserve("feed", createRequest().putLabels("book.schedule", "season"));
        feeds.revise(FeedRevision.newBuilder()
                .setLabels(FeedRevision.Labels.newBuilder().putValues("match", "m1")));

        assertThat(Requests.getEffective(feeds.reserve("backup", createRequest().setDiverseFrom("feed")))
                        .getLabelsMap())
                .isEqualTo(Map.of("match", "m1"));
    }

    @Test
    void retryOfAGroupOmitsTheFeedsThatHaveOutgrownItsAnswer() {
        ReservationRequest.Builder labelled = createRequest().setMbps(1);
        IntStream.range(0, 16).forEach(index -> labelled.putLabels("%064d".formatted(index), "v".repeat(256)));
        Map<String, FeedRevision> revisions = new LinkedHashMap<>();
        for (int index = 0; index < 7; index++) {
            feeds.reserve("feed" + index, labelled);
            revisions.put(
                    "feed" + index,
                    FeedRevision.newBuilder().setReroutePercent(50).build());
        }
        putGroup("terms", Map.of(), revisions);
        for (String feedId : revisions.keySet()) {
            Map<String, ReservationRequest> backups = new LinkedHashMap<>();
            IntStream.range(0, 256)
                    .forEach(index -> backups.put(
                            feedId + "-" + index,
                            createRequest().setMbps(1).setDiverseFrom(feedId).build()));
            putGroup(feedId, backups, Map.of());
        }

        GroupStatus retry = putGroup("terms", Map.of(), revisions);

        assertThat(retry.getSerializedSize()).isLessThan(8 << 20);
        assertThat(retry.getFeedsList())
                .extracting(feed -> feed.getFeed().getFeedId())
                .containsExactlyElementsOf(revisions.keySet());
    }

    private void reserveOnFixedPath() {
        feeds.reserve("feed", createRequest().setPath(createPath("a")));
    }

    private static Path.Builder createPath(String carrierId) {
        return Path.newBuilder().addLinks(carrierId).addLinks(carrierId + "z");
    }

    private GroupStatus putGroup(
            String groupId, Map<String, ReservationRequest> requests, Map<String, FeedRevision> revisions) {
        return feeds.<GroupStatus>call(
                        "d0",
                        (broker, callback) -> broker.reserveGroup(CUSTOMER, groupId, requests, revisions, callback))
                .getValue();
    }
}
