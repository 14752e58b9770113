package io.bwbroker.cli.support.text;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads bandwidths, amounts of money and durations. */
public final class Quantities {
    private static final Pattern CLOCK_DURATION = Pattern.compile("(\\d{1,4}):([0-5]\\d)(?::([0-5]\\d))?");
    /** Has at most two decimals, since three could be a group of thousands. */
    private static final String NUMBER = "(\\d{1,9}(?:[.,]\\d\\d?)?) *";

    private static final Pattern UNIT_DURATION = Pattern.compile(
            "(?:PT)?(?:" + NUMBER + "(?:h|hrs?|hours?) *)?(?:" + NUMBER + "(?:m|mins?|minutes?) *)?(?:" + NUMBER
                    + "(?:s|secs?|seconds?))?",
            Pattern.CASE_INSENSITIVE);

    public static final Pattern MAYBE_GROUPED = Pattern.compile("\\+?[1-9]\\d{0,2}[.,]\\d{3}");

    private static final Pattern MINUTES_WITHOUT_UNIT = Pattern.compile("^\\d+ ?h ?[0-5]\\d$");

    private static final Map<String, String> CURRENCY_SYMBOLS = Map.of("USD", "$", "EUR", "\u20AC", "GBP", "\u00A3");

    private Quantities() {}

    /** Returns the Mbps in a number of Gbps with a decimal point. */
    public static long parseGbpsAsMbps(String text) throws InvalidValueException {
        return requirePositive(parseScaled(text, 3));
    }

    public static long parseMbps(String text) throws InvalidValueException {
        return requirePositive(parseScaled(text, 0));
    }

    /** Returns the micros in a number of whole currency units with a decimal point. */
    public static long parseAmountAsMicros(String text) throws InvalidValueException {
        return parseScaled(text, 6);
    }

    /**
     * Reads a price as spreadsheets show it, such as {@code $1,250.00} or {@code 99,50 EUR}, in {@code currency} only. A number such as
     * {@code 2,000} needs {@code decimalSeparator}.
     */
    public static long parsePriceAsMicros(String text, String currency, @Nullable Character decimalSeparator)
            throws InvalidValueException {
        String number = removeCurrency(text, currency);
        if (!number.matches("[\\d.,]+")) {
            throw new InvalidValueException("is not an amount in %s, such as 250.00", currency);
        }
        return parseAmountAsMicros(normalizeNumber(number, decimalSeparator));
    }

    /** Returns {@code number}, which has digits and separators, with a decimal point and without groups of thousands. */
    static String normalizeNumber(String number, @Nullable Character decimalSeparator) throws InvalidValueException {
        Character separator = MAYBE_GROUPED.matcher(number).matches()
                ? decimalSeparator
                : findDecimalSeparator(number).orElse('.');
        if (separator == null) {
            throw new InvalidValueException(
                    "is ambiguous: it can have decimals or thousands; pass --decimal-separator, or write two decimals");
        }
        String grouping = separator == '.' ? "," : ".";
        boolean grouped = number.matches("\\d{1,3}([%s]\\d{3})+([%s]\\d+)?".formatted(grouping, separator));
        return (grouped ? number.replace(grouping, "") : number).replace(',', '.');
    }

    /** Returns the decimal separator that {@code number} proves: {@code 99,50} and {@code 1.250.000} a comma, and {@code 2,000} none. */
    public static Optional<Character> findDecimalSeparator(String number) {
        int index = Math.max(number.lastIndexOf('.'), number.lastIndexOf(','));
        if (index < 0
                || !number.matches("[\\d.,]*\\d")
                || MAYBE_GROUPED.matcher(number).matches()) {
            return Optional.empty();
        }
        char last = number.charAt(index);
        return Optional.of(number.indexOf(last) == index ? last : last == '.' ? ',' : '.');
    }

    /** Returns {@code text} without spaces, and without the code and the symbol of {@code currency}. */
    public static String removeCurrency(String text, String currency) {
        return text.toUpperCase(Locale.ROOT)
                .replace(currency, "")
                .replace(CURRENCY_SYMBOLS.getOrDefault(currency, ""), "")
                .replace(" ", "");
    }

    public static int parsePercent(String text) throws InvalidValueException {
        if (!text.matches("\\d{1,4}([.,]00?)? ?%?")) {
            throw new InvalidValueException("is not a whole percentage such as 50 or 50%%");
        }
        return Integer.parseInt(text.replaceFirst("\\D.*", ""));
    }

    /** Reads text such as {@code 3h}, {@code 1h30m}, {@code 90 min}, {@code 1.5 hours}, {@code 2:30} or {@code PT3H}. */
    public static Duration parseDuration(String text) throws InvalidValueException {
        Matcher clock = CLOCK_DURATION.matcher(text);
        Matcher match = clock.matches()
                ? clock
                : UNIT_DURATION.matcher(MINUTES_WITHOUT_UNIT.matcher(text).replaceFirst("$0m"));
        if (!match.matches() || text.chars().noneMatch(Character::isDigit)) {
            throw new InvalidValueException("is not a duration such as 3h, 90m, 1h30m or 2:30");
        }
        BigDecimal seconds = BigDecimal.ZERO;
        for (int group = 1; group <= 3; group++) {
            String number = Objects.requireNonNullElse(match.group(group), "0");
            seconds = seconds.multiply(BigDecimal.valueOf(60)).add(new BigDecimal(number.replace(',', '.')));
        }
        if (match == clock && clock.group(3) == null && Integer.parseInt(clock.group(1)) > 24) {
            throw new InvalidValueException("is ambiguous: it can be hours or minutes; write it as 90m or 90h");
        }
        if (seconds.stripTrailingZeros().scale() > 0) {
            throw new InvalidValueException("is not a whole number of seconds");
        }
        return Duration.ofSeconds(requirePositive(seconds.longValueExact()));
    }

    private static long requirePositive(long value) throws InvalidValueException {
        if (value == 0) {
            throw new InvalidValueException("must be greater than 0");
        }
        return value;
    }

    static long parseScaled(String text, int decimalCount) throws InvalidValueException {
        if (!text.matches("\\+?(\\d{1,20}\\.?\\d{0,20}|\\.\\d{1,20})([eE][+-]?\\d{1,2})?")) {
            throw new InvalidValueException("is not a positive number such as 6 or 2.5");
        }
        BigDecimal scaled = new BigDecimal(text).movePointRight(decimalCount).stripTrailingZeros();
        if (scaled.scale() > 0) {
            throw decimalCount == 0
                    ? new InvalidValueException("is not a whole number")
                    : new InvalidValueException("has more than %d decimals", decimalCount);
        }
        if (scaled.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
            throw new InvalidValueException("is too large");
        }
        return scaled.longValueExact();
    }
}
