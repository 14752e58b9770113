package io.bwbroker.cli.console;

import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.Feed;
import io.bwbroker.client.FeedRevision;
import io.bwbroker.client.Hop;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls that show a refund and release for that refund. {@code downDomains} supplies the carriers without a leader. */
record FeedReleases(Viewer viewer, FeedIndex index, Supplier<Set<String>> downDomains) {
    /** How long a release that crosses a carrier without a leader may wait. The origin completes it when that carrier returns. */
    private static final Duration DOWN_CARRIER_TIMEOUT = Duration.ofSeconds(3);

    /**
     * What the page shows, and passes back with the release.
     *
     * @param minCreditMicros what remains of {@code creditMicros} after {@link RunningCosts#VALIDITY}
     * @param revision releases the feed unless it has changed since
     */
    record Offer(String origin, String feedId, long creditMicros, long minCreditMicros, FeedRevision revision) {}

    /** {@code error} is null if the release is complete. */
    record Result(long creditMicros, @Nullable String error) {}

    private record Preview(Feed feed, Offer offer) {}

    List<Offer> quoteRefunds(Parameters parameters) {
        return BrokerCalls.callEach(
                parameters.getObjects("feeds"),
                row -> fetchPreview(FeedKey.parse(row)).offer());
    }

    /** Releases nothing if a feed or its refund is no longer as offered. After that check, one failure does not stop the others. */
    List<Result> releaseFeeds(Parameters parameters) {
        List<Parameters> rows = parameters.getObjects("feeds");
        rows.forEach(row -> viewer.requireWritableOrigin(row.getText("origin")));
        List<Preview> previews = BrokerCalls.callEach(rows, row -> {
            Preview current = fetchPreview(FeedKey.parse(row));
            if (current.offer().creditMicros() < row.getValue("min_credit_micros", Long.class)
                    || !current.offer()
                            .revision()
                            .toString()
                            .equals(row.getValue("revision", FeedRevision.class).toString())) {
                throw new HttpException(
                        409, current.offer().feedId() + " or its refund has changed, so nothing was released.");
            }
            return current;
        });
        Set<String> down = downDomains.get();
        return BrokerCalls.callEach(previews, preview -> releaseFeed(preview, down));
    }

    /** The feed is read before its refund, so that the preconditions detect any change between the two calls. */
    private Preview fetchPreview(FeedKey key) {
        BrokerClient client = viewer.requireOrigin(key.origin());
        Feed feed = client.getFeed(key.feedId())
                .orElseThrow(() -> new HttpException(404, "there is no feed " + key.feedId()));
        long creditMicros = client.getFeedRefund(key.feedId()).creditMicros();
        return new Preview(
                feed,
                new Offer(
                        key.origin(),
                        key.feedId(),
                        creditMicros,
                        creditMicros - RunningCosts.computeMaxDecreaseMicros(feed, creditMicros),
                        FeedRevision.RELEASE.withExpectedFeed(feed)));
    }

    private Result releaseFeed(Preview preview, Set<String> down) {
        Feed feed = preview.feed();
        BrokerClient client = viewer.requireOrigin(feed.origin());
        List<String> silentDomains = feed.reservations().stream()
                .flatMap(part -> part.hops().stream())
                .map(Hop::domain)
                .filter(down::contains)
                .distinct()
                .toList();
        Callable<Result> release = () -> {
            if (!feed.isReleased()) {
                client.reviseFeed(
                        feed.feedId(),
                        "console-" + UUID.randomUUID(),
                        preview.offer().revision());
            }
            long creditMicros =
                    feed.netMicros() - client.releaseFeed(feed.feedId()).netMicros();
            index.getMonitor(feed.origin()).fetchDetails(feed.feedId());
            return new Result(creditMicros, null);
        };
        try {
            return BrokerCalls.callAny(
                    List.of(release), silentDomains.isEmpty() ? BrokerCalls.NO_TIMEOUT : DOWN_CARRIER_TIMEOUT);
        } catch (BrokerException failure) {
            return new Result(0, feed.feedId() + ": " + failure.getMessage());
        } catch (HttpException _) {
            return new Result(
                    0,
                    "%s waits for %s, which is down. A reservation that the panel shows as releasing needs no further action."
                            .formatted(feed.feedId(), String.join(", ", silentDomains)));
        }
    }
}
