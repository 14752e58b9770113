package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.support.text.Characters;
import java.util.List;
import java.util.stream.Stream;

/** A row of a file. {@code number} is counted from 1, with title and empty rows. */
record Row(long number, List<String> cells) {
    static Row create(long number, Stream<String> rawCells) {
        return new Row(number, rawCells.map(Characters::normalizeText).toList());
    }

    /** Returns the empty string for an {@code index} that is negative or beyond the last cell. */
    String getCell(int index) {
        return index >= 0 && index < cells.size() ? cells.get(index) : "";
    }

    boolean isEmpty() {
        return cells.stream().allMatch(String::isEmpty);
    }
}
