package io.bwbroker.cli.booking.schedule;

import com.google.errorprone.annotations.FormatMethod;
import io.bwbroker.cli.support.text.Formats;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Collects the errors of a schedule, and reports each cause once, with all its rows. */
final class RowErrors {
    private static final int MAX_PRINTED_RANGE_COUNT = 20;

    private record RowError(String firstMessage, NavigableSet<Long> rowNumbers) {}

    private final Map<String, RowError> errorsByCause = new LinkedHashMap<>();

    /** Errors with an equal {@code cause} must be added in row order. Only the first {@code message} is kept. */
    void add(long rowNumber, String cause, String message) {
        errorsByCause
                .computeIfAbsent(cause, _ -> new RowError(message, new TreeSet<>()))
                .rowNumbers()
                .add(rowNumber);
    }

    /** As {@link #add}, with {@code format} as the cause. */
    @FormatMethod
    void addFormatted(long rowNumber, String format, Object... arguments) {
        add(rowNumber, format, format.formatted(arguments));
    }

    /** Returns one printable line for each cause, in the order of their first rows. */
    List<String> listMessages() {
        return errorsByCause.values().stream()
                .sorted(Comparator.comparing(error -> error.rowNumbers().first()))
                .map(RowErrors::formatError)
                .toList();
    }

    private static String formatError(RowError error) {
        long firstRowNumber = error.rowNumbers().first();
        NavigableSet<Long> others = error.rowNumbers().tailSet(firstRowNumber, false);
        String message = "row " + firstRowNumber + ": " + Formats.escapeControlCharacters(error.firstMessage());
        return others.isEmpty()
                ? message
                : message + " (also " + (others.size() == 1 ? "row " : "rows ") + formatRanges(others) + ")";
    }

    private static String formatRanges(NavigableSet<Long> numbers) {
        List<String> ranges = new ArrayList<>();
        long rangeStart = 0;
        for (long number : numbers) {
            if (ranges.size() == MAX_PRINTED_RANGE_COUNT) {
                return String.join(", ", ranges) + " and "
                        + numbers.tailSet(number).size() + " more";
            }
            if (!numbers.contains(number - 1)) {
                rangeStart = number;
            }
            if (!numbers.contains(number + 1)) {
                ranges.add(rangeStart == number ? Long.toString(number) : rangeStart + "-" + number);
            }
        }
        return String.join(", ", ranges);
    }
}
