package io.bwbroker.core.migration;

import io.bwbroker.core.model.feed.BackupLegs;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;

/** Gives the extensions, replacements and backups of format versions 1 and 2 the fields that a member of a feed has. */
public final class LegacyMembers {
    private LegacyMembers() {}

    /** Returns the request ID that {@code row} names, or else that of its feed. It is empty for a plain reservation. */
    public static String getParentId(Reservation row) {
        String referencedId = Requests.findReferencedId(row.getRequest());
        return referencedId == null ? row.getFeedId() : referencedId;
    }

    static boolean hasParent(Reservation row) {
        return !getParentId(row).isEmpty();
    }

    public static boolean lacksFeed(Reservation row) {
        return row.getFeedId().isEmpty() && hasParent(row);
    }

    public static boolean isLegacy(Reservation row) {
        return row.getMigrated() || lacksFeed(row);
    }

    public static boolean isNewBackup(Reservation row) {
        ReservationRequest request = row.getRequest();
        return request.hasDiverseFrom() && !request.hasReplaces() && !request.hasExtendedRequestId();
    }

    /** Returns {@code row} as the first reservation of a feed, although it names another. */
    public static Reservation startFeed(Reservation row) {
        return setFeed(row, row.getRequestId(), "").build();
    }

    /** Returns {@code row} in the feed and leg of {@code parent}, which it names. */
    public static Reservation joinFeed(Reservation row, Reservation parent) {
        Reservation.Builder member = setFeed(row, Reservations.getFeedId(parent), parent.getLegId());
        if (row.getRequest().getReroute() && !row.hasBookedMicros()) {
            ReservationRequest terms = Requests.getEffective(parent);
            long bookedMicros = parent.hasBookedMicros() ? parent.getBookedMicros() : parent.getTotalMicros();
            long limitMicros = Requests.hasCustomerPriceLimit(terms) ? terms.getMaxPriceMicros() : bookedMicros;
            member.setOriginalRequestId(Reservations.getOriginalId(parent))
                    .setBookedMicros(bookedMicros)
                    .setSpentMicros(limitMicros - row.getRequest().getMaxPriceMicros());
            // Unless a revision has set it since, the limit is what remained of the reroute's budget.
            if (row.getEffectiveRequest().getMaxPriceMicros()
                    == row.getRequest().getMaxPriceMicros()) {
                member.getEffectiveRequestBuilder().clearMaxPriceMicros().clearImplicitPriceLimit();
                if (Requests.hasCustomerPriceLimit(terms)) {
                    member.getEffectiveRequestBuilder().setMaxPriceMicros(terms.getMaxPriceMicros());
                }
            }
        }
        return member.build();
    }

    /** Returns the leg of the new backup {@code row}. No two backups of a group share one. */
    public static String selectLegId(Reservation row, FeedState feed) {
        String legId = new BackupLegs(feed).selectLegId(row);
        boolean hasSibling = !row.getGroupId().isEmpty()
                && feed.listBooked(legId).stream()
                        .anyMatch(other -> other.getGroupId().equals(row.getGroupId()));
        // A recovery can return an intent with the leg before its first reservation.
        return hasSibling || feed.getIntent().containsBackups(row.getRequestId()) ? row.getRequestId() : legId;
    }

    private static Reservation.Builder setFeed(Reservation row, String feedId, String legId) {
        return row.toBuilder().setMigrated(isLegacy(row)).setFeedId(feedId).setLegId(legId);
    }
}
