package io.bwbroker.core.origin;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.feed.LegacyMembers;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Takes a {@code RELEASING} reservation to {@code RELEASED}. Listeners are notified then, and also when it stalls. */
final class Release extends Operation {
    private final class ReleaseSignal extends Outbox.AttemptEntry {
        ReleaseSignal() {
            super(coordinator.parseAttempt(reservation));
        }

        @Override
        protected void send() {
            coordinator
                    .getParticipant()
                    .release(local, coordinator.getFeeds().createRecord(reservation, /* receipt= */ null));
        }

        @Override
        protected void onStalled() {
            coordinator.getSupersessions().start(reservation);
            coordinator.getLog().runWhenAllDurable(() -> {
                if (!isProgressing()) {
                    notifyListeners(reservation);
                }
            });
        }

        @Override
        protected @Nullable Sweep<?> getSource() {
            return hasListeners() ? null : coordinator.getResumer().getSweep();
        }

        @Override
        protected void onEvicted() {
            finished = true;
            coordinator.unregisterAttempt(local);
            coordinator.removeRelease(key);
        }
    }

    private final Coordinator coordinator;
    private final ByteString key;
    private final Reservation reservation;
    private final ReleaseSignal signal;
    private final boolean inherited;

    /** Also set by an eviction: this object then notifies nobody, and another one continues the release. */
    private boolean finished;

    /** It waits for the path of another reservation. */
    private boolean blocked;

    /** {@code inherited} means that the release has begun earlier. */
    Release(Coordinator coordinator, ByteString key, Reservation reservation, boolean inherited) {
        this.coordinator = coordinator;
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
                coordinator.getFeeds().findReservation(reservation.getCustomer(), reservation.getReplacedBy());
        blocked = false;
        if (replacement != null && Reservations.isCommitting(replacement) && LegacyMembers.isLegacy(replacement)) {
            blocked = true;
            coordinator.getResumer().resumeDecided(replacement);
            Objects.requireNonNull(coordinator.findMember(Reservations.createKey(replacement)))
                    .addContinuation(this::start);
            return;
        }
        coordinator.registerAttempt(signal.local, this);
        coordinator.getScheduler().getOutbox().add(signal);
    }

    /** A release that waits only for this domain's own log has not stalled. */
    boolean isProgressing() {
        return !finished
                && !blocked
                && !((signal.hasStalled() || signal.isOnSilentPath())
                        && getAttemptRecord().getCreditPending());
    }

    /** Returns whether a client may expect it to be released: by a state that a rollback has lost, or by its replacement. */
    boolean mayBeReleased() {
        return (inherited || !reservation.getReplacedBy().isEmpty()) && isProgressing();
    }

    @Override
    void onSignal(Signal answer) {
        if (answer.getType() == Signal.Type.UNREACHABLE && getAttemptRecord().getCreditPending()) {
            signal.markStalled();
        } else if (answer.getType() == Signal.Type.RELEASED) {
            signal.complete();
            coordinator.unregisterAttempt(signal.local);
            LeaderLog log = coordinator.getLog();
            Reservation released = addCredits(Objects.requireNonNull(log.findReservation(key)), getAttemptRecord())
                    .setPhase(Reservation.Phase.RELEASED)
                    .build();
            // First, because only an unfinished release is repeated after a failover.
            new LegacyReplacements(coordinator)
                    .terminateReplaced(
                            released,
                            getAttemptRecord().getReleaseReceiptsList(),
                            this::markBlocked,
                            () -> appendReleased(released));
        }
    }

    private void markBlocked() {
        blocked = true;
        coordinator.getLog().runWhenAllDurable(() -> notifyListeners(reservation));
    }

    private void appendReleased(Reservation released) {
        reportLateOutages(released);
        coordinator
                .getLog()
                .append(LogRecord.newBuilder().setReservation(released))
                .runWhenDurable(() -> {
                    finished = true;
                    coordinator.removeRelease(key);
                    notifyListeners(released);
                });
    }

    /** Appends an {@code IMPAIRED} event for each outage whose notice the release has overtaken. */
    private void reportLateOutages(Reservation released) {
        LeaderLog log = coordinator.getLog();
        for (Disruption outage : released.getDisruptionsList()) {
            Reservation stored = Objects.requireNonNull(log.findReservation(key));
            if (!Disruptions.isTermination(outage)
                    && !stored.getNeverConfirmed()
                    && stored.getDisruptionsList().stream()
                            .noneMatch(known -> Disruptions.hasSameCause(known, outage))) {
                Reservation impaired = stored.toBuilder().addDisruptions(outage).build();
                log.append(coordinator.getFeeds().createOutageRecord(impaired, outage, /* isNew= */ true));
            }
        }
    }

    private AttemptRecord getAttemptRecord() {
        return Objects.requireNonNull(coordinator.getLog().findAttemptRecord(signal.local));
    }

    /** Returns {@code confirmed} as {@code RELEASING}, with the credits that follow if every domain takes {@code releasedAtS}. */
    static Reservation.Builder begin(LeaderLog log, Reservation confirmed, long releasedAtS) {
        return createReleasing(
                confirmed, Objects.requireNonNull(log.findAttemptRecord(confirmed.getAttempt())), releasedAtS);
    }

    /** Returns {@code old} as {@code RELEASING}, also with what each domain of both paths credits for {@code replacement}. */
    static Reservation.Builder beginReplacement(LeaderLog log, Reservation old, Reservation replacement) {
        // Null while a recovery adopts the replacement.
        AttemptRecord newRecord = log.findAttemptRecord(replacement.getAttempt());
        return beginReplacement(log, old, replacement, newRecord == null ? List.of() : listOffers(newRecord));
    }

    /** {@code newOffers} are those of {@code replacement}, or empty if they are unknown. */
    static Reservation.Builder beginReplacement(
            LeaderLog log, Reservation old, Reservation replacement, List<Offer> newOffers) {
        long releasedAtS = replacement.getArrivalMs() / 1000;
        AttemptRecord oldRecord = Objects.requireNonNull(log.findAttemptRecord(old.getAttempt()));
        AttemptRecord.Builder credited = oldRecord.toBuilder();
        if (!newOffers.isEmpty()) {
            List<String> newDomains = Lists.transform(replacement.getHopsList(), Hop::getDomain);
            List<Offer> oldOffers = listOffers(oldRecord);
            credited.clearExtraCreditsMicros();
            for (int oldIndex = 0; oldIndex < oldOffers.size(); oldIndex++) {
                int newIndex = newDomains.indexOf(old.getHops(oldIndex).getDomain());
                Hold oldHold = oldRecord.getHold().toBuilder()
                        .setOffer(oldOffers.get(oldIndex))
                        .build();
                credited.addExtraCreditsMicros(
                        newIndex < 0
                                ? 0
                                : Billing.computeReplacement(
                                                oldHold, newOffers.get(newIndex), replacement.getEndS(), releasedAtS)
                                        .getCreditMicros());
            }
        }
        return createReleasing(old, credited.build(), releasedAtS).setReplacedBy(replacement.getRequestId());
    }

    private static List<Offer> listOffers(AttemptRecord attemptRecord) {
        return Lists.newArrayList(
                Iterables.concat(List.of(attemptRecord.getHold().getOffer()), attemptRecord.getDownstreamOffersList()));
    }

    private static Reservation.Builder createReleasing(
            Reservation confirmed, AttemptRecord attemptRecord, long releasedAtS) {
        AttemptRecord released = attemptRecord.toBuilder()
                .setReleasedAtS(releasedAtS)
                .addAllDisruptions(confirmed.getDisruptionsList())
                .build();
        return addCredits(confirmed, Billing.addDisruptionCredits(released, listOffers(attemptRecord), releasedAtS))
                .setPhase(Reservation.Phase.RELEASING)
                .setReleasedAtS(releasedAtS);
    }

    /** Sets each hop's credit from the release times in the origin's {@code attemptRecord}. */
    static Reservation.Builder addCredits(Reservation reservation, AttemptRecord attemptRecord) {
        Reservation.Builder credited = reservation.toBuilder();
        // RELEASED or a recovery may have brought further ones. A write-off after the end has only answered the
        // release.
        List<Disruption> reported = attemptRecord.getDisruptionsList().stream()
                .filter(known -> !Disruptions.isWriteOffAfter(known, reservation.getEndS()))
                .toList();
        credited.clearDisruptions()
                .addAllDisruptions(Disruptions.applyWithdrawals(
                        Disruptions.merge(reservation.getDisruptionsList(), reported), reported));
        long[] refundsMicros = Billing.computeRefundsMicros(attemptRecord);
        List<Long> timesS = Billing.listReleaseTimesS(attemptRecord);
        for (int i = 0; i < refundsMicros.length; i++) {
            Hop.Builder hop = credited.getHopsBuilder(i);
            hop.setCreditMicros(refundsMicros[i]).clearReleasedAtS();
            if (timesS.get(i) != attemptRecord.getReleasedAtS()) {
                hop.setReleasedAtS(timesS.get(i));
            }
        }
        return credited;
    }
}
