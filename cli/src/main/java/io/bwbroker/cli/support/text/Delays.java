package io.bwbroker.cli.support.text;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads and formats the delays of links and paths. */
public final class Delays {
    /** Matches the micro sign and the Greek letter. */
    private static final String UNIT = "[mu\u00B5\u03BC]?s(?:ecs?)?|(?:milli|micro)?seconds?";

    private static final Pattern VALUE = Pattern.compile("(?i)([\\d.,]+) *(" + UNIT + ")?");
    private static final Pattern TRAILING_UNIT = Pattern.compile("(?i)[ _(\\[](" + UNIT + ")[)\\]]?[ *?:]*$");

    private Delays() {}

    /** Reads text with a unit, such as {@code 40ms} or {@code 250 us}. */
    public static long parseDelayUs(String text) throws InvalidValueException {
        return parseDelayUs(text, "", '.');
    }

    /** A number without a unit has {@code defaultUnit}, unless that is empty. One such as {@code 2,000} needs {@code decimalSeparator}. */
    public static long parseDelayUs(String text, String defaultUnit, @Nullable Character decimalSeparator)
            throws InvalidValueException {
        Matcher value = VALUE.matcher(text);
        if (!value.matches()) {
            throw new InvalidValueException("is not a delay such as 40ms or 250us");
        }
        String unit = (value.group(2) == null ? defaultUnit : value.group(2)).toLowerCase(Locale.ROOT);
        if (unit.isEmpty()) {
            throw new InvalidValueException("has no unit; write it as %sms or %sus", text, text);
        }
        int decimalCount = unit.startsWith("s") ? 6 : unit.startsWith("ms") || unit.startsWith("milli") ? 3 : 0;
        return Quantities.parseScaled(Quantities.normalizeNumber(value.group(1), decimalSeparator), decimalCount);
    }

    /** Returns the unit at the end of {@code heading}, as in {@code max_delay_us} or {@code Max delay (ms)}, or the empty string. */
    public static String findUnit(String heading) {
        Matcher unit = TRAILING_UNIT.matcher(heading);
        return unit.find() ? unit.group(1) : "";
    }

    /** Returns exact text such as {@code 12.5 ms}, or null for null. */
    public static @Nullable String formatDelay(@Nullable Long delayUs) {
        return delayUs == null
                ? null
                : BigDecimal.valueOf(delayUs, 3).stripTrailingZeros().toPlainString() + " ms";
    }
}
