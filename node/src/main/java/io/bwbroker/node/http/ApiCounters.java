package io.bwbroker.node.http;

import com.google.common.primitives.ImmutableDoubleArray;
import io.bwbroker.node.documents.ReservationDocuments;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;

/** What the API counts on the state thread. Plain fields keep the Prometheus client unloaded until the first scrape. */
public final class ApiCounters {
    /** The upper bounds of the buckets of the setup duration. */
    public static final ImmutableDoubleArray DURATION_BOUNDS_S = ImmutableDoubleArray.of(
            0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.25, 0.5, 1, 2.5, 5, Double.POSITIVE_INFINITY);

    public final AtomicLongArray responseCountsByStatus = new AtomicLongArray(600);
    public final Map<Refusal.Reason, Long> refusalCounts = new EnumMap<>(Refusal.Reason.class);
    public final long[] durationCounts = new long[DURATION_BOUNDS_S.length()];
    public long confirmedCount;
    public long pendingCount;
    public double durationSumS;

    /** The edge loop calls this method too. */
    public void countResponse(int status) {
        responseCountsByStatus.incrementAndGet(status);
    }

    /** Counts a PUT that this node answered as leader with {@code reservation}. */
    public void countSetup(Reservation reservation, long durationNanos) {
        switch (ReservationDocuments.getOutcome(reservation)) {
            case ReservationDocuments.CONFIRMED -> confirmedCount++;
            case ReservationDocuments.REFUSED ->
                refusalCounts.merge(reservation.getRefusal().getReason(), 1L, Long::sum);
            default -> pendingCount++;
        }
        double durationS = durationNanos / 1e9;
        int index = 0;
        while (durationS > DURATION_BOUNDS_S.get(index)) {
            index++;
        }
        durationCounts[index]++;
        durationSumS += durationS;
    }
}
