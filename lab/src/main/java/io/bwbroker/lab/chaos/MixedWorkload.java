package io.bwbroker.lab.chaos;

import io.bwbroker.client.Json;
import io.bwbroker.client.Reservation;
import io.bwbroker.lab.load.Answer;
import io.bwbroker.lab.load.FeedGenerator;
import io.bwbroker.lab.load.LoadCall;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * New feeds, mixed with about 4% each of extensions, diverse paths, releases, quotes, repeated PUTs and GETs.
 * Thread-safe.
 */
final class MixedWorkload implements Supplier<LoadCall> {
    /** The refusals that a fault causes. */
    static final Set<String> FAULT_REASONS = Set.of("unreachable", "timeout");

    private static final int CHOICE_COUNT = 25;
    private static final int NEW_FEED_CHOICE = -1;
    private static final int DIVERSE_PATH_CHOICE = 1;
    private static final int STALL_THRESHOLD_MS = 500;

    private final FeedGenerator feeds;
    private final SplittableRandom random;
    private final TrafficProfile profile = new TrafficProfile();
    private final String requestIdPrefix = FeedGenerator.createRequestIdPrefix();
    private final Map<LoadCall, Instant> openFeeds = new HashMap<>();
    private final List<LoadCall> decidedFeeds = new ArrayList<>();
    /** Each is extended, protected or released at most once, so that those calls do not invalidate each other. */
    private final Deque<LoadCall> unusedConfirmedFeeds = new ArrayDeque<>();

    private long derivedCount;
    private long stalledCount;
    private long faultRefusalCount;
    private long maxStartErrorS;

    MixedWorkload(FeedGenerator feeds, long seed) {
        this.feeds = feeds;
        random = new SplittableRandom(seed);
    }

    @Override
    public synchronized LoadCall get() {
        int choice = unusedConfirmedFeeds.isEmpty() ? NEW_FEED_CHOICE : random.nextInt(CHOICE_COUNT);
        return switch (choice) {
            case 0 -> {
                LoadCall base = unusedConfirmedFeeds.removeLast();
                yield deriveCall(base, "{\"extends\":\"" + base.requestId() + "\",\"duration_s\":1800}");
            }
            case DIVERSE_PATH_CHOICE -> {
                LoadCall base = unusedConfirmedFeeds.removeLast();
                yield deriveCall(
                        base,
                        "{\"diverse_from\":\"" + base.requestId() + "\","
                                + base.body().substring(1));
            }
            case 2 -> unusedConfirmedFeeds.removeLast().withKind(LoadCall.Kind.RELEASE);
            case 3 -> {
                LoadCall feed = feeds.get();
                yield new LoadCall(LoadCall.Kind.QUOTE, feed.domain(), "", feed.body());
            }
            case 4 -> drawDecidedFeed();
            case 5 -> drawDecidedFeed().withKind(LoadCall.Kind.GET);
            default -> {
                LoadCall feed = feeds.get();
                openFeeds.put(feed, Instant.now());
                yield feed;
            }
        };
    }

    private LoadCall deriveCall(LoadCall base, String body) {
        derivedCount++;
        return LoadCall.createReservation(base.domain(), requestIdPrefix + derivedCount, body);
    }

    /** Prefers the latest feeds, which a failover is most likely to lose. */
    private LoadCall drawDecidedFeed() {
        int age = (int) (Math.pow(random.nextDouble(), 4) * decidedFeeds.size());
        return decidedFeeds.get(decidedFeeds.size() - 1 - age);
    }

    synchronized void recordAnswer(Answer answer) {
        Instant sendTime = openFeeds.remove(answer.call());
        if (sendTime == null || !(answer.isConfirmed() || answer.isRefused())) {
            return;
        }
        Instant now = Instant.now();
        decidedFeeds.add(answer.call());
        if (Duration.between(sendTime, now).toMillis() > STALL_THRESHOLD_MS) {
            stalledCount++;
        }
        if (answer.isConfirmed()) {
            Reservation reservation = Json.MAPPER.convertValue(answer.parseBody(), Reservation.class);
            unusedConfirmedFeeds.addLast(answer.call());
            profile.addReservation(reservation);
            long earlyS = Duration.between(reservation.start(), sendTime).toSeconds();
            long lateS = Duration.between(now, reservation.start()).toSeconds();
            maxStartErrorS = Math.max(maxStartErrorS, Math.max(earlyS, lateS));
        } else if (FAULT_REASONS.contains(answer.getRefusalReason())) {
            faultRefusalCount++;
        }
    }

    TrafficProfile getProfile() {
        return profile;
    }

    /** Returns the new feeds of {@code origin} that have a final answer, oldest first. */
    synchronized List<LoadCall> listDecidedFeeds(String origin) {
        return decidedFeeds.stream()
                .filter(feed -> feed.domain().equals(origin))
                .toList();
    }

    synchronized boolean hasOpenFeedSentBefore(Instant time) {
        return openFeeds.values().stream().anyMatch(time::isAfter);
    }

    /** Returns the share of the new feeds whose answer took longer than {@value #STALL_THRESHOLD_MS} ms. */
    synchronized double computeStalledPercent() {
        return 100.0 * stalledCount / Math.max(decidedFeeds.size(), 1);
    }

    /** Counts new feeds only, since the origin is free to reroute those. */
    synchronized long getFaultRefusalCount() {
        return faultRefusalCount;
    }

    /** Returns how far a default {@code start} lay outside the time during which its request was open. */
    synchronized long getMaxStartErrorS() {
        return maxStartErrorS;
    }
}
