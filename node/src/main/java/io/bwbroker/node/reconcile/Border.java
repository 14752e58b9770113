package io.bwbroker.node.reconcile;

import com.google.errorprone.annotations.Immutable;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Termination;
import io.bwbroker.proto.reconcile.Account;
import io.bwbroker.proto.reconcile.BorderEntry;
import io.bwbroker.proto.reconcile.Proposal;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One party's view of a border. It is the only source of what a reconciliation reveals: it selects the entries that
 * both parties share, and reduces each to the amount that passes between them.
 */
@Immutable
record Border(Proposal proposal, boolean initiator) {
    /** A release that has not crossed the border after this long is a difference, whatever delays it. */
    static final Duration MAX_RELEASE_DELAY = Duration.ofMinutes(10);

    /** The last seq of each ledger. */
    record LedgerPosition(long chargeSeq, long creditSeq) {
        static final LedgerPosition START = new LedgerPosition(0, 0);
    }

    static boolean isCredit(Account account) {
        return account == Account.CREDITS_TO_INITIATOR || account == Account.CREDITS_TO_RESPONDER;
    }

    static boolean isInitiatorUpstream(Account account) {
        return account == Account.CHARGES_TO_INITIATOR || account == Account.CREDITS_TO_INITIATOR;
    }

    String getLocalId() {
        return initiator ? proposal.getInitiator() : proposal.getResponder();
    }

    String getNeighbourId() {
        return initiator ? proposal.getResponder() : proposal.getInitiator();
    }

    Account getAccount(boolean credit, boolean localIsUpstream) {
        if (localIsUpstream == initiator) {
            return credit ? Account.CREDITS_TO_INITIATOR : Account.CHARGES_TO_INITIATOR;
        }
        return credit ? Account.CREDITS_TO_RESPONDER : Account.CHARGES_TO_RESPONDER;
    }

    boolean isInPeriod(long billingTimeS) {
        return (!proposal.hasFromS() || billingTimeS >= proposal.getFromS())
                && (!proposal.hasToS() || billingTimeS < proposal.getToS());
    }

    /** Returns whether the reservation of {@code entry} crosses this border, in either direction. */
    boolean isShared(LedgerEntry entry) {
        // At the origin the payer is a customer, which may have the same name as the neighbour.
        return entry.getDownstreamDomain().equals(getNeighbourId())
                || (entry.getPayer().equals(getNeighbourId()) && !isLocalOrigin(entry.getReservationId()));
    }

    private boolean isLocalOrigin(String reservationId) {
        return reservationId.startsWith(getLocalId())
                && reservationId.startsWith("/", getLocalId().length());
    }

    /** Visits the shared entries of the period that follow {@code start}, each credit with its adjustments, and returns the end of the ledgers. */
    LedgerPosition scanEntries(
            LocalDomain.LedgerSnapshot snapshot, LedgerPosition start, Consumer<BorderEntry> visitor) {
        return scanEntries(snapshot, start, (entry, _) -> visitor.accept(entry));
    }

    /** {@code visitor} also receives the local entry, which must not be revealed. */
    LedgerPosition scanEntries(
            LocalDomain.LedgerSnapshot snapshot, LedgerPosition start, BiConsumer<BorderEntry, LedgerEntry> visitor) {
        History history = new History(snapshot.rows());
        Projection charges = new Projection(false, start.chargeSeq(), snapshot, visitor);
        Projection credits = new Projection(true, start.creditSeq(), snapshot, visitor);
        history.scanCharges(start.chargeSeq(), charges);
        boolean hasAdjustments = history.hasAdjustments();
        history.scanCredits(
                start.creditSeq(),
                credit -> credits.test(hasAdjustments && isShared(credit) ? history.applyAdjustments(credit) : credit));
        return new LedgerPosition(charges.lastSeq, credits.lastSeq);
    }

    private final class Projection implements Predicate<LedgerEntry> {
        private final boolean credit;
        private final History history;
        private final long recentTimeMs;
        private final BiConsumer<BorderEntry, LedgerEntry> visitor;
        private long lastSeq;

        Projection(
                boolean credit,
                long lastSeq,
                LocalDomain.LedgerSnapshot snapshot,
                BiConsumer<BorderEntry, LedgerEntry> visitor) {
            this.credit = credit;
            this.lastSeq = lastSeq;
            this.history = new History(snapshot.rows());
            this.recentTimeMs = snapshot.timeMs() - MAX_RELEASE_DELAY.toMillis();
            this.visitor = visitor;
        }

        @Override
        public boolean test(LedgerEntry entry) {
            lastSeq = entry.getSeq();
            boolean localIsUpstream = entry.getDownstreamDomain().equals(getNeighbourId());
            long billingTimeS = localIsUpstream ? Billing.getDownstreamBillingTimeS(entry) : entry.getBillingTimeS();
            if (isInPeriod(billingTimeS) && isShared(entry)) {
                visitor.accept(
                        BorderEntry.newBuilder()
                                .setAccount(getAccount(credit, localIsUpstream))
                                .setReservationId(entry.getReservationId())
                                .setMicros(
                                        entry.getDownstreamMicros() + (localIsUpstream ? 0 : entry.getAmountMicros()))
                                .setBillingTimeS(billingTimeS)
                                .setRecent(credit && entry.getTimeMs() > recentTimeMs && !isPresumed(entry))
                                .build(),
                        entry);
            }
            return true;
        }

        /** No release follows the credit of a write-off across the border, so it is a difference at once. */
        private boolean isPresumed(LedgerEntry entry) {
            Termination termination = history.findTermination(entry.getReservationId());
            return termination != null
                    && Disruptions.isWriteOff(termination.getDisruption(), getLocalId(), entry.getDownstreamDomain())
                    && entry.getDownstreamDomain().equals(getNeighbourId());
        }
    }
}
