package io.bwbroker.core.signalling;

import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.ReleaseStatus;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Termination;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The release of a committed attempt in one domain. {@code RELEASE} frees the allocation, and collects the disruptions of the path.
 * {@code RELEASED} returns them with the times of the downstream domains, so that every domain credits from the same facts, and
 * both sides of a border write the same amount.
 */
record ReleaseHandler(
        DomainState state,
        LeaderLog log,
        StoreReader reader,
        ClockGuard clockGuard,
        SignalSender sender,
        ReleaseSender signals,
        ReleaseFacts facts,
        ReleaseRecorder recorder,
        ReplacedAllocations replaced) {
    static ReleaseHandler create(
            DomainState state,
            StoreReader reader,
            ClockGuard clockGuard,
            BrokerEnvironment environment,
            SignalSender sender,
            ReceiptSealer sealer) {
        LeaderLog log = reader.log();
        ReleaseFacts facts = new ReleaseFacts(state, log, clockGuard, environment);
        ReleaseRecorder recorder =
                new ReleaseRecorder(state, log, environment, sender, new ReleaseReceipts(log, sealer));
        return new ReleaseHandler(
                state,
                log,
                reader,
                clockGuard,
                sender,
                new ReleaseSender(log, environment, sender),
                facts,
                recorder,
                new ReplacedAllocations(state, log, clockGuard, sender, facts, recorder));
    }

    /** At the origin, {@code record} carries the new value of the reservation. */
    void onRelease(LocalAttempt local, Signal signal, LogRecord.Builder record) {
        AttemptRecord released = recordRelease(local, signal, record);
        if (released != null) {
            continueRelease(local, released);
        }
    }

    /** As {@link #onRelease}, without sending {@code RELEASE}. Returns null unless this domain has committed the attempt. */
    @Nullable
    AttemptRecord recordRelease(LocalAttempt local, Signal signal, LogRecord.Builder record) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local.key());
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
        AttemptRecord.Builder released = ReleaseStatuses.beginRelease(
                        attemptRecord, facts.selectReleaseTimeS(local, hold, signal), signal.getCreditDeferred())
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
        AttemptRecord attemptRecord = log.findAttemptRecord(local.key());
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
        } else if (Disruptions.isWriteOff(termination) && reportsProgress(local, attemptRecord)) {
            // From the end on it changes no credit, but the downstream domains keep the time that the other side
            // presumes.
            Disruption afterEnd =
                    termination.toBuilder().setStartS(local.getEndS()).build();
            attemptRecord =
                    recorder.storeIfChanged(attemptRecord, Billing.mergeDisruptions(attemptRecord, List.of(afterEnd)));
        } else if (ReleaseStatuses.awaitsCredit(attemptRecord) && Disruptions.isWriteOff(termination)) {
            attemptRecord = recorder.storeIfChanged(attemptRecord, addWriteOff(attemptRecord, termination));
        }
        continueRelease(local, attemptRecord);
    }

    /** Returns whether {@code released} has a pending credit that follows from the offers' tiers alone. */
    private static boolean isPendingPlainRelease(AttemptRecord released) {
        return ReleaseStatuses.getStatus(released) == ReleaseStatus.PENDING
                && released.hasReplacementAttempt()
                && released.getReplacementAttempt().isEmpty()
                && released.getDisruptionsList().stream()
                        .allMatch(known -> Disruptions.isWriteOffAfter(
                                known, released.getHold().getAllocation().getEndS()));
    }

    /** Returns whether the domain before the upstream neighbour is told that the release has crossed that neighbour. */
    private static boolean reportsProgress(LocalAttempt local, AttemptRecord released) {
        return local.index() >= 2 && isPendingPlainRelease(released);
    }

    /** {@code releaseTimesS} are those of the next domain, or of the next two. */
    void onProgress(LocalAttempt local, List<Long> releaseTimesS) {
        reader.runWhenResident(local.getAttemptRecordKey(), () -> {
            AttemptRecord pending = log.findAttemptRecord(local.key());
            if (pending == null || !isPendingPlainRelease(pending)) {
                return;
            }
            if (releaseTimesS.size() > 1) {
                recorder.storeIfChanged(
                        pending, pending.toBuilder().setReleaseCrossed(true).build());
            } else if (!local.isOrigin()) {
                signals.sendProgress(local, List.of(pending.getReleasedAtS(), releaseTimesS.getFirst()));
            }
        });
    }

    /** Unless both sides of a dead carrier know that the release has crossed it, both credit it as a termination. */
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
            AttemptRecord presumed = isPendingPlainRelease(attemptRecord)
                            && (attemptRecord.getReleaseCrossed() || hasDepositedTiersPresumption(local))
                    ? attemptRecord
                    : addWriteOff(attemptRecord, writeOff);
            presumeCredits(local, ReleaseStatuses.presumeCredit(presumed).build());
        } else if (local.isLast()) {
            writeCredit(local, ReleaseStatuses.settleCredit(attemptRecord).build(), Signal.getDefaultInstance());
        } else if (isBorderClosed(local.getDownstreamDomain())) {
            presumeCredits(local, ReleaseStatuses.presumeCredit(attemptRecord).build());
            return;
        }
        if (!local.isLast() && writeOff == null) {
            sender.reportIfUnreachable(local);
            signals.sendRelease(local, attemptRecord, isCreditDeferred(local, attemptRecord));
            if (reportsProgress(local, attemptRecord)) {
                signals.sendProgress(local, List.of(attemptRecord.getReleasedAtS()));
            }
        }
    }

    /** Returns whether a state that this origin has lost had credited {@code local} by the refund tiers. */
    private boolean hasDepositedTiersPresumption(LocalAttempt local) {
        if (!local.isOrigin() || state.getHeaderView().getIncarnation() == 0) {
            return false;
        }
        Reservation deposited = Deposits.getRow(
                        log::find, StoreKeys.createReservationKey(local.getCustomer(), local.getRequestId()))
                .getReservation();
        return deposited.getTiersPresumed() && deposited.getAttempt().equals(local.key());
    }

    /** The owner of the last link has no allocation across a closed border, and no signal crosses it. */
    private boolean isBorderClosed(String domainId) {
        return !state.getConfig()
                .getTopology()
                .getNeighbours(state.getDomainId())
                .contains(domainId);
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
        AttemptRecord pending = log.findAttemptRecord(local.key());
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
        AttemptRecord attemptRecord = log.findAttemptRecord(local.key());
        if (attemptRecord == null || !attemptRecord.hasReleasedAtS()) {
            return;
        }
        if (ReleaseStatuses.awaitsCredit(attemptRecord)) {
            List<Disruption> reported = Disruptions.filterReported(
                    Disruptions.listDisruptions(signal),
                    local.attempt(),
                    local.isOrigin() ? attemptRecord.getReleasedAtS() : 0);
            AttemptRecord merged = Billing.mergeAnswer(attemptRecord, reported, local.attempt(), local.index());
            AttemptRecord attested = Takeovers.applyAttestation(merged, local.getDomain(), signal.getTakeoverS());
            writeCredit(local, ReleaseStatuses.settleCredit(attested).build(), signal);
        } else {
            signals.sendReleased(local, recorder.clearPresumption(local, attemptRecord, signal.getReceiptsList()));
        }
    }

    /** The domains downstream charge nothing for {@code local}. Returns false unless this domain has released it. */
    boolean onAborted(LocalAttempt local, Disruption writeOff) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local.key());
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
            presumeCredits(local, ReleaseStatuses.settleCredit(aborted).build());
        }
        return true;
    }

    /** Writes the credit that the downstream offers imply. */
    private void presumeCredits(LocalAttempt local, AttemptRecord pending) {
        AttemptRecord downstream = Billing.addDisruptionCredits(
                pending.toBuilder().clearExtraCreditsMicros().build(),
                pending.getDownstreamOffersList(),
                pending.getReleasedAtS());
        writeCredit(
                local,
                pending,
                Signal.newBuilder()
                        .addAllExtraCreditsMicros(downstream.getExtraCreditsMicrosList())
                        .build());
    }

    private void writeCredit(LocalAttempt local, AttemptRecord credited, Signal answer) {
        signals.sendReleased(local, recorder.appendCredit(local, credited, answer));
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
