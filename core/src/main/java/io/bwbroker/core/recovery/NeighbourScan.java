package io.bwbroker.core.recovery;

import com.google.protobuf.ByteString;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.api.RecoveryReport.Conflict;
import io.bwbroker.core.api.RecoveryReport.NeighbourState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.BorderRecord;
import io.bwbroker.proto.BorderStatus;
import io.bwbroker.proto.ScanPage;
import io.bwbroker.proto.ScanRequest;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes this domain's lost records from one neighbour. It polls the neighbour's status, and scans its records whenever
 * the status shows that the last scan may have missed some: a hold from before the recovery has ended since, or the
 * neighbour has recovered records of its own.
 */
final class NeighbourScan {
    /** The depth of a domain that lacks nothing. No path is longer, so no record can come from further away. */
    static final int FULL_DEPTH = Limits.MAX_PATH_DOMAINS;

    private static final long RESEND_INTERVAL_MS = 500;
    private static final int MAX_DEFERRED_COUNT = 4096;
    private static final int MAX_RETRY_COUNT = 256;

    private record DeferredRecord(VerifiedRecord record, String conflictReason) {}

    private final LeaderLog log;
    private final Scheduler scheduler;
    private final BrokerEnvironment environment;
    private final BorderChannel channel;
    private final BorderRecords records;
    private final Function<VerifiedRecord, @Nullable String> adopter;
    private final String neighbourId;
    private final SequencedMap<ByteString, DeferredRecord> deferredRecords = new LinkedHashMap<>();

    private @Nullable ScanRequest openRequest;
    private long lastSendMs;
    private long lastAnswerMs;
    /** The neighbour's holds from this seq on were placed after this domain had stopped voting. */
    private long firstNewHoldSeq = Long.MAX_VALUE;

    private @Nullable BorderStatus status;
    /** The status at the start of the last complete scan. */
    private @Nullable BorderStatus scannedStatus;
    /** Whether a record was neither adopted nor deferred, so that another scan must follow. */
    private boolean overflowed;

    private int depth;

    /** {@code adopter} returns what prevents the adoption of a record for now, or null. */
    NeighbourScan(
            LeaderLog log,
            Scheduler scheduler,
            BrokerEnvironment environment,
            BorderChannel channel,
            BorderRecords records,
            Function<VerifiedRecord, @Nullable String> adopter,
            String neighbourId) {
        this.log = log;
        this.scheduler = scheduler;
        this.environment = environment;
        this.channel = channel;
        this.records = records;
        this.adopter = adopter;
        this.neighbourId = neighbourId;
    }

    /** Returns up to how many hops from the neighbour this domain has every surviving record. */
    int getDepth() {
        return deferredRecords.isEmpty() && !overflowed ? depth : 0;
    }

    /** Returns whether the neighbour has sent everything, although some of it may be deferred. */
    boolean hasSentAll() {
        return depth == FULL_DEPTH;
    }

    boolean hasScanned() {
        return scannedStatus != null;
    }

    NeighbourState getState() {
        if (status == null
                || (openRequest != null && scheduler.getMonotonicMs() - lastAnswerMs > 2 * RESEND_INTERVAL_MS)) {
            return NeighbourState.UNHEARD;
        } else if (scannedStatus == null || (openRequest != null && openRequest.getPageIndex() > 0)) {
            return NeighbourState.SCANNING;
        } else if (hasOldHolds(status)) {
            return NeighbourState.AWAITING_HOLDS;
        }
        return deferredRecords.isEmpty() ? NeighbourState.AWAITING_NEIGHBOUR : NeighbourState.CONFLICT;
    }

    Stream<Conflict> streamConflicts() {
        return deferredRecords.values().stream()
                .map(deferred ->
                        new Conflict(deferred.record.local().getReservationId(), neighbourId, deferred.conflictReason));
    }

    void retryDeferredRecords() {
        for (int count = Math.min(deferredRecords.size(), MAX_RETRY_COUNT); count > 0; count--) {
            adoptRecord(deferredRecords.pollFirstEntry().getValue().record);
        }
    }

    void checkProgress() {
        retryDeferredRecords();
        if (openRequest == null) {
            requestStatus();
        } else if (scheduler.getMonotonicMs() - lastSendMs >= RESEND_INTERVAL_MS) {
            sendRequest(openRequest);
        }
    }

    /** Returns whether {@code page} was expected. */
    boolean onPage(ScanPage page) {
        ScanRequest request = openRequest;
        if (request == null
                || page.getScanId() != request.getScanId()
                || page.getPageIndex() != request.getPageIndex()) {
            return false;
        }
        openRequest = null;
        lastAnswerMs = scheduler.getMonotonicMs();
        if (page.getExpired() || page.getRecordsCount() > ScanResponder.MAX_PAGE_RECORD_COUNT) {
            scannedStatus = null;
        } else if (page.getPageIndex() == 0) {
            onStatus(page.getStatus(), request);
        } else {
            for (BorderRecord record : page.getRecordsList()) {
                VerifiedRecord verified = records.verifyRecord(record, neighbourId);
                if (verified != null) {
                    adoptRecord(verified);
                }
            }
            if (page.getLast()) {
                scannedStatus = status;
                updateDepth(Objects.requireNonNull(status));
            } else {
                requestNextPage(request);
            }
        }
        return true;
    }

    private void onStatus(BorderStatus newStatus, ScanRequest request) {
        status = newStatus;
        if (firstNewHoldSeq == Long.MAX_VALUE) {
            firstNewHoldSeq = newStatus.getNextHoldSeq();
        }
        if (scannedStatus == null
                || scannedStatus.getRecoveredCount() != newStatus.getRecoveredCount()
                || (hasOldHolds(scannedStatus) && !hasOldHolds(newStatus))
                || (overflowed && deferredRecords.size() < MAX_DEFERRED_COUNT)) {
            overflowed = false;
            depth = 0;
            requestNextPage(request);
        } else if (updateDepth(newStatus)) {
            requestStatus();
        }
    }

    /** Returns whether the depth has grown. */
    private boolean updateDepth(BorderStatus newStatus) {
        int previousDepth = depth;
        depth = hasOldHolds(newStatus) ? 0 : Math.clamp(newStatus.getDepth(), 0, FULL_DEPTH);
        return depth > previousDepth;
    }

    private boolean hasOldHolds(BorderStatus borderStatus) {
        return borderStatus.getOldestHoldSeq() < Math.min(firstNewHoldSeq, borderStatus.getNextHoldSeq());
    }

    private void adoptRecord(VerifiedRecord record) {
        String conflictReason = adopter.apply(record);
        if (conflictReason == null) {
            deferredRecords.remove(record.local().key());
        } else if (deferredRecords.size() < MAX_DEFERRED_COUNT) {
            deferredRecords.put(record.local().key(), new DeferredRecord(record, conflictReason));
        } else {
            overflowed = true;
        }
    }

    private void requestStatus() {
        sendRequest(ScanRequest.newBuilder()
                .setScanId(environment.getRandom().nextLong())
                .build());
    }

    /** Waiting for the adopted records bounds the log that awaits replication. */
    private void requestNextPage(ScanRequest previous) {
        ScanRequest next =
                previous.toBuilder().setPageIndex(previous.getPageIndex() + 1).build();
        openRequest = next;
        lastSendMs = scheduler.getMonotonicMs();
        log.runWhenAllDurable(() -> {
            if (next.equals(openRequest)) {
                sendRequest(next);
            }
        });
    }

    private void sendRequest(ScanRequest request) {
        openRequest = request;
        lastSendMs = scheduler.getMonotonicMs();
        channel.sendMessage(neighbourId, BorderMessage.newBuilder().setScanRequest(request));
    }
}
