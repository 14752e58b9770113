package io.bwbroker.core.state;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reservations of this origin that are undecided or committing, by store key. Flow control bounds their number. Nothing bounds
 * those that are releasing or that a recovery has returned, so only the store lists them.
 */
public final class OpenReservations {
    private final Map<ByteString, Reservation> reservationsByKey = new LinkedHashMap<>();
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
        return Stream.concat(
                        Stream.concat(Stream.of(reservation.getFeedId()), reservation.getLockedFeedIdsList().stream())
                                .filter(feedId -> !feedId.isEmpty())
                                .map(feedId -> StoreKeys.createFeedKey(customer, feedId)),
                        request.hasReplaces()
                                ? Stream.of(StoreKeys.createReservationKey(customer, request.getReplaces()))
                                : Stream.empty())
                .toList();
    }

    public Collection<Reservation> listAll() {
        return Collections.unmodifiableCollection(reservationsByKey.values());
    }

    public @Nullable Reservation find(ByteString key) {
        return reservationsByKey.get(key);
    }

    /** Returns the key of an open request that replaces or extends the reservation with {@code key}. */
    public @Nullable ByteString findUndecidedChange(ByteString key) {
        return Iterables.getFirst(undecidedChanges.get(key), null);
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
        store.scan(
                Table.OPEN_RESERVATION.getFirstKey(),
                Table.OPEN_RESERVATION.getEndKey(),
                Reservation.parser(),
                reservation -> {
                    setOpen(
                            StoreKeys.createReservationKey(reservation.getCustomer(), reservation.getRequestId()),
                            reservation);
                    return true;
                });
    }

    /** Returns the reservation in its final phase. */
    Reservation complete(ByteString key, Transaction transaction) {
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
        ByteString openKey = Table.OPEN_RESERVATION.createKey(key);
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
        Reservation previous = setOpen(key, open ? reservation : null);
        transaction.onRollback(() -> setOpen(key, previous));
        if (previous != null) {
            transaction.delete(openKey);
        }
        if (open) {
            transaction.put(key, reservation);
            transaction.insert(openKey, reservation);
        } else {
            transaction.putFinal(key, reservation);
        }
        if (reservation.getDisruptionsCount() > 0) {
            transaction.delete(Table.IMPAIRED_RESERVATION.createKey(key));
        }
        return previous != null;
    }

    private @Nullable Reservation setOpen(ByteString key, @Nullable Reservation reservation) {
        Reservation previous =
                reservation == null ? reservationsByKey.remove(key) : reservationsByKey.put(key, reservation);
        if (previous != null) {
            for (ByteString changedKey : listChangedKeys(previous)) {
                undecidedChanges.remove(changedKey, key);
            }
        }
        if (reservation != null && reservation.getPhase() != Reservation.Phase.RELEASING) {
            for (ByteString changedKey : listChangedKeys(reservation)) {
                undecidedChanges.put(changedKey, key);
            }
        }
        return previous;
    }
}
