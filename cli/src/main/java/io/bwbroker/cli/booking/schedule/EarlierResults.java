package io.bwbroker.cli.booking.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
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

    /** Returns the unfinished feeds without a schedule that {@code resultsFile} lists, and that have no row any more. */
    static List<Feed> fetchDeletedFeeds(Path resultsFile, Set<String> rowIds, FederationClient federation) {
        return readReservationIds(resultsFile, rowIds).stream()
                .map(id -> id.split("/", -1))
                .filter(parts -> parts.length == 3)
                .gather(Gatherers.mapConcurrent(
                        BookedFeeds.MAX_CONCURRENT_LOOKUPS,
                        parts -> Lookups.findFeed(federation.getClient(parts[0]), parts[2])))
                .flatMap(Optional::stream)
                .filter(feed -> Lookups.isUnfinished(feed)
                        && !feed.labels().containsKey(Labels.SCHEDULE)
                        && !rowIds.contains(feed.feedId()))
                .distinct()
                .toList();
    }

    /** Returns the confirmed reservation IDs of the deleted rows, or none unless {@code resultsFile} shares a row with the file. */
    private static Set<String> readReservationIds(Path resultsFile, Set<String> rowIds) {
        if (!Files.isRegularFile(resultsFile)) {
            return Set.of();
        }

        try (CSVParser parser = CSVParser.parse(resultsFile, UTF_8, FORMAT)) {
            List<Map<String, String>> results =
                    parser.stream().map(CSVRecord::toMap).toList();
            return results.stream().noneMatch(result -> rowIds.contains(result.get("request_id")))
                    ? Set.of()
                    : results.stream()
                            .filter(result -> "confirmed".equals(result.get("outcome")))
                            .filter(result -> !rowIds.contains(
                                    result.getOrDefault("request_id", "").replace(ScheduleRow.BACKUP_SUFFIX, "")))
                            .map(result -> result.getOrDefault("reservation_id", ""))
                            .collect(Collectors.toSet());
        } catch (IOException | UncheckedIOException failure) {
            throw new CommandException(
                    "cannot read the earlier results " + resultsFile + "; remove the file: " + failure.getMessage(),
                    failure);
        }
    }
}
