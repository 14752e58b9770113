package io.bwbroker.cli.booking.schedule;

import com.google.common.base.CharMatcher;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.Feed;
import io.bwbroker.core.model.names.Identifiers;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the columns that describe no part of a feed into labels. */
final class LabelColumns {

    /** A reservation has at most 16 labels, two of which are reserved. */
    static final int MAX_COUNT = 14;

    static final int MAX_VALUE_BYTES = 256;

    private final Map<String, Integer> indexesByName = new LinkedHashMap<>();
    private final List<String> ignoredHeadings = new ArrayList<>();

    /** The column {@code priorityHeading} is kept if {@code headings} has too many. */
    LabelColumns(Table table, List<String> headings, @Nullable String priorityHeading) {
        String priorityName = Labels.normalizeName(Objects.requireNonNullElse(priorityHeading, ""));
        for (String heading : headings.stream()
                .sorted(Comparator.comparing(
                        heading -> !Labels.normalizeName(heading).equals(priorityName)))
                .toList()) {
            String name = Labels.normalizeName(heading);
            int index = table.header().getRow().cells().indexOf(heading);
            if (indexesByName.size() < MAX_COUNT
                    && Identifiers.isValidName(name)
                    && !name.startsWith(Labels.RESERVED_PREFIX)
                    && !indexesByName.containsKey(name)
                    && table.rows().stream().allMatch(row -> isValidValue(getValue(row, index)))) {
                indexesByName.put(name, index);
            } else {
                ignoredHeadings.add(heading);
            }
        }
    }

    /** Throws if an ignored or misread column is a label of one of {@code feeds}. A sync would take it for deleted, and remove it from all. */
    void checkBookedLabels(Table table, List<Feed> feeds) {
        List<String> headings = table.header().getRow().cells();
        headings.stream()
                .filter(heading -> heading.contains("\uFFFD"))
                .forEach(heading -> checkUndecodedHeading(heading, headings, feeds));
        for (String heading : ignoredHeadings) {
            String name = Labels.normalizeName(heading);
            if (!indexesByName.containsKey(name)
                    && feeds.stream()
                            .anyMatch(feed -> AppliedRow.listRowLabelNames(feed).contains(name))) {
                throw new CommandException(
                        "nothing was changed, because the column of the label %s follows %d other labels, or has a cell of over %d bytes or text that is not UTF-8; move the column, shorten the cell, or save the file as CSV UTF-8 or .xlsx"
                                .formatted(name, MAX_COUNT, MAX_VALUE_BYTES));
            }
        }
    }

    /** Throws if {@code heading} may have given a label of {@code feeds}, which none of {@code headings} gives now. */
    private static void checkUndecodedHeading(String heading, List<String> headings, List<Feed> feeds) {
        // A run of U+FFFD stands for a few letters or separators of the name.
        Pattern namePattern = Pattern.compile(Stream.of(heading.split("\uFFFD+", -1))
                .map(part -> Pattern.quote(Labels.normalizeName(part)))
                .collect(Collectors.joining("[a-z_.-]{0,4}")));
        Set<String> names = headings.stream().map(Labels::normalizeName).collect(Collectors.toSet());
        feeds.stream()
                .flatMap(feed -> AppliedRow.listRowLabelNames(feed).stream())
                .filter(name ->
                        !names.contains(name) && namePattern.matcher(name).matches())
                .findFirst()
                .ifPresent(name -> {
                    throw new CommandException("nothing was changed, because the heading of the label " + name
                            + " is not UTF-8; save the file as CSV UTF-8 or .xlsx");
                });
    }

    Set<String> getNames() {
        return indexesByName.keySet();
    }

    List<String> getIgnoredHeadings() {
        return ignoredHeadings;
    }

    /** Returns {@code rows} with the labels from their cells in {@code table}. An empty cell gives none. */
    List<ScheduleRow> addLabels(Table table, List<ScheduleRow> rows) {
        Map<Long, Map<String, String>> labelsByRowNumber =
                table.rows().stream().collect(Collectors.toMap(Row::number, this::readLabels));
        return rows.stream()
                .map(row -> row.withLabels(labelsByRowNumber.getOrDefault(row.number(), Map.of())))
                .toList();
    }

    private Map<String, String> readLabels(Row row) {
        Map<String, String> labels = new HashMap<>();
        indexesByName.forEach((name, index) -> labels.put(name, getValue(row, index)));
        labels.values().removeIf(String::isEmpty);
        return labels;
    }

    /** U+FFFD stands for bytes that were not UTF-8. Labels with it would be wrong, and different ones could become equal. */
    private static boolean isValidValue(String value) {
        return value.getBytes(StandardCharsets.UTF_8).length <= MAX_VALUE_BYTES && !value.contains("\uFFFD");
    }

    private static String getValue(Row row, int index) {
        return CharMatcher.javaIsoControl().trimAndCollapseFrom(row.getCell(index), ' ');
    }
}
