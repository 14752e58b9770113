package io.bwbroker.core.state;

import io.bwbroker.core.model.codec.AttemptKey;
import io.bwbroker.core.model.codec.DecodedAttempt;
import io.bwbroker.core.model.ledger.Ledger;
import io.bwbroker.core.model.ledger.LedgerChange;
import io.bwbroker.core.model.ledger.Projections;
import io.bwbroker.core.model.store.KeyValueStore;
import io.bwbroker.proto.Segment;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds, for a leader, the segments that have no row because they have not changed since their commit. */
final class SegmentFinder {
    private final Ledger ledger;
    private final Map<AttemptKey, LedgerChange.Committed> pendingCommits = new HashMap<>();

    /** By serialized attempt. */
    private final RowCache cache = new RowCache();

    private final Ledger.ReadScheduler residentReads;
    private final Consumer<@Nullable Segment> resultCacher = this::cacheResult;
    private boolean lookupFinished;
    private @Nullable Segment result;

    SegmentFinder(KeyValueStore store, Ledger ledger) {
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
    }

    void removePendingCommit(LedgerChange.Committed commit) {
        pendingCommits.remove(commit.hold().getAttempt().getAttemptKey());
    }

    @Nullable
    Segment findSegment(DecodedAttempt attempt) {
        loadSegment(attempt, (_, read) -> read.run());
        return result;
    }

    /** Returns whether {@link #findSegment} would answer without reading the disk. */
    boolean isResident(DecodedAttempt attempt) {
        return loadSegment(attempt, residentReads);
    }

    /** Returns whether the last {@link #isResident} has found a segment. */
    boolean hasResult() {
        return result != null;
    }

    void prefetch(DecodedAttempt attempt, Ledger.ReadScheduler scheduler, Runnable onLoaded) {
        ledger.findSegment(attempt, scheduler, segment -> {
            cacheResult(segment);
            onLoaded.run();
        });
    }

    /** Sets {@link #result} to the segment of {@code attempt}. Returns false if {@code scheduler} has left out a read. */
    private boolean loadSegment(DecodedAttempt attempt, Ledger.ReadScheduler scheduler) {
        result = (Segment) cache.findRow(attempt.key());
        if (result != null) {
            return true;
        }
        lookupFinished = false;
        LedgerChange.Committed pending = pendingCommits.get(attempt.getAttemptKey());
        if (pending != null) {
            cacheResult(Projections.decodeSegment(pending.hold().getRecord(), pending.commitRecord()));
        } else {
            ledger.findSegment(attempt, scheduler, resultCacher);
        }
        return lookupFinished;
    }

    private void cacheResult(@Nullable Segment segment) {
        lookupFinished = true;
        result = segment;
        if (segment != null && cache.findRow(segment.getHold().getAttempt()) == null) {
            cache.addRow(segment.getHold().getAttempt(), segment);
        }
    }
}
