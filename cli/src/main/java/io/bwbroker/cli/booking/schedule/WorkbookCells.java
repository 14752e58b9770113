package io.bwbroker.cli.booking.schedule;

import com.google.common.collect.Iterables;
import io.bwbroker.cli.booking.schedule.Row.Display;
import io.bwbroker.cli.booking.schedule.Row.Value;
import io.bwbroker.cli.support.text.Characters;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

    private static final Pattern CURRENCY = Pattern.compile("\\[\\$([^]-]+)[^]]*]");
    private static final Pattern ESCAPED_CHARACTER = Pattern.compile("_x(\\p{XDigit}{4})_");
    private static final Pattern ISO_TIME =
            Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)?T?(?:(\\d\\d:[\\d:]+(?:\\.\\d{1,9})?)\\d*)?Z?");
    private static final LocalDate EPOCH = LocalDate.of(1899, 12, 30);
    private static final double SECONDS_PER_DAY = 86_400;

    /** {@code timeCodes} are the lower-case codes of {@code format}, or null unless it shows a date or time. */
    private record Style(String format, @Nullable String timeCodes, boolean struck) {}

    /** {@code inheritsFont} says that some of {@code text} has the font of its cell. */
    private record Text(String text, boolean struck, boolean inheritsFont) {}

    private final LocalDate epoch;
    private final boolean calculated;
    private final List<Style> styles;
    private final List<Text> sharedStrings;

    WorkbookCells(XmlElement workbook, XmlElement styleSheet, XmlElement strings) {
        epoch = workbook.getChild("workbookPr").getFlag("date1904", false) ? LocalDate.of(1904, 1, 1) : EPOCH;
        // Libraries that write workbooks store a placeholder such as 0 for each formula, and request a calculation.
        XmlElement calculation = workbook.getChild("calcPr");
        calculated = !calculation.getFlag("fullCalcOnLoad", false)
                && calculation.getFlag("calcCompleted", true)
                && (calculation.getFlag("calcOnSave", true)
                        || !calculation.getAttribute("calcMode").equals("manual"));
        Map<Integer, String> formats = new HashMap<>();
        styleSheet
                .getChild("numFmts")
                .children()
                .forEach(format -> formats.put(format.getNumber("numFmtId"), format.getAttribute("formatCode")));
        List<XmlElement> fonts = styleSheet.getChild("fonts").children();
        styles = styleSheet.getChild("cellXfs").children().stream()
                .map(style -> createStyle(
                        formats.computeIfAbsent(style.getNumber("numFmtId"), WorkbookCells::getBuiltInFormat),
                        !fonts.isEmpty() && isStruck(fonts.get(style.getNumber("fontId")))))
                .toList();
        sharedStrings =
                strings.streamChildren("si").map(WorkbookCells::joinRuns).toList();
    }

    Value readValue(XmlElement cell) {
        String type = cell.getAttribute("t");
        String stored = cell.getChild("v").text().strip();
        if (cell.hasChild("f") && (!calculated || !cell.hasChild("v") || (stored.isEmpty() && !type.equals("str")))) {
            return new Value("=" + cell.getChild("f").text(), Display.UNCALCULATED);
        }
        Style style = styles.isEmpty() ? new Style("", null, false) : styles.get(cell.getNumber("s"));
        if (cell.hasChild("is") || (type.equals("s") && !stored.isEmpty())) {
            Text text =
                    cell.hasChild("is") ? joinRuns(cell.getChild("is")) : sharedStrings.get(Integer.parseInt(stored));
            return new Value(
                    text.text(),
                    text.struck() || (text.inheritsFont() && style.struck()) ? Display.STRUCK : Display.PLAIN);
        }
        if (stored.isEmpty()) {
            return Value.EMPTY;
        }
        Value value = switch (type) {
            case "", "n" -> readNumber(stored, style);
            case "d" ->
                readIsoTime(stored, Objects.requireNonNullElse(style.timeCodes(), stored.contains(":") ? "dh" : "d"));
            case "b" -> Value.create(stored.equals("1") || stored.equals("true") ? "true" : "false");
            default -> Value.create(stored);
        };
        return style.struck() ? new Value(value.text(), Display.STRUCK) : value;
    }

    private static Text joinRuns(XmlElement string) {
        StringBuilder text = new StringBuilder();
        boolean struck = false;
        boolean inheritsFont = false;
        for (XmlElement run :
                Iterables.concat(List.of(string), string.streamChildren("r").toList())) {
            String part = run.getChild("t").text();
            text.append(part);
            struck |= !part.isBlank() && isStruck(run.getChild("rPr"));
            inheritsFont |= !part.isBlank() && !run.hasChild("rPr");
        }
        String unescaped = ESCAPED_CHARACTER
                .matcher(text)
                .replaceAll(code -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(code.group(1), 16))));
        return new Text(Characters.normalizeText(unescaped), struck, inheritsFont);
    }

    private static boolean isStruck(XmlElement font) {
        return font.hasChild("strike") && font.getChild("strike").getFlag("val", true);
    }

    /** A workbook omits these formats, which depend on the locale. Only the fields that they show matter here. */
    private static String getBuiltInFormat(int id) {
        return switch (id) {
            case 9, 10 -> "0%";
            case 18, 19, 20, 21, 32, 33, 45, 47, 75, 76, 78, 80 -> "h";
            case 22, 77 -> "dh";
            case 46, 79 -> "[h]";
            default -> (id >= 14 && id <= 36) || (id >= 50 && id <= 58) || (id >= 71 && id <= 81) ? "d" : "";
        };
    }

    private static Style createStyle(String formatCode, boolean struck) {
        String format = LAYOUT.matcher(CURRENCY.matcher(formatCode).replaceAll("\"$1\""))
                .replaceAll("")
                .replaceAll("(?i)general|@", "#");
        String codes = LITERAL.matcher(format).replaceAll("").toLowerCase(Locale.ROOT);
        return new Style(format, codes.matches("[^0#]*[dmyhs].*") ? codes : null, struck);
    }

    private Value readNumber(String stored, Style style) {
        BigDecimal number = new BigDecimal(stored);
        if (Math.abs(number.scale()) > MAX_SCALE) {
            return Value.create(stored);
        }
        return style.timeCodes() != null && number.signum() >= 0
                ? formatTime(number.doubleValue(), epoch, style.timeCodes())
                : Value.create(formatNumber(number, style.format()));
    }

    /** The strict dialect stores times as ISO 8601 text, and a time of day without a date or with one in 1899. */
    private static Value readIsoTime(String stored, String codes) {
        Matcher parts = ISO_TIME.matcher(stored);
        if (!parts.matches()) {
            return Value.create(stored);
        }
        long days = parts.group(1) == null || stored.startsWith("1899")
                ? 0
                : ChronoUnit.DAYS.between(EPOCH, LocalDate.parse(parts.group(1)));
        double seconds =
                parts.group(2) == null ? 0 : LocalTime.parse(parts.group(2)).toNanoOfDay() / 1e9;
        return formatTime(days + seconds / SECONDS_PER_DAY, EPOCH, codes);
    }

    /** {@code serial} counts the days since {@code epoch}. */
    private static Value formatTime(double serial, LocalDate epoch, String codes) {
        Duration time = Duration.ofSeconds(Math.round(serial * SECONDS_PER_DAY));

        if (serial < MIN_DATE_SERIAL) {
            return new Value(
                    String.format(
                            Locale.ROOT, "%02d:%02d:%02d", time.toHours(), time.toMinutesPart(), time.toSecondsPart()),
                    time.toDays() > 0 && !codes.contains("[") ? Display.TIME_ONLY : Display.PLAIN);
        }
        Display display =
                !codes.contains("h") ? Display.DATE_ONLY : codes.contains("d") ? Display.PLAIN : Display.TIME_ONLY;
        LocalDateTime dateTime = epoch.atStartOfDay().plus(time);
        boolean dateOnly =
                display == Display.DATE_ONLY && dateTime.toLocalTime().equals(LocalTime.MIDNIGHT);
        return new Value(
                dateTime.format(dateOnly ? DateTimeFormatter.ISO_LOCAL_DATE : DateTimeFormatter.ISO_LOCAL_DATE_TIME),
                display);
    }

    /** Keeps the leading zeros and the text of {@code format}, since they can be part of an ID or be a unit. */
    private static String formatNumber(BigDecimal number, String format) {
        boolean percent = LITERAL.matcher(format).replaceAll("").contains("%");
        BigDecimal rounded =
                number.movePointRight(percent ? 2 : 0).round(PRECISION).stripTrailingZeros();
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
