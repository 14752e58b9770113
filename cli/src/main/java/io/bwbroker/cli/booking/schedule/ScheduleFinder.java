package io.bwbroker.cli.booking.schedule;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.cli.booking.RowLabel;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationFilter;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the schedule that a file continues, and the feeds whose rows were deleted. When in doubt, it finds none. */
final class ScheduleFinder {
    private static final int MAX_STEM_LENGTH = 48;
    private static final int HASH_LENGTH = 8;

    private final Set<String> rowIds;
    private final BookedFeeds booked;
    private final FederationClient federation;
    private final String fileHash;
    /** The worksheets of a workbook share its name and its results file, so neither shows which of them had a row. */
    private final boolean sheetSelected;

    private final String prefix;
    private final String legacyPrefix;
    /** Whether {@code legacyPrefix} has every letter and digit of the file name, so that no excerpt can share it. */
    private final boolean legacyPrefixComplete;

    private final Supplier<Set<String>> formerFeedKeys;

    /** {@code ownResults} are those in the file's default results file. Several files may share that of {@code --results}. */
    ScheduleFinder(
            String fileStem,
            @Nullable String sheetName,
            Set<String> rowIds,
            BookedFeeds booked,
            EarlierResults ownResults,
            FederationClient federation) {
        this.rowIds = rowIds;
        this.booked = booked;
        this.federation = federation;
        String exactStem = Normalizer.normalize(fileStem, Normalizer.Form.NFC)
                .toLowerCase(Locale.ROOT)
                .replace(' ', '_');
        String stem = Ascii.truncate(Labels.normalizeName(fileStem), MAX_STEM_LENGTH, "");
        this.fileHash =
                computeShortHash(sheetName == null ? exactStem : exactStem + "/" + sheetName.toLowerCase(Locale.ROOT));
        this.sheetSelected = sheetName != null;
        // The hash keeps two files apart whose names differ only in what stem has lost. Earlier releases had none.
        this.prefix = stem + (stem.equals(exactStem) ? "" : "+" + computeShortHash(exactStem)) + "@";
        this.legacyPrefix = stem + "@";
        this.legacyPrefixComplete = countAlphanumerics(stem) == countAlphanumerics(exactStem);
        this.formerFeedKeys = Suppliers.memoize(() -> ownResults.fetchDeletedFeeds().stream()
                .map(BookedFeeds::createKey)
                .collect(Collectors.toSet()));
    }

    /** {@code explicitName} is the value of {@code --schedule}. */
    Schedule fetchSchedule(
            @Nullable String explicitName,
            boolean sync,
            String trailer,
            EarlierResults earlierResults,
            DeletedRows deletedRows) {
        String newName = prefix + computeShortHash(String.join(" ", new TreeSet<>(rowIds)));
        Optional<String> knownName = Optional.ofNullable(explicitName).or(() -> findName(sync));
        String name = knownName.orElse(newName);
        boolean provisional = knownName.isEmpty()
                && !booked.listSilentOrigins().isEmpty()
                && (booked.streamAll().findAny().isPresent()
                        || !booked.transitRowIds().isEmpty()
                        || rowIds.stream().anyMatch(earlierResults::mayBeAtOmittedOrigin));
        List<Feed> deletedFeeds = new ArrayList<>();
        List<Feed> keptFeeds = new ArrayList<>();
        if (sync) {
            booked.fetchDeletedFeeds(name, federation)
                    .forEach(feed ->
                            (explicitName != null || wasInFile(feed, name) ? deletedFeeds : keptFeeds).add(feed));
        }
        if (sync && booked.streamAll().anyMatch(feed -> !feed.mergeLabels().containsKey(Labels.SCHEDULE))) {
            earlierResults.fetchDeletedFeeds().stream()
                    .filter(feed -> !feed.mergeLabels().containsKey(Labels.SCHEDULE))
                    .forEach(deletedFeeds::add);
        }
        return new Schedule(name, provisional, fileHash, trailer, deletedFeeds, keptFeeds, earlierResults, deletedRows);
    }

    /**
     * Returns the schedule that shares a row with the file, and either came from a file of the same name, or has no unfinished feed
     * that the file has never had, so that nothing can be released by mistake.
     */
    private Optional<String> findName(boolean sync) {
        List<String> names =
                listNames(rowIds.stream().flatMap(booked::streamPresentFeeds).map(Feed::mergeLabels));
        List<String> sameStemNames = (sync && names.isEmpty() ? fetchNamesOfRefusedRows() : names)
                .stream().filter(this::hasOwnPrefix).toList();
        if (sameStemNames.size() == 1) {
            return Optional.of(sameStemNames.getFirst());
        }
        List<String> candidates =
                Stream.concat(sameStemNames.stream(), names.stream()).distinct().toList();
        // Files in other directories, and other worksheets, have the same name, so it cannot decide among several
        // schedules.
        return candidates.stream()
                .filter(name -> booked.listSilentOrigins().isEmpty()
                        && booked.fetchDeletedFeeds(name, federation).stream()
                                .allMatch(feed -> candidates.size() == 1 && wasInFile(feed, name)))
                .findFirst();
    }

    /** Returns whether the file has had the row of {@code feed}, which is of the schedule {@code name}. */
    private boolean wasInFile(Feed feed, String name) {
        String addedBy = RowLabel.getLineage(feed.mergeLabels()).fileHash();
        if (sheetSelected) {
            return addedBy.equals(fileHash);
        }
        return (addedBy.isEmpty() ? hasOwnPrefix(name) : addedBy.equals(fileHash))
                || (name.startsWith(addedBy.isEmpty() ? legacyPrefix : prefix)
                        && formerFeedKeys.get().contains(BookedFeeds.createKey(feed)));
    }

    private boolean hasOwnPrefix(String name) {
        return name.startsWith(prefix) || (legacyPrefixComplete && name.startsWith(legacyPrefix));
    }

    private static long countAlphanumerics(String text) {
        return text.codePoints().filter(Character::isLetterOrDigit).count();
    }

    private List<String> fetchNamesOfRefusedRows() {
        var filter = new ReservationFilter("refused", null, null, null, null, null);
        return listNames(federation
                .callAllOrigins(origin -> origin.list(filter)
                        .filter(request -> rowIds.contains(request.requestId()))
                        .toList())
                .values()
                .stream()
                .flatMap(List::stream)
                .map(Reservation::labels));
    }

    private static List<String> listNames(Stream<Map<String, String>> labelMaps) {
        return labelMaps
                .map(labels -> labels.get(Labels.SCHEDULE))
                .filter(Objects::nonNull)
                .distinct()
                .sorted()
                .toList();
    }

    private static String computeShortHash(String text) {
        return Lookups.computeHash(text).substring(0, HASH_LENGTH);
    }
}
