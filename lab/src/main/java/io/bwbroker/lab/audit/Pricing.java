package io.bwbroker.lab.audit;

import com.google.common.base.Strings;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A domain's prices, as docs/reference/configuration.md defines them. */
record Pricing(
        long setupFeeMicros,
        long microsPerGbpsHour,
        List<Rate> rates,
        @Nullable String timeZone) {
    private static final BigInteger MBPS_SECONDS_PER_GBPS_HOUR = BigInteger.valueOf(3_600_000);

    record Rate(
            @Nullable String neighbour,
            @Nullable String from,
            @Nullable String to,
            long microsPerGbpsHour) {}

    /** A {@link Rate} with its times in minutes of the day. Equal times cover the whole day. */
    private record Period(int fromMinute, int toMinute, long microsPerGbpsHour) {
        boolean containsMinute(int minute) {
            return fromMinute < toMinute
                    ? fromMinute <= minute && minute < toMinute
                    : fromMinute <= minute || minute < toMinute;
        }
    }

    /** Returns the charge of a reservation that replaces none. {@code upstream} is empty at the origin. */
    BigInteger computeChargeMicros(String upstream, long mbps, long startS, long endS) {
        List<Period> periods = rates.stream()
                .filter(rate -> Strings.isNullOrEmpty(rate.neighbour()) || upstream.equals(rate.neighbour()))
                .map(rate -> new Period(parseMinute(rate.from()), parseMinute(rate.to()), rate.microsPerGbpsHour()))
                .toList();
        ZoneId zone = timeZone == null || timeZone.isEmpty() ? ZoneOffset.UTC : ZoneId.of(timeZone);
        BigInteger sum = BigInteger.ZERO;
        for (long timeS = startS, nextS; timeS < endS; timeS = nextS) {
            nextS = periods.isEmpty() ? endS : Math.min(endS, timeS / 60 * 60 + 60);
            int minute = LocalTime.ofInstant(Instant.ofEpochSecond(timeS), zone).toSecondOfDay() / 60;
            long rateMicros = periods.stream()
                    .filter(period -> period.containsMinute(minute))
                    .mapToLong(Period::microsPerGbpsHour)
                    .findFirst()
                    .orElse(microsPerGbpsHour);
            sum = sum.add(BigInteger.valueOf(rateMicros).multiply(BigInteger.valueOf(nextS - timeS)));
        }
        return sum.multiply(BigInteger.valueOf(mbps))
                .add(MBPS_SECONDS_PER_GBPS_HOUR.subtract(BigInteger.ONE))
                .divide(MBPS_SECONDS_PER_GBPS_HOUR)
                .add(BigInteger.valueOf(setupFeeMicros));
    }

    private static int parseMinute(@Nullable String time) {
        return time == null || time.isEmpty()
                ? 0
                : Integer.parseInt(time.substring(0, 2)) * 60 + Integer.parseInt(time.substring(3));
    }
}
