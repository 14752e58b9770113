package io.bwbroker.simulation.federation;

import com.google.common.base.Verify;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.DescriptorSigner;
import io.bwbroker.core.api.DiskSpace;
import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.core.api.StateMachine;
import io.bwbroker.core.api.StateMachine.Urgency;
import io.bwbroker.core.broker.Broker;
import io.bwbroker.core.model.codec.SignalCodec;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.BootClock;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.CommittedLog.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One process of a domain, from its start to its crash: a production {@link Broker} and its state thread. */
public final class SimulatedNode implements StateMachine, BrokerEnvironment {
    /** Lets other events happen between two pages of a job. */
    private static final long PAGE_DURATION_US = 1_000;

    private final SimulatedDomain domain;
    private final Federation federation;
    private final Scheduler scheduler;
    private final int index;
    private final KeyValueStore diskStore;
    private final ObservedStore store;
    private final Broker broker;
    private final long monotonicOriginMs;
    private final List<Runnable> pausedTasks = new ArrayList<>();
    /** The identity of the neighbour's leader in each session of this node, by domain ID. */
    final Map<String, String> sessions = new HashMap<>();

    private int appliedCount;
    private long clockReadCount;
    /** Zero unless this node believes that it leads. */
    private int leaderTerm;

    private long timerDueUs = Long.MAX_VALUE;
    private long resumeTimeMs;
    private boolean paused;
    private boolean stopped;

    SimulatedNode(SimulatedDomain domain, int index, KeyValueStore diskStore, DomainConfig bootstrapConfig) {
        this.domain = domain;
        this.federation = domain.getFederation();
        this.scheduler = federation.getScheduler();
        this.index = index;
        this.diskStore = diskStore;
        this.store = new ObservedStore(diskStore, this, federation);
        this.monotonicOriginMs = scheduler.getRandom().nextInt(3) * 1_000_000L - scheduler.getTimeMs();
        this.broker = new Broker(domain.getId(), () -> bootstrapConfig, store, this, federation.getBrokerOptions());
    }

    /** Runs {@code task} as one iteration of the state thread: now, after a pause, or never after a crash. */
    public void execute(Runnable task) {
        if (paused) {
            pausedTasks.add(task);
        } else if (!stopped) {
            task.run();
            // Timers take no virtual time, so only a further page is due at once.
            armTimer(broker.runTimers() == 0 ? PAGE_DURATION_US : 0);
            domain.getGroup().poll(this);
            federation.getObserver().onStepFinished(this);
        }
    }

    public void schedule(long delayUs, Runnable task) {
        scheduler.schedule(delayUs, () -> execute(task));
    }

    /** Ensures an iteration when the broker's next timer is due. */
    void armTimer() {
        armTimer(0);
    }

    private void armTimer(long minDelayUs) {
        long delayUs = Math.max(minDelayUs, Math.min(broker.getTimerDelayMs(), 3_600_000) * 1000);
        long dueUs = scheduler.getTimeUs() + delayUs;
        if (dueUs < timerDueUs) {
            timerDueUs = dueUs;
            scheduler.schedule(delayUs, () -> {
                if (timerDueUs == dueUs) {
                    timerDueUs = Long.MAX_VALUE;
                    execute(() -> {});
                }
            });
        }
    }

    void setPaused(boolean newPaused) {
        paused = newPaused;
        if (!paused) {
            resumeTimeMs = scheduler.getTimeMs();
            List<Runnable> tasks = List.copyOf(pausedTasks);
            pausedTasks.clear();
            tasks.forEach(this::execute);
        }
    }

    void stop() {
        stopped = true;
        paused = false;
        leaderTerm = 0;
    }

    @Override
    public void restore() {
        appliedCount = ObservedStore.readAppliedCount(diskStore);
        broker.restore();
        CalendarChecker.checkView(this, broker.getLocalView());
    }

    @Override
    public void applyEntry(byte[] entry) {
        scheduler.addToTrace(Arrays.hashCode(entry));
        federation.deferChecks(() -> {
            List<Write> writes = store.recordWrites(() -> broker.applyEntry(entry));
            domain.getCommittedLog().recordApplication(this, appliedCount++, entry, writes, store::listVisibleWrites);
            ObservedStore.writeAppliedCount(diskStore, appliedCount);
        });
    }

    @Override
    public void onLeadershipGained(int term) {
        federation.trace("%s leads in term %d", this, term);
        leaderTerm = term;
        broker.onLeadershipGained(term);
        federation.getNetwork().scheduleSessionUpdate();
    }

    @Override
    public void onLeaderObserved(int term) {
        broker.onLeaderObserved(term);
    }

    @Override
    public int getFirstLiveTerm() {
        return broker.getFirstLiveTerm();
    }

    @Override
    public void onRollbackSuspected() {
        broker.onRollbackSuspected();
    }

    @Override
    public void onLeadershipLost() {
        federation.trace("%s has lost leadership", this);
        leaderTerm = 0;
        sessions.clear();
        broker.onLeadershipLost();
        federation.getNetwork().scheduleSessionUpdate();
    }

    @Override
    public Urgency getUrgency() {
        return broker.getUrgency();
    }

    @Override
    public long getDeadlineMs(int budgetMs) {
        return broker.getDeadlineMs(budgetMs);
    }

    @Override
    public byte[] pollEntry() {
        byte[] entry = broker.pollEntry();
        Verify.verify(entry.length <= LeaderLog.MAX_ENTRY_BYTES, "%s proposes an entry of size=%s", this, entry.length);
        return entry;
    }

    @Override
    public long getMonotonicMs() {
        return monotonicOriginMs + scheduler.getTimeMs();
    }

    @Override
    public int getBorderDistanceMs(String neighbourId) {
        return (int) (2 * federation.getNetwork().getDelayUs(domain.getId(), neighbourId) / 1000);
    }

    @Override
    public OptionalLong getMajorityTimeMs() {
        clockReadCount++;
        return domain.isIsolated(index) ? OptionalLong.empty() : OptionalLong.of(domain.getMajorityTimeMs());
    }

    /** Each node has a machine of its own, which a crash does not boot again. See {@link Federation#rebootMachines}. */
    @Override
    public Optional<BootClock> readBootClock() {
        return Optional.of(BootClock.newBuilder()
                .setId(domain.getId() + index + "/" + federation.getBootCount())
                .setTimeMs(scheduler.getTimeMs())
                .build());
    }

    @Override
    public long getLocalTimeMs() {
        return domain.getClockTimeMs(index);
    }

    @Override
    public DiskSpace getDiskSpace() {
        return domain.getDiskSpace();
    }

    @Override
    public RandomGenerator getRandom() {
        return scheduler.getRandom();
    }

    @Override
    public long createSecret() {
        return scheduler.getRandom().nextLong();
    }

    @Override
    public void sendSignal(String domainId, Signal signal) {
        // The estimate for the flat form of a signal counts its offers and receipts twice.
        int byteCount = SignalCodec.getMaxBytes(new PeerSignal.Message(signal))
                * (signal.getType() == Signal.Type.COMMIT ? 2 : 1);
        Verify.verify(
                byteCount <= SignalCodec.MAX_SIGNAL_BYTES,
                "%s sends a %s of size=%s",
                this,
                signal.getType(),
                byteCount);
        federation.getNetwork().sendSignal(this, domainId, signal);
    }

    @Override
    public DescriptorSigner getDescriptorSigner() {
        return new SimulatedSigner();
    }

    /** Other events can change the state meanwhile, as they do beside a worker thread. */
    @Override
    public <T> void runInBackground(Supplier<T> work, Consumer<T> onResult) {
        T result = work.get();
        schedule(PAGE_DURATION_US, () -> onResult.accept(result));
    }

    /** Only the transport and the API consume the committed configuration. */
    @Override
    public void onConfigDurable(DomainConfig config) {}

    @Override
    public void logEvent(String event, String reservationId, String detail) {
        Verify.verify(
                !event.equals("receipts_omitted")
                        || federation.listDomains().size()
                                < federation.getSpec().listDomainIds().size(),
                "%s omits receipts of %s, although no domain is impersonated",
                this,
                reservationId);
        federation.trace("%s logs %s %s %s", this, event, reservationId, detail);
    }

    public Broker getBroker() {
        return broker;
    }

    public SimulatedDomain getDomain() {
        return domain;
    }

    public long getSimulationTimeMs() {
        return scheduler.getTimeMs();
    }

    public List<String> listDisconnectedNeighbours() {
        return federation.getSpec().getNeighbours(domain.getId()).stream()
                .filter(id -> !sessions.containsKey(id))
                .toList();
    }

    public int getIndex() {
        return index;
    }

    /** A measure of work, because the broker reads the time of day for each reservation that it plans, holds or releases. */
    public long getClockReadCount() {
        return clockReadCount;
    }

    public int getAppliedCount() {
        return appliedCount;
    }

    public KeyValueStore getDiskStore() {
        return diskStore;
    }

    /** Returns the virtual time at which the last pause ended. */
    public long getResumeTimeMs() {
        return resumeTimeMs;
    }

    int getLeaderTerm() {
        return leaderTerm;
    }

    public boolean hasSession() {
        return !sessions.isEmpty();
    }

    public boolean isLeader() {
        return leaderTerm > 0;
    }

    public boolean isPaused() {
        return paused;
    }

    public boolean isStopped() {
        return stopped;
    }

    @Override
    public String toString() {
        return domain.getId() + "-n" + index;
    }
}
