package io.bwbroker.raft.replica;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a follower's wait for a leader whose machine is lost or cut off. The fetch timeout must outlast the stalls of a
 * busy process, but the kernel of such a process still acknowledges data. So a follower that misses a heartbeat sends a
 * probe, and starts an election if no TCP acknowledgement follows. See journal/decisions/failover-times.md.
 */
final class LostLeaderDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(LostLeaderDetector.class);

    private final NetworkProbe probe;
    private final ReplicaClock clock;
    private final RaftEngine engine;
    private final MemberLinks links;
    private final long probeDelayMs;
    /** By default more than twice the 40 ms for which Linux delays an acknowledgement. */
    private final long minAckTimeoutMs;

    /** The time of the leader's last message when the latest probe was sent. */
    private long probedReceiveMs;

    private long probeElapsedMs;
    private long ackDeadlineMs = Long.MAX_VALUE;

    LostLeaderDetector(
            ReplicaEnvironment environment,
            ReplicaOptions options,
            ReplicaClock clock,
            RaftEngine engine,
            MemberLinks links) {
        this.probe = environment.networkProbe();
        this.clock = clock;
        this.engine = engine;
        this.links = links;
        probeDelayMs = Math.max(options.heartbeatIntervalMs() * 9L / 8, options.fetchTimeoutMs() * 2L / 5);
        minAckTimeoutMs = options.fetchTimeoutMs() / 5;
    }

    /** Returns the delay until more work is due. */
    long poll() {
        int leaderIndex = engine.getFollowedIndex();
        if (leaderIndex < 0 || !links.isConnected(leaderIndex)) {
            return ReplicaClock.NO_DEADLINE_MS;
        }
        long nowMs = clock.milliseconds();
        long receiveMs = links.getLastReceiveMs(leaderIndex);
        if (receiveMs != probedReceiveMs) {
            if (nowMs < receiveMs + probeDelayMs) {
                return clock.toElapsedDelayMs(receiveMs + probeDelayMs - nowMs);
            }
            probedReceiveMs = receiveMs;
            probeElapsedMs = clock.getElapsedMs();
            ackDeadlineMs = nowMs + Math.max(minAckTimeoutMs, 2 * probe.getRoundTripMs(leaderIndex));
            links.sendMessage(leaderIndex, new GroupMessage.Heartbeat());
        }
        if (nowMs < ackDeadlineMs) {
            return clock.toElapsedDelayMs(Math.min(ackDeadlineMs - nowMs, ReplicaClock.NO_DEADLINE_MS));
        }
        ackDeadlineMs = Long.MAX_VALUE;
        if (probe.isAckOverdue(leaderIndex, clock.getElapsedMs() - probeElapsedMs)) {
            LOGGER.info("The machine of the leader, member {}, acknowledges nothing", leaderIndex);
            engine.setFetchTimeout(0);
        }
        return ReplicaClock.NO_DEADLINE_MS;
    }
}
