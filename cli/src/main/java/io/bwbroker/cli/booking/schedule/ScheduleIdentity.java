package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.booking.Lineage;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.FederationClient;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Names the schedule that a file is a version of. Its bookings carry the name as a label, and only those can be released
 * by a sync. The file name alone does not suffice: revisions are renamed, and unrelated files share names.
 */
final class ScheduleIdentity {
    static final String LABEL = LabelColumns.RESERVED_PREFIX + "schedule";

    private static final int MAX_STEM_LENGTH = 48;
    private static final int HASH_LENGTH = 8;

    private ScheduleIdentity() {}

    /**
     * Returns the schedule that shares a request ID with {@code rows} and either came from a file with the same {@code fileStem}
     * or has at least half of its feeds in {@code rows}. If there is none, returns a new name.
     */
    static String findName(
            String fileStem, List<ScheduleRow> rows, ExistingBookings existing, FederationClient federation) {
        String stem = Labels.normalizeName(fileStem);
        String prefix = stem.substring(0, Math.min(stem.length(), MAX_STEM_LENGTH)) + "@";
        Map<String, Long> sharedCounts = rows.stream()
                .flatMap(row -> existing.streamCurrent(row.requestId())
                        .map(reservation -> reservation.labels().get(LABEL))
                        .filter(Objects::nonNull)
                        .distinct())
                .collect(Collectors.groupingBy(name -> name, TreeMap::new, Collectors.counting()));
        return sharedCounts.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .filter(shared -> shared.getKey().startsWith(prefix)
                        || (existing.getFailures().isEmpty()
                                && 2 * shared.getValue() >= countFeeds(shared.getKey(), existing, federation)))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElseGet(() -> prefix
                        + Lineage.computeHash(rows.stream()
                                        .map(ScheduleRow::requestId)
                                        .sorted()
                                        .collect(Collectors.joining(" ")))
                                .substring(0, HASH_LENGTH));
    }

    static List<ScheduleRow> addLabel(List<ScheduleRow> rows, String name) {
        return rows.stream()
                .map(row -> {
                    Map<String, String> labels = new HashMap<>(row.labels());
                    labels.put(LABEL, name);
                    return row.withLabels(labels);
                })
                .toList();
    }

    /** Counts neither backups nor extensions. */
    private static long countFeeds(String name, ExistingBookings existing, FederationClient federation) {
        return existing.streamWithLabel(LABEL, name, federation)
                .filter(reservation -> reservation.isBooked()
                        && reservation.diverseFrom() == null
                        && reservation.extendedRequestId() == null)
                .count();
    }
}
