package io.bwbroker.core.model.feed;

import com.google.common.collect.Maps;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedOrBuilder;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Reads and writes {@code Feed.labels}. A client that knows nothing of schedules must not remove a feed from its own, so that map also
 * retains the reserved labels that such a client has replaced. They are no longer labels of the feed.
 */
public final class FeedLabels {
    /** The key in {@code Feed.label_removal_times_s} of the removals for which that map is full. It stands for every name. */
    public static final String ALL_NAMES = "*";

    private static final int MAX_REMOVED_COUNT = 16;

    /** No label's name has a colon. */
    private static final String RETAINED_PREFIX = ":";

    private FeedLabels() {}

    public static Map<String, String> getLabels(FeedOrBuilder feed) {
        return Maps.filterKeys(feed.getLabelsMap(), key -> !key.startsWith(RETAINED_PREFIX));
    }

    public static Map<String, String> getRetainedLabels(FeedOrBuilder feed) {
        Map<String, String> retained = new TreeMap<>();
        Maps.filterKeys(feed.getLabelsMap(), key -> key.startsWith(RETAINED_PREFIX))
                .forEach((key, value) -> retained.put(key.substring(RETAINED_PREFIX.length()), value));
        return retained;
    }

    /** Returns the value of the label or retained label {@code name}, or the empty string. */
    public static String getValue(Feed feed, String name) {
        return feed.getLabelsOrDefault(name, feed.getLabelsOrDefault(RETAINED_PREFIX + name, ""));
    }

    /** A released reservation keeps its labels, so the feed records which of them it has lost at {@code timeMs}. */
    static void replaceLabels(Feed.Builder feed, Map<String, String> labels, long timeMs) {
        for (String name : new TreeSet<>(getLabels(feed).keySet())) {
            if (!labels.containsKey(name) && !name.startsWith(FeedEditor.RESERVED_LABEL_PREFIX)) {
                boolean fits =
                        feed.containsLabelRemovalTimesS(name) || feed.getLabelRemovalTimesSCount() < MAX_REMOVED_COUNT;
                feed.putLabelRemovalTimesS(fits ? name : ALL_NAMES, timeMs / 1000);
            }
        }
        Map<String, String> retained = new TreeMap<>(getRetainedLabels(feed));
        retained.putAll(selectReserved(feed.getLabelsMap()));
        feed.clearLabelledRequestId().clearLabels().putAllLabels(labels);
        if (selectReserved(labels).isEmpty()) {
            retained.forEach((name, value) -> feed.putLabels(RETAINED_PREFIX + name, value));
        }
    }

    private static Map<String, String> selectReserved(Map<String, String> labels) {
        return Maps.filterKeys(labels, name -> name.startsWith(FeedEditor.RESERVED_LABEL_PREFIX));
    }
}
