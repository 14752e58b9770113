package io.bwbroker.simulation.scenario;

import static io.bwbroker.simulation.scenario.FeedScenario.START_S;
import static io.bwbroker.simulation.scenario.FeedScenario.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.proto.Event;
import io.bwbroker.proto.Signal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an origin learns when a carrier changes an outage. */
class OutageChangeTest {
    private final FeedScenario feeds = new FeedScenario(1, true);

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
