package io.bwbroker.cli.booking.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.cli.booking.RowFeeds;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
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

    /** {@code rowIds} are in the order of the file. */
    EarlierResults(Path file, Set<String> rowIds, FederationClient federation) {
        this.file = file;
        this.rowIds = rowIds;
        this.federation = federation;
    }

    /** Returns the IDs of the rows and backups of the previous run that the file no longer has. */
    Set<String> listDeletedIds() {
        return resultsById.get().keySet().stream().filter(id -> !isInFile(id)).collect(Collectors.toSet());
    }

    /** Returns the deleted rows that preceded a row which the file still had. After a reordering, any row may have been the last. */
    Set<String> listDeletedInnerIds() {
        List<String> earlierIds = List.copyOf(resultsById.get().keySet());
        List<String> keptIds = earlierIds.stream().filter(rowIds::contains).toList();
        boolean sameOrder = keptIds.equals(
                rowIds.stream().filter(resultsById.get()::containsKey).toList());
        Set<String> innerIds = new HashSet<>(readUnreleasedIds());
        if (sameOrder && !keptIds.isEmpty()) {
            innerIds.addAll(earlierIds.subList(0, earlierIds.indexOf(keptIds.getLast())));
        }
        innerIds.removeIf(this::isInFile);
        return innerIds;
    }

    /** Keeps {@link #listDeletedInnerIds} for the next run, since the new results lack those rows. {@code released} means that a sync has released them. */
    void storeDeletedInnerIds(boolean released) throws IOException {
        Set<String> ids = released ? Set.of() : listDeletedInnerIds();
        if (ids.isEmpty()) {
            Files.deleteIfExists(getUnreleasedFile());
        } else {
            Files.write(getUnreleasedFile(), new TreeSet<>(ids));
        }
    }

    private boolean isInFile(String id) {
        return rowIds.contains(id) || rowIds.contains(id.replace(RowFeeds.BACKUP_SUFFIX, ""));
    }

    private Path getUnreleasedFile() {
        return Path.of(file + ".unreleased");
    }

    private List<String> readUnreleasedIds() {
        try {
            return Files.isRegularFile(getUnreleasedFile()) ? Files.readAllLines(getUnreleasedFile()) : List.of();
        } catch (IOException failure) {
            throw new CommandException(
                    "cannot read " + getUnreleasedFile() + "; remove the file: " + failure.getMessage(), failure);
        }
    }

    /** Returns whether a line without a feed, such as the total of a section, followed the last row that the file still has and preceded a deleted one. */
    boolean hadLineAfterLastRow() {
        Map<Boolean, List<Long>> numbersByKept = resultsById.get().entrySet().stream()
                .collect(Collectors.partitioningBy(
                        entry -> rowIds.contains(entry.getKey()),
                        Collectors.flatMapping(
                                entry -> Stream.ofNullable(
                                        Longs.tryParse(entry.getValue().getOrDefault("row", ""))),
                                Collectors.toList())));
        long lastKeptNumber = numbersByKept.getOrDefault(true, List.of()).stream()
                .mapToLong(number -> number)
                .max()
                .orElse(0);
        return numbersByKept.getOrDefault(false, List.of()).stream()
                        .filter(number -> number > lastKeptNumber)
                        .mapToLong(number -> number)
                        .min()
                        .orElse(0)
                > lastKeptNumber + 1;
    }

    /** Returns whether an earlier run has found the row {@code rowId} at an origin that is now omitted, or has sent it there without an answer. */
    boolean mayBeAtOmittedOrigin(String rowId) {
        Set<String> omitted = federation.listOmittedOrigins();
        if (omitted.isEmpty()) {
            return false;
        }
        Map<String, String> result = resultsById.get().getOrDefault(rowId, Map.of());
        return omitted.contains(getReservationId(rowId).split("/", -1)[0])
                || ("unknown".equals(result.get("outcome"))
                        && federation.getDirectory().sites().stream()
                                .anyMatch(site ->
                                        site.id().equals(result.get("source")) && omitted.contains(site.domain())));
    }

    /** Returns the reservation that the previous run has reported for the row or backup {@code id}, or the empty string. */
    String getReservationId(String id) {
        return resultsById.get().getOrDefault(id, Map.of()).getOrDefault("reservation_id", "");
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
        return parts.length == 3 && !federation.listOmittedOrigins().contains(parts[0])
                ? Lookups.findFeed(federation.getClient(parts[0]), parts[2])
                : Optional.empty();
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
                            result -> result.getOrDefault("request_id", ""),
                            result -> result,
                            (first, _) -> first,
                            LinkedHashMap::new));
            return rowIds.stream().anyMatch(results::containsKey) ? results : Map.of();
        } catch (IOException | UncheckedIOException failure) {
            throw new CommandException(
                    "cannot read the earlier results " + file + "; remove the file: " + failure.getMessage(), failure);
        }
    }
}
