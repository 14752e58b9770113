package io.bwbroker.core.model.tariff;

import com.google.common.math.LongMath;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.proto.Pricing;
import io.bwbroker.proto.Rate;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Computes a domain's usage price from its base rate and its per-neighbour and time-of-day rates. */
public final class Tariff {
    private static final int SECONDS_PER_DAY = 86_400;
    /** Mbps-seconds in one Gbps-hour. */
    private static final long PRICE_DIVISOR = 3_600_000;

    /** Covers the whole day if {@code fromS} equals {@code toS}. */
    private record DailyRate(String neighbour, int fromS, int toS, long microsPerGbpsHour) {
        boolean coversSecond(int secondOfDay) {
            return fromS < toS ? secondOfDay >= fromS && secondOfDay < toS : secondOfDay >= fromS || secondOfDay < toS;
        }
    }

    /** One payer's rates over a local day. Period {@code i} starts at {@code startsS[i]}; the last start is midnight. */
    private static final class DailyProfile {
        private final int[] startsS;
        private final long[] periodRates;
        /** The sum of rate times seconds before each start. */
        private final BigInteger[] prefixSums;

        DailyProfile(long baseRate, List<DailyRate> rates) {
            startsS = IntStream.concat(
                            IntStream.of(0, SECONDS_PER_DAY),
                            rates.stream().flatMapToInt(rate -> IntStream.of(rate.fromS, rate.toS)))
                    .distinct()
                    .sorted()
                    .toArray();
            periodRates = new long[startsS.length - 1];
            prefixSums = new BigInteger[startsS.length];
            prefixSums[0] = BigInteger.ZERO;
            for (int i = 0; i < periodRates.length; i++) {
                int startS = startsS[i];
                periodRates[i] = rates.stream()
                        .filter(rate -> rate.coversSecond(startS))
                        .map(DailyRate::microsPerGbpsHour)
                        .findFirst()
                        .orElse(baseRate);
                prefixSums[i + 1] = prefixSums[i].add(multiply(periodRates[i], startsS[i + 1] - startS));
            }
        }

        /** Sums rate times seconds from the local epoch until {@code localTimeS}. */
        BigInteger sumUntil(long localTimeS) {
            int secondOfDay = Math.floorMod(localTimeS, SECONDS_PER_DAY);
            int position = Arrays.binarySearch(startsS, secondOfDay);
            int index = position >= 0 ? position : -position - 2;
            return prefixSums[periodRates.length]
                    .multiply(BigInteger.valueOf(Math.floorDiv(localTimeS, SECONDS_PER_DAY)))
                    .add(prefixSums[index])
                    .add(multiply(periodRates[index], secondOfDay - startsS[index]));
        }
    }

    private final long baseRate;
    private final List<DailyRate> rates;
    private final ZoneRules zone;
    /** By upstream neighbour, built on first use. */
    private final Map<String, DailyProfile> profiles = new HashMap<>();

    private Tariff(long baseRate, List<DailyRate> rates, ZoneRules zone) {
        this.baseRate = baseRate;
        this.rates = rates;
        this.zone = zone;
    }

    /** Throws {@link InvalidInputException} for an unknown zone or a malformed time of day. */
    public static Tariff parse(Pricing pricing) {
        List<DailyRate> rates = new ArrayList<>();
        for (Rate rate : pricing.getRatesList()) {
            boolean wholeDay = rate.getFrom().isEmpty() && rate.getTo().isEmpty();
            rates.add(new DailyRate(
                    rate.getNeighbour(),
                    wholeDay ? 0 : parseTimeOfDay("from", rate.getFrom()),
                    wholeDay ? 0 : parseTimeOfDay("to", rate.getTo()),
                    rate.getMicrosPerGbpsHour()));
        }
        try {
            ZoneId zone = pricing.getTimeZone().isEmpty() ? ZoneOffset.UTC : ZoneId.of(pricing.getTimeZone());
            return new Tariff(pricing.getMicrosPerGbpsHour(), rates, zone.getRules());
        } catch (DateTimeException e) {
            throw new InvalidInputException("pricing.time_zone", "is not an IANA time zone: " + e.getMessage());
        }
    }

    /** Returns whether this runtime has the rules of {@code zoneId}. The empty ID stands for UTC. */
    public static boolean isKnownZone(String zoneId) {
        try {
            return zoneId.isEmpty() || ZoneId.of(zoneId) != null;
        } catch (DateTimeException _) {
            return false;
        }
    }

    /** Returns the price without the setup fee, rounded up once. {@code upstreamDomain} is empty at the origin. */
    public BigInteger computeUsageMicros(String upstreamDomain, long mbps, long startS, long endS) {
        BigInteger rateSeconds =
                rates.isEmpty() ? multiply(baseRate, endS - startS) : sumRateSeconds(upstreamDomain, startS, endS);
        return rateSeconds
                .multiply(BigInteger.valueOf(mbps))
                .add(BigInteger.valueOf(PRICE_DIVISOR - 1))
                .divide(BigInteger.valueOf(PRICE_DIVISOR));
    }

    /** As {@link #computeUsageMicros}, but at most {@code Long.MAX_VALUE}. A flat rate usually needs no {@code BigInteger}. */
    public long computeSaturatedUsageMicros(String upstreamDomain, long mbps, long startS, long endS) {
        long product = LongMath.saturatedMultiply(LongMath.saturatedMultiply(baseRate, endS - startS), mbps);
        if (rates.isEmpty() && product < Long.MAX_VALUE) {
            return Math.ceilDiv(product, PRICE_DIVISOR);
        }
        BigInteger usageMicros = computeUsageMicros(upstreamDomain, mbps, startS, endS);
        return usageMicros.bitLength() < Long.SIZE ? usageMicros.longValue() : Long.MAX_VALUE;
    }

    /** Takes one step for each change of the zone's offset, whatever the number of days and rates. */
    private BigInteger sumRateSeconds(String upstreamDomain, long startS, long endS) {
        DailyProfile profile = profiles.computeIfAbsent(upstreamDomain, this::createProfile);
        BigInteger sum = BigInteger.ZERO;
        for (long timeS = startS; timeS < endS; ) {
            Instant time = Instant.ofEpochSecond(timeS);
            int offsetS = zone.getOffset(time).getTotalSeconds();
            ZoneOffsetTransition transition = zone.nextTransition(time);
            long untilS = transition == null ? endS : Math.min(endS, transition.toEpochSecond());
            sum = sum.add(profile.sumUntil(untilS + offsetS)).subtract(profile.sumUntil(timeS + offsetS));
            timeS = untilS;
        }
        return sum;
    }

    private DailyProfile createProfile(String upstreamDomain) {
        return new DailyProfile(
                baseRate,
                rates.stream()
                        .filter(rate -> rate.neighbour.isEmpty() || rate.neighbour.equals(upstreamDomain))
                        .toList());
    }

    private static BigInteger multiply(long left, long right) {
        return BigInteger.valueOf(left).multiply(BigInteger.valueOf(right));
    }

    private static int parseTimeOfDay(String field, String text) {
        try {
            return text.equals("24:00") ? 0 : LocalTime.parse(text).toSecondOfDay();
        } catch (DateTimeException e) {
            throw new InvalidInputException(
                    "pricing.rates." + field, "must be a time of day as HH:MM: " + e.getMessage());
        }
    }
}
