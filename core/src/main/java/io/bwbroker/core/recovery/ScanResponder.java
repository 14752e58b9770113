package io.bwbroker.core.recovery;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.Immutable;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.ledger.BorderIndex;
import io.bwbroker.core.model.ledger.Borders;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.Page;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.witness.DepositStore;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.BorderRecord;
import io.bwbroker.proto.BorderStatus;
import io.bwbroker.proto.DeferredRecord;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.ScanChecksum;
import io.bwbroker.proto.ScanPage;
import io.bwbroker.proto.ScanRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends a recovering neighbour the deposits and the records of their border that it may lack, one page at a time. The deferred records come first, so
 * that one which is imported during the scan is not missed. The cursor stays here,
 * because it would reveal the traffic of other borders.
 */
public final class ScanResponder {
    static final int MAX_PAGE_RECORD_COUNT = 256;

    private static final int TARGET_PAGE_BYTES = 96 << 10;

    private static final class Scan {
        /** A new leader of the neighbour may have to repeat the last two requests. */
        ScanPage previousPage = ScanPage.getDefaultInstance();

        PageResult last = new PageResult(ScanPage.getDefaultInstance(), null);
        boolean busy;
    }

    /** Its fields follow the order of the scan: the deposits, the deferred records unless {@code deferredKey} is null, and the ledger. */
    @Immutable
    private record Cursor(
            long afterDepositId,
            @Nullable ByteString deferredKey,
            ByteString anchor,
            BorderIndex.@Nullable Cursor ledgerCursor) {
        Cursor withDeferredKey(@Nullable ByteString key) {
            return new Cursor(Long.MAX_VALUE, key, anchor, null);
        }
    }

    @Immutable
    private record PageResult(ScanPage page, @Nullable Cursor nextCursor) {}

    /** Runs on another thread. */
    private record PageQuery(BorderRecords records, String neighbourId, ScanPage previousPage, Cursor cursor) {
        PageResult readPage(History history) {
            PageResult result = readPage(history, MAX_PAGE_RECORD_COUNT);
            // One record always fits a frame, but a large one may not fit beside the others.
            return result.page.getSerializedSize() > 2 * TARGET_PAGE_BYTES && result.page.getRecordsCount() > 1
                    ? readPage(history, result.page.getRecordsCount() - 1)
                    : result;
        }

        private PageResult readPage(History history, int maxRecordCount) {
            ScanPage.Builder page = ScanPage.newBuilder()
                    .setScanId(previousPage.getScanId())
                    .setPageIndex(previousPage.getPageIndex() + 1);
            int[] byteCount = {0};
            Predicate<BorderRecord> collector = record -> {
                page.addRecords(record);
                byteCount[0] += record.getSerializedSize();
                return byteCount[0] < TARGET_PAGE_BYTES && page.getRecordsCount() < maxRecordCount;
            };
            boolean hasAllDeposits = DepositStore.scanChunks(
                    history.view(),
                    neighbourId,
                    cursor.afterDepositId,
                    chunk -> collector.test(
                            BorderRecord.newBuilder().setDepositChunk(chunk).build()));
            Cursor nextCursor = hasAllDeposits
                    ? scanRecords(
                            history, attemptRecord -> collector.test(records.createRecord(attemptRecord, neighbourId)))
                    : new Cursor(
                            page.getRecordsList().getLast().getDepositChunk().getId(),
                            cursor.deferredKey,
                            cursor.anchor,
                            null);
            page.setLast(nextCursor == null)
                    .setChecksum(extendChecksum(previousPage.getChecksum(), page.getRecordsList()));
            return new PageResult(page.build(), nextCursor);
        }

        /** Visits records until {@code visitor} returns false. Returns null after the last record. */
        private @Nullable Cursor scanRecords(History history, Predicate<AttemptRecord> visitor) {
            if (cursor.deferredKey == null) {
                BorderIndex index = new BorderIndex(history.view(), neighbourId);
                BorderIndex.Cursor next = index.scanRecords(
                        cursor.ledgerCursor != null ? cursor.ledgerCursor : index.createCursor(cursor.anchor), visitor);
                return next == null ? null : new Cursor(Long.MAX_VALUE, null, cursor.anchor, next);
            }
            Page<DeferredRecord> rows = DeferredRecords.readPage(history, cursor.deferredKey);
            for (DeferredRecord row : rows.rows()) {
                AttemptRecord attemptRecord = records.convertDeferredRecord(row);
                if (Borders.crossesBorder(attemptRecord.getHold(), neighbourId) && !visitor.test(attemptRecord)) {
                    return cursor.withDeferredKey(
                            StoreKeys.createSuccessorKey(Table.DEFERRED_RECORD.createKey(row.getKey())));
                }
            }
            return cursor.withDeferredKey(rows.nextCursor());
        }
    }

    private final DomainState state;
    private final StoreReader reader;
    private final BorderChannel channel;
    private final BorderRecords records;
    private final IntSupplier depth;
    private final Map<String, Scan> scansByNeighbour = new HashMap<>();

    /** {@code depth} supplies {@code BorderStatus.depth}. */
    ScanResponder(
            DomainState state, StoreReader reader, BorderChannel channel, BorderRecords records, IntSupplier depth) {
        this.state = state;
        this.reader = reader;
        this.channel = channel;
        this.records = records;
        this.depth = depth;
    }

    /** The digest covers only opaque fields, so it does not depend on which fields a release knows. The MACs cover the offers. */
    public static ScanChecksum extendChecksum(ScanChecksum checksum, List<BorderRecord> pageRecords) {
        Hasher hasher =
                Hashing.murmur3_128().newHasher().putBytes(checksum.getDigest().toByteArray());
        for (BorderRecord record : pageRecords) {
            hasher.putBytes(record.getAttempt().toByteArray());
            hasher.putBytes(record.getDepositChunk().getContent().toByteArray());
            record.getReleaseReceiptsList().forEach(receipt -> hasher.putBytes(receipt.toByteArray()));
        }
        return ScanChecksum.newBuilder()
                .setRecordCount(checksum.getRecordCount() + pageRecords.size())
                .setDigest(ByteString.copyFrom(hasher.hash().asBytes()))
                .build();
    }

    /** Works on one request of a neighbour at a time, and drops the others. */
    void onRequest(String neighbourId, ScanRequest request) {
        Scan scan = scansByNeighbour.computeIfAbsent(neighbourId, _ -> new Scan());
        if (scan.busy) {
            return;
        }
        ScanPage last = scan.last.page;
        for (ScanPage sent : List.of(scan.previousPage, last)) {
            if (sent.getScanId() == request.getScanId() && sent.getPageIndex() == request.getPageIndex()) {
                sendPage(neighbourId, sent);
                return;
            }
        }
        ScanPage.Builder page =
                ScanPage.newBuilder().setScanId(request.getScanId()).setPageIndex(request.getPageIndex());
        Cursor cursor = scan.last.nextCursor;
        if (request.getPageIndex() == 0) {
            scan.busy = true;
            PageResult result = new PageResult(
                    page.setStatus(createStatus(neighbourId)).build(),
                    new Cursor(
                            Math.max(0, request.getAfterDepositId()),
                            state.getHeader().getRecovery().getDeferringNeighboursCount() > 0 ? ByteString.EMPTY : null,
                            request.getAnchorAttempt(),
                            /* ledgerCursor= */ null));
            // After the barrier the store has the outcome of every hold that the status does not count.
            reader.log().getOpenEntry().runWhenDurable(() -> finishPage(neighbourId, scan, result));
        } else if (cursor != null
                && last.getScanId() == request.getScanId()
                && request.getPageIndex() == last.getPageIndex() + 1) {
            scan.busy = true;
            PageQuery query = new PageQuery(records, neighbourId, last, cursor);
            reader.store()
                    .readInBackground(
                            view -> query.readPage(new History(view)),
                            result -> reader.scheduler().schedule(0, () -> finishPage(neighbourId, scan, result)));
        } else {
            sendPage(neighbourId, page.setExpired(true).build());
        }
    }

    private BorderStatus createStatus(String neighbourId) {
        long nextSeq = state.getNextDecisionSeq();
        long oldestSeq = nextSeq;
        for (Hold hold : state.getHolds().getHolds()) {
            if (Borders.crossesBorder(hold, neighbourId)) {
                oldestSeq = Math.min(oldestSeq, hold.getDecision().getSeq());
            }
        }
        return BorderStatus.newBuilder()
                .setDepth(depth.getAsInt())
                .setRecoveredCount(state.getHeader().getRecoveredCount()
                        + (state.getHeader().getRecovery().getDeferredCount() << Integer.SIZE))
                .setNextHoldSeq(nextSeq)
                .setOldestHoldSeq(oldestSeq)
                .build();
    }

    private void finishPage(String neighbourId, Scan scan, PageResult result) {
        scan.busy = false;
        scan.previousPage = scan.last.page;
        scan.last = result;
        sendPage(neighbourId, result.page);
    }

    private void sendPage(String neighbourId, ScanPage page) {
        channel.sendMessage(neighbourId, BorderMessage.newBuilder().setScanPage(page));
    }
}
