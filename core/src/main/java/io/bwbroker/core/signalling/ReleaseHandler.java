package io.bwbroker.core.signalling;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Termination;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The release of a committed attempt in one domain. {@code RELEASE} frees the allocation, and collects the disruptions of the path.
 * {@code RELEASED} returns them with the times of the downstream domains, so that every domain credits from the same facts, and
 * both sides of a border write the same amount.
 */
record ReleaseHandler(
        DomainState state,
        LeaderLog log,
        ClockGuard clockGuard,
        SignalSender sender,
        ReleaseSender signals,
        ReleaseFacts facts,
        ReleaseRecorder recorder,
        ReplacedAllocations replaced,
        PresumedCredits presumptions) {
    static ReleaseHandler create(
            DomainState state,
            LeaderLog log,
            ClockGuard clockGuard,
            BrokerEnvironment environment,
            SignalSender sender,
            Keyring keyring,
            FeatureLevels featureLevels,
            Consumer<LocalAttempt> presumptionListener) {
        ReleaseFacts facts = new ReleaseFacts(state, log, clockGuard, environment);
        ReleaseRecorder recorder =
                new ReleaseRecorder(state, log, environment, sender, new ReleaseReceipts(log, keyring));
        return new ReleaseHandler(
                state,
                log,
                clockGuard,
                sender,
                new ReleaseSender(log, sender),
                facts,
                recorder,
                new ReplacedAllocations(state, log, clockGuard, sender, facts, recorder),
                new PresumedCredits(recorder, featureLevels, presumptionListener));
    }

    /** At the origin, {@code record} carries the new value of the reservation. */
    void onRelease(LocalAttempt local, Signal signal, LogRecord.Builder record) {
        AttemptRecord released = recordRelease(local, signal, record);
        if (released != null && signal.hasPresumerIndex()) {
            signals.sendReleased(local, presumptions.adoptFigures(local, released, signal));
        } else if (released != null) {
            continueRelease(local, released);
        }
    }

    /** As {@link #onRelease}, without sending {@code RELEASE}. Returns null unless this domain has committed the attempt. */
    @Nullable
    AttemptRecord recordRelease(LocalAttempt local, Signal signal, LogRecord.Builder record) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local);
        if (attemptRecord == null) {
            return null;
        }
        if (!attemptRecord.hasHold()) {
            signals.answerIfWrittenOff(local, attemptRecord);
            return null;
        }
        if (attemptRecord.hasReleasedAtS()) {
            return storeLateRelease(local, attemptRecord, signal);
        }
        Hold hold = attemptRecord.getHold();
        Hold replacement = signal.hasReplacementAttempt()
                ? replaced.findNamedReplacement(hold, signal.getReplacementAttempt())
                : replaced.findCommittedReplacement(hold);
        // Presumed figures replace those of this domain before it writes its credit.
        boolean deferred = signal.getCreditDeferred() || signal.hasPresumerIndex();
        AttemptRecord.Builder released = ReleaseStatuses.beginRelease(
                        attemptRecord, facts.selectReleaseTimeS(local, hold, signal), deferred)
                .setReleaseWaitS(facts.selectWaitS(local, signal))
                .setRefundsTotal(record.getReservation().getNeverConfirmed());
        if (ReleaseFacts.claimsCrossedRelease(local, signal)
                && released.getReleasedAtS() != clockGuard.boundEventTimeS(released.getReleasedAtS())) {
            released.setClaimedTakeoverS(released.getReleasedAtS());
        }
        if (signal.hasReplacementAttempt()) {
            released.setReplacementAttempt(signal.getReplacementAttempt()).setReplacementVerified(replacement != null);
        }
        List<Disruption> disruptions = facts.collectDisruptions(local, released.build(), signal, replacement == null);
        if (signal.getReplacementAttempt().isEmpty()
                && replacement == null
                && (local.isOrigin()
                        ? Disruptions.acceptsWithdrawals(record.getReservation())
                        : signal.getAcceptsWithdrawals())) {
            released.setAcceptsWithdrawals(true);
            disruptions = Disruptions.applyWithdrawals(disruptions, facts.listWithdrawals(released.getReleasedAtS()));
        }
        return recorder.freeAllocation(local, released, disruptions, signal.getReceiptsList(), replacement, record);
    }

    /** Releases in this domain, which is not the origin, and downstream. Without a commit here, {@code termination} is a write-off. */
    void terminate(LocalAttempt local, Disruption termination) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local);
        if (attemptRecord == null || !attemptRecord.hasHold()) {
            signals.sendAbort(local, termination);
            return;
        }
        if (!attemptRecord.hasReleasedAtS()) {
            AttemptRecord.Builder released = ReleaseStatuses.beginRelease(
                            attemptRecord,
                            clockGuard.boundEventTimeS(termination.getStartS()),
                            /* deferred= */ !Disruptions.isWriteOff(termination))
                    .setAwaitsUpstreamRelease(true);
            Signal signal = Signal.newBuilder()
                    .addDisruptions(termination)
                    .setCreditDeferred(ReleaseStatuses.isDeferred(released))
                    .build();
            List<Disruption> disruptions =
                    facts.collectDisruptions(local, released.build(), signal, /* terminable= */ true);
            attemptRecord =
                    recorder.freeAllocation(local, released, disruptions, List.of(), null, LogRecord.newBuilder());
        } else if (ReleaseStatuses.awaitsCredit(attemptRecord) && Disruptions.isWriteOff(termination)) {
            attemptRecord = recorder.storeIfChanged(attemptRecord, addWriteOff(attemptRecord, termination));
        }
        continueRelease(local, attemptRecord);
    }

    /** As {@link #terminate}, for the {@code ABORT} of an upstream neighbour that has no charge. */
    void onAbort(LocalAttempt local, Disruption writeOff) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local);
        if (attemptRecord != null && ReleaseStatuses.isCredited(attemptRecord)) {
            presumptions.adoptAbort(local, attemptRecord);
        }
        terminate(local, writeOff);
        signals.answerIfAborted(local, writeOff);
    }

    /** Both sides of a dead carrier credit a pending release as a termination. */
    private static AttemptRecord addWriteOff(AttemptRecord pending, Disruption writeOff) {
        List<Disruption> disruptions = new ArrayList<>(pending.getOutageCopiesList());
        boolean ended = pending.getHold().getAllocation().getEndS() <= writeOff.getStartS();
        disruptions.add(ended ? Disruptions.backdate(writeOff, pending.getReleasedAtS()) : writeOff);
        return Billing.mergeDisruptions(pending, disruptions);
    }

    /** Writes the credit if no answer is to come, and repeats {@code RELEASE} unless the next domain is written off. */
    void continueRelease(LocalAttempt local, AttemptRecord attemptRecord) {
        Disruption writeOff = sender.findWriteOff(local.getDownstreamDomain(), attemptRecord.getHold());
        if (!ReleaseStatuses.awaitsCredit(attemptRecord)) {
            signals.sendReleased(local, attemptRecord);
        } else if (awaitsOutcome(local, attemptRecord, writeOff != null)) {
            return;
        } else if (isCreditDeferred(local, attemptRecord)) {
            if (local.isLast() || writeOff != null || isBorderClosed(local.getDownstreamDomain())) {
                signals.sendFreed(local, attemptRecord);
                return;
            }
        } else if (writeOff != null) {
            signals.sendReleased(local, presumptions.presumeCredits(local, addWriteOff(attemptRecord, writeOff)));
        } else if (local.isLast()) {
            settleCredit(local, attemptRecord, Signal.getDefaultInstance());
        } else if (isBorderClosed(local.getDownstreamDomain())) {
            signals.sendReleased(local, presumptions.presumeCredits(local, attemptRecord));
            return;
        }
        if (!local.isLast() && writeOff == null) {
            sender.reportIfUnreachable(local);
            signals.sendRelease(local, attemptRecord, isCreditDeferred(local, attemptRecord));
        }
    }

    /** The owner of the last link has no allocation across a closed border, and the former neighbour may never answer. */
    private boolean isBorderClosed(String domainId) {
        return !state.getConfig().isNeighbour(domainId);
    }

    /** Only the origin knows whether a request behind a written-off neighbour ends with 410, and so whether its credit is the whole price. */
    private boolean awaitsOutcome(LocalAttempt local, AttemptRecord pending, boolean writtenOff) {
        Termination termination = findOpenTermination(local, pending);
        return termination != null
                && mayHearFromOrigin(local, pending)
                && (writtenOff || Disruptions.isDownstreamWriteOff(termination.getDisruption(), local.attempt()));
    }

    /** Only the origin knows the outages and the outcome of a reservation that a carrier has terminated without it. */
    private boolean isCreditDeferred(LocalAttempt local, AttemptRecord released) {
        return ReleaseStatuses.isDeferred(released)
                && mayHearFromOrigin(local, released)
                && (!released.getAwaitsUpstreamRelease() || findOpenTermination(local, released) != null);
    }

    /** Returns whether a {@code RELEASE} from the origin can still arrive and raise the credit. */
    private boolean mayHearFromOrigin(LocalAttempt local, AttemptRecord pending) {
        return sender.findWriteOff(local.getUpstreamDomain(), pending.getHold()) == null
                && pending.getDisruptionsList().stream().noneMatch(Disruption::getUnconfirmed);
    }

    /** Returns the termination by which this domain has released {@code pending}, until the origin answers it. */
    private @Nullable Termination findOpenTermination(LocalAttempt local, AttemptRecord pending) {
        Termination termination =
                pending.getAwaitsUpstreamRelease() ? log.findTermination(local.getReservationId()) : null;
        return termination != null
                        && !termination.getComplete()
                        && termination.getAttempt().equals(local.key())
                ? termination
                : null;
    }

    /** Returns true if the credit is deferred, so that {@code answer} shows only that the downstream domains have freed their allocations. */
    boolean onFreed(LocalAttempt local, Signal answer) {
        AttemptRecord pending = log.findAttemptRecord(local);
        if (pending == null || !isCreditDeferred(local, pending)) {
            return false;
        }
        signals.sendFreed(
                local,
                recorder.storeIfChanged(
                        pending,
                        recorder.addReceipts(local, pending, answer.getReceiptsList())
                                .build()));
        return true;
    }

    /** Rule 3: relayed only with this domain's own durable credit. */
    void onReleased(LocalAttempt local, Signal signal) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local);
        if (attemptRecord == null || !attemptRecord.hasReleasedAtS()) {
            return;
        }
        if (ReleaseStatuses.awaitsCredit(attemptRecord)) {
            AttemptRecord merged = mergeReported(local, attemptRecord, Disruptions.listDisruptions(signal));
            AttemptRecord attested = Takeovers.applyAttestation(merged, local.getDomain(), signal.getTakeoverS());
            signals.sendReleased(local, presumptions.acceptAnswer(local, attested, signal));
        } else if (!ReleaseStatuses.isPresumed(attemptRecord)
                || presumptions.isAcknowledged(local, attemptRecord, signal)) {
            signals.sendReleased(local, recorder.clearPresumption(local, attemptRecord, signal.getReceiptsList()));
        }
    }

    private static AttemptRecord mergeReported(LocalAttempt local, AttemptRecord pending, List<Disruption> reported) {
        if (reported.isEmpty()) {
            return pending;
        }
        List<Disruption> accepted =
                Disruptions.filterReported(reported, local.attempt(), local.isOrigin() ? pending.getReleasedAtS() : 0);
        return Billing.mergeAnswer(pending, accepted, local.attempt(), local.index());
    }

    /** The domains downstream charge nothing for {@code local}. Returns false unless this domain has released it. */
    boolean onAborted(LocalAttempt local, Disruption writeOff) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local);
        if (attemptRecord == null || !attemptRecord.hasReleasedAtS()) {
            return false;
        }
        if (!ReleaseStatuses.awaitsCredit(attemptRecord)) {
            recorder.clearPresumption(local, attemptRecord, List.of());
        } else if (attemptRecord.getDisruptionsList().stream()
                .anyMatch(known -> Disruptions.isWriteOff(known) && Disruptions.hasSameCause(known, writeOff))) {
            AttemptRecord aborted = addWriteOff(
                    attemptRecord,
                    Disruptions.markUnconfirmed(writeOff, local.attempt().getStartS()));
            settleCredit(local, aborted, PresumedCredits.createImpliedAnswer(aborted));
        }
        return true;
    }

    private void settleCredit(LocalAttempt local, AttemptRecord pending, Signal answer) {
        signals.sendReleased(
                local,
                recorder.appendCredit(
                        local, ReleaseStatuses.settleCredit(pending).build(), answer));
    }

    /** A termination or {@code SUPERSEDE} precedes the upstream domains' releases, and they can recover those only from what this domain keeps. */
    private AttemptRecord storeLateRelease(LocalAttempt local, AttemptRecord released, Signal signal) {
        AttemptRecord.Builder updated =
                recorder.addReceipts(local, released, signal.getReceiptsList()).clearAwaitsUpstreamRelease();
        if (!ReleaseStatuses.awaitsCredit(released)) {
            List<Disruption> merged =
                    Disruptions.merge(released.getDisruptionsList(), Disruptions.listDisruptions(signal));
            return recorder.storeIfChanged(
                    released,
                    updated.clearDisruptions().addAllDisruptions(merged).build());
        }
        updated.setReleaseWaitS(Math.max(released.getReleaseWaitS(), signal.getReleaseWaitS()));
        if (signal.hasReplacementAttempt() && released.getReplacementAttempt().isEmpty()) {
            updated.setReplacementAttempt(signal.getReplacementAttempt());
        } else if (signal.hasReplacementAttempt()
                && !signal.getReplacementAttempt().equals(released.getReplacementAttempt())) {
            updated.clearReplacementVerified();
        }

        List<Disruption> disruptions = facts.collectLateDisruptions(local, released, signal);
        AttemptRecord merged = Billing.mergeDisruptions(updated.build(), disruptions);
        return recorder.storeIfChanged(
                released,
                signal.getCreditDeferred()
                        ? merged
                        : ReleaseStatuses.endDeferral(merged).build());
    }
}
