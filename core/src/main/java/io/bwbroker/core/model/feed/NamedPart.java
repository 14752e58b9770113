package io.bwbroker.core.model.feed;

import io.bwbroker.proto.ExtraTime;
import io.bwbroker.proto.Reservation;
import java.util.Comparator;
import java.util.List;

/**
 * What a request ID stands for after the origin's reroutes and revisions: the time from {@code startS} to {@code endS} of one leg.
 *
 * @param present the last replacement that the origin has made of the named reservation, or else that reservation
 *     For extra time it is the reservation that lists it, whose own time may differ.
 * @param startS is before the start of {@code present} if that has taken over a running reservation
 */
public record NamedPart(Reservation named, Reservation present, long startS, long endS) {
    /** {@code named} belongs to {@code feed}. */
    public static NamedPart resolve(FeedState feed, Reservation named) {
        Reservation version = listPresentVersions(feed, named).stream()
                .min(Comparator.comparing((Reservation other) -> !Reservations.isUnreleased(other))
                        .thenComparing(Reservation::getBranch))
                .orElse(named);
        if (!isExtraTime(named)) {
            return new NamedPart(named, version, findStartS(feed, named, version), version.getEndS());
        }
        if (!ExtraTimes.isKnown(version)) {
            // A revision of format version 3 has recorded no shift_s.
            long startS = version.getEndS() - (named.getEndS() - named.getStartS());
            return new NamedPart(named, version, Math.max(startS, findStartS(feed, named, version)), version.getEndS());
        }
        long shiftS = feed.getIntent().getShiftS();
        NamedPart part = new NamedPart(named, named, named.getStartS(), named.getEndS());
        for (Reservation holder : feed.reservations()) {
            ExtraTime entry = holder.getReplacedBy().isEmpty() ? ExtraTimes.findEntry(holder, named) : null;
            if (entry != null && (Reservations.isUnreleased(holder) || !Reservations.isUnreleased(part.present))) {
                part = new NamedPart(named, holder, entry.getStartS() + shiftS, findEndS(feed, holder, entry) + shiftS);
            }
        }
        return part;
    }

    /** As {@link #resolve}, but extra time that has moved earlier stands for its reservation, which has none of the feed's own time. */
    public static NamedPart resolveReplaced(FeedState feed, Reservation named) {
        NamedPart part = resolve(feed, named);
        Reservation present = part.present;
        return part.startS > present.getStartS()
                ? part
                : new NamedPart(
                        named, present, Math.max(findStartS(feed, named, present), part.startS), present.getEndS());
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

    /** Returns whether the undelivered time that the request ID stands for differs from that of {@code present}. */
    public boolean hasOtherTime(long nowS) {
        return Reservations.isUnreleased(present)
                && Math.max(endS, present.getEndS()) > nowS
                && (Math.max(nowS, startS) != Math.max(nowS, present.getStartS()) || endS != present.getEndS());
    }

    /** Returns whether the release of the request ID is that of {@code present} and nothing else. */
    public boolean isSingleRelease(FeedState feed, long nowS) {
        return !Reservations.isUnreleased(present)
                || (isExtraTime()
                        ? !hasOtherTime(nowS) && ExtraTimes.listEntries(present).size() <= 1
                        : listPresentVersions(feed, named).size() <= 1);
    }

    /** Returns whether {@code named} is extra time that {@code feed} may still have, but no longer tells from other extra time. */
    public boolean isUntracked(FeedState feed) {
        return isExtraTime()
                && !Reservations.isUnreleased(present)
                && feed.listBooked(named.getLegId()).stream()
                        .anyMatch(holder -> ExtraTimes.mayBeInOverflow(holder, named));
    }

    /**
     * Returns whether the undelivered time of this part is that of {@code named}, moved by {@code shiftS}. Its end may have been cut, and
     * so may its start if {@code present} records that.
     */
    public boolean matchesShift(FeedState feed, long shiftS, long nowS) {
        long minStartS = Math.max(nowS, feed.getIntent().getStartS());
        long expectedStartS = Math.max(minStartS, named.getStartS() + shiftS);
        long actualStartS = Math.max(minStartS, startS);
        return endS <= named.getEndS() + shiftS
                && (present.hasExtraTimes() ? actualStartS >= expectedStartS : actualStartS == expectedStartS);
    }

    boolean isExtraTime() {
        return isExtraTime(named);
    }

    public static boolean isExtraTime(Reservation named) {
        return !named.getExtraTimes().getMerged() && ExtraTimes.findEntry(named, named) != null;
    }

    private static long findStartS(FeedState feed, Reservation named, Reservation present) {
        long startS = present.getStartS();
        if (present.getRequestId().equals(named.getRequestId()) || startS > present.getArrivalMs() / 1000) {
            return startS;
        }
        long feedStartS = feed.getIntent().getStartS();
        boolean keepsStart = named.getStartS() <= startS && present.getStartMoveCount() == named.getStartMoveCount();
        return Math.min(startS, keepsStart ? Math.max(feedStartS, named.getStartS()) : feedStartS);
    }

    /** The feed may have been shortened and extended again, so {@code entry} ends where later extra time starts. */
    static long findEndS(FeedState feed, Reservation holder, ExtraTime entry) {
        return feed.listBooked(holder.getLegId()).stream()
                .filter(other -> other.getArrivalMs() > holder.getArrivalMs() || other.getStartS() >= holder.getEndS())
                .flatMap(other -> ExtraTimes.listEntries(other).stream())
                .filter(later -> later.getEndS() > entry.getStartS())
                .mapToLong(ExtraTime::getStartS)
                .reduce(entry.getEndS(), Math::min);
    }
}
