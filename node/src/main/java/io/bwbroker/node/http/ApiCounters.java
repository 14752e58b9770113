package io.bwbroker.node.http;

import com.google.common.primitives.ImmutableDoubleArray;
import io.bwbroker.node.documents.ReservationDocuments;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;

/** What the API counts on the state thread. Plain fields keep the Prometheus client unloaded until the first scrape. */
public final class ApiCounters {
    /** The bounds of one decade, in hundredths. Each is at most 10% above the one before. */
    private static final long[] BOUND_MANTISSAS = {
        100, 110, 120, 130, 140, 150, 160, 170, 185, 200, 215, 230, 250, 275, 300, 325, 350, 380, 415, 455, 500, 550,
        600, 650, 700, 750, 800, 850, 920
    };

    /** From 0.1 ms to 100 s. */
    private static final long[] DURATION_BOUNDS_NANOS = LongStream.iterate(1_000, scale -> 10 * scale)
            .flatMap(scale -> Arrays.stream(BOUND_MANTISSAS).map(mantissa -> mantissa * scale))
            .limit(6L * BOUND_MANTISSAS.length + 1)
            .toArray();

    /** The upper bounds of the buckets of the setup duration. */
    public static final ImmutableDoubleArray DURATION_BOUNDS_S = ImmutableDoubleArray.copyOf(DoubleStream.concat(
            Arrays.stream(DURATION_BOUNDS_NANOS).mapToDouble(nanos -> nanos / 1e9),
            DoubleStream.of(Double.POSITIVE_INFINITY)));

    private static final int MAX_PENDING_START_COUNT = 16_384;

    private record RequestKey(String customer, String requestId) {}

    /** When the first call began, for the requests whose last answer was 202. */
    private final SequencedMap<RequestKey, Long> pendingStartNanos = new LinkedHashMap<>();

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

    /** Counts a PUT that this node answered as leader with {@code reservation}. Only an outcome has a duration, which includes earlier 202s. */
    public void countSetup(Reservation reservation, long startNanos, long endNanos) {
        switch (ReservationDocuments.getOutcome(reservation)) {
            case ReservationDocuments.CONFIRMED -> confirmedCount++;
            case ReservationDocuments.REFUSED ->
                refusalCounts.merge(reservation.getRefusal().getReason(), 1L, Long::sum);
            default -> {
                pendingCount++;
                pendingStartNanos.putIfAbsent(createKey(reservation), startNanos);
                if (pendingStartNanos.size() > MAX_PENDING_START_COUNT) {
                    pendingStartNanos.pollFirstEntry();
                }
                return;
            }
        }
        Long firstStartNanos = pendingStartNanos.isEmpty() ? null : pendingStartNanos.remove(createKey(reservation));
        long durationNanos = endNanos - (firstStartNanos == null ? startNanos : firstStartNanos);
        int index = Arrays.binarySearch(DURATION_BOUNDS_NANOS, durationNanos);
        durationCounts[index < 0 ? -index - 1 : index]++;
        durationSumS += durationNanos / 1e9;
    }

    private static RequestKey createKey(Reservation reservation) {
        return new RequestKey(reservation.getCustomer(), reservation.getRequestId());
    }
}
