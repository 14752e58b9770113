package io.bwbroker.cli.console;

import com.google.common.collect.Comparators;
import io.bwbroker.cli.console.OriginMonitor.Freshness;
import java.math.BigInteger;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Searches the feeds of all origins in memory, so that a search waits for no broker and the browser receives one page. */
record FeedIndex(SortedMap<String, OriginMonitor> monitorsByOrigin) {
    private static final int PAGE_SIZE = 50;
    private static final int MAX_LABEL_FEED_COUNT = 1024;
    private static final Pattern WORD = Pattern.compile("(?:[^\\s\"]++|\"[^\"]*+\"?)++");
    private static final Set<String> UNHEALTHY_STATUSES = Set.of("impaired", "unprotected");
    private static final Comparator<FeedSummary> BY_ID =
            Comparator.comparing(FeedSummary::feedId).thenComparing(FeedSummary::origin);
    private static final Comparator<FeedSummary> BY_START =
            Comparator.comparing(FeedSummary::start).thenComparing(BY_ID);
    private static final Comparator<FeedSummary> NEWEST_FIRST =
            Comparator.comparing(FeedSummary::createdAt).reversed().thenComparing(BY_ID);

    /** Selects by words, by status unless it is empty, and by overlap with {@code [from, to)}. */
    record Search(String text, String status, Instant from, Instant to, boolean sortByStart) {}

    /** Counts all feeds with an unhealthy {@code status}, whatever the search. {@code first} is the earliest of them. */
    record Announcement(String status, int feedCount, FeedSummary first) {}

    /** {@code pageIndex} is the requested one, or the last if that does not exist. */
    record Page(
            List<FeedSummary> feeds,
            int pageIndex,
            int pageSize,
            int matchCount,
            List<Announcement> announcements,
            Map<Freshness, List<String>> originsByFreshness) {}

    /**
     * {@code feeds} are the earliest of the {@code bookedCount} that are not released. {@code netMicros} covers all.
     *
     * @param terminatedFeedIds the wholly terminated feeds whose time has not ended
     * @param pendingFeedIds the requests for a feed that may yet be confirmed
     */
    record LabelSummary(
            List<FeedSummary> feeds,
            int bookedCount,
            List<String> terminatedFeedIds,
            List<String> pendingFeedIds,
            BigInteger netMicros,
            Map<Freshness, List<String>> originsByFreshness) {}

    OriginMonitor getMonitor(String origin) {
        OriginMonitor monitor = monitorsByOrigin.get(origin);
        if (monitor == null) {
            throw new HttpException(403, "this view has no customer token for domain " + origin);
        }
        return monitor;
    }

    Page searchFeeds(Search search, int pageIndex) {
        Map<Freshness, List<String>> originsByFreshness = pollOrigins();
        return selectPage(streamFeeds().toList(), search, pageIndex, originsByFreshness);
    }

    static Page selectPage(
            List<FeedSummary> feeds, Search search, int pageIndex, Map<Freshness, List<String>> originsByFreshness) {
        List<String> words = parseWords(search.text());
        List<FeedSummary> matches = feeds.stream()
                .filter(feed -> search.status().isEmpty() || feed.status().equals(search.status()))
                .filter(feed ->
                        feed.end().isAfter(search.from()) && feed.start().isBefore(search.to()))
                .filter(feed -> words.stream().allMatch(feed.searchText()::contains))
                .toList();
        int shownIndex = Math.min(pageIndex, Math.max(0, matches.size() - 1) / PAGE_SIZE);
        List<FeedSummary> firstMatches = matches.stream()
                .collect(Comparators.least(
                        (shownIndex + 1) * PAGE_SIZE, search.sortByStart() ? BY_START : NEWEST_FIRST));
        return new Page(
                firstMatches.subList(shownIndex * PAGE_SIZE, firstMatches.size()),
                shownIndex,
                PAGE_SIZE,
                matches.size(),
                listAnnouncements(feeds),
                originsByFreshness);
    }

    LabelSummary summarizeLabel(String label) {
        Map<Freshness, List<String>> originsByFreshness = pollOrigins();
        Predicate<Map<String, String>> filter = createLabelFilter(label);
        return summarizeFeeds(
                streamFeeds().filter(feed -> filter.test(feed.labels())).toList(), originsByFreshness);
    }

    static LabelSummary summarizeFeeds(List<FeedSummary> feeds, Map<Freshness, List<String>> originsByFreshness) {
        List<FeedSummary> confirmed =
                feeds.stream().filter(feed -> feed.netMicros() != null).toList();
        List<FeedSummary> booked =
                confirmed.stream().filter(FeedIndex::isBooked).toList();
        return new LabelSummary(
                booked.stream().collect(Comparators.least(MAX_LABEL_FEED_COUNT, BY_START)),
                booked.size(),
                listEarliestIds(
                        confirmed,
                        feed -> feed.status().equals("terminated") && feed.end().isAfter(Instant.now())),
                listEarliestIds(feeds, feed -> feed.status().equals("pending")),
                confirmed.stream()
                        .map(feed -> BigInteger.valueOf(Objects.requireNonNull(feed.netMicros())))
                        .reduce(BigInteger.ZERO, BigInteger::add),
                originsByFreshness);
    }

    Set<String> listOriginsWithFeeds() {
        return streamFeeds().map(FeedSummary::origin).collect(Collectors.toSet());
    }

    /** Returns the origins that do not answer. */
    List<String> listStaleOrigins() {
        return pollOrigins().getOrDefault(Freshness.STALE, List.of());
    }

    /** Returns a feed with {@code feedId}, at any origin, that is not released. */
    Optional<FeedSummary> findBookedFeed(String feedId) {
        return monitorsByOrigin.values().stream()
                .flatMap(monitor -> monitor.findSummary(feedId).stream())
                .filter(feed -> feed.netMicros() != null && isBooked(feed))
                .findFirst();
    }

    private static boolean isBooked(FeedSummary feed) {
        return !feed.status().equals("released") && !feed.status().equals("terminated");
    }

    /** Splits {@code text} at spaces outside double quotes. As in a label, two quotes within quotes stand for one. */
    static List<String> parseWords(String text) {
        return WORD.matcher(text.toLowerCase(Locale.ROOT))
                .results()
                .map(word -> word.group().replaceAll("\"(\"?)", "$1"))
                .toList();
    }

    static Predicate<Map<String, String>> createLabelFilter(String label) {
        String[] nameAndValue = label.split(":", 2);
        if (nameAndValue.length < 2) {
            throw new HttpException(400, "label must be NAME:VALUE, as in match:m03");
        }
        return labels -> nameAndValue[1].equals(labels.get(nameAndValue[0]));
    }

    private static List<String> listEarliestIds(List<FeedSummary> feeds, Predicate<FeedSummary> filter) {
        return feeds.stream()
                .filter(filter)
                .sorted(BY_START)
                .limit(MAX_LABEL_FEED_COUNT)
                .map(FeedSummary::feedId)
                .toList();
    }

    private static List<Announcement> listAnnouncements(List<FeedSummary> allFeeds) {
        return allFeeds.stream()
                .filter(feed -> UNHEALTHY_STATUSES.contains(feed.status()))
                .sorted(BY_START)
                .collect(Collectors.groupingBy(FeedSummary::status, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(feeds -> new Announcement(feeds.getFirst().status(), feeds.size(), feeds.getFirst()))
                .toList();
    }

    private Stream<FeedSummary> streamFeeds() {
        return monitorsByOrigin.values().stream().flatMap(OriginMonitor::streamSummaries);
    }

    private Map<Freshness, List<String>> pollOrigins() {
        return monitorsByOrigin.keySet().stream()
                .collect(Collectors.groupingBy(origin -> getMonitor(origin).pollFreshness()));
    }
}
