package io.bwbroker.core.signalling;

import static io.bwbroker.core.signalling.SignalSender.createSignal;

import com.google.common.collect.Iterables;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.ReleaseStatus;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Termination;
import java.util.Collections;
import java.util.List;

/** Sends the signals of a release, each once the records that it depends on are durable. */
record ReleaseSender(LeaderLog log, SignalSender sender) {
    /** {@code deferred} means that the downstream domains only free their allocations. */
    void sendRelease(LocalAttempt local, AttemptRecord released, boolean deferred) {
        Signal.Builder signal = Disruptions.addDisruptions(
                        createSignal(Signal.Type.RELEASE, local), released.getDisruptionsList())
                .setReleasedAtS(released.getReleasedAtS())
                .setReleaseWaitS(released.getReleaseWaitS())
                .setCreditDeferred(deferred)
                .setAcceptsWithdrawals(released.getAcceptsWithdrawals() && ReleaseStatuses.awaitsCredit(released))
                .addAllReceipts(sender.limitSize(local, released.getReleaseReceiptsList()));
        if (released.hasReplacementAttempt()) {
            signal.setReplacementAttempt(released.getReplacementAttempt());
        }
        boolean presumed = ReleaseStatuses.isPresumed(released);
        if (presumed) {
            List<Long> timesS = Billing.listReleaseTimesS(released);
            signal.setPresumerIndex(PresumedCredits.getPresumerIndex(local, released))
                    .addAllReleaseTimesS(timesS.subList(1, timesS.size()))
                    .addAllExtraCreditsMicros(Iterables.skip(released.getExtraCreditsMicrosList(), 1));
        }
        // No other domain may credit from what a failover of this one can lose.
        if (presumed
                || Iterables.any(
                        released.getDisruptionsList(),
                        known -> known.getDomain().equals(local.getDomain()))) {
            log.runWhenAllDurable(() -> sender.sendDownstream(local, signal));
        } else {
            sender.sendDownstreamOnceDurableAtOrigin(local, signal);
        }
    }

    void sendReleased(LocalAttempt local, AttemptRecord credited) {
        if (credited.getAwaitsUpstreamRelease()) {
            return;
        }
        if (local.isOrigin() && !local.isLast() && ReleaseStatuses.getStatus(credited) == ReleaseStatus.SETTLED) {
            // The released reservation joins the entry of the credit, and the client's answer waits for that.
            sender.sendUpstream(local, Signal.Type.RELEASED);
        } else {
            Signal.Builder answer = Disruptions.addDisruptions(
                            createSignal(Signal.Type.RELEASED, local), credited.getDisruptionsList())
                    .addAllReleaseTimesS(Billing.listReleaseTimesS(credited))
                    .addAllExtraCreditsMicros(credited.getExtraCreditsMicrosList())
                    .setTakeoverS(Takeovers.getAttestedTimeS(credited))
                    .addAllReceipts(sender.limitSize(local, credited.getReleaseReceiptsList()));
            if (credited.hasPresumerIndex()) {
                answer.setPresumerIndex(credited.getPresumerIndex());
            }
            Signal released = answer.build();
            if (credited.getEarlierFiguresCount() > 0) {
                // The answer ends the repetition, after which only the deposit can return the adjustment.
                sender.runWhenDeposited(() -> sender.sendUpstream(local, released));
            } else {
                log.runWhenAllDurable(() -> sender.sendUpstream(local, released));
            }
        }
    }

    /** Answers a {@code RELEASE} with {@code credit_deferred}. */
    void sendFreed(LocalAttempt local, AttemptRecord pending) {
        if (!pending.getAwaitsUpstreamRelease()) {
            Signal freed = createSignal(Signal.Type.RELEASED, local)
                    .setCreditDeferred(true)
                    .addAllReceipts(sender.limitSize(local, pending.getReleaseReceiptsList()))
                    .build();
            log.runWhenAllDurable(() -> sender.sendUpstream(local, freed));
        }
    }

    /** Ends the holds downstream. A domain that has committed after all credits its whole price. */
    void sendAbort(LocalAttempt local, Disruption writeOff) {
        log.runWhenAllDurable(() -> sender.sendDownstream(
                local,
                createSignal(Signal.Type.ABORT, local)
                        .addDisruptions(Disruptions.markUnconfirmed(
                                writeOff, local.attempt().getStartS()))));
    }

    /** No domain from here on has charged for a hold that was written off, so the upstream domains credit their prices in full. */
    void answerIfWrittenOff(LocalAttempt local, AttemptRecord tombstone) {
        Termination termination = log.findTermination(local.getReservationId());
        boolean isRelayedRefusal = !tombstone.getRefusal().getDomain().equals(local.getDomain());
        if (isRelayedRefusal
                || (termination != null
                        && termination.getAttempt().equals(local.key())
                        && !termination.getDisruption().getWrittenOffDomain().isEmpty())) {
            Signal released = createSignal(Signal.Type.RELEASED, local)
                    .addAllExtraCreditsMicros(Collections.nCopies(
                            local.attempt().getDomainsCount() - local.index(), Limits.MAX_PRICE_MICROS))
                    .build();
            log.runWhenAllDurable(() -> sender.sendUpstream(local, released));
        }
    }

    /** Sends {@code ABORTED} unless a downstream domain must still answer. */
    void answerIfAborted(LocalAttempt local, Disruption writeOff) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local);
        if ((attemptRecord != null && attemptRecord.hasHold())
                ? !ReleaseStatuses.awaitsCredit(attemptRecord)
                : local.isLast() || sender.isWrittenOff(local.getDownstreamDomain())) {
            log.getOpenEntry()
                    .runWhenDurable(() -> sender.sendUpstream(
                            local,
                            createSignal(Signal.Type.ABORTED, local)
                                    .addDisruptions(writeOff)
                                    .build()));
        }
    }
}
