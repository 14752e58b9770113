package io.bwbroker.core.model.feed;

import io.bwbroker.proto.Reservation;
import java.util.Objects;

/**
 * What a request ID stands for after the origin's reroutes and revisions: the time from {@code startS} to the end of {@code present}.
 *
 * @param present the last replacement that the origin has made of the named reservation, or else that reservation
 * @param startS is before the start of {@code present} if that has taken over a running reservation, and after it if a revision has
 *     stretched extra time over other time of the feed
 */
public record NamedPart(Reservation present, long startS) {
    /** {@code named} belongs to {@code feed}. */
    public static NamedPart resolve(FeedState feed, Reservation named) {
        Reservation present = Objects.requireNonNullElse(feed.findPresentVersion(named), named);
        if (present.getRequestId().equals(named.getRequestId())) {
            return new NamedPart(present, present.getStartS());
        }
        long startS = present.getStartS();
        if (startS <= present.getArrivalMs() / 1000) {
            long feedStartS = feed.getIntent().getStartS();
            startS = Math.min(
                    startS, named.getStartS() <= startS ? Math.max(feedStartS, named.getStartS()) : feedStartS);
        }
        if (isExtraTime(named)) {
            startS = Math.max(startS, present.getEndS() - (named.getEndS() - named.getStartS()));
        }
        return new NamedPart(present, startS);
    }

    /** Returns whether {@code present} also carries undelivered time that the request ID does not stand for. */
    public boolean hasOtherTime(long nowS) {
        return Reservations.isUnreleased(present) && startS > Math.max(nowS, present.getStartS());
    }

    private static boolean isExtraTime(Reservation reservation) {
        return reservation.getRequest().hasExtendedRequestId()
                || (reservation.hasIntent()
                        && !reservation.getRequest().hasReplaces()
                        && reservation.getStartS()
                                > Math.max(reservation.getIntent().getStartS(), reservation.getArrivalMs() / 1000));
    }
}
