package io.bwbroker.core.origin.calls;

import com.google.common.collect.Iterables;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.feed.FeedPlanner.Plan;
import io.bwbroker.core.model.feed.FeedPlanner.Variant;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.feed.Revisions;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.origin.negotiation.PlanQuoter;
import io.bwbroker.core.origin.requests.RequestResolver;
import io.bwbroker.core.origin.transactions.RerouteFailures;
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
 * Selects the {@link Variant} of each revision of one call, by quotes. The default is the cheapest, so another is taken only if that has no
 * route: first the one that routes all legs again for new route options, then the one that splits gaps, and then the one that moves the
 * primary for a new backup.
 */
final class PlanSelector {
    /** Leaves the call the time for a quote that runs until its own deadline. */
    private static final long QUOTE_TIMEOUT_MS = 700;

    /** What is known about one feed. Each step may need a quote. */
    private enum Step {
        RESELECT_ROUTES,
        SPLIT_GAPS,
        PLACE_BACKUP,
        MOVE_PRIMARY,
        DONE
    }

    private record Progress(Step step, Variant variant) {}

    private final Scheduler scheduler;
    private final RequestResolver resolver;
    private final PlanQuoter planQuoter;
    private final Map<String, Progress> progressByFeedId = new HashMap<>();
    private final Map<String, Plan> unquotedByFeedId = new LinkedHashMap<>();

    PlanSelector(Scheduler scheduler, RequestResolver resolver, PlanQuoter planQuoter) {
        this.scheduler = scheduler;
        this.resolver = resolver;
        this.planQuoter = planQuoter;
    }

    /** As {@link RequestResolver#resolveRevision}. The result is final only if {@link #awaitQuotes} then returns false. */
    Plan resolveRevision(FeedState feed, FeedRevision revision, FeedIntent intent) {
        String feedId = feed.feed().getFeedId();
        Progress progress = progressByFeedId.getOrDefault(feedId, new Progress(Step.RESELECT_ROUTES, Variant.DEFAULT));
        Plan plan = resolver.resolveRevision(feed, revision, intent, progress.variant);
        Step step = progress.step;
        List<Reservation> unquoted = List.of();
        List<Reservation> ending = plan.releases();
        if (step == Step.RESELECT_ROUTES) {
            boolean mayReselect = revision.hasRouteOptions()
                    && feed.getIntent().getBackupsCount() > 0
                    && intent.getBackupsCount() > 0;
            unquoted = mayReselect ? plan.members() : List.of();
            step = unquoted.isEmpty() ? Step.SPLIT_GAPS : step;
        }
        boolean alignsPrimaries =
                step != Step.RESELECT_ROUTES && step != Step.DONE && reselectsSeveralPrimaries(revision, plan);
        if (alignsPrimaries) {
            step = Step.MOVE_PRIMARY;
        } else if (step == Step.SPLIT_GAPS) {
            unquoted = resolver.listSplittableMembers(feed, revision, plan);
            step = unquoted.isEmpty() ? Step.PLACE_BACKUP : step;
        }
        if (unquoted.isEmpty() && !alignsPrimaries && !resolver.mayMovePrimary(feed, revision, plan)) {
            step = Step.DONE;
        }
        if (step == Step.PLACE_BACKUP) {
            unquoted = plan.members();
        } else if (step == Step.MOVE_PRIMARY) {
            // All parts of the primary then take the route of the first.
            List<Reservation> members = resolver.resolveRevision(
                            feed, revision, intent, progress.variant.withPrimaryPath(List.of()))
                    .members();
            unquoted = List.of(members.getFirst(), Iterables.find(members, member -> !Reservations.isPrimary(member)));
            ending = feed.listBooked().stream()
                    .filter(booked -> !booked.getRequestId()
                            .equals(members.getFirst().getRequest().getReplaces()))
                    .toList();
        }
        progressByFeedId.put(feedId, new Progress(step, progress.variant));
        if (unquoted.isEmpty()) {
            unquotedByFeedId.remove(feedId);
            return resolver.applyExpectedPaths(plan, revision);
        }
        unquotedByFeedId.put(feedId, new Plan(intent, unquoted, ending));
        return plan;
    }

    /** Each would otherwise take the primary of a pair of its own, and a backup that spans them would have to avoid all of those. */
    private static boolean reselectsSeveralPrimaries(FeedRevision revision, Plan plan) {
        return (revision.hasRouteOptions() || Revisions.isCleared(revision, "optimize"))
                && plan.members().stream().anyMatch(member -> !Reservations.isPrimary(member))
                && plan.members().stream()
                                .filter(member -> Reservations.isPrimary(member) && member.getPathCount() == 0)
                                .count()
                        > 1;
    }

    /** Returns true if a plan needs a quote, and runs {@code retry} after that. */
    boolean awaitQuotes(PendingCall<?> call, Runnable retry) {
        Map<String, Plan> plansByFeedId = new LinkedHashMap<>(unquotedByFeedId);
        if (plansByFeedId.isEmpty()) {
            return false;
        }
        Set<String> pendingIds = new HashSet<>(plansByFeedId.keySet());
        BiConsumer<String, List<Reservation>> recordResult = (feedId, quoted) -> {
            if (pendingIds.remove(feedId)) {
                progressByFeedId.computeIfPresent(feedId, (_, progress) -> advanceProgress(progress, quoted));
                unquotedByFeedId.remove(feedId);
                if (pendingIds.isEmpty()) {
                    // This also ends the quotes that have timed out.
                    call.releaseQuotePermit();
                    retry.run();
                }
            }
        };
        for (Map.Entry<String, Plan> entry : plansByFeedId.entrySet()) {
            if (!planQuoter.quotePlan(
                    entry.getValue(), call, retry, quoted -> recordResult.accept(entry.getKey(), quoted))) {
                return true;
            }
        }
        scheduleTimeout(
                call,
                QUOTE_TIMEOUT_MS,
                0,
                () -> plansByFeedId.keySet().forEach(feedId -> recordResult.accept(feedId, List.of())));
        return true;
    }

    /** The time in the network does not count, so that distance does not change the variant. {@code extensionMs} has been granted. */
    private void scheduleTimeout(PendingCall<?> call, long delayMs, long extensionMs, Runnable action) {
        scheduler.schedule(delayMs, () -> {
            long transitMs = Math.min(call.estimateTransitMs(), Limits.DEADLINE_MS / 2);
            if (transitMs > extensionMs) {
                scheduleTimeout(call, transitMs - extensionMs, transitMs, action);
            } else {
                call.runHandler(action);
            }
        });
    }

    /** {@code quoted} ends with the first refusal, and is empty after a timeout. */
    private static Progress advanceProgress(Progress progress, List<Reservation> quoted) {
        Variant variant = progress.variant;
        Refusal refusal = !quoted.isEmpty() && quoted.getLast().hasRefusal()
                ? quoted.getLast().getRefusal()
                : null;
        // Another variant must not evade the price limit of a reservation.
        boolean lacksRoute = refusal != null && refusal.getReason() != Refusal.Reason.PRICE;
        return switch (progress.step) {
            case RESELECT_ROUTES ->
                new Progress(
                        Step.SPLIT_GAPS,
                        refusal != null && lacksRoute && !RerouteFailures.isTransient(refusal)
                                ? variant.withReselectedRoutes()
                                : variant);
            case SPLIT_GAPS ->
                new Progress(Step.PLACE_BACKUP, lacksRoute || quoted.isEmpty() ? variant.withSplitGaps() : variant);
            case PLACE_BACKUP -> {
                boolean lacksBackup = refusal != null
                        && lacksRoute
                        && !RerouteFailures.isTransient(refusal)
                        && !Reservations.isPrimary(quoted.getLast());
                yield new Progress(lacksBackup ? Step.MOVE_PRIMARY : Step.DONE, variant);
            }
            // The present primary has no backup, so nothing is lost by trying a move that could not be quoted in time.
            case MOVE_PRIMARY, DONE ->
                new Progress(
                        Step.DONE,
                        lacksRoute
                                ? variant
                                : variant.withPrimaryPath(
                                        quoted.isEmpty() || quoted.getFirst().hasRefusal()
                                                ? List.of()
                                                : quoted.getFirst().getPathList()));
        };
    }
}
