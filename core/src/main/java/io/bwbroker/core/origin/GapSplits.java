package io.bwbroker.core.origin;

import io.bwbroker.core.model.feed.FeedPlanner;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.origin.PendingCalls.PendingCall;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Decides for the revisions of one call whether a leg's new time is split where another leg changes its route. One reservation saves
 * setup fees but must avoid all those routes, so it is quoted first.
 */
final class GapSplits {
    private final Coordinator coordinator;
    private final Map<String, Boolean> splitsByFeedId = new HashMap<>();
    private final Map<String, FeedPlanner.Plan> unquotedByFeedId = new LinkedHashMap<>();

    GapSplits(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    /** As {@link RequestResolver#resolveRevision}. The result is final only if {@link #awaitQuotes} then returns false. */
    FeedPlanner.Plan resolveRevision(FeedState feed, FeedRevision revision, FeedIntent intent) {
        String feedId = feed.feed().getFeedId();
        RequestResolver resolver = coordinator.getResolver();
        FeedPlanner.Plan plan =
                resolver.resolveRevision(feed, revision, intent, splitsByFeedId.getOrDefault(feedId, false));
        if (!splitsByFeedId.containsKey(feedId) && resolver.canSplitGaps(feed, revision, intent)) {
            unquotedByFeedId.put(feedId, plan);
        } else {
            unquotedByFeedId.remove(feedId);
        }
        return plan;
    }

    /** Returns true if a plan needs a quote, and runs {@code retry} after that. */
    boolean awaitQuotes(PendingCall<?> call, Runnable retry) {
        Map<String, FeedPlanner.Plan> plansByFeedId = new LinkedHashMap<>(unquotedByFeedId);
        for (Map.Entry<String, FeedPlanner.Plan> entry : plansByFeedId.entrySet()) {
            PlanQuote quote = new PlanQuote(coordinator, entry.getValue(), call, quoted -> {
                splitsByFeedId.put(entry.getKey(), quoted.stream().anyMatch(GapSplits::lacksRoute));
                unquotedByFeedId.remove(entry.getKey());
                if (unquotedByFeedId.isEmpty()) {
                    call.releasePermit();
                    retry.run();
                }
            });
            if (!quote.start(retry)) {
                break;
            }
        }
        return !plansByFeedId.isEmpty();
    }

    /** A split must not evade the price limit of a reservation. */
    private static boolean lacksRoute(Reservation quoted) {
        return quoted.hasRefusal() && quoted.getRefusal().getReason() != Refusal.Reason.PRICE;
    }
}
