package io.bwbroker.lab.audit;

import java.math.BigInteger;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Compares load with capacity from now on, with exact sums and with no code of the broker. Its memory grows with the
 * distinct times, and not with the loads. Thread-safe.
 */
final class LoadSweep {
    record Load(String reservationId, long mbps, Instant start, Instant end) {}

    /** 2050, so that an offset of 32 bits reaches from 1982 to 2118. */
    private static final long BASE_TIME_S = 2_524_608_000L;

    /** By the offset from {@link #BASE_TIME_S}. Changes at one instant are summed, so intervals are half-open and equal bookings each count. */
    private final Int2IntCounterMap changesMbpsByOffsetS = new Int2IntCounterMap(0);

    /** The changes whose time or sum does not fit {@link #changesMbpsByOffsetS}. */
    private final Map<Long, BigInteger> overflowsMbpsByTimeS = new HashMap<>();

    static LoadSweep sumLoads(Collection<Load> loads) {
        LoadSweep sweep = new LoadSweep();
        sweep.addLoads(loads);
        return sweep;
    }

    synchronized void addLoads(Collection<Load> loads) {
        loads.forEach(this::addLoad);
    }

    synchronized void addLoad(Load load) {
        if (load.end().isAfter(Instant.now())) {
            addChange(load.start().getEpochSecond(), load.mbps());
            addChange(load.end().getEpochSecond(), -load.mbps());
        }
    }

    /** No other thread may change {@code other} meanwhile. */
    synchronized void addSweep(LoadSweep other) {
        other.changesMbpsByOffsetS.forEach((offsetS, mbps) -> addChange(BASE_TIME_S + offsetS, mbps));
        other.overflowsMbpsByTimeS.forEach((timeS, mbps) -> overflowsMbpsByTimeS.merge(timeS, mbps, BigInteger::add));
    }

    /** Describes the first instant at which the load exceeds the total capacity of {@code links}. */
    synchronized Optional<String> findExcess(List<LinkCapacity> links) {

        long nowS = Instant.now().getEpochSecond();
        LongStream.Builder timesS = LongStream.builder().add(nowS);
        links.forEach(link ->
                link.windows().forEach(window -> timesS.add(window.start().getEpochSecond())));
        changesMbpsByOffsetS.forEach((offsetS, _) -> timesS.add(BASE_TIME_S + offsetS));
        overflowsMbpsByTimeS.keySet().forEach(timesS::add);
        BigInteger loadMbps = BigInteger.ZERO;
        for (long timeS : timesS.build().sorted().distinct().toArray()) {
            Instant time = Instant.ofEpochSecond(timeS);
            long offsetS = timeS - BASE_TIME_S;
            loadMbps = loadMbps.add(
                            BigInteger.valueOf(offsetS == (int) offsetS ? changesMbpsByOffsetS.get((int) offsetS) : 0))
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
            int offsetS = Math.toIntExact(timeS - BASE_TIME_S);
            int sumMbps = Math.addExact(changesMbpsByOffsetS.get(offsetS), Math.toIntExact(changeMbps));
            // The map cannot store its default value.
            if (sumMbps == 0) {
                changesMbpsByOffsetS.remove(offsetS);
            } else {
                changesMbpsByOffsetS.put(offsetS, sumMbps);
            }
        } catch (ArithmeticException _) {
            overflowsMbpsByTimeS.merge(timeS, BigInteger.valueOf(changeMbps), BigInteger::add);
        }
    }
}
