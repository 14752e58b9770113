package io.bwbroker.core.origin.calls;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.migration.LegacyExtraTimes;
import io.bwbroker.core.model.feed.FeedEditor;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.NamedPart;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.attempts.Operation;
import io.bwbroker.core.origin.calls.PartialReleases.PartialRelease;
import io.bwbroker.core.origin.calls.ReleaseTimes.CallTime;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.feeds.ReleaseCredits;
import io.bwbroker.core.origin.feeds.RequestSyntax;
import io.bwbroker.core.origin.flow.FlowControl;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.origin.flow.RequestQueue;
import io.bwbroker.core.origin.negotiation.AlternativeSearch;
import io.bwbroker.core.origin.negotiation.Negotiations;
import io.bwbroker.core.origin.negotiation.Quote;
import io.bwbroker.core.origin.releases.PendingReleases;
import io.bwbroker.core.origin.releases.Release;
import io.bwbroker.core.origin.releases.Releases;
import io.bwbroker.core.origin.requests.RequestResolver;
import io.bwbroker.core.origin.routing.RouteSearch;
import io.bwbroker.core.origin.transactions.OpenOperations;
import io.bwbroker.core.origin.transactions.Resumer;
import io.bwbroker.core.origin.transactions.Transaction;
import io.bwbroker.core.origin.transactions.Transactions;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.OpenReservations;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.FeedChange;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers the calls of customers. Every answer that is derived from the state waits for a barrier. */
public final class CustomerHandler {
    private final DomainState state;
    private final LeaderLog log;
    private final StoreReader reader;
    private final BrokerEnvironment environment;
    private final Scheduler scheduler;
    private final Feeds feeds;
    private final FlowControl flowControl;
    private final Negotiations negotiations;
    private final Releases releases;
    private final PendingReleases pendingReleases;
    private final Transactions transactions;
    private final Resumer resumer;
    private final OpenOperations operations;
    private final PartialReleases partialReleases;
    private final RequestResolver resolver;
    final ReleaseTimes releaseTimes;

    public CustomerHandler(
            DomainState state,
            LeaderLog log,
            StoreReader reader,
            BrokerEnvironment environment,
            Scheduler scheduler,
            Feeds feeds,
            RequestResolver resolver,
            FlowControl flowControl,
            Negotiations negotiations,
            Releases releases,
            PendingReleases pendingReleases,
            Transactions transactions,
            Resumer resumer,
            OpenOperations operations,
            PartialReleases partialReleases) {
        this.state = state;
        this.log = log;
        this.reader = reader;
        this.environment = environment;
        this.scheduler = scheduler;
        this.feeds = feeds;
        this.flowControl = flowControl;
        this.negotiations = negotiations;
        this.releases = releases;
        this.pendingReleases = pendingReleases;
        this.transactions = transactions;
        this.resumer = resumer;
        this.operations = operations;
        this.partialReleases = partialReleases;
        this.resolver = resolver;
        this.releaseTimes = new ReleaseTimes(state.getReleaseCalls(), log, environment);
    }

    public void reserve(String customer, String requestId, ReservationRequest request, PendingCall<Reservation> call) {
        Identifiers.checkRequestId("request_id", requestId);
        ReservationRequest normalized = RequestSyntax.normalizeBooking(request);
        ByteString key = StoreKeys.createReservationKey(customer, requestId);
        call.onTimeout(() -> call.runHandler(() -> answerPendingSetup(key, normalized, call)));
        if (RequestSyntax.findReferencedId(normalized) == null && reader.isResident(key)) {
            // The hottest call, so it allocates no continuations.
            startOrJoin(key, customer, requestId, normalized, call);
        } else {
            loadReferenced(
                    customer,
                    normalized,
                    call,
                    () -> load(key, call, () -> startOrJoin(key, customer, requestId, normalized, call)));
        }
    }

    private void startOrJoin(
            ByteString key,
            String customer,
            String requestId,
            ReservationRequest request,
            PendingCall<Reservation> call) {
        Reservation existing = log.findReservation(key);
        if (existing == null) {
            startSetup(customer, requestId, request, call);
        } else {
            RequestSyntax.checkRepetition(existing, request);
            feeds.prefetch(customer, List.of(requestId), call, () -> awaitOutcome(key, call));
        }
    }

    public void getReservation(String customer, String requestId, PendingCall<Reservation> call) {
        loadCertain(
                customer,
                requestId,
                call,
                reservation -> feeds.prefetch(
                        customer,
                        List.of(requestId),
                        call,
                        () -> call.completeAfterBarrier(new Reply.Success<>(feeds.addLists(reservation)))));
    }

    /** Keeps the time of a release of the reservation or feed with {@code key}. */
    public void recordShedRelease(String customer, ByteString key) {
        releaseTimes.recordShedCall(customer, key);
    }

    public void release(String customer, String requestId, long waitedMs, PendingCall<Reservation> call) {
        ByteString key = StoreKeys.createReservationKey(customer, requestId);
        CallTime callTime = releaseTimes.trackCall(customer, key, waitedMs, call);
        loadCertain(customer, requestId, call, reservation -> {
            switch (reservation.getPhase()) {
                case CONFIRMED, RELEASING, RELEASED ->
                    loadPresentVersion(reservation, call, () -> startRelease(key, callTime, call));
                default ->
                    throw new InvalidInputException(
                            Reply.Kind.CONFLICT, "request_id", "the reservation " + requestId + " is not confirmed");
            }
        });
    }

    /** Answers with the reservation as a release would leave it now. */
    public void quoteRelease(String customer, String requestId, PendingCall<Reservation> call) {
        loadCertain(customer, requestId, call, reservation -> {
            if (isPending(reservation) || reservation.getPhase() == Reservation.Phase.REFUSED) {
                throw new InvalidInputException(
                        Reply.Kind.CONFLICT, "request_id", "the reservation " + requestId + " is not confirmed");
            }
            loadPresentVersion(reservation, call, () -> {
                PartialRelease partial = partialReleases.planRelease(getExisting(Reservations.createKey(reservation)));
                if (partial != null && partial.endsReservations()) {
                    partial.quote(call, () -> quoteRelease(customer, requestId, call));
                    return;
                }
                Reservation present = getPresentVersion(Reservations.createKey(reservation));
                if (Reservations.isUnreleased(present)) {
                    call.completeAfterBarrier(
                            new Reply.Success<>(ReleaseCredits.begin(log, present, environment.getDomainTimeMs() / 1000)
                                    .build()));
                } else {
                    load(Feeds.createReleaseGroupKey(customer, requestId), call, () -> {
                        Group release = feeds.findReleaseGroup(customer, requestId);
                        if (release == null) {
                            answerRefund(present, call);
                        } else {
                            answerGroupRefund(present, release, call);
                        }
                    });
                }
            });
        });
    }

    private void answerGroupRefund(Reservation released, Group release, PendingCall<Reservation> call) {
        String customer = release.getCustomer();
        feeds.prefetch(
                customer,
                Stream.concat(release.getRequestIdsList().stream(), release.getReleasedRequestIdsList().stream())
                        .toList(),
                () -> call.completeAfterBarrier(new Reply.Success<>(PartialRelease.createRefund(
                        released.toBuilder(),
                        feeds.listReservations(customer, release.getRequestIdsList()),
                        feeds.listReservations(customer, release.getReleasedRequestIdsList())))));
    }

    /** Answers with the credits of the last replacement that the origin has made of {@code released}, which its feed may no longer list. */
    private void answerRefund(Reservation released, PendingCall<Reservation> call) {
        Reservation last = released;
        while (!last.getReplacedBy().isEmpty()) {
            ByteString key = StoreKeys.createReservationKey(last.getCustomer(), last.getReplacedBy());
            if (!reader.isResident(key)) {
                Reservation cursor = last;
                load(key, call, () -> answerRefund(cursor, call));
                return;
            }
            Reservation next = log.findReservation(key);
            if (next == null || !Reservations.getOriginalId(next).equals(Reservations.getOriginalId(last))) {
                break;
            }
            last = next;
        }
        call.completeAfterBarrier(new Reply.Success<>(last));
    }

    public void quote(String customer, ReservationRequest request, PendingCall<Reservation> call) {
        ReservationRequest normalized = RequestSyntax.normalize(request);
        loadReferenced(customer, normalized, call, () -> {
            Reservation reservation = resolver.resolve(customer, Quote.REQUEST_ID, normalized);
            RouteSearch search = resolver.createRouteSearch(reservation);
            int weight = normalized.getAlternatives() ? AlternativeSearch.PARALLEL_QUOTE_COUNT : 1;
            RequestQueue.Permit permit =
                    flowControl.admitQuotes(call, reservation, weight, () -> quote(customer, request, call));
            if (permit != null) {
                Quote quote = new Quote(negotiations, reservation, search, permit);
                if (normalized.getAlternatives()) {
                    quote.addListener(
                            call,
                            result -> AlternativeSearch.answerWithAlternatives(
                                    scheduler, resolver, negotiations, quote, result, call));
                } else {
                    quote.addCall(call);
                }
                negotiations.startNegotiation(quote);
            }
        });
    }

    /** The listing marks what is still committing as uncertain, so it waits only for what a reachable path is about to settle. */
    public void awaitReservationListing(String customer, PendingCall<Long> call) {
        feeds.checkIndexed();
        Runnable answer = () -> call.completeAfterBarrier(new Reply.Success<>(environment.getDomainTimeMs()));
        call.onTimeout(answer);
        Operation inherited = operations.findRecentlyInherited(customer);
        if (inherited == null) {
            resumer.getSweep().runWhenIdle(answer);
        } else {
            inherited.addListener(call, _ -> awaitReservationListing(customer, call));
        }
    }

    private void startSetup(
            String customer, String requestId, ReservationRequest request, PendingCall<Reservation> call) {
        Runnable retry = () -> reserve(customer, requestId, request, call);
        if (awaitRecoveredMembers(customer, RequestSyntax.findReferencedId(request), call, retry)) {
            return;
        }
        Reservation reservation = resolver.resolve(customer, requestId, request);
        if (awaitOtherChange(reservation, call, retry)) {
            return;
        }
        // A request with an invalid path is rejected, and not recorded.
        RouteSearch search = resolver.createRouteSearch(reservation);
        RequestQueue.Permit permit = flowControl.admitSetups(call, reservation, 1, retry);
        if (permit != null) {
            Transaction transaction = transactions.createTransaction(null, List.of(reservation), call.getStartMs());
            transaction.appendRequests();
            transaction.negotiateSingle(permit, search);
            transaction.getMembers().getFirst().addCall(call);
        }
    }

    /** Returns true if the feed of {@code requestId} has pending releases, or a reservation that may be confirmed but is {@code COMMITTING}, and runs {@code retry} after that. */
    boolean awaitRecoveredMembers(String customer, @Nullable String requestId, PendingCall<?> call, Runnable retry) {
        Reservation named = feeds.findReservation(customer, requestId);
        if (named == null) {
            return false;
        }
        FeedState feed = Reservations.wasConfirmed(named) ? feeds.getFeed(named) : null;
        // The release of its last reservation does not wait for a change, so that may yet continue the feed.
        if (feed != null
                && feed.feed().getReleased()
                && awaitOtherChange(customer, feed.feed().getFeedId(), call, retry)) {
            return true;
        }
        Operation pending =
                feed != null ? operations.resumeRecoveredMembers(feed) : operations.findUncertainOperation(named);
        if (pending != null) {
            pending.addListener(call, _ -> call.runHandler(retry));
        }
        return pending != null;
    }

    /** Returns true if another request is changing what {@code reservation} would, and runs {@code retry} after its outcome. */
    boolean awaitOtherChange(Reservation reservation, PendingCall<?> call, Runnable retry) {
        return awaitOtherChange(OpenReservations.listChangedKeys(reservation), call, retry);
    }

    boolean awaitOtherChange(String customer, String feedId, PendingCall<?> call, Runnable retry) {
        return awaitOtherChange(List.of(StoreKeys.createFeedKey(customer, feedId)), call, retry);
    }

    private boolean awaitOtherChange(List<ByteString> changedKeys, PendingCall<?> call, Runnable retry) {
        for (ByteString changedKey : changedKeys) {
            ByteString otherKey = state.findUndecidedChange(changedKey);
            Transaction.Member other = findOperation(otherKey);
            if (other != null) {
                // The call loads no path meanwhile.
                call.releasePermits();
                other.retryAfterOutcome(call, retry);
                return true;
            }
            if (otherKey != null) {
                throw new InvalidInputException(
                        Reply.Kind.UNAVAILABLE, "", "the outcome of another change of the feed is being recovered");
            }
        }
        return false;
    }

    private Transaction.@Nullable Member findOperation(@Nullable ByteString key) {
        return key == null ? null : transactions.findMember(key);
    }

    /** A retry joins the running operation only after a barrier, so that a deposed leader answers none. */
    private void awaitOutcome(ByteString key, PendingCall<Reservation> call) {
        // A client that times out may have queued the same request many times.
        call.releasePermits();
        Reservation reservation = feeds.addLists(getExisting(key));
        Operation uncertain = operations.findUncertainOperation(reservation);
        if (uncertain instanceof Release) {
            uncertain.addListener(call, _ -> awaitOutcome(key, call));
            return;
        }
        log.getOpenEntry().runWhenDurable(() -> {
            Operation member = transactions.findMember(key);
            if (member != null) {
                member.addListener(call, _ -> awaitOutcome(key, call));
            } else if (isPending(reservation)) {
                awaitOutcome(key, call);
            } else {
                call.succeed(reservation);
            }
        });
    }

    /** Another call may have taken the request ID while this one was waiting. */
    private void answerPendingSetup(ByteString key, ReservationRequest request, PendingCall<Reservation> call) {
        Reservation reservation = transactions.findMember(key) == null ? null : getExisting(key);
        if (reservation != null) {
            RequestSyntax.checkRepetition(reservation, request);
            answerPending(key, call);
        }
    }

    /** Rule 7: the request is committed before the client sees it as pending. */
    private void answerPending(ByteString key, PendingCall<Reservation> call) {
        Reservation reservation = getExisting(key);
        if (operations.findUncertainOperation(reservation) == null) {
            call.completeAfterBarrier(new Reply.Success<>(reservation));
        }
    }

    private void startRelease(ByteString key, CallTime callTime, PendingCall<Reservation> call) {
        if (!tryStartRelease(key, callTime.getTimeS(), call, () -> startRelease(key, callTime, call))) {
            callTime.appendRecord();
        }
    }

    /**
     * Returns false if the release must wait, and runs {@code retry} after that. A decided change of another part of the feed may wait
     * for an unreachable domain, so the release does not wait for it.
     */
    private boolean tryStartRelease(ByteString key, long calledAtS, PendingCall<Reservation> call, Runnable retry) {
        Reservation present = getPresentVersion(key);
        if (Reservations.isCommitting(present)
                && awaitRecoveredMembers(present.getCustomer(), present.getRequestId(), call, retry)) {
            return false;
        }
        PartialRelease partial = partialReleases.planRelease(getExisting(key), calledAtS);
        if (partial != null) {
            if (awaitRecoveredMembers(present.getCustomer(), present.getRequestId(), call, retry)
                    || awaitOtherChange(present.getCustomer(), Reservations.getFeedId(present), call, retry)
                    || partial.listRemainders().stream().anyMatch(member -> awaitOtherChange(member, call, retry))) {
                return false;
            }
            partial.start(call, calledAtS, ending -> answerAfterReleases(key, ending, call));
            return true;
        }
        Reservation lostBackup = findLostBackup(present);
        if (lostBackup != null) {
            if (awaitOtherChange(present.getCustomer(), present.getFeedId(), call, retry)) {
                return false;
            }
            transactions.applyChanges(Group.newBuilder()
                    .setCustomer(present.getCustomer())
                    .addChanges(FeedChange.newBuilder()
                            .setFeedId(present.getFeedId())
                            .setRequestId(present.getRequestId())
                            .setDeletedRequestId(lostBackup.getRequestId()))
                    .build());
        } else if (Reservations.isBooked(present)) {
            Transaction.Member replacement = findOperation(state.findUndecidedReplacement(present));
            Transaction.Member change = findOperation(state.findUndecidedChange(
                    StoreKeys.createFeedKey(present.getCustomer(), Reservations.getFeedId(present))));
            Transaction.Member other = change == null
                            || (change.getTransaction().isDecided()
                                    && !movesExtraTime(change, getExisting(key), present))
                    ? replacement
                    : change;
            if (other != null) {
                other.retryAfterOutcome(call, retry);
                return false;
            }
            releases.startRelease(ReleaseCredits.beginAfterWait(log, present, calledAtS, feeds.getNowS())
                    .build());
        }
        List<Reservation> ending = new ArrayList<>(List.of(present));
        if (!getExisting(key).getReplacedBy().isEmpty()
                || !present.getOriginalRequestId().isEmpty()) {
            NamedPart.listPresentVersions(feeds.getFeed(present), getExisting(key)).stream()
                    .filter(version -> version.getPhase() == Reservation.Phase.RELEASING)
                    .forEach(ending::add);
        }
        answerAfterReleases(key, ending, call);
        return true;
    }

    /** Answers with the reservation of {@code key}, once it and {@code ending} are released. */
    private void answerAfterReleases(ByteString key, List<Reservation> ending, PendingCall<Reservation> call) {
        List<ByteString> keys = Stream.concat(ending.stream().map(Reservations::createKey), Stream.of(key))
                .toList();
        call.onTimeout(() -> call.completeAfterBarrier(new Reply.Success<>(getExisting(key).toBuilder()
                .setReleasePending(findUnreleased(keys) != null)
                .build())));
        awaitReleases(key, keys, call);
    }

    /** Returns the last version of the backup {@code present} if a carrier has terminated that, and the feed still asks for its time. */
    private @Nullable Reservation findLostBackup(Reservation present) {
        if (Reservations.isPrimary(present)
                || !Reservations.wasConfirmed(present)
                || Reservations.isUnreleased(present)) {
            return null;
        }
        Reservation last = feeds.findLastVersion(present);
        FeedState feed = feeds.getFeed(present);
        return Reservations.isTerminated(last)
                        && last.getEndS() > feeds.getNowS()
                        && !feed.feed().getReleased()
                        && !new FeedEditor(feed)
                                .releaseNamedTime(last, feeds.getNowS())
                                .getState()
                                .getIntent()
                                .equals(feed.getIntent())
                ? last
                : null;
    }

    /** Returns whether {@code named} is extra time, and {@code present} may carry other time than that once {@code change} is confirmed. */
    private boolean movesExtraTime(Transaction.Member change, Reservation named, Reservation present) {
        return Reservations.isExtraTime(named)
                && change.getTransaction().listChanges().stream()
                        .anyMatch(revision -> revision.getFeedId().equals(named.getFeedId())
                                && revision.hasIntent()
                                && (revision.getIntent().getShiftS()
                                                != feeds.getFeed(named)
                                                        .getIntent()
                                                        .getShiftS()
                                        || feeds.getFeed(named).sharesTime(present)));
    }

    private void awaitReleases(ByteString answerKey, List<ByteString> keys, PendingCall<Reservation> call) {
        Reservation unreleased = findUnreleased(keys);
        if (unreleased == null) {
            call.completeAfterBarrier(new Reply.Success<>(getExisting(answerKey)));
            return;
        }
        Operation operation = Reservations.isBooked(unreleased)
                ? pendingReleases.resumeFeed(unreleased.getCustomer(), Reservations.getFeedId(unreleased))
                : releases.startRelease(unreleased);
        Objects.requireNonNull(operation, "a booked reservation has no pending release")
                .addListener(call, durable -> {
                    // As for a setup, the durable outcome of the only reservation needs no barrier.
                    if (durable.getPhase() == Reservation.Phase.RELEASED && Iterables.all(keys, answerKey::equals)) {
                        call.succeed(durable);
                    } else {
                        awaitReleases(answerKey, keys, call);
                    }
                });
    }

    private @Nullable Reservation findUnreleased(List<ByteString> keys) {
        return keys.stream()
                .map(this::getExisting)
                .filter(reservation -> reservation.getPhase() != Reservation.Phase.RELEASED)
                .findFirst()
                .orElse(null);
    }

    /** Returns the reservation with {@code key}, or the last replacement that the origin has made of it, unless that is released. */
    private Reservation getPresentVersion(ByteString key) {
        Reservation reservation = getExisting(key);
        boolean isExtraTime = Reservations.wasConfirmed(reservation) && Reservations.isExtraTime(reservation);
        return reservation.getReplacedBy().isEmpty() && !isExtraTime
                ? reservation
                : NamedPart.resolve(feeds.getFeed(reservation), reservation, feeds.getNowS())
                        .present();
    }

    private void loadPresentVersion(Reservation reservation, PendingCall<?> call, Runnable handler) {
        // A release deposits the intent in the feed's row, which the migration may have yet to repair.
        if (!reservation.getReplacedBy().isEmpty()
                || (!feeds.isIndexed()
                        && feeds.findRow(reservation.getCustomer(), Reservations.getFeedId(reservation)) != null)) {
            feeds.checkIndexed();
        }
        feeds.prefetch(
                reservation.getCustomer(),
                List.of(reservation.getRequestId()),
                call,
                () -> load(
                        StoreKeys.Table.ATTEMPT_RECORD.createKey(getPresentVersion(Reservations.createKey(reservation))
                                .getAttempt()),
                        call,
                        () -> {
                            new LegacyExtraTimes(feeds, log)
                                    .resolveInterval("request_id", getExisting(Reservations.createKey(reservation)));
                            handler.run();
                        }));
    }

    /** Passes the reservation to {@code handler}, once it is not one that may be confirmed but looks pending. */
    private void loadCertain(
            String customer, String requestId, PendingCall<Reservation> call, Consumer<Reservation> handler) {
        Identifiers.checkRequestId("request_id", requestId);
        ByteString key = StoreKeys.createReservationKey(customer, requestId);
        load(key, call, () -> {
            Reservation reservation = log.findReservation(key);
            Operation uncertain = reservation == null ? null : operations.findUncertainOperation(reservation);
            if (reservation == null) {
                throw new InvalidInputException(
                        Reply.Kind.NOT_FOUND, "request_id", "this origin has no reservation " + requestId);
            } else if (uncertain != null) {
                uncertain.addListener(call, confirmed -> loadCertain(customer, requestId, call, handler));
            } else {
                handler.accept(reservation);
            }
        });
    }

    private void loadReferenced(
            String customer, ReservationRequest request, PendingCall<Reservation> call, Runnable handler) {
        String referencedId = RequestSyntax.findReferencedId(request);
        if (referencedId == null) {
            handler.run();
        } else {
            feeds.prefetch(customer, List.of(referencedId), call, () -> call.runHandler(handler));
        }
    }

    /** Runs {@code handler} once reading {@code key} does not block. */
    void load(ByteString key, PendingCall<?> call, Runnable handler) {
        reader.runWhenResident(key, () -> call.runHandler(handler));
    }

    private Reservation getExisting(ByteString key) {
        return Objects.requireNonNull(log.findReservation(key), "a reservation has disappeared");
    }

    private static boolean isPending(Reservation reservation) {
        return reservation.getPhase() == Reservation.Phase.UNDECIDED
                || reservation.getPhase() == Reservation.Phase.COMMITTING;
    }
}
