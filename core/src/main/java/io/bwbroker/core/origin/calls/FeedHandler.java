package io.bwbroker.core.origin.calls;

import com.google.common.collect.Lists;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.feed.FeedPlanner;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.feed.Revisions;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.attempts.Operation;
import io.bwbroker.core.origin.calls.ReleaseTimes.CallTime;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.feeds.ReleaseCredits;
import io.bwbroker.core.origin.feeds.RequestSyntax;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.origin.negotiation.PlanQuoter;
import io.bwbroker.core.origin.releases.Releases;
import io.bwbroker.core.origin.requests.RequestResolver;
import io.bwbroker.core.origin.transactions.AmountRange;
import io.bwbroker.core.origin.transactions.OpenOperations;
import io.bwbroker.core.origin.transactions.Transactions;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedChange;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.GroupStatus;
import io.bwbroker.proto.Reservation;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the calls about one feed. {@code feedId} may be the request ID of any of its confirmed reservations. */
public record FeedHandler(
        DomainState state,
        LeaderLog log,
        Scheduler scheduler,
        Feeds feeds,
        RequestResolver resolver,
        PlanQuoter planQuoter,
        Releases releases,
        Transactions transactions,
        OpenOperations operations,
        CustomerHandler customers,
        GroupHandler groups) {
    public void getFeed(String customer, String feedId, PendingCall<FeedStatus> call) {
        loadFeed(
                customer,
                feedId,
                Reply.Kind.NOT_FOUND,
                call,
                feed -> call.completeAfterBarrier(new Reply.Success<>(feed.toStatus())));
    }

    public void reviseFeed(
            String customer, String feedId, String revisionId, FeedRevision revision, PendingCall<GroupStatus> call) {
        Identifiers.checkRequestId("revision_id", revisionId);
        FeedRevision normalized = RequestSyntax.normalizeRevision(revision);
        loadFeed(
                customer,
                feedId,
                Reply.Kind.NOT_FOUND,
                call,
                feed -> groups.submit(
                        customer,
                        Revisions.createGroupId(feed.feed().getFeedId(), revisionId),
                        Map.of(),
                        Map.of(feedId, normalized),
                        call));
    }

    public void getRevision(String customer, String feedId, String revisionId, PendingCall<GroupStatus> call) {
        Identifiers.checkRequestId("revision_id", revisionId);
        loadFeed(
                customer,
                feedId,
                Reply.Kind.NOT_FOUND,
                call,
                feed -> groups.answerStored(
                        customer, Revisions.createGroupId(feed.feed().getFeedId(), revisionId), call));
    }

    public void quoteRevision(String customer, String feedId, FeedRevision revision, PendingCall<FeedStatus> call) {
        quoteRevision(
                customer,
                feedId,
                RequestSyntax.normalizeRevision(revision),
                new PlanSelector(scheduler, resolver, planQuoter),
                call);
    }

    private void quoteRevision(
            String customer, String feedId, FeedRevision normalized, PlanSelector plans, PendingCall<FeedStatus> call) {
        Runnable retry = () -> quoteRevision(customer, feedId, normalized, plans, call);
        loadFeed(customer, feedId, Reply.Kind.NOT_FOUND, call, feed -> {
            Revisions.checkPreconditions(feed, normalized);
            FeedPlanner.Plan plan =
                    plans.resolveRevision(feed, normalized, Revisions.reviseIntent(feed.getIntent(), normalized));
            if (plans.awaitQuotes(call, retry)) {
                return;
            }
            FeedStatus.Builder quote = FeedStatus.newBuilder()
                    .setFeed(Feed.newBuilder().setIntent(plan.intent()))
                    .setReleaseCreditMicros(plan.releases().stream()
                            .map(this::previewRelease)
                            .mapToLong(Reservations::sumCreditsMicros)
                            .sum());
            planQuoter.quotePlan(
                    plan,
                    call,
                    retry,
                    quoted -> call.completeAfterBarrier(new Reply.Success<>(
                            AmountRange.limitQuote(quote.addAllReservations(quoted), state.getDomainId()))));
        });
    }

    /** Answers with the booked reservations as a release would leave them now. */
    public void quoteRelease(String customer, String feedId, PendingCall<FeedStatus> call) {
        loadFeed(
                customer,
                feedId,
                Reply.Kind.CONFLICT,
                call,
                feed -> call.completeAfterBarrier(new Reply.Success<>(
                        new FeedState(feed.feed(), Lists.transform(feed.listBooked(), this::previewRelease))
                                .toStatus())));
    }

    public void releaseFeed(String customer, String feedId, long waitedMs, PendingCall<FeedStatus> call) {
        Identifiers.checkRequestId("feed_id", feedId);
        releaseFeed(
                customer,
                feedId,
                customers.releaseTimes.trackCall(customer, StoreKeys.createFeedKey(customer, feedId), waitedMs, call),
                call);
    }

    private void releaseFeed(String customer, String feedId, CallTime callTime, PendingCall<FeedStatus> call) {
        Runnable retry = () -> releaseFeed(customer, feedId, callTime, call);
        loadFeed(customer, feedId, Reply.Kind.CONFLICT, call, feed -> {
            if (customers.awaitOtherChange(customer, feed.feed().getFeedId(), call, retry)) {
                callTime.appendRecord();
                return;
            }
            if (!feed.feed().getReleased() || !feed.feed().getDeleted()) {
                transactions.applyChanges(Group.newBuilder()
                        .setCustomer(customer)
                        .setReleasedAtS(callTime.getTimeS())
                        .addAllReleasedRequestIds(Lists.transform(feed.listBooked(), Reservation::getRequestId))
                        .addChanges(FeedChange.newBuilder()
                                .setFeedId(feed.feed().getFeedId())
                                .setRequestId(feedId)
                                .setIntent(feed.getIntent())
                                .setRevision(FeedRevision.newBuilder().setRelease(true)))
                        .build());
                retry.run();
                return;
            }
            call.onTimeout(() -> call.runHandler(() -> getFeed(customer, feedId, call)));
            List<Supplier<@Nullable Operation>> lookups = feed.reservations().stream()
                    .filter(member -> member.getPhase() == Reservation.Phase.RELEASING)
                    .<Supplier<@Nullable Operation>>map(member -> () -> releases.resumeRelease(member))
                    .toList();
            if (lookups.isEmpty()) {
                call.succeedWithRows(() ->
                        resolver.getFeed(customer, feedId, Reply.Kind.CONFLICT).toStatus());
            } else {
                Operation.awaitAll(lookups, call, () -> call.runHandler(retry));
            }
        });
    }

    private Reservation previewRelease(Reservation booked) {
        return ReleaseCredits.begin(log, booked, feeds.getNowS()).build();
    }

    /** {@code unconfirmedKind} is the failure for a request that is pending or refused, and so has started no feed. */
    private void loadFeed(
            String customer,
            String feedId,
            Reply.Kind unconfirmedKind,
            PendingCall<?> call,
            Consumer<FeedState> handler) {
        Identifiers.checkRequestId("feed_id", feedId);
        feeds.prefetch(
                customer,
                List.of(feedId),
                call,
                () -> call.runHandler(() -> {
                    Reservation member = feeds.findReservation(customer, feedId);
                    Operation uncertain = member == null ? null : operations.findUncertainOperation(member);
                    Runnable retry = () -> loadFeed(customer, feedId, unconfirmedKind, call, handler);
                    if (uncertain != null) {
                        uncertain.addListener(call, _ -> retry.run());
                    } else if (!customers.awaitRecoveredMembers(customer, feedId, call, retry)) {
                        handler.accept(resolver.getFeed(customer, feedId, unconfirmedKind));
                    }
                }));
    }
}
