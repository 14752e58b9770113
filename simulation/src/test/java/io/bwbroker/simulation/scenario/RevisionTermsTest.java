package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.ReservationRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The price limit and the path constraints that the reservations of a revision inherit. */
class RevisionTermsTest {
    private final FeedScenario feeds = new FeedScenario(3, true);

    @Test
    void backupFollowsALimitThatAReplacementHasLowered() {
        feeds.reserve("feed", createRequest().setMaxPriceMicros(200_000));
        feeds.revise(FeedRevision.newBuilder().setBackup(true));
        feeds.reserve(
                "limited", ReservationRequest.newBuilder().setReplaces("feed").setMaxPriceMicros(20_000));

        assertRefusedForPrice(FeedRevision.newBuilder().setBackupMbps(4_000));
    }

    @Test
    void higherLimitOfAnExtensionDoesNotApplyToARevision() {
        feeds.reserve("feed", createRequest().setMaxPriceMicros(20_000));
        reserveExtension(200_000);

        assertRefusedForPrice(FeedRevision.newBuilder().setDurationS(36_000));
    }

    @Test
    void lowerLimitOfARerouteOfAnExtensionDoesNotApplyToARevision() {
        String linkId = feeds.reserve("feed", createRequest()).getPath(0);
        reserveExtension(6_000);
        feeds.cutLink(linkId);
        feeds.scenario.runUntilSettled();

        feeds.revise(FeedRevision.newBuilder().setStartS(START_S + 1_800));
    }

    @Test
    void customerWhoReleasesThePrimaryGivesUpItsFixedPath() {
        feeds.setRateFactor("c", 2);
        feeds.reserve("feed", createRequest().setPath(DepositScenario.createPath("c")));
        feeds.reserve("spare", createRequest().setDiverseFrom("feed").setPath(DepositScenario.createPath("a")));
        feeds.scenario.release("feed");

        feeds.revise(FeedRevision.newBuilder());

        assertThat(Requests.getEffective(feeds.listLive(false).getFirst()).hasPath())
                .isFalse();
    }

    @Test
    void primaryThatIsBoughtAgainKeepsItsConstraints() {
        Path path = Path.newBuilder().addAllLinks(List.of("a", "az")).build();
        Path avoidedPath = Path.newBuilder().addAllLinks(List.of("b", "bz")).build();
        feeds.reserve("feed", createRequest().setPath(path).setDiverseFromPath(avoidedPath));
        feeds.revise(FeedRevision.newBuilder().setBackup(true));
        feeds.terminateReservation("z", "feed");

        feeds.revise(FeedRevision.newBuilder().setMbps(500));

        ReservationRequest terms = Requests.getEffective(feeds.listLive(false).getFirst());
        assertThat(terms.getPath()).isEqualTo(path);
        assertThat(terms.getDiverseFromPath()).isEqualTo(avoidedPath);
    }

    @Test
    void outageThatHasEndedLeavesTheFixedPath() {
        Path path = Path.newBuilder().addAllLinks(List.of("a", "az")).build();
        long startS = feeds.getNowS() - 600;
        feeds.reserve("feed", createRequest().setStartS(startS).setPath(path));
        feeds.startOutage("a", startS, startS + 60);
        feeds.scenario.runUntilSettled();
        assertThat(feeds.listLive(false).getFirst().getDisruptionsList()).hasSize(1);

        feeds.revise(FeedRevision.newBuilder().setMbps(500));

        assertThat(Requests.getEffective(feeds.listLive(false).getFirst()).getPath())
                .isEqualTo(path);
    }

    private void reserveExtension(long limitMicros) {
        feeds.reserve(
                "extra",
                ReservationRequest.newBuilder()
                        .setExtendedRequestId("feed")
                        .setDurationS(1_800)
                        .setMaxPriceMicros(limitMicros));
    }

    private void assertRefusedForPrice(FeedRevision.Builder revision) {
        assertThat(feeds.tryRevision(revision).getReservationsList())
                .extracting(member -> member.getRefusal().getReason())
                .contains(Refusal.Reason.PRICE);
    }
}
