package io.bwbroker.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.config.DescriptorSerials;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Termination;
import io.bwbroker.proto.WriteOffResult;
import io.bwbroker.simulation.check.ClientCall;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A border closes only when no signal is owed across it. */
class RemovalTest {
    private static final ConfigChange.Builder LINK_REMOVAL =
            ConfigChange.newBuilder().setRemoveLink("l0");

    private Scenario scenario = Scenario.startChain();

    @Test
    void unfinishedReleaseBlocksRemovalOfLastLinkAndOfCarrier() {
        scenario.reserve("r", 6_000);
        scenario.dropTypes(Signal.Type.RELEASED);
        scenario.release("r");

        expectConflict(changeConfig("d1", LINK_REMOVAL), "1 unfinished releases");
        expectConflict(
                changeConfig("d0", ConfigChange.newBuilder().setRemoveDescriptor("d1")), "1 unfinished releases");

        scenario.finishAndExpect("r", Phase.RELEASED);
        assertThat(changeConfig("d1", LINK_REMOVAL)).isInstanceOf(Reply.Success.class);
    }

    @Test
    void ownerRefusesRemovedLinkAndSiteToAnOriginWithTheOldDescriptor() {
        FederationSpec spec = Scenario.createChain().addLink("spare", "d2", "d1", Scenario.CAPACITY_MBPS);
        scenario = new Scenario(spec, BrokerOptions.DEFAULT, Set.of());
        scenario.federation.getNetwork().setBorderInterceptor(envelope -> {
            BorderMessage message = envelope.parseBorderMessage();
            return message.hasDirectoryOffer() || message.hasDirectoryAnswer();
        });
        String siteId = FederationSpec.getDestination("d1");
        removeWithSerial("d2", ConfigChange.newBuilder().setRemoveLink("spare"));
        removeWithSerial("d1", ConfigChange.newBuilder().setRemoveSite(siteId));

        Reservation overLink = scenario.reserve(
                        "link",
                        Scenario.createRequest("d0", "d2", 1_000).toBuilder()
                                .setPath(Path.newBuilder().addLinks("l0").addLinks("spare")))
                .getValue();
        Reservation toSite = scenario.reserve("site", Scenario.createRequest("d0", "d1", 1_000).toBuilder())
                .getValue();

        assertThat(List.of(overLink, toSite))
                .extracting(
                        Reservation::getPhase,
                        row -> row.getRefusal().getDomain(),
                        row -> row.getRefusal().getReason())
                .containsExactly(
                        tuple(Phase.REFUSED, "d2", Refusal.Reason.NO_ROUTE),
                        tuple(Phase.REFUSED, "d1", Refusal.Reason.NO_ROUTE));
        assertThat(scenario.checked.model().countHolds()).isZero();
    }

    private void removeWithSerial(String domainId, ConfigChange.Builder removal) {
        assertThat(changeConfig(domainId, removal.setDescriptorSerial(2))).isInstanceOf(Reply.Success.class);
    }

    @Test
    void unannouncedTerminationBlocksRemoval() {
        scenario.reserve("r", 6_000);
        scenario.dropTypes(Signal.Type.DISRUPTED);
        SimulatedNode leader = scenario.getLeader("d2");
        leader.execute(() -> leader.getBroker().terminate("operator", "d0/jelvane/r", "decommissioned", _ -> {}));
        scenario.runForMs(6_000);

        expectConflict(
                changeConfig("d2", ConfigChange.newBuilder().setRemoveDescriptor("d1")), "1 unfinished terminations");
    }

    @Test
    void linkBesideOneOfTheNeighbourStaysOnlyForItsOwnTermination() {
        scenario = new Scenario(
                Scenario.createChain().addLink("other", "d0", "d1", Scenario.CAPACITY_MBPS),
                BrokerOptions.DEFAULT,
                Set.of());
        for (String linkId : List.of("l0", "other")) {
            scenario.reserve(
                    linkId,
                    Scenario.createRequest("d0", "d1", 1_000).toBuilder()
                            .setPath(Path.newBuilder().addLinks(linkId)));
        }
        scenario.dropTypes(Signal.Type.DISRUPTED);
        scenario.client.<Termination>callBroker(
                scenario.getLeader("d1"),
                "terminate",
                (broker, callback) -> broker.terminate("operator", "d0/jelvane/l0", "decommissioned", callback));
        scenario.runForMs(20_000);

        expectConflict(changeConfig("d1", LINK_REMOVAL), "1 unfinished terminations");

        scenario.finishAndExpect("l0", Phase.RELEASED);
        assertThat(changeConfig("d1", LINK_REMOVAL)).isInstanceOf(Reply.Success.class);
    }

    @Test
    void writeOffOfUpstreamNeighbourDoesNotBlockTheOtherBorder() {
        scenario.reserve("r", 6_000);
        IntStream.range(0, 3).forEach(scenario.federation.getDomain("d0")::crash);
        scenario.runForMs(20_000);
        scenario.client.<WriteOffResult>callBroker(
                scenario.getLeader("d1"),
                "write-off",
                (broker, callback) -> broker.writeOff("operator", "d0", "closed", callback));
        scenario.runForMs(20_000);

        assertThat(changeConfig("d1", ConfigChange.newBuilder().setRemoveDescriptor("d2")))
                .isInstanceOf(Reply.Success.class);
    }

    @Test
    void endedReservationBlocksRemovalUntilItsOutageIsCredited() {
        WriteOffScenario chain = new WriteOffScenario();
        chain.reserve("r", chain.createRequest(0).setDurationS(10));
        chain.base.dropSignals("d1", "d0", Signal.Type.DISRUPTED);
        chain.declareOutage("d1", "cut", "l0", chain.getNowS(), chain.getNowS() + 3_600);
        chain.base.runForMs(20_000);

        expectConflict(removeFirstLink(chain), "1 uncredited outages");

        chain.base.deliverAllSignals();
        chain.base.runForMs(20_000);
        assertThat(chain.listCredits("d0", "r")).hasSize(1);
        assertThat(removeFirstLink(chain)).isInstanceOf(Reply.Success.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void relayedOutageNoticeBlocksRemoval(boolean changesLeader) {
        WriteOffScenario chain = startRelayedNotice();
        if (changesLeader) {
            chain.base.getGroup("d1").electLeader(0);
            chain.base.runForMs(5_000);
        }

        expectConflict(removeFirstLink(chain), "1 uncredited outages");

        chain.base.deliverAllSignals();
        chain.base.runForMs(20_000);
        assertThat(chain.listCredits("d0", "r")).hasSize(1);
        assertThat(removeFirstLink(chain)).isInstanceOf(Reply.Success.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withdrawnOutageBlocksRemovalOnlyIfItIsOwed(boolean precedesBooking) {
        WriteOffScenario chain = new WriteOffScenario();
        Runnable declareAndWithdraw = () -> {
            chain.declareOutage("d1", "cut", "l0", chain.getNowS(), chain.getNowS() + 3_600);
            chain.base.runForMs(2_000);
            chain.withdrawOutage("d1", "cut");
            chain.base.runForMs(2_000);
        };
        if (precedesBooking) {
            declareAndWithdraw.run();
        }
        chain.reserve(
                "r",
                Scenario.createRequest("d0", "d1", 1_000).toBuilder()
                        .setStartS(chain.getNowS() - 10)
                        .setDurationS(20));
        if (!precedesBooking) {
            declareAndWithdraw.run();
        }
        chain.base.stop("d0");
        chain.base.runForMs(20_000);

        if (!precedesBooking) {
            expectConflict(removeFirstLink(chain), "1 uncredited outages");
            chain.restart("d0");
            assertThat(chain.listCredits("d1", "r")).hasSize(1);
        }
        assertThat(removeFirstLink(chain)).isInstanceOf(Reply.Success.class);
    }

    @Test
    void relayedOutageNoticeOfAWrittenOffOriginDoesNotBlockRemoval() {
        WriteOffScenario chain = startRelayedNotice();
        chain.base.stop("d0");
        chain.writeOff("d1", "d0");

        assertThat(removeFirstLink(chain)).isInstanceOf(Reply.Success.class);
    }

    /** Returns after the end of a reservation whose outage in d3 has reached d1, but not the origin. */
    private static WriteOffScenario startRelayedNotice() {
        WriteOffScenario chain = new WriteOffScenario();
        chain.reserve("r", chain.createRequest(0).setDurationS(10));
        chain.base.dropSignals("d1", "d0", Signal.Type.DISRUPTED);
        chain.declareOutage("d3", "cut", "d3-destination", chain.getNowS(), chain.getNowS() + 3_600);
        chain.base.runForMs(20_000);
        return chain;
    }

    private static Reply<DomainConfig> removeFirstLink(WriteOffScenario chain) {
        return chain.<DomainConfig>startCall(
                        "d1", (broker, callback) -> broker.changeConfig("operator", LINK_REMOVAL.build(), callback))
                .getReply();
    }

    @Test
    void outageOfAWrittenOffOriginDoesNotBlockTheOtherBorder() {
        WriteOffScenario chain = new WriteOffScenario();
        long startS =
                chain.reserve("r", chain.createRequest(0).setDurationS(10)).getStartS();
        chain.base.runForMs(20_000);
        chain.base.stop("d0");
        chain.writeOff("d1", "d0");
        chain.declareOutage("d1", "cut", "l0", startS, startS + 3_600);

        ConfigChange removal =
                ConfigChange.newBuilder().setRemoveDescriptor("d2").build();
        assertThat(chain.<DomainConfig>startCall(
                                "d1", (broker, callback) -> broker.changeConfig("operator", removal, callback))
                        .getReply())
                .isInstanceOf(Reply.Success.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void commitDuringCheckBlocksRemoval(int delayMs) {
        scenario.client.reserve(scenario.getLeader("d0"), "r", Scenario.createRequest("d0", "d2", 6_000));
        scenario.runForMs(delayMs);

        expectConflict(changeConfig("d0", ConfigChange.newBuilder().setRemoveDescriptor("d1")), "cross the border");
    }

    @Test
    void importThatClosesABorderEndsItsHolds() {
        scenario.dropSignals(envelope -> envelope.to().equals("d2") || envelope.matches("d2", "d1", Signal.Type.ABORT));
        scenario.client.reserve(scenario.getLeader("d2"), "r", Scenario.createRequest("d2", "d0", 6_000));
        scenario.runForMs(6_000);
        assertThat(scenario.checked.model().countHolds()).isEqualTo(2);
        assertThat(changeConfig("d2", ConfigChange.newBuilder().setRemoveLink("l1")))
                .isInstanceOf(Reply.Success.class);

        DomainConfig config =
                scenario.getLeader("d2").getBroker().getLocalView().getConfig();
        changeConfig(
                "d1",
                ConfigChange.newBuilder()
                        .setPutDescriptor(DescriptorSerials.exportDescriptor("d2", config.getDirectory())));

        assertThat(scenario.checked.model().countHolds()).isZero();
    }

    @Test
    void importIsAnsweredOnlyAfterItsCommit() {
        DomainConfig config =
                scenario.getLeader("d2").getBroker().getLocalView().getConfig();
        DomainDescriptor descriptor = DescriptorSerials.exportDescriptor("d2", config.getDirectory()).toBuilder()
                .setSerial(2)
                .addSites("new-site")
                .build();
        scenario.blockCommits("d0");
        ClientCall<DomainConfig> call = scenario.client.changeConfig(
                scenario.getLeader("d0"),
                ConfigChange.newBuilder().setPutDescriptor(descriptor).build());
        scenario.runUntilSettled();
        assertThat(call.isAnswered()).isFalse();

        scenario.getGroup("d0").setCommitsBlocked(false);
        scenario.runForMs(1_000);

        assertThat(call.getValue().getDirectory().getDomainsList()).contains(descriptor);
    }

    @Test
    void releaseAcrossAClosedBorderArrivesOnceThatHasALinkAgain() {
        WriteOffScenario chain = new WriteOffScenario();
        chain.reserve("r", chain.createRequest(600));
        DomainDescriptor descriptor = DescriptorSerials.exportDescriptor(
                "d1",
                chain.base
                        .federation
                        .getDomain("d1")
                        .getLeader()
                        .getBroker()
                        .getLocalView()
                        .getConfig()
                        .getDirectory());
        chain.base.changeConfig(
                "d0",
                ConfigChange.newBuilder()
                        .setPutDescriptor(descriptor.toBuilder().clearLinks()));
        assertThat(chain.startRelease("r").getValue().getPhase()).isEqualTo(Phase.RELEASED);

        chain.base.changeConfig("d0", ConfigChange.newBuilder().setPutDescriptor(descriptor));
        SimulatedNode leader = chain.base.federation.getDomain("d0").getLeader();
        leader.execute(() -> leader.getBroker().onNeighbourConnected("d1"));
        chain.base.runForMs(1_000);

        assertThat(chain.listCredits("d3", "r")).hasSize(1);
    }

    private Reply<DomainConfig> changeConfig(String domainId, ConfigChange.Builder change) {
        List<Reply<DomainConfig>> replies = new ArrayList<>();
        SimulatedNode leader = scenario.getLeader(domainId);
        leader.execute(() -> leader.getBroker().changeConfig("operator", change.build(), replies::add));
        scenario.runUntilSettled();
        return replies.getFirst();
    }

    private static void expectConflict(Reply<DomainConfig> reply, String expectedDetail) {
        assertThat(reply).isInstanceOfSatisfying(Reply.Failure.class, failure -> {
            assertThat(failure.kind()).isEqualTo(Reply.Kind.CONFLICT);
            assertThat(failure.detail()).contains(expectedDetail);
        });
    }
}
