package io.bwbroker.cli.booking.schedule;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.bwbroker.cli.booking.RouteOption;
import io.bwbroker.cli.support.text.Delays;
import io.bwbroker.cli.support.text.ValueParser;
import io.bwbroker.client.RouteOptions;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the columns that select a row's routes. A delay has its unit in the cell or in the heading. */
final class RouteOptionParser {
    private static final Set<String> EMPTY_VALUES = Set.of("none", "n/a", "-", "\u2013");
    private static final Splitter DOMAIN_SPLITTER =
            Splitter.on(CharMatcher.anyOf(",;").or(CharMatcher.whitespace())).omitEmptyStrings();

    private final CellReader cells;
    private final ValueParser<Long> delayParser;
    private final ValueParser<Long> differenceParser;

    RouteOptionParser(Header header, CellReader cells, @Nullable Character decimalSeparator) {
        this.cells = cells;
        this.delayParser = createDelayParser(header, cells, Column.MAX_DELAY, decimalSeparator);
        this.differenceParser = createDelayParser(header, cells, Column.MAX_DELAY_DIFFERENCE, decimalSeparator);
    }

    RouteOptions parseOptions(Row row) {
        List<String> domainIds = parseCell(row, Column.EXCLUDE_DOMAINS, DOMAIN_SPLITTER::splitToList);
        return new RouteOptions(
                parseCell(row, Column.OPTIMIZE, RouteOption::parseObjective),
                parseCell(row, Column.MAX_DELAY, delayParser),
                parseCell(row, Column.MAX_DELAY_DIFFERENCE, differenceParser),
                Objects.requireNonNullElse(domainIds, List.of()));
    }

    private <T> @Nullable T parseCell(Row row, Column column, ValueParser<T> parser) {
        return EMPTY_VALUES.contains(cells.getCell(row, column).toLowerCase(Locale.ROOT))
                ? null
                : cells.parseOptionalCell(row, column, parser);
    }

    private static ValueParser<Long> createDelayParser(
            Header header, CellReader cells, Column column, @Nullable Character decimalSeparator) {
        String unit = Delays.findUnit(header.getName(column));
        Character separator = cells.inferDecimalSeparator(column, decimalSeparator);
        return cell -> Delays.parseDelayUs(cell, unit, separator);
    }
}
