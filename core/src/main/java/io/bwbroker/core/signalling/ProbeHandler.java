package io.bwbroker.core.signalling;

import static io.bwbroker.core.signalling.SignalSender.createSignal;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.admission.Verdict;
import io.bwbroker.core.state.DecisionFactory;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.NeighbourBudget;
import io.bwbroker.core.state.PendingEntry;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.DecisionRecord;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Signal;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks a path without holding anything, for a request that has met contention or for a quote. Each domain checks on
 * the way out, to refuse early, and again on the way back, so that the answer is as recent as it can be.
 */
final class ProbeHandler {
    private static final int MAX_REMEMBERED_PROBES = 16_384;

    /** The answer does not repeat the context in {@code local}. */
    private record Probe(Signal.Type type, LocalAttempt local) {}

    private final LeaderLog log;
    private final DecisionFactory decisions;
    private final Admitter admitter;
    private final SignalSender sender;
    private final RefusalRecorder refusals;
    /** The probes that were forwarded, oldest first, so that an answer cannot be made up downstream. */
    private final LinkedHashMap<ByteString, Probe> forwardedProbes = new LinkedHashMap<>();

    private final NeighbourBudget budget = new NeighbourBudget(NeighbourBudget.MAX_SIGNAL_BYTES);

    ProbeHandler(
            LeaderLog log,
            DecisionFactory decisions,
            Admitter admitter,
            SignalSender sender,
            RefusalRecorder refusals) {
        this.log = log;
        this.decisions = decisions;
        this.admitter = admitter;
        this.sender = sender;
        this.refusals = refusals;
    }

    /** {@code type} is {@code PROBE} or {@code QUOTE}. */
    void onProbe(LocalAttempt local, Signal.Type type) {
        if (local.isLast()) {
            answerClear(local, type, Signal.getDefaultInstance());
        } else if (checkOwnAttemptRecord(local, type) != null && !sender.reportIfUnreachable(local)) {
            addProbe(new Probe(type, local));
            sender.sendDownstream(local, createSignal(type, local));
        }
    }

    void onClear(LocalAttempt local, Signal downstreamAnswer) {
        Probe probe = removeProbe(local);
        if (probe != null) {
            answerClear(probe.local, probe.type, downstreamAnswer);
        }
    }

    /** Records that this domain admitted the probe, since the customer will see that, and then relays the refusal. */
    void onProbeRefused(LocalAttempt local, Refusal refusal) {
        if (isForwarded(local, Signal.Type.PROBE)) {
            removeProbe(local);
            Decision.Builder decision = decisions
                    .createDecision(local.getReservationId(), local.getAttemptId(), null)
                    .setReason("probe");
            PendingEntry entry = log.append(LogRecord.newBuilder()
                    .setDecision(DecisionRecord.newBuilder().setDecision(decision)));
            if (local.isOrigin()) {
                sender.sendUpstream(local, Signal.Type.PROBE_REFUSED, refusal);
            } else {
                entry.runWhenDurable(() -> sender.sendUpstream(local, Signal.Type.PROBE_REFUSED, refusal));
            }
        }
    }

    /** Forgets a probe whose answer, one that needs no record, is passing. */
    void forgetProbe(LocalAttempt local, Signal.Type answerType) {
        if (answerType != Signal.Type.BLOCKED || isForwarded(local, Signal.Type.QUOTE)) {
            removeProbe(local);
        }
    }

    /** A neighbour that exceeds its budget loses its earlier probes, which their origins repeat. */
    private void addProbe(Probe probe) {
        String neighbourId = probe.local.getUpstreamDomain();
        long byteCount = NeighbourBudget.estimateBytes(probe.local.context());
        removeProbe(probe.local);
        if (!budget.hasCapacity(neighbourId, byteCount)) {
            forwardedProbes.values().stream()
                    .map(Probe::local)
                    .filter(other ->
                            other.hasContext() && other.getUpstreamDomain().equals(neighbourId))
                    .toList()
                    .forEach(this::removeProbe);
        }
        budget.addBytes(neighbourId, byteCount);
        forwardedProbes.put(probe.local.key(), probe);
        if (forwardedProbes.size() > MAX_REMEMBERED_PROBES) {
            removeProbe(forwardedProbes.firstEntry().getValue().local);
        }
    }

    @CanIgnoreReturnValue
    private @Nullable Probe removeProbe(LocalAttempt local) {
        Probe probe = forwardedProbes.remove(local.key());
        if (probe != null) {
            budget.addBytes(local.getUpstreamDomain(), -NeighbourBudget.estimateBytes(probe.local.context()));
        }
        return probe;
    }

    private boolean isForwarded(LocalAttempt local, Signal.Type type) {
        Probe probe = forwardedProbes.get(local.key());
        return probe != null && probe.type == type;
    }

    private void answerClear(LocalAttempt local, Signal.Type type, Signal downstreamAnswer) {
        Verdict.Admissible verdict = checkOwnAttemptRecord(local, type);
        if (verdict == null) {
            return;
        }
        if (type == Signal.Type.PROBE && admitter.isContended(local, verdict)) {
            sender.sendUpstream(local, admitter.createContentionSignal(Signal.Type.BUSY, local));
        } else {
            Signal.Builder answer = createSignal(Signal.Type.CLEAR, local)
                    .addOffers(
                            verdict.replacement() == null
                                    ? verdict.offer()
                                    : verdict.offer().toBuilder()
                                            .setReplacementCreditMicros(Math.min(
                                                    verdict.replacement().getCreditMicros(),
                                                    verdict.offer().getPriceMicros()))
                                            .build())
                    .addAllOffers(downstreamAnswer.getOffersList());
            if (type == Signal.Type.QUOTE) {
                answer.addPriceScopes(admitter.getPriceScope(local))
                        .addAllPriceScopes(downstreamAnswer.getPriceScopesList());
            }
            sender.sendUpstream(local, answer.build());
        }
    }

    /** Returns null if the probe ends here, having answered it. */
    private Verdict.@Nullable Admissible checkOwnAttemptRecord(LocalAttempt local, Signal.Type type) {
        if (type == Signal.Type.PROBE && admitter.lacksDiskSpace(local)) {
            sender.sendDiskFull(local);
            return null;
        }
        if (!admitter.areRulesReady()) {
            sender.sendTransient(local, Signal.Type.OVERLOADED);
            return null;
        }
        switch (admitter.evaluateAttempt(local)) {
            case Verdict.Admissible admissible -> {
                return admissible;
            }
            case Verdict.Refused refused -> {
                if (type == Signal.Type.QUOTE) {
                    sender.sendUpstream(local, Signal.Type.BLOCKED, refused.refusal());
                } else if (log.isBacklogFull()) {
                    sender.sendTransient(local, Signal.Type.OVERLOADED);
                } else if (!refusals.answerIfResolved(local, Signal.Type.PROBE_REFUSED)) {
                    refusals.refuseAttempt(local, refused.refusal(), Signal.Type.PROBE_REFUSED);
                }
                return null;
            }
        }
    }
}
