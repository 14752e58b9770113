package io.bwbroker.core.origin.traces;

import com.google.common.collect.ImmutableList;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.api.SetupTrace;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.signalling.TraceRelay;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.TraceMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Answers a customer's call for the trace of a recent setup, with the times that it collects from the domains of each attempt. */
public final class SetupTracer {
    /** A domain that has not answered by then is unknown. */
    private static final long ANSWER_TIMEOUT_MS = 2000;

    private static final int MAX_OPEN_COUNT = 64;
    /** A longer trace has this many of the first attempts, and of the last. */
    private static final int MAX_ATTEMPTS_PER_END = 8;

    /** {@code timelines} are by the sequence number of their attempts, in order. */
    private record OpenTrace(
            PendingCall<SetupTrace> call,
            RecentSetups.Start start,
            long endMs,
            boolean finished,
            int attemptCount,
            long queryMs,
            Map<Long, AttemptTimeline> timelines) {}

    private final int term;
    private final Scheduler scheduler;
    private final RecentSetups setups;
    private final TraceRelay relay;
    private final Map<Long, OpenTrace> tracesByQueryId = new HashMap<>();
    private long queryCount;

    public SetupTracer(int term, Scheduler scheduler, RecentSetups setups, TraceRelay relay) {
        this.term = term;
        this.scheduler = scheduler;
        this.setups = setups;
        this.relay = relay;
        relay.setAnswerListener(this::onAnswer);
    }

    public void traceSetup(String customer, String requestId, PendingCall<SetupTrace> call) {
        Identifiers.checkRequestId("request_id", requestId);
        if (tracesByQueryId.size() == MAX_OPEN_COUNT) {
            call.fail(Reply.Kind.OVERLOADED, "the origin is collecting " + MAX_OPEN_COUNT + " other traces");
            return;
        }
        OpenTrace trace = createTrace(setups.listSteps(customer, requestId), call);
        long queryId = ++queryCount;
        tracesByQueryId.put(queryId, trace);
        trace.timelines.forEach((sequence, timeline) -> {
            TraceMessage query = TraceMessage.newBuilder()
                    .addAllDomains(timeline.getAttempt().domains())
                    .setTerm(term)
                    .setSequence(sequence)
                    .setQueryId(queryId)
                    .build();
            timeline.addAnswer(relay.processQuery(query, 0), scheduler.getMonotonicMs());
        });
        if (!finishIfComplete(queryId, trace)) {
            scheduler.schedule(ANSWER_TIMEOUT_MS, () -> finishTrace(queryId));
        }
    }

    private OpenTrace createTrace(List<RecentSetups.Step> steps, PendingCall<SetupTrace> call) {
        if (steps.isEmpty() || !(steps.getFirst() instanceof RecentSetups.Start start)) {
            throw new InvalidInputException(
                    Reply.Kind.NOT_FOUND,
                    "request_id",
                    "has no trace: the leader of an origin keeps only those of the latest setups that it has begun");
        }
        long nowMs = scheduler.getMonotonicMs();
        long endMs = nowMs;
        boolean finished = false;
        List<RecentSetups.Attempt> attempts = new ArrayList<>();
        for (RecentSetups.Step step : steps) {
            if (step instanceof RecentSetups.Attempt attempt) {
                attempts.add(attempt);
            } else if (step instanceof RecentSetups.End end) {
                endMs = end.timeMs();
                finished = true;
            }
        }
        Map<Long, AttemptTimeline> timelines = new LinkedHashMap<>();
        for (int index = 0; index < attempts.size(); index++) {
            if (index < MAX_ATTEMPTS_PER_END || index >= attempts.size() - MAX_ATTEMPTS_PER_END) {
                boolean isLast = index == attempts.size() - 1;
                long nextMs = isLast ? endMs : attempts.get(index + 1).timeMs();
                timelines.put(attempts.get(index).sequence(), new AttemptTimeline(attempts.get(index), nextMs, isLast));
            }
        }
        return new OpenTrace(call, start, endMs, finished, attempts.size(), nowMs, timelines);
    }

    private void onAnswer(TraceMessage message) {
        OpenTrace trace = tracesByQueryId.get(message.getQueryId());
        if (trace == null || message.getTerm() != term) {
            return;
        }
        AttemptTimeline timeline = trace.timelines.get(message.getSequence());
        if (timeline != null && timeline.getAttempt().domains().equals(message.getDomainsList())) {
            timeline.addAnswer(message.getAnswer(), (trace.queryMs + scheduler.getMonotonicMs()) / 2);
            finishIfComplete(message.getQueryId(), trace);
        }
    }

    private boolean finishIfComplete(long queryId, OpenTrace trace) {
        boolean complete = trace.timelines.values().stream().allMatch(AttemptTimeline::isComplete);
        if (complete) {
            finishTrace(queryId);
        }
        return complete;
    }

    private void finishTrace(long queryId) {
        OpenTrace trace = tracesByQueryId.remove(queryId);
        if (trace != null) {
            long arrivalMs = trace.start.arrivalMs();
            trace.call.succeed(new SetupTrace(
                    trace.finished,
                    trace.endMs - arrivalMs,
                    trace.start.timeMs() - arrivalMs,
                    trace.attemptCount,
                    trace.timelines.values().stream()
                            .map(timeline -> timeline.summarize(arrivalMs))
                            .collect(ImmutableList.toImmutableList())));
        }
    }
}
