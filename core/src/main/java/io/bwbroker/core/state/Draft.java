package io.bwbroker.core.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Job} that prepares one atomic change under optimistic concurrency control. It records the keys that its steps read from
 * the {@link LeaderLog}. If a record changes one of them between two pages, the draft is discarded and prepared again. So each step,
 * and the completion, sees what it would if all had run in its own turn. Nothing reaches the log before {@link #publish}, so a failover
 * loses a draft whole.
 */
public final class Draft extends Job {
    /** After this many conflicts a draft runs in one turn, so that other changes cannot starve it. */
    public static final int MAX_CONFLICT_COUNT = 3;

    private final LeaderLog log;
    private final int conflictCount;
    private final IntConsumer restarter;
    private final Set<ByteString> readKeys = new HashSet<>();
    private final Map<ByteString, MessageLite> stagedRows = new HashMap<>();
    private final List<Runnable> stagedActions = new ArrayList<>();
    private Consumer<Runnable> errorHandler = Runnable::run;
    private boolean staging;
    private boolean hasConflict;

    /**
     * @param conflictCount the number of earlier drafts of this change that were discarded
     * @param restarter prepares the change again, with the {@code conflictCount} that it receives
     */
    public Draft(
            LeaderLog log, Scheduler scheduler, BooleanSupplier isNeeded, int conflictCount, IntConsumer restarter) {
        super(scheduler, isNeeded);
        this.log = log;
        this.conflictCount = conflictCount;
        this.restarter = restarter;
    }

    /** Returns a draft that completes within {@link #start}. */
    public static Draft createUnpaged(LeaderLog log, Scheduler scheduler) {
        return new Draft(log, scheduler, () -> true, MAX_CONFLICT_COUNT, _ -> {});
    }

    /** {@code handler} runs each page but the first, and may catch what it throws. That ends the draft. */
    public void setErrorHandler(Consumer<Runnable> handler) {
        errorHandler = handler;
    }

    /**
     * From now on, what the steps append is staged for {@link #publish}, and only they see its reservations, feeds and groups. They must
     * have no other effect, except through {@link LeaderLog#runWhenAppended}.
     */
    public void startStaging() {
        staging = true;
    }

    /** Reports a change of something other than a row that the steps have read. */
    public void markConflict() {
        hasConflict = true;
    }

    /** Appends the staged records in one entry. Only the completion may call it. */
    public void publish() {
        log.appendAtomically(() -> stagedActions.forEach(Runnable::run));
    }

    @Override
    boolean resume() {
        log.unwatchDraft(this);
        boolean[] remains = {false};
        if (isNeeded()) {
            errorHandler.accept(() -> {
                if (hasConflict) {
                    restarter.accept(conflictCount + 1);
                } else {
                    remains[0] = runPage();
                }
            });
        }
        return remains[0];
    }

    @Override
    boolean runSteps(int maxElementCount) {
        Draft outer = log.setActiveDraft(this);
        try {
            boolean remains = super.runSteps(conflictCount < MAX_CONFLICT_COUNT ? maxElementCount : Integer.MAX_VALUE);
            if (remains) {
                log.watchDraft(this);
            }
            return remains;
        } finally {
            log.setActiveDraft(outer);
        }
    }

    boolean isStaging() {
        return staging;
    }

    /** Records the read of {@code key}, and returns its staged row. */
    @Nullable
    MessageLite readRow(ByteString key) {
        readKeys.add(key);
        return stagedRows.get(key);
    }

    void onRowWritten(ByteString key) {
        hasConflict |= readKeys.contains(key);
    }

    void stageAction(Runnable action) {
        stagedActions.add(action);
    }

    /** In the order of {@link RecordApplier}. */
    void stageRows(LogRecord record) {
        if (record.hasGroup()) {
            Group group = record.getGroup();
            stagedRows.put(StoreKeys.createGroupKey(group.getCustomer(), group.getGroupId()), group);
        }
        if (record.hasReservation()) {
            stagedRows.put(Reservations.createKey(record.getReservation()), record.getReservation());
        }
        for (Reservation related : record.getRelatedReservationsList()) {
            stagedRows.put(Reservations.createKey(related), related);
        }
        if (record.getFeed().hasFeed()) {
            Feed feed = record.getFeed().getFeed();
            stagedRows.put(StoreKeys.createFeedKey(feed.getCustomer(), feed.getFeedId()), feed);
        }
    }
}
