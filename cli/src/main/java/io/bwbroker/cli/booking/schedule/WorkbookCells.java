package io.bwbroker.cli.booking.schedule;

import com.google.common.collect.Iterables;
import io.bwbroker.cli.booking.schedule.Row.Display;
import io.bwbroker.cli.booking.schedule.Row.Value;
import io.bwbroker.cli.support.text.Characters;
import io.bwbroker.cli.support.text.Zones;
import java.math.BigDecimal;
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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts a workbook's cells to text that keeps their whole value and does not depend on a locale. */
final class WorkbookCells {
    private static final int MAX_SCALE = 30;
    /** From this serial number on, a value with a time format also has a date. */
    private static final int MIN_DATE_SERIAL = 367;

    /** Matches the text after a time format's codes if it changes the meaning, as in {@code hh:mm" UTC"}. */
    private static final Pattern ZONE_SUFFIX =
            Pattern.compile("\\(?([A-Z]{2,5}|Z|(UTC|GMT)?[+-]\\d[\\d:]*|[A-Za-z]+/[\\w/]+)\\)?");

    /** These suffixes name no zone. Any other may, so an unknown one is an error. */
    private static final Pattern ZONELESS_SUFFIX =
            Pattern.compile("\\(?(HRS?|HOURS|UHR|MINS?|LT|LOCAL|KO|FT|START|END|LIVE|TB[ACD])\\)?");

    /** Matches a zone in words. UK, UTC, GMT and Zulu are resolved; the others are errors. */
    private static final Pattern ZONE_NAME = Pattern.compile(
            "(?i)\\b(?:UK|UTC|GMT|Eastern|Central|Mountain|Pacific|Zulu)\\b(?:/\\w+)?|\\b(?!(?:local|start|end|air|kick|off|KO|match|venue|full|half)\\b)[a-z]+ time\\b");

    private static final Pattern ESCAPED_CHARACTER = Pattern.compile("_x(\\p{XDigit}{4})_");
    private static final Pattern ISO_TIME =
            Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)?T?(?:(\\d\\d:[\\d:]+(?:\\.\\d{1,9})?)\\d*)?Z?");
    private static final LocalDate EPOCH = LocalDate.of(1899, 12, 30);
    private static final double SECONDS_PER_DAY = 86_400;

    private record Style(CellFormat format, boolean struck) {}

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
                .map(style -> new Style(
                        CellFormat.parseFormat(
                                formats.computeIfAbsent(style.getNumber("numFmtId"), WorkbookCells::getBuiltInFormat)),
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
        Style style = styles.isEmpty() ? new Style(CellFormat.parseFormat(""), false) : styles.get(cell.getNumber("s"));
        if (cell.hasChild("is") || (type.equals("s") && !stored.isEmpty())) {
            Text text =
                    cell.hasChild("is") ? joinRuns(cell.getChild("is")) : sharedStrings.get(Integer.parseInt(stored));
            return new Value(
                    Characters.normalizeText(style.format().formatText(text.text())),
                    text.struck() || (text.inheritsFont() && style.struck()) ? Display.STRUCK : Display.PLAIN);
        }
        if (stored.isEmpty()) {
            return Value.EMPTY;
        }
        Value value = switch (type) {
            case "", "n" -> readNumber(stored, style);
            case "d" -> readIsoTime(stored, style.format().sections().getFirst());
            case "b" -> Value.create(stored.equals("1") || stored.equals("true") ? "true" : "false");
            case "str" -> Value.create(style.format().formatText(stored));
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

    static boolean isStruck(XmlElement font) {
        return font.hasChild("strike") && font.getChild("strike").getFlag("val", true);
    }

    /** A workbook omits these formats, which depend on the locale. Only the fields that they show matter here. */
    private static String getBuiltInFormat(int id) {
        return switch (id) {
            case 9, 10 -> "0%";
            case 18, 19, 20, 21, 32, 33, 75, 76 -> "h";
            case 45, 47, 78, 80 -> "ms";
            case 22, 77 -> "ydh";
            case 46, 79 -> "[h]";
            default -> (id >= 14 && id <= 36) || (id >= 50 && id <= 58) || (id >= 71 && id <= 81) ? "d" : "";
        };
    }

    private Value readNumber(String stored, Style style) {
        BigDecimal number = new BigDecimal(stored);
        if (Math.abs(number.scale()) > MAX_SCALE) {
            return Value.create(stored);
        }
        CellFormat.Section section = style.format().selectSection(number);
        if (!section.isTime()) {
            return section.formatNumber(number);
        }
        return number.signum() < 0
                ? Value.create(stored)
                : appendZone(formatTime(number.doubleValue(), epoch, section.codes()), section);
    }

    /** Several zones make the text unreadable as a time, and so an error. */
    private static Value appendZone(Value time, CellFormat.Section section) {
        if (!section.codes().contains("h")) {
            return time;
        }
        List<String> literals = section.literals();
        String zones = IntStream.range(0, literals.size())
                .mapToObj(index -> findZone(literals.get(index).strip(), index == literals.size() - 1))
                .filter(Objects::nonNull)
                .collect(Collectors.joining(" "));
        return zones.isEmpty() ? time : new Value(time.text() + " " + zones, time.display());
    }

    /** Returns the part of a format's {@code literal} that names a zone or may, or null. */
    private static @Nullable String findZone(String literal, boolean last) {
        if ((last || literal.matches("[+-]\\d\\d"))
                && ZONE_SUFFIX.matcher(literal).matches()) {
            return ZONELESS_SUFFIX.matcher(literal).matches() ? null : literal;
        }
        String zone = Zones.findZoneInHeading(literal);
        if (zone != null) {
            return zone;
        }
        Matcher name = ZONE_NAME.matcher(literal);
        if (name.find()) {
            return name.group();
        }
        // Up to two letters in lower case are more likely a word, such as the French "et" or the Polish "z".
        return Zones.findAbbreviationInHeading(
                literal.length() > 2 ? literal.replaceAll("\\bz\\b", "").toUpperCase(Locale.ROOT) : literal);
    }

    /** The strict dialect stores times as ISO 8601 text, and a time of day without a date or with one in 1899. */
    private static Value readIsoTime(String stored, CellFormat.Section section) {
        String codes = section.isTime() ? section.codes() : stored.contains(":") ? "ydh" : "d";
        Matcher parts = ISO_TIME.matcher(stored);
        if (!parts.matches()) {
            return Value.create(stored);
        }
        long days = parts.group(1) == null || stored.startsWith("1899")
                ? 0
                : ChronoUnit.DAYS.between(EPOCH, LocalDate.parse(parts.group(1)));
        double seconds =
                parts.group(2) == null ? 0 : LocalTime.parse(parts.group(2)).toNanoOfDay() / 1e9;
        return appendZone(formatTime(days + seconds / SECONDS_PER_DAY, EPOCH, codes), section);
    }

    /** {@code serial} counts the days since {@code epoch}. */
    private static Value formatTime(double serial, LocalDate epoch, String codes) {
        Duration time = Duration.ofSeconds(Math.round(serial * SECONDS_PER_DAY));

        if (serial < MIN_DATE_SERIAL) {
            boolean showsDays = codes.matches(".*\\[.*|d+h.*");
            boolean hidesHours = time.toHours() > 0 && codes.matches("[ms.0]+");
            return new Value(
                    String.format(
                            Locale.ROOT, "%02d:%02d:%02d", time.toHours(), time.toMinutesPart(), time.toSecondsPart()),
                    hidesHours
                            ? Display.MISLEADING
                            : time.toDays() > 0 && !showsDays ? Display.TIME_ONLY : Display.PLAIN);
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
}
