package io.bwbroker.core.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.StateMachine;
import io.bwbroker.core.api.StateMachine.Urgency;
import io.bwbroker.core.model.codec.AttemptKey;
import io.bwbroker.core.model.codec.DecodedAttempt;
import io.bwbroker.core.model.codec.EncodedMessage;
import io.bwbroker.core.model.codec.EntryEncoder;
import io.bwbroker.core.model.codec.LoggedRecord;
import io.bwbroker.core.model.codec.RecordCodec;
import io.bwbroker.core.model.store.AttemptRecordKeys;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Deposit;
import io.bwbroker.proto.DepositChunkRecord;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.StateHeader;
import io.bwbroker.proto.Termination;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The pending end of the log during one term of leadership. A record changes the in-memory state when it is
 * appended, so that admission sees it, and the store when it is durable. Whatever is derived from the state must therefore
 * wait for a durable entry before it leaves the node as a binding answer.
 */
public final class LeaderLog {
    /** The replication library rejects a larger entry, which stops the node. */
    public static final int MAX_ENTRY_BYTES = 8 << 20;

    /** For the members of one transaction. */
    public static final int MAX_ATOMIC_BYTES = 9 << 19;

    /** Bulk work yields the state thread once it has appended this much. Each record of a large feed rewrites its row. */
    public static final int MAX_BATCH_BYTES = 512 << 10;

    /** Or after this time, because a small record can follow from the evaluation of a large feed. */
    static final long MAX_BATCH_MS = 20;

    private static final int TARGET_ENTRY_BYTES = 256 << 10;
    private static final long MAX_BACKLOG_BYTES = 8 << 20;

    private final int term;
    private final DomainState state;
    private final KeyValueStore store;
    private final LongSupplier clockMs;
    private final Map<ByteString, MessageLite> pendingRows = new HashMap<>();
    private final AttemptRecordFinder attemptRecords;
    private final RowCache cache = new RowCache();
    private final EntryEncoder encoder = new EntryEncoder();
    private final Deque<PendingEntry> unproposedEntries = new ArrayDeque<>();
    private final Deque<PendingEntry> proposedEntries = new ArrayDeque<>();
    /** Those that are between two pages. */
    private final List<Draft> watchedDrafts = new ArrayList<>();
    /** The one whose step is running. */
    private @Nullable Draft activeDraft;

    private Consumer<Runnable> depositBarrier = Runnable::run;
    private long backlogBytes;
    private long readVersion;
    private long appendedBytes;
    private long durableEntryCount;
    private boolean hasReadPendingRow;
    private boolean atomic;
    private boolean rolledBack;

    /** Found to have no attempt record since the last append. Its handler asks again at once. */
    private @Nullable LocalAttempt newAttempt;

    public LeaderLog(int term, DomainState state, KeyValueStore store, LongSupplier clockMs) {
        this.term = term;
        this.clockMs = clockMs;
        this.state = state;
        this.store = store;
        attemptRecords = new AttemptRecordFinder(store, state.getLedger());
        state.setPendingActions(() -> Stream.concat(proposedEntries.stream(), unproposedEntries.stream())
                .flatMap(entry -> entry.getRollbackActions().stream()));
    }

    public int getTerm() {
        return term;
    }

    /** Returns a number that stays the same only while no row changes, and no {@link Draft} starts or ends a page. */
    public long getReadVersion() {
        return readVersion;
    }

    /** Returns the size of the records appended in this term. */
    public long getAppendedBytes() {
        return appendedBytes;
    }

    public PendingEntry append(LogRecord.Builder builder) {
        LogRecord record = builder.build();
        return append(new LoggedRecord.Message(record, RecordCodec.encodeRecord(record)));
    }

    /** Returns the entry that has {@code record}, unless a {@link Draft} stages it. */
    public PendingEntry append(LoggedRecord record) {
        PendingEntry entry = getOpenEntry();
        if (activeDraft != null && activeDraft.isStaging()) {
            activeDraft.stageRows(record.toLogRecord());
            activeDraft.stageAction(() -> append(record));
            readVersion++;
            return entry;
        }
        encoder.addRecord(record.getRecord());
        entry.addSize(record.getRecord().size());
        backlogBytes += record.getRecord().size();
        readVersion++;
        appendedBytes += record.getRecord().size();
        newAttempt = null;
        state.applyRecord(record, entry);
        return entry;
    }

    /**
     * Returns an entry that is proposed after this call. Its completion shows that everything read so far is durable,
     * and that this node was still the leader.
     */
    public PendingEntry getOpenEntry() {
        PendingEntry entry = unproposedEntries.peekLast();
        if (entry == null || (entry.getSizeBytes() >= TARGET_ENTRY_BYTES && !atomic)) {
            if (entry != null) {
                closeEntry(entry);
            }
            entry = new PendingEntry(pendingRows, watchedDrafts, attemptRecords, clockMs.getAsLong());
            StateHeader header = state.getHeader();
            entry.onRollback(() -> state.resetHeader(header));
            unproposedEntries.add(entry);
        }
        return entry;
    }

    /** Puts all records that {@code appender} appends into one entry, and returns it. The caller has bounded their size. */
    public PendingEntry appendAtomically(Runnable appender) {
        PendingEntry entry = getOpenEntry();
        boolean wasAtomic = atomic;
        atomic = true;
        try {
            appender.run();
        } finally {
            atomic = wasAtomic;
        }
        return entry;
    }

    /** Runs {@code action} at once, or when the {@link Draft} that stages the records publishes them. */
    public void runWhenAppended(Runnable action) {
        if (activeDraft != null && activeDraft.isStaging()) {
            activeDraft.stageAction(action);
        } else {
            action.run();
        }
    }

    /** Forgets the drafts of a {@link Scheduler} that runs no longer. */
    public void discardDrafts() {
        watchedDrafts.clear();
    }

    /** Returns the draft that was active before. */
    @Nullable
    Draft setActiveDraft(@Nullable Draft draft) {
        Draft previous = activeDraft;
        activeDraft = draft;
        readVersion++;
        return previous;
    }

    void watchDraft(Draft draft) {
        watchedDrafts.add(draft);
    }

    void unwatchDraft(Draft draft) {
        watchedDrafts.remove(draft);
    }

    /** Logs the chunks of {@code deposit}, so that a replica needs no rule to derive them. */
    public void appendDeposit(Deposit deposit) {
        DepositTable.createChunks(state.getHeaderView(), deposit)
                .forEach(chunk -> append(LogRecord.newBuilder()
                        .setDepositChunk(DepositChunkRecord.newBuilder().setChunk(chunk))));
    }

    /** {@code subject} is a reservation ID, or the neighbour of a write-off. */
    public @Nullable Termination findTermination(String subject) {
        return find(Table.TERMINATION.createKey(ByteString.copyFromUtf8(subject)), Termination.parser());
    }

    public @Nullable Group findGroup(ByteString groupKey) {
        return find(groupKey, Group.parser());
    }

    /** {@code barrier} runs an action once the witnesses have the deposits of all durable entries. */
    public void setDepositBarrier(Consumer<Runnable> barrier) {
        depositBarrier = barrier;
    }

    /** Runs {@code action} once the witnesses have the deposits of all durable entries. */
    public void runWhenDeposited(Runnable action) {
        depositBarrier.accept(action);
    }

    /** Runs {@code action} once every record appended so far is durable. It proves no leadership. */
    public void runWhenAllDurable(Runnable action) {
        PendingEntry last = unproposedEntries.isEmpty() ? proposedEntries.peekLast() : unproposedEntries.peekLast();
        if (last == null) {
            action.run();
        } else {
            last.runWhenDurable(action);
        }
    }

    /** Returns the number of entries that have been proposed in this term. */
    public long getProposedCount() {
        return durableEntryCount + proposedEntries.size();
    }

    /**
     * Passes on the result of {@code query}, which depends only on rows, once it is linearizable for a call that arrived after
     * {@code proposedCount} entries. It needs no barrier of its own if a later entry is durable, and so is each row that it has read.
     */
    public <T> void readRows(long proposedCount, Supplier<T> query, Consumer<T> onResult) {
        // A cached feed would hide its rows.
        readVersion++;
        hasReadPendingRow = false;
        T result = query.get();
        if (hasReadPendingRow || durableEntryCount <= proposedCount) {
            getOpenEntry().runWhenDurable(() -> onResult.accept(result));
        } else {
            onResult.accept(result);
        }
    }

    public @Nullable AttemptRecord findAttemptRecord(ByteString attempt) {
        ByteString key = Table.ATTEMPT_RECORD.createKey(attempt);
        DecodedAttempt unchanged = findUnchangedAttempt(key);
        return unchanged == null ? find(key, AttemptRecord.parser()) : attemptRecords.findAttemptRecord(unchanged);
    }

    public @Nullable AttemptRecord findAttemptRecord(LocalAttempt local) {
        if (local == newAttempt) {
            return null;
        }
        AttemptRecord row = find(local.getAttemptRecordKey(), AttemptRecord.parser());
        return row != null ? row : attemptRecords.findAttemptRecord(local);
    }

    /** Returns whether {@link #findAttemptRecord} would answer without reading the disk. */
    boolean isAttemptRecordResident(LocalAttempt local) {
        ByteString key = local.getAttemptRecordKey();
        if (!isRowResident(key)) {
            return false;
        }
        if (find(key, AttemptRecord.parser()) != null) {
            return true;
        }
        boolean resident = attemptRecords.isResident(local);
        newAttempt = resident && !attemptRecords.hasResult() ? local : null;
        return resident;
    }

    public @Nullable Reservation findReservation(ByteString reservationKey) {
        if (activeDraft != null && activeDraft.readRow(reservationKey) instanceof Reservation staged) {
            return staged;
        }
        Reservation open = state.findOpenReservation(reservationKey);
        hasReadPendingRow |= open != null;
        return open != null ? open : find(reservationKey, Reservation.parser());
    }

    /** Returns whether so many records await replication that the domain must start no new work. */
    public boolean isBacklogFull() {
        return backlogBytes > MAX_BACKLOG_BYTES;
    }

    public boolean isBacklogHalfFull() {
        return backlogBytes > MAX_BACKLOG_BYTES / 2;
    }

    public Urgency getUrgency() {
        PendingEntry first = unproposedEntries.peekFirst();
        if (first == null) {
            return Urgency.NONE;
        }
        if (unproposedEntries.size() > 1) {
            return Urgency.FULL;
        }
        return first.isAwaited() ? Urgency.AWAITED : Urgency.DEFERRED;
    }

    /** As {@link StateMachine#getDeadlineMs}. */
    public long getDeadlineMs(int budgetMs) {
        PendingEntry first = unproposedEntries.peekFirst();
        return first == null ? StateMachine.NO_DEADLINE : first.getDeadlineMs(budgetMs);
    }

    public byte[] pollEntry() {
        PendingEntry entry = unproposedEntries.removeFirst();
        if (unproposedEntries.isEmpty()) {
            closeEntry(entry);
        }
        proposedEntries.add(entry);
        return entry.takeSerialized();
    }

    private void closeEntry(PendingEntry entry) {
        state.writeHeader(entry);
        entry.setSerialized(encoder.finishEntry(DomainState.FORMAT_VERSION, entry.getTimeMs()));
    }

    public void completeOldestEntry() {
        PendingEntry entry = proposedEntries.removeFirst();
        durableEntryCount++;
        backlogBytes -= entry.getSizeBytes();
        entry.writeToStore(store, state.getLedger(), cache);
    }

    /** Reverts the state to that of the durable log. */
    public void rollBack() {
        rolledBack = true;
        unproposedEntries.reversed().forEach(PendingEntry::rollBack);
        proposedEntries.reversed().forEach(PendingEntry::rollBack);
        state.setPendingActions(Stream::empty);
    }

    /** Returns the row of {@code key}, as the appended records leave it. */
    @SuppressWarnings("unchecked")
    public <T extends MessageLite> @Nullable T find(ByteString key, Parser<T> parser) {
        MessageLite row = findInMemory(key);
        if (row != null) {
            return (T) EncodedMessage.decode(row);
        }
        row = store.get(key, parser);
        if (row != null) {
            cache.addRow(key, row);
        }
        return (T) row;
    }

    /** Returns whether {@link #find} or {@link #findAttemptRecord} would answer without reading the disk. */
    boolean isResident(ByteString key) {
        if (!isRowResident(key)) {
            return false;
        }
        DecodedAttempt unchanged = findUnchangedAttempt(key);
        return unchanged == null || attemptRecords.isResident(unchanged);
    }

    private boolean isRowResident(ByteString key) {
        return findInMemory(key) != null || store.isResident(key);
    }

    /** Reads in the background what {@link #isResident} misses. */
    void prefetch(ByteString key, Runnable onLoaded) {
        Runnable ledgerRead = () -> {
            DecodedAttempt unchanged = findUnchangedAttempt(key);
            if (unchanged != null) {
                attemptRecords.prefetch(unchanged, this::readWhenResident, onLoaded);
            } else {
                onLoaded.run();
            }
        };
        readWhenResident(key, ledgerRead);
    }

    /** {@code read} does not run after a rollback, because the store's content may then have been replaced. */
    private void readWhenResident(ByteString key, Runnable read) {
        if (store.isResident(key)) {
            read.run();
        } else {
            store.prefetch(key, () -> {
                if (!rolledBack) {
                    read.run();
                }
            });
        }
    }

    /** Returns the attempt in {@code key}, if that is the key of an attempt record without a row, which the ledger may have. */
    private @Nullable DecodedAttempt findUnchangedAttempt(ByteString key) {
        return Table.ATTEMPT_RECORD.containsKey(key) && find(key, AttemptRecord.parser()) == null
                ? DecodedAttempt.decodeUntrusted(new AttemptKey(AttemptRecordKeys.getAttempt(key)), null)
                : null;
    }

    private @Nullable MessageLite findInMemory(ByteString key) {
        MessageLite staged = activeDraft == null ? null : activeDraft.readRow(key);
        MessageLite row = staged != null ? staged : pendingRows.get(key);
        hasReadPendingRow |= row != null;
        return row != null ? row : cache.findRow(key);
    }
}
