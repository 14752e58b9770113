package io.bwbroker.cli.booking.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bwbroker.cli.support.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Reads the results file of the previous run, which is the only link from a schedule to bookings that lack its label. */
final class EarlierResults {
    private static final CSVFormat FORMAT = CSVFormat.DEFAULT
            .builder()
            .setHeader()
            .setAllowMissingColumnNames(true)
            .get();

    private EarlierResults() {}

    /** Returns the confirmed reservation IDs in {@code resultsFile}, or none unless it shares a request ID with {@code rows}. */
    static Set<String> readReservationIds(Path resultsFile, List<ScheduleRow> rows) {
        if (!Files.isRegularFile(resultsFile)) {
            return Set.of();
        }
        Set<String> rowIds = rows.stream().map(ScheduleRow::requestId).collect(Collectors.toSet());
        try (CSVParser parser = CSVParser.parse(resultsFile, UTF_8, FORMAT)) {
            List<Map<String, String>> results =
                    parser.stream().map(CSVRecord::toMap).toList();
            return results.stream().noneMatch(result -> rowIds.contains(result.get("request_id")))
                    ? Set.of()
                    : results.stream()
                            .filter(result -> "confirmed".equals(result.get("outcome")))
                            .map(result -> result.getOrDefault("reservation_id", ""))
                            .collect(Collectors.toSet());
        } catch (IOException | UncheckedIOException failure) {
            throw new CommandException(
                    "cannot read the earlier results " + resultsFile + "; remove the file: " + failure.getMessage(),
                    failure);
        }
    }
}
