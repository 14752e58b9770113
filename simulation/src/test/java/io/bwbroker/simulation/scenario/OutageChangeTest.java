package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.Limits;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.SignalNetwork;
import io.bwbroker.simulation.federation.SimulatedDomain;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an origin learns when a carrier changes an outage. */
class OutageChangeTest {
    private final FeedScenario feeds = new FeedScenario(1, true);

    @Test
    void newLeaderAnnouncesAnOutageInForceBeforeTheEndedOnes() {
        WriteOffScenario chain = new WriteOffScenario();
        chain.reserve("feed", chain.createRequest(-600));
        long nowS = chain.getNowS();
        for (int i = 0; i < 70; i++) {
            chain.declareOutage("d3", "ended-" + i, "l2", nowS - 500 + i, nowS - 499 + i);
        }
        chain.declareOutage("d3", "cut", "d3-destination", nowS, nowS + 600);
        List<String> announcedLinks = new ArrayList<>();
        chain.base
                .federation
                .getNetwork()
                .setInterceptor(envelope -> envelope.signal().getType() == Signal.Type.DISRUPTED
                        && !announcedLinks.add(
                                envelope.signal().getDisruptions(0).getLink()));

        chain.base.getGroup("d3").electLeader(0);
        chain.base.runForMs(5_000);

        assertThat(announcedLinks).startsWith("d3-destination").contains("l2");
    }

    @Test
    void endedOutageIsRemovedOnceNoReservationDependsOnIt() {
        WriteOffScenario chain = new WriteOffScenario();
        chain.reserve("feed", chain.createRequest(0).setDurationS(9 * 86_400));
        long nowS = chain.getNowS();
        chain.declareOutage("d3", "unused", "out", nowS, nowS + 60);
        chain.declareOutage("d3", "used", "d3-destination", nowS, nowS + 60);
        chain.declareOutage("d3", "planned", "out", nowS + 30 * 86_400, nowS + 31 * 86_400);

        chain.base.runForMs(6 * 86_400_000L);
        assertThat(chain.listOutages("d3")).hasSize(3);
        chain.base.runForMs(2 * 86_400_000L);
        assertThat(chain.listOutages("d3")).extracting(Outage::getId).containsExactly("used", "planned");
        chain.base.runForMs(2 * 86_400_000L);

        assertThat(chain.listOutages("d3")).extracting(Outage::getId).containsExactly("planned");
        assertThat(chain.listCredits("d3", "feed")).hasSize(1);
    }

    @Test
    void clocksThatAreAheadRemoveNoOutage() {
        WriteOffScenario chain = new WriteOffScenario();
        chain.declareOutage("d3", "cut", "out", chain.getNowS(), chain.getNowS() + 600);

        chain.base.federation.getDomain("d3").setAllClockOffsetsMs(30 * 86_400_000L);
        chain.base.runForMs(1_000);
        chain.base.getGroup("d3").electLeader(0);
        chain.base.runForMs(5_000);

        assertThat(chain.listOutages("d3")).hasSize(1);
    }

    @Test
    void newLeaderWhoseClocksAreAheadAnnouncesAnOutage() {
        WriteOffScenario chain = new WriteOffScenario();
        chain.reserve("feed", chain.createRequest(-600));
        SimulatedDomain owner = chain.base.federation.getDomain("d3");
        SignalNetwork network = chain.base.federation.getNetwork();
        network.setInterceptor(envelope -> envelope.signal().getType() == Signal.Type.DISRUPTED);
        chain.declareOutage("d3", "cut", "d3-destination", chain.getNowS(), chain.getNowS() + 600);

        owner.setAllClockOffsetsMs(6 * 86_400_000L);
        chain.base.runForMs(1_000);
        owner.crash(owner.getLeader().getIndex());
        chain.base.getGroup("d3").electLeader(0);
        chain.base.runForMs(1_000);
        owner.setAllClockOffsetsMs(0);
        assertThat(chain.getReservation("feed").getDisruptionsList()).isEmpty();
        network.setInterceptor(_ -> false);
        chain.base.runForMs(5_000);

        assertThat(chain.getReservation("feed").getDisruptionsList())
                .extracting(Disruption::getLink)
                .containsExactly("d3-destination");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void prolongationReportsNoRestoration(boolean losesFirstNotices) {
        feeds.reserve("feed", createRequest());
        feeds.startOutage("a", START_S, START_S + 600);
        feeds.scenario.runForMs(1_000);
        feeds.scenario.dropSignals(envelope -> losesFirstNotices
                && envelope.signal().getType() == Signal.Type.DISRUPTED
                && envelope.signal().getDisruptions(0).getEndS() == START_S + 1_200);

        feeds.startOutage("a", START_S, START_S + 1_200);
        feeds.scenario.runForMs(3_000);
        feeds.scenario.dropTypes();
        feeds.scenario.runForMs(3_000);

        assertThat(feeds.listEvents(Event.Type.RESTORED)).isEmpty();
        feeds.repairLink("a");
        assertThat(feeds.listEvents(Event.Type.RESTORED)).hasSize(1);
    }

    /** A document fills the open entry, so that for some size the new outage is the record that completes it. */
    @Test
    void changeOfAnOutageIsOneLogEntry() {
        feeds.startOutage("a", START_S, START_S + 600);
        SimulatedNode leader = feeds.scenario.getLeader("a");
        for (int freeBytes = 10; freeBytes <= 200; freeBytes += 10) {
            feeds.scenario.runForMs(100);
            ByteString content = ByteString.copyFrom(new byte[Limits.MAX_DOCUMENT_BYTES - freeBytes]);
            Outage outage = Outage.newBuilder()
                    .setId("cut")
                    .setLink("a")
                    .setStartS(START_S)
                    .setEndS(START_S + freeBytes)
                    .build();
            leader.execute(() -> {
                leader.getBroker().storeDocument("padding", content, _ -> {});
                leader.getBroker().putOutage("operator", outage, _ -> {});
            });
        }
        feeds.scenario.runForMs(100);

        // DomainModel.checkOutageIds has seen the state after each entry.
        assertThat(leader.getBroker().getLocalView().getConfig().getOutagesList())
                .extracting(Outage::getEndS)
                .containsExactly(START_S + 200);
    }

    @Test
    void noticeForAHoldWaitsUntilTheOutageIsDurable() {
        feeds.scenario.dropTypes(Signal.Type.COMMIT);
        feeds.scenario.reserve("feed", createRequest());
        feeds.scenario.blockCommits("a");

        feeds.startOutage("a", START_S, START_S + 600);
        feeds.scenario.runUntilSettled();

        assertThat(feeds.scenario.listSent("a", "d0", Signal.Type.DISRUPTED)).isEmpty();
    }
}
