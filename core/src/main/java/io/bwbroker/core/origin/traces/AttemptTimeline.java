package io.bwbroker.core.origin.traces;

import static io.bwbroker.proto.Signal.Type.ABORT;
import static io.bwbroker.proto.Signal.Type.BLOCKED;
import static io.bwbroker.proto.Signal.Type.BUSY;
import static io.bwbroker.proto.Signal.Type.CLEAR;
import static io.bwbroker.proto.Signal.Type.COMMIT;
import static io.bwbroker.proto.Signal.Type.COMMITTED;
import static io.bwbroker.proto.Signal.Type.HELD;
import static io.bwbroker.proto.Signal.Type.OVERLOADED;
import static io.bwbroker.proto.Signal.Type.PROBE_REFUSED;
import static io.bwbroker.proto.Signal.Type.REFUSED;
import static io.bwbroker.proto.Signal.Type.UNREACHABLE;

import com.google.common.collect.ImmutableList;
import io.bwbroker.core.api.SetupTrace;
import io.bwbroker.proto.HopTimes;
import io.bwbroker.proto.Signal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the duration of one attempt among its domains. Its signals form a chain, out and back for each phase, and the time between two
 * belongs to the sender of the second. A paused domain cannot measure its pause, but this way it has it. See journal/decisions/setup-traces.md.
 */
final class AttemptTimeline {
    /** A signal of the chain, which the domain at {@code index} has not reported if {@code timeMs} is null. */
    private record Departure(int index, @Nullable Long timeMs) {}

    /** {@code answer} is null while the origin has none. */
    private record Phase(Signal.Type request, Signal.@Nullable Type answer) {}

    private static final List<Signal.Type> FIRST_PHASE_ANSWERS =
            List.of(HELD, CLEAR, BLOCKED, REFUSED, PROBE_REFUSED, BUSY, OVERLOADED, UNREACHABLE);

    private final RecentSetups.Attempt attempt;
    private final long defaultEndMs;
    private final boolean isLast;
    /** By the index in the path, on the origin's clock. An unknown domain has none. */
    private final List<Map<Signal.Type, Long>> timesMs = new ArrayList<>();

    private final @Nullable HopTimes[] answers;

    /** An attempt without an answer or an abort ends at {@code defaultEndMs}. {@code isLast} means that the setup has no later attempt. */
    AttemptTimeline(RecentSetups.Attempt attempt, long defaultEndMs, boolean isLast) {
        this.attempt = attempt;
        this.defaultEndMs = defaultEndMs;
        this.isLast = isLast;
        answers = new HopTimes[attempt.domains().size()];
        attempt.domains().forEach(_ -> timesMs.add(new EnumMap<>(Signal.Type.class)));
    }

    RecentSetups.Attempt getAttempt() {
        return attempt;
    }

    /** {@code answerMs} estimates when the domain has answered. A repeated answer is ignored. */
    void addAnswer(HopTimes answer, long answerMs) {
        if (answers[answer.getIndex()] == null) {
            answers[answer.getIndex()] = answer;
            for (HopTimes.SentSignal signal : answer.getSignalsList()) {
                timesMs.get(answer.getIndex())
                        .put(signal.getType(), answerMs - Math.clamp(signal.getAgeMs(), 0, Integer.MAX_VALUE));
            }
        }
    }

    /** Returns whether every domain that the query has been sent to has answered. */
    boolean isComplete() {
        for (HopTimes answer : answers) {
            if (answer == null || !answer.getForwarded()) {
                return answer != null;
            }
        }
        return true;
    }

    /** Its start is relative to {@code arrivalMs}. */
    SetupTrace.Attempt summarize(long arrivalMs) {
        List<Phase> phases = listPhases();
        for (int index = 1; index < timesMs.size(); index++) {
            alignClock(index, phases);
        }
        List<Departure> chain = new ArrayList<>();
        long endMs = attempt.timeMs();
        for (Phase phase : phases) {
            long startMs = endMs;
            Long answerMs = findTimeMs(0, phase.answer);
            endMs = Math.max(
                    startMs, answerMs != null ? answerMs : timesMs.getFirst().getOrDefault(ABORT, defaultEndMs));
            appendDepartures(chain, phase, 0, startMs, endMs);
        }
        chain.add(new Departure(0, endMs));

        long[] durationsMs = new long[timesMs.size()];
        long previousMs = attempt.timeMs();
        // A missing signal leaves the time until the next one with the domain that should have sent it.
        int ownerIndex = -1;
        for (Departure departure : chain) {
            ownerIndex = ownerIndex < 0 ? departure.index : ownerIndex;
            if (departure.timeMs != null) {
                durationsMs[ownerIndex] += departure.timeMs - previousMs;
                previousMs = departure.timeMs;
                ownerIndex = -1;
            }
        }
        int lastIndex = chain.stream().mapToInt(Departure::index).max().orElseThrow();
        return new SetupTrace.Attempt(
                attempt.type(),
                attempt.timeMs() - arrivalMs,
                endMs - attempt.timeMs(),
                phases.getLast().answer,
                IntStream.rangeClosed(0, lastIndex)
                        .mapToObj(index -> new SetupTrace.Hop(
                                attempt.domains().get(index), isKnown(index) ? durationsMs[index] : null))
                        .collect(ImmutableList.toImmutableList()),
                IntStream.rangeClosed(0, lastIndex)
                        .mapToLong(index -> isKnown(index) ? 0 : durationsMs[index])
                        .sum());
    }

    private List<Phase> listPhases() {
        Map<Signal.Type, Long> own = timesMs.getFirst();
        if (own.containsKey(COMMIT) || own.containsKey(COMMITTED)) {
            return List.of(
                    new Phase(attempt.type(), HELD), new Phase(COMMIT, own.containsKey(COMMITTED) ? COMMITTED : null));
        }
        // The origin leaves a route at BLOCKED, but refuses the request only when the refusal is durable.
        Signal.Type answer = Stream.of(REFUSED, PROBE_REFUSED)
                .filter(type -> isLast && own.containsKey(type))
                .findFirst()
                .orElse(findFirstAnswer(0));
        return List.of(new Phase(attempt.type(), answer));
    }

    /** The estimate of a clock assumes a query as fast as its answer. This corrects it if a signal would precede its cause. */
    private void alignClock(int index, List<Phase> phases) {
        long minShiftMs = Long.MIN_VALUE;
        long maxShiftMs = Long.MAX_VALUE;
        for (Phase phase : phases) {
            Long causeMs = findTimeMs(index - 1, phase.request);
            Long answerMs = findTimeMs(index, phase.answer);
            Long firstMs = timesMs.get(index).containsKey(phase.request) ? findTimeMs(index, phase.request) : answerMs;
            Long effectMs = findTimeMs(index - 1, phase.answer);
            if (causeMs != null && firstMs != null) {
                minShiftMs = Math.max(minShiftMs, causeMs - firstMs);
            }
            if (answerMs != null && effectMs != null) {
                maxShiftMs = Math.min(maxShiftMs, effectMs - answerMs);
            }
        }
        long shiftMs = Math.min(Math.max(0, minShiftMs), maxShiftMs);
        timesMs.get(index).replaceAll((_, timeMs) -> timeMs + shiftMs);
    }

    /** Appends the signals of {@code phase} from the domain at {@code index} on, with times from {@code minMs} to {@code maxMs}. */
    private void appendDepartures(List<Departure> chain, Phase phase, int index, long minMs, long maxMs) {
        Map<Signal.Type, Long> own = timesMs.get(index);
        Long answerMs = findTimeMs(index, phase.answer);
        if (answerMs == null) {
            answerMs = findTimeMs(index, phase.request == COMMIT ? COMMITTED : findFirstAnswer(index));
        }
        answerMs = clampTime(answerMs, minMs, maxMs);
        // A leader that has taken over between the phases knows only of the second.
        if (index + 1 < timesMs.size()
                && (!isKnown(index) || own.containsKey(phase.request) || own.containsKey(COMMIT))) {
            long endMs = answerMs == null ? maxMs : answerMs;
            Long requestMs = clampTime(own.get(phase.request), minMs, endMs);
            chain.add(new Departure(index, requestMs));
            appendDepartures(chain, phase, index + 1, requestMs == null ? minMs : requestMs, endMs);
        }
        chain.add(new Departure(index, answerMs));
    }

    private Signal.@Nullable Type findFirstAnswer(int index) {
        Map<Signal.Type, Long> own = timesMs.get(index);
        return FIRST_PHASE_ANSWERS.stream()
                .filter(own::containsKey)
                .min(Comparator.comparingLong(type -> own.getOrDefault(type, Long.MAX_VALUE)))
                .orElse(null);
    }

    private boolean isKnown(int index) {
        return !timesMs.get(index).isEmpty();
    }

    private @Nullable Long findTimeMs(int index, Signal.@Nullable Type type) {
        return type == null ? null : timesMs.get(index).get(type);
    }

    private static @Nullable Long clampTime(@Nullable Long timeMs, long minMs, long maxMs) {
        return timeMs == null ? null : Long.valueOf(Math.clamp(timeMs, minMs, maxMs));
    }
}
