package io.bwbroker.core.signalling;

import static io.bwbroker.core.signalling.SignalSender.createSignal;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.admission.Verdict;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.state.HoldTable;
import io.bwbroker.core.state.LeaderContext;
import io.bwbroker.core.state.PendingEntry;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Segment;
import io.bwbroker.proto.Signal;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The first phase in one domain: places holds, votes on them, and drops them when the origin aborts. The rule numbers
 * are those of docs/protocol.md.
 */
final class HoldHandler {
    private static final long MAX_BACKLOG_BYTES = 8 << 20;

    private final LeaderContext context;
    private final Admitter admitter;
    private final Map<ByteString, Participation> participations;
    private final SignalSender sender;
    private final OfferSigner signer;
    private final RefusalRecorder refusals;
    private final ContentionQueue queue = new ContentionQueue();
    private boolean queueCheckPending;

    HoldHandler(
            LeaderContext context,
            Map<ByteString, Participation> participations,
            SignalSender sender,
            OfferSigner signer,
            RefusalRecorder refusals) {
        this.context = context;
        this.admitter = new Admitter(context, signer);
        this.participations = participations;
        this.sender = sender;
        this.signer = signer;
        this.refusals = refusals;
    }

    static boolean isOverloaded(LeaderContext context) {
        return context.log().getBacklogBytes() > MAX_BACKLOG_BYTES;
    }

    void onHold(LocalAttempt local) {
        Participation participation = participations.get(local.key());
        if (participation != null) {
            if (participation.isHolding() && !sender.reportIfUnreachable(local)) {
                forwardHold(participation);
            }
        } else if (queue.contains(local)) {
            sender.sendUpstream(local, admitter.createContentionSignal(Signal.Type.QUEUED, local));
        } else if (!refusals.answerIfResolved(local, Signal.Type.REFUSED) && !tryToDecide(local)) {
            // Rule 5 was applied above: a HOLD for an attempt with a tombstone creates nothing.
            boolean queued = usesPriority(local) && queue.add(local, context.getNowMs());
            if (queued) {
                context.scheduler().schedule(ContentionQueue.MAX_WAIT_MS, this::scheduleQueueCheck);
            }
            sender.sendUpstream(
                    local, admitter.createContentionSignal(queued ? Signal.Type.QUEUED : Signal.Type.BUSY, local));
        }
    }

    /** Passes the HOLD on without waiting for replication, or votes if the path ends here. */
    void forwardHold(Participation participation) {
        if (participation.local.isLast()) {
            onHeld(participation.local, List.of());
        } else {
            Signal.Type type = participation.recovering ? Signal.Type.RECOVER : Signal.Type.HOLD;
            sender.sendDownstream(participation.local, createSignal(type, participation.local));
        }
    }

    void onHeld(LocalAttempt local, List<Offer> downstreamOffers) {
        afterHoldIsCommitted(local, participation -> {
            participation.revocable = false;
            sendHeld(local, participation.hold, downstreamOffers);
        });
    }

    void sendHeld(LocalAttempt local, Hold hold, List<Offer> downstreamOffers) {
        Offer offer = hold.getOffer().toBuilder()
                .setMac(signer.computeMac(hold, downstreamOffers))
                .build();
        sender.sendUpstream(
                local,
                createSignal(Signal.Type.HELD, local)
                        .addOffers(offer)
                        .addAllOffers(downstreamOffers)
                        .build());
    }

    /** Rule 1: the hold stays until the origin aborts. */
    void onRefused(LocalAttempt local, Refusal refusal) {
        afterHoldIsCommitted(local, participation -> sender.sendUpstream(local, Signal.Type.REFUSED, refusal));
    }

    /** Rule 3: relayed even without a hold, which a failover may have lost here but not downstream. */
    void onAbort(LocalAttempt local) {
        Participation participation = participations.get(local.key());
        if (participation != null ? !participation.isHolding() : isCommitted(local)) {
            context.environment().logEvent("signal_rejected", local.getReservationId(), "ABORT of a committed attempt");
            return;
        }
        withdraw(local);
        sendAbort(local);
    }

    /** Rule 8: the origin waits until its abort is committed, because a later leader would otherwise recover the attempt. */
    void sendAbort(LocalAttempt local) {
        sender.sendDownstreamAfterOriginCommit(local, createSignal(Signal.Type.ABORT, local));
    }

    /** Drops the hold or the queued HOLD of an attempt that is not committed. */
    void withdraw(LocalAttempt local) {
        queue.remove(local);
        Participation participation = participations.get(local.key());
        if (participation != null) {
            dropHold(participation);
        }
    }

    /** Has the queued HOLDs decided again, once, after the current handler. */
    void scheduleQueueCheck() {
        if (!queue.isEmpty() && !queueCheckPending) {
            queueCheckPending = true;
            context.scheduler().schedule(0, this::checkQueue);
        }
    }

    /** Returns false, having done nothing, if only holds are in the way. */
    private boolean tryToDecide(LocalAttempt local) {
        if (isOverloaded(context) || !context.areRulesReady()) {
            sender.sendUpstream(local, Signal.Type.OVERLOADED);
            return true;
        }
        switch (admitter.evaluate(local)) {
            case Verdict.Refused refused -> refusals.refuse(local, refused.refusal(), Signal.Type.REFUSED);
            case Verdict.Admissible admissible -> {
                if (sender.reportIfUnreachable(local)) {
                    return true;
                }
                if (!isWithinQuota(local)) {
                    sender.sendUpstream(local, Signal.Type.OVERLOADED);
                    return true;
                }
                if (admissible.contended()) {
                    // A victim may have shared its load with another allocation, so the room is checked again.
                    return usesPriority(local)
                            && revokeYoungerHolds(local, admissible.allocation())
                            && tryToDecide(local);
                }
                placeHold(local, admissible);
            }
        }
        return true;
    }

    private void placeHold(LocalAttempt local, Verdict.Admissible verdict) {
        Hold.Builder builder = context.createHold(local, verdict.allocation(), verdict.offer());
        if (local.hasContext()) {
            builder.setContext(local.context());
        }
        if (verdict.replacement() != null) {
            builder.setReplacement(verdict.replacement());
        }
        Hold hold = builder.build();
        PendingEntry entry = context.log().append(LogRecord.newBuilder().setHold(hold));
        // The decision of a path of one domain follows at once, in the same entry.
        if (local.attempt().getDomainsCount() > 1) {
            entry.markAwaited();
        }
        Participation participation = new Participation(local, hold, entry, context.getNowMs());
        participation.revocable = true;
        participations.put(local.key(), participation);
        forwardHold(participation);
    }

    /**
     * Rule 3: a vote needs this domain's own committed hold. The origin does not wait here, because its decision follows its
     * hold in the same log.
     */
    private void afterHoldIsCommitted(LocalAttempt local, Consumer<Participation> action) {
        Participation participation = participations.get(local.key());
        if (participation == null || !participation.isHolding()) {
            return;
        }
        if (local.isOrigin()) {
            action.accept(participation);
            return;
        }
        participation.entry.afterCommit(() -> {
            if (participations.get(local.key()) == participation && participation.isHolding()) {
                action.accept(participation);
            }
        });
    }

    /**
     * Rule 8: a hold that may have been voted on leaves a tombstone. A deposed leader of the origin could otherwise hold
     * again at a lower price, and commit an attempt that its successor has aborted for {@code max_price_micros}. So does a hold that the origin has
     * inherited, whose {@code COMMIT} may have left a receipt that would otherwise look like evidence of a rollback.
     */
    private void dropHold(Participation participation) {
        LocalAttempt local = participation.local;
        long holdSeq = participation.hold.getDecision().getSeq();
        participations.remove(local.key());
        if (participation.revocable || (local.isOrigin() && !participation.recovering)) {
            context.log().append(LogRecord.newBuilder().setAbortHold(holdSeq));
        } else {
            refusals.replaceHoldWithTombstone(local, holdSeq);
        }
        scheduleQueueCheck();
    }

    private boolean revokeYoungerHolds(LocalAttempt local, Allocation allocation) {
        List<Participation> victims = ContentionQueue.selectVictims(
                local, allocation, participations.values(), context.state().getLinks());
        for (Participation victim : victims) {
            dropHold(victim);
            sender.sendUpstream(victim.local, Signal.Type.BUSY);
        }
        return !victims.isEmpty();
    }

    private void checkQueue() {
        queueCheckPending = false;
        for (ContentionQueue.Waiter waiter : queue.listOldestFirst()) {
            // A PROBE under the same key may have left a tombstone meanwhile.
            if (refusals.answerIfResolved(waiter.local(), Signal.Type.REFUSED) || tryToDecide(waiter.local())) {
                queue.remove(waiter.local());
            } else if (context.getNowMs() - waiter.enqueuedMs() >= ContentionQueue.MAX_WAIT_MS) {
                queue.remove(waiter.local());
                sender.sendUpstream(waiter.local(), Signal.Type.BUSY);
            }
        }
    }

    private boolean isCommitted(LocalAttempt local) {
        Segment segment = context.log().findSegment(local.key());
        return segment != null && segment.hasHold();
    }

    private boolean isWithinQuota(LocalAttempt local) {
        HoldTable.Usage usage = context.state().getHolds().getUsage(local.getUpstreamDomain());
        return local.isOrigin()
                || context.getConfig()
                        .getAdmission()
                        .isWithinQuota(
                                usage.holdCount() + 1,
                                usage.heldMbps() + local.attempt().getMbps());
    }

    /** Racing groups need an order under either policy. */
    private boolean usesPriority(LocalAttempt local) {
        return local.context().hasSiblings()
                || context.options().contentionPolicy() == BrokerOptions.ContentionPolicy.PRIORITY;
    }
}
