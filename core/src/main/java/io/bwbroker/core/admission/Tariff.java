package io.bwbroker.core.admission;

import io.bwbroker.core.InvalidInputException;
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
import java.util.List;

/** Computes a domain's usage price from its base rate and its per-neighbour and time-of-day rates. */
public final class Tariff {
    private static final int SECONDS_PER_DAY = 86_400;
    /** Mbps-seconds in one Gbps-hour. */
    private static final BigInteger PRICE_DIVISOR = BigInteger.valueOf(3_600_000);

    /** Covers the whole day if {@code fromS} equals {@code toS}. */
    private record DailyRate(String neighbour, int fromS, int toS, long microsPerGbpsHour) {
        boolean coversSecond(int secondOfDay) {
            return fromS < toS ? secondOfDay >= fromS && secondOfDay < toS : secondOfDay >= fromS || secondOfDay < toS;
        }
    }

    private final long baseRate;
    private final List<DailyRate> rates;
    private final ZoneRules zone;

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

    /** Returns the price without the setup fee, rounded up once. {@code upstreamDomain} is empty at the origin. */
    public BigInteger computeUsageMicros(String upstreamDomain, long mbps, long startS, long endS) {
        BigInteger rateSeconds =
                rates.isEmpty() ? multiply(baseRate, endS - startS) : sumRateSeconds(upstreamDomain, startS, endS);
        return rateSeconds
                .multiply(BigInteger.valueOf(mbps))
                .add(PRICE_DIVISOR)
                .subtract(BigInteger.ONE)
                .divide(PRICE_DIVISOR);
    }

    /** Sums rate times seconds over the periods between rate boundaries and changes of the zone's offset. */
    private BigInteger sumRateSeconds(String upstreamDomain, long startS, long endS) {
        List<DailyRate> payerRates = rates.stream()
                .filter(rate -> rate.neighbour.isEmpty() || rate.neighbour.equals(upstreamDomain))
                .toList();
        BigInteger sum = BigInteger.ZERO;
        for (long timeS = startS; timeS < endS; ) {
            Instant time = Instant.ofEpochSecond(timeS);
            int secondOfDay = Math.floorMod(timeS + zone.getOffset(time).getTotalSeconds(), SECONDS_PER_DAY);
            ZoneOffsetTransition transition = zone.nextTransition(time);
            long periodS = (transition == null ? endS : Math.min(endS, transition.toEpochSecond())) - timeS;
            long periodRate = baseRate;
            for (DailyRate rate : payerRates) {
                boolean covered = rate.coversSecond(secondOfDay);
                int boundaryS = covered ? rate.toS : rate.fromS;
                periodS = Math.min(periodS, Math.floorMod(boundaryS - secondOfDay - 1, SECONDS_PER_DAY) + 1L);
                if (covered) {
                    periodRate = rate.microsPerGbpsHour;
                    break;
                }
            }
            sum = sum.add(multiply(periodRate, periodS));
            timeS += periodS;
        }
        return sum;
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
