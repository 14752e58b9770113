package io.bwbroker.core.migration;

import com.google.protobuf.ByteString;
import io.bwbroker.core.migration.FeedRepair.FeedUpdate;
import io.bwbroker.core.migration.FeedRepair.RowUpdate;
import io.bwbroker.core.migration.FeedRepair.Update;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.Page;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedTreeNode;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Builds the feeds of the reservations that format versions 1 and 2 have stored. Two sweeps fill the index of {@link FeedTrees}, and a
 * third appends the updates of {@link FeedRepair}. None appends what is already stored, so a new leader starts again with the first.
 */
public final class FeedMigration {
    private final FeedStore feeds;
    private final LeaderLog log;
    private final StoreReader reader;
    private final Sweep<FeedTreeNode> reservationSweep;
    private final List<Runnable> completionActions = new ArrayList<>();
    private boolean running;

    /** A row has changed since the running sweeps have read it. */
    private boolean outdated;

    public FeedMigration(FeedStore feeds, StoreReader reader, String domainId) {
        this.feeds = feeds;
        this.log = reader.log();
        this.reader = reader;
        reservationSweep = new Sweep<>(
                reader, () -> (history, cursor) -> new FeedTrees(history).listMissingNodes(cursor), this::appendNode);
        Sweep<FeedTreeNode> creditSweep = new Sweep<>(
                reader,
                () -> (history, cursor) -> new FeedTrees(history).listCreditedNodes(domainId, cursor),
                this::appendNode);
        Sweep<Update> updateSweep = new Sweep<>(reader, () -> FeedMigration::listUpdates, this::appendUpdate);
        reservationSweep.setCompletionListener(creditSweep::start);
        creditSweep.setCompletionListener(updateSweep::start);
        updateSweep.setCompletionListener(this::finishPass);
    }

    /** Starts a pass in a later task. If one is running, the new one follows it. */
    public void start() {
        outdated = running;
        if (!running) {
            running = true;
            if (feeds.isIndexed()) {
                log.append(LogRecord.newBuilder().setFeedsReplayed(false));
            }
            reader.scheduler().enqueue(reservationSweep::start);
        }
    }

    /** Stores the feed in each of {@code openRows} that lacks it, so that other changes of that feed wait for it. */
    public void lockFeeds(Collection<Reservation> openRows) {
        for (Reservation row : List.copyOf(openRows)) {
            if (LegacyMembers.lacksFeed(row) && row.getPhase() != Reservation.Phase.RELEASING) {
                log.append(LogRecord.newBuilder()
                        .addRelatedReservations(assignFeed(row))
                        .setSkipsDeposit(true));
            }
        }
    }

    /** As {@link #assignFeed}, for a reservation that is about to join its feed. It replaces provisional values. */
    public Reservation assignFinalFeed(Reservation pending) {
        Reservation parent = pending.getMigrated() && feeds.isIndexed()
                ? feeds.findReservation(pending.getCustomer(), LegacyMembers.getParentId(pending))
                : null;
        if (parent == null) {
            return assignFeed(pending);
        }
        Reservation member = LegacyMembers.joinFeed(pending, parent);
        if (!LegacyMembers.isNewBackup(pending)) {
            return member;
        }
        FeedState feed = feeds.getFeed(parent);
        return feed.feed().getReleased()
                ? LegacyMembers.startFeed(pending)
                : member.toBuilder()
                        .setLegId(LegacyMembers.selectLegId(pending, feed))
                        .build();
    }

    public void addCompletionAction(Runnable action) {
        completionActions.add(action);
    }

    /** Returns {@code reservation} with its feed and leg. They are provisional if the pass has yet to reach it. */
    public Reservation assignFeed(Reservation reservation) {
        if (!LegacyMembers.lacksFeed(reservation)) {
            return reservation;
        }
        SequencedMap<String, Reservation> chain = new LinkedHashMap<>();
        Reservation parent = reservation;
        while (parent != null
                && LegacyMembers.lacksFeed(parent)
                && chain.putIfAbsent(parent.getRequestId(), parent) == null) {
            parent = feeds.findReservation(parent.getCustomer(), LegacyMembers.getParentId(parent));
        }
        for (Reservation row : chain.sequencedValues().reversed()) {
            parent = assignRow(row, parent);
        }
        return Objects.requireNonNull(parent);
    }

    private Reservation assignRow(Reservation row, @Nullable Reservation parent) {
        if (parent == null) {
            // A restore can lose the primary of a backup, which then is a feed of its own.
            return LegacyMembers.startFeed(row);
        }
        Reservation.Builder member = LegacyMembers.joinFeed(row, parent).toBuilder();
        Reservation stored = log.findReservation(Reservations.createKey(row));
        if (stored != null && !stored.getFeedId().isEmpty()) {
            member.setFeedId(stored.getFeedId()).setLegId(stored.getLegId());
        } else if (LegacyMembers.isNewBackup(row)) {
            member.setLegId(LegacyMembers.selectLegId(row, feeds.getFeed(parent)));
        }
        return member.build();
    }

    private void appendNode(FeedTreeNode node) {
        log.append(LogRecord.newBuilder().setFeedTreeNode(node));
    }

    private void appendUpdate(Update update) {
        switch (update) {
            case RowUpdate row
            when isCurrent(row.stored()) ->
                log.append(LogRecord.newBuilder()
                        .addRelatedReservations(row.assigned())
                        .setSkipsDeposit(true));
            case FeedUpdate feed
            when isCurrent(feed) -> {
                LogRecord.Builder record = feeds.createRecord(feed.feed(), Event.getDefaultInstance());
                if (feed.storedRow() == null) {
                    // No health has been reported that this could change.
                    record.getFeedBuilder().clearEvents();
                }
                // The restore of an old backup migrates again, and its result must not supersede later deposits.
                log.append(record.setSkipsDeposit(true));
            }
            default -> outdated = true;
        }
    }

    private boolean isCurrent(FeedUpdate update) {
        Feed feed = update.feed().feed();
        return Objects.equals(update.storedRow(), feeds.findRow(feed.getCustomer(), feed.getFeedId()))
                && update.members().stream().allMatch(this::isCurrent);
    }

    private boolean isCurrent(Reservation row) {
        return row.equals(log.findReservation(Reservations.createKey(row)));
    }

    private void finishPass() {
        running = false;
        if (outdated) {
            start();
        } else {
            log.append(LogRecord.newBuilder().setFeedsReplayed(true)).markAwaited();
            completionActions.forEach(reader.scheduler()::enqueue);
            completionActions.clear();
        }
    }

    private static Page<Update> listUpdates(History history, ByteString cursor) {
        Page<List<FeedTreeNode>> trees = new FeedTrees(history).listTrees(cursor);
        return new Page<>(
                trees.rows().stream()
                        .flatMap(nodes -> new FeedRepair(history, nodes).listUpdates().stream())
                        .toList(),
                trees.nextCursor());
    }
}
