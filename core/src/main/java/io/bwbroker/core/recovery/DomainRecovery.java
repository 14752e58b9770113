package io.bwbroker.core.recovery;

import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.api.RecoveryReport.NeighbourState;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.RecoveryChange;
import io.bwbroker.proto.RecoveryState;
import io.bwbroker.proto.ScanPage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Scans the neighbours that the replicated {@code RecoveryState} does not list as recovered, and ends the suspension. */
final class DomainRecovery {
    private static final int MAX_REPORTED_CONFLICTS = 100;
    /** Long enough for several inquiries of a neighbour, whose traces bring it the commits that only a later domain has. */
    private static final long SIBLING_SEARCH_MS = 3000;

    private final DomainState state;
    private final LeaderLog log;
    private final Scheduler scheduler;
    private final BrokerEnvironment environment;
    private final BorderChannel channel;
    private final BorderRecords records;
    private final RecordAdopter adopter;
    private final Runnable progressListener;
    private final Scheduler.PeriodicCheck progressCheck;
    private final Map<String, NeighbourScan> scansByNeighbour = new TreeMap<>();
    /** When the last page of a neighbour's first scan arrived. */
    private long lastFirstScanMs;

    /** {@code progressListener} runs whenever records may have been adopted, or the state may have changed. */
    DomainRecovery(
            DomainState state,
            LeaderLog log,
            Scheduler scheduler,
            BrokerEnvironment environment,
            BorderChannel channel,
            BorderRecords records,
            RecordAdopter adopter,
            Runnable progressListener) {
        this.state = state;
        this.log = log;
        this.scheduler = scheduler;
        this.environment = environment;
        this.channel = channel;
        this.records = records;
        this.adopter = adopter;
        this.progressListener = progressListener;
        this.progressCheck = scheduler.createPeriodicCheck(this::checkProgress);
        if (getState() != null) {
            progressCheck.ensureScheduled();
        }
    }

    boolean isSuspended() {
        RecoveryState recoveryState = getState();
        return recoveryState != null && recoveryState.getSuspended();
    }

    /** Returns whether the domain is suspended and has not recovered from every neighbour. */
    boolean isRecovering() {
        return isSuspended() && !listPendingNeighbours().isEmpty();
    }

    /** As {@link #isRecovering}, but false if only conflicts remain. A customer's release may be what resolves one. */
    boolean isCollecting() {
        return isSuspended()
                && !listPendingNeighbours().stream().map(this::getScan).allMatch(NeighbourScan::hasSentAll);
    }

    /** Returns whether {@code neighbourId} may have records that this domain lacks. */
    boolean isPending(String neighbourId) {
        RecoveryState recoveryState = getState();
        return recoveryState != null
                && !neighbourId.isEmpty()
                && !recoveryState.getRecoveredNeighboursList().contains(neighbourId);
    }

    boolean awaitsFirstScan(String neighbourId) {
        NeighbourScan scan = scansByNeighbour.get(neighbourId);
        return isPending(neighbourId) && (scan == null || !scan.hasScanned());
    }

    /** Returns the neighbours whose first scan a suspended domain waits for. */
    Set<String> listUnscannedNeighbours() {
        return isSuspended()
                ? getNeighbours().stream().filter(this::awaitsFirstScan).collect(Collectors.toSet())
                : Set.of();
    }

    /** Returns whether a neighbour may yet return a committed member of a group whose other members are only held. */
    boolean mayFindSibling() {
        return !listUnscannedNeighbours().isEmpty()
                || (isSuspended() && scheduler.getMonotonicMs() - lastFirstScanMs < SIBLING_SEARCH_MS);
    }

    /** Two neighbours that recover from each other each add 1 to the other's depth, until no path could be longer. */
    int getDepth() {
        int depth = NeighbourScan.FULL_DEPTH;
        if (isSuspended()) {
            for (String neighbourId : listPendingNeighbours()) {
                depth = Math.min(depth, getScan(neighbourId).getDepth() + 1);
            }
        }
        return depth;
    }

    Set<String> getNeighbours() {
        return state.getConfig().getTopology().getNeighbours(state.getDomainId());
    }

    void suspendAdmission() {
        RecoveryState recoveryState = getState();
        appendState(RecoveryState.newBuilder()
                .setSuspended(true)
                .setAwaitsOperator(recoveryState != null && recoveryState.getAwaitsOperator()));
    }

    /** Recovers from {@code neighbourId} without a suspension. */
    void rescanNeighbour(String neighbourId) {
        if (!isPending(neighbourId)) {
            RecoveryState recoveryState = getState();
            List<String> others = getNeighbours().stream()
                    .filter(other -> !other.equals(neighbourId) && !isPending(other))
                    .toList();
            appendState((recoveryState == null ? RecoveryState.newBuilder() : recoveryState.toBuilder())
                    .clearRecoveredNeighbours()
                    .addAllRecoveredNeighbours(others));
        }
    }

    /** @throws InvalidInputException if a neighbour is not recovered, unless {@code force} is set */
    void resumeAdmission(String actor, boolean force) {
        RecoveryState recoveryState = getState();
        if (recoveryState == null || !recoveryState.getSuspended()) {
            return;
        }
        List<String> pending = listPendingNeighbours();
        if (!pending.isEmpty() && !force) {
            throw new InvalidInputException(
                    Reply.Kind.CONFLICT,
                    "force",
                    "the domain has not recovered from " + pending + ", so it may sell their capacity twice");
        }
        appendState(recoveryState.toBuilder().clearSuspended().clearAwaitsOperator());
        environment.logEvent(
                "admission_resumed", "", "by " + actor + (pending.isEmpty() ? "" : ", without " + pending));
        finishIfComplete();
        progressListener.run();
    }

    RecoveryReport createReport() {
        Map<String, NeighbourState> neighbours = new TreeMap<>();
        for (String neighbourId : getNeighbours()) {
            neighbours.put(
                    neighbourId, isPending(neighbourId) ? getScan(neighbourId).getState() : NeighbourState.RECOVERED);
        }
        RecoveryReport.State recoveryState = isRecovering()
                ? RecoveryReport.State.RECOVERING
                : isSuspended() ? RecoveryReport.State.AWAITING_RESUME : RecoveryReport.State.SERVING;
        return new RecoveryReport(
                recoveryState,
                state.getHeader().getRecoveredCount(),
                state.getHeader().getSuspendedUntilMs(),
                neighbours,
                scansByNeighbour.values().stream()
                        .flatMap(NeighbourScan::streamConflicts)
                        .limit(MAX_REPORTED_CONFLICTS)
                        .toList());
    }

    /** Returns whether {@code page} was expected. */
    boolean onPage(String neighbourId, ScanPage page) {
        if (awaitsFirstScan(neighbourId)) {
            lastFirstScanMs = scheduler.getMonotonicMs();
        }
        NeighbourScan scan = scansByNeighbour.get(neighbourId);
        boolean expected = scan != null && scan.onPage(page);
        if (expected && page.getLast()) {
            // Customers' releases may pass from now on, and must not overtake a replacement that only awaits its turn.
            scansByNeighbour.values().forEach(NeighbourScan::retryDeferredRecords);
        }
        return expected;
    }

    /** Keeps running while the domain awaits its operator, who may import a neighbour that the backup lacked. */
    private boolean checkProgress() {
        for (String neighbourId : listPendingNeighbours()) {
            NeighbourScan scan = getScan(neighbourId);
            RecoveryState recoveryState = getState();
            if (recoveryState != null && scan.getDepth() == NeighbourScan.FULL_DEPTH) {
                scansByNeighbour.remove(neighbourId);
                appendState(recoveryState.toBuilder().addRecoveredNeighbours(neighbourId));
            } else {
                scan.checkProgress();
            }
        }
        finishIfComplete();
        progressListener.run();
        return getState() != null;
    }

    private void finishIfComplete() {
        RecoveryState recoveryState = getState();
        if (recoveryState != null
                && !recoveryState.getAwaitsOperator()
                && listPendingNeighbours().isEmpty()) {
            appendChange(RecoveryChange.newBuilder());
            environment.logEvent(
                    "recovery_completed",
                    "",
                    "recovered_count=" + state.getHeader().getRecoveredCount());
        }
    }

    private List<String> listPendingNeighbours() {
        return getNeighbours().stream().filter(this::isPending).toList();
    }

    private NeighbourScan getScan(String neighbourId) {
        return scansByNeighbour.computeIfAbsent(
                neighbourId,
                _ -> new NeighbourScan(log, scheduler, environment, channel, records, this::adoptRecord, neighbourId));
    }

    private @Nullable String adoptRecord(VerifiedRecord record) {
        return adopter.adoptRecord(record, listUnscannedNeighbours());
    }

    private @Nullable RecoveryState getState() {
        return state.findRecoveryState();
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
