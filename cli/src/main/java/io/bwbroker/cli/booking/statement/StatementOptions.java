package io.bwbroker.cli.booking.statement;

import io.bwbroker.cli.booking.LabelOptions;
import io.bwbroker.cli.support.text.PeriodOptions;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A picocli mixin with the options that select and group a statement. */
public final class StatementOptions {
    @Option(names = "--itemized", description = "Print one row for each charge and credit.")
    private boolean itemized;

    @Option(
            names = "--group-by",
            paramLabel = "NAME",
            description = "carrier (the default), date, or the name of a label.")
    private String grouping = Statement.CARRIER_GROUPING;

    @Option(names = "--by-service-date", description = "Date charges and credits by the start of their feed.")
    private boolean byServiceDate;

    @Mixin
    private LabelOptions labelOptions = new LabelOptions();

    @Mixin
    private PeriodOptions periodOptions = new PeriodOptions();

    public Statement.Options parseOptions() {
        return new Statement.Options(
                periodOptions.parsePeriod(), byServiceDate, grouping, periodOptions.getZone(), itemized);
    }

    /** Returns null without a label. */
    public @Nullable Predicate<Map<String, String>> parseLabelFilter() {
        return labelOptions.parseLabels().isEmpty() ? null : labelOptions::matchesLabels;
    }
}
