package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.TimeOptions;
import io.bwbroker.client.FederationClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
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
            return bookRows(rows, federation, existing);
        }
    }

    private List<ScheduleRow> parseRows(Table table, RowErrors errors) {
        ScheduleParser parser = new ScheduleParser(table, timeOptions.createParser(), decimalSeparator, errors);
        List<ScheduleRow> rows = parser.parseRows();
        List<String> ignoredColumns = parser.listIgnoredColumns();
        if (!ignoredColumns.isEmpty()) {
            printNote("Ignored columns: " + String.join(", ", ignoredColumns));
        }
        return rows;
    }

    /** Prints {@code errors} and its own, and throws if there is any. */
    private ExistingBookings validateRows(List<ScheduleRow> rows, FederationClient federation, RowErrors errors) {
        ExistingBookings existing;
        try {
            ScheduleValidator.validate(rows, federation, Instant.now(), errors);
            existing = ExistingBookings.fetch(rows, federation);
            ScheduleValidator.validatePastRows(rows, existing, Instant.now(), errors);
        } finally {
            errors.listMessages().forEach(this::printNote);
        }
        int errorCount = errors.listMessages().size();
        if (errorCount > 0) {
            throw new CommandException("%s has %s %s; nothing was booked"
                    .formatted(file, errorCount, errorCount == 1 ? "error" : "errors"));
        }
        existing.getFailures().values().forEach(failure -> printNote("warning: " + failure.getMessage()));
        return existing;
    }

    private void printNote(String text) {
        command.commandLine().getErr().println(Formats.escapeControlCharacters(text));
    }

    private int bookRows(List<ScheduleRow> rows, FederationClient federation, ExistingBookings existing) {
        PrintWriter output = command.commandLine().getOut();
        Path target = resultsFile != null
                ? resultsFile
                : file.resolveSibling(file.getFileName().toString().replaceFirst("(?i)\\.(csv|tsv|txt|xlsx|xlsm)$", "")
                        + (dryRun ? ".quotes.csv" : ".results.csv"));
        // The file is opened first, so that nothing is booked if it cannot be written.
        try (Writer resultsOutput = openResultsFile(target)) {
            ProgressBar progress = new ProgressBar(command.commandLine().getErr(), rows.size());
            List<BookingResult> results =
                    new ScheduleBooker(federation, existing, dryRun).bookRows(rows, progress::advance);
            progress.finish();
            BookingReport report =
                    new BookingReport(results, federation.getDirectory().currency());
            report.printSummary(output);
            report.writeResults(resultsOutput);
            resultsOutput.flush();
            output.println((dryRun ? "Nothing was booked. Quotes: " : "Results: ") + target);
            return report.getExitCode();
        } catch (IOException failure) {
            throw new CommandException(
                    "cannot write " + target + " (--results names another file): " + failure, failure);
        } finally {
            output.flush();
        }
    }

    private Writer openResultsFile(Path target) throws IOException {
        if (Files.exists(target) && Files.isSameFile(target, file)) {
            throw new CommandException("the results file " + target + " is the schedule itself; change --results");
        }
        return Files.newBufferedWriter(target);
    }
}
