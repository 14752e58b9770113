package io.bwbroker.cli.booking.schedule;

import com.google.common.base.Preconditions;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A worksheet's cell, such as B7. */
record CellPosition(int columnIndex, long rowNumber) {
    private static final Pattern REFERENCE = Pattern.compile("([A-Z]{1,3})(\\d{1,7})");

    static CellPosition parseReference(String reference) {
        Matcher parts = REFERENCE.matcher(reference);
        Preconditions.checkArgument(parts.matches(), "the cell reference %s is not within A1:XFD1048576", reference);
        return new CellPosition(
                parts.group(1).chars().reduce(0, (sum, letter) -> sum * 26 + letter - 'A' + 1) - 1,
                Long.parseLong(parts.group(2)));
    }

    /** Returns the first and the last cell of a range such as A2:G9, A:G or 2:9, or the single cell of A2. */
    static List<CellPosition> parseCorners(String range) {
        String cells = range.replace("$", "")
                .replaceFirst("^([A-Z]+):([A-Z]+)$", "$1\\1:$2\\1048576")
                .replaceFirst("^(\\d+):(\\d+)$", "A$1:XFD$2");
        return Stream.of(cells.split(":")).map(CellPosition::parseReference).toList();
    }
}
