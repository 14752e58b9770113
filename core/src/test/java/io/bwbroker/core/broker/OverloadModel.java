package io.bwbroker.core.broker;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.api.StateMachine;
import io.bwbroker.core.broker.warmup.LocalFederation;
import io.bwbroker.core.broker.warmup.SampleConfigs;
import io.bwbroker.core.broker.warmup.SimulatedEnvironment;
import io.bwbroker.core.model.store.MemoryStore;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.PathMarker;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Origins in virtual time that share two neighbours, {@link #hub} ("z") and {@link #healthy} ("y"), each a queue with a
 * limited rate. The neighbour "x" is down. Every origin is a real broker of a domain "a".
 */
final class OverloadModel {
    private record Delivery(Broker origin, Signal signal, long dueMs) {}

    /** A setup takes two signals, and a repeated signal costs as much as the first. */
    final class Neighbour {
        private final String domainId;
        private final Deque<Delivery> queue = new ArrayDeque<>();
        private double credit;
        double setupsPerS = 100_000;
        long distanceMs = 1;
        private boolean isMeasured;
        double lossProbability;
        int signalCount;

        Neighbour(String domainId) {
            this.domainId = domainId;
        }

        /** The origins know this distance. The neighbour also returns markers from now on, which its first one announces. */
        void setMeasuredDistance(long newDistanceMs) {
            distanceMs = newDistanceMs;
            isMeasured = true;
            PathMarker marker =
                    PathMarker.newBuilder().addDomains("a").addDomains(domainId).build();
            origins.forEach(origin -> returnMarker(origin, marker));
        }

        private void returnMarker(Broker origin, PathMarker marker) {
            origin.onSignal(
                    domainId,
                    Signal.newBuilder()
                            .setMarker(marker.toBuilder().setReturning(true).setReachedEnd(true))
                            .build());
        }

        private void answerSignals() {
            credit = Math.min(credit, 1) + 2 * setupsPerS / 1000;
            for (; credit >= 1 && !queue.isEmpty() && queue.element().dueMs <= nowMs; credit--) {
                Delivery delivery = queue.remove();
                signalCount++;
                if (delivery.signal.hasMarker()) {
                    returnMarker(delivery.origin, delivery.signal.getMarker());
                }
                Signal.Builder answer = Signal.newBuilder().setAttempt(delivery.signal.getAttempt());
                switch (delivery.signal.getType()) {
                    case HOLD -> answer.setType(Signal.Type.HELD).addOffers(Offer.getDefaultInstance());
                    case COMMIT -> answer.setType(Signal.Type.COMMITTED);
                    default -> {}
                }
                if (answer.getTypeValue() != 0 && random.nextDouble() >= lossProbability) {
                    delivery.origin.onSignal(domainId, answer.build());
                }
            }
        }
    }

    /** Repeats each request a second after any answer that is not final. */
    final class Client {
        private final String customer;
        private final String destinationDomain;
        long mbps = 1;
        boolean retries = true;
        int sentCount;
        int confirmedCount;
        int refusedCount;
        int shedCount;
        long maxLatencyMs;

        Client(String customer, String destinationDomain) {
            this.customer = customer;
            this.destinationDomain = destinationDomain;
        }

        void reserve(int count) {
            for (int i = 0; i < count; i++) {
                sendRequest(origins.get(sentCount % origins.size()), destinationDomain + sentCount++, nowMs);
            }
        }

        private void sendRequest(Broker origin, String requestId, long startMs) {
            ReservationRequest request =
                    createRequest(destinationDomain).toBuilder().setMbps(mbps).build();
            origin.reserve(customer, requestId, request, reply -> {
                Reservation.Phase phase = reply instanceof Reply.Success<Reservation>(Reservation reservation)
                        ? reservation.getPhase()
                        : Reservation.Phase.UNDECIDED;
                if (phase == Reservation.Phase.CONFIRMED) {
                    confirmedCount++;
                    maxLatencyMs = Math.max(maxLatencyMs, nowMs - startMs);
                } else if (phase == Reservation.Phase.REFUSED) {
                    refusedCount++;
                } else if (retries) {
                    shedCount += reply instanceof Reply.Failure ? 1 : 0;
                    retriesByTimeMs
                            .computeIfAbsent(nowMs + 1000, _ -> new ArrayList<>())
                            .add(() -> sendRequest(origin, requestId, startMs));
                }
            });
        }
    }

    final Neighbour hub = new Neighbour("z");
    final Neighbour healthy = new Neighbour("y");
    final List<Broker> origins = new ArrayList<>();
    int pacingDelayMs;
    long nowMs;

    private final SplittableRandom random = new SplittableRandom(1);
    private final TreeMap<Long, List<Runnable>> retriesByTimeMs = new TreeMap<>();

    OverloadModel(int originCount) {
        for (int i = 0; i < originCount; i++) {
            startOrigin();
        }
        runFor(1000);
    }

    static ReservationRequest createRequest(String destinationDomain) {
        return ReservationRequest.newBuilder()
                .setSource("site-a")
                .setDestination("site-" + destinationDomain)
                .setMbps(1)
                .setDurationS(60)
                .build();
    }

    Client createClient(String customer, String destinationDomain) {
        return new Client(customer, destinationDomain);
    }

    void runFor(long durationMs) {
        runFor(durationMs, () -> {});
    }

    /** Runs {@code step} once in each millisecond. */
    void runFor(long durationMs, Runnable step) {
        for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
            step.run();
            while (!retriesByTimeMs.isEmpty() && retriesByTimeMs.firstKey() <= nowMs) {
                retriesByTimeMs.pollFirstEntry().getValue().forEach(Runnable::run);
            }
            hub.answerSignals();
            healthy.answerSignals();
            for (Broker origin : origins) {
                origin.runTimers();
                while (origin.getUrgency() != StateMachine.Urgency.NONE) {
                    origin.applyEntry(origin.pollEntry());
                }
            }
        }
    }

    private void startOrigin() {
        int index = origins.size();
        Directory directory = SampleConfigs.createDirectory("a-x", "a-y", "a-z");
        Broker origin = new Broker(
                "a",
                () -> {
                    var config = SampleConfigs.createConfig(directory.getDomains(0), directory).toBuilder();
                    config.getCapacitiesBuilderList().forEach(link -> link.setCapacityMbps(1_000_000));
                    return config.build();
                },
                new MemoryStore(),
                new SimulatedEnvironment(random.split()) {
                    @Override
                    public long getMonotonicMs() {
                        return nowMs;
                    }

                    @Override
                    public int getPacingDelayMs() {
                        return pacingDelayMs;
                    }

                    @Override
                    public int getBorderDistanceMs(String neighbourId) {
                        return neighbourId.equals("z") && hub.isMeasured ? (int) hub.distanceMs : 0;
                    }

                    @Override
                    public long getLocalTimeMs() {
                        return LocalFederation.START_S * 1000 + nowMs;
                    }

                    @Override
                    public void sendSignal(String domainId, Signal signal) {
                        Neighbour neighbour = domainId.equals("z") ? hub : healthy;
                        if (!domainId.equals("x")) {
                            neighbour.queue.add(new Delivery(origins.get(index), signal, nowMs + neighbour.distanceMs));
                        }
                    }
                },
                BrokerOptions.DEFAULT);
        origins.add(origin);
        origin.restore();
        origin.onLeadershipGained(1);
        origin.onNeighbourConnected("y");
        origin.onNeighbourConnected("z");
    }
}
