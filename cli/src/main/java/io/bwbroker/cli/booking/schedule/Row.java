package io.bwbroker.cli.booking.schedule;

import com.google.common.collect.Lists;
import io.bwbroker.cli.support.text.Characters;
import java.util.List;

/** A row of a file. {@code number} is counted from 1, with title and empty rows. */
record Row(long number, List<Value> values) {
    /** How a workbook's cell differs on the screen from its stored text. */
    enum Display {
        PLAIN,
        /** All or part of the text is struck through. */
        STRUCK,
        /** A rule of conditional formatting that cannot be evaluated may strike the text through. */
        MAYBE_STRUCK,
        /** The format scales the number without naming a unit, or hides the hours of a time. */
        MISLEADING,
        /** A formula whose stored result is absent or a placeholder. */
        UNCALCULATED,
        /** The format shows a time of day, and hides the date or the whole days. */
        TIME_ONLY,
        DATE_ONLY
    }

    record Value(String text, Display display) {
        static final Value EMPTY = new Value("", Display.PLAIN);

        static Value create(String rawText) {
            return new Value(Characters.normalizeText(rawText), Display.PLAIN);
        }
    }

    List<String> cells() {
        return Lists.transform(values, Value::text);
    }

    /** Returns an empty value for an {@code index} that is negative or beyond the last cell. */
    Value getValue(int index) {
        return index >= 0 && index < values.size() ? values.get(index) : Value.EMPTY;
    }

    String getCell(int index) {
        return getValue(index).text();
    }

    boolean isEmpty() {
        return cells().stream().allMatch(String::isEmpty);
    }

    Row removeTrailingEmptyCells() {
        int count = values.size();
        while (count > 0 && getCell(count - 1).isEmpty()) {
            count--;
        }
        return new Row(number, values.subList(0, count));
    }
}
