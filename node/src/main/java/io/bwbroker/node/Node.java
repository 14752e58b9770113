package io.bwbroker.node;

import com.google.common.util.concurrent.Uninterruptibles;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.NodeSettings;
import io.bwbroker.core.broker.Broker;
import io.bwbroker.core.broker.warmup.WarmUp;
import io.bwbroker.node.config.NodeConfig;
import io.bwbroker.node.http.ApiThreads;
import io.bwbroker.node.http.transport.ApiLimits;
import io.bwbroker.node.json.ProtoJson;
import io.bwbroker.node.network.EventLoops;
import io.bwbroker.node.network.Transports;
import io.bwbroker.node.peer.Neighbours;
import io.bwbroker.node.peer.PeerNetwork;
import io.bwbroker.node.routes.ApiServer;
import io.bwbroker.node.security.NodeIdentity;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.NodeAddress;
import io.bwbroker.raft.replica.GroupMembers;
import io.bwbroker.raft.replica.RaftReplica;
import io.bwbroker.raft.replica.Replica;
import io.bwbroker.raft.replica.ReplicaDirectory;
import io.bwbroker.raft.replica.ReplicaEnvironment;
import io.bwbroker.raft.replica.ReplicaOptions;
import io.bwbroker.raft.replica.ReplicaStorage;
import io.bwbroker.raft.storage.DiskMonitor;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ManualIoEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Properties;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the parts of one node. The thread that constructs it becomes the state thread and must call {@link #run}. */
final class Node {
    private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);
    private static final int WORKER_THREAD_COUNT = 3;
    private static final long HANDOVER_TIMEOUT_MS = 1500;
    /** After a hand-over, the time for the new leader to answer the calls that this node has forwarded to it. */
    private static final long DRAIN_MS = 300;

    private static final long STOP_TIMEOUT_MS = 20_000;

    private final NodeConfig config;
    private final Consumer<Throwable> fatalErrorHandler;
    private final ManualIoEventLoop eventLoop =
            new ManualIoEventLoop(Thread.currentThread(), Transports.createIoHandlerFactory());
    private final Executor worker = createWorker("worker-");
    private final CompletableFuture<Void> warmUp;
    private final ReplicaDirectory directory;
    private final PeerNetwork peers;
    private final NodeEnvironment environment;
    private final Broker broker;
    private final RaftReplica replica;
    private final DiskMonitor diskMonitor;
    private final StateThreadWatchdog watchdog;
    private final ApiServer api;
    private final CountDownLatch closed = new CountDownLatch(1);
    private final StateThreadPriority priority = new StateThreadPriority(
            Path.of("/proc/thread-self/schedstat"), StateThreadPriority::changeNiceValue, System.nanoTime());
    private long lastReadNanos = System.nanoTime();
    private boolean isWatchdogStarted;
    private boolean stopping;
    private boolean running = true;

    /** Locks the data directory and restores the state. {@code properties} holds the {@code bwbroker.*} settings. */
    Node(NodeConfig config, Properties properties, NodePlatform platform, Consumer<Throwable> fatalErrorHandler) {
        this.config = config;
        this.fatalErrorHandler = fatalErrorHandler;
        long warmUpMs = new NodeSettings(properties).readLong("warmUpMs", 0);
        warmUp = CompletableFuture.runAsync(() -> warmUpBroker(warmUpMs), worker);

        boolean hasOwnCores = Runtime.getRuntime().availableProcessors() >= EventLoops.MIN_CORE_COUNT_FOR_IO_THREADS;
        EventLoops loops =
                EventLoops.create(eventLoop, new NodeSettings(properties).readBoolean("ioThreads", hasOwnCores));
        NodeIdentity identity = NodeIdentity.load(config);
        directory = ReplicaDirectory.open(
                config.dataDir(),
                config.resolveProgressFile(),
                config.membership().listMemberIds().size(),
                this::executeOnStateThread);
        ReplicaStorage storage = directory.getStorage();
        peers = new PeerNetwork(config, identity, loops, worker);
        peers.setFatalErrorHandler(fatalErrorHandler);

        environment = new NodeEnvironment(peers, platform, eventLoop, worker);
        broker = new Broker(
                config.domain(),
                this::readBootstrapConfig,
                storage.store(),
                environment,
                BrokerOptions.fromProperties(properties, Runtime.getRuntime().maxMemory()));
        ReplicaOptions replicaOptions = ReplicaOptions.fromProperties(properties);
        replica = new RaftReplica(
                new ReplicaEnvironment(
                        new GroupMembers(config.membership(), config.node()),
                        peers.getGroupTransport(),
                        peers.getNetworkProbe(),
                        System::nanoTime,
                        environment::getLocalTimeMs,
                        new ProcessorLoad(Path.of("/proc"), System::nanoTime)::measurePercent,
                        new Random(),
                        worker,
                        this::executeOnStateThread),
                storage,
                broker,
                replicaOptions);
        watchdog = new StateThreadWatchdog(
                StateThreadWatchdog.locateStatFile(),
                System::nanoTime,
                Math.ceilDiv(replicaOptions.fetchTimeoutMs(), 5),
                replica::sendKeepAlives);
        diskMonitor = new DiskMonitor(
                ReplicaDirectory.listGrowingDirectories(config.dataDir()),
                storage.store(),
                new NodeSettings(properties).readLong("diskReserveBytes", 0));
        diskMonitor.start(level -> executeOnStateThread(() -> replica.setLocalDiskSpace(level)));
        environment.setReplica(replica);
        peers.setNeighbourListener(broker);
        replica.addStatusListener(this::onStatusChanged);
        // Callers decide how much work the API's workers get, so replication does not share them.
        ApiThreads apiThreads = new ApiThreads(loops, createWorker("api-worker-"), fatalErrorHandler);
        api = new ApiServer(
                config,
                identity,
                apiThreads,
                broker,
                storage.store(),
                replica,
                peers.getNeighbours(),
                diskMonitor::getUsage,
                ApiLimits.DEFAULT);
        environment.setConfigListener(this::onConfigChanged);
        configureReplica(broker.getLocalView().getConfig());
        // Off by default because G1 bounds its garbage without a full collection; turn it on with the serial collector.
        // See journal/decisions/long-life.md.
        if (new NodeSettings(properties).readBoolean("trimHeap", false)) {
            HeapTrimmer.scheduleChecks(eventLoop, replica);
        }
    }

    private static void warmUpBroker(long durationMs) {
        // A native image has no code to link or compile.
        if (System.getProperty("org.graalvm.nativeimage.imagecode") == null) {
            long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(durationMs);
            WarmUp.runSetups();
            while (System.nanoTime() - endNanos < 0) {
                WarmUp.runMixedCalls();
            }
        }
    }

    /**
     * Opens both ports and then writes the PID file, so that a node that cannot start leaves another's file alone. It waits for the
     * warm-up first, so that a cold node neither reports {@code ready} nor wins an election.
     */
    void start() throws IOException {
        warmUp.join();
        awaitBind(peers.bind(), config.getLocalMember().peerPort());
        awaitBind(api.bind(), config.getLocalMember().apiPort());
        // A script that polls the file must never read it empty.
        Path temporaryFile = Path.of(config.pidFile() + ".tmp");
        Files.writeString(temporaryFile, ProcessHandle.current().pid() + "\n");
        Files.move(temporaryFile, config.pidFile(), StandardCopyOption.ATOMIC_MOVE);
        LOGGER.info(
                "event=started node={} url={}",
                config.node(),
                config.getLocalMember().getUrl());
    }

    void run() {
        startWatchdog();
        while (running) {
            runIteration();
        }
        close();
    }

    /** A method of its own, because the JVM interprets a running loop for 60,000 iterations before it compiles it. */
    private void runIteration() {
        Neighbours neighbours = peers.getNeighbours();
        broker.runTimers();
        // Signals that are forwarded at once leave before the log is touched.
        neighbours.flush();
        long delayNanos = replica.poll();
        watchdog.setDeadline(System.nanoTime() + delayNanos);
        neighbours.flush();
        delayNanos = Math.min(delayNanos, TimeUnit.MILLISECONDS.toNanos(broker.getTimerDelayMs()));
        long pauseNanos = Math.min(delayNanos, lastReadNanos + replica.getReadIntervalNanos() - System.nanoTime());
        if (pauseNanos > 0) {
            LockSupport.parkNanos(pauseNanos);
            delayNanos -= pauseNanos;
        }
        // The time of handling the input counts toward the interval, so a state thread that is saturated never pauses.
        lastReadNanos = System.nanoTime();
        priority.updatePriority(lastReadNanos);
        if (delayNanos <= 0) {
            eventLoop.runNow();
        } else {
            eventLoop.run(delayNanos);
        }
    }

    /** Hands leadership over and ends {@link #run}. Called on any other thread, it returns once the node is closed. */
    void stop() {
        executeOnStateThread(() -> {
            stopping = true;
            boolean leading = replica.getStatus().role() == Replica.Role.LEADER
                    && replica.getMembership().listVoterIds().size() > 1;
            replica.transferLeadership();
            scheduleExit(leading ? HANDOVER_TIMEOUT_MS : 0);
        });
        if (!Uninterruptibles.awaitUninterruptibly(closed, Duration.ofMillis(STOP_TIMEOUT_MS))) {
            LOGGER.warn("event=stop_timed_out timeout_ms={}", STOP_TIMEOUT_MS);
        }
    }

    private void onConfigChanged(DomainConfig changed) {
        api.onConfigChanged();
        configureReplica(changed);
    }

    private void configureReplica(DomainConfig domainConfig) {
        replica.setPreferredLeaders(domainConfig.getPreferredLeaders().getNodesList());
        replica.setTargetMembers(domainConfig.getDirectory().getDomainsList().stream()
                .filter(descriptor -> descriptor.getId().equals(config.domain()))
                .limit(1)
                .flatMap(descriptor -> descriptor.getNodesList().stream())
                .map(NodeAddress::getId)
                .toList());
    }

    /** A single node needs none, but it may get peers. */
    private void startWatchdog() {
        if (!isWatchdogStarted && replica.getMembership().listMemberIds().size() > 1) {
            isWatchdogStarted = true;
            watchdog.start();
        }
    }

    private void onStatusChanged(Replica.Status status) {
        peers.setStatus(status);
        startWatchdog();
        if (stopping && status.leaderIndex() >= 0 && status.leaderIndex() != config.getLocalIndex()) {
            scheduleExit(DRAIN_MS);
        }
    }

    private void scheduleExit(long delayMs) {
        eventLoop.schedule(
                () -> {
                    running = false;
                },
                delayMs,
                TimeUnit.MILLISECONDS);
    }

    private void close() {
        api.close();
        peers.close();
        eventLoop.runNow();
        diskMonitor.close();
        replica.close();
        directory.close();
        try {
            Files.deleteIfExists(config.pidFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        LOGGER.info("event=stopped node={}", config.node());
        closed.countDown();
    }

    private DomainConfig readBootstrapConfig() {
        return ProtoJson.read(config.bootstrapFile(), DomainConfig.newBuilder()).build();
    }

    private void awaitBind(ChannelFuture bind, int port) throws IOException {
        if (!bind.awaitUninterruptibly().isSuccess()) {
            throw new IOException(
                    "cannot listen on " + config.getListenHost() + ":" + port + ": "
                            + bind.cause().getMessage(),
                    bind.cause());
        }
    }

    /** Netty only logs what a task throws, which would leave the node running on state that may be inconsistent. */
    private void executeOnStateThread(Runnable task) {
        eventLoop.execute(() -> {
            try {
                task.run();
            } catch (RuntimeException | Error failure) {
                fatalErrorHandler.accept(failure);
            }
        });
    }

    private static Executor createWorker(String namePrefix) {
        ThreadPoolExecutor worker = new ThreadPoolExecutor(
                WORKER_THREAD_COUNT,
                WORKER_THREAD_COUNT,
                60,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name(namePrefix, 1).factory());
        worker.allowCoreThreadTimeOut(true);
        return worker;
    }
}
