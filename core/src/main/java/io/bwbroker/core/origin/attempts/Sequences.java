package io.bwbroker.core.origin.attempts;

import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.origin.feeds.Feeds;
import java.time.Instant;
import java.util.BitSet;

/** Issues the sequence numbers of attempts, and the other values that must be unique at this origin. */
public final class Sequences {
    private static final long SEQUENCE_EPOCH_MS =
            Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();
    private static final long SEQUENCES_PER_MS = 1000;
    private static final long MAX_GROUP_ARRIVAL_LEAD_MS = 1000;

    private final BrokerEnvironment environment;
    private final Feeds feeds;
    private long attemptCount;
    private long lastGroupArrivalMs;
    /** The arrival times that groups have taken, as offsets from {@link #firstArrivalMs}. */
    private BitSet takenArrivals = new BitSet();

    private long firstArrivalMs;

    public Sequences(BrokerEnvironment environment, Feeds feeds) {
        this.environment = environment;
        this.feeds = feeds;
        // A rollback makes a domain repeat its terms, but not its time.
        this.attemptCount = Math.max(0, environment.getDomainTimeMs() - SEQUENCE_EPOCH_MS) * SEQUENCES_PER_MS;
    }

    public long takeSequence() {
        return ++attemptCount;
    }

    public long getLastSequence() {
        return attemptCount;
    }

    /** Returns a time that no other group has, because two racing groups must differ in age. It is the first from {@code minArrivalMs} on, if that is recent and past. */
    public long takeGroupArrivalMs(long minArrivalMs) {
        long timeMs = environment.getDomainTimeMs();
        moveArrivalRange(timeMs);
        if (minArrivalMs >= firstArrivalMs && minArrivalMs < timeMs) {
            int offsetMs = takenArrivals.nextClearBit((int) (minArrivalMs - firstArrivalMs));
            if (firstArrivalMs + offsetMs < timeMs) {
                takenArrivals.set(offsetMs);
                return firstArrivalMs + offsetMs;
            }
        }
        return takePresentArrivalMs(timeMs);
    }

    private long takePresentArrivalMs(long timeMs) {
        lastGroupArrivalMs = Math.abs(timeMs - lastGroupArrivalMs) < MAX_GROUP_ARRIVAL_LEAD_MS
                ? Math.max(timeMs, lastGroupArrivalMs + 1)
                : timeMs;
        takenArrivals.set((int) (lastGroupArrivalMs - firstArrivalMs));
        return lastGroupArrivalMs;
    }

    /** Keeps between one and two times {@link Deadline#MAX_ARRIVAL_AGE_MS} before {@code timeMs}. */
    private void moveArrivalRange(long timeMs) {
        long shiftMs = timeMs - Deadline.MAX_ARRIVAL_AGE_MS - firstArrivalMs;
        if (Math.abs(shiftMs) >= Deadline.MAX_ARRIVAL_AGE_MS - MAX_GROUP_ARRIVAL_LEAD_MS) {
            takenArrivals = shiftMs > 0 && shiftMs < takenArrivals.length()
                    ? takenArrivals.get((int) shiftMs, takenArrivals.length())
                    : new BitSet();
            firstArrivalMs += shiftMs;
        }
    }

    /** Returns an unused request ID for a reservation that the origin makes itself. */
    public String createRequestId(String customer, String prefix) {
        String requestId = prefix + takeSequence();
        return feeds.findReservation(customer, requestId) == null ? requestId : createRequestId(customer, prefix);
    }
}
