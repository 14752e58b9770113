package io.bwbroker.raft.replica;

import io.bwbroker.core.state.DomainState;
import io.bwbroker.raft.log.DurableRaftLog;
import io.bwbroker.raft.replica.GroupMessage.HealthReport;
import io.bwbroker.raft.replica.GroupMessage.HealthRequest;
import java.util.BitSet;
import java.util.function.BooleanSupplier;

/** The follower's side of {@link HealthMonitor}. It measures only what its leader asks for, and only while it asks. */
final class HealthReporter {
    /** The size of a packet loss measurement. */
    private static final int PROBE_MESSAGE_COUNT = 2000;

    private static final long PROBE_INTERVAL_MS = 1;

    private final ReplicaEnvironment environment;
    private final ReplicaClock clock;
    private final DurableRaftLog log;
    private final RaftEngine engine;
    private final MemberLinks links;
    private final LossCounters lossCounters;
    private final LossMeter lossMeter;
    private final UplinkMonitor uplinkMonitor;
    private final BooleanSupplier ready;

    /** The leader that is asking, or -1. */
    private int leaderIndex = -1;

    private long deadlineMs;
    private boolean sendingProbes;
    private long nextProbeMs;

    HealthReporter(
            ReplicaEnvironment environment,
            ReplicaClock clock,
            DurableRaftLog log,
            RaftEngine engine,
            MemberLinks links,
            LossCounters lossCounters,
            UplinkMonitor uplinkMonitor,
            BooleanSupplier ready) {
        this.ready = ready;
        this.environment = environment;
        this.clock = clock;
        this.log = log;
        this.engine = engine;
        this.links = links;
        this.lossCounters = lossCounters;
        this.uplinkMonitor = uplinkMonitor;
        lossMeter = new LossMeter(environment, clock, links, lossCounters, PROBE_MESSAGE_COUNT);
    }

    void handleRequest(int senderIndex, HealthRequest request) {
        if (senderIndex != engine.getQuorum().leaderIdOrSentinel()) {
            return;
        }
        if (leaderIndex != senderIndex) {
            leaderIndex = senderIndex;
            lossMeter.reset();
        }
        deadlineMs = clock.getElapsedMs() + HealthMonitor.MESSAGE_LIFETIME_MS;
        if (request.measuresLoss()) {
            lossMeter.takeSample(leaderIndex);
        }
        int messageCount = lossMeter.getMessageCount();
        int lossCount = lossMeter.getLossCount();
        // A complete or failed measurement pauses until it has left the window of the meter.
        sendingProbes = request.measuresLoss()
                && messageCount < PROBE_MESSAGE_COUNT
                && lossCount <= HealthMonitor.MAX_FOLLOWER_LOSS_COUNT;
        NetworkProbe probe = environment.networkProbe();
        probe.probeNeighbours(request.neighbours());
        // A throttled uplink delays entries as a slow disk does, so the leader's disk must not hand the role back.
        int syncMs = Math.max(log.getSyncTimer().getUpperBoundMs(), uplinkMonitor.getRecentEntryDelayMs());
        links.sendMessage(
                senderIndex,
                new HealthReport(
                        probe.findReachableNeighbours(),
                        syncMs,
                        messageCount,
                        lossCount,
                        ready.getAsBoolean(),
                        DomainState.FORMAT_VERSION));
    }

    /** Sends the messages of a loss measurement to the other followers. Returns the delay until more work is due. */
    long poll() {
        if (leaderIndex < 0) {
            return ReplicaClock.NO_DEADLINE_MS;
        }
        long nowMs = clock.getElapsedMs();
        if (nowMs >= deadlineMs || leaderIndex != engine.getQuorum().leaderIdOrSentinel()) {
            leaderIndex = -1;
            environment.networkProbe().probeNeighbours(new BitSet());
            return ReplicaClock.NO_DEADLINE_MS;
        }
        if (!sendingProbes) {
            return deadlineMs - nowMs;
        }
        if (nowMs >= nextProbeMs) {
            nextProbeMs = nowMs + PROBE_INTERVAL_MS;
            lossCounters.sendProbes(leaderIndex);
        }
        return nextProbeMs - nowMs;
    }
}
