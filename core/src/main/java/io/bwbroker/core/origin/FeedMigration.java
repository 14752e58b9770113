package io.bwbroker.core.origin;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.feed.BackupLegs;
import io.bwbroker.core.model.feed.FeedEditor;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.Page;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Assigns the extensions, replacements and backups that earlier releases have stored to their feeds. */
record FeedMigration(Feeds feeds, StoreReader reader) {
    /** Most rows are plain reservations, which never reach the state thread. */
    private static final int SCANNED_ROW_COUNT = 8 * Sweep.PAGE_SIZE;

    void start() {
        Sweep<Reservation> sweep = new Sweep<>(reader, () -> FeedMigration::readPage, this::assignFeed);
        sweep.setCompletionListener(() -> reader.log()
                .append(LogRecord.newBuilder().setFeedsIndexed(true))
                .markAwaited());
        sweep.start();
    }

    /** Returns {@code reservation} with its feed and leg. It first assigns the stored row, and those that it refers to, if they lack them. */
    Reservation assignFeed(Reservation reservation) {
        if (!lacksFeed(reservation)) {
            return reservation;
        }
        Reservation assigned = Objects.requireNonNullElse(
                reader.log().findReservation(Reservations.createKey(reservation)), reservation);
        Deque<Reservation> chain = new ArrayDeque<>();
        for (Reservation row = assigned; row != null && lacksFeed(row); row = findReferenced(row)) {
            chain.push(row);
        }
        for (Reservation row : chain) {
            assigned = assignRow(row);
        }
        return reservation.toBuilder()
                .setFeedId(assigned.getFeedId())
                .setLegId(assigned.getLegId())
                .setOriginalRequestId(assigned.getOriginalRequestId())
                .build();
    }

    private Reservation assignRow(Reservation row) {
        // A restore can lose the primary of a backup, which then is a feed of its own.
        Reservation referenced = Objects.requireNonNullElse(findReferenced(row), row);
        FeedState feed = feeds.getFeed(referenced);
        ReservationRequest request = row.getRequest();
        boolean backup = !request.hasReplaces() && !request.hasExtendedRequestId() && !referenced.equals(row);
        Reservation assigned = row.toBuilder()
                .setFeedId(Feeds.isChange(row) ? feed.feed().getFeedId() : "")
                .setLegId(backup ? new BackupLegs(feed).selectLegId(row) : referenced.getLegId())
                .setOriginalRequestId(request.getReroute() ? Reservations.getOriginalId(referenced) : "")
                .build();
        // A pending reservation joins its feed when it is confirmed.
        if (Reservations.wasConfirmed(assigned)) {
            LogRecord.Builder record = feeds.createRecord(
                    new FeedEditor(feed).addStored(assigned).buildState(), Event.getDefaultInstance());
            record.getFeedBuilder().clearEvents();
            reader.log().append(record.addRelatedReservations(0, assigned));
        }
        return assigned;
    }

    private @Nullable Reservation findReferenced(Reservation row) {
        return feeds.findReservation(row.getCustomer(), RequestSyntax.findReferencedId(row.getRequest()));
    }

    private boolean lacksFeed(Reservation row) {
        return mayLackFeed(row) && (Feeds.isChange(row) || !feeds.needsRow(row));
    }

    /** A reservation with an outage needs the row of its feed, so that the origin watches it. */
    private static boolean mayLackFeed(Reservation row) {
        return row.getFeedId().isEmpty()
                && (Feeds.isChange(row) || (Reservations.isBooked(row) && row.getDisruptionsCount() > 0));
    }

    private static Page<Reservation> readPage(History history, ByteString cursor) {
        Page<Reservation> page = history.listPage(
                StoreKeys.Table.RESERVATION, Reservation.parser(), Reservations::createKey, cursor, SCANNED_ROW_COUNT);
        return new Page<>(
                page.rows().stream()
                        .filter(row -> Reservations.wasConfirmed(row) && mayLackFeed(row))
                        .toList(),
                page.nextCursor());
    }
}
