package io.bwbroker.core.model.feed;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.bwbroker.proto.FeedIntentOrBuilder;
import io.bwbroker.proto.FeedSegment;
import io.bwbroker.proto.Reservation;
import java.util.Comparator;
import java.util.List;

/**
 * What a request ID stands for after the origin's reroutes and revisions: the time from {@code startS} to {@code endS} of one leg.
 *
 * @param present the last replacement that the origin has made of the named reservation, or else that reservation. For extra time that
 *     has moved, it is a reservation that carries some of it.
 * @param startS is before the start of {@code present} if that has taken over a running reservation
 * @param isWhole the time is all that only {@code present} carries, or that of both halves into which the release of extra time has split it
 */
public record NamedPart(Reservation named, Reservation present, long startS, long endS, boolean isWhole) {
    /** {@code named} belongs to {@code feed}. */
    public static NamedPart resolve(FeedState feed, Reservation named, long nowS) {
        Reservation version = listPresentVersions(feed, named).stream()
                .min(Comparator.comparing((Reservation other) -> !Reservations.isUnreleased(other))
                        .thenComparing(Reservation::getBranch))
                .orElse(named);
        NamedPart whole = new NamedPart(named, version, findStartS(feed, named, version), version.getEndS(), true);
        if (!Reservations.isExtraTime(named)) {
            return whole;
        }
        List<FeedSegment> segments = LegSegments.listExtraTime(feed.getIntent(), named);
        // What preceded a takeover stays delivered if the clocks step back.
        long deliveredUntilS =
                version.getStartS() <= version.getArrivalMs() / 1000 ? Math.max(nowS, version.getStartS()) : nowS;
        RangeSet<Long> undelivered = getUndeliveredTime(feed, named, deliveredUntilS);
        boolean isOwn = Reservations.isUnreleased(version)
                && Reservations.getSegmentId(version).equals(Reservations.getSegmentId(named));
        if (isOwn
                && undelivered.asRanges().stream().allMatch(Reservations.getInterval(version)::encloses)
                && undelivered.enclosesAll(getNeededTime(feed, version, nowS))) {
            // The replacement of another part may have covered some of it.
            return undelivered.isEmpty()
                    ? whole
                    : new NamedPart(
                            named,
                            version,
                            Math.max(whole.startS, segments.getFirst().getStartS()),
                            segments.getLast().getEndS(),
                            true);
        }
        if (segments.isEmpty()) {
            // The extra time is released. A reservation that still has its ID must be replaced all the same.
            boolean isBooked = Reservations.isUnreleased(named);
            return new NamedPart(
                    named, isBooked || !Reservations.isUnreleased(version) ? version : named, 0, 0, !isBooked);
        }
        long endS = segments.getLast().getEndS();
        Reservation carrier = feed.listBooked(named.getLegId()).stream()
                .filter(booked -> undelivered.intersects(Reservations.getInterval(booked)))
                .max(Comparator.comparing((Reservation booked) -> booked.getEndS() == endS)
                        .thenComparing(
                                booked -> Reservations.getOriginalId(booked).equals(Reservations.getOriginalId(named)))
                        .thenComparingLong(Reservation::getStartS))
                .orElse(named);
        return new NamedPart(named, carrier, segments.getFirst().getStartS(), endS, false);
    }

    /** As {@link FeedState#findPresentVersion}, but returns both halves of a reservation that the release of extra time has split. */
    public static List<Reservation> listPresentVersions(FeedState feed, Reservation named) {
        return feed.reservations().stream()
                .filter(version -> version.getPhase() != Reservation.Phase.RELEASED
                        && version.getReplacedBy().isEmpty()
                        && Reservations.getOriginalId(version).equals(Reservations.getOriginalId(named))
                        && version.getBranch().startsWith(named.getBranch()))
                .toList();
    }

    /** Returns the time from {@code nowS} of the extra time that {@code named} stands for. */
    static RangeSet<Long> getUndeliveredTime(FeedState feed, Reservation named, long nowS) {
        return TreeRangeSet.create(
                        Lists.transform(LegSegments.listExtraTime(feed.getIntent(), named), LegSegments::getTime))
                .subRangeSet(Range.atLeast(nowS));
    }

    /** Returns the time from {@code nowS} that {@code booked} carries of the extra time for which it was bought. It may be empty. */
    static Range<Long> getOwnTime(FeedIntentOrBuilder intent, Reservation booked, long nowS) {
        FeedSegment stored = Reservations.findExtraTime(booked);
        FeedSegment extraTime = stored == null
                ? FeedSegment.getDefaultInstance()
                : LegSegments.shiftSegment(stored, intent.getShiftS());
        return LegSegments.createRange(
                Math.max(nowS, Math.max(booked.getStartS(), extraTime.getStartS())),
                Math.min(booked.getEndS(), extraTime.getEndS()));
    }

    /** Returns the time from {@code nowS} that the leg asks for, and that only {@code booked} carries. */
    static RangeSet<Long> getNeededTime(FeedState feed, Reservation booked, long nowS) {
        RangeSet<Long> time = feed.getExclusiveTime(booked);
        time.remove(Range.lessThan(nowS));
        time.removeAll(
                new LegSegments(feed.getIntent(), booked.getLegId()).getTime().complement());
        return time;
    }

    /** Returns whether the release of the request ID is that of {@code present} and nothing else. */
    public boolean isSingleRelease(FeedState feed) {
        return isWhole
                && (!Reservations.isUnreleased(present)
                        || Reservations.isExtraTime(named)
                        || listPresentVersions(feed, named).size() <= 1);
    }

    private static long findStartS(FeedState feed, Reservation named, Reservation present) {
        long startS = present.getStartS();
        if (present.getRequestId().equals(named.getRequestId()) || startS > present.getArrivalMs() / 1000) {
            return startS;
        }
        boolean keepsStart = named.getStartS() <= startS && present.getStartMoveCount() == named.getStartMoveCount();
        List<FeedSegment> extraTime = LegSegments.listExtraTime(feed.getIntent(), named);
        if (!extraTime.isEmpty()) {
            // A move increments start_move_count of extra time only while that is running.
            boolean wasRunning = named.getStartS() <= named.getArrivalMs() / 1000;
            long segmentStartS = extraTime.getFirst().getStartS();
            return Math.min(
                    startS, keepsStart && wasRunning ? Math.max(segmentStartS, named.getStartS()) : segmentStartS);
        }
        long feedStartS = feed.getIntent().getStartS();
        return Math.min(startS, keepsStart ? Math.max(feedStartS, named.getStartS()) : feedStartS);
    }
}
