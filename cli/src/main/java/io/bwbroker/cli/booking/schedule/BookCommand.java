package io.bwbroker.cli.booking.schedule;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.cli.booking.ReservationPrinter;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.cli.support.Futures;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.cli.support.text.TimeOptions;
import io.bwbroker.client.Directory;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import io.bwbroker.client.RetryRules;
import io.bwbroker.core.model.names.Identifiers;
import java.io.IOException;
import java.io.PrintWriter;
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
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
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

    /** Bounds the comparisons of one run while another client keeps changing its feeds. */
    private static final int MAX_PLAN_COUNT = 3;

    private record ParsedRows(List<ScheduleRow> rows, LabelColumns labelColumns) {}

    /** {@code quotes} is empty unless the run has needed them. */
    private record ReviewedPlan(Schedule schedule, BookingPlan plan, List<BookingResult> quotes) {}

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

    private String trailer = "";

    @Override
    public Integer call() throws InterruptedException {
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
            ParsedRows parsed = parseRows(table, federation, errors);
            List<ScheduleRow> rows = parsed.rows();
            Set<String> rowIds = rows.stream().map(ScheduleRow::requestId).collect(ImmutableSet.toImmutableSet());
            BookedFeeds booked;
            PendingRequests pending;
            try {
                Futures.awaitResult(origins);
                rows = ScheduleValidator.resolveSites(rows, federation);
                ScheduleValidator.validate(rows, federation, Instant.now(), errors);
                omitSilentOrigins(rows, federation);
                pending = sync ? PendingRequests.awaitOutcomes(federation) : PendingRequests.NONE;
                booked = BookedFeeds.fetch(rowIds, federation);
                ScheduleValidator.validatePastRows(rows, booked, federation, Instant.now(), errors);
            } finally {
                errors.listMessages().forEach(this::printNote);
            }
            checkErrors(errors, booked);
            if (sync) {
                parsed.labelColumns()
                        .checkBookedLabels(
                                table,
                                booked.streamAll().filter(Lookups::isUnfinished).toList());
            }
            return bookRows(rows, rowIds, federation, booked, pending);
        }
    }

    /** If the origins of all {@code rows} are down, nothing can be booked, so they get the whole timeout. */
    private void omitSilentOrigins(List<ScheduleRow> rows, FederationClient federation) {
        federation.omitSilentOrigins();
        Set<String> sources = rows.stream().map(ScheduleRow::source).collect(Collectors.toSet());
        Set<String> sourceOrigins = federation.getDirectory().sites().stream()
                .filter(site -> sources.contains(site.id()))
                .map(Directory.Site::domain)
                .collect(Collectors.toSet());
        if (federation.listOmittedOrigins().containsAll(sourceOrigins)) {
            federation.addOrigins(sourceOrigins);
        }
        if (!federation.listOmittedOrigins().isEmpty()) {
            printNote("warning: %s did not answer, so the feeds that start there are skipped"
                    .formatted(String.join(", ", federation.listOmittedOrigins())));
        }
    }

    private Schedule fetchSchedule(Set<String> rowIds, FederationClient federation, BookedFeeds booked) {
        var ownResults = openOwnResults(rowIds, federation);
        var earlierResults = resultsFile == null ? ownResults : new EarlierResults(resultsFile, rowIds, federation);
        return new ScheduleFinder(getFileStem(), sheetName, rowIds, booked, ownResults, federation)
                .fetchSchedule(
                        scheduleName,
                        sync,
                        trailer,
                        earlierResults,
                        new DeletedRows(file.resolveSibling(getFileStem() + ".deleted.txt")));
    }

    private EarlierResults openOwnResults(Set<String> rowIds, FederationClient federation) {
        return new EarlierResults(file.resolveSibling(getFileStem() + ".results.csv"), rowIds, federation);
    }

    /** The worksheets of a workbook share their results file, so that shows no deletion with {@code --sheet}. */
    private void recordDeletedRows(Schedule schedule, Set<String> rowIds, FederationClient federation) {
        if (!sync || dryRun || sheetName != null) {
            return;
        }
        try {
            Set<String> deletedIds =
                    Sets.filter(openOwnResults(rowIds, federation).listDeletedIds(), Identifiers::isValidRequestId);
            schedule.deletedRows()
                    .addFeeds(BookedFeeds.fetch(deletedIds, federation).streamAll(), schedule);
        } catch (IOException | CommandException failure) {
            printNote("warning: a deleted row that was released elsewhere stays released if you add it again: "
                    + failure);
        }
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

    private ParsedRows parseRows(Table table, FederationClient federation, RowErrors errors) {
        ScheduleParser parser = new ScheduleParser(
                table,
                timeOptions.createParser(),
                decimalSeparator,
                () -> federation.getDirectory().currency(),
                errors);
        List<ScheduleRow> rows = parser.parseRows();
        trailer = parser.findTrailer();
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
        return new ParsedRows(labelColumns.addLabels(table, rows), labelColumns);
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

    private void checkErrors(RowErrors errors, BookedFeeds booked) {
        int errorCount = errors.listMessages().size();
        if (errorCount > 0) {
            throw new CommandException("%s has %s %s; nothing was booked"
                    .formatted(file, errorCount, errorCount == 1 ? "error" : "errors"));
        }
        if (sync || groupHeading != null) {
            BookedFeeds.requireAnswers(booked.results());
        }
        booked.results().failures().values().forEach(failure -> printNote("warning: " + failure.getMessage()));
    }

    private void printNote(String text) {
        command.commandLine().getErr().println(Formats.escapeControlCharacters(text));
    }

    private int bookRows(
            List<ScheduleRow> rows,
            Set<String> rowIds,
            FederationClient federation,
            BookedFeeds booked,
            PendingRequests pending) {
        PrintWriter output = command.commandLine().getOut();
        Path target = getResultsFile(dryRun ? ".quotes.csv" : ".results.csv");
        // The file is opened first, so that nothing is booked if it cannot be written.
        try {
            checkWritable(target);
            ReviewedPlan reviewed = createReviewedPlan(rows, rowIds, federation, booked);
            BatchSender sender = new BatchSender(federation, sync, rows);
            List<BookingResult> results = applyPlan(reviewed, sender);
            for (int planCount = 1; planCount < MAX_PLAN_COUNT && sender.isPlanOutdated(); planCount++) {
                output.println("Some feeds have changed during this run, so their rows are compared again.");
                reviewed = createReviewedPlan(rows, rowIds, federation, BookedFeeds.fetch(rowIds, federation));
                results = applyPlan(reviewed, sender);
            }
            recordDeletedRows(reviewed.schedule(), rowIds, federation);
            results.sort(Comparator.<BookingResult>comparingLong(
                            result -> result.row().number())
                    .thenComparing(BookingResult::backup));
            BookingReport report =
                    new BookingReport(results, federation.getDirectory().currency());
            report.printSummary(output, sync, getGroupLabel(), row -> federation.findOrigin(row.source()));
            printAlternatives(results, federation, reviewed.plan());
            boolean complete = !sync || dryRun || sender.printCost(output);
            complete &= !pending.printWarning(reviewed.schedule().name(), output);
            if (sync && !federation.listOmittedOrigins().isEmpty()) {
                complete = false;
                output.println("Deleted rows may still be booked at %s. Run the same command again."
                        .formatted(String.join(", ", federation.listOmittedOrigins())));
            }
            // This reads the earlier results, which it then replaces.
            StringBuilder resultsText = new StringBuilder();
            report.writeResults(resultsText, reviewed.schedule().earlierResults()::getReservationId);
            if (!dryRun && Files.isRegularFile(target)) {
                reviewed.schedule()
                        .earlierResults()
                        .storeDeletedInnerIds(sync && complete && report.getExitCode() == 0);
            }
            Files.writeString(target, resultsText);
            output.println((dryRun ? "Nothing was booked. Quotes: " : "Results: ") + target);
            return complete ? report.getExitCode() : CommandException.EXIT_CODE;
        } catch (IOException failure) {
            throw new CommandException(
                    "cannot write " + target + " (--results names another file): " + failure, failure);
        } finally {
            output.flush();
        }
    }

    private List<BookingResult> applyPlan(ReviewedPlan reviewed, BatchSender sender) {
        BookingPlan plan = reviewed.plan();
        List<BookingResult> results = new ArrayList<>(plan.finalResults());
        ProgressBar progress = new ProgressBar(
                command.commandLine().getErr(), (int) plan.streamSteps().count());
        results.addAll(dryRun ? reviewed.quotes() : sender.applyPlan(plan, progress::advance));
        progress.finish();
        consent.markApplied();
        return results;
    }

    /** Prints the plan of a sync, and throws unless it may be applied. A feed can change during a question, so it then compares again. */
    private ReviewedPlan createReviewedPlan(
            List<ScheduleRow> rows, Set<String> rowIds, FederationClient federation, BookedFeeds firstBooked) {
        PrintWriter output = command.commandLine().getOut();
        var options =
                new ScheduleComparison.Options(getGroupLabel(), sync, overwrite, timeOptions.getZone(), Instant.now());
        for (BookedFeeds booked = firstBooked; ; booked = BookedFeeds.fetch(rowIds, federation)) {
            if (sync) {
                booked.results().requireAll();
            }
            Schedule schedule = fetchSchedule(rowIds, federation, booked);
            if (sync && schedule.provisional()) {
                throw BookedFeeds.createSilenceError(booked.listSilentOrigins());
            }
            BookingPlan plan = new ScheduleComparison(federation, booked, schedule, options).createPlan(rows);
            if (consent.isApproved(plan, schedule)) {
                return new ReviewedPlan(schedule, plan, List.of());
            }
            PlanPreview preview = new PlanPreview(federation, plan, options);
            var reviewed = new ReviewedPlan(
                    schedule, plan, dryRun || (sync && consent.isInteractive()) ? preview.fetchQuotes() : List.of());
            if (!sync) {
                plan.notes().forEach(this::printNote);
                return reviewed;
            }
            output.println(
                    consent.hasAnswer()
                            ? "That plan was not applied, because its feeds have changed. The plan is now:"
                            : Formats.escapeControlCharacters("Schedule: " + schedule.name()));
            if (!preview.printPlan(output) || dryRun) {
                return reviewed;
            }
            consent.requireConsent(plan, schedule, output);
            if (!consent.isInteractive() || (!hasChangedFeed(plan, federation) && consent.isApproved(plan, schedule))) {
                return reviewed;
            }
        }
    }

    /** An origin that has failed during the question must not stop the steps at the others. Their preconditions still protect the revisions. */
    private static boolean hasChangedFeed(BookingPlan plan, FederationClient federation) {
        return CompletableFuture.supplyAsync(
                        () -> plan.batches().stream()
                                .flatMap(BookingPlan.Batch::streamFeeds)
                                .gather(Gatherers.mapConcurrent(
                                        BookedFeeds.MAX_CONCURRENT_LOOKUPS,
                                        feed -> BatchSender.hasChanged(feed, federation.getClient(feed.origin()))))
                                .toList()
                                .contains(true),
                        Thread::startVirtualThread)
                .exceptionally(_ -> false)
                .completeOnTimeout(false, RetryRules.RESPONSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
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
                            .filter(step -> step.row().requestId().equals(row.requestId()))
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
