package io.bwbroker.core.model.ledger;

import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import org.jspecify.annotations.Nullable;

/** Reads the request of a stored reservation. */
public final class Requests {
    private Requests() {}

    /** Returns the request with what it inherits. Retries are compared with {@link #getSent} instead. */
    public static ReservationRequest getEffective(Reservation reservation) {
        return reservation.hasEffectiveRequest() ? reservation.getEffectiveRequest() : reservation.getRequest();
    }

    /** Returns the request as the customer sent it. */
    public static ReservationRequest getSent(Reservation reservation) {
        return reservation.getRequestedReplaces().isEmpty()
                ? reservation.getRequest()
                : reservation.getRequest().toBuilder()
                        .setReplaces(reservation.getRequestedReplaces())
                        .build();
    }

    /** Returns the request whose {@code max_price_micros} limits the total. That of a reroute holds what remains of its budget. */
    public static ReservationRequest getPriceTerms(Reservation reservation) {
        return reservation.getRequest().getReroute() ? reservation.getRequest() : getEffective(reservation);
    }

    /** Returns the request ID of the reservation that {@code request} extends, replaces or is a backup of. */
    public static @Nullable String findReferencedId(ReservationRequest request) {
        if (request.hasExtendedRequestId()) {
            return request.getExtendedRequestId();
        }
        if (request.hasReplaces()) {
            return request.getReplaces();
        }
        return request.hasDiverseFrom() ? request.getDiverseFrom() : null;
    }

    public static boolean hasCustomerPriceLimit(ReservationRequest effective) {
        return effective.hasMaxPriceMicros() && !effective.getImplicitPriceLimit();
    }

    /** Returns {@code request} with the labels and constraints of {@code old} that it does not set. */
    public static ReservationRequest inheritConstraints(
            ReservationRequest request, ReservationRequest old, boolean keepsPath) {
        ReservationRequest.Builder effective = request.toBuilder();
        if (request.getLabelsCount() == 0) {
            effective.putAllLabels(old.getLabelsMap());
        }
        if (!request.hasMaxPriceMicros() && hasCustomerPriceLimit(old)) {
            effective.setMaxPriceMicros(old.getMaxPriceMicros());
        }
        if (old.hasOwnReroutePercent()) {
            effective.setOwnReroutePercent(old.getOwnReroutePercent());
        }
        if (old.hasOwnRouteOptions()) {
            effective.setOwnRouteOptions(old.getOwnRouteOptions());
        }
        if (!request.hasPath() && old.getPath().getLinksCount() > 0 && keepsPath) {
            effective.setPath(old.getPath());
        }
        if (!request.hasDiverseFrom() && old.hasDiverseFrom()) {
            effective.setDiverseFrom(old.getDiverseFrom());
        }
        if (!request.hasDiverseFromPath() && old.hasDiverseFromPath()) {
            effective.setDiverseFromPath(old.getDiverseFromPath());
        }
        return effective.build();
    }
}
