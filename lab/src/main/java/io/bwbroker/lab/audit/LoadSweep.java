package io.bwbroker.lab.audit;

import java.math.BigInteger;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Compares load with capacity from now on, with exact sums and with no code of the broker. */
final class LoadSweep {
    record Load(String reservationId, long mbps, Instant start, Instant end) {}

    private LoadSweep() {}

    /** Describes the first instant at which {@code loads} exceed the total capacity of {@code links}. */
    static Optional<String> findExcess(Collection<Load> loads, List<LinkCapacity> links) {
        Instant now = Instant.now();
        // Changes at the same instant are summed, so intervals are half-open and equal bookings each count.
        NavigableMap<Instant, BigInteger> loadChanges = new TreeMap<>();
        loadChanges.put(now, BigInteger.ZERO);
        links.forEach(link -> link.windows().forEach(window -> loadChanges.put(window.start(), BigInteger.ZERO)));
        for (Load load : loads) {
            loadChanges.merge(load.start(), BigInteger.valueOf(load.mbps()), BigInteger::add);
            loadChanges.merge(load.end(), BigInteger.valueOf(load.mbps()).negate(), BigInteger::add);
        }
        BigInteger loadMbps = BigInteger.ZERO;
        for (var change : loadChanges.entrySet()) {
            Instant time = change.getKey();
            loadMbps = loadMbps.add(change.getValue());
            BigInteger capacityMbps = links.stream()
                    .map(link -> BigInteger.valueOf(link.findCapacityMbps(time)))
                    .reduce(BigInteger.ZERO, BigInteger::add);
            if (loadMbps.compareTo(capacityMbps) > 0 && !time.isBefore(now)) {
                return Optional.of("load of " + loadMbps + " Mbps exceeds " + capacityMbps + " Mbps at " + time);
            }
        }
        return Optional.empty();
    }
}
