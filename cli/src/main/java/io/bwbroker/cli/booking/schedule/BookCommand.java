package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.booking.ReservationPrinter;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Connection;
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
import java.util.List;
import java.util.concurrent.Callable;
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
        Table table = Table.read(file, sheetName);
        if (table.rows().isEmpty()) {
            throw new CommandException(file + " has no rows below its header");
        }
        try (FederationClient federation = connection.openFederation()) {
            RowErrors errors = new RowErrors();
            List<ScheduleRow> rows = parseRows(table, errors);
            ExistingBookings existing = validateRows(rows, federation, errors);
            String name = scheduleName != null
                    ? scheduleName
                    : ScheduleIdentity.findName(getFileStem(), rows, existing, federation);
            return bookRows(ScheduleIdentity.addLabel(rows, name), name, federation, existing);
        }
    }

    private List<ScheduleRow> parseRows(Table table, RowErrors errors) {
        ScheduleParser parser = new ScheduleParser(table, timeOptions.createParser(), decimalSeparator, errors);
        List<ScheduleRow> rows = parser.parseRows();
        LabelColumns labelColumns = new LabelColumns(table, parser.listIgnoredColumns(), groupHeading);
        if (groupHeading != null && !labelColumns.getNames().contains(Labels.normalizeName(groupHeading))) {
            throw new CommandException("--group-by must name a label column, but is '%s'; %s has: %s"
                    .formatted(groupHeading, file, labelColumns.getNames()));
        }
        if (!labelColumns.getNames().isEmpty()) {
            printNote("Labels: " + String.join(", ", labelColumns.getNames()));
        }
        if (!labelColumns.getIgnoredHeadings().isEmpty()) {
            printNote(
                    "Ignored columns: %s (labels are at most %d columns with distinct ASCII names and values of up to %d bytes)"
                            .formatted(
                                    String.join(", ", labelColumns.getIgnoredHeadings()),
                                    LabelColumns.MAX_COUNT,
                                    LabelColumns.MAX_VALUE_BYTES));
        }
        return labelColumns.addLabels(table, rows);
    }

    private boolean needsPlan() {
        return sync || groupHeading != null;
    }

    private String getFileStem() {
        return file.getFileName().toString().replaceFirst("(?i)\\.(csv|tsv|txt|xlsx|xlsm)$", "");
    }

    /** Prints {@code errors} and its own, and throws if there is any. */
    private ExistingBookings validateRows(List<ScheduleRow> rows, FederationClient federation, RowErrors errors) {
        ExistingBookings existing;
        try {
            ScheduleValidator.validate(rows, federation, Instant.now(), errors);
            existing = needsPlan() ? ExistingBookings.fetchAll(federation) : ExistingBookings.fetch(rows, federation);
            ScheduleValidator.validatePastRows(rows, existing, Instant.now(), errors);
        } finally {
            errors.listMessages().forEach(this::printNote);
        }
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
        return existing;
    }

    private void printNote(String text) {
        command.commandLine().getErr().println(Formats.escapeControlCharacters(text));
    }

    private int bookRows(List<ScheduleRow> rows, String name, FederationClient federation, ExistingBookings existing) {
        PrintWriter output = command.commandLine().getOut();
        Path target = resultsFile != null
                ? resultsFile
                : file.resolveSibling(getFileStem() + (dryRun ? ".quotes.csv" : ".results.csv"));
        // The file is opened first, so that nothing is booked if it cannot be written.
        try {
            checkWritable(target);
            PlanExecutor executor = new PlanExecutor(federation, existing, rows);
            List<BookingResult> results = needsPlan()
                    ? runPlan(rows, name, federation, existing, executor)
                    : bookNewRows(rows, federation, existing);
            BookingReport report =
                    new BookingReport(results, federation.getDirectory().currency());
            report.printSummary(output);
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
        List<BookingResult> results =
                new ScheduleBooker(federation, existing, dryRun).bookRows(rows, progress::advance);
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
                name, groupHeading == null ? null : Labels.normalizeName(groupHeading), sync);
        BookingPlan plan = new BookingPlanner(federation, existing, options).createPlan(rows);
        PlanPreview preview = new PlanPreview(federation, existing, plan);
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
        return Stream.concat(plan.settledResults().stream(), (dryRun ? quotes : executor.applyPlan(plan)).stream())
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
        results.stream()
                .filter(result -> result.refusal() != null
                        && result.refusal().reason().equals("capacity")
                        && result.requestId().equals(result.row().requestId()))
                .limit(MAX_ALTERNATIVES_COUNT)
                .forEach(result -> {
                    String origin = federation.findOrigin(result.row().source());
                    Reservation current = existing.find(origin, result.requestId());
                    ReservationRequest request = result.row()
                            .createRequest()
                            .replaces(current != null && current.isBooked() ? current.requestId() : null)
                            .build();
                    String alternatives = ReservationPrinter.findAlternatives(
                            federation.getClient(origin), request, result.refusal());
                    if (alternatives != null) {
                        command.commandLine()
                                .getOut()
                                .println("  row " + result.row().number() + " would fit: " + alternatives);
                    }
                });
    }

    private void checkWritable(Path target) throws IOException {
        if (Files.exists(target) && Files.isSameFile(target, file)) {
            throw new CommandException("the results file " + target + " is the schedule itself; change --results");
        }
        Files.write(target, new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
}
