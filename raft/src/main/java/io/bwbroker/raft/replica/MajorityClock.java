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

    /** See {@link Replica#getMajorityTimeMs}. */
    OptionalLong getMajorityTimeMs(long referenceTimeMs) {
        long nowMs = clock.readElapsedMs();
        offsetsMs[environment.localIndex()] = environment.wallClockMs().getAsLong() - nowMs;
        int knownCount = 0;
        for (long offsetMs : offsetsMs) {
            if (offsetMs != UNKNOWN) {
                sortedOffsetsMs[knownCount++] = offsetMs;
            }
        }
        if (knownCount < environment.getMajorityCount()) {
            return OptionalLong.empty();
        }
        Arrays.sort(sortedOffsetsMs, 0, knownCount);
        // A clock can be right only if at most a minority is later, and at most a minority earlier.
        int maxWrongCount = offsetsMs.length - environment.getMajorityCount();
        long timeMs = nowMs + sortedOffsetsMs[maxWrongCount];
        for (int index = knownCount - 1 - maxWrongCount; index < maxWrongCount; index++) {
            long candidateMs = nowMs + sortedOffsetsMs[index];
            if (Math.abs(candidateMs - referenceTimeMs) < Math.abs(timeMs - referenceTimeMs)) {
                timeMs = candidateMs;
            }
        }
        return OptionalLong.of(timeMs);
    }
}
