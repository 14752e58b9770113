package io.bwbroker.core.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.bwbroker.core.api.StateMachine;
import io.bwbroker.core.model.ledger.Ledger;
import io.bwbroker.core.model.ledger.LedgerChange;
import io.bwbroker.core.model.store.KeyValueStore;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A log entry of the leader that is not known to be durable, with its deferred store writes and its waiters. */
public final class PendingEntry implements Transaction {
    private enum Kind {
        INSERT,
        PUT,
        PUT_FINAL
    }

    /** A null value is a delete. A {@code visible} row is in {@code pendingRows}. */
    private record Write(ByteString key, @Nullable MessageLite value, Kind kind, boolean visible) {}

    private static final SetupRound[] ROUNDS = SetupRound.values();

    private final Map<ByteString, MessageLite> pendingRows;
    private final List<Draft> watchedDrafts;
    private final AttemptRecordFinder attemptRecords;
    private final long timeMs;

    /** Each a {@link Write} or a {@link LedgerChange}. */
    private final List<Object> writes = new ArrayList<>();

    private final List<Runnable> rollbackActions = new ArrayList<>();
    private final List<Runnable> durableActions = new ArrayList<>();
    private final Map<SetupRound, Long> earliestArrivalsMs = new EnumMap<>(SetupRound.class);
    /** Set from the last record until the proposal. */
    private byte @Nullable [] serialized;

    private int sizeBytes;
    private boolean awaited;
    private boolean durable;
    private boolean decidesLocalMember;

    /** {@code pendingRows} makes the rows that handlers look up readable until they reach the store. */
    PendingEntry(
            Map<ByteString, MessageLite> pendingRows,
            List<Draft> watchedDrafts,
            AttemptRecordFinder attemptRecords,
            long timeMs) {
        this.watchedDrafts = watchedDrafts;
        this.attemptRecords = attemptRecords;
        this.pendingRows = pendingRows;
        this.timeMs = timeMs;
    }

    @Override
    public long getTimeMs() {
        return timeMs;
    }

    /** Asks for prompt replication. An entry that nobody awaits waits briefly for one that is. */
    public void markAwaited() {
        awaited = true;
    }

    /** As {@link #markAwaited()}, and makes the entry due when {@code round} of a request that arrived at {@code arrivalMs} is. */
    public void markAwaited(SetupRound round, long arrivalMs) {
        awaited = true;
        earliestArrivalsMs.merge(round, arrivalMs, Math::min);
    }

    /** The entry decides a member of a group that crosses no border, and that only its deposit could therefore return. */
    public void markLocalMember() {
        decidesLocalMember = true;
    }

    public boolean hasLocalMember() {
        return decidesLocalMember;
    }

    /** Runs {@code action} once the entry is durable, at once if it is, and never if leadership is lost first. */
    public void runWhenDurable(Runnable action) {
        if (durable) {
            action.run();
        } else {
            awaited = true;
            durableActions.add(action);
        }
    }

    @Override
    public void addLedgerChange(LedgerChange change) {
        writes.add(change);
        if (change instanceof LedgerChange.Committed commit) {
            attemptRecords.addPendingCommit(commit);
        }
    }

    @Override
    public void insert(ByteString key, MessageLite value) {
        writes.add(new Write(key, value, Kind.INSERT, false));
    }

    @Override
    public void put(ByteString key, MessageLite value) {
        writes.add(new Write(key, value, Kind.PUT, true));
        putPendingRow(key, value);
    }

    @Override
    public void putFinal(ByteString key, MessageLite value) {
        writes.add(new Write(key, value, Kind.PUT_FINAL, true));
        putPendingRow(key, value);
    }

    @Override
    public void delete(ByteString key) {
        writes.add(new Write(key, null, Kind.PUT, false));
    }

    @Override
    public void onRollback(Runnable action) {
        rollbackActions.add(action);
    }

    @Override
    public void onDurable(Runnable action) {
        durableActions.add(action);
    }

    void addSize(int recordBytes) {
        sizeBytes += recordBytes;
    }

    int getSizeBytes() {
        return sizeBytes;
    }

    boolean isAwaited() {
        return awaited;
    }

    long getDeadlineMs(int budgetMs) {
        long deadlineMs = StateMachine.NO_DEADLINE;
        for (SetupRound round : ROUNDS) {
            Long arrivalMs = earliestArrivalsMs.get(round);
            if (arrivalMs != null) {
                deadlineMs = Math.min(deadlineMs, arrivalMs + (budgetMs * round.budgetPercent + 50) / 100);
            }
        }
        return deadlineMs;
    }

    void setSerialized(byte[] logEntry) {
        serialized = logEntry;
    }

    byte[] takeSerialized() {
        byte[] logEntry = Objects.requireNonNull(serialized, "the entry is open or has been proposed");
        serialized = null;
        return logEntry;
    }

    private void putPendingRow(ByteString key, MessageLite value) {
        pendingRows.put(key, value);
        for (int i = 0; i < watchedDrafts.size(); i++) {
            watchedDrafts.get(i).onRowWritten(key);
        }
    }

    private void writeRow(Write write, KeyValueStore store, RowCache cache) {
        if (write.value == null) {
            store.delete(write.key);

        } else if (write.kind == Kind.INSERT) {
            store.insert(write.key, write.value);
        } else if (write.kind == Kind.PUT_FINAL) {
            store.putFinal(write.key, write.value);
        } else {
            store.put(write.key, write.value);
        }
        if (write.visible || write.value == null) {
            cache.updateRow(write.key, write.value);
        }
        // By identity: a later entry may have written an equal value, with another one in between.
        if (write.visible && pendingRows.get(write.key) == write.value) {
            pendingRows.remove(write.key);
        }
    }

    void writeToStore(KeyValueStore store, Ledger ledger, RowCache cache) {
        for (Object write : writes) {
            if (write instanceof Write row) {
                writeRow(row, store, cache);
            } else {
                ledger.applyChange((LedgerChange) write);
            }
            if (write instanceof LedgerChange.Committed commit) {
                attemptRecords.removePendingCommit(commit);
            }
        }
        ledger.finishEntry();
        durable = true;
        for (int i = 0; i < durableActions.size(); i++) {
            durableActions.get(i).run();
        }
        // A hold refers to its entry for as long as it lives.
        writes.clear();
        rollbackActions.clear();
        durableActions.clear();
    }

    List<Runnable> getRollbackActions() {
        return rollbackActions;
    }

    void rollBack() {
        rollbackActions.reversed().forEach(Runnable::run);
    }
}
