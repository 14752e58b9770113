package io.bwbroker.node;

import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.DescriptorSigner;
import io.bwbroker.core.api.DiskSpace;
import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.node.peer.PeerNetwork;
import io.bwbroker.node.security.NodeDescriptorSigner;
import io.bwbroker.proto.Admission;
import io.bwbroker.proto.BootClock;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.Signal;
import io.bwbroker.raft.replica.RaftReplica;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Gives the broker real clocks, randomness and the peer network. */
final class NodeEnvironment implements BrokerEnvironment {
    private final PeerNetwork peers;
    private final NodePlatform platform;
    private final EventLoop eventLoop;
    private final Executor worker;
    private final RuleCompiler ruleCompiler;
    private final EventLog eventLog;
    private final RandomGenerator random = new SplittableRandom();
    private final long startNanos = System.nanoTime();
    private Directory directory = Directory.getDefaultInstance();
    private final Optional<String> bootClockId = readBootClockId();
    private @Nullable RaftReplica replica;
    private Consumer<DomainConfig> configListener = _ -> {};
    private LongSupplier verifiedClock = () -> 0;
    private long domainTimeMs;
    /** The monotonic time at which {@code domainTimeMs} was read. */
    private long domainTimeReadMs = -1;

    NodeEnvironment(PeerNetwork peers, NodePlatform platform, EventLoop eventLoop, Executor worker) {
        this.peers = peers;
        this.platform = platform;
        this.eventLoop = eventLoop;
        this.worker = worker;
        this.ruleCompiler = new RuleCompiler(worker);
        this.eventLog = new EventLog(worker, this::getMonotonicMs);
    }

    /** The replica is constructed after the broker, which it drives. */
    void setReplica(RaftReplica newReplica) {
        replica = newReplica;
    }

    void setConfigListener(Consumer<DomainConfig> listener) {
        configListener = listener;
    }

    @Override
    public long getMonotonicMs() {
        return (System.nanoTime() - startNanos) / 1_000_000;
    }

    @Override
    public OptionalLong getMajorityTimeMs() {
        return replica == null ? OptionalLong.empty() : replica.getMajorityTimeMs(verifiedClock.getAsLong());
    }

    @Override
    public void setVerifiedClock(LongSupplier clock) {
        verifiedClock = clock;
    }

    @Override
    public Optional<BootClock> readBootClock() {
        return bootClockId.map(id -> BootClock.newBuilder()
                .setId(id)
                .setTimeMs(System.nanoTime() / 1_000_000)
                .build());
    }

    /** On Linux, {@link System#nanoTime} counts from the boot, plus the offset of the process's time namespace. */
    private static Optional<String> readBootClockId() {
        try {
            Path offsetsFile = Path.of("/proc/self/timens_offsets");
            return Optional.of(Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
                    + (Files.exists(offsetsFile) ? Files.readString(offsetsFile) : ""));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    @Override
    public long getLocalTimeMs() {
        return platform.getLocalTimeMs();
    }

    /** Every hold and commit asks, so the clocks of the members are compared only once per millisecond. */
    @Override
    public long getDomainTimeMs() {
        long monotonicMs = getMonotonicMs();
        if (monotonicMs != domainTimeReadMs) {
            domainTimeReadMs = monotonicMs;
            domainTimeMs = BrokerEnvironment.super.getDomainTimeMs();
        }
        return domainTimeMs;
    }

    @Override
    public int getPacingDelayMs() {
        return replica == null ? 0 : replica.getPacingDelayMs();
    }

    @Override
    public DiskSpace getDiskSpace() {
        return replica == null ? DiskSpace.SUFFICIENT : replica.getDiskSpace();
    }

    @Override
    public int getBorderDistanceMs(String neighbourId) {
        return peers.getNeighbours().getDistanceMs(neighbourId);
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public long createSecret() {
        return new SecureRandom().nextLong();
    }

    @Override
    public void sendSignal(String domainId, Signal signal) {
        sendSignal(domainId, new PeerSignal.Message(signal));
    }

    @Override
    public void sendSignal(String domainId, PeerSignal signal) {
        platform.sendSignal(peers.getNeighbours(), eventLoop, domainId, signal);
    }

    @Override
    public void onConfigDurable(DomainConfig config) {
        configListener.accept(config);
        if (!config.getDirectory().equals(directory)) {
            directory = config.getDirectory();
            peers.setDirectory(directory, config.getFormerNeighboursList());
        }
        // A follower also compiles the rules, so that requests do not wait for them when it becomes the leader.
        prepareRules(config.getTerms().getAdmission());
    }

    @Override
    public boolean prepareRules(Admission admission) {
        return ruleCompiler.prepareRules(admission);
    }

    @Override
    public DescriptorSigner getDescriptorSigner() {
        return new NodeDescriptorSigner(peers.getIdentity());
    }

    @Override
    public <T> void runInBackground(Supplier<T> work, Consumer<T> onResult) {
        worker.execute(() -> {
            T result = work.get();
            eventLoop.execute(() -> onResult.accept(result));
        });
    }

    @Override
    public boolean isDebugLogEnabled() {
        return EventLog.IS_DEBUG_ENABLED;
    }

    @Override
    public void logEvent(String event, String reservationId, String detail) {
        eventLog.writeEvent(event, reservationId, detail);
    }
}
