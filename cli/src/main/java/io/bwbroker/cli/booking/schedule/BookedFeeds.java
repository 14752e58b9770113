package io.bwbroker.cli.booking.schedule;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.cli.booking.RowFeeds;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.FederationClient.OriginResults;
import io.bwbroker.client.Feed;
import io.bwbroker.client.FeedPage;
import io.bwbroker.client.ReservationFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The feeds that each row has had at each origin, by the row's ID, newest first. An ID is unique per origin only, so a row whose
 * source has changed can have a feed at any of them.
 *
 * @param unfinishedFeeds all unfinished feeds, for each origin whose listing was read to its end
 * @param omittedOrigins the origins that are down, and were not asked
 * @param transitRowIds the rows that another carrier knows as a feed of an omitted origin
 */
record BookedFeeds(
        OriginResults<Map<String, List<Feed>>> results,
        Map<BrokerClient, List<Feed>> unfinishedFeeds,
        Set<String> omittedOrigins,
        Set<String> transitRowIds) {
    /** About as many lookups of a row cost as much as one page of the listing. */
    private static final int LOOKUPS_PER_PAGE = 25;

    static final int MAX_CONCURRENT_LOOKUPS = 32;

    /** A refused ID is unknown to the carriers after the one that refused it, so a lookup there cannot stop at the first unused ID. */
    private static final int MAX_TRANSIT_RETRY_COUNT = 8;

    static BookedFeeds fetch(Set<String> rowIds, FederationClient federation) {
        Map<BrokerClient, List<Feed>> others = new ConcurrentHashMap<>();
        var results = federation.tryAllOrigins(origin -> fetchFeeds(origin, rowIds, others));
        return new BookedFeeds(
                results, others, federation.listOmittedOrigins(), fetchTransitRowIds(rowIds, results, federation));
    }

    /** The carrier of a feed's destination has a site, so it is among the origins. If one cannot tell, any row may be at an omitted origin. */
    private static Set<String> fetchTransitRowIds(
            Set<String> rowIds, OriginResults<Map<String, List<Feed>>> results, FederationClient federation) {
        Set<String> omittedOrigins = federation.listOmittedOrigins();
        if (omittedOrigins.isEmpty() || !results.failures().isEmpty()) {
            return Set.of();
        }
        SetMultimap<String, String> rowIdsByRequestId = HashMultimap.create();
        for (String rowId : rowIds) {
            if (results.values().values().stream()
                    .flatMap(feeds -> feeds.getOrDefault(rowId, List.of()).stream())
                    .allMatch(Feed::isReleased)) {
                IntStream.rangeClosed(0, MAX_TRANSIT_RETRY_COUNT)
                        .forEach(retry -> rowIdsByRequestId.put(Lookups.createRetryId(rowId, retry), rowId));
            }
        }
        Set<String> requestIds = Set.copyOf(rowIdsByRequestId.keySet());
        OriginResults<List<String>> found = federation.tryAllOrigins(carrier -> omittedOrigins.stream()
                .flatMap(origin -> carrier.lookUpTransit(origin, requestIds).stream())
                .toList());
        return (found.failures().isEmpty()
                        ? found.values().values().stream().flatMap(List::stream)
                        : requestIds.stream())
                .flatMap(requestId -> rowIdsByRequestId.get(requestId).stream())
                .collect(Collectors.toSet());
    }

    /** Throws unless every origin has answered. */
    static void requireAnswers(OriginResults<?> results) {
        if (!results.failures().isEmpty()) {
            throw createSilenceError(results.failures().keySet());
        }
    }

    static CommandException createSilenceError(Set<String> origins) {
        return new CommandException(
                "nothing was booked, because %s did not answer and may hold rows of this schedule; run the command again"
                        .formatted(String.join(", ", origins)));
    }

    Set<String> listSilentOrigins() {
        return Sets.union(results.failures().keySet(), omittedOrigins);
    }

    static String createKey(Feed feed) {
        return feed.origin() + "/" + feed.feedId();
    }

    /** Returns the unfinished feeds of the schedule {@code name} that have no row. */
    List<Feed> fetchDeletedFeeds(String name, FederationClient federation) {
        Set<String> listedKeys = streamAll().map(BookedFeeds::createKey).collect(Collectors.toSet());
        ReservationFilter filter = ReservationFilter.ALL.withLabel(Labels.SCHEDULE, name);
        return federation
                .callAllOrigins(origin -> Objects.requireNonNullElseGet(
                        unfinishedFeeds.get(origin),
                        () -> origin.listFeeds(filter).toList()))
                .values()
                .stream()
                .flatMap(List::stream)
                .filter(feed -> Lookups.isReleasable(feed)
                        && name.equals(feed.mergeLabels().get(Labels.SCHEDULE)))
                .filter(feed -> !listedKeys.contains(createKey(feed)))
                .toList();
    }

    Stream<Feed> streamAll() {
        return results.values().values().stream()
                .flatMap(feeds -> feeds.values().stream())
                .flatMap(List::stream);
    }

    Stream<Feed> streamFeeds(String rowId) {
        return results.values().values().stream().flatMap(feeds -> feeds.getOrDefault(rowId, List.of()).stream());
    }

    /** Returns the last feed of the row at each origin. */
    Stream<Feed> streamPresentFeeds(String rowId) {
        return results.values().values().stream()
                .flatMap(feeds -> feeds.getOrDefault(rowId, List.of()).stream().limit(1));
    }

    /** Returns whether every origin has answered that it has no feed for {@code rowId}. */
    boolean isAbsent(String rowId) {
        return listSilentOrigins().isEmpty() && streamFeeds(rowId).findAny().isEmpty();
    }

    /** Reads the listing only while that is cheaper than a lookup for each row, so a long history does not add to the cost. */
    private static Map<String, List<Feed>> fetchFeeds(
            BrokerClient origin, Set<String> rowIds, Map<BrokerClient, List<Feed>> unfinishedFeeds) {
        List<Feed> unfinished = new ArrayList<>();
        Map<String, String> rowIdsByRetryId = Maps.uniqueIndex(rowIds, rowId -> Lookups.createRetryId(rowId, 1));
        Map<String, Feed> feedsById = new HashMap<>();
        Set<String> retriedRowIds = new HashSet<>();
        String cursor = null;
        for (int pageIndex = 0; pageIndex < rowIds.size() / LOOKUPS_PER_PAGE; pageIndex++) {
            FeedPage page = origin.listFeedPage(ReservationFilter.ALL, cursor, BrokerClient.MAX_PAGE_SIZE);
            for (Feed feed : page.feeds()) {
                if (rowIds.contains(feed.feedId()) && RowFeeds.belongsToRow(origin, feed, feed.feedId())) {
                    feedsById.put(feed.feedId(), feed);
                }
                Optional.ofNullable(rowIdsByRetryId.get(RowFeeds.getFirstRetryId(feed.feedId())))
                        .ifPresent(retriedRowIds::add);
            }
            page.feeds().stream().filter(Lookups::isReleasable).forEach(unfinished::add);
            cursor = page.next();
            if (cursor == null) {
                unfinishedFeeds.put(origin, unfinished);
                break;
            }
        }
        Map<String, List<Feed>> feeds = new HashMap<>();
        for (String rowId : rowIds) {
            Feed feed = feedsById.get(rowId);
            if ((feed != null && RowFeeds.hasPrimary(feed))
                    || (unfinishedFeeds.containsKey(origin) && !retriedRowIds.contains(rowId))) {
                feeds.put(rowId, Stream.ofNullable(feed).toList());
            }
        }
        Sets.difference(rowIds, feeds.keySet()).immutableCopy().stream()
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_LOOKUPS, rowId -> Map.entry(rowId, fetchRowFeeds(origin, rowId, rowIds))))
                .forEach(entry -> feeds.put(entry.getKey(), entry.getValue()));
        return feeds;
    }

    /** A feed without a stored row ID can pass for two rows. It then belongs to the one that has its ID. */
    private static List<Feed> fetchRowFeeds(BrokerClient origin, String rowId, Set<String> rowIds) {
        return RowFeeds.fetchFeeds(origin, rowId).reversed().stream()
                .filter(feed -> feed.feedId().equals(rowId)
                        || !(rowIds.contains(feed.feedId()) && RowFeeds.belongsToRow(origin, feed, feed.feedId())))
                .toList();
    }
}
