package io.bwbroker.core.origin.calls;

import com.google.common.collect.Lists;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.feed.FeedPlanner;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.NamedPart;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.feed.Revisions;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.attempts.Sequences;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.feeds.ReleaseCredits;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.origin.negotiation.PlanQuoter;
import io.bwbroker.core.origin.releases.Releases;
import io.bwbroker.core.origin.transactions.Transaction;
import io.bwbroker.core.origin.transactions.Transactions;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.FeedChange;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationOrBuilder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans the release of a request ID whose time is not exactly one reservation. If it shortens one, it is a revision of the origin's own. */
public final class PartialReleases {
    private final LeaderLog log;
    private final BrokerEnvironment environment;
    private final Feeds feeds;
    private final Sequences sequences;
    private final PlanQuoter planQuoter;
    private final Releases releases;
    private final Transactions transactions;

    public PartialReleases(
            LeaderLog log,
            BrokerEnvironment environment,
            Feeds feeds,
            Sequences sequences,
            PlanQuoter planQuoter,
            Releases releases,
            Transactions transactions) {
        this.log = log;
        this.environment = environment;
        this.feeds = feeds;
        this.sequences = sequences;
        this.planQuoter = planQuoter;
        this.releases = releases;
        this.transactions = transactions;
    }

    /** Returns null if {@code named} stands for a whole reservation, or for none. */
    @Nullable
    PartialRelease planRelease(Reservation named) {
        return planReleaseAt(named, environment.getDomainTimeMs());
    }

    /** As {@link #planRelease(Reservation)}. Its remainders arrive at {@code calledAtS} if they can, because that time sets the credits. */
    @Nullable
    PartialRelease planRelease(Reservation named, long calledAtS) {
        PartialRelease present = planRelease(named);
        if (present == null || present.listRemainders().isEmpty() || calledAtS >= feeds.getNowS()) {
            return present;
        }
        PartialRelease earlier = planReleaseAt(named, transactions.boundArrivalMs(present.feed, calledAtS * 1000));
        return earlier != null
                        && !earlier.listRemainders().isEmpty()
                        && earlier.listRemainders().stream().allMatch(member -> member.getEndS() > feeds.getNowS())
                ? earlier
                : present;
    }

    private @Nullable PartialRelease planReleaseAt(Reservation named, long timeMs) {
        if (!Reservations.wasConfirmed(named) || !feeds.needsRow(named)) {
            return null;
        }
        FeedState feed = feeds.getFeed(named);
        NamedPart part = NamedPart.resolve(feed, named, timeMs / 1000);
        if (part.isSingleRelease(feed) || feed.feed().getDeleted()) {
            return null;
        }
        FeedPlanner.Plan plan = feeds.createPlanner(feed, timeMs / 1000).planRelease(part);
        List<Reservation> members = plan.members().stream()
                .map(member -> member.toBuilder().setArrivalMs(timeMs).build())
                .toList();
        return new PartialRelease(feed, part, new FeedPlanner.Plan(plan.intent(), members, plan.releases()));
    }

    /** One planned release. */
    final class PartialRelease {
        private final FeedState feed;
        private final String requestId;
        private final Reservation present;
        private final boolean isWhole;
        private final FeedPlanner.Plan plan;

        private PartialRelease(FeedState feed, NamedPart part, FeedPlanner.Plan plan) {
            this.feed = feed;
            this.requestId = part.named().getRequestId();
            this.present = part.present();
            this.isWhole = part.isWhole();
            this.plan = plan;
        }

        /** Returns false if carriers have terminated all of the time, so that only the intent changes. */
        boolean endsReservations() {
            return !plan.members().isEmpty() || !plan.releases().isEmpty();
        }

        List<Reservation> listRemainders() {
            return plan.members();
        }

        /** It is recorded at once, like any release. {@code onConfirmed} receives the reservations whose release has begun. No other change of the feed may be in progress. */
        void start(PendingCall<Reservation> call, long calledAtS, Consumer<List<Reservation>> onConfirmed) {
            if (isWhole) {
                feeds.appendReleaseGroup(
                        present.getCustomer(),
                        requestId,
                        List.of(),
                        Lists.transform(plan.releases(), Reservation::getRequestId));
                plan.releases()
                        .forEach(booked -> releases.startRelease(
                                ReleaseCredits.beginAfterWait(log, booked, calledAtS, feeds.getNowS())
                                        .build()));
                onConfirmed.accept(plan.releases());
                return;
            }
            String feedId = feed.feed().getFeedId();
            List<Reservation> ending = new ArrayList<>(plan.releases());
            plan.members().stream()
                    .flatMap(member -> Stream.ofNullable(feeds.findReplaced(member)))
                    .forEach(ending::add);
            Group.Builder group = Group.newBuilder()
                    .setCustomer(present.getCustomer())
                    .addAllReleasedRequestIds(Lists.transform(plan.releases(), Reservation::getRequestId))
                    .addChanges(FeedChange.newBuilder()
                            .setFeedId(feedId)
                            .setRequestId(present.getRequestId())
                            .setDeletedRequestId(requestId));
            if (plan.members().isEmpty()) {
                transactions.applyChanges(group.setReleasedAtS(calledAtS).build());
                onConfirmed.accept(ending);
                return;
            }
            plan.members()
                    .forEach(_ -> group.addRequestIds(sequences.createRequestId(present.getCustomer(), "revision-")));
            group.setGroupId(createGroupId())
                    .setDigest(Revisions.computeDigest(List.of(), Map.of(feedId, FeedRevision.getDefaultInstance())));
            List<Reservation> members = new ArrayList<>();
            for (Reservation member : plan.members()) {
                members.add(member.toBuilder()
                        .setRequestId(group.getRequestIds(members.size()))
                        .setGroupId(group.getGroupId())
                        .build());
            }
            Transaction transaction = transactions.createTransaction(group.build(), members, call.getStartMs());
            transaction.appendRequests();
            transaction.queueGroupNegotiation();
            transaction
                    .getMembers()
                    .getFirst()
                    .addListener(
                            call,
                            _ -> call.runHandler(() -> {
                                checkRemainders(
                                        Lists.transform(transaction.getMembers(), member -> member.reservation));
                                onConfirmed.accept(ending);
                            }));
        }

        /** Answers with {@code present} as released. Each domain's credit is less its charges for the remainders. */
        void quote(PendingCall<Reservation> call, Runnable retry) {
            planQuoter.quotePlan(plan, call, retry, quoted -> {
                checkRemainders(quoted);
                call.completeAfterBarrier(new Reply.Success<>(createPreview(quoted)));
            });
        }

        private String createGroupId() {
            String groupId = Revisions.createGroupId(feed.feed().getFeedId(), "release-" + sequences.takeSequence());
            return log.findGroup(StoreKeys.createGroupKey(present.getCustomer(), groupId)) == null
                    ? groupId
                    : createGroupId();
        }

        private Reservation createPreview(List<Reservation> quoted) {
            long nowS = feeds.getNowS();
            List<Reservation.Builder> ending = new ArrayList<>();
            plan.releases().forEach(released -> ending.add(ReleaseCredits.begin(log, released, nowS)));
            for (Reservation remainder : quoted) {
                Reservation old = feeds.findReplaced(remainder);
                if (old != null) {
                    ending.add(ReleaseCredits.beginReplacement(
                            log, old, remainder, Lists.transform(remainder.getHopsList(), Hop::getOffer)));
                }
            }
            return createRefund(ReleaseCredits.begin(log, present, nowS), quoted, ending);
        }

        /** Returns {@code released} with each domain's credits for {@code ending}, less its charges for {@code remainders}. */
        static Reservation createRefund(
                Reservation.Builder released,
                List<Reservation> remainders,
                List<? extends ReservationOrBuilder> ending) {
            Map<String, Long> microsByDomain = new LinkedHashMap<>();
            remainders.stream()
                    .flatMap(remainder -> remainder.getHopsList().stream())
                    .forEach(hop -> microsByDomain.merge(hop.getDomain(), -hop.getChargeMicros(), Long::sum));
            ending.stream()
                    .flatMap(old -> old.getHopsList().stream())
                    .forEach(hop -> microsByDomain.merge(hop.getDomain(), hop.getCreditMicros(), Long::sum));
            released.clearHops();
            microsByDomain.forEach((domain, micros) ->
                    released.addHops(Hop.newBuilder().setDomain(domain).setCreditMicros(micros)));
            return released.build();
        }

        /** Reports the member that was refused, rather than one that was refused with it. */
        private static void checkRemainders(List<Reservation> outcomes) {
            for (Reservation outcome : outcomes) {
                if (!Reservations.wasConfirmed(outcome)
                        && !outcome.getRefusal().getRule().equals(Limits.GROUP_RULE)) {
                    throw new InvalidInputException(
                            // A repetition does not help until the customer has raised the limit.
                            outcome.getRefusal().getReason() == Refusal.Reason.PRICE
                                    ? Reply.Kind.INVALID
                                    : Reply.Kind.UNAVAILABLE,
                            "request_id",
                            "a revision has merged this extra time with other time of the feed, whose reservation cannot be shortened: "
                                    + outcome.getRefusal().getDetail());
                }
            }
        }
    }
}
