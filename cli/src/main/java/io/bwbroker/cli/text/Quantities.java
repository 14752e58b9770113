package io.bwbroker.cli.text;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;

/** Reads bandwidths, amounts of money and durations. */
public final class Quantities {
    private Quantities() {}

    /** Returns the Mbps in a number of Gbps with a decimal point. */
    public static long parseGbpsAsMbps(String text) throws InvalidValueException {
        long mbps = parseScaled(text, 3);
        if (mbps == 0) {
            throw new InvalidValueException("must be greater than 0");
        }
        return mbps;
    }

    /** Returns the micros in a number of whole currency units with a decimal point. */
    public static long parseAmountAsMicros(String text) throws InvalidValueException {
        return parseScaled(text, 6);
    }

    /** Reads text such as {@code 3h}, {@code 90m} or {@code 1h30m}. */
    public static Duration parseDuration(String text) throws InvalidValueException {
        if (text.isEmpty() || !text.matches("(\\d{1,6}h)?(\\d{1,8}m)?(\\d{1,9}s)?")) {
            throw new InvalidValueException("is not a duration such as 3h, 90m, 1h30m or 45s");
        }
        return Duration.parse("PT" + text.toUpperCase(Locale.ROOT));
    }

    private static long parseScaled(String text, int decimalCount) throws InvalidValueException {
        if (!text.matches("\\+?(\\d{1,20}\\.?\\d{0,20}|\\.\\d{1,20})([eE][+-]?\\d{1,2})?")) {
            throw new InvalidValueException("is not a positive number such as 6 or 2.5");
        }
        BigDecimal scaled = new BigDecimal(text).movePointRight(decimalCount).stripTrailingZeros();
        if (scaled.scale() > 0) {
            throw new InvalidValueException("has more than " + decimalCount + " decimals");
        }
        if (scaled.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
            throw new InvalidValueException("is too large");
        }
        return scaled.longValueExact();
    }
}
