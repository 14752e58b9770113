package io.bwbroker.cli.booking.schedule;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.FederationClient.OriginResults;
import io.bwbroker.client.Feed;
import io.bwbroker.client.FeedPage;
import io.bwbroker.client.ReservationFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The latest feed of each row at each origin, by the row's ID. An ID is unique per origin only, so a row whose source has
 * changed can have a feed at any of them. The outcome of an ID is final, so a row that is booked again after a refusal or
 * a release has a feed named {@code ID:r1}, {@code ID:r2} and so on.
 *
 * @param otherFeeds the unfinished feeds without a row, for each origin whose listing was read to its end
 */
record BookedFeeds(OriginResults<Map<String, Feed>> results, Map<BrokerClient, List<Feed>> otherFeeds) {
    /** About as many lookups of a row cost as much as one page of the listing. */
    private static final int LOOKUPS_PER_PAGE = 25;

    static final int MAX_CONCURRENT_LOOKUPS = 32;

    private static final Pattern RETRY_SUFFIX = Pattern.compile(":r\\d+$");

    static BookedFeeds fetch(Set<String> rowIds, FederationClient federation) {
        Map<BrokerClient, List<Feed>> others = new ConcurrentHashMap<>();
        return new BookedFeeds(federation.tryAllOrigins(origin -> fetchFeeds(origin, rowIds, others)), others);
    }

    /** Returns the unfinished feeds of the schedule {@code name} that have no row. */
    List<Feed> fetchDeletedFeeds(String name, FederationClient federation) {
        Set<String> listedKeys =
                streamAll().map(feed -> feed.origin() + "/" + feed.feedId()).collect(Collectors.toSet());
        ReservationFilter filter = ReservationFilter.ALL.withLabel(Labels.SCHEDULE, name);
        return federation
                .callAllOrigins(origin -> Objects.requireNonNullElseGet(
                        otherFeeds.get(origin), () -> origin.listFeeds(filter).toList()))
                .values()
                .stream()
                .flatMap(List::stream)
                .filter(feed ->
                        Lookups.isUnfinished(feed) && name.equals(feed.labels().get(Labels.SCHEDULE)))
                .filter(feed -> !listedKeys.contains(feed.origin() + "/" + feed.feedId()))
                .toList();
    }

    Stream<Feed> streamAll() {
        return results.values().values().stream().flatMap(feeds -> feeds.values().stream());
    }

    Stream<Feed> streamFeeds(String rowId) {
        return results.values().values().stream().map(feeds -> feeds.get(rowId)).filter(Objects::nonNull);
    }

    /** Returns whether every origin has answered that it has no feed for {@code rowId}. */
    boolean isAbsent(String rowId) {
        return results.failures().isEmpty() && streamFeeds(rowId).findAny().isEmpty();
    }

    /** Reads the listing only while that is cheaper than a lookup for each row, so a long history does not add to the cost. */
    private static Map<String, Feed> fetchFeeds(
            BrokerClient origin, Set<String> rowIds, Map<BrokerClient, List<Feed>> otherFeeds) {
        List<Feed> others = new ArrayList<>();
        Map<String, String> rowIdsByRetryId = Maps.uniqueIndex(rowIds, rowId -> Lookups.createRetryId(rowId, 1));
        Map<String, Feed> feeds = new HashMap<>();
        String cursor = null;
        for (int pageIndex = 0; pageIndex < rowIds.size() / LOOKUPS_PER_PAGE; pageIndex++) {
            FeedPage page = origin.listFeedPage(ReservationFilter.ALL, cursor, BrokerClient.MAX_PAGE_SIZE);
            for (Feed feed : page.feeds()) {
                String rowId = rowIds.contains(feed.feedId())
                        ? feed.feedId()
                        : rowIdsByRetryId.get(
                                RETRY_SUFFIX.matcher(feed.feedId()).replaceFirst(":r1"));
                if (rowId != null && isFeedOfRow(feed, rowId, rowIds)) {
                    feeds.merge(rowId, feed, (first, second) -> first.isReleased() ? second : first);
                } else if (Lookups.isUnfinished(feed)) {
                    others.add(feed);
                }
            }
            cursor = page.next();
            if (cursor == null) {
                otherFeeds.put(origin, others);
                return feeds;
            }
        }
        feeds.values().removeIf(Feed::isReleased);
        Sets.difference(rowIds, feeds.keySet()).immutableCopy().stream()
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_LOOKUPS,
                        rowId -> Lookups.findRowFeed(origin, rowId)
                                .filter(feed -> isFeedOfRow(feed, rowId, rowIds))
                                .map(feed -> Map.entry(rowId, feed))))
                .flatMap(Optional::stream)
                .forEach(entry -> feeds.put(entry.getKey(), entry.getValue()));
        return feeds;
    }

    /** A desk may itself choose an ID that looks like a retry. */
    private static boolean isFeedOfRow(Feed feed, String rowId, Set<String> rowIds) {
        return feed.feedId().equals(rowId)
                || (!rowIds.contains(feed.feedId()) && feed.labels().containsKey(Labels.SCHEDULE));
    }
}
