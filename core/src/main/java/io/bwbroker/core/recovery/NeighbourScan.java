package io.bwbroker.core.recovery;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.api.RecoveryReport.Conflict;
import io.bwbroker.core.api.RecoveryReport.NeighbourState;
import io.bwbroker.core.model.ledger.BorderIndex;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.BorderRecord;
import io.bwbroker.proto.BorderStatus;
import io.bwbroker.proto.ScanPage;
import io.bwbroker.proto.ScanProgress;
import io.bwbroker.proto.ScanRequest;
import io.bwbroker.proto.ScanStart;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes this domain's lost records from one neighbour. It polls the neighbour's status, and scans its records whenever
 * the status shows that the last scan may have missed some: a hold from before the recovery has ended since, or the
 * neighbour has recovered records of its own. Its owner logs {@link #getProgress}, from which a new leader continues.
 */
final class NeighbourScan {
    /** The depth of a domain that lacks nothing. No path is longer, so no record can come from further away. */
    static final int FULL_DEPTH = Limits.MAX_PATH_DOMAINS;

    private static final int MAX_UNVERIFIED_ID_COUNT = 10;

    private final class Request extends Outbox.Entry {
        final ScanRequest message;

        Request(ScanRequest message) {
            this.message = message;
        }

        @Override
        protected void send() {
            channel.sendMessage(
                    neighbourId,
                    BorderMessage.newBuilder()
                            .setScanRequest(message.toBuilder()
                                    .mergeFrom(message.getPageIndex() == 0 ? Objects.requireNonNull(start) : message)
                                    .setDepth(ownDepth.getAsInt())));
        }

        @Override
        protected String getNeighbourId() {
            return neighbourId;
        }
    }

    private final DomainState state;
    private final StoreReader reader;
    private final LeaderLog log;
    private final BorderChannel channel;
    private final Predicate<BorderRecord> importer;
    private final IntSupplier ownDepth;
    private final String neighbourId;
    private final ScanProgress.Builder progress;

    /** The fields of a first request that say where the scan starts. */
    private @Nullable ScanRequest start;

    private @Nullable Request openRequest;
    private boolean checksumDiffered;

    /** {@code importer} returns false for a record that it cannot verify. */
    NeighbourScan(
            DomainState state,
            StoreReader reader,
            BorderChannel channel,
            Predicate<BorderRecord> importer,
            IntSupplier ownDepth,
            ScanProgress progress) {
        this.ownDepth = ownDepth;
        this.state = state;
        this.reader = reader;
        this.log = reader.log();
        this.channel = channel;
        this.importer = importer;
        this.neighbourId = progress.getNeighbour();
        this.progress = progress.toBuilder();
    }

    ScanProgress getProgress() {
        return progress.build();
    }

    /** Returns up to how many hops from the neighbour this domain has received every surviving record. */
    int getDepth() {
        return progress.getUnverifiedCount() == 0 ? progress.getDepth() : 0;
    }

    boolean isComplete() {
        return getDepth() == FULL_DEPTH;
    }

    boolean hasScanned() {
        return progress.hasScannedStatus();
    }

    boolean hasStarted() {
        return progress.hasStatus();
    }

    /** Returns whether the neighbour answers. */
    private boolean isHeard() {
        return progress.hasStatus() && (openRequest == null || !openRequest.hasStalled());
    }

    NeighbourState getState() {
        if (!isHeard()) {
            return NeighbourState.UNHEARD;
        } else if (checksumDiffered || progress.getUnverifiedCount() > 0) {
            return NeighbourState.UNVERIFIED;
        } else if (progress.hasNextRequest() || !hasScanned()) {
            return NeighbourState.SCANNING;
        } else if (hasOldHolds(progress.getStatus())) {
            return NeighbourState.AWAITING_HOLDS;
        }
        return isComplete() ? NeighbourState.APPLYING : NeighbourState.AWAITING_NEIGHBOUR;
    }

    Stream<Conflict> streamProblems() {
        return checksumDiffered
                ? Stream.of(new Conflict(
                        "", neighbourId, "the records of " + neighbourId + " do not match their count and digest"))
                : progress.getUnverifiedIdsList().stream()
                        .map(id -> new Conflict(
                                id,
                                neighbourId,
                                "it lacks this domain's signature (unverified_count=" + progress.getUnverifiedCount()
                                        + ")"));
    }

    /** Gives up the records of a finished scan that could not be verified, and returns their number. */
    long discardUnverifiedRecords() {
        if (progress.hasNextRequest()) {
            return 0;
        }
        long count = progress.getUnverifiedCount();
        progress.clearUnverifiedCount().clearUnverifiedIds();
        return count;
    }

    void ensureRequested() {
        if (openRequest == null && progress.getDepth() < FULL_DEPTH) {
            Request request = new Request(
                    progress.hasNextRequest()
                            ? progress.getNextRequest()
                            : ScanRequest.newBuilder()
                                    .setScanId(channel.environment().getRandom().nextLong())
                                    .build());
            openRequest = request;
            // So the neighbour is at most two pages ahead of the durable progress.
            log.runWhenAllDurable(() -> runWhenStartIsKnown(() -> {
                if (openRequest == request) {
                    reader.scheduler().getOutbox().add(request);
                }
            }));
        }
    }

    private void runWhenStartIsKnown(Runnable action) {
        if (start != null) {
            action.run();
            return;
        }
        ScanStart lossStart = state.getHeaderView().getRecovery().getScanStart();
        String id = neighbourId;
        // The search would read the whole index for a border without commits.
        long decisionSeq =
                state.getRecentAttemptRecords().listAttemptRecords(id).isEmpty() ? 0 : lossStart.getDecisionSeq();
        reader.readHistory(history -> new BorderIndex(history.view(), id).findAnchor(decisionSeq), anchor -> {
            start = ScanRequest.newBuilder()
                    .setAnchorAttempt(anchor)
                    .setAfterDepositId(lossStart.getDepositId())
                    .build();
            action.run();
        });
    }

    /** Returns whether {@code page} answers the open request, which is then no longer repeated. */
    boolean acceptPage(ScanPage page) {
        if (openRequest == null
                || page.getScanId() != openRequest.message.getScanId()
                || page.getPageIndex() != openRequest.message.getPageIndex()) {
            return false;
        }
        openRequest.complete();
        return true;
    }

    /** {@link #acceptPage} has accepted {@code page}. */
    void applyPage(ScanPage page) {
        openRequest = null;
        if (page.getExpired() || page.getRecordsCount() > ScanResponder.MAX_PAGE_RECORD_COUNT) {
            progress.clearNextRequest();
        } else if (page.getPageIndex() == 0) {
            applyStatus(page);
        } else {
            applyRecords(page);
        }
    }

    private void applyStatus(ScanPage page) {
        BorderStatus status = page.getStatus();
        if (!progress.hasStatus()) {
            progress.setFirstNewHoldSeq(status.getNextHoldSeq());
        }
        progress.setStatus(status);
        BorderStatus scanned = progress.getScannedStatus();
        if (!hasScanned()
                || scanned.getRecoveredCount() != status.getRecoveredCount()
                || (hasOldHolds(scanned) && !hasOldHolds(status))) {
            progress.clearDepth().clearChecksum().clearUnverifiedCount().clearUnverifiedIds();
            requestPageAfter(page);
        } else if (updateDepth()) {
            ensureRequested();
        }
    }

    private void applyRecords(ScanPage page) {
        ScanProgress before = progress.build();
        progress.setChecksum(ScanResponder.extendChecksum(progress.getChecksum(), page.getRecordsList()));
        if (!page.getChecksum().equals(progress.getChecksum())) {
            checksumDiffered = true;
            progress.clearNextRequest();
            return;
        }
        if (!page.getLast()) {
            requestPageAfter(page);
        }
        long maxAppendedBytes = log.getAppendedBytes() + LeaderLog.MAX_BATCH_BYTES;
        for (BorderRecord record : page.getRecordsList()) {
            if (log.getAppendedBytes() >= maxAppendedBytes) {
                // The neighbour repeats the page after a round of replication. An imported record then appends nothing.
                progress.clear().mergeFrom(before);
                if (openRequest != null) {
                    openRequest.cancel();
                    openRequest = null;
                }
                ensureRequested();
                return;
            }
            if (!importer.test(record)) {
                addUnverifiedRecord(record);
            }
        }
        if (page.getLast()) {
            checksumDiffered = false;
            progress.clearNextRequest().setScannedStatus(progress.getStatus());
            updateDepth();
        }
    }

    private void addUnverifiedRecord(BorderRecord record) {
        progress.setUnverifiedCount(progress.getUnverifiedCount() + 1);
        if (progress.getUnverifiedIdsCount() < MAX_UNVERIFIED_ID_COUNT) {
            LocalAttempt local = LocalAttempt.parse(record.getAttempt(), neighbourId);
            String reservationId = local == null ? "" : local.getReservationId();
            progress.addUnverifiedIds(reservationId);
            channel.environment().logEvent("record_unverified", reservationId, "returned by " + neighbourId);
        }
    }

    /** Returns whether the depth has grown. */
    private boolean updateDepth() {
        int previousDepth = progress.getDepth();
        BorderStatus status = progress.getStatus();
        progress.setDepth(hasOldHolds(status) ? 0 : Math.clamp(status.getDepth(), 0, FULL_DEPTH));
        return progress.getDepth() > previousDepth;
    }

    private boolean hasOldHolds(BorderStatus status) {
        return status.getOldestHoldSeq() < Math.min(progress.getFirstNewHoldSeq(), status.getNextHoldSeq());
    }

    private void requestPageAfter(ScanPage page) {
        progress.setNextRequest(
                ScanRequest.newBuilder().setScanId(page.getScanId()).setPageIndex(page.getPageIndex() + 1));
        ensureRequested();
    }
}
