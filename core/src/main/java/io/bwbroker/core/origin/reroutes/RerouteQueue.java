package io.bwbroker.core.origin.reroutes;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.Page;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedWatch;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The feeds that the {@link Rerouter} must visit, the earliest start first. It merges those of new notices with passes over the stored
 * watches, which find the rest after a failover, and repeat what has failed. See journal/decisions/cable-cut.md.
 */
final class RerouteQueue {
    /** Beyond this, the feeds that start last are left to the next pass. */
    private static final int MAX_NOTICED_COUNT = 32_768;

    /** Beyond this, a changed feed waits for its turn in the rotation. */
    private static final int MAX_CHANGED_COUNT = 4096;

    private static final Comparator<FeedWatch> ORDER = Comparator.comparingLong(FeedWatch::getStartS)
            .thenComparing(FeedWatch::getCustomer)
            .thenComparing(FeedWatch::getFeedId);

    interface Listener {
        void onPassStarted();

        /** Called for each stored watch, due or not. */
        void onWatchFound();

        void onPageQueued();

        /** {@code stored} may be out of date. The reservations in {@code ignoredIds} are not to be rerouted. */
        boolean needsVisit(FeedState stored, Set<String> ignoredIds);
    }

    /** Reads its next page when the last one has left the queue. */
    private final class WatchSweep {
        /** A row is empty if its feed is not due. */
        final Sweep<Optional<FeedState>> sweep;
        /** The rest of one page, as it was stored. */
        final Deque<FeedState> page = new ArrayDeque<>();

        boolean sweeping;
        long lastStartS;

        WatchSweep(LongSupplier startLimitS) {
            sweep = new Sweep<>(reader, () -> startPass(startLimitS.getAsLong()), this::visitRow);
            sweep.setCompletionListener(() -> sweeping = false);
        }

        private Sweep.PageReader<Optional<FeedState>> startPass(long startsBeforeS) {
            sweeping = true;
            lastStartS = 0;
            imminentRequotes.startPass();
            if (this == allFeeds) {
                futureRequotes.startPass();
            }
            listener.onPassStarted();
            long nowS = clockS.getAsLong();
            return (history, cursor) -> readPage(history, cursor, nowS, startsBeforeS);
        }

        private void visitRow(Optional<FeedState> row) {
            listener.onWatchFound();
            row.ifPresent(feed -> {
                if (page.isEmpty()) {
                    sweep.suspend();
                    reader.scheduler().enqueue(listener::onPageQueued);
                }
                page.add(feed);
                lastStartS = getWatch(feed).getStartS();
            });
        }

        /** Returns the feed of {@code watch} if that is the first of the page. */
        @Nullable
        FeedState pollFeed(FeedWatch watch) {
            if (page.isEmpty() || !getWatch(page.element()).equals(watch)) {
                return null;
            }
            if (page.size() == 1) {
                sweep.resume();
            }
            return page.remove();
        }
    }

    private final StoreReader reader;
    private final LongSupplier clockS;
    private final Listener listener;
    private final NavigableSet<FeedWatch> noticedFeeds = new TreeSet<>(ORDER);
    /** The feeds with a refusal that were stored since their last visit. Their price limit may have risen. */
    private final SequencedSet<FeedWatch> changedFeeds = new LinkedHashSet<>();

    private final RequoteQuota imminentRequotes = new RequoteQuota();
    private final RequoteQuota futureRequotes = new RequoteQuota();
    private final WatchSweep allFeeds;
    /** Repeats the running feeds while a long pass of {@link #allFeeds} is beyond them. */
    private final WatchSweep imminentFeeds;

    RerouteQueue(StoreReader reader, LongSupplier clockS, Listener listener) {
        this.reader = reader;
        this.clockS = clockS;
        this.listener = listener;
        this.allFeeds = new WatchSweep(() -> Long.MAX_VALUE);
        this.imminentFeeds = new WatchSweep(this::getImminentEndS);
    }

    static FeedWatch getWatch(FeedState feed) {
        return getWatch(feed.feed());
    }

    private static FeedWatch getWatch(Feed row) {
        return row.getWatch().toBuilder().clearDueS().build();
    }

    boolean isImminent(FeedWatch watch) {
        return watch.getStartS() < getImminentEndS();
    }

    long countImminent(Collection<FeedWatch> watches) {
        long endS = getImminentEndS();
        return watches.stream().filter(watch -> watch.getStartS() < endS).count();
    }

    void addNoticedFeed(FeedState feed) {
        if (noticedFeeds.add(getWatch(feed)) && noticedFeeds.size() > MAX_NOTICED_COUNT) {
            noticedFeeds.pollLast();
        }
    }

    void addChangedFeed(Feed row) {
        if (row.getRefusedReroutesCount() > 0
                && changedFeeds.add(getWatch(row))
                && changedFeeds.size() > MAX_CHANGED_COUNT) {
            changedFeeds.removeFirst();
        }
    }

    /** If a pass is running, the new one follows it. */
    void startPass() {
        allFeeds.sweep.start();
    }

    /** Starts a pass over all feeds, or else returns false. It then repeats the imminent ones if the running pass has left them. */
    boolean repeatPass() {
        if (!allFeeds.sweeping) {
            startPass();
            return true;
        }
        if (allFeeds.lastStartS >= getImminentEndS() && !imminentFeeds.sweeping) {
            imminentFeeds.sweep.start();
        }
        return false;
    }

    /** Removes and returns the next feed, or null if there is none or it fails {@code startCheck}. */
    @Nullable
    FeedWatch pollFeed(Predicate<FeedWatch> startCheck) {
        for (FeedWatch next = findFirst(); next != null && startCheck.test(next); next = findFirst()) {
            FeedState imminent = imminentFeeds.pollFeed(next);
            FeedState other = allFeeds.pollFeed(next);
            FeedState stored = imminent != null ? imminent : other;
            if (noticedFeeds.remove(next)
                    || (stored != null && listener.needsVisit(stored, selectIgnoredIds(next, stored)))) {
                return next;
            }
        }
        return null;
    }

    /** Returns the reservations with a lasting refusal, unless this pass quotes them again. */
    private Set<String> selectIgnoredIds(FeedWatch watch, FeedState stored) {
        Set<String> refusedIds = Maps.filterValues(stored.feed().getRefusedReroutesMap(), lasting -> lasting)
                .keySet();
        boolean isSelected = !refusedIds.isEmpty() && getRequoteQuota(watch).selectNextFeed();
        return changedFeeds.remove(watch) || isSelected ? Set.of() : refusedIds;
    }

    RequoteQuota getRequoteQuota(FeedWatch watch) {
        return isImminent(watch) ? imminentRequotes : futureRequotes;
    }

    private @Nullable FeedWatch findFirst() {
        return Stream.concat(
                        noticedFeeds.isEmpty() ? Stream.empty() : Stream.of(noticedFeeds.first()),
                        Stream.of(imminentFeeds, allFeeds)
                                .filter(source -> !source.page.isEmpty())
                                .map(source -> getWatch(source.page.element())))
                .min(ORDER)
                .orElse(null);
    }

    private long getImminentEndS() {
        return clockS.getAsLong() + Disruptions.IMMINENT_DURATION_S;
    }

    private static Page<Optional<FeedState>> readPage(
            History history, ByteString cursor, long nowS, long startsBeforeS) {
        Page<FeedWatch> watches = history.listPage(
                StoreKeys.Table.FEED_WATCH, FeedWatch.parser(), StoreKeys::createWatchKey, cursor, Sweep.PAGE_SIZE);
        List<Optional<FeedState>> rows = watches.rows().stream()
                .takeWhile(watch -> watch.getStartS() < startsBeforeS)
                .map(watch -> Optional.ofNullable(
                        watch.getDueS() > nowS
                                ? null
                                : FeedState.findStored(history.view()::get, watch.getCustomer(), watch.getFeedId())))
                .toList();
        return new Page<>(rows, rows.size() < watches.rows().size() ? null : watches.nextCursor());
    }
}
