package io.bwbroker.cli.console;

import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Event;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationFilter;
import io.bwbroker.client.WrittenOffException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the summaries of one origin's feeds. While it is polled, it follows the events and repeats the listing. Thread-safe. */
final class OriginMonitor {
    /** An origin that takes longer to list is listed less often. */
    private static final int RELOAD_IDLE_FACTOR = 20;

    private static final Duration RELOAD_TIMEOUT = Duration.ofMinutes(10);
    /** Each changed feed costs a call, so the rest of a larger burst is left to the next listing. */
    private static final int MAX_LOOKUPS_PER_POLL = 200;

    enum Freshness {
        CURRENT,
        LAGGING,
        LOADING,
        STALE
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
    /** The time at which the last complete listing began. */
    private final PolledValue<Long> listingNanos =
            new PolledValue<>(this::listFeeds, RELOAD_TIMEOUT, RELOAD_IDLE_FACTOR);

    private final PolledValue<Long> eventPoll = new PolledValue<>(this::applyEvents, RELOAD_TIMEOUT, 0);
    private volatile long eventCursor;
    private volatile long lastSkipNanos = System.nanoTime();

    /** {@code domainDown} reports a failed origin long before a call of {@code client} times out. */
    OriginMonitor(BrokerClient client, BooleanSupplier domainDown) {
        this.client = client;
        this.domainDown = domainDown;
    }

    Freshness pollFreshness() {
        eventPoll.poll();
        Optional<Long> startNanos = listingNanos.poll();
        if (listingNanos.hasFailed() || domainDown.getAsBoolean()) {
            return Freshness.STALE;
        }
        return startNanos
                .map(nanos -> nanos - lastSkipNanos < 0 ? Freshness.LAGGING : Freshness.CURRENT)
                .orElse(Freshness.LOADING);
    }

    Stream<FeedSummary> streamSummaries() {
        return entriesByFeedId.values().stream().map(Entry::summary);
    }

    /** Reads {@code feedId} from the origin, and updates its summary. */
    Optional<Details> fetchDetails(String feedId) {
        long readNanos = System.nanoTime();
        Optional<Details> details = client.getFeed(feedId)
                .map(this::createDetails)
                .or(() -> findRequest(feedId)
                        .filter(OriginMonitor::isFeedRequest)
                        .map(request -> new Details(FeedSummary.fromRequest(request), null, request)));
        details.ifPresentOrElse(
                found -> storeSummary(found.summary(), readNanos), () -> entriesByFeedId.remove(feedId));
        return details;
    }

    void refreshSummaries(Stream<String> feedIds) {
        BrokerCalls.callEach(feedIds.distinct().toList(), this::fetchDetails);
    }

    private Details createDetails(Feed feed) {
        Event release = releasesByFeedId.get(feed.feedId());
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
        Event release = releasesByFeedId.get(feed.feedId());
        return release != null && release.type().equals("terminated");
    }

    /** Returns whether {@code request} asks for a new feed, and not for a part of another. */
    private static boolean isFeedRequest(Reservation request) {
        return request.requestId().equals(request.feedId());
    }

    private long listFeeds() {
        long startNanos = System.nanoTime();
        Stream.of("pending", "refused")
                .flatMap(outcome -> client.list(new ReservationFilter(outcome, null, null, null, null, null)))
                .filter(OriginMonitor::isFeedRequest)
                .forEach(request -> storeSummary(FeedSummary.fromRequest(request), startNanos));
        client.listFeeds(ReservationFilter.ALL)
                .forEach(feed -> storeSummary(FeedSummary.fromFeed(feed, isTerminated(feed)), startNanos));
        return startNanos;
    }

    /** Outages and terminations have their own share of the lookups, so that a burst of bookings cannot hide them. */
    private long applyEvents() {
        long startNanos = System.nanoTime();
        SequencedSet<String> disruptedIds = new LinkedHashSet<>();
        SequencedSet<String> changedIds = new LinkedHashSet<>();
        long nextSeq = client.getEvents().readPages(eventCursor, page -> {
            for (Event event : page.events()) {
                if (event.type().equals("released") || event.type().equals("terminated")) {
                    releasesByFeedId.put(event.feedId(), event);
                }
                SequencedSet<String> feedIds = event.cause() == null ? changedIds : disruptedIds;
                feedIds.addLast(event.feedId());
                if (feedIds.size() > MAX_LOOKUPS_PER_POLL) {
                    feedIds.removeFirst();
                    lastSkipNanos = startNanos;
                }
            }
        });
        refreshSummaries(Stream.concat(disruptedIds.stream(), changedIds.stream()));
        eventCursor = nextSeq;
        return nextSeq;
    }

    /** Stores {@code summary} unless a call that began after {@code readNanos} has returned the feed. */
    void storeSummary(FeedSummary summary, long readNanos) {
        entriesByFeedId.merge(
                summary.feedId(),
                new Entry(summary, readNanos),
                (stored, update) -> update.readNanos() - stored.readNanos() >= 0 ? update : stored);
    }
}
