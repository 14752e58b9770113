package io.bwbroker.core.signalling;

import static io.bwbroker.core.signalling.SignalSender.createSignal;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Overlap;
import io.bwbroker.proto.Signal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the replacement of an allocation, and frees the allocations that a confirmed attempt replaces. */
record ReplacedAllocations(
        DomainState state,
        LeaderLog log,
        ClockGuard clockGuard,
        SignalSender sender,
        ReleaseFacts facts,
        ReleaseRecorder recorder) {
    /** Returns the hold of {@code attempt} if this domain has committed it as the replacement of {@code old}, or else null. */
    @Nullable
    Hold findNamedReplacement(Hold old, ByteString attempt) {
        AttemptRecord named = attempt.isEmpty() || LocalAttempt.parse(attempt, state.getDomainId()) == null
                ? null
                : log.findAttemptRecord(attempt);
        return named != null
                        && named.getHold().hasReplacement()
                        && named.getHold().getContext().getReplacedAttempt().equals(old.getAttempt())
                ? named.getHold()
                : null;
    }

    /** Returns the latest committed hold that replaces {@code old}, for a {@code RELEASE} whose sender cannot name it. */
    @Nullable
    Hold findCommittedReplacement(Hold old) {
        long seq = old.getDecision().getSeq();
        return state.getOverlaps().listByAllocation(seq).reversed().stream()
                .filter(overlap -> !overlap.getCommittedAttempt().isEmpty())
                .map(overlap -> Objects.requireNonNull(log.findAttemptRecord(overlap.getCommittedAttempt()))
                        .getHold())
                .filter(hold -> hold.getReplacement().getReplacedSeq() == seq)
                .findFirst()
                .orElse(null);
    }

    /** Frees what the confirmed attempt replaces, in the domains of its own path. A dead carrier keeps the old one's {@code RELEASE} from them. */
    void onSupersede(LocalAttempt local) {
        if (!freeReplacedAllocations(local.key())) {
            return;
        }
        if (local.isLast()) {
            onSuperseded(local);
        } else {
            sender.sendDownstreamOnceDurableAtOrigin(local, createSignal(Signal.Type.SUPERSEDE, local));
        }
    }

    /** Rule 3: relayed only with this domain's own durable record. */
    void onSuperseded(LocalAttempt local) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local);
        if (attemptRecord != null && attemptRecord.hasHold() && !replacesUnreleased(attemptRecord.getHold())) {
            log.runWhenAllDurable(() -> sender.sendUpstream(local, Signal.Type.SUPERSEDED));
        }
    }

    /** Called as {@code hold} commits. Without an overlap the old allocation is already freed, or the hold is of format version 2. */
    void releaseIfUntracked(Hold hold) {
        if (hold.hasReplacement() && !replacesUnreleased(hold)) {
            releaseReplacedAttemptRecord(hold);
        }
    }

    private boolean replacesUnreleased(Hold hold) {
        return state.getOverlaps().listByHold(hold.getDecision().getSeq()).stream()
                .anyMatch(overlap ->
                        overlap.getAllocationSeq() == hold.getReplacement().getReplacedSeq());
    }

    /** As {@link #freeReplacedAllocations(Hold)}. Returns false unless this domain has committed {@code attempt}. */
    boolean freeReplacedAllocations(ByteString attempt) {
        AttemptRecord attemptRecord = log.findAttemptRecord(attempt);
        if (attemptRecord == null || !attemptRecord.hasHold()) {
            return false;
        }
        freeReplacedAllocations(attemptRecord.getHold());
        return true;
    }

    /**
     * Frees the allocations that {@code hold} replaces or shares load with, once it is known to be confirmed. One that a sibling
     * replaces is not released yet, so that its credit is independent of the order of the signals.
     */
    void freeReplacedAllocations(Hold hold) {
        if (hold.hasReplacement()) {
            releaseReplacedAttemptRecord(hold);
        }
        for (Overlap overlap : state.getOverlaps().listByHold(hold.getDecision().getSeq())) {
            AttemptRecord shared = Objects.requireNonNull(log.findAttemptRecord(overlap.getAttempt()));
            if (!shared.getAllocationFreed()) {
                log.append(LogRecord.newBuilder()
                        .setFreedAttemptRecord(shared.toBuilder().setAllocationFreed(true)));
            }
        }
    }

    /** The credit waits for the origin's {@code RELEASE}, which may bring further disruptions. */
    private void releaseReplacedAttemptRecord(Hold hold) {
        LocalAttempt old = LocalAttempt.parseStored(hold.getContext().getReplacedAttempt(), state.getDomainId());
        AttemptRecord attemptRecord = log.findAttemptRecord(old.key());
        // A recovery may not have returned the attempt record yet.
        if (attemptRecord != null && attemptRecord.hasHold() && !attemptRecord.hasReleasedAtS()) {
            AttemptRecord.Builder released = ReleaseStatuses.beginRelease(
                            attemptRecord,
                            old.isOrigin()
                                    ? hold.getBillingTimeS()
                                    : clockGuard.boundEventTimeS(hold.getBillingTimeS()),
                            /* deferred= */ !old.isOrigin())
                    .setReplacementAttempt(hold.getAttempt())
                    .setReplacementVerified(true);
            Signal signal = Signal.newBuilder()
                    .setReplacementAttempt(hold.getAttempt())
                    .addAllDisruptions(hold.getContext().getDisruptionsList())
                    .build();
            // The outages of this domain may have left its configuration when the RELEASE arrives.
            List<Disruption> disruptions = facts.collectLateDisruptions(old, released.build(), signal);
            recorder.freeReplacedAllocation(old, released, disruptions, hold);
        }
    }
}
