package io.bwbroker.simulation.check;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Signal;
import io.bwbroker.simulation.federation.Envelope;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Records when a path was unreachable: one of its borders had no session, or its origin was paused or had to repeat an unanswered signal. */
final class ReachabilityModel {
    private final SetMultimap<SimulatedNode, List<Object>> sentSignals = HashMultimap.create();

    /** The latest times, by path, by border and by domain. */
    private final Map<List<String>, Long> repetitionTimesMs = new HashMap<>();

    private final Map<List<String>, Long> disconnectedTimesMs = new HashMap<>();
    private final Map<String, Long> resumeTimesMs = new HashMap<>();

    /** By reservation ID. */
    private final Map<String, Long> firstSignalTimesMs = new HashMap<>();

    /** {@code sender} belongs to the origin of {@code attempt}. */
    void recordSignal(SimulatedNode sender, Attempt attempt, Signal signal) {
        firstSignalTimesMs.putIfAbsent(Envelope.getReservationId(attempt), sender.getSimulationTimeMs());
        if (!sentSignals.put(sender, List.of(signal.getAttempt(), signal.getType()))) {
            repetitionTimesMs.put(attempt.getDomainsList(), sender.getSimulationTimeMs());
        }
    }

    void recordLeader(SimulatedNode leader) {
        if (leader.getResumeTimeMs() > 0) {
            resumeTimesMs.merge(leader.getDomain().getId(), leader.getResumeTimeMs(), Math::max);
        }
        for (String neighbourId : leader.listDisconnectedNeighbours()) {
            disconnectedTimesMs.put(List.of(leader.getDomain().getId(), neighbourId), leader.getSimulationTimeMs());
        }
    }

    /** A missing session counts only once the request {@code replacementId} has sent a signal, because an earlier one cannot delay its release. */
    boolean wasUnreachable(List<String> path, long sinceMs, String replacementId) {
        long minDisconnectedMs = Math.max(sinceMs, firstSignalTimesMs.getOrDefault(replacementId, sinceMs));
        return repetitionTimesMs.getOrDefault(path, Long.MIN_VALUE) >= sinceMs
                || resumeTimesMs.getOrDefault(path.getFirst(), Long.MIN_VALUE) >= sinceMs
                || IntStream.range(1, path.size())
                        .anyMatch(index ->
                                disconnectedTimesMs.getOrDefault(path.subList(index - 1, index + 1), Long.MIN_VALUE)
                                        >= minDisconnectedMs);
    }
}
