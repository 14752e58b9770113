package io.bwbroker.core.origin.transactions;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.origin.attempts.Operation;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.releases.PendingReleases;
import io.bwbroker.core.origin.releases.Release;
import io.bwbroker.core.origin.releases.Releases;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.Reservation;
import org.jspecify.annotations.Nullable;

/** Finds the transaction or release that a call about a reservation must wait for. */
public final class OpenOperations {
    private final Scheduler scheduler;
    private final Feeds feeds;
    private final Releases releases;
    private final PendingReleases pendingReleases;
    private final Transactions transactions;
    private final Resumer resumer;

    OpenOperations(
            Scheduler scheduler,
            Feeds feeds,
            Releases releases,
            PendingReleases pendingReleases,
            Transactions transactions,
            Resumer resumer) {
        this.scheduler = scheduler;
        this.feeds = feeds;
        this.releases = releases;
        this.pendingReleases = pendingReleases;
        this.transactions = transactions;
        this.resumer = resumer;
    }

    /** Returns the transaction's member or the release that is in progress for a reservation. */
    @Nullable
    public Operation findOperation(ByteString reservationKey) {
        Operation member = transactions.findMember(reservationKey);
        return member != null ? member : releases.findRelease(reservationKey);
    }

    /** Returns whether the reservation has an operation that does more than wait for a lost attempt. */
    public boolean isInProgress(ByteString reservationKey) {
        Operation operation = findOperation(reservationKey);
        return operation != null
                && !(operation instanceof Transaction.Member member
                        && member.getTransaction().awaitsLostAttempt());
    }

    /** Returns what a read of {@code reservation} must wait for, because a client may already have seen its next phase. */
    @Nullable
    public Operation findUncertainOperation(Reservation reservation) {
        resumer.resumeDecided(reservation);
        ByteString key = Reservations.createKey(reservation);
        Transaction.Member member = transactions.findMember(key);
        if (member != null && member.getTransaction().awaitsLostAttempt()) {
            scheduler.enqueue(member.getTransaction()::renegotiateIfLostAttemptHeld);
        }
        if (member != null && (member.mayBeConfirmed() || member.awaitsReleases())) {
            return member;
        }
        Release release = findUncertainRelease(reservation);
        return release == null && Reservations.wasConfirmed(reservation)
                ? findUncertainRelease(feeds.findReplaced(reservation))
                : release;
    }

    private @Nullable Release findUncertainRelease(@Nullable Reservation reservation) {
        if (reservation == null) {
            return null;
        }
        resumer.resumeDecided(reservation);
        Release release = releases.findRelease(Reservations.createKey(reservation));
        return release != null && release.mayBeReleased() ? release : null;
    }

    /** Resumes the recovered reservations of {@code feed} that are still {@code COMMITTING} and its pending releases, and returns one to wait for, or null. */
    @Nullable
    public Operation resumeRecoveredMembers(FeedState feed) {
        Operation pending = pendingReleases.resumeFeed(
                feed.feed().getCustomer(), feed.feed().getFeedId());
        for (Reservation member : feed.reservations()) {
            if (Reservations.isCommitting(member)) {
                pending = findUncertainOperation(member);
            }
        }
        return pending;
    }

    /** Returns a member of {@code customer} that an earlier leader may have confirmed, and whose commit may yet be prompt. */
    @Nullable
    public Operation findRecentlyInherited(String customer) {
        long minStartMs = scheduler.getMonotonicMs() - Limits.DEADLINE_MS;
        return transactions.getMembers().stream()
                .filter(member -> member.mayBeConfirmed()
                        && member.getTransaction().getStartMs() > minStartMs
                        && member.reservation.getCustomer().equals(customer))
                .findFirst()
                .orElse(null);
    }
}
