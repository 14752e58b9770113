package io.bwbroker.raft.replica;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/** Estimates the members' wall clocks from the last reading that each one sent. */
final class MajorityClock {
    private static final long UNKNOWN = Long.MIN_VALUE;

    /** How far a correct clock may be behind the reference time. */
    private static final long MAX_DRIFT_MS = 2_000;

    private final ReplicaEnvironment environment;
    private final ReplicaClock clock;
    /** Each member's Unix time minus the local monotonic time, so that a local clock jump changes no other entry. */
    private final long[] offsetsMs;

    private final long[] sortedOffsetsMs;

    MajorityClock(ReplicaEnvironment environment, ReplicaClock clock) {
        this.environment = environment;
        this.clock = clock;
        offsetsMs = new long[Membership.MAX_MEMBER_COUNT];
        Arrays.fill(offsetsMs, UNKNOWN);
        sortedOffsetsMs = offsetsMs.clone();
    }

    void recordTime(int memberIndex, long wallClockMs) {
        offsetsMs[memberIndex] = wallClockMs - clock.getElapsedMs();
    }

    void forgetMember(int memberIndex) {
        offsetsMs[memberIndex] = UNKNOWN;
    }

    List<Long> listTimesMs() {
        return Arrays.stream(offsetsMs, 0, environment.members().getIndexCount())
                .mapToObj(offsetMs -> offsetMs == UNKNOWN ? UNKNOWN : offsetMs + clock.getElapsedMs())
                .toList();
    }

    /** Takes another member's {@link #listTimesMs}, so that the clock of a member that is down still counts after a restart of this one. */
    void addUnknownTimes(List<Long> timesMs) {
        for (int index = 0; index < Math.min(offsetsMs.length, timesMs.size()); index++) {
            if (offsetsMs[index] == UNKNOWN && timesMs.get(index) != UNKNOWN) {
                recordTime(index, timesMs.get(index));
            }
        }
    }

    /** See {@link Replica#getMajorityTimeMs}. */
    OptionalLong getMajorityTimeMs(long referenceTimeMs) {
        long nowMs = clock.readElapsedMs();
        offsetsMs[environment.localIndex()] = environment.wallClockMs().getAsLong() - nowMs;
        int knownCount = 0;
        for (int index = 0; index < offsetsMs.length; index++) {
            if (offsetsMs[index] != UNKNOWN && environment.members().isVoter(index)) {
                sortedOffsetsMs[knownCount++] = offsetsMs[index];
            }
        }
        if (knownCount < environment.getMajorityCount()) {
            return OptionalLong.empty();
        }
        Arrays.sort(sortedOffsetsMs, 0, knownCount);
        // A clock can be right only if at most a minority is later, and at most a minority earlier.
        int maxWrongCount = environment.members().getVoterCount() - environment.getMajorityCount();
        int index = Math.min(knownCount - 1 - maxWrongCount, maxWrongCount);
        while (index < maxWrongCount && nowMs + sortedOffsetsMs[index] < referenceTimeMs - MAX_DRIFT_MS) {
            index++;
        }
        return OptionalLong.of(nowMs + sortedOffsetsMs[index]);
    }
}
