package io.bwbroker.cli.booking.schedule;

import com.google.common.base.Suppliers;
import io.bwbroker.cli.booking.ReleaseHistory;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.Feed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A file that lists the feeds whose rows were deleted after a release elsewhere. An origin cannot record that, since a released feed
 * takes no revision. Without the file, such a row only stays released. Thread-safe.
 */
final class DeletedRows {
    private final Path file;
    private final Supplier<Set<String>> feedKeys = Suppliers.memoize(this::readFeedKeys);

    DeletedRows(Path file) {
        this.file = file;
    }

    boolean containsFeed(Feed feed) {
        return feedKeys.get().contains(BookedFeeds.createKey(feed));
    }

    /** Adds those of {@code feeds}, which have lost their rows, that belong to {@code schedule} and that no sync has released. */
    void addFeeds(Stream<Feed> feeds, Schedule schedule) throws IOException {
        List<String> keys = feeds.filter(feed -> feed.isReleased()
                        && !feed.changedBy().equals(ReleaseHistory.RELEASE_REVISION_ID)
                        && schedule.name().equals(feed.mergeLabels().get(Labels.SCHEDULE))
                        && !schedule.lacksTrailerOf(feed)
                        && !containsFeed(feed))
                .map(BookedFeeds::createKey)
                .toList();
        if (!keys.isEmpty()) {
            Files.write(file, keys, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        }
    }

    private Set<String> readFeedKeys() {
        try {
            return Files.isRegularFile(file) ? Set.copyOf(Files.readAllLines(file)) : Set.of();
        } catch (IOException failure) {
            throw new CommandException("cannot read " + file + "; remove the file: " + failure.getMessage(), failure);
        }
    }
}
