package io.bwbroker.cli.schedule;

import io.bwbroker.cli.text.Formats;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Collects the errors of a schedule, so that all are reported at once. Thread-safe. */
final class RowErrors {
    private record RowError(long rowNumber, String message) {}

    private final List<RowError> errors = new ArrayList<>();

    synchronized void add(long rowNumber, String message) {
        errors.add(new RowError(rowNumber, message));
    }

    /** Returns one printable line for each error, in row order. */
    synchronized List<String> listMessages() {
        return errors.stream()
                .sorted(Comparator.comparingLong(RowError::rowNumber))
                .map(error -> "row " + error.rowNumber() + ": " + Formats.escapeControlCharacters(error.message()))
                .toList();
    }
}
