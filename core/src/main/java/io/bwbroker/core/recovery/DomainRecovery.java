package io.bwbroker.core.recovery;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.RecoveryReport;
import io.bwbroker.core.api.RecoveryReport.NeighbourState;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.state.LeaderContext;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.RecoveryChange;
import io.bwbroker.proto.RecoveryState;
import io.bwbroker.proto.ScanPage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Scans the neighbours that the replicated {@code RecoveryState} does not list as recovered, and ends the suspension. */
final class DomainRecovery {
    private static final int MAX_REPORTED_CONFLICTS = 100;

    private final LeaderContext context;
    private final BorderChannel channel;
    private final BorderRecords records;
    private final RecordAdopter adopter;
    private final Runnable progressListener;
    private final Scheduler.PeriodicCheck progressCheck;
    private final Map<String, NeighbourScan> scansByNeighbour = new TreeMap<>();

    /** {@code progressListener} runs whenever records may have been adopted, or the state may have changed. */
    DomainRecovery(
            LeaderContext context,
            BorderChannel channel,
            BorderRecords records,
            RecordAdopter adopter,
            Runnable progressListener) {
        this.context = context;
        this.channel = channel;
        this.records = records;
        this.adopter = adopter;
        this.progressListener = progressListener;
        this.progressCheck = context.scheduler().createPeriodicCheck(this::checkProgress);
        if (getState() != null) {
            progressCheck.ensureScheduled();
        }
    }

    boolean isSuspended() {
        RecoveryState state = getState();
        return state != null && state.getSuspended();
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
        RecoveryState state = getState();
        return state != null
                && !neighbourId.isEmpty()
                && !state.getRecoveredNeighboursList().contains(neighbourId);
    }

    boolean awaitsFirstScan(String neighbourId) {
        NeighbourScan scan = scansByNeighbour.get(neighbourId);
        return isPending(neighbourId) && (scan == null || !scan.hasScanned());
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
        return context.getConfig().getTopology().getNeighbours(context.domainId());
    }

    void suspend() {
        RecoveryState state = getState();
        appendState(RecoveryState.newBuilder()
                .setSuspended(true)
                .setAwaitsOperator(state != null && state.getAwaitsOperator()));
    }

    /** Recovers from {@code neighbourId} without a suspension. */
    void rescanNeighbour(String neighbourId) {
        if (!isPending(neighbourId)) {
            RecoveryState state = getState();
            List<String> others = getNeighbours().stream()
                    .filter(other -> !other.equals(neighbourId) && !isPending(other))
                    .toList();
            appendState((state == null ? RecoveryState.newBuilder() : state.toBuilder())
                    .clearRecoveredNeighbours()
                    .addAllRecoveredNeighbours(others));
        }
    }

    /** @throws InvalidInputException if a neighbour is not recovered, unless {@code force} is set */
    void resume(String actor, boolean force) {
        RecoveryState state = getState();
        if (state == null || !state.getSuspended()) {
            return;
        }
        List<String> pending = listPendingNeighbours();
        if (!pending.isEmpty() && !force) {
            throw new InvalidInputException(
                    Reply.Kind.CONFLICT,
                    "force",
                    "the domain has not recovered from " + pending + ", so it may sell their capacity twice");
        }
        appendState(state.toBuilder().clearSuspended().clearAwaitsOperator());
        context.environment()
                .logEvent("admission_resumed", "", "by " + actor + (pending.isEmpty() ? "" : ", without " + pending));
        finishIfComplete();
        progressListener.run();
    }

    RecoveryReport createReport() {
        Map<String, NeighbourState> neighbours = new TreeMap<>();
        for (String neighbourId : getNeighbours()) {
            neighbours.put(
                    neighbourId, isPending(neighbourId) ? getScan(neighbourId).getState() : NeighbourState.RECOVERED);
        }
        RecoveryReport.State state = isRecovering()
                ? RecoveryReport.State.RECOVERING
                : isSuspended() ? RecoveryReport.State.AWAITING_RESUME : RecoveryReport.State.SERVING;
        return new RecoveryReport(
                state,
                context.state().getHeader().getRecoveredCount(),
                neighbours,
                scansByNeighbour.values().stream()
                        .flatMap(NeighbourScan::streamConflicts)
                        .limit(MAX_REPORTED_CONFLICTS)
                        .toList());
    }

    /** Returns whether {@code page} was expected. */
    boolean onPage(String neighbourId, ScanPage page) {
        NeighbourScan scan = scansByNeighbour.get(neighbourId);
        return scan != null && scan.onPage(page);
    }

    /** Keeps running while the domain awaits its operator, who may import a neighbour that the backup lacked. */
    private boolean checkProgress() {
        for (String neighbourId : listPendingNeighbours()) {
            NeighbourScan scan = getScan(neighbourId);
            RecoveryState state = getState();
            if (state != null && scan.getDepth() == NeighbourScan.FULL_DEPTH) {
                scansByNeighbour.remove(neighbourId);
                appendState(state.toBuilder().addRecoveredNeighbours(neighbourId));
            } else {
                scan.checkProgress();
            }
        }
        finishIfComplete();
        progressListener.run();
        return getState() != null;
    }

    private void finishIfComplete() {
        RecoveryState state = getState();
        if (state != null
                && !state.getAwaitsOperator()
                && listPendingNeighbours().isEmpty()) {
            appendChange(RecoveryChange.newBuilder());
            context.environment()
                    .logEvent(
                            "recovery_completed",
                            "",
                            "recovered_count=" + context.state().getHeader().getRecoveredCount());
        }
    }

    private List<String> listPendingNeighbours() {
        return getNeighbours().stream().filter(this::isPending).toList();
    }

    private NeighbourScan getScan(String neighbourId) {
        return scansByNeighbour.computeIfAbsent(
                neighbourId, _ -> new NeighbourScan(context, channel, records, this::adoptRecord, neighbourId));
    }

    private @Nullable String adoptRecord(VerifiedRecord record) {
        return adopter.adoptRecord(
                record, () -> isSuspended() && getNeighbours().stream().anyMatch(this::awaitsFirstScan));
    }

    private @Nullable RecoveryState getState() {
        return context.state().findRecoveryState();
    }

    private void appendState(RecoveryState.Builder state) {
        appendChange(RecoveryChange.newBuilder().setState(state));
        progressCheck.ensureScheduled();
    }

    private void appendChange(RecoveryChange.Builder change) {
        context.log()
                .append(LogRecord.newBuilder().setRecoveryChange(change.setTimeMs(context.getTimeMs())))
                .markAwaited();
    }
}
