package io.bwbroker.core.broker;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.api.StateMachine.Urgency;
import io.bwbroker.core.broker.warmup.SampleConfigs;
import io.bwbroker.core.broker.warmup.SimulatedEnvironment;
import io.bwbroker.core.model.codec.SignalCodec;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.core.model.store.MemoryStore;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.Signal;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * Measures a leader and a follower in each domain of a path of five domains from frame to frame and log entry, without sockets, Raft or a store.
 * The arguments are the setups per wake-up, the setups per round, and the MiB that are written before each wake-up to
 * evict the caches. See journal/decisions/signal-path.md.
 */
public final class SignalPathBenchmark {
    private static final int ROUND_COUNT = 5;
    private static final long START_S = 1_800_000_000;
    private static final int CACHE_LINE_BYTES = 64;
    private static final com.sun.management.ThreadMXBean THREADS =
            (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

    private record Frame(String senderId, byte[] payload) {}

    private record Session(Leader receiver, SignalCodec codec, List<PeerSignal> outbox) {}

    private final Map<String, Leader> leaders = new LinkedHashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[] evictionBuffer;
    private int requestCount;
    private int confirmedCount;

    private SignalPathBenchmark(int evictionMib) {
        evictionBuffer = new byte[evictionMib << 20];
        Directory directory = SampleConfigs.createDirectory("a-b", "b-c", "c-d", "d-e");
        for (DomainDescriptor descriptor : directory.getDomainsList()) {
            leaders.put(descriptor.getId(), new Leader(descriptor, directory));
        }
        leaders.forEach(
                (id, leader) -> new Topology(directory).getNeighbours(id).forEach(leader::openSession));
    }

    public static void main(String[] arguments) throws IOException {
        int batchSize = Integer.parseInt(arguments[0]);
        int setupCount = Integer.parseInt(arguments[1]);
        SignalPathBenchmark benchmark = new SignalPathBenchmark(Integer.parseInt(arguments[2]));
        for (int count = 0; count < 30_000; count += 10) {
            benchmark.runSetups(10, false);
        }
        for (int round = 0; round < ROUND_COUNT; round++) {
            benchmark.leaders.values().forEach(Leader::resetCounters);
            for (int count = 0; count < setupCount; count += batchSize) {
                benchmark.runSetups(batchSize, true);
            }
            benchmark.leaders.forEach((id, leader) -> System.out.printf(
                    "%s: %.1f us %d B, sent %d B, logged %d B, follower %.1f us%n",
                    id,
                    leader.elapsedNs / 1e3 / setupCount,
                    leader.allocatedBytes / setupCount,
                    leader.sentBytes / setupCount,
                    leader.loggedBytes / setupCount,
                    leader.followerNs / 1e3 / setupCount));
            System.out.println();
        }
    }

    private void runSetups(int count, boolean evict) throws IOException {
        requestCount += count;
        getLeader("a").dueRequestCount = count;
        for (boolean busy = true; busy; ) {
            busy = false;
            for (Leader leader : leaders.values()) {
                if (leader.hasWork()) {
                    busy = true;
                    evictCaches(evict);
                    leader.measureWakeUp();
                    if (!leader.entries.isEmpty()) {
                        evictCaches(evict);
                        leader.measureFollower();
                    }
                }
            }
        }
        if (confirmedCount != requestCount) {
            throw new IllegalStateException("confirmedCount=" + confirmedCount + ", requestCount=" + requestCount);
        }
    }

    private void evictCaches(boolean evict) {
        for (int index = 0; evict && index < evictionBuffer.length; index += CACHE_LINE_BYTES) {
            evictionBuffer[index]++;
        }
    }

    private Leader getLeader(String domainId) {
        return Objects.requireNonNull(leaders.get(domainId));
    }

    private static final class DiscardingStore extends MemoryStore {
        @Override
        public void insert(ByteString key, MessageLite value) {}

        @Override
        public void put(ByteString key, MessageLite value) {
            // A leader compares the neighbours' evidence with this row.
            if (Table.EPOCHS.containsKey(key)) {
                super.put(key, value);
            }
        }

        @Override
        public void delete(ByteString key) {}

        @Override
        public void deferWrites(Runnable writer) {}
    }

    private final class Leader extends SimulatedEnvironment {
        private final String domainId;
        private final Broker broker;
        private final Broker follower;
        private final Deque<byte[]> entries = new ArrayDeque<>();
        private final Deque<Frame> inbox = new ArrayDeque<>();
        private final Map<String, Session> sessions = new LinkedHashMap<>();
        private final long startNs = System.nanoTime();
        private int dueRequestCount;
        private long elapsedNs;
        private long allocatedBytes;
        private long sentBytes;
        private long loggedBytes;
        private long followerNs;

        Leader(DomainDescriptor descriptor, Directory directory) {
            super(random);
            domainId = descriptor.getId();
            DomainConfig.Builder config = SampleConfigs.createConfig(descriptor, directory).toBuilder();
            config.getCapacitiesBuilderList().forEach(link -> link.setCapacityMbps(100_000_000));
            config.getTermsBuilder()
                    .addRefundTiers(RefundTier.newBuilder().setMinNoticeS(3600).setRefundPercent(100));
            broker = new Broker(
                    domainId,
                    config::build,
                    new DiscardingStore(),
                    this,
                    BrokerOptions.DEFAULT.withMaxLiveReservations(Integer.MAX_VALUE));
            follower = new Broker(domainId, config::build, new DiscardingStore(), this, BrokerOptions.DEFAULT);
            follower.restore();
            broker.restore();
            broker.onLeadershipGained(1);
        }

        void resetCounters() {
            elapsedNs = 0;
            allocatedBytes = 0;
            sentBytes = 0;
            loggedBytes = 0;
            followerNs = 0;
        }

        boolean hasWork() {
            return dueRequestCount > 0 || !inbox.isEmpty() || broker.getUrgency() != Urgency.NONE;
        }

        void measureWakeUp() throws IOException {
            allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
            elapsedNs -= THREADS.getCurrentThreadCpuTime();
            if (domainId.equals("c")) {
                runTransitWakeUp();
            } else {
                runWakeUp();
            }
            elapsedNs += THREADS.getCurrentThreadCpuTime();
            allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
        }

        void measureFollower() {
            byte[] entry = entries.remove();
            loggedBytes += entry.length;
            followerNs -= THREADS.getCurrentThreadCpuTime();
            follower.applyEntry(entry);
            followerNs += THREADS.getCurrentThreadCpuTime();
        }

        /** Names the middle domain in a profile. */
        private void runTransitWakeUp() throws IOException {
            runWakeUp();
        }

        private void runWakeUp() throws IOException {
            if (broker.getUrgency() != Urgency.NONE) {
                entries.add(broker.pollEntry());
                broker.applyEntry(entries.getLast());
            }
            for (; dueRequestCount > 0; dueRequestCount--) {
                reserve();
            }
            for (Frame frame = inbox.poll(); frame != null; frame = inbox.poll()) {
                broker.onSignals(
                        frame.senderId, getSession(frame.senderId).codec.decodeSignals(frame.payload));
            }
            broker.runTimers();
            for (Session session : sessions.values()) {
                if (!session.outbox.isEmpty()) {
                    ByteBuffer payload = session.codec.encodeSignals(session.outbox);
                    session.outbox.clear();
                    sentBytes += payload.limit();
                    session.receiver.inbox.add(
                            new Frame(domainId, ByteString.copyFrom(payload).toByteArray()));
                }
            }
        }

        private Session getSession(String neighbourId) {
            return Objects.requireNonNull(sessions.get(neighbourId));
        }

        void openSession(String neighbourId) {
            sessions.put(neighbourId, new Session(getLeader(neighbourId), new SignalCodec(), new ArrayList<>()));
            broker.onNeighbourConnected(neighbourId);
        }

        private void reserve() {
            ReservationRequest request = ReservationRequest.newBuilder()
                    .setSource("site-a")
                    .setDestination("site-e")
                    .setMbps(random.nextInt(1, 50))
                    .setStartS(START_S + 300L * random.nextInt(12, 300))
                    .setDurationS(300L * random.nextInt(2, 48))
                    .build();
            broker.reserve("sports-broadcaster", "kickoff-" + random.nextLong(1L << 62), request, reply -> {
                if (reply instanceof Reply.Success<Reservation>(Reservation reservation)
                        && reservation.getPhase() == Reservation.Phase.CONFIRMED) {
                    confirmedCount++;
                }
            });
        }

        @Override
        public long getMonotonicMs() {
            return (System.nanoTime() - startNs) / 1_000_000;
        }

        @Override
        public long getLocalTimeMs() {
            return START_S * 1000 + getMonotonicMs();
        }

        @Override
        public void sendSignal(String receiverId, Signal signal) {
            sendSignal(receiverId, new PeerSignal.Message(signal));
        }

        @Override
        public void sendSignal(String receiverId, PeerSignal signal) {
            getSession(receiverId).outbox.add(signal);
        }
    }
}
