package io.bwbroker.cli.support.text;

import com.google.common.collect.Maps;
import io.bwbroker.core.model.feed.FeedEditor;
import java.text.Normalizer;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads and prints the labels of reservations. */
public final class Labels {
    /** Starts the names of the labels that {@code book} sets for itself. */
    public static final String RESERVED_PREFIX = FeedEditor.RESERVED_LABEL_PREFIX;

    public static final String SCHEDULE = RESERVED_PREFIX + "schedule";

    private Labels() {}

    /** Turns a column's heading such as "Cost Centre" into a label name. The result may still be invalid. */
    public static String normalizeName(String heading) {
        return Normalizer.normalize(heading, Normalizer.Form.NFD)
                .replaceAll("\\p{M}", "")
                .toLowerCase(Locale.ROOT)
                .replaceAll("[^a-z0-9.-]+", "_")
                .replaceAll("^[_.-]+|_$", "");
    }

    /** Returns the label {@code name}, or else the one that a column with that heading gives, or null. */
    public static @Nullable String findValue(Map<String, String> labels, String name) {
        return labels.getOrDefault(name, labels.get(normalizeName(name)));
    }

    public static Map<String, String> removeReserved(Map<String, String> labels) {
        return Maps.filterKeys(labels, name -> !name.startsWith(RESERVED_PREFIX));
    }

    /** Omits the reserved labels. */
    public static String formatLabels(Map<String, String> labels) {
        return new TreeMap<>(removeReserved(labels))
                .entrySet().stream()
                        .map(label -> label.getKey() + ":" + label.getValue())
                        .collect(Collectors.joining(", "));
    }
}
