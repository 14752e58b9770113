package io.bwbroker.core.state;

import com.google.common.collect.Collections2;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.bwbroker.core.model.codec.EncodedMessage;
import io.bwbroker.core.model.codec.LoggedCommit;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.codec.LoggedRecord;
import io.bwbroker.core.model.codec.ReservationCodec;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The reservations of this origin that are undecided or committing, by store key. Flow control bounds their number. Nothing bounds
 * those that are releasing or that a recovery has returned, so only the store lists them.
 */
public final class OpenReservations {
    /** A plain reservation is an {@link EncodedMessage}, which a follower never parses. */
    private final Map<ByteString, MessageLite> reservationsByKey = new LinkedHashMap<>();
    /** For each feed or reservation, the keys of the open requests that change it. Only a group has several. */
    private final SetMultimap<ByteString, ByteString> undecidedChanges = LinkedHashMultimap.create();

    private final KeyValueView store;

    OpenReservations(KeyValueView store) {
        this.store = store;
    }

    /** Returns the keys of the feeds, and of the replaced reservation, that no other request may change while {@code reservation} is open. */
    public static List<ByteString> listChangedKeys(Reservation reservation) {
        ReservationRequest request = reservation.getRequest();
        if (reservation.getFeedId().isEmpty() && !request.hasReplaces() && reservation.getLockedFeedIdsCount() == 0) {
            return List.of();
        }
        String customer = reservation.getCustomer();
        List<ByteString> keys = new ArrayList<>();
        if (!reservation.getFeedId().isEmpty()) {
            keys.add(StoreKeys.createFeedKey(customer, reservation.getFeedId()));
        }
        for (String feedId : reservation.getLockedFeedIdsList()) {
            if (!feedId.isEmpty() && !feedId.equals(reservation.getFeedId())) {
                keys.add(StoreKeys.createFeedKey(customer, feedId));
            }
        }
        if (request.hasReplaces()) {
            keys.add(StoreKeys.createReservationKey(customer, request.getReplaces()));
        }
        return keys;
    }

    public Collection<Reservation> listAll() {
        return Collections.unmodifiableCollection(
                Collections2.transform(reservationsByKey.values(), row -> (Reservation) EncodedMessage.decode(row)));
    }

    public @Nullable Reservation find(ByteString key) {
        MessageLite row = reservationsByKey.get(key);
        return row == null ? null : (Reservation) EncodedMessage.decode(row);
    }

    /** Returns the key of an open request that replaces or extends the reservation with {@code key}. */
    public @Nullable ByteString findUndecidedChange(ByteString key) {
        return Iterables.getFirst(undecidedChanges.get(key), null);
    }

    /** As {@link #findUndecidedChange}, but returns a copy of all keys. */
    public List<ByteString> listUndecidedChanges(ByteString key) {
        return List.copyOf(undecidedChanges.get(key));
    }

    /** Returns the key of the open request that replaces {@code reservation}. */
    public @Nullable ByteString findUndecidedReplacement(Reservation reservation) {
        String requestId = reservation.getRequestId();
        return undecidedChanges.get(StoreKeys.createReservationKey(reservation.getCustomer(), requestId)).stream()
                .filter(key -> Objects.requireNonNull(find(key))
                        .getRequest()
                        .getReplaces()
                        .equals(requestId))
                .findFirst()
                .orElse(null);
    }

    void load() {
        for (Reservation request : new History(store).listRows(Table.OPEN_RESERVATION, Reservation.parser())) {
            ByteString key = StoreKeys.createReservationKey(request.getCustomer(), request.getRequestId());
            setOpen(
                    key,
                    Objects.requireNonNull(store.get(key, Reservation.parser()), "an open reservation has no row"));
        }
    }

    void addRequest(LoggedRecord.Request request, Transaction transaction) {
        writeRow(request.reservationKey(), request.reservation(), true, transaction);
    }

    /** Applies a commit at the origin that does not repeat its reservation. */
    void decideRequest(LoggedHold hold, LoggedCommit commit, Transaction transaction) {
        ByteString key = StoreKeys.createReservationKey(
                hold.getAttempt().getCustomer(), hold.getAttempt().getRequestId());
        MessageLite undecided =
                Objects.requireNonNull(reservationsByKey.get(key), "the decided reservation is not open");
        writeRow(key, ReservationCodec.appendDecision(undecided, hold, commit), true, transaction);
    }

    /** Returns the reservation in its final phase. Of a plain one it returns only what its event needs. */
    Reservation complete(ByteString key, Transaction transaction) {
        if (reservationsByKey.get(key) instanceof EncodedMessage committing) {
            writeRow(key, ReservationCodec.confirmDecision(committing), false, transaction);
            return StoreKeys.parseReservationKey(key)
                    .setPhase(Reservation.Phase.CONFIRMED)
                    .build();
        }
        // Format version 2 also completes the reservations of a recovery in this way.
        Reservation open = Objects.requireNonNullElseGet(
                find(key), () -> Objects.requireNonNull(store.get(key, Reservation.parser())));
        Reservation.Phase phase = open.getPhase() == Reservation.Phase.COMMITTING
                ? Reservation.Phase.CONFIRMED
                : Reservation.Phase.RELEASED;
        Reservation completed = open.toBuilder().setPhase(phase).build();
        put(completed, find(key) == null, transaction);
        return completed;
    }

    /**
     * Stores {@code reservation} in any phase, and returns whether it was open.
     *
     * @param mayBeRecovered whether a recovery returns the reservation now, or may have returned it as committing
     */
    boolean put(Reservation reservation, boolean mayBeRecovered, Transaction transaction) {
        ByteString key = StoreKeys.createReservationKey(reservation.getCustomer(), reservation.getRequestId());
        Reservation.Phase phase = reservation.getPhase();
        boolean open = phase == Reservation.Phase.UNDECIDED
                || (phase == Reservation.Phase.COMMITTING && !mayBeRecovered && find(key) != null);
        if (phase == Reservation.Phase.RELEASING || (phase == Reservation.Phase.COMMITTING && !open)) {
            transaction.put(
                    Table.UNACKNOWLEDGED_RESERVATION.createKey(key),
                    Reservation.newBuilder()
                            .setCustomer(reservation.getCustomer())
                            .setRequestId(reservation.getRequestId())
                            .build());
        } else if (phase == Reservation.Phase.RELEASED || mayBeRecovered) {
            transaction.delete(Table.UNACKNOWLEDGED_RESERVATION.createKey(key));
        }
        boolean wasOpen = writeRow(key, reservation, open, transaction);
        if (reservation.getDisruptionsCount() > 0) {
            transaction.delete(Table.IMPAIRED_RESERVATION.createKey(key));
        }
        return wasOpen;
    }

    /** Returns whether the reservation was open. */
    private boolean writeRow(ByteString key, MessageLite row, boolean open, Transaction transaction) {
        MessageLite previous = setOpen(key, open ? row : null);
        transaction.onRollback(() -> setOpen(key, previous));
        if (open) {
            transaction.put(key, row);
        } else {
            transaction.putFinal(key, row);
        }
        if (open && previous == null) {
            transaction.insert(Table.OPEN_RESERVATION.createKey(key), row);
        } else if (!open && previous != null) {
            transaction.delete(Table.OPEN_RESERVATION.createKey(key));
        }
        return previous != null;
    }

    private @Nullable MessageLite setOpen(ByteString key, @Nullable MessageLite row) {
        MessageLite previous = row == null ? reservationsByKey.remove(key) : reservationsByKey.put(key, row);
        if (previous instanceof Reservation reservation) {
            for (ByteString changedKey : listChangedKeys(reservation)) {
                undecidedChanges.remove(changedKey, key);
            }
        }
        if (row instanceof Reservation reservation && reservation.getPhase() != Reservation.Phase.RELEASING) {
            for (ByteString changedKey : listChangedKeys(reservation)) {
                undecidedChanges.put(changedKey, key);
            }
        }
        return previous;
    }
}
