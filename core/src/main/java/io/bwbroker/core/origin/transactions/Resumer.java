package io.bwbroker.core.origin.transactions;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.Page;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.origin.releases.Releases;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.Job;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Continues the transactions and releases that the replicated state shows as unfinished, after a failover or a recovery. */
public final class Resumer {
    private final DomainState state;
    private final Participant participant;
    private final Releases releases;
    private final Transactions transactions;
    private final LeaderLog log;
    private final Sweep<Reservation> sweep;
    private final List<Runnable> resumeListeners = new ArrayList<>();
    private boolean admitting;

    Resumer(
            DomainState state,
            Participant participant,
            Releases releases,
            Transactions transactions,
            StoreReader reader) {
        this.state = state;
        this.participant = participant;
        this.releases = releases;
        this.transactions = transactions;
        this.log = reader.log();
        this.sweep = new Sweep<>(
                reader,
                () -> Resumer::readPage,
                row -> resumeDecided(Objects.requireNonNull(log.findReservation(Reservations.createKey(row)))));
    }

    /** Returns the sweep over the reservations that are not in memory. */
    public Sweep<?> getSweep() {
        return sweep;
    }

    /** Unless {@code newAdmitting}, only the holds of undecided requests are resolved, and no new attempt starts. Requests that {@code mayBeRecovered} wait. */
    public void resumeAll(boolean newAdmitting, Predicate<Reservation> mayBeRecovered) {
        admitting = newAdmitting;
        for (Reservation open : state.getOpenReservations()) {
            Transaction.Member member = transactions.findMember(Reservations.createKey(open));
            if (member != null && !member.getTransaction().mayHaveLostAttempt()) {
                transactions.removeIfAwaitingLostAttempt(member.key);
            }
        }
        Map<ByteString, LocalAttempt> attemptsByKey = new HashMap<>();
        for (LocalAttempt local : participant.listOwnAttempts()) {
            attemptsByKey.put(
                    StoreKeys.createReservationKey(
                            local.attempt().getCustomer(), local.attempt().getRequestId()),
                    local);
        }
        List<Transaction> unheld = new ArrayList<>();
        for (Reservation reservation : List.copyOf(state.getOpenReservations())) {
            if (reservation.getPhase() != Reservation.Phase.UNDECIDED) {
                resumeDecided(reservation);
            } else if (transactions.findMember(Reservations.createKey(reservation)) == null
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
                    resumeUndecided(reservation, attemptsByKey, unheld);
                }
            }
        }
        Job job = new Job(transactions.scheduler, () -> true);
        job.addSteps(unheld, Transaction::renegotiateIfUndecided);
        job.start(() -> {});
        sweep.start();
        resumeListeners.forEach(Runnable::run);
    }

    /** {@code listener} runs with each {@link #resumeAll}, to resume other work from the replicated state. */
    public void addResumeListener(Runnable listener) {
        resumeListeners.add(listener);
    }

    /** Returns true if the domain does not admit. {@code transaction}, which has no hold, is then dropped until the next {@link #resumeAll}. */
    boolean deferNegotiation(Transaction transaction) {
        if (!admitting) {
            transaction.getMembers().forEach(transactions::removeMember);
        }
        return !admitting;
    }

    /** Does nothing if {@code reservation}, which is current, is in another phase or in progress. */
    public void resumeDecided(Reservation reservation) {
        if (reservation.getPhase() == Reservation.Phase.RELEASING) {
            releases.startRelease(reservation, /* inherited= */ true);
        } else if (reservation.getPhase() == Reservation.Phase.COMMITTING
                && transactions.findMember(Reservations.createKey(reservation)) == null) {
            createTransaction(reservation).inheritDecision();
        }
    }

    /** Returns whether a state that this domain has lost may have told the client of {@code undecided} that it is refused. */
    private boolean mayHaveBeenRefused(Reservation undecided) {
        Group group = findGroup(undecided);
        return undecided.getArrivalMs() <= state.getHeaderView().getIncarnation()
                && !undecided.getRequest().getReroute()
                && (group == null || group.getDecidedSequencesCount() == 0);
    }

    private @Nullable Group findGroup(Reservation reservation) {
        return reservation.getGroupId().isEmpty()
                ? null
                : log.findGroup(StoreKeys.createGroupKey(reservation.getCustomer(), reservation.getGroupId()));
    }

    /** Adds the transaction to {@code unheld} if it must be negotiated again. */
    private void resumeUndecided(
            Reservation reservation, Map<ByteString, LocalAttempt> attemptsByKey, List<Transaction> unheld) {
        Transaction transaction = createTransaction(reservation);
        List<LocalAttempt> attempts = transaction.getMembers().stream()
                .flatMap(member -> Stream.ofNullable(attemptsByKey.get(member.key)))
                .toList();
        if (reservation.getGroupId().isEmpty() && !attempts.isEmpty()) {
            transaction.inheritAttempt(attempts.getFirst());
        } else {
            attempts.forEach(this::endGroupHold);
            unheld.add(transaction);
        }
    }

    /**
     * No leader sends {@code COMMIT} for a group before its decision is durable. But until the domain admits, a rollback may have lost that
     * decision. Only the origin's own hold ends then, without a tombstone, and the inquiries of the later domains settle theirs.
     */
    private void endGroupHold(LocalAttempt local) {
        if (admitting) {
            participant.sendFromOrigin(local, Signal.Type.ABORT);
            return;
        }
        long holdSeq = Objects.requireNonNull(participant.findHold(local))
                .getDecision()
                .getSeq();
        participant.forgetAttempt(local);
        log.append(LogRecord.newBuilder().setAbortHold(holdSeq));
    }

    /** A recovery may have returned some members of a group and not others, so only those in the same phase take part. */
    private Transaction createTransaction(Reservation reservation) {
        Group group = findGroup(reservation);
        if (group == null || !group.getRequestIdsList().contains(reservation.getRequestId())) {
            return new Transaction(transactions, null, List.of(reservation));
        }
        return new Transaction(
                transactions,
                group,
                group.getRequestIdsList().stream()
                        .flatMap(id -> Stream.ofNullable(
                                log.findReservation(StoreKeys.createReservationKey(group.getCustomer(), id))))
                        .filter(member -> member.getPhase() == reservation.getPhase()
                                && transactions.findMember(Reservations.createKey(member)) == null)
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
