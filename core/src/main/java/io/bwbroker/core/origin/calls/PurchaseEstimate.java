package io.bwbroker.core.origin.calls;

import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.feed.Revisions;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.feeds.RequestSyntax;
import io.bwbroker.core.state.Job;
import io.bwbroker.proto.FeedIntent;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a group buys at least, as far as its parameters show without a plan. See journal/decisions/overload.md. */
final class PurchaseEstimate {
    private final Feeds feeds;
    private final String customer;
    private final List<Reservation> members = new ArrayList<>();
    private final List<String> feedIds = new ArrayList<>();

    PurchaseEstimate(
            Feeds feeds,
            String customer,
            Collection<ReservationRequest> requests,
            Map<String, FeedRevision> revisions) {
        this.feeds = feeds;
        this.customer = customer;
        requests.forEach(this::addRequest);
        revisions.forEach(this::addRevision);
    }

    private void addRequest(ReservationRequest request) {
        Reservation named = addFeed(RequestSyntax.findReferencedId(request));
        addMember(named == null || request.hasDestination() ? request.getDestination() : named.getDestination());
    }

    private void addRevision(String requestId, FeedRevision revision) {
        Reservation named = addFeed(requestId);
        // All of this runs in one turn, and a feed can be large.
        if (named != null && feedIds.size() <= Job.PAGE_SIZE) {
            FeedIntent intent = feeds.getFeed(named).getIntent();
            if (Revisions.needsPurchase(intent, revision)) {
                addMember(
                        revision.hasDestination()
                                ? revision.getDestination()
                                : intent.getPrimary().getDestination());
            }
        }
    }

    /** Each has only its customer and destination. */
    List<Reservation> getMembers() {
        return members;
    }

    boolean changesFeed() {
        return !feedIds.isEmpty();
    }

    /** Returns whether the group must first wait for another change, which may also alter what it buys. */
    boolean hasUndecidedChange() {
        return feedIds.stream()
                .anyMatch(feedId -> !feeds.listOpenRequests(customer, feedId).isEmpty());
    }

    /** Returns null unless {@code requestId} belongs to a feed. */
    private @Nullable Reservation addFeed(@Nullable String requestId) {
        Reservation named = feeds.findReservation(customer, requestId);
        if (named == null || !Reservations.wasConfirmed(named)) {
            return null;
        }
        feedIds.add(Reservations.getFeedId(named));
        return named;
    }

    private void addMember(String destination) {
        members.add(Reservation.newBuilder()
                .setCustomer(customer)
                .setDestination(destination)
                .build());
    }
}
