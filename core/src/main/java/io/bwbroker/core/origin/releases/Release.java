package io.bwbroker.core.origin.releases;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.migration.LegacyMembers;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.origin.attempts.Operation;
import io.bwbroker.core.origin.feeds.ReleaseCredits;
import io.bwbroker.core.origin.flow.RequestQueue;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes a {@code RELEASING} reservation to {@code RELEASED}. Listeners are notified then, and also when it stalls. It is recorded at once,
 * so that it keeps the time of its call, and its signal waits for a permit. Any number may wait, so a waiting one keeps little but its key.
 */
public final class Release extends Operation {
    private final class ReleaseSignal extends Outbox.AttemptEntry {
        private final Reservation reservation;
        private final RequestQueue.Permit permit;

        ReleaseSignal(LocalAttempt local, Reservation reservation, RequestQueue.Permit permit) {
            super(local);
            this.reservation = reservation;
            this.permit = permit;
        }

        /** A repeated signal may have been lost, which says nothing about load. */
        void releasePermit() {
            if (!permit.isReleased() && getFirstSendMs() == getLastSendMs()) {
                permit.recordReleaseRoundTrip(getDomains(), releases.scheduler.getMonotonicMs() - getFirstSendMs());
            }
            permit.release();
        }

        AttemptRecord getAttemptRecord() {
            return Objects.requireNonNull(releases.log.findAttemptRecord(local));
        }

        @Override
        protected void send() {
            releases.participant.release(local, releases.feeds.createRecord(reservation, /* receipt= */ null));
            if (!releases.participant.isConnected(local.getDownstreamDomain())) {
                depositReservation();
            }
        }

        @Override
        protected void onStalled() {
            if (releases.scheduler.getOutbox().getPathMonitor().isSlow(getSignalPath())) {
                releasePermit();
            } else {
                permit.release();
            }
            releases.supersessions.start(reservation);
            depositReservation();
            releases.log.runWhenAllDurable(() -> {
                if (!isProgressing()) {
                    notifyListeners(reservation);
                }
            });
        }

        @Override
        protected @Nullable Sweep<?> getSource() {
            return hasListeners() ? null : releases.resumption.getSweep();
        }

        @Override
        protected void onEvicted() {
            finished = true;
            releases.attempts.unregisterAttempt(local);
            releases.removeRelease(key);
        }
    }

    private final Releases releases;
    private final ByteString key;
    private final boolean mayBeExpected;
    /** Null until the release has its permit. */
    private @Nullable ReleaseSignal signal;

    /** Also set by an eviction: this object then notifies nobody, and another one continues the release. */
    private boolean finished;

    /** It waits for the path of another reservation. */
    private boolean blocked;

    private boolean deposited;

    /** {@code mayBeExpected} means that the release has begun earlier, or follows a replacement. */
    Release(Releases releases, ByteString key, boolean mayBeExpected) {
        this.releases = releases;
        this.key = key;
        this.mayBeExpected = mayBeExpected;
    }

    /**
     * Format version 2 stores a reservation as {@code RELEASING} with the decision of its replacement. A domain credits it as replaced
     * only if that {@code COMMIT} precedes the {@code RELEASE}.
     */
    void start(Reservation reservation) {
        Reservation replacement =
                releases.feeds.findReservation(reservation.getCustomer(), reservation.getReplacedBy());
        blocked = false;
        if (replacement != null && Reservations.isCommitting(replacement) && LegacyMembers.isLegacy(replacement)) {
            blocked = true;
            releases.resumption.resumeCommit(replacement).addContinuation(() -> start(reservation));
            return;
        }
        LocalAttempt local = releases.attempts.parseAttempt(reservation);
        // The release of a replaced reservation ends work that was admitted, and a local one has no signal.
        RequestQueue.Permit permit = replacement != null || local.isLast()
                ? releases.flowControl.admitRecordedSetups(reservation, 1)
                : releases.flowControl.queueWork(reservation);
        if (permit.isGranted()) {
            sendSignal(local, reservation, permit);
            return;
        }
        releases.participant.recordRelease(local, releases.feeds.createRecord(reservation, /* receipt= */ null));
        depositReservation();
        permit.runWhenGranted(() -> {
            Reservation stored = Objects.requireNonNull(releases.log.findReservation(key));
            sendSignal(releases.attempts.parseAttempt(stored), stored, permit);
        });
    }

    private void sendSignal(LocalAttempt local, Reservation reservation, RequestQueue.Permit permit) {
        signal = new ReleaseSignal(local, reservation, permit);
        releases.attempts.registerAttempt(local, this);
        permit.recordSend(local.attempt().getDomainsList());
        releases.scheduler.getOutbox().add(signal);
    }

    /** A release that waits only for a permit or for this domain's own log has not stalled. */
    public boolean isProgressing() {
        return !finished
                && !blocked
                && !(signal != null
                        && (signal.hasStalled() || signal.isOnSilentPath())
                        && ReleaseStatuses.awaitsCredit(signal.getAttemptRecord()));
    }

    /** Returns whether a client may expect it to be released: by a state that a rollback has lost, or by its replacement. */
    public boolean mayBeReleased() {
        return mayBeExpected && isProgressing();
    }

    @Override
    public void onSignal(Signal answer) {
        ReleaseSignal sent = Objects.requireNonNull(signal, "an answer without a signal");
        if (answer.getType() == Signal.Type.UNREACHABLE && ReleaseStatuses.awaitsCredit(sent.getAttemptRecord())) {
            sent.markStalled();
        } else if (answer.getType() == Signal.Type.RELEASED) {
            sent.releasePermit();
            sent.complete();
            releases.attempts.unregisterAttempt(sent.local);
            LeaderLog log = releases.log;
            Reservation released = ReleaseCredits.addCredits(
                            Objects.requireNonNull(log.findReservation(key)), sent.getAttemptRecord())
                    .setPhase(Reservation.Phase.RELEASED)
                    .build();
            appendReleased(released);
        }
    }

    /** No neighbour may have the receipt of this release. Every related reservation of a record is deposited. */
    private void depositReservation() {
        if (deposited || (mayBeExpected && !hasListeners())) {
            return;
        }
        deposited = true;
        Reservation stored = Objects.requireNonNull(releases.log.findReservation(key));
        if (stored.getPhase() == Reservation.Phase.RELEASING
                && !Deposits.isDepositedWithOutcome(stored)
                && stored.getReplacedBy().isEmpty()) {
            releases.log.append(LogRecord.newBuilder().addRelatedReservations(stored));
        }
    }

    private void appendReleased(Reservation released) {
        reportLateOutages(released);
        releases.log.append(LogRecord.newBuilder().setReservation(released)).runWhenDurable(() -> {
            finished = true;
            releases.removeRelease(key);
            notifyListeners(released);
        });
    }

    /** Appends an {@code IMPAIRED} event for each outage whose notice the release has overtaken. */
    private void reportLateOutages(Reservation released) {
        LeaderLog log = releases.log;
        for (Disruption outage : released.getDisruptionsList()) {
            Reservation stored = Objects.requireNonNull(log.findReservation(key));
            if (!Disruptions.isTermination(outage)
                    && !stored.getNeverConfirmed()
                    && stored.getDisruptionsList().stream()
                            .noneMatch(known -> Disruptions.hasSameCause(known, outage))) {
                Reservation impaired = stored.toBuilder().addDisruptions(outage).build();
                log.append(releases.feeds.createOutageRecord(impaired, outage, /* isNew= */ true));
            }
        }
    }
}
