package io.bwbroker.core.state;

import io.bwbroker.core.model.codec.AttemptKey;
import io.bwbroker.core.model.codec.DecodedAttempt;
import io.bwbroker.core.model.ledger.Ledger;
import io.bwbroker.core.model.ledger.LedgerChange;
import io.bwbroker.core.model.ledger.Projections;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.proto.AttemptRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds, for a leader, the attempt records that have no row because they have not changed since their commit. */
final class AttemptRecordFinder {
    private final Ledger ledger;
    private final Map<AttemptKey, LedgerChange.Committed> pendingCommits = new HashMap<>();

    /** By serialized attempt. */
    private final RowCache cache = new RowCache();

    private final Ledger.ReadScheduler residentReads;
    private final Consumer<@Nullable AttemptRecord> resultCacher = this::cacheResult;
    private boolean lookupFinished;
    private @Nullable AttemptRecord result;

    AttemptRecordFinder(KeyValueStore store, Ledger ledger) {
        this.ledger = ledger;
        residentReads = (key, read) -> {
            if (store.isResident(key)) {
                read.run();
            }
        };
    }

    /** Makes {@code commit} visible until it is durable. */
    void addPendingCommit(LedgerChange.Committed commit) {
        pendingCommits.put(commit.hold().getAttempt().getAttemptKey(), commit);
        if (commit.hold().getExtension().hasReplacement()) {
            // The release of the replaced allocation follows, and reads it.
            addToCache(Projections.decodeAttemptRecord(commit.hold(), commit.commitRecord()));
        }
    }

    void removePendingCommit(LedgerChange.Committed commit) {
        pendingCommits.remove(commit.hold().getAttempt().getAttemptKey());
    }

    @Nullable
    AttemptRecord findAttemptRecord(DecodedAttempt attempt) {
        loadAttemptRecord(attempt, (_, read) -> read.run());
        return result;
    }

    /** Returns whether {@link #findAttemptRecord} would answer without reading the disk. */
    boolean isResident(DecodedAttempt attempt) {
        return loadAttemptRecord(attempt, residentReads);
    }

    /** Returns whether the last {@link #isResident} has found an attempt record. */
    boolean hasResult() {
        return result != null;
    }

    void prefetch(DecodedAttempt attempt, Ledger.ReadScheduler scheduler, Runnable onLoaded) {
        ledger.findAttemptRecord(attempt, scheduler, attemptRecord -> {
            cacheResult(attemptRecord);
            onLoaded.run();
        });
    }

    /** Sets {@link #result} to the attempt record of {@code attempt}. Returns false if {@code scheduler} has left out a read. */
    private boolean loadAttemptRecord(DecodedAttempt attempt, Ledger.ReadScheduler scheduler) {
        result = (AttemptRecord) cache.findRow(attempt.key());
        if (result != null) {
            return true;
        }
        lookupFinished = false;
        LedgerChange.Committed pending = pendingCommits.get(attempt.getAttemptKey());
        if (pending != null) {
            cacheResult(Projections.decodeAttemptRecord(pending.hold(), pending.commitRecord()));
        } else {
            ledger.findAttemptRecord(attempt, scheduler, resultCacher);
        }
        return lookupFinished;
    }

    private void cacheResult(@Nullable AttemptRecord attemptRecord) {
        lookupFinished = true;
        result = attemptRecord;
        if (attemptRecord != null) {
            addToCache(attemptRecord);
        }
    }

    private void addToCache(AttemptRecord attemptRecord) {
        if (cache.findRow(attemptRecord.getHold().getAttempt()) == null) {
            cache.addRow(attemptRecord.getHold().getAttempt(), attemptRecord);
        }
    }
}
