package io.bwbroker.core.signalling;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.feed.ReducedIntents;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Path;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;

/** Reduces a decided reservation to what its attempt and offers do not determine, for the origin's receipt, and back. */
public final class ReservationReceipts {
    private ReservationReceipts() {}

    /** Also drops {@code earlier_refusals}, which can be large and is no part of the outcome. */
    public static Reservation reduce(Reservation decided) {
        ReservationRequest.Builder request = decided.getRequest().toBuilder();
        if (!request.hasReplaces()) {
            request.clearSource().clearDestination().clearMbps();
        }
        if (request.hasPath()) {
            request.setPath(Path.getDefaultInstance());
        }
        Reservation.Builder reduced = decided.toBuilder();
        if (decided.hasIntent()) {
            // An earlier release has stored the whole intent in the request.
            reduced.setIntent(ReducedIntents.reduceIntent(decided.getIntent(), decided.getLegId()));
        }
        if (decided.hasEffectiveRequest() && request.getLabelsCount() > 0) {
            reduced.getEffectiveRequestBuilder().clearLabels();
        }
        return reduced.setRequest(request)
                .clearCustomer()
                .clearRequestId()
                .clearPhase()
                .clearSource()
                .clearDestination()
                .clearMbps()
                .clearStartS()
                .clearEndS()
                .clearPath()
                .clearHops()
                .clearTotalMicros()
                .clearEarlierRefusals()
                .clearExtensions()
                .clearBackups()
                .clearLeftBehind()
                .clearLockedFeedIds()
                .clearFreedRequestIds()
                .clearArrivalMs()
                .clearAttempt()
                .build();
    }

    /** Returns the {@code COMMITTING} reservation, without its hops and total. */
    public static Reservation.Builder expand(Reservation reduced, LocalAttempt local) {
        Attempt attempt = local.attempt();
        ReservationRequest.Builder request = reduced.getRequest().toBuilder();
        if (!request.hasExtendedRequestId() && !request.hasReplaces()) {
            request.setSource(attempt.getSource())
                    .setDestination(attempt.getDestination())
                    .setMbps(attempt.getMbps());
        }
        if (request.hasPath()) {
            request.setPath(Path.newBuilder().addAllLinks(attempt.getLinksList()));
        }
        Reservation.Builder expanded = reduced.toBuilder();
        if (reduced.hasEffectiveRequest()) {
            expanded.getEffectiveRequestBuilder().putAllLabels(request.getLabelsMap());
        }
        return expanded.setRequest(request)
                .setCustomer(attempt.getCustomer())
                .setRequestId(attempt.getRequestId())
                .setPhase(Reservation.Phase.COMMITTING)
                .setSource(attempt.getSource())
                .setDestination(attempt.getDestination())
                .setMbps(attempt.getMbps())
                .setStartS(attempt.getStartS())
                .setEndS(attempt.getEndS())
                .addAllPath(attempt.getLinksList())
                .setArrivalMs(attempt.getArrivalMs())
                .setAttempt(local.key());
    }
}
