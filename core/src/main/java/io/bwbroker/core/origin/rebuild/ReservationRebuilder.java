package io.bwbroker.core.origin.rebuild;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.model.feed.DepositedRows;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.attempts.Offers;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.feeds.OutageEventRebuilder;
import io.bwbroker.core.origin.feeds.ReleaseCredits;
import io.bwbroker.core.origin.feeds.RequestSyntax;
import io.bwbroker.core.origin.transactions.OpenOperations;
import io.bwbroker.core.origin.transactions.Transactions;
import io.bwbroker.core.signalling.ReservationReceipts;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.CommitReceipt;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.GroupRelease;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.ReleaseReceipt;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rebuilds a reservation that this origin has lost, or its release, from the receipt that a neighbour has returned. */
public record ReservationRebuilder(
        DomainState state,
        LeaderLog log,
        BrokerEnvironment environment,
        Feeds feeds,
        Transactions transactions,
        OpenOperations operations) {
    /** {@code downstreamOffers} are those of the attempt for which this origin has sealed {@code receipt}. */
    public static boolean isWithinPriceLimit(CommitReceipt receipt, List<Offer> downstreamOffers) {
        return Offers.areAcceptable(receipt.getReservation(), listOffers(receipt, downstreamOffers));
    }

    /** Returns whether the request of {@code local} has no outcome, and no operation that could give it one. */
    public boolean isUndecided(LocalAttempt local) {
        String requestId = local.attempt().getRequestId();
        Reservation reservation = findReservation(local, requestId);
        return (reservation == null || reservation.getPhase() == Reservation.Phase.UNDECIDED)
                && !operations.isInProgress(createKey(local, requestId));
    }

    /** Returns whether the request of {@code local} has been confirmed with another attempt. */
    public boolean isConfirmedAgain(LocalAttempt local) {
        Reservation reservation = findReservation(local, local.attempt().getRequestId());
        return reservation != null
                && Reservations.wasConfirmed(reservation)
                && !reservation.getAttempt().equals(local.key());
    }

    /** Returns why the reservation cannot be written yet, or null. A backup needs its primary only if {@code awaitsPrimary}. */
    public @Nullable String findConflict(
            LocalAttempt local, CommitReceipt receipt, boolean awaitsPrimary, boolean toleratesMissing) {
        if (operations.isInProgress(createKey(local, local.attempt().getRequestId()))) {
            return "its request is in progress";
        }
        ReservationRequest request = receipt.getReservation().getRequest();
        String referencedId = Objects.requireNonNullElse(
                RequestSyntax.findReferencedId(request),
                receipt.getReservation().getFeedId());
        boolean standsAlone = request.hasDiverseFrom() || RequestSyntax.findReferencedId(request) == null;
        if (referencedId.isEmpty() || (standsAlone && !awaitsPrimary)) {
            return null;
        }
        Reservation referenced = findReservation(local, referencedId);
        return (!toleratesMissing && (referenced == null || referenced.getPhase() == Reservation.Phase.UNDECIDED))
                        || (request.hasReplaces() && operations.findOperation(createKey(local, referencedId)) != null)
                ? "it refers to " + referencedId + ", which is not recovered"
                : null;
    }

    /**
     * Returns a record with the reservation as {@code COMMITTING} or {@code RELEASING}, so that the origin completes it on
     * the whole path, or as {@code RELEASED} if the next domain has its credit, as every later one then has.
     * It replaces the refusal of a retry, which would hide the charge from the customer. The record is empty if the request ID has
     * got any other outcome since, which stands.
     */
    public LogRecord.Builder createRecord(
            LocalAttempt local, CommitReceipt receipt, AttemptRecord attemptRecord, ReleaseReceipt release) {
        Reservation reservation = findReservation(local, local.attempt().getRequestId());
        transactions.removeIfAwaitingLostAttempt(
                createKey(local, local.attempt().getRequestId()));
        if (reservation == null
                || reservation.getPhase() == Reservation.Phase.UNDECIDED
                || (reservation.getPhase() == Reservation.Phase.REFUSED
                        && (!reservation.getNeverConfirmed() || findWrittenOff(local) != null))) {
            reservation = Offers.addPrices(
                            ReservationReceipts.expand(receipt.getReservation(), local),
                            local.attempt().getDomainsList(),
                            listOffers(receipt, attemptRecord.getDownstreamOffersList()))
                    .build();
            Reservation deposited = feeds.findDeposited(reservation);
            if (deposited != null) {
                reservation = DepositRebuilder.restoreRow(deposited, reservation);
            }
        } else if (!reservation.getAttempt().equals(local.key())) {
            environment.logEvent(
                    "request_id_reused",
                    local.getReservationId(),
                    "the recovered attempt " + local.getAttemptId() + " is charged beside the later outcome");
            return LogRecord.newBuilder();
        }
        if (attemptRecord.hasReleasedAtS()) {
            reservation = ReleaseCredits.addCredits(reservation, attemptRecord)
                    .setPhase(
                            ReleaseStatuses.awaitsCredit(attemptRecord)
                                    ? Reservation.Phase.RELEASING
                                    : Reservation.Phase.RELEASED)
                    .clearLockedFeedIds()
                    .setReleasedAtS(attemptRecord.getReleasedAtS())
                    .setReplacedBy(
                            release.getReplacedBy().isEmpty() ? reservation.getReplacedBy() : release.getReplacedBy())
                    .setNeverConfirmed(reservation.getNeverConfirmed() || release.getAbandoned())
                    .build();
        }
        if (release.hasGroupRelease()) {
            reservation = reservation.toBuilder()
                    .setGroupRelease(release.getGroupRelease())
                    .build();
            appendToReleasingGroup(reservation);
        }
        LogRecord.Builder record = feeds.createRecord(reservation, release.getFeed());
        addDepositedLists(record.getReservationBuilder());
        record.getRelatedReservationsBuilderList().forEach(this::addDepositedLists);
        if (record.getFeed().hasFeed()) {
            DepositRebuilder.relistReleased(log, record.getFeedBuilder().getFeedBuilder(), record.getReservation());
        }
        return addUnreportedEvents(record);
    }

    /** A reservation that {@code record} releases before its confirmation is repeated would lack its event {@code CONFIRMED}. */
    LogRecord.Builder addUnreportedEvents(LogRecord.Builder record) {
        for (Reservation row :
                Iterables.concat(record.getRelatedReservationsList(), List.of(record.getReservation()))) {
            Reservation stored = log.findReservation(Reservations.createKey(row));
            if (Reservations.wasConfirmed(row) && (stored == null || !Reservations.wasConfirmed(stored))) {
                record.addUnreportedRequestIds(row.getRequestId());
            }
        }
        new OutageEventRebuilder(log).addEvents(record);
        return record;
    }

    /** Returns the reservation of {@code local} if a deposit shows that a write-off has ended it with 410, or else null. */
    public @Nullable Reservation findWrittenOff(LocalAttempt local) {
        Reservation deposited = Deposits.getRow(
                        log::find, createKey(local, local.attempt().getRequestId()))
                .getReservation();
        return deposited.getNeverConfirmed() && deposited.getAttempt().equals(local.key()) ? deposited : null;
    }

    /** Returns whether a deposit shows that the release of {@code local} has begun, without a replacement. */
    public boolean hasDepositedRelease(LocalAttempt local) {
        Reservation deposited = Deposits.getRow(
                        log::find, createKey(local, local.attempt().getRequestId()))
                .getReservation();
        return deposited.getAttempt().equals(local.key())
                && deposited.getPhase() == Reservation.Phase.RELEASING
                && deposited.getReplacedBy().isEmpty();
    }

    /** Continues the release of the imported {@code local} if a deposit shows one. */
    public void beginDepositedRelease(LocalAttempt local) {
        new DepositRebuilder(state, log, environment, feeds, transactions, operations)
                .beginDepositedRelease(createKey(local, local.attempt().getRequestId()));
    }

    private void addDepositedLists(Reservation.Builder rebuilt) {
        Reservation deposited = feeds.findDeposited(rebuilt.build());
        if (deposited != null) {
            DepositedRows.copyLists(deposited, rebuilt);
        }
    }

    /** A group that has bought nothing has no other receipt. */
    private void appendToReleasingGroup(Reservation released) {
        GroupRelease release = released.getGroupRelease();
        Group stored = log.findGroup(StoreKeys.createGroupKey(released.getCustomer(), release.getGroupId()));
        Group.Builder group = stored != null
                ? stored.toBuilder()
                : Group.newBuilder()
                        .setCustomer(released.getCustomer())
                        .setGroupId(release.getGroupId())
                        .setDigest(release.getDigest())
                        .addAllRequestIds(Collections.nCopies(release.getMemberCount(), ""));
        if (group.getDigest().equals(release.getDigest())
                && !group.getReleasedRequestIdsList().contains(released.getRequestId())) {
            log.append(LogRecord.newBuilder().setGroup(group.addReleasedRequestIds(released.getRequestId())));
        }
    }

    /** The replacement {@code local} does not fit yet, but {@code hold} has released the old attempt record, which its reservation must show. */
    public void appendReplacedRelease(LocalAttempt local, Hold hold) {
        LocalAttempt old = LocalAttempt.parseStored(hold.getContext().getReplacedAttempt(), local.getDomain());
        Reservation reservation = findReservation(old, old.attempt().getRequestId());
        AttemptRecord attemptRecord = log.findAttemptRecord(old.key());
        if (reservation != null
                && attemptRecord != null
                && (reservation.getPhase() == Reservation.Phase.COMMITTING || Reservations.isBooked(reservation))) {
            log.append(createRecord(
                    old,
                    CommitReceipt.getDefaultInstance(),
                    attemptRecord,
                    ReleaseReceipt.newBuilder()
                            .setReplacedBy(local.attempt().getRequestId())
                            .build()));
        }
    }

    private static List<Offer> listOffers(CommitReceipt receipt, List<Offer> downstreamOffers) {
        List<Offer> offers = new ArrayList<>(List.of(receipt.getOffer()));
        offers.addAll(downstreamOffers);
        return offers;
    }

    private @Nullable Reservation findReservation(LocalAttempt local, String requestId) {
        return log.findReservation(createKey(local, requestId));
    }

    private static ByteString createKey(LocalAttempt local, String requestId) {
        return StoreKeys.createReservationKey(local.attempt().getCustomer(), requestId);
    }
}
