package io.bwbroker.raft.replica;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.feature.SupportedVersionRange;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.metrics.MetricConfig;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.metrics.Sensor;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Timer;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.raft.Endpoints;
import org.apache.kafka.raft.EpochState;
import org.apache.kafka.raft.ExpirationService;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.NetworkChannel;
import org.apache.kafka.raft.QuorumConfig;
import org.apache.kafka.raft.QuorumState;
import org.apache.kafka.raft.QuorumStateStore;
import org.apache.kafka.raft.RaftLog;
import org.apache.kafka.raft.RaftMessageQueue;
import org.apache.kafka.server.common.serialization.RecordSerde;

/**
 * Constructs the library's client with a static voter set. This is the only class that uses reflection: the constructor
 * that accepts a queue, a buffer pool and a {@link Random}, and the accessor of the quorum state, are package-private,
 * the scan for voter changes has no switch, and the election timers have no accessor.
 */
final class RaftClientFactory {
    private static final String CLUSTER_ID = "bwbroker";

    /** The pause before a failed request, or an election against a silent leader, is repeated. */
    static final int RETRY_BACKOFF_MS = 50;
    /** Bounds how long a follower that is not the preferred successor waits after the leader resigned. */
    private static final int RESIGNATION_BACKOFF_MAX_MS = 80;

    private static final List<String> SENSOR_NAMES =
            List.of("commit-latency", "election-latency", "fetch-records", "append-records", "poll-idle-ratio");

    /** Allocates a buffer per batch instead of retaining buffers of the 8 MiB maximum. The library grows it on demand. */
    private record SmallBufferPool(IntSupplier entryBytes) implements MemoryPool {
        /** Has capacity for the headers of a batch and its record, or for a control batch. */
        private static final int OVERHEAD_BYTES = 256;

        @Override
        public ByteBuffer tryAllocate(int maxBatchBytes) {
            return ByteBuffer.allocate(OVERHEAD_BYTES + entryBytes.getAsInt());
        }

        @Override
        public void release(ByteBuffer buffer) {}

        @Override
        public long size() {
            return Long.MAX_VALUE;
        }

        @Override
        public long availableMemory() {
            return Long.MAX_VALUE;
        }

        @Override
        public boolean isOutOfMemory() {
            return false;
        }
    }

    /**
     * Fetches wait in {@link FetchScheduler}, so the library waits only for commits, to tell its listeners their time. It has no
     * listener, and would retain each batch, because {@link RaftEngine#recordAcknowledgement} ends no wait.
     */
    private static final class NoWaiting implements ExpirationService {
        private final CompletableFuture<Long> completed = CompletableFuture.completedFuture(0L);

        @Override
        @SuppressWarnings("unchecked")
        public <T> CompletableFuture<T> failAfter(long timeoutMs) {
            return (CompletableFuture<T>) completed;
        }
    }

    private RaftClientFactory() {}

    /** {@code entryBytes} returns the size of the entry that is being appended. */
    @SuppressWarnings("unchecked")
    static KafkaRaftClient<byte[]> createClient(
            ReplicaEnvironment environment,
            ReplicaOptions options,
            Time time,
            RaftLog log,
            QuorumStateStore electionStore,
            NetworkChannel channel,
            RaftMessageQueue queue,
            EntrySerde serde,
            IntSupplier entryBytes) {
        Map<Integer, InetSocketAddress> voters = new TreeMap<>();
        environment.members().listLibraryVoters().forEach(index -> voters.put(index, createAddress(index)));
        KafkaRaftClient<byte[]> client;
        try {
            Constructor<?> constructor = KafkaRaftClient.class.getDeclaredConstructor(
                    OptionalInt.class,
                    Uuid.class,
                    RecordSerde.class,
                    NetworkChannel.class,
                    RaftMessageQueue.class,
                    RaftLog.class,
                    MemoryPool.class,
                    Time.class,
                    ExpirationService.class,
                    int.class,
                    boolean.class,
                    String.class,
                    Collection.class,
                    Endpoints.class,
                    SupportedVersionRange.class,
                    LogContext.class,
                    Random.class,
                    QuorumConfig.class);
            constructor.setAccessible(true);
            client = (KafkaRaftClient<byte[]>) constructor.newInstance(
                    OptionalInt.of(environment.localIndex()),
                    new Uuid(1, environment.localIndex()),
                    serde,
                    channel,
                    queue,
                    log,
                    new SmallBufferPool(entryBytes),
                    time,
                    new NoWaiting(),
                    /* fetchMaxWaitMs */ 0,
                    /* canBecomeVoter */ true,
                    CLUSTER_ID,
                    /* bootstrapServers */ List.of(),
                    Endpoints.fromInetSocketAddresses(
                            Map.of(channel.listenerName(), createAddress(environment.localIndex()))),
                    new SupportedVersionRange((short) 0, (short) 0),
                    new LogContext(),
                    environment.random(),
                    createConfig(options));
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("kafka-raft lacks the constructor of version 4.4.0", exception);
        }
        client.initialize(voters, electionStore, createDisabledMetrics(time), ignoredStaticVoters -> {});
        disableVoterSetScan(client);
        return client;
    }

    /** The library requires addresses, but the transport routes by member index. */
    private static InetSocketAddress createAddress(int memberIndex) {
        return InetSocketAddress.createUnresolved("member", memberIndex + 1);
    }

    /**
     * After every append the library reads, checksums and decodes the new batches again, only to find changes of the
     * voter set. A static voter set has none, so the scan's position is moved past every offset.
     */
    private static void disableVoterSetScan(KafkaRaftClient<?> client) {
        try {
            Field scanner = KafkaRaftClient.class.getDeclaredField("partitionState");
            scanner.setAccessible(true);
            Field nextOffset = scanner.getType().getDeclaredField("nextOffset");
            nextOffset.setAccessible(true);
            nextOffset.setLong(scanner.get(client), Long.MAX_VALUE);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("kafka-raft lacks the partitionState.nextOffset field of version 4.4.0", exception);
        }
    }

    /** {@code state} is the resigned or the unattached one. */
    static Timer getElectionTimer(EpochState state) {
        try {
            Field timer = state.getClass().getDeclaredField("electionTimer");
            timer.setAccessible(true);
            return (Timer) timer.get(state);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("kafka-raft lacks the electionTimer field of version 4.4.0", exception);
        }
    }

    static QuorumState getQuorumState(KafkaRaftClient<?> client) {
        try {
            Method accessor = KafkaRaftClient.class.getDeclaredMethod("quorum");
            accessor.setAccessible(true);
            return (QuorumState) accessor.invoke(client);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("kafka-raft lacks the quorum() method of version 4.4.0", exception);
        }
    }

    private static QuorumConfig createConfig(ReplicaOptions options) {
        Map<String, Integer> values = Map.of(
                QuorumConfig.QUORUM_FETCH_TIMEOUT_MS_CONFIG,
                options.fetchTimeoutMs(),
                QuorumConfig.QUORUM_REQUEST_TIMEOUT_MS_CONFIG,
                2 * options.fetchTimeoutMs(),
                QuorumConfig.QUORUM_ELECTION_TIMEOUT_MS_CONFIG,
                options.electionTimeoutMs(),
                QuorumConfig.QUORUM_ELECTION_BACKOFF_MAX_MS_CONFIG,
                RESIGNATION_BACKOFF_MAX_MS,
                QuorumConfig.QUORUM_RETRY_BACKOFF_MS_CONFIG,
                RETRY_BACKOFF_MS,
                QuorumConfig.QUORUM_LINGER_MS_CONFIG,
                0,
                QuorumConfig.QUORUM_FETCH_MAX_BYTES_CONFIG,
                FetchMessages.MAX_FETCH_BYTES);
        return new QuorumConfig(new AbstractConfig(QuorumConfig.CONFIG_DEF, values, false));
    }

    /** The library reuses a sensor that exists, and a sensor at the debug level records nothing. */
    private static Metrics createDisabledMetrics(Time time) {
        Metrics metrics = new Metrics(new MetricConfig(), List.of(), time);
        SENSOR_NAMES.forEach(name -> metrics.sensor(name, Sensor.RecordingLevel.DEBUG));
        return metrics;
    }
}
