package io.bwbroker.cli.booking.schedule;

import com.google.common.collect.Maps;
import io.bwbroker.cli.booking.ReservationPrinter;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.cli.support.Futures;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.cli.support.text.TimeOptions;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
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
    /** Follows the request ID of a feed to form that of its backup. */
    public static final String BACKUP_SUFFIX = ":backup";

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

    @Option(names = "--sync", description = "Also change and release bookings, so that they equal a revised file.")
    private boolean sync;

    @Option(
            names = {"--yes", "-y"},
            description = "Apply --sync without quotes and without asking.")
    private boolean confirmed;

    @Option(
            names = "--group-by",
            paramLabel = "COLUMN",
            description = "Book or change all rows with one value, or none.")
    private @Nullable String groupHeading;

    @Option(
            names = "--schedule",
            paramLabel = "NAME",
            description = "The schedule that the file is a version of. Default: found from its request IDs.")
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
        Table table = Table.read(file, new Table.Options(sheetName, parseHeadings()));
        try (FederationClient federation = connection.openFederation()) {
            // The connections open, and a plan's listing is read, while the rows are parsed.
            CompletableFuture<Optional<ExistingBookings>> listing = CompletableFuture.supplyAsync(
                    () -> {
                        federation.listOrigins();
                        return needsPlan() ? Optional.of(ExistingBookings.fetchAll(federation)) : Optional.empty();
                    },
                    Thread::startVirtualThread);
            RowErrors errors = new RowErrors();
            List<ScheduleRow> rows = parseRows(table, federation, errors);
            ExistingBookings existing;
            try {
                Optional<ExistingBookings> allBookings = Futures.awaitResult(listing);
                rows = ScheduleValidator.resolveSites(rows, federation.getDirectory());
                ScheduleValidator.validate(rows, federation, Instant.now(), errors);
                existing = allBookings.isPresent() ? allBookings.get() : ExistingBookings.fetch(rows, federation);
                ScheduleValidator.validatePastRows(rows, existing, Instant.now(), errors);
            } finally {
                errors.listMessages().forEach(this::printNote);
            }
            checkErrors(errors, existing);
            String name = scheduleName != null
                    ? scheduleName
                    : ScheduleIdentity.findName(getFileStem(), rows, existing, federation);
            return bookRows(ScheduleIdentity.addLabel(rows, name), name, federation, existing);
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
        if (!labelColumns.getNames().isEmpty()) {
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

    private boolean needsPlan() {
        return sync || groupHeading != null;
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

    private void checkErrors(RowErrors errors, ExistingBookings existing) {
        int errorCount = errors.listMessages().size();
        if (errorCount > 0) {
            throw new CommandException("%s has %s %s; nothing was booked"
                    .formatted(file, errorCount, errorCount == 1 ? "error" : "errors"));
        }
        if (needsPlan() && !existing.getFailures().isEmpty()) {
            throw new CommandException(
                    "nothing was booked, because %s did not answer and may hold rows of this schedule; run the command again"
                            .formatted(String.join(", ", existing.getFailures().keySet())));
        }
        existing.getFailures().values().forEach(failure -> printNote("warning: " + failure.getMessage()));
    }

    private void printNote(String text) {
        command.commandLine().getErr().println(Formats.escapeControlCharacters(text));
    }

    private int bookRows(List<ScheduleRow> rows, String name, FederationClient federation, ExistingBookings existing) {
        PrintWriter output = command.commandLine().getOut();
        Path target = getResultsFile(dryRun ? ".quotes.csv" : ".results.csv");
        // The file is opened first, so that nothing is booked if it cannot be written.
        try {
            checkWritable(target);
            PlanExecutor executor = new PlanExecutor(federation, existing, rows);
            List<BookingResult> results = needsPlan()
                    ? runPlan(rows, name, federation, existing, executor)
                    : bookNewRows(rows, federation, existing);
            BookingReport report =
                    new BookingReport(results, federation.getDirectory().currency());
            report.printSummary(output, sync, getGroupLabel());
            printAlternatives(results, federation, existing);
            boolean complete = !sync || dryRun || executor.printCost(output);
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

    private List<BookingResult> bookNewRows(
            List<ScheduleRow> rows, FederationClient federation, ExistingBookings existing) {
        ProgressBar progress = new ProgressBar(command.commandLine().getErr(), rows.size());
        List<BookingResult> results = new ScheduleBooker(federation, existing, dryRun, timeOptions.getZone())
                .bookRows(rows, progress::advance);
        progress.finish();
        return results;
    }

    private List<BookingResult> runPlan(
            List<ScheduleRow> rows,
            String name,
            FederationClient federation,
            ExistingBookings existing,
            PlanExecutor executor) {
        PrintWriter output = command.commandLine().getOut();
        BookingPlanner.Options options = new BookingPlanner.Options(
                name,
                getGroupLabel(),
                sync,
                sync
                                && existing.streamAll()
                                        .anyMatch(reservation ->
                                                !reservation.labels().containsKey(ScheduleIdentity.LABEL))
                        ? EarlierResults.readReservationIds(getResultsFile(".results.csv"), rows)
                        : Set.of(),
                timeOptions.getZone());
        BookingPlan plan = new BookingPlanner(federation, existing, options).createPlan(rows);
        PlanPreview preview = new PlanPreview(federation, existing, plan, timeOptions.getZone());
        boolean needsConfirmation = sync && !confirmed && !dryRun && !plan.isEmpty();
        List<BookingResult> quotes = dryRun || needsConfirmation ? preview.fetchQuotes() : List.of();
        if (sync) {
            output.println(Formats.escapeControlCharacters("Schedule: " + name));
            preview.print(output);
        } else {
            plan.notes().forEach(this::printNote);
        }
        if (needsConfirmation) {
            requireConfirmation(output);
        }
        return Stream.concat(plan.finalResults().stream(), (dryRun ? quotes : executor.applyPlan(plan)).stream())
                .sorted(Comparator.<BookingResult>comparingLong(
                                result -> result.row().number())
                        .thenComparing(BookingResult::requestId))
                .toList();
    }

    private static void requireConfirmation(PrintWriter output) {
        output.print("Apply this plan? [y/N] ");
        output.flush();
        String answer = IO.readln();
        if (answer == null || !answer.strip().matches("(?i)y|yes")) {
            throw new CommandException("nothing was changed; answer y, or pass --yes, to apply the plan");
        }
    }

    private void printAlternatives(
            List<BookingResult> results, FederationClient federation, ExistingBookings existing) {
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
                    Reservation current = existing.find(origin, result.requestId());
                    boolean backup = result.requestId().equals(row.getBackupRequestId());
                    ReservationRequest request = row.createRequest()
                            .replaces(current != null && current.isBooked() ? current.requestId() : null)
                            .diverseFromPath(backup && current == null ? findPath(results, row.requestId()) : null)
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
