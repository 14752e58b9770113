package io.bwbroker.cli.support.text;

import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats quantities exactly and independently of the locale. */
public final class Formats {
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

    private static final CharMatcher PRINTABLE_ASCII = CharMatcher.inRange(' ', '~');

    private Formats() {}

    /** Returns whole currency units with two to six decimals, such as {@code 26.60}. */
    public static String formatAmount(long micros) {
        return formatAmount(BigInteger.valueOf(micros));
    }

    public static String formatAmount(BigInteger micros) {
        BigDecimal amount = new BigDecimal(micros, 6).stripTrailingZeros();
        return amount.setScale(Math.max(2, amount.scale())).toPlainString();
    }

    public static String formatMoney(long micros, String currency) {
        return formatMoney(BigInteger.valueOf(micros), currency);
    }

    public static String formatMoney(BigInteger micros, String currency) {
        return formatAmount(micros) + " " + escapeControlCharacters(currency);
    }

    /** Returns the sum of {@code amountsMicros}, in which null counts as 0. */
    public static String formatTotal(Stream<@Nullable Long> amountsMicros, String currency) {
        return formatMoney(
                amountsMicros
                        .map(micros -> BigInteger.valueOf(micros == null ? 0 : micros))
                        .reduce(BigInteger.ZERO, BigInteger::add),
                currency);
    }

    /** Returns text such as {@code 24h} or {@code 1h30m}. */
    public static String formatDuration(Duration duration) {
        return duration.toString().substring("PT".length()).toLowerCase(Locale.ROOT);
    }

    /** Returns RFC 3339 text with the offset of {@code zone}. */
    public static String formatTime(Instant time, ZoneId zone) {
        return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time.atZone(zone));
    }

    public static String formatGbps(long mbps) {
        return BigDecimal.valueOf(mbps, 3).stripTrailingZeros().toPlainString();
    }

    /** Makes text from a file or another domain safe to print on one line of a terminal. */
    public static String escapeControlCharacters(String text) {
        if (PRINTABLE_ASCII.matchesAllOf(text)) {
            return text;
        }
        return CONTROL_CHARACTER
                .matcher(text)
                .replaceAll(match -> "<U+%04X>".formatted(match.group().codePointAt(0)));
    }
}
