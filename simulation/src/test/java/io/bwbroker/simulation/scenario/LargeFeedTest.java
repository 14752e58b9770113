package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Extension;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.AbstractGroup;
import io.bwbroker.simulation.federation.CommittedLog;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Feeds and groups at the documented limits. The simulation fails on any entry or signal that a node could not send. */
class LargeFeedTest {
    private final FeedScenario feeds = new FeedScenario(2, true);
    private final Scenario scenario = feeds.scenario;
    private int idCount;
    private String feedId = "feed";

    @Test
    void groupBooksAReservationAndReleasesAFeedWithManyBackups() {
        feeds.reserve("feed", createRequest());
        addBackups(255).getValue();
        long netMicros = feeds.sumLedgersMicros();

        GroupStatus group = putGroup(
                        Map.of("other", createRequest().build()),
                        Map.of(
                                "feed",
                                FeedRevision.newBuilder().setRelease(true).build()))
                .getValue();

        assertThat(listUnreleasedIds()).containsExactly("other");
        assertThat(group.getCostMicros()).isEqualTo(feeds.sumLedgersMicros() - netMicros);
    }

    @Test
    void simultaneousReadsOfALargeFeedTakeTurnsOrAreShed() {
        feeds.reserve("feed", createRequest());
        addBackups(255).getValue();

        List<ClientCall<FeedStatus>> reads = IntStream.range(0, 100)
                .mapToObj(_ -> scenario.client.<FeedStatus>callBroker(
                        scenario.getLeader("d0"),
                        "read",
                        (broker, callback) -> broker.getFeed(CUSTOMER, "feed", callback)))
                .toList();
        reads.forEach(feeds::awaitReply);

        assertThat(reads.subList(0, 65))
                .allMatch(read -> read.getValue().getReservationsCount() == 256)
                .extracting(ClientCall::getReplyTimeUs)
                .doesNotHaveDuplicates();
        assertThat(reads.subList(65, 100))
                .allMatch(read ->
                        read.getReply() instanceof Reply.Failure<?> failure && failure.kind() == Reply.Kind.OVERLOADED);
    }

    @Test
    void simultaneousReadsOfAGroupWithoutMembersAreShedLikeThoseOfItsFeed() {
        feeds.reserve("feed", createRequest());
        addBackups(255).getValue();
        String groupId = putGroup(
                        Map.of(),
                        Map.of(
                                "feed",
                                FeedRevision.newBuilder().setReroutePercent(200).build()))
                .getValue()
                .getGroupId();

        List<ClientCall<GroupStatus>> reads = IntStream.range(0, 100)
                .mapToObj(_ -> scenario.client.<GroupStatus>callBroker(
                        scenario.getLeader("d0"),
                        "read",
                        (broker, callback) -> broker.getGroup(CUSTOMER, groupId, callback)))
                .toList();
        reads.forEach(feeds::awaitReply);

        assertThat(reads.getFirst().getValue().getFeedsCount()).isOne();
        assertThat(RestoreTest.getFailureKind(reads.getLast())).isEqualTo(Reply.Kind.OVERLOADED);
    }

    /** The known issue stop-5. No entry should exceed one batch. */
    @Test
    void expectedFailureEntryGrowsWithTheGroup() {
        feeds.reserve("feed", createRequest().putAllLabels(createLabels()));
        AbstractGroup.Snapshot start = scenario.getGroup("d0").createSnapshot();

        addBackups(256).getValue();

        assertThat(scenario.getGroup("d0").listEntriesAfter(start))
                .anyMatch(entry -> entry.length > 4 * LeaderLog.MAX_BATCH_BYTES);
    }

    @Test
    void eachPartOfAPrimaryListsHundredsOfBackups() {
        feeds.reserve("feed", createRequest());
        List<String> extensionIds = extendFeed(260);

        List<String> backupIds =
                Lists.transform(addBackups(256).getValue().getReservationsList(), Reservation::getRequestId);

        assertThat(getReservation(extensionIds.getLast()).getBackupsList())
                .containsExactlyInAnyOrderElementsOf(backupIds);
        assertThat(getReservation("feed").getExtensionsList())
                .extracting(Extension::getRequestId)
                .isEqualTo(extensionIds);
    }

    @Test
    void newLeaderFinishesTheReleaseOfALargeFeedWithoutACall() {
        feeds.reserve("feed", createRequest().putAllLabels(createLabels()));
        extendFeed(540);

        scenario.client.releaseFeed(scenario.getLeader("d0"), "feed");
        scenario.federation.getScheduler().runUntil(() -> feeds.listLive(false).size() < 541, 1_000);
        assertThat(feeds.listLive(false)).hasSizeBetween(1, 540);
        scenario.crashLeader("d0");

        scenario.finishAndExpect("feed", Reservation.Phase.RELEASED);
        assertThat(listUnreleasedIds()).isEmpty();
    }

    @Test
    void groupReleasesManyFeedsInPages() {
        Map<String, FeedRevision> revisions = new LinkedHashMap<>();
        for (int index = 0; index < 100; index++) {
            feeds.reserve("feed" + index, createRequest());
            feeds.extend(createId(), "feed" + index);
            feeds.extend(createId(), "feed" + index);
            revisions.put(
                    "feed" + index, FeedRevision.newBuilder().setRelease(true).build());
        }
        long netMicros = feeds.sumLedgersMicros();

        ClientCall<GroupStatus> call = startGroup(Map.of(), revisions);
        scenario.federation.getScheduler().runUntil(() -> countBooked() < 300, 1_000);

        assertThat(countBooked()).isEqualTo(300 - Sweep.PAGE_SIZE);
        assertThat(feeds.awaitReply(call).getValue().getCostMicros()).isEqualTo(feeds.sumLedgersMicros() - netMicros);
        assertThat(listUnreleasedIds()).isEmpty();
    }

    @Test
    void impairedFeedIsReleasedInPagesAtItsEnd() {
        long startS = feeds.getNowS();
        ReservationRequest.Builder request = createRequest().setStartS(startS).setDurationS(60);
        feeds.reserve("feed", request);
        addBackups(255, request).getValue();
        declareAccessOutage("power", startS, startS + 60);

        scenario.federation.getScheduler().runUntil(() -> countBooked() < 256, 90_000);

        assertThat(countBooked()).isEqualTo(256 - Sweep.PAGE_SIZE);
        scenario.crashLeader("d0");
        scenario.finishAndExpect("feed", Reservation.Phase.RELEASED);
        assertThat(scenario.getModel("d0").getReservations().values())
                .hasSize(256)
                .allMatch(Reservations::isSettled);
        assertThat(feeds.getFeed().getState(feeds.getNowS())).isEqualTo("ended");
    }

    @Test
    void outageDoesNotRewriteTheFeedForEachReservation() {
        feeds.reserve("feed", createRequest());
        addBackups(255).getValue();
        CommittedLog log = scenario.federation.getDomain("d0").getCommittedLog();
        long startBytes = log.sumEntryBytes();

        declareAccessOutage("power", FeedScenario.START_S, FeedScenario.START_S + 60);
        scenario.runForMs(5_000);

        assertThat(feeds.listEvents(Event.Type.IMPAIRED)).hasSize(256);
        assertThat(feeds.getFeed().feed().getReportedHealth()).isEqualTo(Feed.Health.IMPAIRED);
        assertThat(log.sumEntryBytes() - startBytes).isLessThan(256 * 2_048);
    }

    @Test
    void membersOfAGroupCountTogetherTowardTheSizeOfAFeed() {
        feeds.reserve("feed", createRequest());
        IntStream.range(0, 3).forEach(_ -> addBackups(256).getValue());

        assertThat(addBackups(256).getReply()).asString().contains("INVALID", "at most 1024");
        assertThat(listUnreleasedIds()).hasSize(769);
        assertThat(addBackups(255).getValue().getReservationsList())
                .hasSize(255)
                .allMatch(Reservations::isBooked);
    }

    @Test
    void listsOfBackupsCountTowardTheSizeOfAGroup() {
        Map<String, FeedRevision> revisions = new LinkedHashMap<>();
        for (String id : List.of("first", "second")) {
            feedId = id;
            feeds.reserve(feedId, createRequest());
            extendFeed(60);
            addBackups(200).getValue();
            revisions.put(
                    feedId, FeedRevision.newBuilder().setReroutePercent(10).build());
        }

        assertThat(putGroup(Map.of(), revisions).getReply())
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.detail()).contains("split the group"));
    }

    private static Map<String, String> createLabels() {
        return IntStream.range(0, 16)
                .boxed()
                .collect(Collectors.toMap(index -> "%064d".formatted(index), _ -> "v".repeat(256)));
    }

    private static ReservationRequest.Builder createRequest() {
        return FeedScenario.createRequest().setMbps(1);
    }

    /** No route avoids the access link of the destination. */
    private void declareAccessOutage(String outageId, long startS, long endS) {
        Outage outage = Outage.newBuilder()
                .setId(outageId)
                .setLink(FederationSpec.getDestination("z"))
                .setStartS(startS)
                .setEndS(endS)
                .build();
        feeds.<Outage>call("z", (broker, callback) -> broker.putOutage("operator", outage, callback))
                .getValue();
    }

    private String createId() {
        return "%0128d".formatted(idCount++);
    }

    private List<String> extendFeed(int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> feeds.extend(createId(), feedId).getRequestId())
                .toList();
    }

    private ClientCall<GroupStatus> addBackups(int count) {
        return addBackups(count, createRequest().setDurationS(30 * 86_400));
    }

    private ClientCall<GroupStatus> addBackups(int count, ReservationRequest.Builder request) {
        ReservationRequest backup = request.setDiverseFrom(feedId).build();
        Map<String, ReservationRequest> requests = new LinkedHashMap<>();
        IntStream.range(0, count).forEach(_ -> requests.put(createId(), backup));
        return putGroup(requests, Map.of());
    }

    private ClientCall<GroupStatus> putGroup(
            Map<String, ReservationRequest> requests, Map<String, FeedRevision> revisions) {
        return feeds.awaitReply(startGroup(requests, revisions));
    }

    private ClientCall<GroupStatus> startGroup(
            Map<String, ReservationRequest> requests, Map<String, FeedRevision> revisions) {
        String groupId = createId();
        return scenario.client.callBroker(
                scenario.getLeader("d0"),
                "group",
                (broker, callback) -> broker.reserveGroup(CUSTOMER, groupId, requests, revisions, callback));
    }

    private Reservation getReservation(String requestId) {
        return feeds.awaitReply(scenario.client.getReservation(scenario.getLeader("d0"), requestId))
                .getValue();
    }

    private long countBooked() {
        return scenario.getModel("d0").getReservations().values().stream()
                .filter(Reservations::isBooked)
                .count();
    }

    private List<String> listUnreleasedIds() {
        return scenario.getModel("d0").getReservations().values().stream()
                .filter(row -> row.getPhase() != Reservation.Phase.RELEASED)
                .map(Reservation::getRequestId)
                .toList();
    }
}
