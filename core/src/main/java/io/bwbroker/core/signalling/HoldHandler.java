package io.bwbroker.core.signalling;

import static io.bwbroker.core.signalling.SignalSender.createSignal;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.admission.Verdict;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.codec.ReceiptList;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.state.DecisionFactory;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.OverlapTable;
import io.bwbroker.core.state.PendingEntry;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.SetupRound;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Overlap;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Signal;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The first phase in one domain: places holds, votes on them, and drops them when the origin aborts. The rule numbers
 * are those of docs/internals/protocol.md.
 */
final class HoldHandler {

    private final ParticipationTable participations;
    private final LeaderLog log;
    private final DecisionFactory decisions;
    private final Scheduler scheduler;
    private final Admitter admitter;
    private final SignalSender sender;
    private final Keyring keyring;
    private final RefusalRecorder refusals;
    private final CommitReceipts receipts;
    private final ReplacedAllocations replaced;
    private final PendingConfirmations confirmations;
    private final ContentionQueue queue = new ContentionQueue();
    private Consumer<Hold> overlapListener = _ -> {};
    private boolean queueCheckPending;

    HoldHandler(
            ParticipationTable participations,
            LeaderLog log,
            DecisionFactory decisions,
            Scheduler scheduler,
            Admitter admitter,
            SignalSender sender,
            Keyring keyring,
            RefusalRecorder refusals,
            CommitReceipts receipts,
            ReplacedAllocations replaced,
            PendingConfirmations confirmations) {
        this.confirmations = confirmations;
        this.replaced = replaced;
        this.participations = participations;
        this.log = log;
        this.decisions = decisions;
        this.scheduler = scheduler;
        this.admitter = admitter;
        this.sender = sender;
        this.keyring = keyring;
        this.refusals = refusals;
        this.receipts = receipts;
    }

    void setOverlapListener(Consumer<Hold> listener) {
        overlapListener = listener;
    }

    void onHold(LocalAttempt local) {
        Participation participation = participations.find(local.getAttemptKey());
        if (participation != null) {
            if (participation.isHolding() && !sender.reportIfUnreachable(local)) {
                forwardHold(participation);
            }
        } else if (queue.contains(local)) {
            sender.sendUpstream(local, admitter.createContentionSignal(Signal.Type.QUEUED, local));
        } else if (!refusals.answerIfResolved(local, Signal.Type.REFUSED) && !tryToDecide(local)) {
            // Rule 5 was applied above: a HOLD for an attempt with a tombstone creates nothing.
            boolean queued = queue.add(local, scheduler.getMonotonicMs());
            if (queued) {
                scheduler.schedule(ContentionQueue.MAX_WAIT_MS, this::scheduleQueueCheck);
            }
            sender.sendUpstream(
                    local, admitter.createContentionSignal(queued ? Signal.Type.QUEUED : Signal.Type.BUSY, local));
        }
    }

    /** Passes the HOLD on without waiting for its own record, or votes if the path ends here. */
    void forwardHold(Participation participation) {
        if (participation.local.isLast()) {
            onHeld(participation, OfferList.EMPTY);
        } else if (!participation.recovering && !participation.local.hasContext()) {
            sender.sendDownstream(
                    participation.local,
                    participation.local.createPlainSignal(Signal.Type.HOLD, OfferList.EMPTY, ReceiptList.EMPTY));
        } else if (confirmations.containsReplacedAttempt(participation.local.context())) {
            // Rule 7: the receivers free what that attempt replaces; see endEarlierOverlaps.
            log.runWhenAllDurable(() -> {
                if (!participation.removed && participation.isHolding()) {
                    forwardHold(participation);
                }
            });
        } else {
            Signal.Type type = participation.recovering ? Signal.Type.RECOVER : Signal.Type.HOLD;
            sender.sendDownstream(participation.local, createSignal(type, participation.local));
        }
    }

    void onHeld(@Nullable Participation participation, OfferList downstreamOffers) {
        if (participation != null && participation.isHolding()) {
            answerWhenDurable(participation, downstreamOffers, null);
        }
    }

    Vote sendHeld(LocalAttempt local, LoggedHold hold, OfferList downstreamOffers) {
        Vote vote = new Vote(keyring, receipts, local, hold, downstreamOffers);
        sender.sendUpstream(local, vote);
        return vote;
    }

    /**
     * Rule 1: the hold stays until the origin aborts. But if this domain may have voted {@code HELD}, a deposed leader's {@code COMMIT}
     * can still arrive. A tombstone then precedes the refusal, so that it does not charge for an attempt that the origin aborts.
     */
    void onRefused(@Nullable Participation participation, Refusal refusal) {
        if (participation == null || !participation.isHolding()) {
            return;
        }
        if (participation.revocable || participation.local.isOrigin()) {
            answerWhenDurable(participation, OfferList.EMPTY, refusal);
        } else {
            participations.remove(participation.local);
            refusals.relayRefusal(participation.local, participation.hold.getSeq(), refusal);
            scheduleQueueCheck();
        }
    }

    /** Rule 3: relayed even without a hold, which a failover may have lost here but not downstream. */
    void onAbort(LocalAttempt local) {
        Participation participation = participations.find(local.getAttemptKey());
        if (participation != null ? !participation.isHolding() : isCommitted(local)) {
            sender.logRejection(local, "ABORT of a committed attempt");
            return;
        }
        dropAttempt(local);
        sendAbort(local);
    }

    /** Rule 8: the origin waits until its abort is durable, because a later leader would otherwise recover the attempt. */
    void sendAbort(LocalAttempt local) {
        sender.sendDownstreamOnceDurableAtOrigin(local, createSignal(Signal.Type.ABORT, local));
    }

    /** The tombstone keeps a {@code COMMIT} from ever being acknowledged, so the attempt is never confirmed. */
    void writeOff(Participation participation, String reason) {
        participations.remove(participation.local);
        refusals.replaceHoldWithTombstone(
                participation.local, participation.hold.getSeq(), Limits.WRITE_OFF_RULE, reason);
        abortIfWrittenOff(participation.local);
        refusals.answerIfResolved(participation.local, Signal.Type.REFUSED);
        scheduleQueueCheck();
    }

    /** Takes the place of the origin for the domains downstream, also for an attempt whose hold a failover has lost here. */
    boolean abortIfWrittenOff(LocalAttempt local) {
        boolean orphaned = !participations.contains(local)
                && sender.isWrittenOff(local.getUpstreamDomain())
                && local.isCanonical()
                && !log.isBacklogFull();
        if (orphaned && log.findAttemptRecord(local) == null) {
            refusals.fenceAttempt(local);
        }
        AttemptRecord attemptRecord = log.findAttemptRecord(local);
        boolean writtenOff = attemptRecord != null
                && attemptRecord.hasRefusal()
                && (orphaned || Disruptions.isWriteOff(attemptRecord.getRefusal()));
        if (writtenOff) {
            log.runWhenAllDurable(() -> sender.sendDownstream(local, createSignal(Signal.Type.ABORT, local)));
        }
        return writtenOff;
    }

    /** Drops the hold or the queued HOLD of an attempt that is not committed. */
    void dropAttempt(LocalAttempt local) {
        queue.remove(local);
        Participation participation = participations.find(local.getAttemptKey());
        if (participation != null) {
            dropHold(participation);
        }
    }

    /** Has the queued HOLDs decided again, once, after the current handler. */
    void scheduleQueueCheck() {
        if (!queue.isEmpty() && !queueCheckPending) {
            queueCheckPending = true;
            scheduler.schedule(0, this::checkQueue);
        }
    }

    /** Returns false, having done nothing, if only holds are in the way. */
    private boolean tryToDecide(LocalAttempt local) {
        if (admitter.lacksDiskSpace(local)) {
            sender.sendDiskFull(local);
            return true;
        }
        if (admitter.isOverloaded(local) || !admitter.areRulesReady()) {
            sender.sendTransient(local, Signal.Type.OVERLOADED);
            return true;
        }
        Verdict verdict = admitter.evaluateAttempt(local);
        if (!(verdict instanceof Verdict.Admissible admissible)) {
            refusals.refuseAttempt(local, ((Verdict.Refused) verdict).refusal(), Signal.Type.REFUSED);
        } else if (sender.reportIfUnreachable(local)) {
            return true;
        } else if (!admitter.getQuota(local).isWithinQuota()) {
            sender.sendUpstream(local, admitter.getQuota(local).createOverloadedSignal());
        } else if (admissible.contended()) {
            // A victim may have shared its load with another allocation, so the free capacity is checked again.
            return revokeYoungerHolds(local, admissible.allocation()) && tryToDecide(local);
        } else if (endEarlierOverlaps(admissible)) {
            return tryToDecide(local);
        } else {
            placeHold(local, admissible);
        }
        return true;
    }

    /**
     * Only a confirmed reservation is replaced. Its own overlaps must end first, or freeing it would count their load
     * twice. Returns whether any has ended, in which case {@code verdict} may share load that no longer exists.
     */
    private boolean endEarlierOverlaps(Verdict.Admissible verdict) {
        OverlapTable overlaps = admitter.state().getOverlaps();
        boolean changed = false;
        for (Overlap overlap : verdict.overlaps()) {
            List<Overlap> earlier = overlaps.listByHold(overlap.getAllocationSeq());
            replaced.freeReplacedAllocations(overlap.getAttempt());
            changed |= !earlier.equals(overlaps.listByHold(overlap.getAllocationSeq()));
        }
        return changed;
    }

    private void placeHold(LocalAttempt local, Verdict.Admissible verdict) {

        Hold extension = local.hasContext() ? createExtension(local, verdict) : Hold.getDefaultInstance();
        LoggedHold hold = decisions.encodeHold(local, verdict.load(), verdict.ownOffer(), extension);
        PendingEntry entry = log.append(hold);

        // The decision of a path of one domain follows at once, in the same entry.
        if (local.getDomainCount() > 1) {
            entry.markAwaited(SetupRound.HOLD, local.getArrivalMs());
        }
        Participation participation = participations.add(receipts.updateOriginReceipt(local, hold), hold, entry);
        participation.revocable = true;
        if (!verdict.overlaps().isEmpty()) {
            overlapListener.accept(hold.toHold());
        }
        forwardHold(participation);
    }

    private Hold createExtension(LocalAttempt local, Verdict.Admissible verdict) {
        Hold.Builder builder = Hold.newBuilder().setContext(local.context());
        long seq = admitter.state().getNextDecisionSeq();
        verdict.overlaps()
                .forEach(overlap -> builder.addOverlaps(overlap.toBuilder().setHoldSeq(seq)));
        if (verdict.replacement() != null) {
            builder.setReplacement(verdict.replacement());
        }
        return builder.build();
    }

    /**
     * Rule 3: a vote needs this domain's own durable hold. The origin does not wait here, because its decision follows its
     * hold in the same log.
     */
    private void answerWhenDurable(Participation participation, OfferList downstreamOffers, @Nullable Refusal refusal) {
        if (participation.local.isOrigin()) {
            sendAnswer(participation, downstreamOffers, refusal);
        } else {
            participation.entry.runWhenDurable(() -> sendAnswer(participation, downstreamOffers, refusal));
        }
    }

    /** Sends {@code HELD} if {@code refusal} is null, and nothing if the hold has ended meanwhile. */
    private void sendAnswer(Participation participation, OfferList downstreamOffers, @Nullable Refusal refusal) {
        if (participation.removed || !participation.isHolding()) {
            return;
        }
        if (refusal == null) {
            participation.revocable = false;
            participation.vote = sendHeld(participation.local, participation.hold, downstreamOffers);
        } else {
            sender.sendUpstream(participation.local, Signal.Type.REFUSED, refusal);
        }
    }

    /**
     * Rule 8: a hold that may have been voted on leaves a tombstone. A deposed leader of the origin could otherwise hold
     * again at a lower price, and commit an attempt that its successor has aborted for {@code max_price_micros}. So does a hold that the origin has
     * inherited, whose {@code COMMIT} may have left a receipt that would otherwise look like evidence of a rollback.
     */
    private void dropHold(Participation participation) {
        LocalAttempt local = participation.local;
        long holdSeq = participation.hold.getSeq();
        participations.remove(local);
        if (participation.revocable
                || (local.isOrigin()
                        && !participation.recovering
                        && local.attempt().getTerm() == log.getTerm())) {
            log.append(LogRecord.newBuilder().setAbortHold(holdSeq));
        } else {
            refusals.replaceHoldWithTombstone(local, holdSeq, "", "the attempt was aborted");
        }
        scheduleQueueCheck();
    }

    private boolean revokeYoungerHolds(LocalAttempt local, Allocation allocation) {
        List<Participation> victims = ContentionQueue.selectVictims(
                local, allocation, participations.listAll(), admitter.state().getLinks());
        for (Participation victim : victims) {
            dropHold(victim);
            if (victim.local.isOrigin()) {
                sendAbort(victim.local);
            }
            sender.sendTransient(victim.local, Signal.Type.BUSY);
        }
        return !victims.isEmpty();
    }

    private void checkQueue() {
        queueCheckPending = false;
        for (ContentionQueue.Waiter waiter : queue.listOldestFirst()) {
            // A PROBE under the same key may have left a tombstone meanwhile.
            if (refusals.answerIfResolved(waiter.local(), Signal.Type.REFUSED) || tryToDecide(waiter.local())) {
                queue.remove(waiter.local());
            } else if (scheduler.getMonotonicMs() - waiter.enqueuedMs() >= ContentionQueue.MAX_WAIT_MS) {
                queue.remove(waiter.local());
                sender.sendTransient(waiter.local(), Signal.Type.BUSY);
            }
        }
    }

    private boolean isCommitted(LocalAttempt local) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local);
        return attemptRecord != null && attemptRecord.hasHold();
    }
}
