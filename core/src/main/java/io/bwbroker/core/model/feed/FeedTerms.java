package io.bwbroker.core.model.feed;

import com.google.common.math.LongMath;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.proto.RouteOptions;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The settings that belong to a feed as a whole: its labels, {@code max_price_micros}, {@code reroute_percent} and {@link RouteTerms}. This class
 * decides which calls set them, and how they reach what an extension, a backup, a revision or a reroute buys.
 */
public final class FeedTerms {
    private FeedTerms() {}

    /** Sets the limits that {@code request} has. It starts the feed, or replaces the start of its primary. */
    static void adoptLimits(Feed.Builder feed, ReservationRequest request) {
        if (Requests.hasCustomerPriceLimit(request)) {
            feed.setMaxPriceMicros(request.getMaxPriceMicros());
        }
        if (request.hasReroutePercent()) {
            feed.setReroutePercent(request.getReroutePercent());
        }
    }

    /** {@code replacement} replaces the start of the primary. */
    static void applyReplacement(Feed.Builder feed, Reservation replacement) {
        ReservationRequest request = replacement.getRequest();
        if (request.getLabelsCount() > 0) {
            FeedLabels.replaceLabels(feed, request.getLabelsMap(), replacement.getArrivalMs());
        }
        adoptLimits(feed, request);
    }

    static void applyRevision(Feed.Builder feed, FeedRevision revision, long arrivalMs) {
        if (revision.hasLabels()) {
            FeedLabels.replaceLabels(feed, revision.getLabels().getValuesMap(), arrivalMs);
        }
        if (revision.hasMaxPriceMicros()) {
            feed.setMaxPriceMicros(revision.getMaxPriceMicros());
        } else if (Revisions.isCleared(revision, "max_price_micros")) {
            feed.clearMaxPriceMicros();
        }
        if (revision.hasReroutePercent()) {
            feed.setReroutePercent(revision.getReroutePercent());
        } else if (Revisions.isCleared(revision, "reroute_percent")) {
            feed.clearReroutePercent();
        }
        RouteTerms.setOptions(feed, RouteTerms.reviseOptions(feed.getRouteOptions(), revision));
    }

    /** Returns {@code booked} with the labels, limits and path that {@code revision} sets. */
    public static Reservation applyRevision(Reservation booked, FeedRevision revision) {
        ReservationRequest request = applyRevision(Requests.getEffective(booked), booked.getLegId(), revision);
        return request.equals(Requests.getEffective(booked))
                ? booked
                : booked.toBuilder().setEffectiveRequest(request).build();
    }

    /** Returns {@code request}, which is of the leg {@code legId}, with the labels, limits and path that {@code revision} sets. */
    static ReservationRequest applyRevision(ReservationRequest request, String legId, FeedRevision revision) {
        ReservationRequest.Builder result = request.toBuilder();
        if (revision.hasLabels()) {
            result.clearLabels().putAllLabels(revision.getLabels().getValuesMap());
        }
        if (revision.hasMaxPriceMicros()) {
            result.setMaxPriceMicros(revision.getMaxPriceMicros()).clearImplicitPriceLimit();
        } else if (Revisions.isCleared(revision, "max_price_micros")) {
            result.clearMaxPriceMicros();
        }
        if (revision.hasReroutePercent() || Revisions.isCleared(revision, "reroute_percent")) {
            result.clearOwnReroutePercent();
        }
        if (request.hasOwnRouteOptions()) {
            RouteTerms.setOwnOptions(result, RouteTerms.removeRevisedFields(request.getOwnRouteOptions(), revision));
        }
        if (revision.hasPath() && legId.isEmpty()) {
            result.setPath(revision.getPath());
        } else if (Revisions.isCleared(revision, "path")) {
            result.clearPath();
        }
        return result.build();
    }

    /** Completes the effective request of the customer's extension, replacement or backup. Its own limits stay with it. */
    public static void applyToChange(
            Reservation.Builder change, Map<String, String> inheritedLabels, RouteOptions feedOptions) {
        ReservationRequest request = change.getRequest();
        ReservationRequest.Builder effective = Requests.getEffective(change.build()).toBuilder();
        if (effective.getLabelsCount() == 0) {
            effective.putAllLabels(inheritedLabels);
        }
        if (request.hasReroutePercent()) {
            effective.setOwnReroutePercent(request.getReroutePercent());
        }
        RouteTerms.applyToChange(
                effective, request.getRouteOptions(), change.getLegId().isEmpty(), feedOptions);
        if (change.hasEffectiveRequest() || !effective.build().equals(request)) {
            change.setEffectiveRequest(effective);
        }
    }

    /** Applies the limits of {@code feed} to what a revision or a release buys. {@code terms} has those that it inherits from {@code template}. */
    static void applyToPlanned(
            ReservationRequest.Builder terms, Feed feed, String legId, @Nullable Reservation template) {
        boolean followsExtension = template != null
                && (template.getRequest().hasExtendedRequestId()
                        || (legId.isEmpty() && Reservations.isExtraTime(template)));
        if (followsExtension) {
            // The limit of one extension is not the feed's.
            terms.clearMaxPriceMicros();
        }
        if (!terms.hasReplaces() && (followsExtension || legId.isEmpty())) {
            terms.clearOwnReroutePercent();
        }
        // Only a backup keeps a lower limit than the feed's.
        if (feed.hasMaxPriceMicros()
                && (legId.isEmpty()
                        || !terms.hasMaxPriceMicros()
                        || terms.getMaxPriceMicros() > feed.getMaxPriceMicros())) {
            terms.setMaxPriceMicros(feed.getMaxPriceMicros());
        }
    }

    /** Returns what all reroutes of a reservation with {@code terms} may cost. {@code bookedMicros} is the total that the customer has agreed to. */
    static long computeRerouteLimitMicros(Feed feed, ReservationRequest terms, long bookedMicros) {
        if (terms.hasOwnReroutePercent() || feed.hasReroutePercent()) {
            long percent =
                    100L + (terms.hasOwnReroutePercent() ? terms.getOwnReroutePercent() : feed.getReroutePercent());
            return LongMath.saturatedAdd(
                    LongMath.saturatedMultiply(bookedMicros / 100, percent), bookedMicros % 100 * percent / 100);
        }
        return Requests.hasCustomerPriceLimit(terms)
                ? terms.getMaxPriceMicros()
                : Math.max(bookedMicros, feed.getMaxPriceMicros());
    }
}
