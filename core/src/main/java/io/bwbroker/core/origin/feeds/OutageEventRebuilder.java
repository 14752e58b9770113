package io.bwbroker.core.origin.feeds;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.HealthReport;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.DepositedRow;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.OutageEvents;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.StateHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Publishes the deposited events {@code IMPAIRED} and {@code RESTORED} again, after the event {@code CONFIRMED} of the reservation that
 * they followed. Those of an outage that still impairs a booked reservation are left to the link's owner, which repeats its notice.
 */
public record OutageEventRebuilder(LeaderLog log) {
    /** Bounds the row of a reservation whose link keeps failing. */
    private static final int MAX_EVENT_COUNT = 256;

    /** Stores the events of the deposit {@code depositId}, and publishes those whose reservation has already returned. */
    public void importEvents(long depositId, List<OutageEvents> deposited) {
        for (OutageEvents events : deposited) {
            String customer = events.getCustomer();
            String requestId = events.getRequestId().isEmpty() ? findImpairedId(events) : events.getRequestId();
            DepositedRow row = getRow(customer, requestId);
            if (requestId.isEmpty()
                    || (row.getDepositId() == depositId
                            && !events.getRequestId().isEmpty())) {
                continue;
            }
            List<Event> merged = new ArrayList<>(row.getOutageEvents().getEventsList());
            merged.addAll(row.getDepositId() <= depositId ? merged.size() : 0, events.getEventsList());
            DepositedRow.Builder updated = DepositedRow.newBuilder()
                    .setKey(createKey(customer, requestId))
                    .setDepositId(Math.max(depositId, row.getDepositId()))
                    .setOutageEvents(events.toBuilder()
                            .clearEvents()
                            .addAllEvents(Iterables.skip(merged, Math.max(0, merged.size() - MAX_EVENT_COUNT))));
            LogRecord.Builder record = LogRecord.newBuilder().setSkipsDeposit(true);
            Reservation stored = log.findReservation(StoreKeys.createReservationKey(customer, requestId));
            if (stored == null || !addDueEvents(stored, updated, record)) {
                record.setDepositedRow(updated);
            }
            log.append(record);
        }
    }

    /** Adds the events of the reservations that {@code record} recovers as released. */
    public void addEvents(LogRecord.Builder record) {
        for (Reservation row :
                Iterables.concat(record.getRelatedReservationsList(), List.of(record.getReservation()))) {
            addDueEvents(row, getRow(row.getCustomer(), row.getRequestId()).toBuilder(), record);
        }
    }

    /** Publishes the events of a recovered reservation whose confirmation has been appended. */
    public void appendEvents(Reservation confirmed) {
        LogRecord.Builder record = LogRecord.newBuilder().setSkipsDeposit(true);
        if (addDueEvents(confirmed, getRow(confirmed.getCustomer(), confirmed.getRequestId()).toBuilder(), record)) {
            log.append(record);
        }
    }

    /** Moves the events that can follow {@code reservation} from {@code row} to {@code record}, and returns whether there are any. */
    private boolean addDueEvents(Reservation reservation, DepositedRow.Builder row, LogRecord.Builder record) {
        OutageEvents pending = row.getOutageEvents();
        List<Event> events = pending.getEventsList();
        int dueCount = !Reservations.wasConfirmed(reservation)
                ? 0
                : Reservations.isUnreleased(reservation) ? countUntilRestoration(events) : events.size();
        if (dueCount > 0) {
            record.addUnreportedEvents(pending.toBuilder().clearEvents().addAllEvents(events.subList(0, dueCount)))
                    .addEventRows(row.setOutageEvents(
                            pending.toBuilder().clearEvents().addAllEvents(events.subList(dueCount, events.size()))));
            Event lastEvent = events.get(dueCount - 1);
            if (!isRestoration(lastEvent) && !hasLaterRestoration(reservation, row.getDepositId())) {
                addImpairment(reservation, lastEvent, record);
            }
        }
        return dueCount > 0;
    }

    /** Returns whether another reservation of the feed of {@code released} has an unpublished {@code RESTORED} from {@code depositId} or later. */
    private boolean hasLaterRestoration(Reservation released, long depositId) {
        Feed deposited = Deposits.getRow(log::find, createFeedKey(released)).getFeed();
        return Stream.concat(Stream.of(released.getReplacedBy()), deposited.getRequestIdsList().stream())
                .filter(requestId -> !requestId.isEmpty() && !requestId.equals(released.getRequestId()))
                .map(requestId -> getRow(released.getCustomer(), requestId))
                .anyMatch(row -> row.getDepositId() >= depositId
                        && row.getOutageEvents().getEventsList().stream()
                                .anyMatch(OutageEventRebuilder::isRestoration));
    }

    /** No owner repeats a notice for {@code released}, so {@code record} tells its feed that {@code RESTORED} must follow {@code impairment}. */
    private void addImpairment(Reservation released, Event impairment, LogRecord.Builder record) {
        if (!record.getFeed().hasFeed()) {
            record.getFeedBuilder()
                    .setFeed(Objects.requireNonNullElseGet(
                            log.find(createFeedKey(released), Feed.parser()),
                            () -> FeedState.deriveFrom(released).feed()));
        }
        HealthReport.addImpairment(record.getFeedBuilder().getFeedBuilder(), impairment);
    }

    private static ByteString createFeedKey(Reservation member) {
        return StoreKeys.createFeedKey(member.getCustomer(), Reservations.getFeedId(member));
    }

    /** The end of an outage has restored the feed. Returns the reservation that it had impaired, or the empty string. */
    private String findImpairedId(OutageEvents restoration) {
        String customer = restoration.getCustomer();
        ByteString feedKey =
                StoreKeys.createFeedKey(customer, restoration.getEvents(0).getRequestId());
        for (String requestId : Deposits.getRow(log::find, feedKey)
                .getFeed()
                .getRequestIdsList()
                .reversed()) {
            List<Event> events = getRow(customer, requestId).getOutageEvents().getEventsList();
            Reservation stored = log.findReservation(StoreKeys.createReservationKey(customer, requestId));
            if (events.isEmpty()
                    ? stored != null && Reservations.isDisrupted(stored)
                    : !isRestoration(events.getLast())) {
                return requestId;
            }
        }
        return "";
    }

    /** Returns the number of {@code events} up to and including the last {@code RESTORED}. */
    private static int countUntilRestoration(List<Event> events) {
        int count = events.size();
        while (count > 0 && !isRestoration(events.get(count - 1))) {
            count--;
        }
        return count;
    }

    private static boolean isRestoration(Event event) {
        return event.getType() == Event.Type.RESTORED;
    }

    /** Omits the events that an earlier recovery has left to the link's owner, whose notice has published them since. */
    private DepositedRow getRow(String customer, String requestId) {
        DepositedRow row = Deposits.getRow(log::find, createKey(customer, requestId));
        List<Event> events = row.getOutageEvents().getEventsList();
        int keptCount = countUntilRestoration(events);
        StateHeader header =
                keptCount == events.size() ? null : log.find(Table.HEADER.getFirstKey(), StateHeader.parser());
        return header == null
                        || row.getDepositId()
                                > header.getRecovery().getScanStart().getDepositId()
                ? row
                : row.toBuilder()
                        .setOutageEvents(row.getOutageEvents().toBuilder()
                                .clearEvents()
                                .addAllEvents(events.subList(0, keptCount)))
                        .build();
    }

    private static ByteString createKey(String customer, String requestId) {
        return Table.CUSTOMER_EVENT.createKey(StoreKeys.createReservationKey(customer, requestId));
    }
}
