package io.bwbroker.core.origin;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.Page;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.RecoveryStates;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Continues the transactions and releases that the replicated state shows as unfinished, after a failover or a recovery. */
final class Resumer {
    private final Coordinator coordinator;
    private final LeaderLog log;
    private final Sweep<Reservation> sweep;
    private boolean admitting;

    Resumer(Coordinator coordinator, StoreReader reader) {
        this.coordinator = coordinator;
        this.log = reader.log();
        this.sweep = new Sweep<>(
                reader,
                () -> Resumer::readPage,
                row -> resumeDecided(Objects.requireNonNull(log.findReservation(Reservations.createKey(row)))));
    }

    /** Returns the sweep over the reservations that are not in memory. */
    Sweep<?> getSweep() {
        return sweep;
    }

    /** Unless {@code newAdmitting}, only the holds of undecided requests are resolved, and no new attempt starts. */
    void resumeAll(boolean newAdmitting, Predicate<Reservation> mayBeRecovered) {
        admitting = newAdmitting;
        if (!RecoveryStates.hasPendingScans(
                coordinator.getState().getHeaderView().getRecovery())) {
            coordinator
                    .getState()
                    .getOpenReservations()
                    .forEach(open -> coordinator.removeIfAwaitingLostAttempt(Reservations.createKey(open)));
        }
        Map<ByteString, LocalAttempt> attemptsByKey = new HashMap<>();
        for (LocalAttempt local : coordinator.getParticipant().listOwnAttempts()) {
            attemptsByKey.put(
                    StoreKeys.createReservationKey(
                            local.attempt().getCustomer(), local.attempt().getRequestId()),
                    local);
        }
        for (Reservation reservation : List.copyOf(coordinator.getState().getOpenReservations())) {
            if (reservation.getPhase() != Reservation.Phase.UNDECIDED) {
                resumeDecided(reservation);
            } else if (coordinator.findMember(Reservations.createKey(reservation)) == null
                    && !mayBeRecovered.test(reservation)) {
                if (!attemptsByKey.containsKey(Reservations.createKey(reservation))
                        && mayHaveBeenRefused(reservation)) {
                    Transaction transaction = createTransaction(reservation);
                    transaction.refuseByOrigin(
                            transaction.getMembers().getFirst(),
                            Refusal.Reason.UNREACHABLE,
                            "",
                            "the origin has lost data, and no neighbour has committed the request");
                } else if (admitting || attemptsByKey.containsKey(Reservations.createKey(reservation))) {
                    resumeUndecided(reservation, attemptsByKey);
                }
            }
        }
        sweep.start();
    }

    /** Returns true if the domain does not admit. {@code transaction}, which has no hold, is then dropped until the next {@link #resumeAll}. */
    boolean deferNegotiation(Transaction transaction) {
        if (!admitting) {
            transaction.getMembers().forEach(coordinator::removeMember);
        }
        return !admitting;
    }

    /** Does nothing if {@code reservation}, which is current, is in another phase or in progress. */
    void resumeDecided(Reservation reservation) {
        if (reservation.getPhase() == Reservation.Phase.RELEASING) {
            coordinator.startRelease(reservation, /* inherited= */ true);
        } else if (reservation.getPhase() == Reservation.Phase.COMMITTING
                && coordinator.findMember(Reservations.createKey(reservation)) == null) {
            createTransaction(reservation).inheritDecision();
        }
    }

    /** Returns whether a state that this domain has lost may have told the client of {@code undecided} that it is refused. */
    private boolean mayHaveBeenRefused(Reservation undecided) {
        Group group = findGroup(undecided);
        return undecided.getArrivalMs()
                        <= coordinator.getState().getHeaderView().getIncarnation()
                && !undecided.getRequest().getReroute()
                && (group == null || group.getDecidedSequencesCount() == 0);
    }

    private @Nullable Group findGroup(Reservation reservation) {
        return reservation.getGroupId().isEmpty()
                ? null
                : log.findGroup(StoreKeys.createGroupKey(reservation.getCustomer(), reservation.getGroupId()));
    }

    private void resumeUndecided(Reservation reservation, Map<ByteString, LocalAttempt> attemptsByKey) {
        Transaction transaction = createTransaction(reservation);
        List<LocalAttempt> attempts = transaction.getMembers().stream()
                .flatMap(member -> Stream.ofNullable(attemptsByKey.get(member.key)))
                .toList();
        if (reservation.getGroupId().isEmpty() && !attempts.isEmpty()) {
            transaction.inheritAttempt(attempts.getFirst());
        } else {
            // No leader sends COMMIT for a group before its decision is durable.
            attempts.forEach(local -> coordinator.getParticipant().sendFromOrigin(local, Signal.Type.ABORT));
            transaction.renegotiate();
        }
    }

    /** A recovery may have returned some members of a group and not others, so only those in the same phase take part. */
    private Transaction createTransaction(Reservation reservation) {
        Group group = findGroup(reservation);
        if (group == null || !group.getRequestIdsList().contains(reservation.getRequestId())) {
            return new Transaction(coordinator, null, List.of(reservation));
        }
        return new Transaction(
                coordinator,
                group,
                group.getRequestIdsList().stream()
                        .flatMap(id -> Stream.ofNullable(
                                log.findReservation(StoreKeys.createReservationKey(group.getCustomer(), id))))
                        .filter(member -> member.getPhase() == reservation.getPhase()
                                && coordinator.findMember(Reservations.createKey(member)) == null)
                        .toList());
    }

    private static Page<Reservation> readPage(History history, ByteString cursor) {
        Table table = Table.UNACKNOWLEDGED_RESERVATION;
        return history.listPage(
                table,
                Reservation.parser(),
                row -> table.createKey(Reservations.createKey(row)),
                cursor,
                Sweep.PAGE_SIZE);
    }
}
