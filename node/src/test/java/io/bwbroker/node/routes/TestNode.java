package io.bwbroker.node.routes;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.broker.Broker;
import io.bwbroker.core.broker.warmup.SimulatedEnvironment;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.peer.Neighbours;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.Signal;
import io.bwbroker.raft.replica.Membership;
import io.bwbroker.raft.replica.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** A real broker whose Raft status is scripted and whose signals go nowhere. */
final class TestNode extends SimulatedEnvironment implements Replica, Neighbours {
    final NodeConfig config;
    final TestStore store = new TestStore();
    final List<Signal> sentSignals = new CopyOnWriteArrayList<>();
    final Broker broker;
    ApiServer server;
    volatile boolean cutOff;
    final AtomicInteger transferCount = new AtomicInteger();

    final List<Integer> transferTargets = new CopyOnWriteArrayList<>();
    private final TestDomain domain;
    private final List<Consumer<Status>> listeners = new ArrayList<>();
    private Status status = new Status(Role.CANDIDATE, 0, -1, false);

    TestNode(TestDomain domain, NodeConfig config, DomainConfig bootstrap) {
        super(new Random(1));
        this.domain = domain;
        this.config = config;
        broker = new Broker(config.domain(), () -> bootstrap, store, this, BrokerOptions.DEFAULT);
        broker.restore();
    }

    void setStatus(Status newStatus) {
        if (status.role() == Role.LEADER) {
            broker.onLeadershipLost();
        }
        status = newStatus;
        if (status.role() == Role.LEADER) {
            broker.onLeadershipGained(status.term());
        }
        if (status.ready()) {
            broker.onLeaderObserved(status.term());
        }
        listeners.forEach(listener -> listener.accept(newStatus));
    }

    @Override
    public OptionalLong getMajorityTimeMs(long referenceTimeMs) {
        return getMajorityTimeMs();
    }

    @Override
    public long poll() {
        return broker.runTimers();
    }

    @Override
    public Status getStatus() {
        return status;
    }

    @Override
    public void addStatusListener(Consumer<Status> listener) {
        listeners.add(listener);
    }

    @Override
    public Statistics getStatistics() {
        return new Statistics(7, 8, 3, 2);
    }

    @Override
    public void transferLeadership() {
        transferCount.incrementAndGet();
    }

    @Override
    public void transferLeadership(int targetIndex) {
        transferTargets.add(targetIndex);
    }

    @Override
    public Membership getMembership() {
        return config.membership();
    }

    /** Only the member that counts as disconnected can be spared. */
    @Override
    public boolean canRemoveMember(String nodeId) {
        int index = getMembership().nodeIds().indexOf(nodeId);
        return index < 0 || !canLead(index);
    }

    /** The third member counts as disconnected. */
    @Override
    public boolean canLead(int memberIndex) {
        return memberIndex < 2;
    }

    @Override
    public boolean isCutOff() {
        return cutOff;
    }

    @Override
    public void close() {
        server.close();
    }

    @Override
    public void onConfigDurable(DomainConfig durableConfig) {
        if (server != null) {
            server.onConfigChanged();
        }
    }

    @Override
    public long getMonotonicMs() {
        return domain.getMonotonicMs();
    }

    @Override
    public long getLocalTimeMs() {
        return domain.timeMs.get();
    }

    @Override
    public void sendSignal(String domainId, Signal signal) {
        sentSignals.add(signal);
    }

    @Override
    public void flush() {}

    @Override
    public CompletableFuture<ByteString> sendRequest(String domainId, ByteString request) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setRequestHandler(RequestHandler handler) {}

    @Override
    public Map<String, Boolean> getConnectionStates() {
        return Map.of("d02", false);
    }
}
