package io.bwbroker.core.origin.releases;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.feed.FeedEditor;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.attempts.Operation;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.feeds.ReleasePage;
import io.bwbroker.core.state.Job;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Scheduler;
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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Begins the releases in {@code Feed.pending_releases}, one {@link ReleasePage} for each round of replication. Such a feed is due for the
 * {@code Rerouter}, so a new leader continues without a call. Calls about the feed wait until all of its releases have begun.
 */
public final class PendingReleases {
    private static final class FeedRelease extends Operation {
        final String customer;
        final String feedId;

        FeedRelease(String customer, String feedId) {
            this.customer = customer;
            this.feedId = feedId;
        }

        @Override
        public void onSignal(Signal signal) {
            throw new IllegalStateException("feedId=" + feedId + " has registered no attempt");
        }
    }

    private final LeaderLog log;
    private final Scheduler scheduler;
    private final Feeds feeds;
    private final Releases releases;

    /** The feeds take turns. */
    private final SequencedMap<ByteString, FeedRelease> releasesByFeedKey = new LinkedHashMap<>();

    public PendingReleases(LeaderLog log, Scheduler scheduler, Feeds feeds, Releases releases) {
        this.log = log;
        this.scheduler = scheduler;
        this.feeds = feeds;
        this.releases = releases;
    }

    /** Continues the pending releases of a feed, and returns the operation to wait for, or null if it has none. */
    @Nullable
    public Operation resumeFeed(String customer, String feedId) {
        Feed row = feeds.findRow(customer, feedId);
        if (row == null || row.getPendingReleasesCount() == 0) {
            return null;
        }
        if (releasesByFeedKey.isEmpty()) {
            schedulePage();
        }
        return releasesByFeedKey.computeIfAbsent(
                StoreKeys.createFeedKey(customer, feedId), _ -> new FeedRelease(customer, feedId));
    }

    /** Starts the releases of {@code releasing}, which are stored as {@code RELEASING}, in pages. It omits those that end meanwhile. */
    public void startReleases(List<Reservation> releasing, Consumer<List<Release>> onStarted) {
        List<Release> started = new ArrayList<>();
        Job job = new Job(scheduler, () -> true);
        job.addSteps(releasing, (Reservation row) -> {
            Release release = releases.resumeRelease(row);
            if (release != null) {
                started.add(release);
            }
        });
        job.start(() -> onStarted.accept(started));
    }

    private void schedulePage() {
        log.getOpenEntry().runWhenDurable(() -> scheduler.schedule(0, this::appendPage));
    }

    private void appendPage() {
        ReleasePage page = new ReleasePage(feeds, log);
        List<FeedRelease> finished = new ArrayList<>();
        while (!releasesByFeedKey.isEmpty() && !page.isFull()) {
            Map.Entry<ByteString, FeedRelease> first = releasesByFeedKey.pollFirstEntry();
            if (appendFeed(page, first.getValue())) {
                finished.add(first.getValue());
            } else {
                releasesByFeedKey.put(first.getKey(), first.getValue());
            }
        }
        boolean remains = !releasesByFeedKey.isEmpty();
        startReleases(page.listReleasing(), _ -> {
            if (remains) {
                schedulePage();
            }
            finished.forEach(release -> release.notifyListeners(Reservation.getDefaultInstance()));
        });
    }

    /** Returns whether no release of the feed remains pending. */
    private boolean appendFeed(ReleasePage page, FeedRelease release) {
        FeedState feed = Objects.requireNonNull(feeds.findStored(release.customer, release.feedId));
        FeedEditor editor = new FeedEditor(feed).clearPendingReleases();
        log.appendAtomically(() -> {
            for (PendingRelease pending : feed.feed().getPendingReleasesList()) {
                page.appendReleases(editor, pending);
            }
            log.append(feeds.createRecord(editor.buildState(feeds.getTopology()), Event.getDefaultInstance()));
        });
        return editor.getState().feed().getPendingReleasesCount() == 0;
    }
}
