package io.bwbroker.core.broker.warmup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.api.StateMachine;
import io.bwbroker.core.broker.Broker;
import io.bwbroker.core.model.codec.SignalCodec;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.core.model.store.MemoryStore;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Signal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A federation in memory and in virtual time, without faults. Each domain has a leader and a follower. */
public final class LocalFederation {
    public static final long START_S = 1_800_000_000;

    private static final int MAX_CALL_MS = 7000;

    private record Domain(Broker leader, Broker follower, MemoryStore followerStore) {}

    private final Map<String, Domain> domains = new TreeMap<>();
    private final Deque<Runnable> deliveries = new ArrayDeque<>();
    private final Map<List<String>, SignalCodec> codecsBySessionEnd = new HashMap<>();
    private final RandomGenerator random = new SplittableRandom(1);
    private final Topology topology;
    private int term = 1;
    private long nowMs;

    /** {@link SampleConfigs#createDirectory} describes {@code links}. */
    public LocalFederation(String... links) {
        Directory directory = SampleConfigs.createDirectory(links);
        topology = new Topology(directory);
        for (DomainDescriptor descriptor : directory.getDomainsList()) {
            DomainConfig config = SampleConfigs.createConfig(descriptor, directory);
            Broker leader = createBroker(descriptor.getId(), config, new MemoryStore());
            startLeadership(descriptor.getId(), leader);
            MemoryStore followerStore = new SerializingStore();
            domains.put(
                    descriptor.getId(),
                    new Domain(leader, createBroker(descriptor.getId(), config, followerStore), followerStore));
        }
    }

    /** Returns the domain's leader. */
    public Broker getBroker(String domainId) {
        return getDomain(domainId).leader;
    }

    /** Returns what the domain's follower has stored. */
    public History getHistory(String domainId) {
        return new History(getDomain(domainId).followerStore);
    }

    /** Makes each follower the leader. The next call waits for the neighbours' evidence. */
    void swapLeaders() {
        term++;
        domains.replaceAll((domainId, domain) -> {
            domain.leader.onLeadershipLost();
            startLeadership(domainId, domain.follower);
            return new Domain(domain.follower, domain.leader, domain.followerStore);
        });
    }

    private void startLeadership(String domainId, Broker broker) {
        broker.onLeadershipGained(term);
        topology.getNeighbours(domainId).forEach(broker::onNeighbourConnected);
    }

    public void advanceTime(long durationMs) {
        nowMs += durationMs;
        runUntilIdle();
    }

    /** Makes a call, and advances time until it is answered. */
    public <T> Reply<T> call(Consumer<Consumer<Reply<T>>> method) {
        List<Reply<T>> replies = new ArrayList<>();
        method.accept(replies::add);
        runUntilIdle();
        for (int i = 0; i < MAX_CALL_MS && replies.isEmpty(); i++) {
            advanceTime(1);
        }
        return replies.getFirst();
    }

    private Domain getDomain(String domainId) {
        return Objects.requireNonNull(domains.get(domainId), domainId);
    }

    private SignalCodec getCodec(String domainId, String neighbourId) {
        return codecsBySessionEnd.computeIfAbsent(List.of(domainId, neighbourId), _ -> new SignalCodec());
    }

    private Broker createBroker(String domainId, DomainConfig config, MemoryStore store) {
        Broker broker = new Broker(domainId, () -> config, store, new Environment(domainId), BrokerOptions.DEFAULT);
        broker.restore();
        return broker;
    }

    private void runUntilIdle() {
        do {
            while (!deliveries.isEmpty()) {
                deliveries.remove().run();
            }
            for (Domain domain : domains.values()) {
                domain.leader.runTimers();
                while (domain.leader.getUrgency() != StateMachine.Urgency.NONE) {
                    byte[] entry = domain.leader.pollEntry();
                    domain.leader.applyEntry(entry);
                    domain.follower.applyEntry(entry);
                }
            }
        } while (!deliveries.isEmpty());
    }

    /** Serializes rows as a node's store does. */
    private static final class SerializingStore extends MemoryStore {
        @Override
        public void putFinal(ByteString key, MessageLite value) {
            try {
                super.put(key, value.getParserForType().parseFrom(value.toByteArray()));
            } catch (InvalidProtocolBufferException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private final class Environment extends SimulatedEnvironment {
        private final String domainId;

        Environment(String domainId) {
            super(random);
            this.domainId = domainId;
        }

        @Override
        public long getMonotonicMs() {
            return nowMs;
        }

        @Override
        public long getLocalTimeMs() {
            return START_S * 1000 + nowMs;
        }

        @Override
        public void sendSignal(String receiverId, Signal signal) {
            sendSignal(receiverId, new PeerSignal.Message(signal));
        }

        @Override
        public void sendSignal(String receiverId, PeerSignal signal) {
            ByteBuffer frame = getCodec(domainId, receiverId).encodeSignals(List.of(signal));
            try {
                List<PeerSignal> received = getCodec(receiverId, domainId)
                        .decodeSignals(ByteString.copyFrom(frame).toByteArray());
                deliveries.add(() -> getBroker(receiverId).onSignals(domainId, received));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
