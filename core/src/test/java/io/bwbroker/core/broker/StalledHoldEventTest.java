package io.bwbroker.core.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.StateMachine;
import io.bwbroker.core.broker.warmup.SampleConfigs;
import io.bwbroker.core.broker.warmup.SimulatedEnvironment;
import io.bwbroker.core.model.store.MemoryStore;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The origin {@code a} places a hold in {@code z}, and then no signal arrives. */
class StalledHoldEventTest extends SimulatedEnvironment {
    private final Directory directory = SampleConfigs.createDirectory("a-z");
    private final List<Signal> signals = new ArrayList<>();
    private final List<String> events = new ArrayList<>();
    private long nowMs;

    StalledHoldEventTest() {
        super(new SplittableRandom(1));
    }

    @Test
    void reportsAStalledHoldOnce() {
        Broker origin = createLeader("a", "z");
        Broker holder = createLeader("z", "a");
        origin.reserve(
                "jelvane",
                "r",
                ReservationRequest.newBuilder()
                        .setSource("site-a")
                        .setDestination("site-z")
                        .setMbps(1)
                        .setDurationS(3600)
                        .build(),
                _ -> {});
        holder.onSignal("a", signals.getLast());

        runUntil(holder, 4900);
        assertThat(events).isEmpty();
        runUntil(holder, 60_000);
        assertThat(events).containsExactly("hold_stalled a/jelvane/r");
    }

    private Broker createLeader(String domainId, String neighbourId) {
        DomainDescriptor descriptor = directory.getDomainsList().stream()
                .filter(domain -> domain.getId().equals(domainId))
                .findFirst()
                .orElseThrow();
        Broker broker = new Broker(
                domainId,
                () -> SampleConfigs.createConfig(descriptor, directory),
                new MemoryStore(),
                this,
                BrokerOptions.DEFAULT);
        broker.restore();
        broker.onLeadershipGained(1);
        broker.onNeighbourConnected(neighbourId);
        runUntil(broker, nowMs + 1);
        return broker;
    }

    private void runUntil(Broker broker, long endMs) {
        for (; nowMs < endMs; nowMs++) {
            broker.runTimers();
            while (broker.getUrgency() != StateMachine.Urgency.NONE) {
                broker.applyEntry(broker.pollEntry());
            }
        }
    }

    @Override
    public long getMonotonicMs() {
        return nowMs;
    }

    @Override
    public long getLocalTimeMs() {
        return 1_800_000_000_000L + nowMs;
    }

    @Override
    public void sendSignal(String domainId, Signal signal) {
        signals.add(signal);
    }

    @Override
    public void logEvent(String event, String reservationId, String detail) {
        events.add(event + " " + reservationId);
    }
}
