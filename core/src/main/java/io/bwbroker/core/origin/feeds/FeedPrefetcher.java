package io.bwbroker.core.origin.feeds;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.flow.LargeLoadQueue;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.Feed;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Loads reservations and their feeds off the state thread, a bounded number in each turn. */
final class FeedPrefetcher {
    private static final int MAX_PREFETCH_COUNT_PER_TURN = 2048;

    /** A call that loads more reservations waits in the {@link LargeLoadQueue}. */
    private static final int MAX_SMALL_LOAD_COUNT = 128;

    private final Feeds feeds;
    private final StoreReader reader;
    private final LeaderLog log;
    private final LargeLoadQueue largeLoads;

    FeedPrefetcher(Feeds feeds, StoreReader reader) {
        this.feeds = feeds;
        this.reader = reader;
        this.log = reader.log();
        this.largeLoads = new LargeLoadQueue(reader);
    }

    void prefetch(String customer, Collection<String> requestIds, Runnable task) {
        prefetchFeeds(customer, requestIds, memberIds -> prefetchReservations(customer, memberIds.stream(), task));
    }

    void prefetch(String customer, Collection<String> requestIds, PendingCall<?> call, Runnable task) {
        prefetchFeeds(customer, requestIds, memberIds -> {
            Consumer<Runnable> load = onLoaded -> prefetchReservations(customer, memberIds.stream(), onLoaded);
            if (memberIds.size() > MAX_SMALL_LOAD_COUNT) {
                largeLoads.submitLoad(customer, call, load, task);
            } else {
                load.accept(task);
            }
        });
    }

    /** Passes on the request IDs that the rows of the feeds list. */
    private void prefetchFeeds(String customer, Collection<String> requestIds, Consumer<List<String>> handler) {
        prefetchReservations(customer, requestIds.stream(), () -> {
            List<ByteString> feedKeys = feeds.listReservations(customer, requestIds).stream()
                    .map(member -> StoreKeys.createFeedKey(customer, Reservations.getFeedId(member)))
                    .distinct()
                    .toList();
            prefetchKeys(
                    feedKeys.iterator(),
                    () -> handler.accept(feedKeys.stream()
                            .flatMap(key -> Stream.ofNullable(log.find(key, Feed.parser())))
                            .flatMap(feed -> feed.getRequestIdsList().stream())
                            .toList()));
        });
    }

    private void prefetchReservations(String customer, Stream<String> requestIds, Runnable task) {
        prefetchKeys(
                requestIds
                        .map(requestId -> StoreKeys.createReservationKey(customer, requestId))
                        .toList()
                        .iterator(),
                task);
    }

    private void prefetchKeys(Iterator<ByteString> keys, Runnable task) {
        for (int count = 0; keys.hasNext(); count++) {
            if (count == MAX_PREFETCH_COUNT_PER_TURN) {
                log.getOpenEntry().runWhenDurable(() -> reader.scheduler().schedule(0, () -> prefetchKeys(keys, task)));
                return;
            }
            ByteString key = keys.next();
            if (!reader.isResident(key)) {
                reader.prefetch(key, () -> prefetchKeys(keys, task));
                return;
            }
        }
        task.run();
    }
}
