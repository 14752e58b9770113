package io.bwbroker.core.signalling;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.model.codec.RecordCodec;
import io.bwbroker.core.model.ledger.Adjustments;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.PendingEntry;
import io.bwbroker.proto.AdjustmentRecord;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Deposit;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.ReleaseRecord;
import io.bwbroker.proto.Signal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Appends the records of a release: the freed allocation, the credit, and later changes of the attempt record. */
record ReleaseRecorder(
        DomainState state,
        LeaderLog log,
        BrokerEnvironment environment,
        SignalSender sender,
        ReleaseReceipts receipts) {

    /** Frees the allocation of {@code released}, whose release has just begun. The last domain writes its credit too, unless that is deferred. */
    AttemptRecord freeAllocation(
            LocalAttempt local,
            AttemptRecord.Builder released,
            List<Disruption> disruptions,
            List<ByteString> upstreamReceipts,
            @Nullable Hold replacement,
            LogRecord.Builder record) {
        released.addAllReleaseReceipts(sender.limitSize(local, upstreamReceipts));
        AttemptRecord pending = addOwnCredit(local, released, disruptions, replacement);
        boolean settles = local.isLast() && !ReleaseStatuses.isDeferred(pending);
        return appendFreed(
                local, settles ? ReleaseStatuses.settleCredit(pending).build() : pending, replacement, record);
    }

    /** As {@link #freeAllocation}, ahead of the {@code RELEASE}, for which even the last domain's credit waits. */
    void freeReplacedAllocation(
            LocalAttempt local, AttemptRecord.Builder released, List<Disruption> disruptions, Hold replacement) {
        appendFreed(
                local, addOwnCredit(local, released, disruptions, replacement), replacement, LogRecord.newBuilder());
    }

    private static AttemptRecord addOwnCredit(
            LocalAttempt local,
            AttemptRecord.Builder released,
            List<Disruption> disruptions,
            @Nullable Hold replacement) {
        if (replacement == null) {
            return Takeovers.applyClaim(Billing.mergeDisruptions(released.build(), disruptions), local);
        }
        released.addExtraCreditsMicros(replacement.getReplacement().getCreditMicros());
        return Billing.addTakeoverCredit(
                Billing.mergeDisruptions(released.build(), disruptions), replacement.getAttempt());
    }

    private AttemptRecord appendFreed(
            LocalAttempt local, AttemptRecord released, @Nullable Hold replacement, LogRecord.Builder record) {
        AttemptRecord sealed = receipts.addFreeingReceipt(local, released, replacement, record);
        // Nothing awaits this entry in a transit domain, so the credit usually joins it.
        appendRelease(local, sealed, record.setRelease(createReleaseRecord(local, sealed)));
        return sealed;
    }

    /** {@code released} has the status of its credit, and {@code answer} the figures of the downstream domains. Returns the stored record. */
    AttemptRecord appendCredit(LocalAttempt local, AttemptRecord released, Signal answer) {
        AttemptRecord credited = addAnswer(released, answer);
        credited = addReceipts(local, credited, answer.getReceiptsList())
                .addReleaseReceipts(receipts.sealCredit(local, credited))
                .build();
        appendRelease(local, credited, LogRecord.newBuilder().setCredit(createReleaseRecord(local, credited)));
        return credited;
    }

    /** Returns {@code released} with the figures of the downstream domains in {@code answer}. */
    static AttemptRecord addAnswer(AttemptRecord released, Signal answer) {
        List<Long> downstreamTimesS = answer.getReleaseTimesSList();
        boolean allEqual = Iterables.all(downstreamTimesS, timeS -> timeS == released.getReleasedAtS());
        return Billing.addDownstreamCredits(released, answer.getExtraCreditsMicrosList())
                .addAllDownstreamReleasedAtS(allEqual ? List.of() : downstreamTimesS)
                .build();
    }

    /** No receipt has an adjustment, so {@code adjusted} is deposited. */
    void appendAdjustment(LocalAttempt local, AttemptRecord credited, AttemptRecord adjusted) {
        long seq = state.getHeader().getAdjustmentCount() + 1;
        long timeMs = environment.getDomainTimeMs();
        LedgerEntry adjustedCredit = Billing.createCredit(seq, adjusted, timeMs);
        LedgerEntry credit = Billing.createCredit(seq, credited, timeMs);
        AdjustmentRecord.Builder record = AdjustmentRecord.newBuilder()
                .setAttemptRecord(adjusted)
                .addAllAdjustments(Adjustments.createEntries(credit, adjustedCredit));
        if (record.getAdjustmentsCount() > 0) {
            record.setAdjustedCredit(adjustedCredit);
            String detail =
                    "credit from " + credit.getAmountMicros() + " to " + adjustedCredit.getAmountMicros() + " micros";
            log.getOpenEntry().runWhenDurable(() -> environment.logEvent("adjusted", local.getReservationId(), detail));
        }
        appendWithDeposit(adjusted, LogRecord.newBuilder().setAdjustment(record))
                .markAwaited();
    }

    /** The credit stays as it was presumed. The neighbour needs {@code receipts} to recover its own. */
    AttemptRecord clearPresumption(LocalAttempt local, AttemptRecord credited, List<ByteString> receipts) {
        if (!ReleaseStatuses.isPresumed(credited)) {
            return credited;
        }
        AttemptRecord answered = ReleaseStatuses.endPresumption(
                        addReceipts(local, credited, receipts).build())
                .build();
        log.append(LogRecord.newBuilder().setUpdatedAttemptRecord(answered));
        return answered;
    }

    AttemptRecord storeIfChanged(AttemptRecord released, AttemptRecord updated) {
        if (!updated.equals(released)) {
            log.append(LogRecord.newBuilder().setLateReceipts(updated)).markAwaited();
        }
        return updated;
    }

    AttemptRecord.Builder addReceipts(LocalAttempt local, AttemptRecord released, List<ByteString> receipts) {
        List<ByteString> known = released.getReleaseReceiptsList();
        List<ByteString> allReceipts = new ArrayList<>(known);
        for (ByteString receipt : sender.limitSize(local, receipts)) {
            if (!allReceipts.contains(receipt)) {
                allReceipts.add(receipt);
            }
        }
        List<ByteString> kept = sender.limitSize(local, allReceipts);
        return released.toBuilder()
                .addAllReleaseReceipts(
                        kept.size() == allReceipts.size()
                                ? kept.subList(known.size(), kept.size())
                                : Iterables.filter(kept, receipt -> !known.contains(receipt)));
    }

    /** Returns whether no neighbour on the path can receive the receipts of {@code released}. The deposited reservation determines a 410. */
    private boolean isIsolated(LocalAttempt local, AttemptRecord released) {
        return local.isOrigin()
                ? ReleaseStatuses.isPresumed(released) && !released.getRefundsTotal()
                : sender.findWriteOff(local.getUpstreamDomain(), released.getHold()) != null
                        && (local.isLast() || !sender.isConnected(local.getDownstreamDomain()));
    }

    /** Appends {@code record}, which stores {@code released}, and deposits that if it is isolated. */
    private void appendRelease(LocalAttempt local, AttemptRecord released, LogRecord.Builder record) {
        if (isIsolated(local, released)) {
            appendWithDeposit(released, record).markAwaited();
        } else {
            log.append(RecordCodec.encodeRelease(record.build()));
        }
    }

    private PendingEntry appendWithDeposit(AttemptRecord released, LogRecord.Builder record) {
        return log.appendAtomically(() -> {
            log.append(record);
            log.appendDeposit(Deposit.newBuilder().addIsolatedReleases(released).build());
        });
    }

    private ReleaseRecord createReleaseRecord(LocalAttempt local, AttemptRecord attemptRecord) {
        if (ReleaseStatuses.awaitsCredit(attemptRecord)) {
            return ReleaseRecord.newBuilder().setAttemptRecord(attemptRecord).build();
        }
        sender.forgetCommit(local);
        LedgerEntry credit = Billing.createCredit(
                state.getHeaderView().getCreditCount() + 1, attemptRecord, environment.getDomainTimeMs());
        log.getOpenEntry()
                .runWhenDurable(() -> environment.logEvent(
                        "released", local.getReservationId(), "credit of " + credit.getAmountMicros() + " micros"));
        return ReleaseRecord.newBuilder()
                .setAttemptRecord(attemptRecord)
                .setCredit(credit)
                .build();
    }
}
