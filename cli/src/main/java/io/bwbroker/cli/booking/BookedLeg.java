package io.bwbroker.cli.booking;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Reservation;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The booked reservations of the primary or the backup of {@code feed}, which can differ from what the feed is meant to be. */
public record BookedLeg(Feed feed, boolean backup, List<Reservation> parts) {
    public static BookedLeg of(Feed feed, boolean backup) {
        return new BookedLeg(feed, backup, Lookups.listBookedParts(feed, backup));
    }

    /** As {@link #of}, with the parts that {@code origin} has delivered and then released for the credit of an outage. */
    public static BookedLeg fetchWithDeliveredParts(BrokerClient origin, Feed feed, boolean backup) {
        BookedLeg leg = of(feed, backup);
        RangeSet<Instant> bookedTime = TreeRangeSet.create();
        leg.parts.forEach(part -> bookedTime.add(Range.closedOpen(part.start(), part.end())));
        if (feed.isReleased()
                || feed.state().equals("scheduled")
                || bookedTime.encloses(Range.closedOpen(feed.start(), feed.end()))) {
            return leg;
        }
        Stream<Reservation> delivered = ReleaseHistory.fetchReleasedParts(origin, feed, leg.getRole()).stream()
                .filter(ReleaseHistory::isDelivered);
        return new BookedLeg(
                feed,
                backup,
                Stream.concat(leg.parts.stream(), delivered)
                        .sorted(Comparator.comparing(Reservation::start))
                        .toList());
    }

    public String getRole() {
        return backup ? "backup" : "primary";
    }

    /** Returns the remaining time of the feed that no part covers. */
    public RangeSet<Instant> findGaps() {
        return findGaps(feed.start(), feed.end());
    }

    public RangeSet<Instant> findGaps(Instant start, Instant end) {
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
    public boolean isMissing(Reservation released) {
        return getRole().equals(released.role())
                && findGaps().intersects(Range.closedOpen(released.start(), released.end()));
    }

    public boolean isLeftBehind() {
        return parts.stream().map(Reservation::requestId).anyMatch(feed.leftBehind()::contains);
    }

    /** Returns the part that carries the feed now or next. There must be one. */
    public Reservation getCurrentPart() {
        return parts.stream()
                .filter(part -> part.isBooked() && !"ended".equals(part.state()))
                .findFirst()
                .orElse(parts.getLast());
    }
}
