package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * The schedule that a file is a version of. Its feeds carry {@code name} as a label, and a sync releases no others.
 *
 * @param deletedFeeds its unfinished feeds that have no row in the file; only a sync fetches them
 */
record Schedule(String name, List<Feed> deletedFeeds) {

    private static final int MAX_STEM_LENGTH = 48;
    private static final int HASH_LENGTH = 8;

    /**
     * Returns the schedule that shares a row with the file, and either came from a file with the same {@code fileStem}, or
     * has no other unfinished feed, so that nothing can be released by mistake. If there is none, returns a new name.
     */
    static String findName(String fileStem, Set<String> rowIds, BookedFeeds booked, FederationClient federation) {
        String stem = Labels.normalizeName(fileStem);
        String prefix = stem.substring(0, Math.min(stem.length(), MAX_STEM_LENGTH)) + "@";
        List<String> names = booked.streamAll()
                .map(feed -> feed.labels().get(Labels.SCHEDULE))
                .filter(Objects::nonNull)
                .distinct()
                .sorted()
                .toList();
        List<String> sameStemNames =
                names.stream().filter(name -> name.startsWith(prefix)).toList();
        if (sameStemNames.size() == 1) {
            return sameStemNames.getFirst();
        }
        return names.stream()
                .filter(name -> booked.results().failures().isEmpty()
                        && booked.fetchDeletedFeeds(name, federation).isEmpty())
                .findFirst()
                .orElseGet(() -> prefix
                        + Lookups.computeHash(String.join(" ", new TreeSet<>(rowIds)))
                                .substring(0, HASH_LENGTH));
    }
}
