package io.bwbroker.core.broker;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.core.api.StateMachine.Urgency;
import io.bwbroker.core.broker.warmup.SampleConfigs;
import io.bwbroker.core.broker.warmup.SimulatedEnvironment;
import io.bwbroker.core.model.codec.SignalCodec;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Signal;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * Measures a leader and a follower in each domain of a path of five domains from frame to frame and log entry, without sockets, Raft or a disk.
 * A backup takes a second path of six. The arguments are the calls per wake-up, the calls per round, the MiB that are written before each
 * wake-up to evict the caches, and optionally the names of {@link BenchmarkCall}s. See journal/decisions/signal-path.md.
 */
public final class SignalPathBenchmark {
    private static final int ROUND_COUNT = 5;
    private static final int WARM_UP_CALL_COUNT = 5_000;
    private static final int CACHE_LINE_BYTES = 64;
    private static final com.sun.management.ThreadMXBean THREADS =
            (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

    private record Frame(String senderId, byte[] payload) {}

    private record Session(Leader receiver, SignalCodec codec, List<PeerSignal> outbox) {}

    private final Map<String, Leader> leaders = new LinkedHashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[] evictionBuffer;
    private int openCallCount;

    private SignalPathBenchmark(int evictionMib) {
        evictionBuffer = new byte[evictionMib << 20];
        Directory directory =
                SampleConfigs.createDirectory("a-b", "b-c", "c-d", "d-e", "a-f", "f-g", "g-h", "h-i", "i-e");
        for (DomainDescriptor descriptor : directory.getDomainsList()) {
            leaders.put(descriptor.getId(), new Leader(descriptor, directory));
        }
        leaders.forEach(
                (id, leader) -> new Topology(directory).getNeighbours(id).forEach(leader::openSession));
    }

    public static void main(String[] arguments) throws IOException {
        int batchSize = Integer.parseInt(arguments[0]);
        int callCount = Integer.parseInt(arguments[1]);
        List<String> names = List.of(arguments).subList(3, arguments.length);
        for (String name : names.isEmpty() ? List.of("setup") : names) {
            BenchmarkCall call = BenchmarkCall.valueOf(name.toUpperCase(Locale.ROOT));
            SignalPathBenchmark benchmark = new SignalPathBenchmark(Integer.parseInt(arguments[2]));
            benchmark.runCalls(call, benchmark.prepareFeeds(call, WARM_UP_CALL_COUNT), 10, false);
            for (int round = 0; round < ROUND_COUNT; round++) {
                benchmark.measureRound(call, benchmark.prepareFeeds(call, callCount), batchSize);
            }
        }
    }

    private List<String> prepareFeeds(BenchmarkCall call, int feedCount) throws IOException {
        List<String> feedIds = random.longs(feedCount, 0, 1L << 62)
                .mapToObj(number -> "kickoff-" + number)
                .toList();
        for (BenchmarkCall preparation : call.listPreparations()) {
            runCalls(preparation, feedIds, 10, false);
        }
        return feedIds;
    }

    private void measureRound(BenchmarkCall call, List<String> feedIds, int batchSize) throws IOException {
        leaders.values().forEach(Leader::resetCounters);
        runCalls(call, feedIds, batchSize, true);
        int callCount = feedIds.size();
        leaders.forEach((id, leader) -> System.out.printf(
                "%s: %.1f us %d B, sent %d B, logged %d B in %.1f entries, stored %d B in %.1f rows, follower %.1f us%n",
                id,
                leader.elapsedNs / 1e3 / callCount,
                leader.allocatedBytes / callCount,
                leader.sentBytes / callCount,
                leader.loggedBytes / callCount,
                (double) leader.entryCount * batchSize / callCount,
                leader.followerStore.writtenBytes / callCount,
                (double) leader.followerStore.writtenRowCount / callCount,
                leader.followerNs / 1e3 / callCount));
        long totalNs = leaders.values().stream()
                .mapToLong(leader -> leader.elapsedNs + 2 * leader.followerNs)
                .sum();
        System.out.printf("%s with two followers in each domain: %.1f us%n%n", call, totalNs / 1e3 / callCount);
    }

    private void runCalls(BenchmarkCall call, List<String> feedIds, int batchSize, boolean evict) throws IOException {
        Leader origin = getLeader("a");
        for (List<String> batch : Lists.partition(feedIds, batchSize)) {
            openCallCount = batch.size();
            batch.forEach(feedId ->
                    origin.dueCalls.add(() -> call.sendCall(origin.broker, feedId, random, () -> openCallCount--)));
            runUntilIdle(evict);
        }
    }

    private void runUntilIdle(boolean evict) throws IOException {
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
        if (openCallCount != 0) {
            throw new IllegalStateException("openCallCount=" + openCallCount + " calls have not succeeded");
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

    private final class Leader extends SimulatedEnvironment {
        private final String domainId;
        private final Broker broker;
        private final Broker follower;
        private final Deque<byte[]> entries = new ArrayDeque<>();
        private final Deque<Frame> inbox = new ArrayDeque<>();
        private final Map<String, Session> sessions = new LinkedHashMap<>();
        private final long startNs = System.nanoTime();
        private final Deque<Runnable> dueCalls = new ArrayDeque<>();
        private final SerializingStore store = new SerializingStore();
        private final SerializingStore followerStore = new SerializingStore();
        private long entryCount;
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
                    store,
                    this,
                    BrokerOptions.DEFAULT.withMaxLiveReservations(Integer.MAX_VALUE));
            follower = new Broker(domainId, config::build, followerStore, this, BrokerOptions.DEFAULT);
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
            entryCount = 0;
            followerStore.writtenBytes = 0;
            followerStore.writtenRowCount = 0;
        }

        boolean hasWork() {
            return !dueCalls.isEmpty() || !inbox.isEmpty() || broker.getUrgency() != Urgency.NONE;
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
            entryCount++;
            followerNs -= THREADS.getCurrentThreadCpuTime();
            follower.applyEntry(entry);
            followerStore.writeBatchIfFull();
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
                store.writeBatchIfFull();
            }
            while (!dueCalls.isEmpty()) {
                dueCalls.remove().run();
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

        @Override
        public long getMonotonicMs() {
            return (System.nanoTime() - startNs) / 1_000_000;
        }

        @Override
        public long getLocalTimeMs() {
            return BenchmarkCall.START_S * 1000 + getMonotonicMs();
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
