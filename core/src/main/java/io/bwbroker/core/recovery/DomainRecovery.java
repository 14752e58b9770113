package io.bwbroker.core.recovery;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.api.RecoveryReport.Conflict;
import io.bwbroker.core.api.RecoveryReport.NeighbourState;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.api.ResumeOptions;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.RecoveryStates;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.BlockedLink;
import io.bwbroker.proto.BorderRecord;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.DepositRange;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.RecoveryChange;
import io.bwbroker.proto.RecoveryState;
import io.bwbroker.proto.ScanPage;
import io.bwbroker.proto.ScanProgress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Scans the neighbours that the replicated {@code RecoveryState} does not list as recovered, and ends the suspension. */
final class DomainRecovery {
    /** One page is imported while the previous one replicates, however many neighbours send. */
    private static final int MAX_REPLICATING_PAGE_COUNT = 2;

    private final DomainState state;
    private final StoreReader reader;
    private final LeaderLog log;
    private final Scheduler scheduler;
    private final BrokerEnvironment environment;
    private final BorderChannel channel;
    private final BorderRecords records;
    private final RecordImporter importer;
    private final DepositImporter deposits;
    private final DeferredRecords deferred;
    private final StagedDeposits staged;
    private final NeighbourDirectory directory;
    private final MissingDeposits missingDeposits;
    private final StartupGate gate;
    private final Runnable progressListener;
    private final Scheduler.PeriodicCheck progressCheck;
    private final Map<String, NeighbourScan> scansByNeighbour = new TreeMap<>();
    private final SequencedMap<String, ScanPage> receivedPages = new LinkedHashMap<>();
    private final List<Runnable> admissionActions = new ArrayList<>();
    /** The neighbours whose scan has passed the deposits, which come first. */
    private final Set<String> depositsReturnedIds = new HashSet<>();

    private int replicatingPageCount;
    /** The calls of {@link #prepareResume} that have not run their action yet. */
    private int resumingCallCount;

    /** {@code progressListener} runs whenever records may have been imported, or the state may have changed. */
    DomainRecovery(
            DomainState state,
            StoreReader reader,
            BorderChannel channel,
            BorderRecords records,
            RecordImporter importer,
            DepositImporter deposits,
            NeighbourDirectory directory,
            StartupGate gate,
            Runnable progressListener) {
        this.directory = directory;
        this.gate = gate;
        this.state = state;
        this.reader = reader;
        this.log = reader.log();
        this.scheduler = reader.scheduler();
        this.environment = channel.environment();
        this.channel = channel;
        this.records = records;
        this.importer = importer;
        this.deposits = deposits;
        this.progressListener = progressListener;
        deferred = new DeferredRecords(state, reader, records, this::tryImport);
        staged = new StagedDeposits(state, reader, this::importChunk, this::onStagedChunksImported);
        missingDeposits =
                new MissingDeposits(reader, records.keyring(), directory.sessions(), directory.witnesses(), staged);
        progressCheck = scheduler.createPeriodicCheck(this::checkProgress);
        getState()
                .getScansList()
                .forEach(progress -> scansByNeighbour.put(progress.getNeighbour(), createScan(progress)));
        if (isActive()) {
            progressCheck.ensureScheduled();
        }
    }

    private boolean isActive() {
        return state.getHeaderView().hasRecovery();
    }

    boolean isSuspended() {
        return getState().getSuspended();
    }

    /** Returns whether the domain may accept tokens that it had revoked. */
    boolean hasLostConfig() {
        return RecoveryStates.hasLostConfig(getState());
    }

    /** Returns whether the domain has been resumed, but deferred records that may fit now still block their links. */
    boolean isApplyingDeferredRecords() {
        return getState().getAppliesDeferredRecords();
    }

    void runWhenDeferredRecordsApplied(Runnable action) {
        if (isApplyingDeferredRecords()) {
            admissionActions.add(action);
        } else {
            action.run();
        }
    }

    RecoveryPhase getPhase() {
        if (isApplyingDeferredRecords()) {
            return RecoveryPhase.COLLECTED;
        } else if (!isSuspended()) {
            return isActive() ? RecoveryPhase.ADMITTING : RecoveryPhase.COMPLETE;
        } else if (!areScansComplete() || !deferred.isSettled() || findGapEndMs() > 0) {
            return RecoveryPhase.COLLECTING;
        }
        return listPendingNeighbours().isEmpty() ? RecoveryPhase.RECOVERED : RecoveryPhase.COLLECTED;
    }

    boolean isDeferred(String customer, String requestId) {
        return deferred.containsRequest(customer, requestId);
    }

    boolean isFeedDeferred(String customer, String feedId) {
        return deferred.containsFeed(customer, feedId);
    }

    boolean isDeferred(LocalAttempt local) {
        return deferred.containsAttempt(local);
    }

    List<AttemptRecord> listRecentDeferredRecords(String neighbourId) {
        return deferred.listRecentRecords(neighbourId);
    }

    /** Returns whether a scan may still return a lost record, so that this domain cannot attest a neighbour. */
    boolean lacksRecords() {
        return !deferred.isSettled()
                || !listAwaitedNeighbours().stream().map(this::getScan).allMatch(NeighbourScan::isComplete);
    }

    /** Returns the pending neighbours, except those that the operator has resumed without and written off. */
    private List<String> listAwaitedNeighbours() {
        return listPendingNeighbours().stream()
                .filter(id -> isSuspended() || !directory.isWrittenOff(id))
                .toList();
    }

    /** Returns whether every neighbour must still be scanned before the domain serves, which would undo any rollback. */
    boolean awaitsAllNeighbours() {
        return listUnscannedNeighbours().equals(getNeighbours());
    }

    List<String> listBlockedLinks() {
        return getState().getBlockedLinksList().stream()
                .map(BlockedLink::getLink)
                .filter(state.getLinks().getCalendars()::containsKey)
                .toList();
    }

    /** Returns whether the lost configuration has removed {@code linkId}, as the deferred records of a later link with that ID show. */
    boolean isLinkIdReused(String linkId) {
        Set<String> otherEnds = deferred.listOtherEnds(linkId);
        return getDepth() == NeighbourScan.FULL_DEPTH
                && !otherEnds.isEmpty()
                && otherEnds.stream().allMatch(neighbourId -> directory.hasOtherEnd(linkId, neighbourId));
    }

    /** Returns whether {@code neighbourId} may have records that this domain lacks. */
    boolean isPending(String neighbourId) {
        return isActive()
                && !neighbourId.isEmpty()
                && !getState().getRecoveredNeighboursList().contains(neighbourId);
    }

    boolean awaitsFirstScan(String neighbourId) {
        NeighbourScan scan = scansByNeighbour.get(neighbourId);
        return isPending(neighbourId) && (scan == null || !scan.hasScanned());
    }

    boolean awaitsCompleteScan(String neighbourId) {
        NeighbourScan scan = scansByNeighbour.get(neighbourId);
        return isPending(neighbourId) && (scan == null || !scan.isComplete());
    }

    /** Returns a view of the neighbours whose first scan a suspended domain waits for. */
    Set<String> listUnscannedNeighbours() {
        return isSuspended() ? Sets.filter(getNeighbours(), this::awaitsFirstScan) : Set.of();
    }

    /** Two neighbours that recover from each other each add 1 to the other's depth, until no path could be longer. */
    int getDepth() {
        int depth = gate.getDepth();
        for (String neighbourId : listAwaitedNeighbours()) {
            depth = Math.min(
                    depth, 1 + (deferred.isSettled() ? getScan(neighbourId).getDepth() : 0));
        }
        return depth;
    }

    Set<String> getNeighbours() {
        return directory.getNeighbours();
    }

    /** Logs the start of a recovery from every neighbour. It is for the next instance to run it. */
    void suspendAdmission(long lostConfigVersion, boolean isRollback) {
        appendState(RecoveryStates.createSuspended(getState(), getState().getAwaitsOperator(), lostConfigVersion)
                // A rollback that is noticed after the gate has opened may have any age.
                .setScanStart(RecoveryStates.combineScanStarts(
                        state.getHeaderView(), state.getHeaderView().getUnverifiedStart()))
                .setFollowsRollback(isRollback || getState().getFollowsRollback())
                .setPreviousIncarnation(
                        getState().getFollowsRollback()
                                ? getState().getPreviousIncarnation()
                                : state.getHeaderView().getIncarnation()));
    }

    /** Marks the positions of all earlier epochs as covered by a recovery that has just begun. */
    void assignIncarnation() {
        if (isSuspended() && getState().getIncarnation() == 0) {
            appendState(getState().toBuilder().setIncarnation(state.getHeader().getEpoch()));
            if (getNeighbours().isEmpty()) {
                // The backup may precede the first import, which no neighbour can report.
                recordLostConfig(state.getHeader().getConfigVersion() + 1);
            }
        }
    }

    /** Makes the suspended domain wait for its operator. */
    void recordLostConfig(long lostConfigVersion) {
        appendState(getState().toBuilder().setAwaitsOperator(true).setLostConfigVersion(lostConfigVersion));
    }

    /** Makes the suspended domain wait for those of {@code formerIds}, its neighbours in a lost configuration, that the directory lacks. */
    void recordLostNeighbours(List<String> formerIds) {
        Set<String> knownIds = getNeighbours();
        List<String> lostIds =
                formerIds.stream().filter(id -> !knownIds.contains(id)).toList();
        if (!lostIds.isEmpty()) {
            appendState(getState().toBuilder().addAllLostNeighbours(lostIds));
        }
    }

    List<Long> listMissingSecretIds() {
        return getState().getMissingSecretIdsList();
    }

    /** Keeps the suspended domain from scanning until it has the secrets with {@code ids}. */
    void recordMissingSecrets(List<Long> ids) {
        appendState(getState().toBuilder()
                .addAllMissingSecretIds(ids.stream()
                        .filter(id -> !listMissingSecretIds().contains(id))
                        .toList()));
    }

    /** Recovers from {@code neighbourId} without a suspension. */
    void rescanNeighbour(String neighbourId) {
        if (!isPending(neighbourId)) {
            List<String> others = getNeighbours().stream()
                    .filter(other -> !other.equals(neighbourId) && !isPending(other))
                    .toList();
            appendState(getState().toBuilder()
                    .clearScanStart()
                    .clearRecoveredNeighbours()
                    .addAllRecoveredNeighbours(others));
        }
    }

    /**
     * Imports the staged chunks, and then passes the gaps in the deposits to {@code action}, which may call {@link #resumeAdmission}.
     *
     * @throws InvalidInputException if records or deposits are missing, and {@code options} do not give them up
     */
    void prepareResume(ResumeOptions options, Consumer<List<DepositRange>> action) {
        checkResumeOptions(options);
        resumingCallCount++;
        staged.importChunks();
        staged.runWhenImported(() -> missingDeposits.readGaps(getState(), gaps -> {
            resumingCallCount--;
            action.accept(gaps);
        }));
    }

    /** @throws InvalidInputException as {@link #prepareResume}, which has returned {@code gaps} */
    void resumeAdmission(String actor, ResumeOptions options, List<DepositRange> gaps) {
        checkResumeOptions(options);
        List<String> pending = listUnrecoveredNeighbours();
        String loss = describeMissingDeposits();
        if (!loss.isEmpty()) {
            directory.witnesses().abandonDeposits(gaps);
            environment.logEvent("deposits_abandoned", "", "by " + actor + ", although " + loss);
        }
        if (options.force()) {
            pending.forEach(neighbourId -> discardUnverifiedRecords(neighbourId, actor));
        }
        saveProgress();
        if (isSuspended()) {
            deferred.markUnblocked();
            appendState(getState().toBuilder()
                    .clearSuspended()
                    .clearAwaitsOperator()
                    .setAppliesDeferredRecords(!deferred.isEmpty()));
            environment.logEvent(
                    "admission_resumed", "", "by " + actor + (pending.isEmpty() ? "" : ", without " + pending));
        }
        checkProgress();
    }

    private void checkResumeOptions(ResumeOptions options) {
        if (!listMissingSecretIds().isEmpty()) {
            throw new InvalidInputException(
                    Reply.Kind.CONFLICT,
                    "",
                    "the domain lacks the secrets " + SecretRotation.formatIds(listMissingSecretIds())
                            + "; add or abandon them with POST /v1/domain/secrets");
        }
        List<String> pending = listUnrecoveredNeighbours();
        if (isSuspended() && !pending.isEmpty() && !options.force()) {
            throw new InvalidInputException(
                    Reply.Kind.CONFLICT,
                    "force",
                    "the domain has not recovered from " + pending + ", so it may sell their capacity twice");
        }
        if (isActive()) {
            saveProgress();
        }
        String loss = describeMissingDeposits();
        if (!loss.isEmpty() && !options.abandonsDeposits()) {
            throw new InvalidInputException(
                    Reply.Kind.CONFLICT,
                    "abandon_deposits",
                    loss + "; without them the domain forgets refusals, revisions, outages, credits of write-offs and"
                            + " reservations within itself, and their retries can get other answers");
        }
    }

    /** Returns the empty string if no deposit is missing. */
    private String describeMissingDeposits() {
        List<String> losses = new ArrayList<>();
        if (!listUnscannedWitnesses().isEmpty()) {
            losses.add("the witnesses " + listUnscannedWitnesses() + " have not returned their deposits");
        }
        if (findGapEndMs() > 0) {
            losses.add("the witnesses have dropped deposits from after the backup until "
                    + Instant.ofEpochMilli(findGapEndMs()));
        }
        return String.join(", and ", losses);
    }

    private Set<String> listUnscannedWitnesses() {
        return isSuspended() ? directory.listAwaitedWitnesses(id -> !awaitsFirstScan(id)) : Set.of();
    }

    private boolean awaitsDeposits() {
        return !staged.isEmpty()
                || (isSuspended()
                        && !directory
                                .listAwaitedWitnesses(id -> !awaitsFirstScan(id) || depositsReturnedIds.contains(id))
                                .isEmpty());
    }

    private long findGapEndMs() {
        return missingDeposits.findGapEndMs(getState());
    }

    RecoveryReport createReport() {
        // Until the scans end, a later record may be the release that frees capacity.
        List<Conflict> conflicts =
                getPhase() == RecoveryPhase.COLLECTING ? List.of() : deferred.listConflicts(areScansComplete());
        Map<String, NeighbourState> neighbours = new TreeMap<>();
        getNeighbours()
                .forEach(id -> neighbours.put(
                        id,
                        hasReturnedAll(id)
                                ? NeighbourState.RECOVERED
                                : getScan(id).getState()));
        conflicts.forEach(
                conflict -> neighbours.replace(conflict.neighbour(), NeighbourState.APPLYING, NeighbourState.CONFLICT));
        gate.listAwaitedNeighbours()
                .forEach(id -> neighbours.replace(
                        id,
                        NeighbourState.RECOVERED,
                        gate.hasEvidence(id) ? NeighbourState.AWAITING_NEIGHBOUR : NeighbourState.UNHEARD));
        return new RecoveryReport(
                RecoveryReport.getState(state.getHeader(), getNeighbours()),
                state.getHeader().getRecoveredCount(),
                state.getHeader().getSuspendedUntilMs(),
                state.getHeader().getIncarnation(),
                hasLostConfig(),
                isSuspended() && !getState().getFollowsRollback(),
                List.copyOf(Sets.union(listUnscannedWitnesses(), gate.listAwaitedWitnesses())),
                findGapEndMs(),
                SecretRotation.formatIds(listMissingSecretIds()),
                neighbours,
                Stream.concat(
                                scansByNeighbour.values().stream().flatMap(NeighbourScan::streamProblems),
                                conflicts.stream())
                        .limit(DeferredRecords.MAX_REPORTED_COUNT)
                        .toList(),
                listBlockedLinks());
    }

    void onPage(String neighbourId, ScanPage page) {
        NeighbourScan scan = scansByNeighbour.get(neighbourId);
        if (scan != null && scan.acceptPage(page)) {
            receivedPages.put(neighbourId, page);
            applyNextPage();
        }
    }

    private void applyNextPage() {
        if (!staged.isEmpty() && mayImportChunks()) {
            // The end of the last scan permits conclusions from a missing deposit, so the staged ones come first.
            staged.importChunks();
            return;
        }
        if (receivedPages.isEmpty() || replicatingPageCount == MAX_REPLICATING_PAGE_COUNT) {
            return;
        }
        Map.Entry<String, ScanPage> received = receivedPages.pollFirstEntry();
        getScan(received.getKey()).applyPage(received.getValue());
        if (received.getValue().getPageIndex() > 0) {
            deferred.markChanged();
        }
        saveProgress();
        replicatingPageCount++;
        log.runWhenAllDurable(() -> {
            replicatingPageCount--;
            scheduler.schedule(0, this::applyNextPage);
        });
    }

    /** Returns false if this domain may lack {@code record}, and cannot verify it. */
    private boolean importRecord(String neighbourId, BorderRecord received) {
        BorderRecord record = records.addMissingReceipt(received);
        if (record.hasDepositChunk()) {
            if (!mayImportChunks() && deposits.isLost(record.getDepositChunk())) {
                staged.addChunk(neighbourId, record.getDepositChunk());
                return true;
            }
            return importChunk(neighbourId, record.getDepositChunk());
        }
        if (importer.isKnown(record)) {
            return !importer.lacksUnsignedRelease(record, neighbourId);
        }
        VerifiedRecord verified = records.verifyRecord(record, neighbourId);
        if (verified != null) {
            deferred.importOrDefer(neighbourId, record, verified);
            deposits.importLocalSiblings(verified, local -> importRecord(neighbourId, local));
        }
        return verified != null;
    }

    private boolean importChunk(String neighbourId, DepositChunk sealed) {
        return directory.witnesses().isAbandoned(sealed)
                || deposits.importChunk(sealed, local -> importRecord(neighbourId, local));
    }

    /** Returns whether every neighbour has told which deposits are abandoned, or the operator goes on without it. */
    private boolean mayImportChunks() {
        return !isSuspended()
                || resumingCallCount > 0
                || listPendingNeighbours().stream()
                        .allMatch(id ->
                                directory.sessions().isHeard(id) || getScan(id).hasStarted());
    }

    private void onStagedChunksImported() {
        deferred.markChanged();
        receivedPages.keySet().forEach(_ -> scheduler.schedule(0, this::applyNextPage));
    }

    private @Nullable ImportFailure tryImport(VerifiedRecord record) {
        if (!mustFollowOtherImports(record)) {
            return importer.importRecord(record, listUnscannedNeighbours(), standsAlone(record));
        }
        // The holds of its siblings need the group's decision now.
        if (record.receipt().hasGroup() && log.findAttemptRecord(record.local().key()) == null) {
            importer.groups().recordMember(record);
        }
        return new ImportFailure("a deposit or a release that precedes it is not recovered", /* isConflict= */ false);
    }

    /**
     * A deposit can show that a write-off has ended a replacement, and has the events that precede the release of an impaired reservation. The deferred
     * row of a replaced reservation that the origin has is its release, whose event precedes those of the replacement.
     */
    private boolean mustFollowOtherImports(VerifiedRecord record) {
        ByteString replacedAttempt = record.getAttemptContext().getReplacedAttempt();
        boolean isOrigin = record.local().isOrigin();
        if (replacedAttempt.isEmpty()) {
            return isOrigin && record.ownRelease().getDisruptionsCount() > 0 && awaitsDeposits();
        }
        return awaitsDeposits()
                || (isOrigin && deferred.containsPredecessor(record) && log.findAttemptRecord(replacedAttempt) != null);
    }

    /** The {@code RELEASE} of {@code local} has arrived, which ends a conflict of its deferred record. The next pass deletes that row. */
    void importForRelease(LocalAttempt local) {
        for (VerifiedRecord record : deferred.listRecords(local)) {
            importer.importFreedRecord(record, listUnscannedNeighbours(), standsAlone(record));
        }
    }

    private boolean standsAlone(VerifiedRecord record) {
        return areScansComplete() && !deferred.containsPredecessor(record);
    }

    private void discardUnverifiedRecords(String neighbourId, String actor) {
        long count = getScan(neighbourId).discardUnverifiedRecords();
        if (count > 0) {
            environment.logEvent(
                    "records_discarded", "", count + " unverified records of " + neighbourId + ", by " + actor);
        }
    }

    /** Keeps running while the domain awaits its operator, who may import a neighbour that the backup lacked. */
    private boolean checkProgress() {
        if (!isActive()) {
            return false;
        }
        if (listMissingSecretIds().isEmpty()) {
            listPendingNeighbours().forEach(neighbourId -> getScan(neighbourId).ensureRequested());
        }
        if (mayImportChunks()) {
            staged.importChunks();
        }
        if (isApplyingDeferredRecords()
                || listPendingNeighbours().stream()
                        .noneMatch(id -> getScan(id).getState() == NeighbourState.SCANNING)) {
            deferred.retryRecords();
        }
        saveProgress();
        if (isApplyingDeferredRecords() && deferred.isDrained()) {
            appendState(getState().toBuilder().clearAppliesDeferredRecords());
            admissionActions.forEach(scheduler::enqueue);
            admissionActions.clear();
        }
        if (!getState().getAwaitsOperator() && areScansComplete() && findGapEndMs() > 0) {
            appendState(getState().toBuilder().setAwaitsOperator(true));
            environment.logEvent("deposits_missing", "", "until " + Instant.ofEpochMilli(findGapEndMs()));
        }
        if (!getState().getAwaitsOperator()) {
            if (listPendingNeighbours().isEmpty() && deferred.isEmpty()) {
                appendChange(RecoveryChange.newBuilder());
                scansByNeighbour.keySet().removeAll(getNeighbours());
                environment.logEvent(
                        "recovery_completed",
                        "",
                        "recovered_count=" + state.getHeader().getRecoveredCount());
            } else if (isSuspended() && getPhase() != RecoveryPhase.COLLECTING) {
                appendState(getState().toBuilder().clearSuspended());
                environment.logEvent("admission_resumed", "", "except on the links of conflicts");
            }
        }
        progressListener.run();
        return isActive();
    }

    /** The record follows those of the pages that it covers, so a failover cannot keep it and lose them. */
    private void saveProgress() {
        RecoveryState.Builder updated = getState().toBuilder().clearScans();
        for (String neighbourId : listPendingNeighbours()) {
            missingDeposits.recordDroppedChunk(neighbourId, updated);
            // The import of a staged chunk can defer a record.
            if (getScan(neighbourId).isComplete() && !deferred.hasRecordsOf(neighbourId) && staged.isEmpty()) {
                scansByNeighbour.remove(neighbourId);
                updated.addRecoveredNeighbours(neighbourId);
            } else {
                updated.addScans(getScan(neighbourId).getProgress());
            }
        }
        deferred.writeSummary(updated);
        if (!updated.build().equals(getState())) {
            appendState(updated);
        }
    }

    private boolean areScansComplete() {
        return staged.isEmpty()
                && listPendingNeighbours().stream().map(this::getScan).allMatch(NeighbourScan::isComplete);
    }

    /** Records that may only wait for the deposits do not count, since their cause is another neighbour. */
    private boolean hasReturnedAll(String neighbourId) {
        return !isPending(neighbourId)
                || (getScan(neighbourId).isComplete() && (!deferred.hasRecordsOf(neighbourId) || awaitsDeposits()));
    }

    private List<String> listUnrecoveredNeighbours() {
        return getNeighbours().stream().filter(id -> !hasReturnedAll(id)).toList();
    }

    List<String> listPendingNeighbours() {
        return getNeighbours().stream().filter(this::isPending).toList();
    }

    private NeighbourScan getScan(String neighbourId) {
        return scansByNeighbour.computeIfAbsent(
                neighbourId,
                _ -> createScan(
                        ScanProgress.newBuilder().setNeighbour(neighbourId).build()));
    }

    private NeighbourScan createScan(ScanProgress progress) {
        return new NeighbourScan(
                state,
                reader,
                channel,
                record -> {
                    if (!record.hasDepositChunk()) {
                        depositsReturnedIds.add(progress.getNeighbour());
                    }
                    return importRecord(progress.getNeighbour(), record);
                },
                this::getDepth,
                progress);
    }

    /** Returns the empty state unless a recovery is active. */
    private RecoveryState getState() {
        return state.getHeaderView().getRecovery();
    }

    private void appendState(RecoveryState.Builder recoveryState) {
        appendChange(RecoveryChange.newBuilder().setState(recoveryState));
        progressCheck.ensureScheduled();
    }

    private void appendChange(RecoveryChange.Builder change) {
        log.append(LogRecord.newBuilder().setRecoveryChange(change.setTimeMs(environment.getDomainTimeMs())))
                .markAwaited();
    }
}
