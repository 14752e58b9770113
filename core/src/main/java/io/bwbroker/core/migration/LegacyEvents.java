package io.bwbroker.core.migration;

import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.StateHeader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds the feed and the cause, which format version 2 does not store, to the events of {@code customer} as they are read. */
public record LegacyEvents(KeyValueView view, String customer) {
    public List<Event> completeEvents(List<Event> events) {
        StateHeader header = view.get(StoreKeys.Table.HEADER.getFirstKey(), StateHeader.parser());
        long maxTimeMs = header != null && header.getFeedsReplayed() ? header.getFeedsReplayedMs() : Long.MAX_VALUE;
        return events.stream()
                .map(event -> event.getTimeMs() <= maxTimeMs && !event.hasAllocation() ? completeEvent(event) : event)
                .toList();
    }

    private Event completeEvent(Event stored) {
        Reservation row = findReservation(stored.getRequestId());
        if (row == null) {
            return stored;
        }
        Event.Builder event = stored.toBuilder().setFeedId(findFeedId(row));
        if (stored.getType() == Event.Type.TERMINATED) {
            row.getDisruptionsList().stream()
                    .filter(Disruptions::isTermination)
                    .forEach(termination -> Disruptions.setCause(event, termination));
        } else if (row.getRequest().getReroute()
                && (stored.getType() == Event.Type.CONFIRMED || stored.getType() == Event.Type.REFUSED)) {
            event.setCause("reroute");
        }
        return event.build();
    }

    /** A refused change never gets its feed, so that follows from the reservation that it names. */
    private String findFeedId(Reservation row) {
        Set<String> visitedIds = new HashSet<>();
        Reservation member = row;
        while (member != null && LegacyMembers.lacksFeed(member) && visitedIds.add(member.getRequestId())) {
            member = findReservation(LegacyMembers.getParentId(member));
        }
        return member == null || visitedIds.isEmpty() ? row.getFeedId() : Reservations.getFeedId(member);
    }

    private @Nullable Reservation findReservation(String requestId) {
        return view.get(StoreKeys.createReservationKey(customer, requestId), Reservation.parser());
    }
}
