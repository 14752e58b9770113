package io.bwbroker.cli.console;

import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Event;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationFilter;
import io.bwbroker.client.WrittenOffException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the summaries of one origin's feeds. While it is polled, it follows the events and repeats the listing. Thread-safe. */
final class OriginMonitor {
    /** An origin that takes longer to list is listed less often. */
    private static final int RELOAD_IDLE_FACTOR = 20;

    private static final Duration RELOAD_TIMEOUT = Duration.ofMinutes(10);
    /** Each changed feed costs a call, so the rest of a larger burst waits for later polls or the next listing. */
    private static final int MAX_LOOKUPS_PER_POLL = 200;

    enum Freshness {
        CURRENT,
        LAGGING,
        LOADING,
        STALE,
        UNAUTHORIZED
    }

    /** {@code reservation} is the unconfirmed request if {@code feed} is null, or else the one that ended last, if any. */
    record Details(
            FeedSummary summary,
            @Nullable Feed feed,
            @Nullable Reservation reservation) {}

    /** {@code readNanos} is when the call that returned the feed began. */
    private record Entry(FeedSummary summary, long readNanos) {}

    private final BrokerClient client;
    private final BooleanSupplier domainDown;
    private final Map<String, Entry> entriesByFeedId = new ConcurrentHashMap<>();
    /** The last release or termination in each feed. A feed's document omits its released reservations. */
    private final Map<String, Event> releasesByFeedId = new ConcurrentHashMap<>();
    /** The terminations since which their feed has lacked a working leg. A later release of the remainder does not hide them. */
    private final Map<String, Event> terminationsByFeedId = new ConcurrentHashMap<>();

    /** The confirmed requests of each feed, apart from its first. */
    private final Map<String, Queue<String>> laterRequestIdsByFeedId = new ConcurrentHashMap<>();

    /** The feeds whose last event is {@code unprotected}. Only {@code eventPoll} uses it. */
    private final Set<String> unprotectedFeedIds = new HashSet<>();

    private final PolledValue<Boolean> listing = new PolledValue<>(this::listFeeds, RELOAD_TIMEOUT, RELOAD_IDLE_FACTOR);
    private final PolledValue<Freshness> eventPoll = new PolledValue<>(this::applyEvents, RELOAD_TIMEOUT, 0);
    /** The feeds to read again, and when their last event was received. Only {@code eventPoll} uses it. */
    private final SequencedMap<String, Long> changeNanosByFeedId = new LinkedHashMap<>();
    /** The same for outages and terminations, which a burst of bookings must not delay. */
    private final SequencedMap<String, Long> disruptionNanosByFeedId = new LinkedHashMap<>();

    private long eventCursor;
    /** The first listing begins after the past events are read, so those need no lookup. */
    private volatile boolean pastEventsRead;
    /** When the last complete listing began. */
    private volatile long listingNanos = System.nanoTime();

    /** {@code domainDown} reports a failed origin long before a call of {@code client} times out. */
    OriginMonitor(BrokerClient client, BooleanSupplier domainDown) {
        this.client = client;
        this.domainDown = domainDown;
    }

    Freshness pollFreshness() {
        Optional<Freshness> freshness = eventPoll.poll();
        boolean listed = pastEventsRead && listing.poll().isPresent();
        if (eventPoll.isUnauthorized()) {
            return Freshness.UNAUTHORIZED;
        }
        if (eventPoll.hasFailed() || listing.hasFailed() || domainDown.getAsBoolean()) {
            return Freshness.STALE;
        }
        return freshness.filter(_ -> listed).orElse(Freshness.LOADING);
    }

    Stream<FeedSummary> streamSummaries() {
        return entriesByFeedId.values().stream().map(Entry::summary);
    }

    Optional<FeedSummary> findSummary(String feedId) {
        return Optional.ofNullable(entriesByFeedId.get(feedId)).map(Entry::summary);
    }

    /** Returns the reservations of {@code feedId} that were confirmed, in that order. A feed's document omits the released ones. */
    List<Reservation> fetchHistory(String feedId) {
        List<String> requestIds = Stream.concat(
                        Stream.of(feedId),
                        Stream.ofNullable(laterRequestIdsByFeedId.get(feedId)).flatMap(Queue::stream))
                .distinct()
                .toList();
        return BrokerCalls.callEach(requestIds, this::findRequest).stream()
                .flatMap(Optional::stream)
                .filter(Reservation::isConfirmed)
                .toList();
    }

    /** Reads {@code feedId} from the origin, and updates its summary. */
    Optional<Details> fetchDetails(String feedId) {
        long readNanos = System.nanoTime();
        Optional<Details> details = readDetails(feedId);
        details.ifPresentOrElse(
                found -> storeSummary(found.summary(), readNanos), () -> entriesByFeedId.remove(feedId));
        return details;
    }

    void refreshSummaries(Stream<String> feedIds) {
        BrokerCalls.callEach(feedIds.distinct().toList(), this::fetchDetails);
    }

    private Optional<Details> readDetails(String feedId) {
        try {
            return client.getFeed(feedId)
                    .map(this::createDetails)
                    .or(() -> client.get(feedId)
                            .filter(OriginMonitor::isFeedRequest)
                            .map(request -> new Details(FeedSummary.fromRequest(request), null, request)));
        } catch (WrittenOffException _) {
            // Only a listing has the fields of such a request.
            return Optional.ofNullable(entriesByFeedId.get(feedId))
                    .map(entry -> new Details(entry.summary().asWrittenOff(), null, null));
        }
    }

    private @Nullable Event findRelease(Feed feed) {
        return terminationsByFeedId.getOrDefault(feed.feedId(), releasesByFeedId.get(feed.feedId()));
    }

    private Details createDetails(Feed feed) {
        Event release = findRelease(feed);
        return new Details(
                FeedSummary.fromFeed(feed, isTerminated(feed)),
                feed,
                release != null && (feed.isReleased() || isTerminated(feed))
                        ? findRequest(release.requestId()).orElse(null)
                        : null);
    }

    private Optional<Reservation> findRequest(String requestId) {
        try {
            return client.get(requestId);
        } catch (WrittenOffException _) {
            return Optional.empty();
        }
    }

    private boolean isTerminated(Feed feed) {
        Event release = findRelease(feed);
        return release != null && release.type().equals("terminated");
    }

    /** Returns whether {@code request} asks for a new feed, and not for a part of another. */
    private static boolean isFeedRequest(Reservation request) {
        return request.requestId().equals(request.feedId());
    }

    private boolean listFeeds() {
        long startNanos = System.nanoTime();
        Stream.of("pending", "refused")
                .flatMap(outcome -> client.list(new ReservationFilter(outcome, null, null, null, null, null)))
                .filter(OriginMonitor::isFeedRequest)
                .forEach(request -> storeSummary(FeedSummary.fromRequest(request), startNanos));
        client.listFeeds(ReservationFilter.ALL)
                .forEach(feed -> storeSummary(FeedSummary.fromFeed(feed, isTerminated(feed)), startNanos));
        // A restore of the origin can lose feeds and refusals.
        entriesByFeedId.values().removeIf(entry -> entry.readNanos() - startNanos < 0);
        listingNanos = startNanos;
        return true;
    }

    private Freshness applyEvents() {
        eventCursor =
                client.getEvents().readPages(eventCursor, page -> page.events().forEach(this::recordEvent));
        pastEventsRead = true;
        refreshLatestFeeds(disruptionNanosByFeedId);
        refreshLatestFeeds(changeNanosByFeedId);
        return disruptionNanosByFeedId.isEmpty() && changeNanosByFeedId.isEmpty()
                ? Freshness.CURRENT
                : Freshness.LAGGING;
    }

    private void recordEvent(Event event) {
        if (event.type().equals("confirmed") && !event.requestId().equals(event.feedId())) {
            laterRequestIdsByFeedId
                    .computeIfAbsent(event.feedId(), _ -> new ConcurrentLinkedQueue<>())
                    .add(event.requestId());
        }
        if (event.type().equals("released") || event.type().equals("terminated")) {
            releasesByFeedId.put(event.feedId(), event);
        }
        // An origin reports that the other leg still works just before the termination.
        boolean otherLegWorks = event.type().equals("unprotected")
                ? unprotectedFeedIds.add(event.feedId())
                : unprotectedFeedIds.remove(event.feedId());
        switch (event.type()) {
            case "terminated" -> terminationsByFeedId.compute(event.feedId(), (_, _) -> otherLegWorks ? null : event);
            case "restored", "unprotected", "protected", "confirmed" -> terminationsByFeedId.remove(event.feedId());
            default -> {}
        }
        if (pastEventsRead) {
            (event.cause() == null ? changeNanosByFeedId : disruptionNanosByFeedId)
                    .putLast(event.feedId(), System.nanoTime());
        }
    }

    private void refreshLatestFeeds(SequencedMap<String, Long> eventNanosByFeedId) {
        eventNanosByFeedId.values().removeIf(eventNanos -> eventNanos - listingNanos < 0);
        List<String> feedIds = eventNanosByFeedId.reversed().keySet().stream()
                .limit(MAX_LOOKUPS_PER_POLL)
                .toList();
        refreshSummaries(feedIds.stream());
        feedIds.forEach(eventNanosByFeedId::remove);
    }

    /** Stores {@code summary} unless a call that began after {@code readNanos} has returned the feed. */
    private void storeSummary(FeedSummary summary, long readNanos) {
        entriesByFeedId.merge(
                summary.feedId(),
                new Entry(summary, readNanos),
                (stored, update) -> update.readNanos() - stored.readNanos() >= 0 ? update : stored);
    }
}
