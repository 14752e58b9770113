package io.bwbroker.core.origin.transactions;

import com.google.common.math.LongMath;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What a {@link CostSearch} knows about the routes and prices of one member. */
final class CostPart {
    final Transaction.Member member;

    /** Unique in the transaction. */
    final int index;

    final Set<CostPart> diverseParts = new LinkedHashSet<>();

    /** A quote ignores the siblings' load, so a hold may fail on a route that it proposes. None is proposed twice. */
    final List<Route> proposedRoutes = new ArrayList<>();

    private Reservation best;
    private Reservation lowerBound;

    CostPart(Transaction.Member member, int index) {
        this.member = member;
        this.index = index;
        this.best = member.reservation;
        this.lowerBound = member.reservation;
    }

    /** Returns whether {@code priced} has a lower total or a lower cost than {@code other}. */
    static boolean isCheaper(Reservation priced, Reservation other) {
        return priced.getTotalMicros() < other.getTotalMicros() || getCostMicros(priced) < getCostMicros(other);
    }

    /** Sets only {@code total_micros} and {@code replaced_credit_micros}. */
    static Reservation sumPrices(Collection<Reservation> reservations) {
        Reservation.Builder sum = Reservation.newBuilder();
        reservations.forEach(
                priced -> sum.setTotalMicros(LongMath.saturatedAdd(sum.getTotalMicros(), priced.getTotalMicros()))
                        .setReplacedCreditMicros(LongMath.saturatedAdd(
                                sum.getReplacedCreditMicros(), priced.getReplacedCreditMicros())));
        return sum.build();
    }

    /** Returns the member with its route in the cheapest known plan of the feed, and that route's prices. */
    Reservation getBest() {
        return best;
    }

    Route getRoute() {
        return Reservations.getRoute(best);
    }

    /** Returns the lowest total and the lowest cost of all quoted routes, whether or not they are diverse from the other parts. */
    Reservation getLowerBound() {
        return lowerBound;
    }

    void resetToVote(Reservation priced) {
        best = priced;
        lowerBound = priced;
    }

    void setBest(Reservation priced) {
        best = priced;
        updateLowerBound(priced);
    }

    /** Returns whether the lower bound has changed. */
    boolean updateLowerBound(Reservation priced) {
        if (!isCheaper(priced, lowerBound)) {
            return false;
        }
        long totalMicros = Math.min(priced.getTotalMicros(), lowerBound.getTotalMicros());
        lowerBound = Reservation.newBuilder()
                .setTotalMicros(totalMicros)
                .setReplacedCreditMicros(totalMicros - Math.min(getCostMicros(priced), getCostMicros(lowerBound)))
                .build();
        return true;
    }

    /** Returns the larger of the savings in total and in cost, if {@code priced} replaces {@link #getBest}. */
    long computeMaxSavingMicros(Reservation priced) {
        return Math.max(
                best.getTotalMicros() - priced.getTotalMicros(),
                LongMath.saturatedSubtract(getCostMicros(best), getCostMicros(priced)));
    }

    private static long getCostMicros(Reservation priced) {
        return priced.getTotalMicros() - priced.getReplacedCreditMicros();
    }
}
