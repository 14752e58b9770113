package io.bwbroker.cli.booking.schedule;

import com.google.common.collect.Comparators;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Reservation;
import java.time.Instant;
import java.util.List;

/** The booked reservations of the primary or the backup of {@code feed}, which can differ from what the feed is meant to be. */
record BookedLeg(Feed feed, boolean backup, List<Reservation> parts) {
    static BookedLeg of(Feed feed, boolean backup) {
        return new BookedLeg(feed, backup, Lookups.listBookedParts(feed, backup));
    }

    String getRole() {
        return backup ? "backup" : "primary";
    }

    /** Returns the remaining time of the feed that no part covers. */
    RangeSet<Instant> findGaps() {
        return findGaps(feed.start(), feed.end());
    }

    RangeSet<Instant> findGaps(Instant start, Instant end) {
        RangeSet<Instant> gaps = TreeRangeSet.create(List.of(Range.closedOpen(start, end)));
        gaps.remove(Range.lessThan(Instant.now()));
        for (Reservation part : parts) {
            gaps.remove(Range.closedOpen(part.start(), part.end()));
            // The origin's clock may be ahead of this machine's.
            gaps.remove(Range.lessThan(part.createdAt()));
        }
        return gaps;
    }

    /** Returns whether the release of {@code released} has left one of the gaps. */
    boolean isMissing(Reservation released) {
        return getRole().equals(released.role())
                && findGaps().intersects(Range.closedOpen(released.start(), released.end()));
    }

    boolean isLeftBehind() {
        return parts.stream().map(Reservation::requestId).anyMatch(feed.leftBehind()::contains);
    }

    /** Returns the part that carries the feed now or next. There must be one. */
    Reservation getCurrentPart() {
        return parts.stream()
                .filter(part -> !"ended".equals(part.state()))
                .findFirst()
                .orElse(parts.getLast());
    }

    /** Returns {@code row} with the sites, the bandwidth and the interval that are booked. There must be a part. */
    ScheduleRow applyBookedValues(ScheduleRow row) {
        Reservation current = getCurrentPart();
        ScheduleRow booked =
                row.withSites(current.source(), current.destination()).withMbps(current.mbps());
        return findGaps().isEmpty() && !isLeftBehind()
                ? booked.withInterval(feed.start(), feed.end())
                : booked.withInterval(
                        current.start(), parts.stream().map(Reservation::end).reduce(current.end(), Comparators::max));
    }
}
