package io.bwbroker.node.json;

import io.bwbroker.core.api.InvalidInputException;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;

/**
 * Converts between Unix seconds and RFC 3339. The layout is fixed, so this avoids {@code DateTimeFormatter}, which is
 * slow in cold code and implements ISO 8601 instead: it rejects offsets above 18 hours and leap seconds.
 */
public final class Timestamps {
    /** In a layout, a zero stands for any digit. */
    private static final String DATE_TIME_LAYOUT = "0000-00-00T00:00:00";

    private static final String OFFSET_LAYOUT = "00:00";
    private static final String UTC_LAYOUT = DATE_TIME_LAYOUT + "Z";
    private static final long MIN_TIME_S = -62_167_219_200L;
    private static final long MAX_TIME_S = 253_402_300_799L;

    private Timestamps() {}

    /** Drops fractions of a second, and reads a leap second as the second before it. Errors name {@code field}. */
    public static long parseTime(String field, String text) {
        if (!matchesLayout(text, 0, DATE_TIME_LAYOUT)) {
            throw createSyntaxError(field);
        }
        int index = DATE_TIME_LAYOUT.length();
        if (matchesLayout(text, index, ".0")) {
            do {
                index++;
            } while (matchesLayout(text, index, "0"));
        }
        int offsetS = parseOffset(field, text, index);
        int second = parseDigits(text, 17, 2);
        try {
            LocalDateTime local = LocalDateTime.of(
                    parseDigits(text, 0, 4),
                    parseDigits(text, 5, 2),
                    parseDigits(text, 8, 2),
                    parseDigits(text, 11, 2),
                    parseDigits(text, 14, 2),
                    second == 60 ? 59 : second);
            long timeS = local.toEpochSecond(ZoneOffset.UTC) - offsetS;
            if (timeS < MIN_TIME_S || timeS > MAX_TIME_S) {
                throw new InvalidInputException(field, "must lie in the years 0000 to 9999 in UTC");
            }
            return timeS;
        } catch (DateTimeException e) {
            throw new InvalidInputException(field, "is not a valid time: " + e.getMessage());
        }
    }

    public static String formatTime(long timeS) {
        if (timeS < MIN_TIME_S || timeS > MAX_TIME_S) {
            return Instant.ofEpochSecond(timeS).toString();
        }
        LocalDateTime time = LocalDateTime.ofEpochSecond(timeS, 0, ZoneOffset.UTC);
        byte[] text = UTC_LAYOUT.getBytes(StandardCharsets.ISO_8859_1);
        writeDigits(text, 3, time.getYear());
        writeDigits(text, 6, time.getMonthValue());
        writeDigits(text, 9, time.getDayOfMonth());
        writeDigits(text, 12, time.getHour());
        writeDigits(text, 15, time.getMinute());
        writeDigits(text, 18, time.getSecond());
        return new String(text, StandardCharsets.ISO_8859_1);
    }

    private static int parseOffset(String field, String text, int index) {
        int length = text.length() - index;
        if (length == 0) {
            throw new InvalidInputException(field, "has no UTC offset; append Z or an offset such as +01:00");
        }
        if (length == 1 && matchesLayout(text, index, "Z")) {
            return 0;
        }
        char sign = text.charAt(index);
        if (length != 6 || (sign != '+' && sign != '-') || !matchesLayout(text, index + 1, OFFSET_LAYOUT)) {
            throw createSyntaxError(field);
        }
        int hours = parseDigits(text, index + 1, 2);
        int minutes = parseDigits(text, index + 4, 2);
        if (hours > 23 || minutes > 59) {
            throw new InvalidInputException(field, "has a UTC offset beyond 23:59");
        }
        return (sign == '+' ? 60 : -60) * (hours * 60 + minutes);
    }

    private static boolean matchesLayout(String text, int start, String layout) {
        if (text.length() < start + layout.length()) {
            return false;
        }
        for (int index = 0; index < layout.length(); index++) {
            char expected = layout.charAt(index);
            char actual = text.charAt(start + index);
            boolean matches = expected == '0'
                    ? actual >= '0' && actual <= '9'
                    : actual == expected || actual == Character.toLowerCase(expected);
            if (!matches) {
                return false;
            }
        }
        return true;
    }

    private static int parseDigits(String text, int start, int digitCount) {
        return Integer.parseInt(text, start, start + digitCount, 10);
    }

    /** Writes {@code value} right-aligned over zeros, with its last digit at {@code lastIndex}. */
    private static void writeDigits(byte[] text, int lastIndex, int value) {
        for (int index = lastIndex, rest = value; rest > 0; index--, rest /= 10) {
            text[index] = (byte) ('0' + rest % 10);
        }
    }

    private static InvalidInputException createSyntaxError(String field) {
        return new InvalidInputException(field, "must be an RFC 3339 time such as 2027-03-06T19:45:00Z");
    }
}
