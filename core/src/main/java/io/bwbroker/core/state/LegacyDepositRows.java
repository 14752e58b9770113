package io.bwbroker.core.state;

import com.google.common.collect.Iterables;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.proto.Deposit;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRecord;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;

/** The rows that a log entry of format version 4 deposits. A node must derive from such an entry the chunks that its leader has sent. */
final class LegacyDepositRows {
    static final int FORMAT_VERSION = 4;

    private LegacyDepositRows() {}

    /** Adds the reservations and the feed of {@code record} to {@code deposit}. */
    static void collectRows(LogRecord record, Deposit.Builder deposit) {
        if (!record.getImpairment()
                && (Deposits.isDepositedWithOutcome(record.getReservation())
                        || (record.hasFeed() && record.hasRelease() && record.hasReservation()))) {
            deposit.addReservations(reduceReservation(record.getReservation()));
        }
        record.getRelatedReservationsList().stream()
                .filter(Deposits::hasOutcome)
                .forEach(related -> deposit.addReservations(reduceReservation(related)));
        if (record.getFeed().getChangesSettings()) {
            deposit.addFeeds(FeedRecord.newBuilder()
                    .setFeed(extractSettings(record.getFeed().getFeed()))
                    .addAllEvents(Iterables.filter(
                            record.getFeed().getEventsList(), event -> event.getType() == Event.Type.REVISED)));
        }
    }

    /** Drops the request of {@code reservation} if its receipt has it. */
    static Reservation reduceReservation(Reservation reservation) {
        return Deposits.hasReceipt(reservation) && !reservation.getNeverConfirmed()
                ? reservation.toBuilder().clearRequest().clearIntent().build()
                : reservation;
    }

    private static Feed.Builder extractSettings(Feed row) {
        Feed.Builder settings = Feed.newBuilder()
                .setCustomer(row.getCustomer())
                .setFeedId(row.getFeedId())
                .setIntent(row.getIntent())
                .putAllLabels(row.getLabelsMap())
                .putAllLabelRemovalTimesS(row.getLabelRemovalTimesSMap())
                .setLabelledRequestId(row.getLabelledRequestId())
                .setChangedBy(row.getChangedBy())
                .setReleased(row.getReleased())
                .setDeleted(row.getDeleted())
                .setCreatedMs(row.getCreatedMs())
                .setChangedMs(row.getChangedMs());
        if (row.hasMaxPriceMicros()) {
            settings.setMaxPriceMicros(row.getMaxPriceMicros());
        }
        return row.hasReroutePercent() ? settings.setReroutePercent(row.getReroutePercent()) : settings;
    }
}
