package io.bwbroker.cli.booking;

import io.bwbroker.client.Feed;
import io.bwbroker.core.model.feed.Moves;
import java.time.Duration;
import java.time.Instant;

/**
 * A sum of changes of a feed's times.
 *
 * @param startS by how much the start has changed
 * @param movedS the part of {@code startS} by which the end has changed with it
 */
public record Shift(long startS, long movedS) {
    public static final Shift ZERO = new Shift(0, 0);

    /** Returns the sum of the revisions of {@code feed}, as far as its origin has counted them. */
    public static Shift of(Feed feed) {
        return feed.startShiftS() == null || feed.movedS() == null
                ? ZERO
                : new Shift(feed.startShiftS(), feed.movedS());
    }

    /** Returns the shift of one change, as an origin counts it. */
    public static Shift between(Instant oldStart, Instant oldEnd, Instant start, Instant end) {
        long startS = Duration.between(oldStart, start).toSeconds();
        return new Shift(
                startS, Moves.computeMoveS(startS, Duration.between(oldEnd, end).toSeconds()));
    }

    public Shift plus(Shift other) {
        return new Shift(startS + other.startS, movedS + other.movedS);
    }

    public Shift minus(Shift other) {
        return new Shift(startS - other.startS, movedS - other.movedS);
    }
}
