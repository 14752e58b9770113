package io.bwbroker.raft.replica;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The pacing rule: how long a leader collects records before it proposes them as one entry, and how often it reads
 * its sockets meanwhile. An entry and a wake-up each cost processor time however little they carry, so both intervals
 * grow with the load that other processes put on the machine. Slow disks need no rule: with a limit on the entries in flight, a
 * long round already makes the next entry larger. See journal/decisions/pressure-pacing.md.
 */
final class Pacer {
    private record Point(int loadPercent, int delayMs) {}

    /** From here on, throughput matters more than latency. */
    private static final Point SATURATION = new Point(55, 10);

    /** A kickoff of the full federation on 32 cores lies between the second point and {@link #SATURATION}. */
    private static final List<Point> CURVE =
            List.of(new Point(15, 0), new Point(22, 9), SATURATION, new Point(80, 32), new Point(100, 40));

    /** The time that all rounds of a request may spend collecting records, in entry delays. See journal/decisions/request-deadlines.md. */
    private static final double BUDGET_FACTOR = 5.0 / 3;

    /** Below this round-trip time, waiting for the entry in flight costs less than a further entry does. */
    static final int MIN_PIPELINING_ROUND_TRIP_MS = 4;

    /** A record waits for at most this fraction of a round trip. See journal/decisions/entries-in-flight.md. */
    private static final int MAX_ENTRIES_PER_ROUND_TRIP = 8;

    private Pacer() {}

    /** Returns the least time between two entries that are in flight together, which spreads them over the round trip. */
    static int computeEntrySpacingMs(int roundTripMs) {
        return Math.max(MIN_PIPELINING_ROUND_TRIP_MS / 2, Math.ceilDiv(roundTripMs, MAX_ENTRIES_PER_ROUND_TRIP));
    }

    /** Returns how many entries are on their way to a follower, or back, besides those that are being synced. */
    static int computeTransitEntryCount(int roundTripMs) {
        return Math.ceilDiv(roundTripMs, computeEntrySpacingMs(roundTripMs));
    }

    /**
     * Returns a tenth of the part of {@code entryDelayMs} above {@link #SATURATION}. A setup waits for two entries in
     * sequence but for about twenty reads, so both then add the same latency.
     */
    static long computeReadIntervalNanos(int entryDelayMs) {
        return TimeUnit.MILLISECONDS.toNanos(Math.max(0, entryDelayMs - SATURATION.delayMs)) / 10;
    }

    /**
     * Returns the time after a request's arrival at which its last record is due. It includes the two rounds before that record, so
     * a slow disk or a busy host leaves as much time to collect records as a fast one.
     */
    static int computeBudgetMs(int entryDelayMs, double roundMs) {
        return (int) Math.round(BUDGET_FACTOR * entryDelayMs + 2 * roundMs);
    }

    /** Returns the delay that even an overdue record has. At twice the delay of {@link #SATURATION}, deadlines no longer matter. */
    static int computeMinDelayMs(int entryDelayMs, ReplicaOptions options) {
        return Math.max(options.minEntryIntervalMs(), 2 * (entryDelayMs - SATURATION.delayMs));
    }

    /** Interpolates {@link #CURVE} at {@code loadPercent}, within the limits of {@code options}. */
    static int computeEntryDelayMs(int loadPercent, ReplicaOptions options) {
        int delayMs = 0;
        for (int index = 1; index < CURVE.size(); index++) {
            Point start = CURVE.get(index - 1);
            Point end = CURVE.get(index);
            int width = end.loadPercent - start.loadPercent;
            delayMs += (end.delayMs - start.delayMs) * Math.clamp(loadPercent - start.loadPercent, 0, width) / width;
        }
        return Math.max(options.minEntryIntervalMs(), Math.min(delayMs, options.maxEntryIntervalMs()));
    }
}
