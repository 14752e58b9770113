package io.bwbroker.cli.support.text;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Prints rows in aligned columns. */
public final class TextTable {
    private final List<List<String>> rows = new ArrayList<>();
    private final int[] widths;

    public TextTable(String... headings) {
        widths = new int[headings.length];
        addRow((Object[]) headings);
    }

    /** Adds one cell for each heading. A null cell is empty. */
    public void addRow(@Nullable Object... cells) {
        List<String> row = Arrays.stream(cells)
                .map(cell -> Formats.escapeControlCharacters(Objects.toString(cell, "")))
                .toList();
        Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
        rows.add(row);
    }

    public void print(PrintWriter output, String indentation) {
        for (List<String> row : rows) {
            StringBuilder line = new StringBuilder(indentation);
            for (int column = 0; column < widths.length; column++) {
                line.append(row.get(column))
                        .repeat(' ', widths[column] - row.get(column).length() + 2);
            }
            output.println(line.toString().stripTrailing());
        }
    }
}
