package io.bwbroker.core.model.feed;

/** Tells a move of a feed from a change of its duration, for the origin and for the commands. */
public final class Moves {
    private Moves() {}

    /** Returns by how much a change moves the whole feed, which is as far as its start and its end change in the same direction. */
    public static long computeMoveS(long startChangeS, long endChangeS) {
        return Math.clamp(endChangeS, Math.min(0, startChangeS), Math.max(0, startChangeS));
    }
}
