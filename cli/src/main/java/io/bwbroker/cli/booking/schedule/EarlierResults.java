package io.bwbroker.cli.booking.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.cli.booking.RowFeeds;
import io.bwbroker.cli.support.CommandException;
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
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * The results file of the previous run, which is the only link from a schedule to bookings that lack its labels. It is read
 * when first needed, and counts as empty unless it shares a row with the file. Thread-safe.
 */
final class EarlierResults {
    private static final CSVFormat FORMAT = CSVFormat.DEFAULT
            .builder()
            .setHeader()
            .setAllowMissingColumnNames(true)
            .get();

    private final Path file;
    private final Set<String> rowIds;
    private final FederationClient federation;
    private final Supplier<Map<String, Map<String, String>>> resultsById = Suppliers.memoize(this::readResults);

    EarlierResults(Path file, Set<String> rowIds, FederationClient federation) {
        this.file = file;
        this.rowIds = rowIds;
        this.federation = federation;
    }

    /** Returns the IDs of the rows and backups of the previous run that the file no longer has. */
    Set<String> listDeletedIds() {
        return resultsById.get().keySet().stream()
                .filter(id -> !rowIds.contains(id) && !rowIds.contains(id.replace(RowFeeds.BACKUP_SUFFIX, "")))
                .collect(Collectors.toSet());
    }

    /** Returns the unfinished feeds that the previous run has confirmed, and that have no row any more. */
    List<Feed> fetchDeletedFeeds() {
        return listDeletedIds().stream()
                .gather(Gatherers.mapConcurrent(BookedFeeds.MAX_CONCURRENT_LOOKUPS, this::fetchConfirmedFeed))
                .flatMap(Optional::stream)
                .filter(feed -> Lookups.isUnfinished(feed) && !rowIds.contains(feed.feedId()))
                .distinct()
                .toList();
    }

    /** Returns whether the previous run has confirmed the row {@code rowId} at {@code origin}. */
    boolean isConfirmedAt(String rowId, String origin) {
        return getConfirmedReservationId(rowId).startsWith(origin + "/");
    }

    /** Returns whether the row or backup {@code id} was booked at the previous run, so that it can only have been released elsewhere. */
    boolean isConfirmed(String id) {
        return !getConfirmedReservationId(id).isEmpty();
    }

    /** Returns whether there was a previous run, and its file lacked the row {@code rowId}. */
    boolean lacksRow(String rowId) {
        return !resultsById.get().isEmpty() && !resultsById.get().containsKey(rowId);
    }

    private Optional<Feed> fetchConfirmedFeed(String id) {
        String[] parts = getConfirmedReservationId(id).split("/", -1);
        return parts.length == 3 ? Lookups.findFeed(federation.getClient(parts[0]), parts[2]) : Optional.empty();
    }

    private String getConfirmedReservationId(String id) {
        Map<String, String> result = resultsById.get().getOrDefault(id, Map.of());
        return "confirmed".equals(result.get("outcome")) ? result.getOrDefault("reservation_id", "") : "";
    }

    private Map<String, Map<String, String>> readResults() {
        if (!Files.isRegularFile(file)) {
            return Map.of();
        }
        try (CSVParser parser = CSVParser.parse(file, UTF_8, FORMAT)) {
            Map<String, Map<String, String>> results = parser.stream()
                    .map(CSVRecord::toMap)
                    .collect(Collectors.toMap(
                            result -> result.getOrDefault("request_id", ""), result -> result, (first, _) -> first));
            return rowIds.stream().anyMatch(results::containsKey) ? results : Map.of();
        } catch (IOException | UncheckedIOException failure) {
            throw new CommandException(
                    "cannot read the earlier results " + file + "; remove the file: " + failure.getMessage(), failure);
        }
    }
}
