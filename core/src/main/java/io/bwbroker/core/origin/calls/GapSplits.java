package io.bwbroker.core.origin.calls;

import io.bwbroker.core.model.feed.FeedPlanner;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.origin.negotiation.PlanQuoter;
import io.bwbroker.core.origin.requests.RequestResolver;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Decides for the revisions of one call whether a leg's new time is split where another leg changes its route. One reservation saves
 * setup fees but must avoid all those routes, so it is quoted first.
 */
final class GapSplits {
    /** Leaves the call the time for a quote that runs until its own deadline. Without a result, the gaps are split. */
    private static final long QUOTE_TIMEOUT_MS = 700;

    private final Scheduler scheduler;
    private final RequestResolver resolver;
    private final PlanQuoter planQuoter;
    private final Map<String, Boolean> splitsByFeedId = new HashMap<>();
    private final Map<String, FeedPlanner.Plan> unquotedByFeedId = new LinkedHashMap<>();

    GapSplits(Scheduler scheduler, RequestResolver resolver, PlanQuoter planQuoter) {
        this.scheduler = scheduler;
        this.resolver = resolver;
        this.planQuoter = planQuoter;
    }

    /** As {@link RequestResolver#resolveRevision}. The result is final only if {@link #awaitQuotes} then returns false. */
    FeedPlanner.Plan resolveRevision(FeedState feed, FeedRevision revision, FeedIntent intent) {
        String feedId = feed.feed().getFeedId();
        FeedPlanner.Plan plan =
                resolver.resolveRevision(feed, revision, intent, splitsByFeedId.getOrDefault(feedId, false));
        List<Reservation> splittable =
                splitsByFeedId.containsKey(feedId) ? List.of() : resolver.listSplittableMembers(feed, revision, plan);
        if (splittable.isEmpty()) {
            unquotedByFeedId.remove(feedId);
        } else {
            unquotedByFeedId.put(feedId, new FeedPlanner.Plan(intent, splittable, plan.releases()));
        }
        return plan;
    }

    /** Returns true if a plan needs a quote, and runs {@code retry} after that. */
    boolean awaitQuotes(PendingCall<?> call, Runnable retry) {
        Map<String, FeedPlanner.Plan> plansByFeedId = new LinkedHashMap<>(unquotedByFeedId);
        if (plansByFeedId.isEmpty()) {
            return false;
        }
        Set<String> pendingIds = new HashSet<>(plansByFeedId.keySet());
        BiConsumer<String, Boolean> recordResult = (feedId, splits) -> {
            if (pendingIds.remove(feedId)) {
                splitsByFeedId.put(feedId, splits);
                unquotedByFeedId.remove(feedId);
                if (pendingIds.isEmpty()) {
                    // This also ends the quotes that have timed out.
                    call.releasePermit();
                    retry.run();
                }
            }
        };
        for (Map.Entry<String, FeedPlanner.Plan> entry : plansByFeedId.entrySet()) {
            boolean started = planQuoter.quotePlan(
                    entry.getValue(),
                    call,
                    retry,
                    quoted ->
                            recordResult.accept(entry.getKey(), quoted.stream().anyMatch(GapSplits::lacksRoute)));
            if (!started) {
                return true;
            }
        }
        scheduler.schedule(
                QUOTE_TIMEOUT_MS,
                () -> call.runHandler(
                        () -> plansByFeedId.keySet().forEach(feedId -> recordResult.accept(feedId, true))));
        return true;
    }

    /** A split must not evade the price limit of a reservation. */
    private static boolean lacksRoute(Reservation quoted) {
        return quoted.hasRefusal() && quoted.getRefusal().getReason() != Refusal.Reason.PRICE;
    }
}
