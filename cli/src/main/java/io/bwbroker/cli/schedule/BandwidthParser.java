package io.bwbroker.cli.schedule;

import io.bwbroker.cli.text.InvalidValueException;
import io.bwbroker.cli.text.Quantities;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@code gbps} column. In 1.485 and 1,485 the separator might group thousands, so such a value is accepted
 * only if its separator is known to be the file's decimal separator.
 */
final class BandwidthParser {
    private static final Pattern UNIT = Pattern.compile("(?i) *(gbps|gbit/s|gb/s)$");
    private static final Pattern MAYBE_GROUPED = Pattern.compile("\\+?[1-9]\\d{0,2}[.,]\\d{3}");

    private final Set<Character> decimalSeparators;

    /** Without {@code decimalSeparator}, the column's unambiguous {@code cells} decide, or else {@code delimiter}. */
    BandwidthParser(@Nullable Character decimalSeparator, Stream<String> cells, char delimiter) {
        Set<Character> observed = cells.map(BandwidthParser::removeUnit)
                .filter(number -> number.matches("\\d*[.,]\\d+")
                        && !MAYBE_GROUPED.matcher(number).matches())
                .map(BandwidthParser::getSeparator)
                .collect(Collectors.toSet());
        if (decimalSeparator != null) {
            decimalSeparators = Set.of(decimalSeparator);
        } else if (observed.isEmpty()) {
            decimalSeparators = delimiter == ';' ? Set.of('.', ',') : Set.of('.');
        } else {
            decimalSeparators = observed.size() == 1 ? observed : Set.of();
        }
    }

    long parseMbps(String cell) throws InvalidValueException {
        String number = removeUnit(cell);
        char separator = getSeparator(number);
        if (MAYBE_GROUPED.matcher(number).matches() && !decimalSeparators.contains(separator)) {
            throw new InvalidValueException(
                    "is ambiguous: '%c' can separate decimals or thousands; pass --decimal-separator '%c', or remove it"
                            .formatted(separator, separator));
        }
        return Quantities.parseGbpsAsMbps(number.replace(',', '.'));
    }

    private static String removeUnit(String cell) {
        return UNIT.matcher(cell).replaceFirst("");
    }

    private static char getSeparator(String number) {
        return number.contains(",") ? ',' : '.';
    }
}
