package io.bwbroker.core.origin.releases;

import com.google.protobuf.ByteString;
import io.bwbroker.core.migration.LegacyMembers;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.origin.attempts.Operation;
import io.bwbroker.core.origin.feeds.ReleaseCredits;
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

/** Takes a {@code RELEASING} reservation to {@code RELEASED}. Listeners are notified then, and also when it stalls. */
public final class Release extends Operation {
    private final class ReleaseSignal extends Outbox.AttemptEntry {
        ReleaseSignal() {
            super(releases.attempts.parseAttempt(reservation));
        }

        @Override
        protected void send() {
            releases.participant.release(local, releases.feeds.createRecord(reservation, /* receipt= */ null));
        }

        @Override
        protected void onStalled() {
            releases.supersessions.start(reservation);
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
    private final Reservation reservation;
    private final ReleaseSignal signal;
    private final boolean inherited;

    /** Also set by an eviction: this object then notifies nobody, and another one continues the release. */
    private boolean finished;

    /** It waits for the path of another reservation. */
    private boolean blocked;

    /** {@code inherited} means that the release has begun earlier. */
    Release(Releases releases, ByteString key, Reservation reservation, boolean inherited) {
        this.releases = releases;
        this.key = key;
        this.reservation = reservation;
        this.inherited = inherited;
        this.signal = new ReleaseSignal();
    }

    /**
     * Format version 2 stores a reservation as {@code RELEASING} with the decision of its replacement. A domain credits it as replaced
     * only if that {@code COMMIT} precedes the {@code RELEASE}.
     */
    void start() {
        Reservation replacement =
                releases.feeds.findReservation(reservation.getCustomer(), reservation.getReplacedBy());
        blocked = false;
        if (replacement != null && Reservations.isCommitting(replacement) && LegacyMembers.isLegacy(replacement)) {
            blocked = true;
            releases.resumption.resumeCommit(replacement).addContinuation(this::start);
            return;
        }
        releases.attempts.registerAttempt(signal.local, this);
        releases.scheduler.getOutbox().add(signal);
    }

    /** A release that waits only for this domain's own log has not stalled. */
    public boolean isProgressing() {
        return !finished
                && !blocked
                && !((signal.hasStalled() || signal.isOnSilentPath())
                        && ReleaseStatuses.awaitsCredit(getAttemptRecord()));
    }

    /** Returns whether a client may expect it to be released: by a state that a rollback has lost, or by its replacement. */
    public boolean mayBeReleased() {
        return (inherited || !reservation.getReplacedBy().isEmpty()) && isProgressing();
    }

    @Override
    public void onSignal(Signal answer) {
        if (answer.getType() == Signal.Type.UNREACHABLE && ReleaseStatuses.awaitsCredit(getAttemptRecord())) {
            signal.markStalled();
        } else if (answer.getType() == Signal.Type.RELEASED) {
            signal.complete();
            releases.attempts.unregisterAttempt(signal.local);
            LeaderLog log = releases.log;
            Reservation released = ReleaseCredits.addCredits(
                            Objects.requireNonNull(log.findReservation(key)), getAttemptRecord())
                    .setPhase(Reservation.Phase.RELEASED)
                    .build();
            appendReleased(released);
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

    private AttemptRecord getAttemptRecord() {
        return Objects.requireNonNull(releases.log.findAttemptRecord(signal.local));
    }
}
