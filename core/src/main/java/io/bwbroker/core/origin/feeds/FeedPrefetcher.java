package io.bwbroker.core.origin.feeds;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.flow.LargeLoadQueue;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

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
        prefetchFeeds(customer, requestIds, memberIds -> prefetchReservations(customer, memberIds, task));
    }

    void prefetch(String customer, Collection<String> requestIds, PendingCall<?> call, Runnable task) {
        prefetchFeeds(customer, requestIds, memberIds -> {
            Consumer<Runnable> load = onLoaded -> prefetchReservations(customer, memberIds, onLoaded);
            if (memberIds.size() > MAX_SMALL_LOAD_COUNT) {
                largeLoads.submitLoad(customer, call, load, task);
            } else {
                load.accept(task);
            }
        });
    }

    /** Passes on the request IDs that the rows of the feeds list. */
    private void prefetchFeeds(String customer, Collection<String> requestIds, Consumer<List<String>> handler) {
        prefetchReservations(customer, requestIds, () -> {
            Set<ByteString> feedKeys = new LinkedHashSet<>();
            for (Reservation member : feeds.listReservations(customer, requestIds)) {
                feedKeys.add(StoreKeys.createFeedKey(customer, Reservations.getFeedId(member)));
            }
            prefetchKeys(feedKeys.iterator(), () -> handler.accept(listMemberIds(feedKeys)));
        });
    }

    private List<String> listMemberIds(Set<ByteString> feedKeys) {
        List<String> memberIds = new ArrayList<>();
        for (ByteString key : feedKeys) {
            Feed feed = log.find(key, Feed.parser());
            if (feed != null) {
                memberIds.addAll(feed.getRequestIdsList());
            }
        }
        return memberIds;
    }

    private void prefetchReservations(String customer, Collection<String> requestIds, Runnable task) {
        prefetchKeys(
                Iterators.transform(
                        List.copyOf(requestIds).iterator(),
                        requestId -> StoreKeys.createReservationKey(customer, requestId)),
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
