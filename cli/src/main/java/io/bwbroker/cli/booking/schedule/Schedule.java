package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.booking.RowLabel;
import io.bwbroker.client.Feed;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The schedule that a file is a version of. Its feeds carry {@code name} as a label, and a sync releases no others.
 *
 * @param provisional whether {@code name} is new although the file may continue a schedule, which an origin that is down would show
 * @param fileHash stands for the name of the file
 * @param trailer as in {@link RowLabel}
 * @param deletedFeeds its unfinished feeds whose rows were deleted from the file; only a sync fetches them
 * @param keptFeeds its unfinished feeds that another file has added, and that this one is not known to have had
 */
record Schedule(
        String name,
        boolean provisional,
        String fileHash,
        String trailer,
        List<Feed> deletedFeeds,
        List<Feed> keptFeeds,
        EarlierResults earlierResults,
        DeletedRows deletedRows) {
    /** Returns the deleted feeds that a cut at the end of the file would explain. */
    List<Feed> listFeedsAfterLastRow() {
        if (deletedFeeds.isEmpty()) {
            return List.of();
        }
        Set<String> innerIds = earlierResults.listDeletedInnerIds();
        Set<String> innerHashes = innerIds.stream()
                .map(id -> RowLabel.hashValue(RowLabel.ID_COLUMN, id))
                .collect(Collectors.toSet());
        boolean endsInTotal = List.of("t", "g").contains(trailer) && !earlierResults.hadLineAfterLastRow();
        return deletedFeeds.stream()
                .filter(feed ->
                        !(endsInTotal && RowLabel.getTrailer(feed.mergeLabels()).equals(trailer))
                                && !innerIds.contains(feed.feedId())
                                && RowLabel.parseLabel(feed.mergeLabels()).stream()
                                        .allMatch(label -> Collections.disjoint(innerHashes, label.hashes())))
                .toList();
    }

    /** Returns whether the file no longer ends as it did when the row of {@code feed} was applied, so that it may have been cut off. */
    boolean lacksTrailerOf(Feed feed) {
        String earlier = RowLabel.getTrailer(feed.mergeLabels());
        return !earlier.isEmpty() && !earlier.equals(trailer);
    }
}
