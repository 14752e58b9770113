package io.bwbroker.core.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.StateMachine;
import io.bwbroker.core.broker.warmup.LocalFederation;
import io.bwbroker.core.broker.warmup.SampleConfigs;
import io.bwbroker.core.broker.warmup.SimulatedEnvironment;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.MemoryStore;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The origin "a" has a fast path to itself, and one to "z", which handles a signal every 2 ms: 250 setups/s. */
class OverloadTest {
    private static final int DURATION_MS = 30_000;

    private final Deque<Signal> queue = new ArrayDeque<>();
    private final MemoryStore store = new MemoryStore();
    private long nowMs;
    private int requestCount;

    @Test
    void overloadOfOnePathCausesNoRefusalAndKeepsGoodput() {
        Broker origin = startOrigin();
        for (nowMs = 1; nowMs < DURATION_MS; nowMs++) {
            reserve(origin, "site-z");
            if (nowMs % 10 == 0) {
                reserve(origin, "other-a");
            }
            if (nowMs % 2 == 0 && !queue.isEmpty()) {
                answerSignal(origin, queue.remove());
            }
            origin.runTimers();
            while (origin.getUrgency() != StateMachine.Urgency.NONE) {
                origin.applyEntry(origin.pollEntry());
            }
        }

        List<Reservation> reservations = new ArrayList<>();
        new History(store).scanReservations("jelvane", "", reservations::add);
        assertThat(reservations).noneMatch(reservation -> reservation.getPhase() == Reservation.Phase.REFUSED);
        long confirmedCount = reservations.stream()
                .filter(reservation ->
                        reservation.getPhase() == Reservation.Phase.CONFIRMED && reservation.getPathCount() > 0)
                .count();
        assertThat(confirmedCount).isGreaterThan(DURATION_MS / 4 * 9 / 10);
    }

    private Broker startOrigin() {
        Directory directory = SampleConfigs.createDirectory("a-z");
        Broker origin = new Broker(
                "a",
                () -> SampleConfigs.createConfig(directory.getDomains(0), directory),
                store,
                new SimulatedEnvironment(new SplittableRandom(1)) {
                    @Override
                    public long getMonotonicMs() {
                        return nowMs;
                    }

                    @Override
                    public long getLocalTimeMs() {
                        return LocalFederation.START_S * 1000 + nowMs;
                    }

                    @Override
                    public void sendSignal(String domainId, Signal signal) {
                        queue.add(signal);
                    }
                },
                BrokerOptions.DEFAULT);
        origin.restore();
        origin.onLeadershipGained(1);
        origin.onNeighbourConnected("z");
        return origin;
    }

    private void reserve(Broker origin, String destination) {
        ReservationRequest request = ReservationRequest.newBuilder()
                .setSource("site-a")
                .setDestination(destination)
                .setMbps(1)
                .setDurationS(60)
                .build();
        origin.reserve("jelvane", "r" + requestCount++, request, _ -> {});
    }

    private static void answerSignal(Broker origin, Signal signal) {
        Signal.Builder answer = Signal.newBuilder().setAttempt(signal.getAttempt());
        if (signal.getType() == Signal.Type.HOLD) {
            origin.onSignal(
                    "z",
                    answer.setType(Signal.Type.HELD)
                            .addOffers(Offer.getDefaultInstance())
                            .build());
        } else if (signal.getType() == Signal.Type.COMMIT) {
            origin.onSignal("z", answer.setType(Signal.Type.COMMITTED).build());
        }
    }
}
