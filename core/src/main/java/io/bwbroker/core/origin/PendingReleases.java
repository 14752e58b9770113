package io.bwbroker.core.origin;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.feed.FeedEditor;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.PendingRelease;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Begins the releases in {@code Feed.pending_releases}, one {@link ReleasePage} for each round of replication. Such a feed is due for the
 * {@link Rerouter}, so a new leader continues without a call. Calls about the feed wait until all of its releases have begun.
 */
final class PendingReleases {
    private static final class FeedRelease extends Operation {
        final String customer;
        final String feedId;

        FeedRelease(String customer, String feedId) {
            this.customer = customer;
            this.feedId = feedId;
        }

        @Override
        void onSignal(Signal signal) {
            throw new IllegalStateException("feedId=" + feedId + " has registered no attempt");
        }
    }

    private final Coordinator coordinator;

    /** The feeds take turns. */
    private final SequencedMap<ByteString, FeedRelease> releasesByFeedKey = new LinkedHashMap<>();

    PendingReleases(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    /** Continues the pending releases of a feed, and returns the operation to wait for, or null if it has none. */
    @Nullable
    Operation resumeFeed(String customer, String feedId) {
        Feed row = coordinator.getFeeds().findRow(customer, feedId);
        if (row == null || row.getPendingReleasesCount() == 0) {
            return null;
        }
        if (releasesByFeedKey.isEmpty()) {
            schedulePage();
        }
        return releasesByFeedKey.computeIfAbsent(
                StoreKeys.createFeedKey(customer, feedId), _ -> new FeedRelease(customer, feedId));
    }

    private void schedulePage() {
        coordinator
                .getLog()
                .getOpenEntry()
                .runWhenDurable(() -> coordinator.getScheduler().schedule(0, this::appendPage));
    }

    private void appendPage() {
        ReleasePage page = new ReleasePage(coordinator.getFeeds(), coordinator.getLog());
        List<FeedRelease> finished = new ArrayList<>();
        while (!releasesByFeedKey.isEmpty() && !page.isFull()) {
            Map.Entry<ByteString, FeedRelease> first = releasesByFeedKey.pollFirstEntry();
            if (appendFeed(page, first.getValue())) {
                finished.add(first.getValue());
            } else {
                releasesByFeedKey.put(first.getKey(), first.getValue());
            }
        }
        if (!releasesByFeedKey.isEmpty()) {
            schedulePage();
        }
        page.listReleasing().forEach(coordinator::startRelease);
        finished.forEach(release -> release.notifyListeners(Reservation.getDefaultInstance()));
    }

    /** Returns whether no release of the feed remains pending. */
    private boolean appendFeed(ReleasePage page, FeedRelease release) {
        LeaderLog log = coordinator.getLog();
        FeedState feed = Objects.requireNonNull(FeedState.findStored(log::find, release.customer, release.feedId));
        FeedEditor editor = new FeedEditor(feed).clearPendingReleases();
        log.appendAtomically(() -> {
            for (PendingRelease pending : feed.feed().getPendingReleasesList()) {
                page.appendReleases(editor, pending);
            }
            log.append(coordinator
                    .getFeeds()
                    .createRecord(
                            editor.keepExtraTimes(coordinator.getFeeds().getNowS())
                                    .buildState(),
                            Event.getDefaultInstance()));
        });
        return editor.getState().feed().getPendingReleasesCount() == 0;
    }
}
