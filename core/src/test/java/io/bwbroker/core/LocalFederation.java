package io.bwbroker.core;

import io.bwbroker.core.ledger.History;
import io.bwbroker.core.routing.Topology;
import io.bwbroker.core.store.MemoryStore;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Signal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One faultless broker per domain, whose entries commit at once. Faults are the subject of the simulation module. */
final class LocalFederation {
    static final long START_S = 1_800_000_000;

    private final Map<String, Broker> brokers = new TreeMap<>();
    private final Map<String, MemoryStore> stores = new TreeMap<>();
    private final Deque<Runnable> deliveries = new ArrayDeque<>();
    private final Random random = new Random(1);
    private long nowMs;

    LocalFederation(String... links) {
        Directory directory = TestConfigs.createDirectory(links);
        for (DomainDescriptor domain : directory.getDomainsList()) {
            MemoryStore store = new MemoryStore();
            Broker broker = new Broker(
                    domain.getId(),
                    () -> TestConfigs.createConfig(domain, directory),
                    store,
                    new Environment(domain.getId()),
                    BrokerOptions.DEFAULT);
            broker.restore();
            broker.onLeadershipGained(1);
            new Topology(directory).getNeighbours(domain.getId()).forEach(broker::onNeighbourConnected);
            brokers.put(domain.getId(), broker);
            stores.put(domain.getId(), store);
        }
    }

    Broker getBroker(String domainId) {
        return brokers.get(domainId);
    }

    History getHistory(String domainId) {
        return new History(stores.get(domainId));
    }

    void advanceTime(long durationMs) {
        nowMs += durationMs;
        runUntilIdle();
    }

    /** Makes a call, and advances time until it is answered. */
    <T> Reply<T> call(Consumer<Consumer<Reply<T>>> method) {
        List<Reply<T>> replies = new ArrayList<>();
        method.accept(replies::add);
        runUntilIdle();
        for (int i = 0; i < 7000 && replies.isEmpty(); i++) {
            advanceTime(1);
        }
        return replies.getFirst();
    }

    private void runUntilIdle() {
        do {
            while (!deliveries.isEmpty()) {
                deliveries.remove().run();
            }
            for (Broker broker : brokers.values()) {
                broker.runTimers();
                while (broker.getUrgency() != StateMachine.Urgency.NONE) {
                    broker.applyEntry(broker.pollEntry());
                }
            }
        } while (!deliveries.isEmpty());
    }

    private final class Environment implements BrokerEnvironment {
        private final String domainId;

        Environment(String domainId) {
            this.domainId = domainId;
        }

        @Override
        public long getMonotonicMs() {
            return nowMs;
        }

        @Override
        public OptionalLong getMajorityTimeMs() {
            return OptionalLong.of(getLocalTimeMs());
        }

        @Override
        public long getLocalTimeMs() {
            return START_S * 1000 + nowMs;
        }

        @Override
        public RandomGenerator getRandom() {
            return random;
        }

        @Override
        public long createSecret() {
            return random.nextLong();
        }

        @Override
        public void sendSignal(String receiverId, Signal signal) {
            deliveries.add(() -> brokers.get(receiverId).onSignal(domainId, signal));
        }

        @Override
        public void onConfigCommitted(DomainConfig config) {}

        @Override
        public void logEvent(String event, String reservationId, String detail) {}
    }
}
