package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.bwbroker.core.model.tariff.RefundTerms;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.check.CheckedClient;
import io.bwbroker.simulation.check.ClientCall;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An expected path and its refund terms bind one purchase, and no later one. */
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

    @ParameterizedTest
    @ValueSource(strings = {"d0", "a", "z"})
    void changedRefundTermsAreRefused(String domainId) {
        bookThrough("a");
        FeedRevision.Builder upgrade = FeedRevision.newBuilder().setMbps(2_000).addExpectedPaths(createPath("a"));
        long staleDigest = quoteTermsDigest(upgrade);
        setRefundPercent(domainId, 10);

        GroupStatus revision = feed.tryRevision(upgrade.clone().addExpectedTermsDigests(staleDigest));
        GroupStatus group = reserveGroup(
                        "other",
                        createRequest().setExpectedPath(createPath("a")).setExpectedTermsDigest(staleDigest))
                .getValue();

        assertThat(List.of(revision, group))
                .extracting(result -> result.getReservations(0).getRefusal())
                .extracting(Refusal::getReason, Refusal::getRule)
                .containsOnly(tuple(Refusal.Reason.PRICE, "expected_terms"));
        feed.revise(upgrade.addExpectedTermsDigests(quoteTermsDigest(upgrade)));
        setRefundPercent(domainId, 20);
        feed.revise(FeedRevision.newBuilder().setMbps(3_000));
    }

    @Test
    void newLeaderRefusesChangedRefundTerms() {
        bookThrough("a");
        FeedRevision.Builder upgrade = FeedRevision.newBuilder().setMbps(2_000).addExpectedPaths(createPath("a"));
        FeedRevision stale =
                upgrade.addExpectedTermsDigests(quoteTermsDigest(upgrade)).build();
        setRefundPercent("z", 10);

        feed.scenario.dropTypes(Signal.Type.HELD);
        var _ = feed.startRevision("stale", stale);
        feed.scenario.runForMs(300);
        feed.scenario.crashLeader("d0");
        feed.scenario.dropTypes();
        feed.scenario.federation.heal();
        feed.scenario.runForMs(3_000);

        GroupStatus result = feed.awaitReply(feed.startRevision("stale", stale)).getValue();
        assertThat(result.getReservations(0).getRefusal().getRule()).isEqualTo("expected_terms");
    }

    @Test
    void expectedTermsNeedTheirPaths() {
        bookThrough("a");

        var revision = feed.startRevision(
                "r",
                FeedRevision.newBuilder()
                        .setMbps(2_000)
                        .addExpectedTermsDigests(1)
                        .build());

        assertThat(feed.awaitReply(revision).getReply().toString()).contains("one element for each of expected_paths");
        assertThat(reserveGroup("other", createRequest().setExpectedTermsDigest(1))
                        .getReply()
                        .toString())
                .contains("needs expected_path");
    }

    private long quoteTermsDigest(FeedRevision.Builder revision) {
        FeedStatus quote = feed.<FeedStatus>call(
                        "d0",
                        (broker, callback) ->
                                broker.quoteRevision(CheckedClient.CUSTOMER, "feed", revision.build(), callback))
                .getValue();
        return RefundTerms.computeDigest(quote.getReservations(0).getHopsList().stream()
                .map(Hop::getOffer)
                .toList());
    }

    private void setRefundPercent(String domainId, int percent) {
        feed.setTerms(
                domainId,
                FeedScenario.createTerms(1).toBuilder()
                        .addRefundTiers(RefundTier.newBuilder().setRefundPercent(percent))
                        .build());
    }

    private ClientCall<GroupStatus> reserveGroup(String requestId, ReservationRequest.Builder request) {
        return feed.awaitReply(feed.scenario.client.reserveGroup(
                feed.scenario.getLeader("d0"), "group-" + requestId, Map.of(requestId, request.build())));
    }

    private void bookThrough(String transit) {
        GroupStatus group = reserveGroup("feed", createRequest().setExpectedPath(createPath(transit)))
                .getValue();
        assertThat(group.getReservations(0).getPathList()).containsExactly(transit, transit + "z");
    }

    private static Path createPath(String transit) {
        return Path.newBuilder().addLinks(transit).addLinks(transit + "z").build();
    }
}
