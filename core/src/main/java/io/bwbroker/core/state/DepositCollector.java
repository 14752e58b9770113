package io.bwbroker.core.state;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.feed.DepositedRows;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Projections;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Deposit;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRecord;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.OutageEvents;
import io.bwbroker.proto.ReleaseRecord;
import io.bwbroker.proto.Reservation;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds the deposit of one log entry: the last value of each row that the entry writes, and that no receipt would return. */
final class DepositCollector {
    private final boolean isLegacy;
    private final Deposit.Builder content = Deposit.newBuilder();
    private final Map<ByteString, Reservation> reservationsByKey = new LinkedHashMap<>();
    private final Map<ByteString, FeedRecord.Builder> feedsByKey = new LinkedHashMap<>();

    private final Map<List<String>, OutageEvents.Builder> outageEventsByReservation = new LinkedHashMap<>();
    /** By customer and feed ID: the reservation that a record has written last. */
    private final Map<List<String>, String> lastRequestIdsByFeed = new HashMap<>();

    DepositCollector(int entryFormatVersion) {
        isLegacy = entryFormatVersion <= LegacyDepositRows.FORMAT_VERSION;
    }

    void collectRecord(LogRecord record) {
        if (record.hasGroup() && Deposits.isSubmitted(record.getGroup())) {
            content.addGroups(record.getGroup());
        }
        if (record.getConfigChange().getChange().hasPutOutage()) {
            content.addOutageChanges(record.getConfigChange());
        }
        ReleaseRecord release = record.hasCredit() ? record.getCredit() : record.getRelease();
        if (release.hasCredit() && Deposits.isLocal(release.getAttemptRecord().getHold())) {
            content.addAttemptRecords(release.getAttemptRecord().toBuilder().clearReleaseReceipts());
        }
        if (isLegacy) {
            LegacyDepositRows.collectRows(record, content);
            return;
        }
        if (record.getDecision().hasDecision()) {
            content.addDecisions(record.getDecision().getDecision());
        }
        collectOutageEvents(record);
        if (depositsReservation(record)) {
            addReservation(record.getReservation());
        }
        record.getRelatedReservationsList().stream()
                .filter(Deposits::hasOutcome)
                .forEach(this::addReservation);
        if (record.getFeed().hasFeed()) {
            Feed feed = record.getFeed().getFeed();
            feedsByKey
                    .computeIfAbsent(
                            StoreKeys.createFeedKey(feed.getCustomer(), feed.getFeedId()), _ -> FeedRecord.newBuilder())
                    .setFeed(feed)
                    .addAllEvents(Iterables.filter(
                            record.getFeed().getEventsList(), event -> event.getType() == Event.Type.REVISED));
        }
    }

    /** This origin commits {@code hold}. {@code decided} is deposited now if no later record repeats it, or if the commit of a sibling decides it. */
    void collectCommit(Hold hold, @Nullable Reservation decided) {
        if (Deposits.isLocal(hold)) {
            content.addAttemptRecords(AttemptRecord.newBuilder().setHold(Projections.removeOverlaps(hold)));
        }
        if (decided != null
                && decided.getGroupId().isEmpty()
                && decided.getFeedId().isEmpty()) {
            // Across a border, only a neighbour's commit makes a recovery import it.
            addReservation(
                    decided.toBuilder().setPhase(Reservation.Phase.CONFIRMED).build());
        } else if (decided != null
                && Deposits.isLocal(hold)
                && !decided.getGroupId().isEmpty()) {
            addReservation(decided);
        }
    }

    void collectAbort(LoggedHold hold) {
        if (!isLegacy) {
            content.addDecisions(hold.toHold().getDecision());
        }
    }

    /** Returns null if the entry deposits nothing. */
    @Nullable
    Deposit buildDeposit() {
        feedsByKey.values().forEach(content::addFeeds);
        outageEventsByReservation.values().forEach(content::addOutageEvents);
        Deposit deposit = content.addAllReservations(
                        Iterables.transform(reservationsByKey.values(), DepositedRows::packReservation))
                .build();
        if (deposit.getSerializedSize() == 0) {
            return null;
        }
        return feedsByKey.isEmpty()
                ? deposit
                : deposit.toBuilder().setHasWholeFeeds(true).build();
    }

    private void collectOutageEvents(LogRecord record) {
        Reservation reservation = record.getReservation();
        if (Deposits.hasOutcome(reservation)) {
            lastRequestIdsByFeed.put(
                    List.of(reservation.getCustomer(), Reservations.getFeedId(reservation)),
                    reservation.getRequestId());
        }
        if (record.getImpairment()) {
            addOutageEvent(
                    reservation.getCustomer(),
                    reservation.getRequestId(),
                    EventTable.createEvent(reservation, Event.Type.IMPAIRED).build());
        }
        String customer =
                record.getFeed().hasFeed() ? record.getFeed().getFeed().getCustomer() : reservation.getCustomer();
        for (Event event : record.getFeed().getEventsList()) {
            if (event.getType() == Event.Type.IMPAIRED) {
                addOutageEvent(customer, event.getRequestId(), event);
            } else if (event.getType() == Event.Type.RESTORED) {
                String requestId = lastRequestIdsByFeed.get(List.of(customer, event.getRequestId()));
                if (requestId != null) {
                    addOutageEvent(customer, requestId, event);
                } else {
                    content.addOutageEvents(
                            OutageEvents.newBuilder().setCustomer(customer).addEvents(event));
                }
            }
        }
    }

    private void addOutageEvent(String customer, String requestId, Event event) {
        outageEventsByReservation
                .computeIfAbsent(
                        List.of(customer, requestId),
                        _ -> OutageEvents.newBuilder().setCustomer(customer).setRequestId(requestId))
                .addEvents(event);
    }

    private static boolean depositsReservation(LogRecord record) {
        Reservation reservation = record.getReservation();
        if (record.hasRelease() && record.hasFeed()) {
            return record.hasReservation();
        }
        // The owner of a link repeats the notice of an outage. The start of a release is deposited, and its receipts
        // have the credits.
        boolean endsRelease = reservation.getPhase() == Reservation.Phase.RELEASED
                && !record.hasRelease()
                && Deposits.hasReceipt(reservation)
                && !reservation.getNeverConfirmed();
        return !record.getImpairment() && !endsRelease && Deposits.isDepositedWithOutcome(reservation);
    }

    private void addReservation(Reservation reservation) {
        if (isLegacy) {
            content.addReservations(LegacyDepositRows.reduceReservation(reservation));
        } else {
            reservationsByKey.put(Reservations.createKey(reservation), reservation);
        }
    }
}
