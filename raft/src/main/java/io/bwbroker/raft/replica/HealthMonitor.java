package io.bwbroker.raft.replica;

import io.bwbroker.core.state.DomainState;
import io.bwbroker.raft.log.DurableRaftLog;
import io.bwbroker.raft.replica.GroupMessage.HealthReport;
import io.bwbroker.raft.replica.GroupMessage.HealthRequest;
import java.util.Arrays;
import java.util.BitSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the leader's own health. While the leader lacks a neighbour, syncs slowly or loses packets,
 * it asks its followers for the same measurements, and hands over to one that stays clearly better. A fault that the
 * followers share therefore moves nothing. It also asks the followers that its {@link LeaderPreference} ranks higher, and hands over to one
 * that stays no worse. See journal/decisions/leader-health.md.
 */
final class HealthMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(HealthMonitor.class);
    private static final long CHECK_INTERVAL_MS = 100;
    /** A new leader is still opening its sessions. */
    private static final long START_DELAY_MS = 1000;

    /** How long a follower must reach more neighbours than the leader. */
    private static final long REACH_PERIOD_MS = 300;
    /** How long a follower must have the better disk or network. */
    private static final long SPEED_PERIOD_MS = 700;
    /** A health request, a health report or a loss report of this age says nothing about the present. */
    static final long MESSAGE_LIFETIME_MS = 1000;

    private static final int SLOW_SYNC_MS = 25;
    /** A better follower syncs this many times faster. */
    private static final int SYNC_FACTOR = 5;

    private static final int LOSS_WINDOW_MESSAGE_COUNT = 200;
    private static final double MIN_LOSS_RATE = 0.02;
    /** After a loss the leader sends probes for this long, because its entries may be too few to show a rate. */
    private static final long PROBING_DURATION_MS = 400;

    private static final long PROBE_INTERVAL_MS = 2;
    /** Bounds the cost of probes on a network that always loses a little. */
    private static final long MIN_PROBING_INTERVAL_MS = 1500;

    /** A follower counts as better from this many probes on, and sends several times as many during the period. */
    private static final int MIN_FOLLOWER_MESSAGE_COUNT = 100;

    static final int MAX_FOLLOWER_LOSS_COUNT = 2;

    /** A preferred follower must have the entries of this age. A lazy one gets them with the next heartbeat. */
    private static final long MAX_REPLICATION_LAG_MS = 750;

    /** {@code syncMs} and {@code lossRate} are 0 unless they are bad. */
    private record Health(BitSet missingNeighbours, int syncMs, double lossRate) {
        static final Health GOOD = new Health(new BitSet(), 0, 0);

        boolean isGood() {
            return missingNeighbours.isEmpty() && syncMs == 0 && lossRate == 0;
        }
    }

    private static final class Follower {
        long lastReportMs;
        /** Whether it is better in what the leader lacks, so that all of its neighbours are worth probing. */
        boolean isSuccessorCandidate;
        /** Since when every report has been better, or 0. */
        long betterSinceMs;

        /** Where the leader's log ended at {@code catchUpStartMs}. */
        long catchUpOffset;

        long catchUpStartMs;
    }

    private final NetworkProbe probe;
    private final ReplicaClock clock;
    private final DurableRaftLog log;
    private final MemberLinks links;
    private final LeadershipTransfer transfer;
    private final FetchScheduler fetches;
    private final LossCounters lossCounters;
    private final LeaderPreference preference;
    private final RaftEngine engine;
    private final GroupMembers members;
    private final Follower[] followers;
    /** The term that the following fields describe. */
    private int term = -1;

    private Health health = Health.GOOD;
    private final LossMeter lossMeter;
    private long nextCheckMs;
    private long checkedStallCount;
    private long probingStartMs;
    private long nextProbeMs;
    private boolean askingFollowers;

    HealthMonitor(
            ReplicaEnvironment environment,
            ReplicaClock clock,
            DurableRaftLog log,
            RaftEngine engine,
            MemberLinks links,
            LeadershipTransfer transfer,
            FetchScheduler fetches,
            LossCounters lossCounters,
            LeaderPreference preference) {
        this.engine = engine;
        this.preference = preference;
        this.probe = environment.networkProbe();
        this.clock = clock;
        this.log = log;
        this.links = links;
        this.transfer = transfer;
        this.fetches = fetches;
        this.lossCounters = lossCounters;
        lossMeter = new LossMeter(environment, clock, links, lossCounters, LOSS_WINDOW_MESSAGE_COUNT);
        members = environment.members();
        followers = new Follower[Membership.MAX_MEMBER_COUNT];
        Arrays.setAll(followers, _ -> new Follower());
    }

    /** Returns the delay until more work is due. A healthy leader checks only when something else wakes it. */
    long poll() {
        if (!engine.getQuorum().isLeader() || members.getVoterCount() == 1) {
            return ReplicaClock.NO_DEADLINE_MS;
        }
        long nowMs = clock.getElapsedMs();
        if (term != engine.getQuorum().epoch()) {
            term = engine.getQuorum().epoch();
            health = Health.GOOD;
            askingFollowers = false;
            lossMeter.reset();
            nextCheckMs = nowMs + START_DELAY_MS;
        }
        if (nowMs >= nextCheckMs) {
            nextCheckMs = nowMs + CHECK_INTERVAL_MS;
            health = measureHealth();
            askingFollowers = false;
            for (int index = 0; index < followers.length; index++) {
                Follower follower = followers[index];
                if (health.isGood() || nowMs - follower.lastReportMs > MESSAGE_LIFETIME_MS) {
                    follower.isSuccessorCandidate = false;
                    follower.betterSinceMs = 0;
                }
                if (!health.isGood() || isPreferredCandidate(index)) {
                    askingFollowers = true;
                    boolean measuresLoss = health.lossRate > 0 || preference.isLossSuspected(index);
                    links.sendMessage(index, new HealthRequest(selectNeighbours(index), measuresLoss));
                }
            }
        }
        if (nowMs - probingStartMs < PROBING_DURATION_MS) {
            if (nowMs >= nextProbeMs) {
                nextProbeMs = nowMs + PROBE_INTERVAL_MS;
                lossCounters.sendProbes(-1);
            }
            return nextProbeMs - nowMs;
        }
        return askingFollowers ? nextCheckMs - nowMs : ReplicaClock.NO_DEADLINE_MS;
    }

    void handleReport(int senderIndex, MessageHeader header, HealthReport report) {
        if (!engine.getQuorum().isLeader() || term != engine.getQuorum().epoch()) {
            return;
        }
        Follower follower = followers[senderIndex];
        long nowMs = clock.getElapsedMs();
        follower.lastReportMs = nowMs;
        if (preference.isPreferred(senderIndex)) {
            checkPreferredFollower(senderIndex, header, report);
        }
        // A follower that has stalled repeatedly shares a starved machine, where timings say little.
        boolean faster = header.lagMs() < ReplicaClock.LAG_UNIT_MS && isFaster(report);
        follower.isSuccessorCandidate = header.canSucceedLeader()
                && (faster || report.reachableNeighbours().intersects(health.missingNeighbours));
        int gainedNeighbourCount = report.reachableNeighbours().cardinality()
                - (probe.getNeighbourCount() - health.missingNeighbours.cardinality());
        if (!follower.isSuccessorCandidate || gainedNeighbourCount < (faster ? 0 : 1)) {
            follower.betterSinceMs = 0;
            return;
        }
        if (follower.betterSinceMs == 0) {
            follower.betterSinceMs = nowMs;
        }
        long periodMs = faster ? SPEED_PERIOD_MS : clock.toElapsedDelayMs(REACH_PERIOD_MS);
        if (nowMs - follower.betterSinceMs >= periodMs && !transfer.isInProgress()) {
            LOGGER.warn("Handing leadership to member {}: this node has {}, that one {}", senderIndex, health, report);
            follower.betterSinceMs = 0;
            transfer.beginTransfer(senderIndex);
        }
    }

    private boolean isPreferredCandidate(int memberIndex) {
        return preference.isPreferred(memberIndex) && links.isVoterConnected(memberIndex);
    }

    private void checkPreferredFollower(int memberIndex, MessageHeader header, HealthReport report) {
        Follower follower = followers[memberIndex];
        long nowMs = clock.getElapsedMs();
        boolean isDiskSlow =
                report.syncMs() >= Math.max(SLOW_SYNC_MS, 2 * log.getSyncTimer().getUpperBoundMs());
        if (header.records().get(memberIndex).logOffset() >= follower.catchUpOffset) {
            if (isDiskSlow && follower.catchUpOffset == log.endOffset().offset() && !transfer.isInProgress()) {
                // An idle follower would report its last syncs for ever.
                engine.appendRecord(EntrySerde.BARRIER);
            }
            follower.catchUpOffset = log.endOffset().offset();
            follower.catchUpStartMs = nowMs;
        }
        boolean healthy = header.canSucceedLeader()
                && report.ready()
                // A later format would lock out the members that have not been upgraded yet.
                && report.formatVersion() == DomainState.FORMAT_VERSION
                && nowMs - follower.catchUpStartMs < MAX_REPLICATION_LAG_MS
                && header.lagMs() < Math.max(ReplicaClock.LAG_UNIT_MS, 2 * clock.getLocalLagMs())
                && report.reachableNeighbours().cardinality()
                        >= probe.getNeighbourCount() - health.missingNeighbours.cardinality()
                && !isDiskSlow
                && (report.lossCount() <= MAX_FOLLOWER_LOSS_COUNT
                        || report.lossCount()
                                < Math.max(MIN_LOSS_RATE / 2, health.lossRate / 2) * report.messageCount());
        if (preference.recordHealth(memberIndex, healthy) && !transfer.isInProgress()) {
            LOGGER.info("Handing leadership to the preferred member {}", memberIndex);
            preference.recordTransfer(memberIndex);
            transfer.beginTransfer(memberIndex);
        }
    }

    private Health measureHealth() {
        BitSet missingNeighbours = probe.findReachableNeighbours();
        missingNeighbours.flip(0, probe.getNeighbourCount());
        int syncMs = log.getSyncTimer().getLowerBoundMs();
        // The stalls of a starved process also lengthen its syncs, and then say nothing about the disk.
        int lagMs = clock.getLocalLagMs();
        boolean isDiskSlow = syncMs >= SLOW_SYNC_MS && (lagMs < ReplicaClock.LAG_UNIT_MS || syncMs > lagMs);
        return new Health(missingNeighbours, isDiskSlow ? syncMs : 0, measureLossRate());
    }

    /** Loss on one connection may be the follower's, and one loss on each may have been a short partition. */
    private double measureLossRate() {
        long nowMs = clock.getElapsedMs();
        if (lossMeter.takeSample(-1) > 0 && nowMs - probingStartMs >= MIN_PROBING_INTERVAL_MS) {
            probingStartMs = nowMs;
        }
        // A lost acknowledgement stalls a commit, and only the answer to a probe reports it.
        if (fetches.getStallCount() != checkedStallCount || lossMeter.getLossCount() > 0) {
            checkedStallCount = fetches.getStallCount();
            lossCounters.sendProbes(-1);
        }
        double lossRate = (double) lossMeter.getLossCount() / Math.max(1, lossMeter.getMessageCount());
        boolean beginning = lossRate >= MIN_LOSS_RATE && lossMeter.countLossyConnections(2) >= 2;
        // The window is short, and often has too few messages to a lazy follower to include a loss.
        boolean continuing = health.lossRate > 0;
        return beginning || continuing ? lossRate : 0;
    }

    private BitSet selectNeighbours(int memberIndex) {
        if (!followers[memberIndex].isSuccessorCandidate && !preference.isPreferred(memberIndex)) {
            return health.missingNeighbours;
        }
        BitSet allNeighbours = new BitSet();
        allNeighbours.set(0, probe.getNeighbourCount());
        return allNeighbours;
    }

    /** A follower with a slow disk never counts as better for its network, so no two members can be better in turn. */
    private boolean isFaster(HealthReport report) {
        if (health.syncMs > 0 && report.syncMs() * SYNC_FACTOR <= health.syncMs) {
            return true;
        }
        return health.lossRate > 0
                && report.messageCount() >= MIN_FOLLOWER_MESSAGE_COUNT
                && report.lossCount() <= MAX_FOLLOWER_LOSS_COUNT
                && report.syncMs() < Math.max(SLOW_SYNC_MS, 2 * health.syncMs);
    }
}
