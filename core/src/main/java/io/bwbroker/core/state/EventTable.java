package io.bwbroker.core.state;

import com.google.protobuf.MessageLite;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.LedgerChange;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.EventCursor;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.StateHeader;
import io.bwbroker.proto.StateHeaderOrBuilder;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Writes the event feeds, as a consequence of the records that cause them. The operators' feed has the empty name. */
public final class EventTable {
    /** No feed grows by this many events in a millisecond, so a floor from the clock exceeds every seq that was lost. */
    static final long SEQS_PER_MS = 1000;

    private final Map<String, Long> lastSeqsByCustomer = new HashMap<>();
    private Consumer<String> listener = _ -> {};

    /** {@code newListener} receives the feed of each event as its record is applied. It must not append to the log. */
    public void setListener(Consumer<String> newListener) {
        listener = newListener;
    }

    /** Returns the seq of the last event in {@code feed}, which may not be durable yet. */
    public long getLastSeq(String feed, StateHeaderOrBuilder header) {
        return feed.isEmpty() ? header.getDomainEventSeq() : lastSeqsByCustomer.getOrDefault(feed, 0L);
    }

    void load(KeyValueView store) {
        new History(store)
                .listRows(Table.EVENT_CURSOR, EventCursor.parser())
                .forEach(cursor -> lastSeqsByCustomer.put(cursor.getFeed(), cursor.getLastSeq()));
    }

    /** Returns the seq of a new event of the operators, or 0 for an entry of format version 1, which causes none. */
    long advanceDomainFeed(StateHeader.Builder header, Transaction transaction) {
        if (transaction.getTimeMs() == 0) {
            return 0;
        }
        header.setDomainEventSeq(getNextSeq("", header));
        listener.accept("");
        return header.getDomainEventSeq();
    }

    /** {@code details} is an {@link Event} with only the allocation. */
    void addFreedEvent(MessageLite details, StateHeader.Builder header, Transaction transaction) {
        long seq = advanceDomainFeed(header, transaction);
        if (seq != 0) {
            transaction.addLedgerChange(
                    new LedgerChange.Published("", seq, Event.Type.FREED, transaction.getTimeMs(), details));
        }
    }

    /** Adds the event of a reservation that has reached a final phase, or has been impaired in one. */
    void addReservationEvent(
            Reservation reservation, boolean impaired, StateHeader.Builder header, Transaction transaction) {
        Event.Type type = impaired ? Event.Type.IMPAIRED : getType(reservation);
        if (transaction.getTimeMs() != 0 && type != Event.Type.TYPE_UNSPECIFIED) {
            addCustomerEvent(reservation.getCustomer(), createEvent(reservation, type), header, transaction);
        }
    }

    static Event.Builder createEvent(Reservation reservation, Event.Type type) {
        Event.Builder event = Event.newBuilder()
                .setType(type)
                .setRequestId(reservation.getRequestId())
                .setFeedId(reservation.getFeedId());
        if (type == Event.Type.IMPAIRED) {
            Disruptions.setCause(event, reservation.getDisruptionsList().getLast());
        } else if (type == Event.Type.TERMINATED) {
            reservation.getDisruptionsList().stream()
                    .filter(Disruptions::isTermination)
                    .forEach(termination -> Disruptions.setCause(event, termination));
        } else if (reservation.getRequest().getReroute() && reservation.getPhase() != Reservation.Phase.RELEASED) {
            event.setCause("reroute");
        }
        return event;
    }

    /** Gives {@code content} its seq and time. */
    void addCustomerEvent(String customer, Event.Builder content, StateHeader.Builder header, Transaction transaction) {
        long previousSeq = getLastSeq(customer, header);
        long seq = getNextSeq(customer, header);
        transaction.addLedgerChange(new LedgerChange.Published(
                customer,
                seq,
                content.getType(),
                transaction.getTimeMs(),
                content.clearType().build()));
        listener.accept(customer);
        lastSeqsByCustomer.put(customer, seq);
        transaction.onRollback(() -> lastSeqsByCustomer.put(customer, previousSeq));
    }

    private long getNextSeq(String feed, StateHeader.Builder header) {
        return Math.max(getLastSeq(feed, header), header.getEventSeqFloor()) + 1;
    }

    private static Event.Type getType(Reservation reservation) {
        return switch (reservation.getPhase()) {
            case CONFIRMED -> Event.Type.CONFIRMED;
            case REFUSED -> reservation.getNeverConfirmed() ? Event.Type.TERMINATED : Event.Type.REFUSED;
            case RELEASED ->
                !reservation.getReplacedBy().isEmpty()
                        ? Event.Type.REPLACED
                        : reservation.getDisruptionsList().stream().anyMatch(Disruptions::isTermination)
                                ? Event.Type.TERMINATED
                                : Event.Type.RELEASED;
            case UNDECIDED, COMMITTING, RELEASING, UNRECOGNIZED -> Event.Type.TYPE_UNSPECIFIED;
        };
    }
}
