package io.bwbroker.core.origin;

import com.google.protobuf.ByteString;
import io.bwbroker.core.state.LeaderContext;
import io.bwbroker.core.store.StoreKeys;
import io.bwbroker.proto.Extension;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Keeps the lists of extensions and backups of each reservation, in the same record as the change that affects them. */
record Relations(LeaderContext context) {
    /** Of the extensions, and of the backups, of one reservation. */
    static final int MAX_COUNT = 256;

    /** Returns a record that stores {@code reservation}, which is decided, with the lists that must name it or not. */
    LogRecord.Builder createRecord(Reservation reservation) {
        return addRelatedReservations(LogRecord.newBuilder().setReservation(reservation), reservation);
    }

    LogRecord.Builder addRelatedReservations(LogRecord.Builder record, Reservation reservation) {
        ReservationRequest request = reservation.getRequest();
        String requestId = reservation.getRequestId();
        boolean booked = reservation.getPhase() == Reservation.Phase.COMMITTING
                || reservation.getPhase() == Reservation.Phase.CONFIRMED;
        if (request.hasDiverseFrom()) {
            // A restore can lose the primary for good.
            Reservation primary = context.log()
                    .findReservation(
                            StoreKeys.createReservationKey(reservation.getCustomer(), request.getDiverseFrom()));
            if (primary == null) {
                return record;
            }
            Set<String> backups = new TreeSet<>(primary.getBackupsList());
            if (booked ? backups.add(requestId) : backups.remove(requestId)) {
                record.addRelatedReservations(primary.toBuilder().clearBackups().addAllBackups(backups));
            }
        } else if (request.hasExtendedRequestId()) {
            Reservation base = getReservation(reservation.getCustomer(), request.getExtendedRequestId());
            Reservation root = findRoot(base);
            for (Reservation extended : root == base ? List.of(base) : List.of(root, base)) {
                List<Extension> extensions = new ArrayList<>(extended.getExtensionsList());
                extensions.removeIf(extension -> extension.getRequestId().equals(requestId));
                if (booked) {
                    extensions.add(Extension.newBuilder()
                            .setRequestId(requestId)
                            .setEndS(reservation.getEndS())
                            .build());
                }
                extensions.sort(Comparator.comparingLong(Extension::getEndS));
                record.addRelatedReservations(
                        extended.toBuilder().clearExtensions().addAllExtensions(extensions));
            }
        }
        return record;
    }

    /** Returns the reservation at the start of the chain of extensions that {@code reservation} belongs to. */
    Reservation findRoot(Reservation reservation) {
        Reservation root = reservation;
        while (root.getRequest().hasExtendedRequestId()) {
            root = getReservation(root.getCustomer(), getRootOrBaseId(root));
        }
        return root;
    }

    /** Returns the key of an undecided extension in the chain of {@code extension}, whose outcome fixes the next start. */
    @Nullable
    ByteString findUndecidedExtension(Reservation extension) {
        for (Reservation open : context.state().getOpenReservations()) {
            if (open.getPhase() == Reservation.Phase.UNDECIDED
                    && getRootOrBaseId(open).equals(extension.getRootRequestId())
                    && open.getCustomer().equals(extension.getCustomer())) {
                return StoreKeys.createReservationKey(open.getCustomer(), open.getRequestId());
            }
        }
        return null;
    }

    /** Format version 1 stored no root. */
    private static String getRootOrBaseId(Reservation reservation) {
        return reservation.getRootRequestId().isEmpty()
                ? reservation.getRequest().getExtendedRequestId()
                : reservation.getRootRequestId();
    }

    private Reservation getReservation(String customer, String requestId) {
        return Objects.requireNonNull(
                context.log().findReservation(StoreKeys.createReservationKey(customer, requestId)), requestId);
    }
}
