package io.bwbroker.core.recovery;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.ledger.Borders;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.KeyValueView;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.BorderRecord;
import io.bwbroker.proto.BorderStatus;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.ScanPage;
import io.bwbroker.proto.ScanRequest;
import io.bwbroker.proto.Segment;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends a recovering neighbour every committed attempt of their border, one page at a time. The position stays here,
 * because it is the key of an attempt that may cross another border.
 */
final class ScanResponder {
    static final int MAX_PAGE_RECORD_COUNT = 256;
    /** With one more record of the largest size, a page still fits a frame. */
    private static final int TARGET_PAGE_BYTES = 96 << 10;

    private static final class Scan {
        ScanPage lastPage = ScanPage.getDefaultInstance();
        ByteString nextKey = ByteString.EMPTY;
        boolean busy;
    }

    /** Runs on another thread. */
    private final class PageReader implements Predicate<Segment> {
        final ScanPage.Builder page;
        final String neighbourId;

        @Nullable
        ByteString nextKey;

        int byteCount;

        PageReader(ScanPage.Builder page, String neighbourId) {
            this.page = page;
            this.neighbourId = neighbourId;
        }

        PageReader readPage(KeyValueView view, ByteString fromKey) {
            nextKey = new History(view).scanSegments(fromKey, hold -> Borders.crossesBorder(hold, neighbourId), this);
            page.setLast(nextKey == null);
            return this;
        }

        @Override
        public boolean test(Segment segment) {
            BorderRecord record = records.createRecord(segment, neighbourId);
            page.addRecords(record);
            byteCount += record.getSerializedSize();
            return byteCount < TARGET_PAGE_BYTES && page.getRecordsCount() < MAX_PAGE_RECORD_COUNT;
        }
    }

    private final DomainState state;
    private final LeaderLog log;
    private final StoreReader reader;
    private final Scheduler scheduler;
    private final BorderChannel channel;
    private final BorderRecords records;
    private final IntSupplier depth;
    private final Map<String, Scan> scansByNeighbour = new HashMap<>();

    /** {@code depth} supplies {@code BorderStatus.depth}. */
    ScanResponder(
            DomainState state,
            LeaderLog log,
            StoreReader reader,
            Scheduler scheduler,
            BorderChannel channel,
            BorderRecords records,
            IntSupplier depth) {
        this.state = state;
        this.log = log;
        this.reader = reader;
        this.scheduler = scheduler;
        this.channel = channel;
        this.records = records;
        this.depth = depth;
    }

    /** Works on one request of a neighbour at a time, and drops the others. */
    void onRequest(String neighbourId, ScanRequest request) {
        Scan scan = scansByNeighbour.computeIfAbsent(neighbourId, _ -> new Scan());
        if (scan.busy) {
            return;
        }
        ScanPage last = scan.lastPage;
        ScanPage.Builder page =
                ScanPage.newBuilder().setScanId(request.getScanId()).setPageIndex(request.getPageIndex());
        boolean known = last.getScanId() == request.getScanId();
        if (known && request.getPageIndex() == last.getPageIndex()) {
            sendPage(neighbourId, last);
        } else if (request.getPageIndex() == 0) {
            scan.busy = true;
            page.setStatus(createStatus(neighbourId));
            // After the barrier the store has the outcome of every hold that the status does not count.
            log.getOpenEntry().runWhenDurable(() -> finishPage(neighbourId, scan, page, ByteString.EMPTY));
        } else if (known && !last.getLast() && request.getPageIndex() == last.getPageIndex() + 1) {
            scan.busy = true;
            ByteString fromKey = scan.nextKey;
            reader.store()
                    .readInBackground(
                            view -> new PageReader(page, neighbourId).readPage(view, fromKey),
                            reader -> scheduler.schedule(0, () -> finishPage(neighbourId, scan, page, reader.nextKey)));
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
                .setRecoveredCount(state.getHeader().getRecoveredCount())
                .setNextHoldSeq(nextSeq)
                .setOldestHoldSeq(oldestSeq)
                .build();
    }

    private void finishPage(String neighbourId, Scan scan, ScanPage.Builder page, @Nullable ByteString nextKey) {
        scan.busy = false;
        scan.lastPage = page.build();
        scan.nextKey = nextKey == null ? ByteString.EMPTY : nextKey;
        sendPage(neighbourId, scan.lastPage);
    }

    private void sendPage(String neighbourId, ScanPage page) {
        channel.sendMessage(neighbourId, BorderMessage.newBuilder().setScanPage(page));
    }
}
