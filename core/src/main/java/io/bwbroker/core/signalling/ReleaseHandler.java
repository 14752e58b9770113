package io.bwbroker.core.signalling;

import static io.bwbroker.core.signalling.SignalSender.createSignal;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.feed.ReducedIntents;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.PendingEntry;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Deposit;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Overlap;
import io.bwbroker.proto.ReleaseReceipt;
import io.bwbroker.proto.ReleaseRecord;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Termination;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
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
        BrokerEnvironment environment,
        SignalSender sender,
        ReceiptSealer sealer) {
    /** At the origin, {@code record} carries the new value of the reservation. */
    void onRelease(LocalAttempt local, Signal signal, LogRecord.Builder record) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local.key());
        if (attemptRecord == null) {
            return;
        }
        if (!attemptRecord.hasHold()) {
            answerIfWrittenOff(local, attemptRecord);
            return;
        }
        if (attemptRecord.hasReleasedAtS()) {
            continueRelease(local, storeLateRelease(local, attemptRecord, signal));
            return;
        }
        Hold hold = attemptRecord.getHold();
        Hold replacement = signal.hasReplacementAttempt()
                ? findNamedReplacement(hold, signal.getReplacementAttempt())
                : findCommittedReplacement(hold);
        AttemptRecord.Builder released = attemptRecord.toBuilder()
                .setReleasedAtS(selectReleaseTimeS(local, hold, signal))
                .setCreditDeferred(signal.getCreditDeferred())
                .setRefundsTotal(record.getReservation().getNeverConfirmed());
        if (claimsCrossedRelease(local, signal)
                && released.getReleasedAtS() != clockGuard.boundEventTimeS(released.getReleasedAtS())) {
            released.setClaimedTakeoverS(released.getReleasedAtS());
        }
        if (signal.hasReplacementAttempt()) {
            released.setReplacementAttempt(signal.getReplacementAttempt()).setReplacementVerified(replacement != null);
        }
        List<Disruption> disruptions = collectDisruptions(local, released.build(), signal, replacement == null);
        if (signal.getReplacementAttempt().isEmpty()
                && replacement == null
                && (local.isOrigin()
                        ? Disruptions.acceptsWithdrawals(record.getReservation())
                        : signal.getAcceptsWithdrawals())) {
            released.setAcceptsWithdrawals(true);
            disruptions = Disruptions.applyWithdrawals(disruptions, listWithdrawals(released.getReleasedAtS()));
        }
        continueRelease(
                local, freeAllocation(local, released, disruptions, signal.getReceiptsList(), replacement, record));
    }

    /** The time of a write-off is in the upstream ledgers, so no delay changes it. A reconciliation reports the claimed disruption. */
    private long selectReleaseTimeS(LocalAttempt local, Hold hold, Signal signal) {
        long claimedS = signal.getReleasedAtS();
        long boundedS = clockGuard.boundEventTimeS(claimedS);
        boolean fixed = signal.getDisruptionsList().stream().anyMatch(Disruptions::isWriteOff)
                && (claimedS >= local.getEndS()
                        || claimsCrossedRelease(local, signal)
                        || Disruptions.affectInterval(signal.getDisruptionsList(), local.getStartS(), local.getEndS()));
        if (local.isOrigin()
                || boundedS == claimedS
                || (fixed && claimedS >= hold.getBillingTimeS() && claimedS < boundedS)) {
            return claimedS;
        }
        environment.logEvent(
                "release_time_replaced",
                local.getReservationId(),
                "released_at from " + local.getUpstreamDomain() + " differs by " + (claimedS - boundedS) + " s");
        return boundedS;
    }

    /** Returns whether {@code signal} is a plain release of unused time, whose write-off only fixes its time. */
    private static boolean claimsCrossedRelease(LocalAttempt local, Signal signal) {
        return !local.isOrigin()
                && signal.getReleasedAtS() < local.getEndS()
                && signal.getReplacementAttempt().isEmpty()
                && signal.getDisruptionsCount() > 0
                && signal.getDisruptionsList().stream()
                        .allMatch(known -> Disruptions.isWriteOffAfter(known, local.getEndS()));
    }

    /** Returns the disruptions of {@code signal}, and those of this domain whose notices it may have overtaken. */
    private List<Disruption> collectDisruptions(
            LocalAttempt local, AttemptRecord released, Signal signal, boolean terminable) {
        List<Disruption> disruptions = new ArrayList<>(Disruptions.listDisruptions(signal));
        if (!signal.hasReplacementAttempt()
                && !signal.getCreditDeferred()
                && disruptions.stream().anyMatch(Disruptions::isTermination)) {
            disruptions.addAll(released.getOutageCopiesList());
        }
        Allocation allocation = released.getHold().getAllocation();
        // An outage can follow the release within its second. The downstream domains may have credited without it by
        // now.
        boolean forwarded = released.getCreditPending() && !released.getCreditDeferred();
        long maxDeclaredAtS = released.getReleasedAtS() - (forwarded ? 1 : 0);
        for (Outage outage : state.getConfig().getMessage().getOutagesList()) {
            if (outage.getDeclaredAtS() <= maxDeclaredAtS && Disruptions.isAffected(allocation, outage)) {
                Disruption own = Disruptions.boundStart(
                        Disruptions.createDisruption(local.getDomain(), outage),
                        outage.getDeclaredAtS() > 0 ? outage.getDeclaredAtS() : released.getReleasedAtS());
                if (Disruptions.overlaps(own, allocation.getStartS(), allocation.getEndS())) {
                    disruptions.add(own);
                }
            }
        }
        // A replacement that the origin has confirmed precedes the termination.
        Termination termination = !terminable || !signal.getReplacementAttempt().isEmpty()
                ? null
                : log.findTermination(local.getReservationId());
        if (termination != null && termination.getAttempt().equals(local.key())) {
            disruptions.add(termination.getDisruption());
        }
        return disruptions;
    }

    /** Returns the outages that this domain has withdrawn before {@code releasedAtS}, and of which an origin may not know that yet. */
    private List<Disruption> listWithdrawals(long releasedAtS) {
        return state.getConfig().getMessage().getOutagesList().stream()
                .filter(outage -> outage.hasWithdrawnAtS() && outage.getWithdrawnAtS() < releasedAtS)
                .map(outage -> Disruptions.createDisruption(state.getDomainId(), outage))
                .toList();
    }

    /** Returns the hold of {@code attempt} if this domain has committed it as the replacement of {@code old}, or else null. */
    private @Nullable Hold findNamedReplacement(Hold old, ByteString attempt) {
        AttemptRecord named = attempt.isEmpty() || LocalAttempt.parse(attempt, state.getDomainId()) == null
                ? null
                : log.findAttemptRecord(attempt);
        return named != null
                        && named.getHold().hasReplacement()
                        && named.getHold().getContext().getReplacedAttempt().equals(old.getAttempt())
                ? named.getHold()
                : null;
    }

    /** Returns the latest committed hold that replaces {@code old}, for a {@code RELEASE} from an earlier release, which names none. */
    private @Nullable Hold findCommittedReplacement(Hold old) {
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

    /** No domain from here on has charged for a hold that was written off, so the upstream domains credit their prices in full. */
    private void answerIfWrittenOff(LocalAttempt local, AttemptRecord tombstone) {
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
                ? !attemptRecord.getCreditPending()
                : local.isLast() || sender.isWrittenOff(local.getDownstreamDomain())) {
            log.getOpenEntry()
                    .runWhenDurable(() -> sender.sendUpstream(
                            local,
                            createSignal(Signal.Type.ABORTED, local)
                                    .addDisruptions(writeOff)
                                    .build()));
        }
    }

    /** Releases in this domain, which is not the origin, and downstream. Without a commit here, {@code termination} is a write-off. */
    void terminate(LocalAttempt local, Disruption termination) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local.key());
        if (attemptRecord == null || !attemptRecord.hasHold()) {
            sendAbort(local, termination);
            return;
        }
        if (!attemptRecord.hasReleasedAtS()) {
            AttemptRecord.Builder released = attemptRecord.toBuilder()
                    .setReleasedAtS(clockGuard.boundEventTimeS(termination.getStartS()))
                    .setAwaitsUpstreamRelease(true)
                    .setCreditDeferred(!Disruptions.isWriteOff(termination));
            Signal signal = Signal.newBuilder()
                    .addDisruptions(termination)
                    .setCreditDeferred(released.getCreditDeferred())
                    .build();
            List<Disruption> disruptions = collectDisruptions(local, released.build(), signal, /* terminable= */ true);
            attemptRecord = freeAllocation(local, released, disruptions, List.of(), null, LogRecord.newBuilder());
        } else if (Disruptions.isWriteOff(termination) && reportsProgress(local, attemptRecord)) {
            // From the end on it changes no credit, but the downstream domains keep the time that the other side
            // presumes.
            Disruption afterEnd =
                    termination.toBuilder().setStartS(local.getEndS()).build();
            attemptRecord = storeIfChanged(attemptRecord, Billing.mergeDisruptions(attemptRecord, List.of(afterEnd)));
        } else if (attemptRecord.getCreditPending() && Disruptions.isWriteOff(termination)) {
            attemptRecord = storeIfChanged(attemptRecord, addWriteOff(attemptRecord, termination));
        }
        continueRelease(local, attemptRecord);
    }

    /** Ends the holds downstream. A domain that has committed after all credits its whole price. */
    void sendAbort(LocalAttempt local, Disruption writeOff) {
        log.runWhenAllDurable(() -> sender.sendDownstream(
                local,
                createSignal(Signal.Type.ABORT, local)
                        .addDisruptions(Disruptions.markUnconfirmed(
                                writeOff, local.attempt().getStartS()))));
    }

    /** Returns whether {@code released} has a pending credit that follows from the offers' tiers alone. */
    private static boolean isPendingPlainRelease(AttemptRecord released) {
        return released.getCreditPending()
                && !released.getCreditDeferred()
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
                storeIfChanged(
                        pending, pending.toBuilder().setReleaseCrossed(true).build());
            } else if (!local.isOrigin()) {
                sendProgress(local, List.of(pending.getReleasedAtS(), releaseTimesS.getFirst()));
            }
        });
    }

    /** It is a {@code QUEUED}, because earlier releases reject a new type and would take a {@code RELEASED} for the answer. */
    private void sendProgress(LocalAttempt local, List<Long> releaseTimesS) {
        Signal progress = createSignal(Signal.Type.QUEUED, local)
                .addAllReleaseTimesS(releaseTimesS)
                .build();
        log.runWhenAllDurable(() -> environment.sendSignal(local.getUpstreamDomain(), progress));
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
        if (!attemptRecord.getCreditPending()) {
            sendReleased(local, attemptRecord);
        } else if (awaitsOutcome(local, attemptRecord, writeOff != null)) {
            return;
        } else if (isCreditDeferred(local, attemptRecord)) {
            if (local.isLast() || writeOff != null || isBorderClosed(local.getDownstreamDomain())) {
                sendFreed(local, attemptRecord);
                return;
            }
        } else if (writeOff != null) {
            AttemptRecord presumed = isPendingPlainRelease(attemptRecord)
                            && (attemptRecord.getReleaseCrossed() || hasDepositedTiersPresumption(local))
                    ? attemptRecord
                    : addWriteOff(attemptRecord, writeOff);
            presumeCredits(local, presumed.toBuilder().setReleasePresumed(true).build());
        } else if (local.isLast()) {
            appendCredit(local, attemptRecord, Signal.getDefaultInstance());
        } else if (isBorderClosed(local.getDownstreamDomain())) {
            presumeCredits(
                    local, attemptRecord.toBuilder().setReleasePresumed(true).build());
            return;
        }
        if (!local.isLast() && writeOff == null) {
            sender.reportIfUnreachable(local);
            sendRelease(local, attemptRecord);
            if (reportsProgress(local, attemptRecord)) {
                sendProgress(local, List.of(attemptRecord.getReleasedAtS()));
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
        return released.getCreditPending()
                && released.getCreditDeferred()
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

    /** Answers a {@code RELEASE} with {@code credit_deferred}. */
    private void sendFreed(LocalAttempt local, AttemptRecord pending) {
        if (!pending.getAwaitsUpstreamRelease()) {
            Signal freed = createSignal(Signal.Type.RELEASED, local)
                    .setCreditDeferred(true)
                    .addAllReceipts(sender.limitReceipts(local, pending.getReleaseReceiptsList()))
                    .build();
            log.runWhenAllDurable(() -> sender.sendUpstream(local, freed));
        }
    }

    /** Returns true if the credit is deferred, so that {@code answer} shows only that the downstream domains have freed their allocations. */
    boolean onFreed(LocalAttempt local, Signal answer) {
        AttemptRecord pending = log.findAttemptRecord(local.key());
        if (pending == null || !isCreditDeferred(local, pending)) {
            return false;
        }
        sendFreed(
                local,
                storeIfChanged(
                        pending,
                        addReceipts(local, pending, answer.getReceiptsList()).build()));
        return true;
    }

    private void sendRelease(LocalAttempt local, AttemptRecord released) {
        Signal.Builder signal = Disruptions.addDisruptions(
                        createSignal(Signal.Type.RELEASE, local), released.getDisruptionsList())
                .setReleasedAtS(released.getReleasedAtS())
                .setCreditDeferred(isCreditDeferred(local, released))
                .setAcceptsWithdrawals(released.getAcceptsWithdrawals() && released.getCreditPending())
                .addAllReceipts(sender.limitReceipts(local, released.getReleaseReceiptsList()));
        if (released.hasReplacementAttempt()) {
            signal.setReplacementAttempt(released.getReplacementAttempt());
        }
        // No other domain may credit a disruption that a failover of this one can lose.
        if (released.getDisruptionsList().stream()
                .anyMatch(known -> known.getDomain().equals(local.getDomain()))) {
            log.runWhenAllDurable(() -> sender.sendDownstream(local, signal));
        } else {
            sender.sendDownstreamOnceDurableAtOrigin(local, signal);
        }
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
            AttemptRecord.Builder released = attemptRecord.toBuilder()
                    .setReleasedAtS(
                            old.isOrigin()
                                    ? hold.getBillingTimeS()
                                    : clockGuard.boundEventTimeS(hold.getBillingTimeS()))
                    .setReplacementAttempt(hold.getAttempt())
                    .setReplacementVerified(true)
                    .setCreditPending(true)
                    .setCreditDeferred(!old.isOrigin());
            Signal signal = Signal.newBuilder()
                    .setReplacementAttempt(hold.getAttempt())
                    .addAllDisruptions(hold.getContext().getDisruptionsList())
                    .build();
            // The outages of this domain may have left its configuration when the RELEASE arrives.
            List<Disruption> disruptions = collectDisruptions(old, released.build(), signal, /* terminable= */ false);
            freeAllocation(old, released, disruptions, List.of(), hold, LogRecord.newBuilder());
        }
    }

    /** Rule 3: relayed only with this domain's own durable credit. */
    void onReleased(LocalAttempt local, Signal signal) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local.key());
        if (attemptRecord == null || !attemptRecord.hasReleasedAtS()) {
            return;
        }
        if (attemptRecord.getCreditPending()) {
            List<Disruption> reported = Disruptions.filterReported(
                    Disruptions.listDisruptions(signal),
                    local.attempt(),
                    local.isOrigin() ? attemptRecord.getReleasedAtS() : 0);
            AttemptRecord merged = Billing.mergeAnswer(attemptRecord, reported, local.attempt(), local.index());
            appendCredit(local, Takeovers.applyAttestation(merged, local.getDomain(), signal.getTakeoverS()), signal);
        } else {
            sendReleased(local, clearPresumption(local, attemptRecord, signal.getReceiptsList()));
        }
    }

    /** The domains downstream charge nothing for {@code local}. Returns false unless this domain has released it. */
    boolean onAborted(LocalAttempt local, Disruption writeOff) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local.key());
        if (attemptRecord == null || !attemptRecord.hasReleasedAtS()) {
            return false;
        }
        if (!attemptRecord.getCreditPending()) {
            clearPresumption(local, attemptRecord, List.of());
        } else if (attemptRecord.getDisruptionsList().stream()
                .anyMatch(known -> Disruptions.isWriteOff(known) && Disruptions.hasSameCause(known, writeOff))) {
            presumeCredits(
                    local,
                    addWriteOff(
                            attemptRecord,
                            Disruptions.markUnconfirmed(
                                    writeOff, local.attempt().getStartS())));
        }
        return true;
    }

    /** The credit stays as it was presumed. The neighbour needs {@code receipts} to recover its own. */
    private AttemptRecord clearPresumption(LocalAttempt local, AttemptRecord credited, List<ByteString> receipts) {
        if (!credited.getReleasePresumed()) {
            return credited;
        }
        AttemptRecord answered =
                addReceipts(local, credited, receipts).clearReleasePresumed().build();
        log.append(LogRecord.newBuilder().setUpdatedAttemptRecord(answered));
        return answered;
    }

    /** Writes the credit that the downstream offers imply. */
    private void presumeCredits(LocalAttempt local, AttemptRecord pending) {
        AttemptRecord downstream = Billing.addDisruptionCredits(
                pending.toBuilder().clearExtraCreditsMicros().build(),
                pending.getDownstreamOffersList(),
                pending.getReleasedAtS());
        appendCredit(
                local,
                pending,
                Signal.newBuilder()
                        .addAllExtraCreditsMicros(downstream.getExtraCreditsMicrosList())
                        .build());
    }

    /** {@code answer} has the figures of the downstream domains. */
    private void appendCredit(LocalAttempt local, AttemptRecord pending, Signal answer) {
        List<Long> downstreamTimesS = answer.getReleaseTimesSList();
        boolean allEqual = downstreamTimesS.stream().allMatch(timeS -> timeS == pending.getReleasedAtS());
        AttemptRecord credited = Billing.addDownstreamCredits(pending, answer.getExtraCreditsMicrosList())
                .clearCreditPending()
                .clearReleaseCrossed()
                .addAllDownstreamReleasedAtS(allEqual ? List.of() : downstreamTimesS)
                .build();
        ReleaseReceipt.Builder receipt = local.isLast() ? describeCause(local, credited) : ReleaseReceipt.newBuilder();
        receipt.addAllClaimedDisruptions(listClaimedDisruptions(local, credited))
                .setClaimedTakeoverS(credited.getClaimedTakeoverS())
                .setReleasePresumed(credited.getReleasePresumed())
                .addAllReleaseTimesS(Billing.listReleaseTimesS(credited))
                .addAllExtraCreditsMicros(credited.getExtraCreditsMicrosList());
        credited = addReceipts(local, credited, answer.getReceiptsList())
                .addReleaseReceipts(sealer.sealRelease(local.key(), receipt.build()))
                .build();
        appendRelease(local, credited, LogRecord.newBuilder().setCredit(createCreditRecord(local, credited)));
        sendReleased(local, credited);
    }

    private void sendReleased(LocalAttempt local, AttemptRecord credited) {
        if (!credited.getAwaitsUpstreamRelease()) {
            Signal released = Disruptions.addDisruptions(
                            createSignal(Signal.Type.RELEASED, local), credited.getDisruptionsList())
                    .addAllReleaseTimesS(Billing.listReleaseTimesS(credited))
                    .addAllExtraCreditsMicros(credited.getExtraCreditsMicrosList())
                    .setTakeoverS(Takeovers.getAttestedTimeS(credited))
                    .addAllReceipts(sender.limitReceipts(local, credited.getReleaseReceiptsList()))
                    .build();
            log.runWhenAllDurable(() -> sender.sendUpstream(local, released));
        }
    }

    /** A termination or {@code SUPERSEDE} precedes the upstream domains' releases, and they can recover those only from what this domain keeps. */
    private AttemptRecord storeLateRelease(LocalAttempt local, AttemptRecord released, Signal signal) {
        AttemptRecord.Builder updated =
                addReceipts(local, released, signal.getReceiptsList()).clearAwaitsUpstreamRelease();
        if (!released.getCreditPending()) {
            List<Disruption> merged =
                    Disruptions.merge(released.getDisruptionsList(), Disruptions.listDisruptions(signal));
            return storeIfChanged(
                    released,
                    updated.clearDisruptions().addAllDisruptions(merged).build());
        }
        if (signal.hasReplacementAttempt() && released.getReplacementAttempt().isEmpty()) {
            updated.setReplacementAttempt(signal.getReplacementAttempt());
        } else if (signal.hasReplacementAttempt()
                && !signal.getReplacementAttempt().equals(released.getReplacementAttempt())) {
            updated.clearReplacementVerified();
        }
        updated.setCreditDeferred(released.getCreditDeferred() && signal.getCreditDeferred());
        List<Disruption> disruptions = collectDisruptions(local, released, signal, /* terminable= */ false);
        return storeIfChanged(released, Billing.mergeDisruptions(updated.build(), disruptions));
    }

    private AttemptRecord storeIfChanged(AttemptRecord released, AttemptRecord updated) {
        if (!updated.equals(released)) {
            log.append(LogRecord.newBuilder().setLateReceipts(updated)).markAwaited();
        }
        return updated;
    }

    private AttemptRecord.Builder addReceipts(LocalAttempt local, AttemptRecord released, List<ByteString> receipts) {
        List<ByteString> allReceipts = sender.limitReceipts(
                local,
                Stream.concat(released.getReleaseReceiptsList().stream(), receipts.stream())
                        .distinct()
                        .toList());
        AttemptRecord.Builder builder = released.toBuilder();
        allReceipts.stream()
                .filter(receipt -> !released.getReleaseReceiptsList().contains(receipt))
                .forEach(builder::addReleaseReceipts);
        return builder;
    }

    /** {@code released} has its release time. The last domain writes its credit too, unless {@code credit_pending} is set. */
    private AttemptRecord freeAllocation(
            LocalAttempt local,
            AttemptRecord.Builder released,
            List<Disruption> disruptions,
            List<ByteString> receipts,
            @Nullable Hold replacement,
            LogRecord.Builder record) {
        if (replacement != null) {
            released.addExtraCreditsMicros(replacement.getReplacement().getCreditMicros());
        }
        boolean pending = released.getCreditPending() || released.getCreditDeferred() || !local.isLast();
        AttemptRecord attemptRecord = Billing.mergeDisruptions(
                released.setCreditPending(pending)
                        .addAllReleaseReceipts(sender.limitReceipts(local, receipts))
                        .build(),
                disruptions);
        attemptRecord = replacement == null
                ? Takeovers.applyClaim(attemptRecord, local)
                : Billing.addTakeoverCredit(attemptRecord, replacement.getAttempt());
        // The last domain's receipt proves its credit, unless it says otherwise.
        if (!pending || !local.isLast() || (attemptRecord.getCreditDeferred() && replacement == null)) {
            ReleaseReceipt receipt = (local.isOrigin()
                            ? describeOriginCause(attemptRecord, replacement, record)
                            : describeCause(local, attemptRecord))
                    .setReplaced(replacement != null)
                    .setClaimedTakeoverS(attemptRecord.getClaimedTakeoverS())
                    .setRefundsTotal(attemptRecord.getRefundsTotal())
                    .setAcceptsWithdrawals(attemptRecord.getAcceptsWithdrawals())
                    .addAllClaimedDisruptions(pending ? List.of() : listClaimedDisruptions(local, attemptRecord))
                    .addReleaseTimesS(attemptRecord.getReleasedAtS())
                    .setCreditDeferred(pending && local.isLast())
                    .setReplacementAttempt(
                            Takeovers.awaitsAttestation(attemptRecord)
                                    ? attemptRecord.getReplacementAttempt()
                                    : ByteString.EMPTY)
                    .addAllExtraCreditsMicros(attemptRecord.getExtraCreditsMicrosList())
                    .build();
            attemptRecord = attemptRecord.toBuilder()
                    .addReleaseReceipts(sealer.sealRelease(local.key(), receipt))
                    .build();
        }
        ReleaseRecord release = pending
                ? ReleaseRecord.newBuilder().setAttemptRecord(attemptRecord).build()
                : createCreditRecord(local, attemptRecord);
        appendRelease(local, attemptRecord, record.setRelease(release)).markAwaited();
        return attemptRecord;
    }

    /** Returns whether no neighbour on the path can receive the receipts of {@code released}. The deposited reservation determines a 410. */
    private boolean isIsolated(LocalAttempt local, AttemptRecord released) {
        return local.isOrigin()
                ? released.getReleasePresumed() && !released.getRefundsTotal()
                : sender.findWriteOff(local.getUpstreamDomain(), released.getHold()) != null
                        && (local.isLast() || !sender.isConnected(local.getDownstreamDomain()));
    }

    /** Appends {@code record}, which stores {@code released}, and deposits that if it is isolated. */
    private PendingEntry appendRelease(LocalAttempt local, AttemptRecord released, LogRecord.Builder record) {
        if (!isIsolated(local, released)) {
            return log.append(record);
        }
        return log.appendAtomically(() -> {
            log.append(record);
            log.appendDeposit(Deposit.newBuilder().addIsolatedReleases(released).build());
        });
    }

    /** Returns the disruptions that a reconciliation reports. All of them, in each domain's receipt, might not fit the signal. */
    private static Collection<Disruption> listClaimedDisruptions(LocalAttempt local, AttemptRecord credited) {
        Map<Integer, Disruption> earliestBySide = new TreeMap<>();
        for (Disruption claim : credited.getDisruptionsList()) {
            if (!local.isOrigin() && Disruptions.overlaps(claim, local.getStartS(), local.getEndS())) {
                earliestBySide.merge(
                        Integer.compare(local.attempt().getDomainsList().indexOf(claim.getDomain()), local.index()),
                        claim.toBuilder().clearReason().build(),
                        BinaryOperator.minBy(Comparator.comparingLong(Disruption::getStartS)));
            }
        }
        return earliestBySide.values();
    }

    private static ReleaseReceipt.Builder describeCause(LocalAttempt local, AttemptRecord released) {
        ReleaseReceipt.Builder receipt = ReleaseReceipt.newBuilder();
        released.getDisruptionsList().stream()
                .filter(disruption -> Disruptions.isTerminationBy(disruption, local.getDomain()))
                .forEach(receipt::addDisruptions);
        return receipt.setAbandoned(released.getDisruptionsList().stream().anyMatch(Disruptions::isWriteOff));
    }

    private ReleaseReceipt.Builder describeOriginCause(
            AttemptRecord released, @Nullable Hold replacement, LogRecord.Builder record) {
        ReleaseReceipt.Builder receipt = ReleaseReceipt.newBuilder()
                .addAllDisruptions(released.getDisruptionsList())
                .setAbandoned(record.getReservation().getNeverConfirmed())
                .setReplacedBy(
                        replacement == null
                                ? ""
                                : LocalAttempt.parseStored(replacement.getAttempt(), state.getDomainId())
                                        .attempt()
                                        .getRequestId());
        Feed feed = replacement == null ? findFeed(record) : null;
        if (feed != null) {
            receipt.getFeedBuilder()
                    .setIntent(ReducedIntents.reduceIntent(
                            feed.getIntent(), record.getReservation().getLegId()))
                    .setChangedMs(feed.getChangedMs())
                    .setDeleted(feed.getDeleted());
        }
        if (record.getReservation().hasGroupRelease()) {
            receipt.setGroupRelease(record.getReservation().getGroupRelease());
        }
        return receipt;
    }

    /** Returns the feed row of the reservation in {@code record}, as it is after that record. */
    private @Nullable Feed findFeed(LogRecord.Builder record) {
        Reservation reservation = record.getReservation();
        return record.hasFeed()
                ? record.getFeed().getFeed()
                : log.find(
                        StoreKeys.createFeedKey(reservation.getCustomer(), Reservations.getFeedId(reservation)),
                        Feed.parser());
    }

    private ReleaseRecord createCreditRecord(LocalAttempt local, AttemptRecord attemptRecord) {
        sender.forgetCommit(local);
        LedgerEntry credit = Billing.createCredit(
                state.getHeader().getCreditCount() + 1, attemptRecord, environment.getDomainTimeMs());
        log.getOpenEntry()
                .runWhenDurable(() -> environment.logEvent(
                        "released", local.getReservationId(), "credit of " + credit.getAmountMicros() + " micros"));
        return ReleaseRecord.newBuilder()
                .setAttemptRecord(attemptRecord)
                .setCredit(credit)
                .build();
    }
}
