package io.bwbroker.core.origin.calls;

import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.requests.GroupSize;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedStatus;
import io.bwbroker.proto.Reservation;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Loads the feeds for one answer about a group, up to a size. They can have grown in any way since {@link GroupSize} has checked them. */
final class AnswerFeeds {
    /** For the feeds other than the largest. */
    private static final int MAX_OTHER_BYTES = 6 << 20;

    private final Feeds feeds;
    private final Map<String, FeedState> loadedById = new HashMap<>();
    private final Set<String> omittedIds = new LinkedHashSet<>();
    private final LongSummaryStatistics byteCounts = new LongSummaryStatistics();

    AnswerFeeds(Feeds feeds) {
        this.feeds = feeds;
    }

    /** Returns the feed of {@code member}, or null if the answer omits it. */
    @Nullable
    FeedState findFeed(Reservation member) {
        String feedId = Reservations.getFeedId(member);
        if (omittedIds.isEmpty() && !loadedById.containsKey(feedId)) {
            FeedState feed = feeds.getFeed(member);
            byteCounts.accept(GroupSize.estimateAnswerBytes(feed));
            if (byteCounts.getSum() - byteCounts.getMax() <= MAX_OTHER_BYTES) {
                loadedById.put(feedId, feed);
            }
        }
        if (!loadedById.containsKey(feedId)) {
            omittedIds.add(feedId);
        }
        return loadedById.get(feedId);
    }

    /** As {@link Feeds#addLists}, unless the answer omits the feed. */
    Reservation addLists(Reservation member) {
        FeedState feed = Reservations.isBooked(member) && feeds.isIndexed() ? findFeed(member) : null;
        return feed == null ? member : feed.addLists(member);
    }

    /** Returns the omitted feeds, each with only its ID. */
    List<FeedStatus> listOmitted() {
        return omittedIds.stream()
                .map(feedId -> FeedStatus.newBuilder()
                        .setFeed(Feed.newBuilder().setFeedId(feedId))
                        .build())
                .toList();
    }
}
