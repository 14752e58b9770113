package io.bwbroker.core.model.ledger;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import io.bwbroker.core.model.codec.AttemptKey;
import io.bwbroker.core.model.codec.DecodedAttempt;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.codec.RecordCodec;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.ChargeSummary;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.IndexBucket;
import io.bwbroker.proto.LedgerCheckpoint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads committed attempts for one query: first those that format versions 1 and 2 stored as rows, and then those of the
 * ledger, in the order of their charges. A cursor is the next key of {@link Table#ATTEMPT_RECORD}, or the next charge's seq.
 */
final class CommitReader {
    /** Bounds the work for one page. */
    private static final int MAX_SCANNED_COUNT = 20_000;

    private final KeyValueView view;
    private final BlockReader blocks;

    /** By the start of the bucket of the hold seq. */
    private final Map<Long, BitSet> freedOffsets = new HashMap<>();

    private int scannedCount;
    private @Nullable ByteString nextCursor;

    CommitReader(KeyValueView view) {
        this.view = view;
        blocks = new BlockReader(view);
    }

    @Nullable
    AttemptRecord findAttemptRecord(ByteString attempt) {
        AttemptRecord changed = view.get(Table.ATTEMPT_RECORD.createKey(attempt), AttemptRecord.parser());
        if (changed != null) {
            return changed;
        }
        DecodedAttempt decoded = DecodedAttempt.decodeUntrusted(new AttemptKey(attempt), null);
        long[] row = decoded == null
                ? null
                : Index.ATTEMPTS.findRow(
                        view.get(Index.createAttemptKey(decoded), IndexBucket.parser()), decoded.getSequence());
        AttemptRecord attemptRecord = row == null ? null : readAttemptRecord(row);
        return attemptRecord != null && attemptRecord.getHold().getAttempt().equals(attempt) ? attemptRecord : null;
    }

    /** {@code selector} returns the offsets in a summary of the charges that may pass {@code filter}. */
    @Nullable
    ByteString scanAttemptRecords(
            ByteString cursor,
            Function<ChargeSummary, BitSet> selector,
            Predicate<Hold> filter,
            Predicate<AttemptRecord> visitor) {
        LedgerCheckpoint checkpoint = view.get(Table.LEDGER_CHECKPOINT.getFirstKey(), LedgerCheckpoint.parser());
        long firstSeq = checkpoint == null ? Long.MAX_VALUE : checkpoint.getFirstDecisionSeq();
        if (firstSeq > 1) {
            scanAttemptRecordRows(
                    cursor,
                    attemptRecord -> attemptRecord.getHold().getDecision().getSeq() >= firstSeq
                            || !filter.test(attemptRecord.getHold())
                            || visitor.test(attemptRecord));
        }
        return scanCharges(cursor, selector, row -> {
            AttemptRecord attemptRecord = readAttemptRecord(row);
            if (row[Index.HOLD_SEQ] < firstSeq || !filter.test(attemptRecord.getHold())) {
                return true;
            }
            AttemptRecord changed = view.get(
                    Table.ATTEMPT_RECORD.createKey(attemptRecord.getHold().getAttempt()), AttemptRecord.parser());
            return visitor.test(changed != null ? changed : attemptRecord);
        });
    }

    @Nullable
    ByteString scanLiveHolds(ByteString cursor, long endsAfterS, Predicate<LoggedHold> visitor) {
        scanLegacyHolds(cursor, endsAfterS, visitor);
        return scanLedgerHolds(cursor, endsAfterS, visitor);
    }

    /** Visits a page of all unreleased allocations, each with the position of its hold, or -1 if that is a row. */
    @Nullable
    ByteString scanHoldPositions(ByteString cursor, ObjLongConsumer<LoggedHold> visitor) {
        scanLegacyHolds(cursor, 0, hold -> {
            visitor.accept(hold, -1);
            return true;
        });
        return scanCharges(cursor, CommitReader::selectAll, row -> {
            if (isLive(row, 0)) {
                visitor.accept(readHold(row), row[Index.POSITION]);
            }
            return true;
        });
    }

    private void scanLegacyHolds(ByteString cursor, long endsAfterS, Predicate<LoggedHold> visitor) {
        if (!isChargeCursor(cursor) && !scanLegacyAllocations(endsAfterS, _ -> false)) {
            scanAttemptRecordRows(
                    cursor,
                    attemptRecord -> !hasLegacyAllocation(attemptRecord.getHold(), endsAfterS)
                            || visitor.test(LoggedHold.fromMessage(attemptRecord.getHold())));
        }
    }

    /** As {@link #scanLiveHolds}, without the allocations of older format versions. */
    @Nullable
    ByteString scanLedgerHolds(ByteString cursor, long endsAfterS, Predicate<LoggedHold> visitor) {
        return scanCharges(
                cursor,
                summary -> summary.getMaxEndS() <= endsAfterS ? new BitSet() : selectAll(summary),
                row -> !isLive(row, endsAfterS) || visitor.test(readHold(row)));
    }

    /** Returns whether {@code visitor} never returned false. */
    boolean scanLegacyAllocations(long endsAfterS, Predicate<Allocation> visitor) {
        return view.scanAll(
                StoreKeys.createAllocationKey(Math.max(0, endsAfterS + 1), 0),
                Table.ALLOCATION.getEndKey(),
                Allocation.parser(),
                visitor);
    }

    List<Hold> findLiveHolds(String reservationId, long endsAfterS) {
        Set<Hold> candidates = new LinkedHashSet<>();
        scanLegacyAllocations(endsAfterS, allocation -> {
            if (allocation.getReservationId().equals(reservationId)) {
                addLegacyHolds(allocation, endsAfterS, candidates);
            }
            return true;
        });
        int hash = reservationId.hashCode();
        scanSummaries(0, summary -> {
            if (summary.getMaxEndS() > endsAfterS) {
                addLedgerHolds(summary, hash, endsAfterS, candidates);
            }
            return true;
        });
        return candidates.stream()
                .filter(hold -> hold.getAllocation().getReservationId().equals(reservationId))
                .toList();
    }

    List<Hold> findCommittedHolds(Set<String> reservationIds) {
        Set<Integer> expectedHashes = new HashSet<>();
        reservationIds.forEach(id -> expectedHashes.add(id.hashCode()));
        List<Hold> holds = new ArrayList<>();
        scanSummaries(0, summary -> {
            visitRows(
                    summary,
                    expectedHashes::contains,
                    row -> holds.add(readHold(row).toHold()));
            return true;
        });
        holds.removeIf(hold -> !reservationIds.contains(hold.getAllocation().getReservationId()));
        return holds;
    }

    /** Visits the index rows of the charges in {@code summary} whose reservation ID has a hash that passes {@code hashFilter}. */
    private void visitRows(ChargeSummary summary, IntPredicate hashFilter, Consumer<long[]> visitor) {
        ByteBuffer hashes = summary.getReservationHashes().asReadOnlyByteBuffer();
        for (long seq = summary.getFirstSeq(); hashes.hasRemaining(); seq++) {
            if (hashFilter.test(hashes.getInt())) {
                visitor.accept(Objects.requireNonNull(Index.CHARGES.findRow(readBucket(summary), seq)));
            }
        }
    }

    private void addLedgerHolds(ChargeSummary summary, int hash, long endsAfterS, Set<Hold> holds) {
        visitRows(summary, other -> other == hash, row -> {
            if (isLive(row, endsAfterS)) {
                holds.add(readHold(row).toHold());
            }
        });
    }

    /** An allocation of format version 1 names no attempt, so all attempt records of its origin are read. */
    private void addLegacyHolds(Allocation allocation, long endsAfterS, Set<Hold> holds) {
        String origin = allocation
                .getReservationId()
                .substring(0, allocation.getReservationId().indexOf('/'));
        ByteString prefix = allocation.getIngress().isEmpty()
                ? Table.ATTEMPT_RECORD.getFirstKey().concat(ByteString.copyFromUtf8(origin + '\0'))
                : Table.ATTEMPT_RECORD.createKey(Attempt.newBuilder()
                        .setTerm(allocation.getAttemptTerm())
                        .setSequence(allocation.getAttemptSequence())
                        .addDomains(origin)
                        .build()
                        .toByteString());
        view.scan(prefix, prefix.concat(ByteString.fromHex("ff")), AttemptRecord.parser(), attemptRecord -> {
            if (attemptRecord.getHold().getAllocation().equals(allocation)
                    && hasLegacyAllocation(attemptRecord.getHold(), endsAfterS)) {
                holds.add(attemptRecord.getHold());
            }
            return true;
        });
    }

    private boolean hasLegacyAllocation(Hold hold, long endsAfterS) {
        long endS = hold.getAllocation().getEndS();
        return endS > endsAfterS
                && view.get(
                                StoreKeys.createAllocationKey(
                                        endS, hold.getDecision().getSeq()),
                                Allocation.parser())
                        != null;
    }

    private static boolean isChargeCursor(ByteString cursor) {
        return cursor.startsWith(Table.CHARGE_INDEX.getFirstKey());
    }

    private void scanAttemptRecordRows(ByteString cursor, Predicate<AttemptRecord> visitor) {
        if (isChargeCursor(cursor)) {
            return;
        }
        view.scan(
                cursor.isEmpty() ? Table.ATTEMPT_RECORD.getFirstKey() : cursor,
                Table.ATTEMPT_RECORD.getEndKey(),
                AttemptRecord.parser(),
                attemptRecord -> {
                    scannedCount++;
                    // A tombstone does not contain its key, so no page ends at one.
                    if (attemptRecord.hasHold()
                            && (!visitor.test(attemptRecord) || scannedCount >= MAX_SCANNED_COUNT)) {
                        nextCursor = StoreKeys.createSuccessorKey(Table.ATTEMPT_RECORD.createKey(
                                attemptRecord.getHold().getAttempt()));
                    }
                    return nextCursor == null;
                });
    }

    static BitSet selectAll(ChargeSummary summary) {
        BitSet offsets = new BitSet();
        offsets.set(0, summary.getReservationHashes().size() / Integer.BYTES);
        return offsets;
    }

    /** Continues the page unless it has ended, and returns the next cursor. It visits only the offsets that {@code selector} returns. */
    private @Nullable ByteString scanCharges(
            ByteString cursor, Function<ChargeSummary, BitSet> selector, Predicate<long[]> visitor) {
        long fromSeq =
                isChargeCursor(cursor) ? Longs.fromByteArray(cursor.substring(1).toByteArray()) : 0;
        if (nextCursor == null) {
            scanSummaries(fromSeq, summary -> {
                BitSet offsets = selector.apply(summary);
                return offsets.isEmpty()
                        ? continuePage(true, Index.getBucketStart(summary.getFirstSeq()) + Index.BUCKET_SIZE)
                        : Index.CHARGES.scanBucket(
                                readBucket(summary).getRows(),
                                row -> row[Index.SEQ] < fromSeq
                                        || !offsets.get((int) (row[Index.SEQ] - summary.getFirstSeq()))
                                        || continuePage(visitor.test(row), row[Index.SEQ] + 1));
            });
        }
        return nextCursor;
    }

    private boolean continuePage(boolean hasSpace, long nextSeq) {
        if (!hasSpace || ++scannedCount >= MAX_SCANNED_COUNT) {
            nextCursor = Table.CHARGE_INDEX.createKey(nextSeq);
        }
        return nextCursor == null;
    }

    private void scanSummaries(long fromSeq, Predicate<ChargeSummary> visitor) {
        view.scan(
                Table.CHARGE_SUMMARY.createKey(Index.getBucketStart(fromSeq)),
                Table.CHARGE_SUMMARY.getEndKey(),
                ChargeSummary.parser(),
                visitor);
    }

    private IndexBucket readBucket(ChargeSummary summary) {
        return Objects.requireNonNull(
                view.get(Index.CHARGES.createKey("", 0, summary.getFirstSeq()), IndexBucket.parser()),
                "a summary of charges has no bucket");
    }

    private LoggedHold readHold(long[] row) {
        return RecordCodec.decodeHoldRecord(blocks.readFrame(row[Index.POSITION]));
    }

    private AttemptRecord readAttemptRecord(long[] row) {
        return Projections.decodeAttemptRecord(
                blocks.readFrame(row[Index.POSITION]), blocks.readFrame(row[Index.COMMIT_POSITION]));
    }

    private boolean isLive(long[] chargeRow, long endsAfterS) {
        long holdSeq = chargeRow[Index.HOLD_SEQ];
        return chargeRow[Index.END_S] > endsAfterS
                && !freedOffsets
                        .computeIfAbsent(Index.getBucketStart(holdSeq), this::readFreedOffsets)
                        .get(Index.getOffsetInBucket(holdSeq));
    }

    private BitSet readFreedOffsets(long firstSeq) {
        BitSet offsets = new BitSet();
        Table table = Table.FREED_ALLOCATION;
        view.scan(
                table.createKey(firstSeq), table.createKey(firstSeq + Index.BUCKET_SIZE), Int64Value.parser(), seq -> {
                    offsets.set(Index.getOffsetInBucket(seq.getValue()));
                    return true;
                });
        return offsets;
    }
}
