package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.check.CheckedClient.CUSTOMER;
import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The routes of reroutes, extensions, quotes and groups: what fits is not refused. */
class FeedRoutingTest {
    private static final long END_S = START_S + 3_600;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void legsAreSeparatedWithinTheBookedTotal(boolean refunds) {
        FeedScenario feeds = startWithSharedLegs(refunds);
        long expectedMicros = feeds.sumLedgersMicros();

        feeds.repairLink("a");
        feeds.scenario.runForMs(5_000);

        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.OK);
        assertThat(feeds.sumLedgersMicros()).isEqualTo(expectedMicros);
    }

    @Test
    void legsStayTogetherIfTheirSeparationExceedsTheLimit() {
        FeedScenario feeds = startWithSharedLegs(true);
        setSetupFee(feeds, "a", 1);

        feeds.repairLink("a");
        feeds.scenario.runForMs(5_000);

        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.UNPROTECTED);
    }

    @Test
    void refusedSeparationIsStoredOnce() {
        FeedScenario feeds = startWithSharedLegs(true);

        feeds.scenario.runForMs(20_000);

        assertThat(feeds.listEvents(Event.Type.REFUSED)).hasSize(1);
    }

    /** The quote of the route through b shows that the longer one through the dead carrier and b is too expensive as well. */
    @Test
    void priceRefusalBesideADeadCarrierIsStoredOnce() {
        FeedScenario feeds = new FeedScenario(
                2,
                true,
                spec -> spec.addDomain("dead", 1)
                        .addLink("dead", "d0", "dead", Scenario.CAPACITY_MBPS)
                        .addLink("dead-b", "dead", "b", Scenario.CAPACITY_MBPS));
        feeds.setRateFactor("b", 2);
        feeds.reserve(
                "feed", createRequest().setPath(Path.newBuilder().addLinks("a").addLinks("az")));
        feeds.scenario.federation.getDomain("dead").crash(0);
        feeds.scenario.runForMs(3_000);

        feeds.cutLink("a");
        feeds.scenario.runForMs(20_000);

        assertThat(feeds.scenario.getModel("d0").getReservations().values())
                .filteredOn(Reservation::hasRefusal)
                .extracting(reroute -> reroute.getRefusal().getReason())
                .containsExactlyInAnyOrder(Refusal.Reason.UNREACHABLE, Refusal.Reason.PRICE);
    }

    @Test
    void bothLegsOnOnePathAreExtendedAndSeparatedLater() {
        FeedScenario feeds = startWithSharedLegs(true);

        feeds.extend("backup-extra", "backup");
        assertThat(feeds.extend("extra", "feed").getPath(0)).isEqualTo("b");

        feeds.repairLink("a");
        feeds.scenario.runForMs(5_000);
        assertThat(feeds.getHealth()).isEqualTo(Feed.Health.OK);
    }

    @Test
    void extensionLeavesAPathThatIsOutOnlyForTheExtraTime() {
        FeedScenario feeds = new FeedScenario(2, true);
        String linkId = feeds.reserve("feed", createRequest()).getPath(0);
        feeds.startOutage(linkId, END_S, END_S + 3_600);
        feeds.scenario.runUntilSettled();

        assertThat(feeds.extend("extra", "feed").getPath(0)).isNotEqualTo(linkId);
    }

    @Test
    void rerouteOfAnExtensionAvoidsTheDiversePath() {
        FeedScenario feeds = new FeedScenario(2, true);
        feeds.reserve("feed", createRequest().setDiverseFromPath(createPath("b", "bz")));
        feeds.extend("extra", "feed");

        feeds.cutLink("a");
        feeds.scenario.runForMs(5_000);

        assertThat(feeds.listLive(false)).extracting(part -> part.getPath(0)).containsExactly("a", "a");
    }

    @Test
    void feedIsReroutedAfterTheRemovalOfTheLinkThatItAvoids() {
        Scenario scenario = startScenario(createSpec()
                .addLink("main", "d0", "z", 10_000)
                .addLink("spare", "d0", "z", 10_000)
                .addLink("retired", "d0", "z", 10_000));
        String linkId = scenario.reserve("feed", createRequest().setDiverseFromPath(createPath("retired")))
                .getValue()
                .getPath(0);
        scenario.client.changeConfig(
                scenario.getLeader("d0"),
                ConfigChange.newBuilder().setRemoveLink("retired").build());
        scenario.runUntilSettled();

        startOutage(scenario, linkId);
        scenario.runForMs(3_000);

        assertThat(listReplacedIds(scenario)).containsExactly("feed");
    }

    @Test
    void extensionOfABackupWithItsOwnTimeFollowsItsLatestEnd() {
        FeedScenario feeds = new FeedScenario(2, true);
        long startS = START_S + 86_400;
        feeds.reserve("feed", createRequest());
        feeds.reserve("backup", createRequest().setStartS(startS).setDiverseFrom("feed"));
        feeds.extend("extra", "backup");
        feeds.reserve(
                "inner", ReservationRequest.newBuilder().setReplaces("extra").setStartS(startS + 60));

        assertThat(feeds.extend("last", "backup").getStartS()).isEqualTo(startS + 3_600);
    }

    @Test
    void primaryTakesThePathOfItsBackup() {
        FeedScenario feeds = new FeedScenario(2, true);
        feeds.reserve("feed", createRequest().setPath(createPath("a", "az")));
        feeds.revise(FeedRevision.newBuilder().setBackup(true));

        feeds.revise(FeedRevision.newBuilder().setPath(createPath("b", "bz")));

        assertThat(feeds.getFeed().listBooked())
                .extracting(part -> part.getPath(0))
                .containsExactly("b", "a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"size(links) < 2", "links.size() < 2"})
    void ruleOnTheNumberOfLinksRefusesAllParallelLinksAtOnce(String expression) {
        FederationSpec spec = createSpec("m");
        for (int index = 0; index < 70; index++) {
            spec.addLink("in" + index, "m", "d0", 10_000).addLink("out" + index, "m", "z", 10_000);
        }
        spec.editTerms("z")
                .getAdmissionBuilder()
                .addRulesBuilder()
                .setName("neighbours-only")
                .setExpression(expression);
        Scenario scenario = startScenario(spec);

        assertThat(scenario.reserve("feed", createRequest()).getValue().getRefusal())
                .returns(Refusal.Reason.POLICY, Refusal::getReason)
                .returns("neighbours-only", Refusal::getRule);
    }

    @Test
    void priceLimitOfAnExtensionDoesNotApplyToLaterExtraTime() {
        FeedScenario feeds = new FeedScenario(1, true);
        feeds.reserve("feed", createRequest());
        feeds.reserve(
                "extra",
                ReservationRequest.newBuilder()
                        .setExtendedRequestId("feed")
                        .setDurationS(60)
                        .setMaxPriceMicros(500));

        assertThat(feeds.revise(FeedRevision.newBuilder().setExtendS(600))).isEqualTo(3 * 700);
    }

    @ParameterizedTest
    @CsvSource({"1600, 400, true", "400, 1600, true", "1600, 401, false"})
    void quoteOfARevisionAgreesWithItsPurchaseOnAFullAccessLink(long mbps, long backupMbps, boolean fits) {
        FeedScenario feeds = new FeedScenario(2, true);
        setCapacity(feeds.scenario, "z", FederationSpec.getDestination("z"), 2_000);
        feeds.reserve("feed", createRequest());
        feeds.revise(FeedRevision.newBuilder().setBackup(true));
        FeedRevision.Builder revision = FeedRevision.newBuilder().setMbps(mbps).setBackupMbps(backupMbps);

        FeedStatus quote = feeds.<FeedStatus>call(
                        "d0", (broker, callback) -> broker.quoteRevision(CUSTOMER, "feed", revision.build(), callback))
                .getValue();

        assertThat(quote.getReservationsList().stream().noneMatch(Reservation::hasRefusal))
                .isEqualTo(fits);
        assertThat(feeds.tryRevision(revision).getFeedsCount() == 1).isEqualTo(fits);
    }

    @Test
    void rerouteThatFitsBesideItsOwnLoadIsNotSkipped() {
        Scenario scenario = startScenario(createSpec("m", "y")
                .addLink("am", "d0", "m", 200_000)
                .addLink("mz", "m", "z", 200_000)
                .addLink("my", "m", "y", 1_000)
                .addLink("yz", "y", "z", 1_000)
                .addLink("ay", "d0", "y", 1));
        for (int index = 0; index < 100; index++) {
            scenario.reserve(
                    "feed-" + index,
                    createRequest().setMaxPriceMicros(1_000_000_000).setPath(createPath("am", "mz")));
        }
        scenario.reserve(
                "last", createRequest().setMaxPriceMicros(1_000_000_000).setPath(createPath("am", "my", "yz")));
        startOutage(scenario, "am");
        scenario.runForMs(8_000);

        setCapacity(scenario, "d0", "ay", 1_000);
        scenario.runForMs(5_000);

        assertThat(listReplacedIds(scenario)).containsExactly("last");
    }

    @Test
    void reroutesBehindAStalledHoldDoNotDelayOthers() {
        Scenario scenario = startScenario(createSpec("c", "dead")
                .addLink("z1", "d0", "z", 10_000)
                .addLink("z2", "d0", "z", 1_000)
                .addLink("c1", "d0", "c", 10_000)
                .addLink("c2", "d0", "c", 10_000)
                .addLink("in", "d0", "dead", 10_000));
        for (int index = 0; index < 512; index++) {
            scenario.reserve(
                    "feed-" + index,
                    createRequest().setMbps(1).setStartS(START_S + index).setPath(createPath("z1")));
        }
        scenario.reserve(
                "last",
                createRequest()
                        .setStartS(END_S)
                        .setDestination(FederationSpec.getDestination("c"))
                        .setPath(createPath("c1")));
        scenario.dropSignals(
                envelope -> envelope.from().equals("dead") && envelope.signal().getType() != Signal.Type.HOLD);
        scenario.client.reserve(
                scenario.getLeader("dead"),
                "blocker",
                createRequest()
                        .setSource(FederationSpec.getSource("dead"))
                        .setDurationS(7_200)
                        .setPath(createPath("in", "z2"))
                        .build());
        scenario.runForMs(5_000);

        startOutage(scenario, "z1");
        startOutage(scenario, "c1");
        scenario.runForMs(6_000);

        assertThat(listReplacedIds(scenario)).containsExactly("last");
    }

    /** The flexible members must take the long route, which the others cannot take for {@code reason}. */
    @ParameterizedTest
    @CsvSource({"POLICY, 1", "PRICE, 1", "CAPACITY, 8"})
    void groupThatFitsInAnotherOrderIsConfirmed(Refusal.Reason reason, int pairCount) {
        FederationSpec spec = createSpec("c")
                .addLink("direct", "z", "d0", 8_000)
                .addLink("c", "c", "d0", 100_000)
                .addLink("cz", "c", "z", 100_000);
        spec.editTerms("c").getAdmissionBuilder().setMaxRequestMbps(7_000);
        Scenario scenario = startScenario(spec);
        Map<String, ReservationRequest> requests = new LinkedHashMap<>();
        for (int index = 0; index < pairCount; index++) {
            ReservationRequest.Builder request = createRequest().setStartS(START_S + 7_200L * index);
            requests.put("flexible-" + index, request.setMbps(4_000).build());
            switch (reason) {
                case POLICY -> request.setMbps(8_000);
                case PRICE -> request.setMbps(6_000).setMaxPriceMicros(13_000_000);
                default -> request.setMbps(6_000).setPath(createPath("direct"));
            }
            requests.put("main-" + index, request.build());
        }

        var call = scenario.client.reserveGroup(scenario.getLeader("d0"), "group", requests);
        scenario.runForMs(5_000);

        assertThat(call.getValue().getReservationsList())
                .extracting(Reservation::getPhase)
                .containsOnly(Reservation.Phase.CONFIRMED);
    }

    /** Both legs take the route through b, because that through a is out. The transit carriers charge nothing. */
    private static FeedScenario startWithSharedLegs(boolean refunds) {
        FeedScenario feeds = new FeedScenario(2, refunds);
        setSetupFee(feeds, "a", 0);
        setSetupFee(feeds, "b", 0);
        feeds.reserve("feed", createRequest().setPath(createPath("a", "az")));
        feeds.reserve("backup", createRequest().setMbps(500).setDiverseFrom("feed"));
        feeds.cutLink("a");
        assertThat(feeds.isDiverse()).isFalse();
        return feeds;
    }

    private static void setSetupFee(FeedScenario feeds, String domainId, long feeMicros) {
        ConfigChange.Builder change = ConfigChange.newBuilder();
        change.getSetTermsBuilder().getPricingBuilder().setSetupFeeMicros(feeMicros);
        feeds.awaitReply(feeds.scenario.client.changeConfig(feeds.scenario.getLeader(domainId), change.build()))
                .getValue();
    }

    private static void setCapacity(Scenario scenario, String ownerId, String linkId, long mbps) {
        scenario.client.changeConfig(
                scenario.getLeader(ownerId),
                ConfigChange.newBuilder()
                        .setSetCapacity(FederationSpec.createCapacity(linkId, mbps))
                        .build());
        scenario.runUntilSettled();
    }

    private static void startOutage(Scenario scenario, String linkId) {
        Outage outage = Outage.newBuilder()
                .setId(linkId)
                .setLink(linkId)
                .setStartS(START_S)
                .setEndS(START_S + 86_400)
                .build();
        scenario.client.<Outage>callBroker(
                scenario.getLeader("d0"),
                "outage",
                (broker, callback) -> broker.putOutage("operator", outage, callback));
        scenario.runUntilSettled();
    }

    private static List<String> listReplacedIds(Scenario scenario) {
        return scenario.getModel("d0").getReservations().values().stream()
                .filter(row -> !row.getReplacedBy().isEmpty())
                .map(Reservation::getRequestId)
                .toList();
    }

    private static FederationSpec createSpec(String... otherDomainIds) {
        FederationSpec spec = new FederationSpec().addDomain("d0", 1).addDomain("z", 1);
        List.of(otherDomainIds).forEach(id -> spec.addDomain(id, 1));
        return spec;
    }

    private static Scenario startScenario(FederationSpec spec) {
        return new Scenario(spec, BrokerOptions.DEFAULT, Set.of());
    }

    private static Path.Builder createPath(String... linkIds) {
        return Path.newBuilder().addAllLinks(List.of(linkIds));
    }
}
