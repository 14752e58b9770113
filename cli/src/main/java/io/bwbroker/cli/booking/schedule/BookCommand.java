package io.bwbroker.cli.booking.schedule;

import com.google.common.collect.Maps;
import io.bwbroker.cli.booking.ReservationPrinter;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.cli.support.Futures;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.cli.support.text.TimeOptions;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "book",
        description =
                "Books a schedule. Exits 0 if every row is booked as written, 1 if one is refused or released, otherwise 2.")
public final class BookCommand implements Callable<Integer> {

    private static final int MAX_ALTERNATIVES_COUNT = 5;

    @Parameters(
            paramLabel = "FILE",
            description =
                    "CSV or .xlsx with the columns request_id, source, destination, gbps, start, end and optionally backup.")
    private Path file = Path.of("");

    @Mixin
    private Connection connection = new Connection();

    @Mixin
    private TimeOptions timeOptions = new TimeOptions();

    @Option(
            names = "--decimal-separator",
            paramLabel = ".|,",
            description = "Decides how a number such as 1,485 is read, where the file does not show it.")
    private @Nullable Character decimalSeparator;

    @Option(names = "--sheet", paramLabel = "NAME", description = "The worksheet, if a workbook has several schedules.")
    private @Nullable String sheetName;

    @Option(
            names = "--column",
            paramLabel = "NAME=HEADING",
            description = "The heading of a column, such as source=Ground. May be repeated.")
    private Map<String, String> headingsByName = new LinkedHashMap<>();

    @Option(names = "--dry-run", description = "Quote each row that is not booked yet, and book nothing.")
    private boolean dryRun;

    @Option(names = "--sync", description = "Also change and release the feeds of edited and deleted rows.")
    private boolean sync;

    @Option(
            names = "--overwrite",
            description = "Let --sync also undo the changes, extensions and releases that were made elsewhere.")
    private boolean overwrite;

    @Mixin
    private SyncConsent consent = new SyncConsent();

    @Option(
            names = "--group-by",
            paramLabel = "COLUMN",
            description = "Book or change all rows with one value, or none.")
    private @Nullable String groupHeading;

    @Option(
            names = "--schedule",
            paramLabel = "NAME",
            description =
                    "The schedule that the file is a version of. Default: the one that was booked from a file of this name.")
    private @Nullable String scheduleName;

    @Option(
            names = "--results",
            paramLabel = "FILE",
            description = "Default: FILE.results.csv, or FILE.quotes.csv with --dry-run.")
    private @Nullable Path resultsFile;

    @Spec
    private CommandSpec command = CommandSpec.create();

    @Override
    public Integer call() {
        if (decimalSeparator != null && decimalSeparator != '.' && decimalSeparator != ',') {
            throw new CommandException("--decimal-separator must be '.' or ',', but is '" + decimalSeparator + "'");
        }
        if (overwrite && !sync) {
            throw new CommandException("--overwrite needs --sync");
        }
        Table table = Table.read(file, new Table.Options(sheetName, parseHeadings()));
        try (FederationClient federation = connection.openFederation()) {
            // The connections open while the rows are parsed.
            CompletableFuture<?> origins =
                    CompletableFuture.runAsync(federation::listOrigins, Thread::startVirtualThread);
            RowErrors errors = new RowErrors();
            List<ScheduleRow> rows = parseRows(table, federation, errors);
            Set<String> rowIds = rows.stream().map(ScheduleRow::requestId).collect(Collectors.toSet());
            BookedFeeds booked;
            try {
                Futures.awaitResult(origins);
                rows = ScheduleValidator.resolveSites(rows, federation.getDirectory());
                ScheduleValidator.validate(rows, federation, Instant.now(), errors);
                booked = BookedFeeds.fetch(rowIds, federation);
                ScheduleValidator.validatePastRows(rows, booked, federation, Instant.now(), errors);
            } finally {
                errors.listMessages().forEach(this::printNote);
            }
            checkErrors(errors, booked.results().failures());
            return bookRows(rows, rowIds, federation, booked);
        }
    }

    private Schedule fetchSchedule(Set<String> rowIds, FederationClient federation, BookedFeeds booked) {
        String name =
                scheduleName != null ? scheduleName : Schedule.findName(getFileStem(), rowIds, booked, federation);
        List<Feed> deletedFeeds = new ArrayList<>();
        if (sync) {
            deletedFeeds.addAll(booked.fetchDeletedFeeds(name, federation));
        }
        if (sync && booked.streamAll().anyMatch(feed -> !feed.labels().containsKey(Labels.SCHEDULE))) {
            deletedFeeds.addAll(EarlierResults.fetchDeletedFeeds(getResultsFile(".results.csv"), rowIds, federation));
        }
        return new Schedule(name, deletedFeeds);
    }

    private Map<Column, String> parseHeadings() {
        Map<String, Column> columnsByName = Maps.uniqueIndex(List.of(Column.values()), Column::getOptionName);
        Map<Column, String> headingsByColumn = new EnumMap<>(Column.class);
        headingsByName.forEach((name, heading) -> {
            Column column = columnsByName.get(name);
            if (column == null) {
                throw new CommandException("--column has the NAME '%s', which must be one of: %s"
                        .formatted(name, String.join(", ", columnsByName.keySet())));
            }
            headingsByColumn.put(column, heading);
        });
        return headingsByColumn;
    }

    private List<ScheduleRow> parseRows(Table table, FederationClient federation, RowErrors errors) {
        ScheduleParser parser = new ScheduleParser(
                table,
                timeOptions.createParser(),
                decimalSeparator,
                () -> federation.getDirectory().currency(),
                errors);
        List<ScheduleRow> rows = parser.parseRows();
        if (rows.isEmpty() && errors.listMessages().isEmpty()) {
            throw new CommandException(file + " has no rows below its header");
        }
        LabelColumns labelColumns = new LabelColumns(table, parser.listIgnoredColumns(), groupHeading);
        parser.listNoteRows()
                .forEach(row -> printNote("row %d is no feed, and is skipped: %s"
                        .formatted(row.number(), String.join(" ", row.cells()).strip())));
        if (!rows.isEmpty() && !labelColumns.getNames().isEmpty()) {
            printNote("Labels: " + String.join(", ", labelColumns.getNames()));
        }
        if (!labelColumns.getIgnoredHeadings().isEmpty()) {
            printNote(
                    "Ignored columns: %s (labels are at most %d columns with distinct ASCII names and values of up to %d bytes, in a file saved as UTF-8)"
                            .formatted(
                                    String.join(", ", labelColumns.getIgnoredHeadings()),
                                    LabelColumns.MAX_COUNT,
                                    LabelColumns.MAX_VALUE_BYTES));
        }
        if (groupHeading != null && !labelColumns.getNames().contains(Labels.normalizeName(groupHeading))) {
            throw new CommandException("--group-by must name a label column, but is '%s'; %s has: %s"
                    .formatted(groupHeading, file, labelColumns.getNames()));
        }
        return labelColumns.addLabels(table, rows);
    }

    private @Nullable String getGroupLabel() {
        return groupHeading == null ? null : Labels.normalizeName(groupHeading);
    }

    private Path getResultsFile(String defaultSuffix) {
        return resultsFile != null ? resultsFile : file.resolveSibling(getFileStem() + defaultSuffix);
    }

    private String getFileStem() {
        return file.getFileName().toString().replaceFirst("(?i)\\.(csv|tsv|txt|xlsx|xlsm)$", "");
    }

    private void checkErrors(RowErrors errors, Map<String, BrokerException> failures) {
        int errorCount = errors.listMessages().size();
        if (errorCount > 0) {
            throw new CommandException("%s has %s %s; nothing was booked"
                    .formatted(file, errorCount, errorCount == 1 ? "error" : "errors"));
        }
        if ((sync || groupHeading != null) && !failures.isEmpty()) {
            throw new CommandException(
                    "nothing was booked, because %s did not answer and may hold rows of this schedule; run the command again"
                            .formatted(String.join(", ", failures.keySet())));
        }
        failures.values().forEach(failure -> printNote("warning: " + failure.getMessage()));
    }

    private void printNote(String text) {
        command.commandLine().getErr().println(Formats.escapeControlCharacters(text));
    }

    private int bookRows(List<ScheduleRow> rows, Set<String> rowIds, FederationClient federation, BookedFeeds booked) {
        PrintWriter output = command.commandLine().getOut();
        Path target = getResultsFile(dryRun ? ".quotes.csv" : ".results.csv");
        // The file is opened first, so that nothing is booked if it cannot be written.
        try {
            checkWritable(target);
            var options = new ScheduleComparison.Options(getGroupLabel(), sync, overwrite, timeOptions.getZone());
            Schedule schedule = fetchSchedule(rowIds, federation, booked);
            BookingPlan plan = new ScheduleComparison(federation, booked, schedule, options).createPlan(rows);
            List<BookingResult> results = new ArrayList<>(plan.finalResults());
            List<BookingResult> quotes = reviewPlan(plan, schedule, new PlanPreview(federation, plan, options));
            ProgressBar progress = new ProgressBar(
                    command.commandLine().getErr(), (int) plan.streamSteps().count());
            BatchSender sender = new BatchSender(federation, sync, rowIds, progress::advance);
            results.addAll(dryRun ? quotes : sender.applyPlan(plan));
            progress.finish();
            results.sort(Comparator.<BookingResult>comparingLong(
                            result -> result.row().number())
                    .thenComparing(BookingResult::backup));
            BookingReport report =
                    new BookingReport(results, federation.getDirectory().currency());
            report.printSummary(output, sync, getGroupLabel());
            printAlternatives(results, federation, plan);
            boolean complete = !sync || dryRun || sender.printCost(output);
            try (Writer resultsOutput = Files.newBufferedWriter(target)) {
                report.writeResults(resultsOutput);
            }
            output.println((dryRun ? "Nothing was booked. Quotes: " : "Results: ") + target);
            return complete ? report.getExitCode() : CommandException.EXIT_CODE;
        } catch (IOException failure) {
            throw new CommandException(
                    "cannot write " + target + " (--results names another file): " + failure, failure);
        } finally {
            output.flush();
        }
    }

    /** Prints the plan of a sync, and throws unless it may be applied. Returns the quotes, if it needs any. */
    private List<BookingResult> reviewPlan(BookingPlan plan, Schedule schedule, PlanPreview preview) {
        PrintWriter output = command.commandLine().getOut();
        List<BookingResult> quotes = dryRun || (sync && consent.isInteractive()) ? preview.fetchQuotes() : List.of();
        if (!sync) {
            plan.notes().forEach(this::printNote);
            return quotes;
        }
        output.println(Formats.escapeControlCharacters("Schedule: " + schedule.name()));
        if (preview.printPlan(output) && !dryRun) {
            consent.requireConsent(plan, schedule, output);
        }
        return quotes;
    }

    private void printAlternatives(List<BookingResult> results, FederationClient federation, BookingPlan plan) {
        PrintWriter output = command.commandLine().getOut();
        ReservationPrinter printer =
                new ReservationPrinter(output, federation.getDirectory().currency(), timeOptions.getZone());
        results.stream()
                .filter(result ->
                        result.refusal() != null && result.refusal().reason().equals("capacity"))
                .limit(MAX_ALTERNATIVES_COUNT)
                .forEach(result -> {
                    ScheduleRow row = result.row();
                    String origin = federation.findOrigin(row.source());
                    boolean backup = result.backup();
                    String replacedId = plan.streamSteps()
                            .filter(step -> step.target().equals(row))
                            .flatMap(step -> Stream.ofNullable(step.feed()))
                            .flatMap(feed -> feed.reservations().stream())
                            .map(Reservation::requestId)
                            .findFirst()
                            .orElse(null);
                    ReservationRequest request = row.createRequest()
                            .replaces(replacedId)
                            .diverseFromPath(backup ? findPath(results, row.requestId()) : null)
                            .build();
                    String alternatives =
                            printer.findAlternatives(federation.getClient(origin), request, result.refusal());
                    if (alternatives != null) {
                        output.println("  row %d%s would fit: %s"
                                .formatted(row.number(), backup ? " (backup)" : "", alternatives));
                    }
                });
    }

    private static @Nullable List<String> findPath(List<BookingResult> results, String feedId) {
        return results.stream()
                .filter(result -> result.requestId().equals(feedId) && result.isSuccessful())
                .map(BookingResult::path)
                .findFirst()
                .orElse(null);
    }

    private void checkWritable(Path target) throws IOException {
        if (Files.exists(target) && Files.isSameFile(target, file)) {
            throw new CommandException("the results file " + target + " is the schedule itself; change --results");
        }
        Files.write(target, new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
}
