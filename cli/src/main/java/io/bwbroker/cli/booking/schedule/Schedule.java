package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.booking.RowLabel;
import io.bwbroker.client.Feed;
import java.util.List;

/**
 * The schedule that a file is a version of. Its feeds carry {@code name} as a label, and a sync releases no others.
 *
 * @param fileHash stands for the name of the file
 * @param trailer as in {@link RowLabel}
 * @param deletedFeeds its unfinished feeds whose rows were deleted from the file; only a sync fetches them
 * @param keptFeeds its unfinished feeds that another file has added, and that this one is not known to have had
 */
record Schedule(
        String name,
        String fileHash,
        String trailer,
        List<Feed> deletedFeeds,
        List<Feed> keptFeeds,
        EarlierResults earlierResults,
        DeletedRows deletedRows) {
    /** Returns whether the file no longer ends as it did when the row of {@code feed} was applied, so that it may have been cut off. */
    boolean lacksTrailerOf(Feed feed) {
        String earlier = RowLabel.getTrailer(feed.mergeLabels());
        return !earlier.isEmpty() && !earlier.equals(trailer);
    }
}
