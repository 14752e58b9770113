package io.bwbroker.simulation.check;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.FaultLog;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Records when a path was unreachable: one of its borders had no session, or its origin was paused or had to repeat an unanswered signal. That counts only together with an injected fault on the path. */
final class ReachabilityModel {
    private static final long SILENCE_MS = 1_000;

    /** {@code answerTimeMs} is {@code Long.MAX_VALUE} until the node that has last sent the {@code RELEASE} has its final answer. */
    private record RepeatedRelease(SimulatedNode sender, long answerTimeMs) {}

    private final SetMultimap<SimulatedNode, List<Object>> sentSignals = HashMultimap.create();

    /** The latest times, by path, by border and by domain. */
    private final Map<List<String>, Long> repetitionTimesMs = new HashMap<>();

    private final Map<List<String>, Long> disconnectedTimesMs = new HashMap<>();
    private final Map<String, Long> resumeTimesMs = new HashMap<>();

    /** When the first {@code COMMIT} was sent, by reservation ID. */
    private final Map<String, Long> commitTimesMs = new HashMap<>();

    /** When the first {@code RELEASE} was sent, by reservation ID. */
    private final Map<String, Long> releaseTimesMs = new HashMap<>();

    /** By reservation ID. */
    private final Map<String, RepeatedRelease> repeatedReleases = new HashMap<>();

    private FaultLog faults;

    /** {@code sender} belongs to the origin of {@code attempt}. */
    void recordSignal(SimulatedNode sender, Attempt attempt, Signal signal) {
        if (signal.getType() == Signal.Type.COMMIT) {
            commitTimesMs.putIfAbsent(Envelope.getReservationId(attempt), sender.getSimulationTimeMs());
        }
        boolean isRepetition = !sentSignals.put(sender, List.of(signal.getAttempt(), signal.getType()));
        if (isRepetition) {
            repetitionTimesMs.put(attempt.getDomainsList(), sender.getSimulationTimeMs());
        }
        if (signal.getType() == Signal.Type.RELEASE) {
            String id = Envelope.getReservationId(attempt);
            releaseTimesMs.putIfAbsent(id, sender.getSimulationTimeMs());
            if (isRepetition || repeatedReleases.containsKey(id)) {
                repeatedReleases.put(id, new RepeatedRelease(sender, Long.MAX_VALUE));
            }
        }
    }

    void recordArrival(SimulatedNode receiver, Signal signal) {
        if (signal.getType() == Signal.Type.RELEASED && !signal.getCreditDeferred() && !repeatedReleases.isEmpty()) {
            repeatedReleases.computeIfPresent(
                    Envelope.getReservationId(Envelope.parseAttempt(signal.getAttempt())),
                    (_, release) -> release.sender() == receiver
                            ? new RepeatedRelease(
                                    receiver, Math.min(release.answerTimeMs(), receiver.getSimulationTimeMs()))
                            : release);
        }
    }

    void recordLeader(SimulatedNode leader) {
        faults = leader.getDomain().getFederation().getFaults();
        if (leader.getResumeTimeMs() > 0) {
            resumeTimesMs.merge(leader.getDomain().getId(), leader.getResumeTimeMs(), Math::max);
        }
        for (String neighbourId : leader.listDisconnectedNeighbours()) {
            disconnectedTimesMs.put(List.of(leader.getDomain().getId(), neighbourId), leader.getSimulationTimeMs());
        }
    }

    /**
     * Returns whether {@code path} was unreachable after {@code sinceMs} for the release of {@code oldId}, which follows the commit of {@code replacementId}.
     * An origin with a long resend interval finds the path silent before it repeats anything. While its markers are lost, it repeats that release more rarely.
     */
    boolean wasUnreachable(List<String> path, String oldId, String replacementId, long sinceMs, long nowMs) {
        if (!faults.hasAffected(path, sinceMs)) {
            return false;
        }
        long commitMs = commitTimesMs.getOrDefault(replacementId, sinceMs);
        long minDisconnectedMs = Math.max(sinceMs, commitMs);
        RepeatedRelease release = repeatedReleases.get(oldId);
        // A repeated COMMIT delays the release, whose own silence then begins later.
        return LongStream.of(commitMs, releaseTimesMs.getOrDefault(oldId, commitMs))
                        .anyMatch(sentMs -> sinceMs <= sentMs + SILENCE_MS && sentMs + SILENCE_MS <= nowMs)
                || (release != null && release.answerTimeMs() >= sinceMs)
                || repetitionTimesMs.getOrDefault(path, Long.MIN_VALUE) >= sinceMs
                || resumeTimesMs.getOrDefault(path.getFirst(), Long.MIN_VALUE) >= sinceMs
                || IntStream.range(1, path.size())
                        .anyMatch(index ->
                                disconnectedTimesMs.getOrDefault(path.subList(index - 1, index + 1), Long.MIN_VALUE)
                                        >= minDisconnectedMs);
    }
}
