package io.bwbroker.core.origin;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.routing.Exclusions;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.Extension;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Keeps the references between reservations, in the same record as the change that affects them. */
record Relations(DomainState state, LeaderLog log) {
    /** Of the extensions and of the backups of one reservation, and of its successive replacements. */
    static final int MAX_COUNT = 256;

    static ByteString createKey(Reservation reservation) {
        return StoreKeys.createReservationKey(reservation.getCustomer(), reservation.getRequestId());
    }

    static Route getRoute(Reservation reservation) {
        return new Route(reservation.getHopsList().stream().map(Hop::getDomain).toList(), reservation.getPathList());
    }

    /** Returns a record that stores {@code reservation}, which is decided, with the reservations that change with it. */
    LogRecord.Builder createRecord(Reservation reservation) {
        if (!isRelated(reservation)) {
            return LogRecord.newBuilder().setReservation(reservation);
        }
        Map<String, Reservation> changes = new LinkedHashMap<>();
        Reservation old = find(reservation, reservation.getRequest().getReplaces());
        Reservation result = reservation;
        if (old != null && isBooked(old)) {
            Reservation releasing = Release.begin(log, old, reservation.getArrivalMs() / 1000)
                    .setReplacedBy(reservation.getRequestId())
                    .setReplacementReported(reservation.getPhase() == Reservation.Phase.CONFIRMED)
                    .build();
            updateLists(releasing, changes);
            result = takeOverLists(reservation, old);
            changes.put(old.getRequestId(), releasing);
        } else if (old != null && isBooked(reservation)) {
            // A recovery has returned the release before the replacement.
            result = takeOverLists(reservation, old);
        }
        updateLists(result, changes);
        return LogRecord.newBuilder().setReservation(result).addAllRelatedReservations(changes.values());
    }

    /** Returns a record that lists {@code reservation} where it belongs, without changing it. */
    LogRecord.Builder createListRecord(Reservation reservation) {
        Map<String, Reservation> changes = new LinkedHashMap<>();
        updateLists(reservation, changes);
        return LogRecord.newBuilder().addAllRelatedReservations(changes.values());
    }

    /** Returns the reservation that lists every extension of the chain that {@code reservation} belongs to. */
    Reservation findRoot(Reservation reservation) {
        Reservation root = reservation;
        for (Reservation base = find(root, getRootOrBaseId(root));
                base != null;
                base = find(root, getRootOrBaseId(root))) {
            root = base;
        }
        // A replacement takes the extensions over if it ends where they begin.
        Reservation successor = root == reservation ? root : findSuccessor(root);
        return successor.getEndS() == root.getEndS() ? successor : root;
    }

    /** Returns the last replacement of {@code reservation}, or else itself. */
    Reservation findSuccessor(Reservation reservation) {
        Reservation successor = find(reservation, reservation.getReplacedBy());
        return successor == null ? reservation : findSuccessor(successor);
    }

    List<Reservation> listBackups(Reservation primary) {
        return primary.getBackupsList().stream()
                .map(requestId -> find(primary, requestId))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Adds {@code reservation} to the lists of its primary and of its chain, or removes it, in {@code changes}. */
    private void updateLists(Reservation reservation, Map<String, Reservation> changes) {
        String requestId = reservation.getRequestId();
        // A restore can lose the primary for good.
        Reservation named = find(reservation, Requests.getEffective(reservation).getDiverseFrom());
        if (named != null) {
            Reservation primary = findSuccessor(named);
            primary = changes.getOrDefault(primary.getRequestId(), primary);
            Set<String> backups = new TreeSet<>(primary.getBackupsList());
            if (isBooked(reservation) ? backups.add(requestId) : backups.remove(requestId)) {
                changes.put(
                        primary.getRequestId(),
                        primary.toBuilder()
                                .clearBackups()
                                .addAllBackups(backups)
                                .build());
            }
        }
        Reservation base = find(reservation, reservation.getRequest().getExtendedRequestId());
        for (Reservation extended :
                base == null ? List.of(findRoot(reservation)) : List.of(findRoot(reservation), base)) {
            if (extended != reservation) {
                Reservation current = changes.getOrDefault(extended.getRequestId(), extended);
                List<Extension> extensions = new ArrayList<>(current.getExtensionsList());
                extensions.removeIf(extension -> extension.getRequestId().equals(requestId));
                if (isBooked(reservation)) {
                    extensions.add(Extension.newBuilder()
                            .setRequestId(requestId)
                            .setEndS(reservation.getEndS())
                            .build());
                }
                extensions.sort(Comparator.comparingLong(Extension::getEndS));
                changes.put(
                        current.getRequestId(),
                        current.toBuilder()
                                .clearExtensions()
                                .addAllExtensions(extensions)
                                .build());
            }
        }
    }

    /** Gives {@code replacement} the backups and extensions of {@code old} that it can have, and names those that no longer fit it. */
    private Reservation takeOverLists(Reservation replacement, Reservation old) {
        Reservation.Builder result = replacement.toBuilder();
        List<String> incompatibleIds = new ArrayList<>();
        Exclusions diversity = Exclusions.NONE.withRoute(getRoute(replacement));
        boolean covered = replacement.getStartS() >= old.getStartS()
                && replacement.getEndS() <= old.getEndS()
                && replacement.getMbps() <= old.getMbps()
                && replacement.getSource().equals(old.getSource())
                && replacement.getDestination().equals(old.getDestination());
        for (Reservation backup : listBackups(old)) {
            result.addBackups(backup.getRequestId());
            if (!covered || !diversity.allowsRoute(getRoute(backup))) {
                incompatibleIds.add(backup.getRequestId());
            }
        }
        boolean contiguous = replacement.getEndS() == old.getEndS();
        if (contiguous) {
            result.addAllExtensions(old.getExtensionsList());
        }
        if (!contiguous
                || replacement.getMbps() != old.getMbps()
                || !replacement.getPathList().equals(old.getPathList())) {
            old.getExtensionsList().forEach(extension -> incompatibleIds.add(extension.getRequestId()));
        }
        // One that another member of the group replaces does follow.
        incompatibleIds.removeIf(requestId -> {
            Reservation related = find(old, requestId);
            return related != null && state.findUndecidedReplacement(related) != null;
        });
        return result.addAllLeftBehind(incompatibleIds).build();
    }

    static boolean isRelated(Reservation reservation) {
        return RequestSyntax.findReferencedId(reservation.getRequest()) != null;
    }

    static boolean isBooked(Reservation reservation) {
        return reservation.getPhase() == Reservation.Phase.COMMITTING
                || reservation.getPhase() == Reservation.Phase.CONFIRMED;
    }

    /** Format version 1 stored no root. */
    private static String getRootOrBaseId(Reservation reservation) {
        return reservation.getRootRequestId().isEmpty()
                ? reservation.getRequest().getExtendedRequestId()
                : reservation.getRootRequestId();
    }

    /** Returns the reservation of the same customer as {@code related}, or null if {@code requestId} is empty or unknown. */
    private @Nullable Reservation find(Reservation related, String requestId) {
        return requestId.isEmpty()
                ? null
                : log.findReservation(StoreKeys.createReservationKey(related.getCustomer(), requestId));
    }
}
