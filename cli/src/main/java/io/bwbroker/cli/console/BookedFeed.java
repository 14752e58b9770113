package io.bwbroker.cli.console;

import io.bwbroker.cli.booking.Lineage;
import io.bwbroker.client.Reservation;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A reservation that has time left, with its extensions in order, and its backups. */
record BookedFeed(Reservation reservation, List<Reservation> extensions, List<BookedFeed> backups) {
    /** Returns the feeds among one origin's {@code reservations}. A backup whose primary is not among them counts as a feed. */
    static List<BookedFeed> listFeeds(List<Reservation> reservations, Lineage lineage) {
        Instant now = Instant.now();
        Map<String, BookedFeed> feedsByRootId = reservations.stream()
                .filter(part -> part.isBooked() && part.end().isAfter(now))
                .sorted(Comparator.comparing(Reservation::start))
                .collect(Collectors.groupingBy(
                        lineage::findRootId,
                        TreeMap::new,
                        Collectors.collectingAndThen(
                                Collectors.toList(),
                                parts -> new BookedFeed(
                                        parts.getFirst(), parts.subList(1, parts.size()), new ArrayList<>()))));
        List<BookedFeed> primaries = new ArrayList<>();
        feedsByRootId.forEach((rootId, feed) -> {
            String primaryRootId = findPrimaryRootId(rootId, lineage);
            BookedFeed primary = primaryRootId == null ? null : feedsByRootId.get(primaryRootId);
            (primary == null ? primaries : primary.backups()).add(feed);
        });
        return primaries;
    }

    /** Only the first reservation decides. It names an older one, so feeds cannot protect each other in a cycle. */
    private static @Nullable String findPrimaryRootId(String rootId, Lineage lineage) {
        Reservation primary =
                lineage.find(Objects.requireNonNull(lineage.find(rootId)).diverseFrom());
        return primary == null ? null : lineage.findRootId(primary);
    }
}
