package io.bwbroker.raft.replica;

import java.util.Arrays;
import java.util.OptionalLong;

/** Estimates the members' wall clocks from the last reading that each one sent. */
final class MajorityClock {
    private static final long UNKNOWN = Long.MIN_VALUE;

    private final ReplicaEnvironment environment;
    private final ReplicaClock clock;
    /** Each member's Unix time minus the local monotonic time, so that a local clock jump changes no other entry. */
    private final long[] offsetsMs;

    private final long[] sortedOffsetsMs;

    MajorityClock(ReplicaEnvironment environment, ReplicaClock clock) {
        this.environment = environment;
        this.clock = clock;
        offsetsMs = new long[environment.memberCount()];
        Arrays.fill(offsetsMs, UNKNOWN);
        sortedOffsetsMs = offsetsMs.clone();
    }

    void recordTime(int memberIndex, long wallClockMs) {
        offsetsMs[memberIndex] = wallClockMs - clock.getElapsedMs();
    }

    OptionalLong getMajorityTimeMs() {
        long nowMs = clock.readElapsedMs();
        offsetsMs[environment.localIndex()] = environment.wallClockMs().getAsLong() - nowMs;
        System.arraycopy(offsetsMs, 0, sortedOffsetsMs, 0, offsetsMs.length);
        Arrays.sort(sortedOffsetsMs);
        long offsetMs = sortedOffsetsMs[offsetsMs.length - environment.getMajorityCount()];
        return offsetMs == UNKNOWN ? OptionalLong.empty() : OptionalLong.of(nowMs + offsetMs);
    }
}
