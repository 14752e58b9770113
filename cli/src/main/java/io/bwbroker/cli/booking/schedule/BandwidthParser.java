package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.support.text.InvalidValueException;
import io.bwbroker.cli.support.text.Quantities;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the bandwidth column. In 1.485 and 1,485 the separator might group thousands, so such a value is accepted only
 * if the file's decimal separator is known.
 */
final class BandwidthParser {
    private static final String UNIT_REGEX = "([gm])(?:bps|bits?/s|b/s|bit)";
    private static final Pattern UNIT = Pattern.compile(" *" + UNIT_REGEX + "$", Pattern.CASE_INSENSITIVE);
    private static final Pattern COLUMN_UNIT = Pattern.compile(UNIT_REGEX, Pattern.CASE_INSENSITIVE);
    private static final Pattern BYTE_UNIT = Pattern.compile("[GM]B(ps|/s)");
    private static final Pattern SPACE_GROUPED = Pattern.compile("[1-9]\\d{0,2} \\d{3}");

    private final String columnName;
    private final Set<Character> decimalSeparators;
    private final boolean separatorProven;

    /** Without {@code decimalSeparator}, the column's unambiguous {@code cells} decide, or else {@code delimiter}. */
    BandwidthParser(String columnName, @Nullable Character decimalSeparator, Stream<String> cells, char delimiter) {
        this.columnName = columnName;
        Set<Character> observed = cells.map(BandwidthParser::removeUnit)
                .flatMap(number -> Quantities.findDecimalSeparator(number).stream())
                .collect(Collectors.toSet());
        if (decimalSeparator != null) {
            decimalSeparators = Set.of(decimalSeparator);
        } else if (observed.isEmpty()) {
            decimalSeparators = delimiter == ';' ? Set.of('.', ',') : Set.of('.');
        } else {
            decimalSeparators = observed.size() == 1 ? observed : Set.of();
        }
        separatorProven = decimalSeparator != null || observed.size() == 1;
    }

    /** The unit of {@code cell} overrides that in the column's name. */
    long parseMbps(String cell) throws InvalidValueException {
        String number = removeUnit(cell);
        char separator = getSeparator(number);
        boolean maybeGrouped = Quantities.MAYBE_GROUPED.matcher(number).matches();
        if (isInGbps(cell)) {
            if (maybeGrouped && !decimalSeparators.contains(separator)) {
                throw new InvalidValueException(
                        "is ambiguous: '%c' can separate decimals or thousands; pass --decimal-separator '%c', or remove it",
                        separator, separator);
            }
            return Quantities.parseGbpsAsMbps(number.replace(',', '.'));
        }
        if (maybeGrouped && decimalSeparators.size() == 1 && !decimalSeparators.contains(separator)) {
            return Quantities.parseMbps(number.replaceFirst("[.,]", ""));
        }
        if (maybeGrouped && !separatorProven) {
            throw new InvalidValueException(
                    "is ambiguous: '%c' can separate decimals or thousands; for thousands, pass --decimal-separator '%c'",
                    separator, separator == '.' ? ',' : '.');
        }
        return Quantities.parseMbps(
                SPACE_GROUPED.matcher(number).matches() ? number.replace(" ", "") : number.replace(',', '.'));
    }

    private boolean isInGbps(String cell) throws InvalidValueException {
        Matcher unit = UNIT.matcher(cell);
        if (!unit.find()) {
            unit = COLUMN_UNIT.matcher(columnName);
            if (!unit.find()) {
                throw new InvalidValueException("has no unit; add Gbps or Mbps to the value or to the column's name");
            }
        }
        if (BYTE_UNIT.matcher(unit.group()).find()) {
            throw new InvalidValueException(
                    "has the unit %s, which means bytes; write Gbps or Mbps",
                    unit.group().strip());
        }
        return unit.group(1).equalsIgnoreCase("g");
    }

    private static String removeUnit(String cell) {
        return UNIT.matcher(cell).replaceFirst("");
    }

    private static char getSeparator(String number) {
        return number.contains(",") ? ',' : '.';
    }
}
