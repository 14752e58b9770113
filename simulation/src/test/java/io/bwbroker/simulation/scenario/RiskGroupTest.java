package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static io.bwbroker.simulation.scenario.RouteOptionScenario.DELAYS_US;
import static io.bwbroker.simulation.scenario.RouteOptionScenario.bookPair;
import static io.bwbroker.simulation.scenario.RouteOptionScenario.createPath;
import static io.bwbroker.simulation.scenario.RouteOptionScenario.createPrimary;
import static io.bwbroker.simulation.scenario.RouteOptionScenario.listCarriers;
import static io.bwbroker.simulation.scenario.RouteOptionScenario.updateLink;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.LinkUpdate;
import io.bwbroker.proto.NameList;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.RouteOptions;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Risk groups in a {@link RouteOptionScenario}, whose carriers a, b and c reach z through one cable. */
class RiskGroupTest {
    private final FeedScenario feeds = RouteOptionScenario.create(0, "a", "b", "c");

    @Test
    void backupAndRerouteAvoidTheCableOfTheOtherLeg() {
        feeds.reserve("feed", createPrimary("a"));
        ReservationRequest.Builder sharing =
                createRequest().setDiverseFrom("feed").setPath(createPath("b"));
        assertThat(feeds.awaitReply(feeds.scenario.reserve("sharing", sharing))
                        .getValue()
                        .getRefusal()
                        .getReason())
                .isEqualTo(Refusal.Reason.NO_ROUTE);
        assertThat(feeds.reserve("other", createRequest().setDiverseFromPath(createPath("a")))
                        .getPath(1))
                .isEqualTo("d");

        feeds.revise(FeedRevision.newBuilder().setBackup(true));
        feeds.cutLink("d");
        feeds.scenario.runForMs(5_000);

        assertThat(listCarriers(feeds, true)).containsExactly("d");
        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.UNPROTECTED);
    }

    @Test
    void fixedPathMovesTheBackupOutOfItsCable() {
        bookPair(feeds, "d", "a");

        feeds.revise(FeedRevision.newBuilder().setPath(createPath("b")));

        assertThat(listCarriers(feeds, true)).containsExactly("d");
    }

    @Test
    void newBackupMovesAPrimaryThatSharesARiskWithEveryOtherRoute() {
        feeds.reserve("feed", createPrimary("c"));
        setGroups("0c", "late-duct");
        setGroups("0d", "late-duct");

        feeds.revise(FeedRevision.newBuilder().setBackup(true).addClearedFields("path"));

        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.OK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterGroupIsReportedOnceAndAnEmptyRevisionSeparatesTheLegs(boolean losesLeader) {
        bookPair(feeds, "d", "a");
        setGroups("0a", "late-duct");
        assertThat(feeds.listEvents(Event.Type.UNPROTECTED)).isEmpty();

        ClientCall<?> change = feeds.scenario.client.changeConfig(
                feeds.scenario.getLeader("d0"),
                ConfigChange.newBuilder()
                        .setUpdateLink(createUpdate("0d", "late-duct"))
                        .build());
        if (losesLeader) {
            assertThat(feeds.scenario.federation.getScheduler().runUntil(change::isAnswered, 1_000))
                    .isTrue();
            feeds.scenario.crashLeader("d0");
            feeds.scenario.federation.heal();
        }
        feeds.scenario.runForMs(5_000);

        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.UNPROTECTED);
        assertThat(feeds.listEvents(Event.Type.UNPROTECTED))
                .extracting(Event::getCause)
                .containsExactly("risk_group");

        feeds.revise(FeedRevision.newBuilder());

        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.OK);
        assertThat(feeds.listEvents(Event.Type.PROTECTED)).hasSize(1);
    }

    @Test
    void legsThatMustShareALaterGroupStillGetExtraTime() {
        bookPair(feeds, "d", "a");
        DELAYS_US.keySet().forEach(id -> setGroups("0" + id, "late-duct"));

        feeds.extend("extra", "feed");
        feeds.extend("backup-extra", "backup");
        feeds.revise(FeedRevision.newBuilder().setExtendS(600));

        assertThat(listCarriers(feeds, false)).containsExactly("d", "d", "d");
        assertThat(listCarriers(feeds, true)).containsExactly("a", "a", "a");
        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.UNPROTECTED);

        setGroups("0a");

        assertThat(feeds.listEvents(Event.Type.PROTECTED).getLast().getCause()).isEqualTo("risk_group");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyRevisionSeparatesLegsThatWereExtendedInALaterGroup(boolean extendsByRevision) {
        bookPair(feeds, "d", "a");
        DELAYS_US.keySet().forEach(id -> setGroups("0" + id, "late-duct"));
        if (extendsByRevision) {
            feeds.revise(FeedRevision.newBuilder().setExtendS(600));
        } else {
            feeds.extend("extra", "feed");
            feeds.extend("backup-extra", "backup");
        }
        setGroups("0b");

        feeds.revise(FeedRevision.newBuilder());

        assertThat(listCarriers(feeds, true)).containsExactly("b", "b");
        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.OK);
    }

    /** The only diverse pair to y crosses a and b. The cheapest carrier, c, shares a risk group with each. */
    @Test
    void newDestinationGetsAPairThatCrossesTheFormerCarrierOfTheBackup() {
        FeedScenario moving = new FeedScenario(3, true, spec -> {
            spec.addDomain("y", 1);
            for (String id : List.of("a", "b", "c")) {
                Link.Builder link = Link.newBuilder().setId(id + "y").setA(id).setB("y");
                link.addAllRiskGroups(id.equals("c") ? List.of("duct-a", "duct-b") : List.of("duct-" + id));
                spec.addLink(link.build(), id, Scenario.CAPACITY_MBPS);
            }
        });
        moving.setRateFactor("a", 3);
        moving.setRateFactor("b", 2);
        moving.reserve(
                "feed",
                createRequest().setRouteOptions(RouteOptions.newBuilder().setOptimize(RouteOptions.Objective.PRICE)));
        moving.revise(FeedRevision.newBuilder().setBackup(true));
        assertThat(listCarriers(moving, true)).containsExactly("bz");

        moving.revise(FeedRevision.newBuilder().setDestination(FederationSpec.getDestination("y")));

        assertThat(listCarriers(moving, false)).containsExactly("by");
        assertThat(listCarriers(moving, true)).containsExactly("ay");
    }

    private void setGroups(String linkId, String... groups) {
        updateLink(feeds, createUpdate(linkId, groups));
        feeds.scenario.runForMs(500);
    }

    private static LinkUpdate.Builder createUpdate(String linkId, String... groups) {
        return LinkUpdate.newBuilder()
                .setId(linkId)
                .setRiskGroups(NameList.newBuilder().addAllNames(List.of(groups)));
    }
}
