package io.bwbroker.lab.audit;

import java.math.BigInteger;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.agrona.collections.Long2LongCounterMap;

/**
 * Compares load with capacity from now on, with exact sums and with no code of the broker. Its memory grows with the
 * distinct times, and not with the loads. Thread-safe.
 */
final class LoadSweep {
    record Load(String reservationId, long mbps, Instant start, Instant end) {}

    /** Changes at the same instant are summed, so intervals are half-open and equal bookings each count. */
    private final Long2LongCounterMap changesMbpsByTimeS = new Long2LongCounterMap(0);

    /** The changes that would have overflowed a sum in {@link #changesMbpsByTimeS}. */
    private final Map<Long, BigInteger> overflowsMbpsByTimeS = new HashMap<>();

    static LoadSweep sumLoads(Collection<Load> loads) {
        LoadSweep sweep = new LoadSweep();
        loads.forEach(sweep::addLoad);
        return sweep;
    }

    synchronized void addLoad(Load load) {
        if (load.end().isAfter(Instant.now())) {
            addChange(load.start().getEpochSecond(), load.mbps());
            addChange(load.end().getEpochSecond(), -load.mbps());
        }
    }

    /** No other thread may change {@code other} meanwhile. */
    synchronized void addSweep(LoadSweep other) {
        other.changesMbpsByTimeS.forEach(this::addChange);
        other.overflowsMbpsByTimeS.forEach((timeS, mbps) -> overflowsMbpsByTimeS.merge(timeS, mbps, BigInteger::add));
    }

    /** Describes the first instant at which the load exceeds the total capacity of {@code links}. */
    synchronized Optional<String> findExcess(List<LinkCapacity> links) {

        long nowS = Instant.now().getEpochSecond();
        LongStream.Builder timesS = LongStream.builder().add(nowS);
        links.forEach(link ->
                link.windows().forEach(window -> timesS.add(window.start().getEpochSecond())));
        changesMbpsByTimeS.forEach((timeS, _) -> timesS.add(timeS));
        overflowsMbpsByTimeS.keySet().forEach(timesS::add);
        BigInteger loadMbps = BigInteger.ZERO;
        for (long timeS : timesS.build().sorted().distinct().toArray()) {
            Instant time = Instant.ofEpochSecond(timeS);
            loadMbps = loadMbps.add(BigInteger.valueOf(changesMbpsByTimeS.get(timeS)))
                    .add(overflowsMbpsByTimeS.getOrDefault(timeS, BigInteger.ZERO));
            BigInteger capacityMbps = links.stream()
                    .map(link -> BigInteger.valueOf(link.findCapacityMbps(time)))
                    .reduce(BigInteger.ZERO, BigInteger::add);
            if (loadMbps.compareTo(capacityMbps) > 0 && timeS >= nowS) {
                return Optional.of("load of " + loadMbps + " Mbps exceeds " + capacityMbps + " Mbps at " + time);
            }
        }
        return Optional.empty();
    }

    private void addChange(long timeS, long changeMbps) {
        try {
            long sumMbps = Math.addExact(changesMbpsByTimeS.get(timeS), changeMbps);
            // The map cannot store its default value.
            if (sumMbps == 0) {
                changesMbpsByTimeS.remove(timeS);
            } else {
                changesMbpsByTimeS.put(timeS, sumMbps);
            }
        } catch (ArithmeticException _) {
            overflowsMbpsByTimeS.merge(timeS, BigInteger.valueOf(changeMbps), BigInteger::add);
        }
    }
}
