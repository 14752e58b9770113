package io.bwbroker.cli.booking.schedule;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.dhatim.fastexcel.reader.Cell;
import org.jspecify.annotations.Nullable;

/** Converts a workbook's cells to text that keeps their whole value and does not depend on a locale. */
final class WorkbookCells {
    /** Spreadsheets keep 15 digits, and store 2.97 as 2.9700000000000002. */
    private static final MathContext PRECISION = new MathContext(15);

    private static final int MAX_SCALE = 30;
    /** From this serial number on, a value with a time format also has a date. */
    private static final int MIN_DATE_SERIAL = 367;

    /** Matches colours, locales, padding and further sections, but not the elapsed time {@code [h]}. */
    private static final Pattern LAYOUT = Pattern.compile("(?i)\\[(?!(h+|m+|s+)])[^]]*]|[_*].|;.*");

    private static final Pattern LITERAL = Pattern.compile("\"([^\"]*)\"|\\\\(.)");
    private static final Pattern NUMBER_FORMAT =
            Pattern.compile("((?:\"[^\"]*\"|\\\\.|[^0#?\"\\\\])*+)[#,?]*+(0*)[0#?,.]*(?:E[+-]0+)?(.*)");

    private WorkbookCells() {}

    /** A formula without a stored result is returned as it is, so that it is not read as an empty cell. */
    static String formatCell(@Nullable Cell cell) {
        if (cell == null) {
            return "";
        }
        if (cell.getFormula() != null && cell.getValue() == null) {
            return "=" + cell.getFormula();
        }
        if (!(cell.getValue() instanceof BigDecimal number) || Math.abs(number.scale()) > MAX_SCALE) {
            return cell.getText();
        }
        String format = LAYOUT.matcher(Objects.requireNonNullElse(cell.getDataFormatString(), ""))
                .replaceAll("")
                .replaceAll("(?i)general|@", "#");
        String codes = LITERAL.matcher(format).replaceAll("").toLowerCase(Locale.ROOT);
        return codes.matches("[^0#]*[dmyhs].*") && number.signum() >= 0
                ? formatTime(cell, number, codes)
                : formatNumber(number, format);
    }

    private static String formatTime(Cell cell, BigDecimal serial, String codes) {
        if (serial.doubleValue() >= MIN_DATE_SERIAL) {
            LocalDateTime time = cell.asDate().plus(Duration.ofMillis(500)).truncatedTo(ChronoUnit.SECONDS);
            return time.toLocalTime().equals(LocalTime.MIDNIGHT) && !codes.contains("h")
                    ? time.toLocalDate().toString()
                    : DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time);
        }
        Duration time = Duration.ofSeconds(
                Math.round(serial.doubleValue() * Duration.ofDays(1).toSeconds()));
        // Without [h], a sum such as 23:00 + 2:00 is shown as 01:00.
        return String.format(
                Locale.ROOT,
                "%02d:%02d:%02d",
                codes.contains("[") ? time.toHours() : time.toHoursPart(),
                time.toMinutesPart(),
                time.toSecondsPart());
    }

    /** Keeps the leading zeros and the text of {@code format}, since they can be part of an ID or be a unit. */
    private static String formatNumber(BigDecimal number, String format) {
        BigDecimal rounded = number.round(PRECISION).stripTrailingZeros();
        String digits = rounded.toPlainString();
        Matcher parts = NUMBER_FORMAT.matcher(format);
        if (!parts.matches() || number.signum() < 0) {
            return digits;
        }
        int zeroCount = Math.max(
                0, parts.group(2).length() - rounded.toBigInteger().toString().length());
        return unquoteLiterals(parts.group(1)) + "0".repeat(zeroCount) + digits + unquoteLiterals(parts.group(3));
    }

    private static String unquoteLiterals(String format) {
        return LITERAL.matcher(format).replaceAll("$1$2");
    }
}
