package io.bwbroker.core.signalling;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.model.codec.AttemptSignal;
import io.bwbroker.core.model.codec.LoggedCommit;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.codec.ReceiptList;
import io.bwbroker.core.model.codec.RecordCodec;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.PendingEntry;
import io.bwbroker.core.state.SetupRound;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The second phase in one domain. */
record CommitHandler(
        ParticipationTable participations,
        LeaderLog log,
        ClockGuard clockGuard,
        BrokerEnvironment environment,
        SignalSender sender,
        Keyring keyring,
        CommitReceipts commitReceipts,
        ReplacedAllocations replaced,
        WrittenOffCommits writtenOff) {
    private static final byte[] NO_EXTENSION_BYTES = {};

    /** {@code offers} starts with this domain's own. The price is that of the hold, whatever {@code offers} says of it. */
    void onCommit(LocalAttempt local, OfferList offers, ReceiptList receipts) {
        Participation participation = participations.find(local.getAttemptKey());
        if (participation != null && participation.isHolding()) {
            boolean partsDropped = participation.hold.getOffer().hasParts() && !offers.hasParts();
            Vote vote = getVote(participation, offers, partsDropped);
            if (!hasEqualMacs(offers, vote.getOffers())) {
                sender.logRejection(local, "COMMIT with a wrong MAC");
                return;
            }
            ReceiptList upstreamReceipts = sender.limitReceipts(local, receipts);
            appendCommit(
                    participation,
                    environment.getDomainTimeMs(),
                    vote.getDownstreamOffers(),
                    addOwnReceipt(local, upstreamReceipts, vote::getReceipt),
                    null,
                    LogRecord.getDefaultInstance(),
                    NO_EXTENSION_BYTES,
                    partsDropped);
        }
        if (!forwardCommit(local)) {
            writtenOff.interceptCommit(local);
        }
    }

    /** Returns an action that appends the origin's commit with a time, and has no other effect. {@code offers} starts with its own. */
    LongConsumer prepareDecision(
            Participation participation, OfferList offers, Reservation decided, boolean derivable) {
        LocalAttempt local = participation.local;
        OfferList downstreamOffers = offers.dropFirst();
        ReceiptList receipts = addOwnReceipt(
                local,
                ReceiptList.EMPTY,
                () -> commitReceipts.createReceipt(local, participation.hold, downstreamOffers, decided));
        LogRecord extension = derivable
                ? LogRecord.getDefaultInstance()
                : LogRecord.newBuilder().setReservation(decided).build();
        byte[] extensionBytes = RecordCodec.serializeExtension(extension);
        return timeMs -> appendCommit(
                participation,
                timeMs,
                downstreamOffers,
                receipts,
                decided,
                extension,
                extensionBytes,
                /* partsDropped= */ false);
    }

    /** {@code decided} is null unless this domain is the origin. */
    private void appendCommit(
            Participation participation,
            long timeMs,
            OfferList downstreamOffers,
            ReceiptList receipts,
            @Nullable Reservation decided,
            LogRecord extension,
            byte[] extensionBytes,
            boolean partsDropped) {
        if (participation.hold.getExtension().hasContext()) {
            replaced.releaseIfUntracked(participation.hold.toHold());
        }
        participation.receipts = receipts;
        participation.newlyCommitted = true;
        sender.markUnacknowledged(participation.local);
        participation.downstreamOffers = downstreamOffers;
        participation.revocable = false;
        participation.lastActivityMs = environment.getMonotonicMs();
        LoggedCommit commit = RecordCodec.encodeCommit(
                participation.hold.getSeq(),
                timeMs,
                participation.downstreamOffers,
                participation.receipts,
                extension,
                extensionBytes);
        if (partsDropped) {
            commit = commit.withPartsDropped();
        }
        participation.entry = log.append(decided == null ? commit : commit.withDecided(decided));
        if (awaitsOwnRecord(participation.local)) {
            participation.entry.markAwaited(SetupRound.COMMIT, participation.local.getArrivalMs());
        }
        if (decided != null && !decided.getGroupId().isEmpty()) {
            // A later leader cannot derive a group's decision from the holds of one member, so COMMIT waits for it.
            participation.holdEntry = participation.entry;
            if (participation.local.isLast()) {
                participation.entry.markLocalMember();
            }
        }
        if (participation.local.getDomainCount() > 1) {
            clockGuard.recordAgreement();
        }
        if (environment.isDebugLogEnabled()) {
            participation.entry.runWhenDurable(() -> environment.logEvent(
                    "committed", participation.local.getReservationId(), "payer " + participation.local.getPayer()));
        }
    }

    /** Sends COMMIT downstream, or acknowledges if the path ends here. Returns false if the attempt is not committed. */
    boolean forwardCommit(LocalAttempt local) {
        Participation participation = findCommitted(local);
        if (participation == null) {
            return false;
        }
        if (!participation.newlyCommitted && writtenOff.interceptCommit(local)) {
            participations.remove(local);
            return true;
        }
        participation.newlyCommitted = false;
        participation.lastActivityMs = environment.getMonotonicMs();
        if (local.isLast()) {
            onCommitted(local);
            return true;
        }
        AttemptSignal commit = participation.local.createPlainSignal(
                Signal.Type.COMMIT, Objects.requireNonNull(participation.downstreamOffers), participation.receipts);
        if (local.isOrigin()) {
            // Rule 8: once every hold is durable, a later leader of the origin reaches the same decision.
            PendingEntry entry = participation.holdEntry;
            entry.runWhenDurable(() -> {
                if (entry == participation.entry && entry.hasLocalMember()) {
                    // After a loss of data, the commit of this member would return without its sibling.
                    log.runWhenDeposited(() -> sender.sendDownstream(local, commit));
                } else {
                    sender.sendDownstream(local, commit);
                }
            });
        } else {
            sender.sendDownstream(local, commit);
        }
        return true;
    }

    /** Rule 3: relayed only with this domain's own durable record. */
    void onCommitted(LocalAttempt local) {
        Participation participation = findCommitted(local);
        if (participation != null) {
            participations.remove(local);
            if (awaitsOwnRecord(local)) {
                participation.entry.runWhenDurable(() -> sender.sendCommitted(local));
            } else {
                sender.sendCommitted(local);
            }
        }
    }

    /**
     * An origin that hears {@code COMMITTED} from its neighbour confirms at once. Every answer waits for that record, which
     * follows the decision in the same log, so the decision needs no entry of its own.
     */
    private static boolean awaitsOwnRecord(LocalAttempt local) {
        return !local.isOrigin() || local.isLast();
    }

    /** Only the vote of an earlier leader, or an earlier vote of this one, needs its MAC computed again. */
    private Vote getVote(Participation participation, OfferList offers, boolean partsDropped) {
        LoggedHold hold = partsDropped ? participation.hold.dropParts() : participation.hold;
        Vote last = participation.vote;
        return last != null && last.getOffers().equals(offers)
                ? last
                : new Vote(keyring, commitReceipts, participation.local, hold, offers.dropFirst());
    }

    private static boolean hasEqualMacs(OfferList first, OfferList second) {
        return first.getFirstMac() == second.getFirstMac() && first.getFirstPartsMac() == second.getFirstPartsMac();
    }

    /** The last domain has no one to give a receipt to. Upstream keeps its offer. */
    private static ReceiptList addOwnReceipt(
            LocalAttempt local, ReceiptList upstreamReceipts, Supplier<ByteString> ownReceipt) {
        return local.isLast() ? upstreamReceipts : upstreamReceipts.withReceipt(ownReceipt.get());
    }

    /** Rule 5: an attempt that has left memory is answered from its attempt record, even after release or expiry. */
    private @Nullable Participation findCommitted(LocalAttempt local) {
        Participation participation = participations.find(local.getAttemptKey());
        if (participation != null) {
            return participation.isHolding() ? null : participation;
        }
        AttemptRecord attemptRecord = log.findAttemptRecord(local);
        if (attemptRecord == null || !attemptRecord.hasHold()) {
            return null;
        }
        participation = participations.add(local, LoggedHold.fromMessage(attemptRecord.getHold()), log.getOpenEntry());
        participation.downstreamOffers = OfferList.copyOf(attemptRecord.getDownstreamOffersList());
        participation.receipts = sender.limitReceipts(local, attemptRecord.getCommitReceiptsList());

        return participation;
    }
}
