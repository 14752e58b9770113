package io.bwbroker.core.origin;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.codec.DecodedAttempt;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.signalling.ReplacementProofs;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a domain on afa51d9 that has freed a booked reservation. A path without that release answers a {@code SUPERSEDE} of the
 * reservation itself, which changes nothing. Any other is asked for a {@code QUOTE} of an equal replacement, in which a domain offers
 * a credit only if it has the allocation.
 */
final class AllocationCheck extends Operation {
    private final class Question extends Outbox.AttemptEntry {
        Question() {
            super(coordinator.parseAttempt(booked));
        }

        @Override
        protected void send() {
            if (!Reservations.isBooked(getCurrent())
                    || booked.getEndS() <= coordinator.getFeeds().getNowS()) {
                finishCheck(Optional.empty());
                return;
            }
            coordinator.getParticipant().sendFromOrigin(local, Signal.Type.SUPERSEDE);
            if (hasStalled()) {
                sendQuote();
            }
        }

        @Override
        protected void onStalled() {
            notifyListeners(booked);
        }
    }

    private final Coordinator coordinator;
    private final Reservation booked;
    private final Consumer<Optional<String>> onResult;
    private final Question question;
    private @Nullable LocalAttempt quote;

    /** The previous quote has named a domain too, so the path was reachable and has ignored a {@code SUPERSEDE}. */
    private boolean suspected;

    /** {@code onResult} receives the domain that has freed {@code booked}. Listeners are notified if the check stalls. */
    AllocationCheck(Coordinator coordinator, Reservation booked, Consumer<Optional<String>> onResult) {
        this.coordinator = coordinator;
        this.booked = booked;
        this.onResult = onResult;
        this.question = new Question();
    }

    void start() {
        coordinator.getSupersessions().addCheck(booked.getAttempt(), this);
        coordinator.getScheduler().getOutbox().add(question);
    }

    void onSuperseded() {
        finishCheck(Optional.empty());
    }

    @Override
    void onSignal(Signal answer) {
        Optional<String> domainId = switch (answer.getType()) {
            case CLEAR -> findDomainWithoutCredit(answer.getOffersList());
            case BLOCKED ->
                Optional.of(answer.getRefusal()).filter(this::provesRelease).map(Refusal::getDomain);
            default -> Optional.empty();
        };
        // A repetition would get the same refusal for policy.
        boolean isFinal = answer.getType() == Signal.Type.CLEAR
                || (answer.getType() == Signal.Type.BLOCKED
                        && answer.getRefusal().getReason() == Refusal.Reason.POLICY);
        if (domainId.isPresent() ? suspected : isFinal) {
            finishCheck(domainId);
        } else {
            suspected = domainId.isPresent();
            forgetQuote();
        }
    }

    /** A domain without a setup fee may offer no credit either way, which proves nothing. */
    private Optional<String> findDomainWithoutCredit(List<Offer> offers) {
        List<Offer> bookedOffers = getAttemptRecord().getDownstreamOffersList();
        return IntStream.range(1, offers.size())
                .filter(index -> offers.get(index).getReplacementCreditMicros() == 0)
                .filter(index -> offers.get(index).getPriceMicros() > 0
                        && bookedOffers.get(index - 1).getPriceMicros()
                                > bookedOffers.get(index - 1).getUsageMicros())
                .mapToObj(index -> booked.getHops(index).getDomain())
                .findFirst();
    }

    /** The allocation would leave the capacity for its equal. */
    private boolean provesRelease(Refusal refusal) {
        return !Reservations.isImpaired(getCurrent(), coordinator.getFeeds().getNowS())
                && !refusal.getDomain().equals(question.local.getDomain())
                && refusal.getReason() == Refusal.Reason.CAPACITY;
    }

    private void sendQuote() {
        forgetQuote();
        long nowMs = coordinator.getEnvironment().getDomainTimeMs();
        DecodedAttempt attempt = DecodedAttempt.encodeAtOrigin(question.local.attempt().toBuilder()
                .setTerm(coordinator.getLog().getTerm())
                .setSequence(coordinator.takeSequence())
                .setStartS(Math.clamp(nowMs / 1000, booked.getStartS(), booked.getEndS() - 1))
                .setArrivalMs(nowMs)
                .build());
        LocalAttempt local = new LocalAttempt(
                attempt,
                ReplacementProofs.addProofs(AttemptContext.newBuilder(), getAttemptRecord(), attempt.key())
                        .build());
        quote = local;
        coordinator.registerAttempt(local, this);
        coordinator.getParticipant().sendFromOrigin(local, Signal.Type.QUOTE);
    }

    private void forgetQuote() {
        if (quote != null) {
            coordinator.unregisterAttempt(quote);
            quote = null;
        }
    }

    private void finishCheck(Optional<String> domainId) {
        forgetQuote();
        question.complete();
        coordinator.getSupersessions().removeCheck(booked.getAttempt(), this);
        onResult.accept(domainId);
    }

    private Reservation getCurrent() {
        return Objects.requireNonNull(coordinator.getLog().findReservation(Reservations.createKey(booked)));
    }

    private AttemptRecord getAttemptRecord() {
        return Objects.requireNonNull(coordinator.getLog().findAttemptRecord(booked.getAttempt()));
    }
}
