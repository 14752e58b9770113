package io.bwbroker.simulation.check;

import static com.google.common.base.Verify.verify;

import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Reservation.Phase;

/** How a reservation may change. */
public final class Outcomes {
    private Outcomes() {}

    public static boolean isPending(Reservation reservation) {
        return reservation.getPhase() == Phase.UNDECIDED || reservation.getPhase() == Phase.COMMITTING;
    }

    public static boolean isConfirmed(Reservation reservation) {
        return !isPending(reservation) && reservation.getPhase() != Phase.REFUSED;
    }

    /** Requires that the phase only advances, and that nothing which was decided changes. A write-off may abandon a commit. */
    static void checkSuccessor(Reservation earlier, Reservation later) {
        boolean valid = earlier.getRequest().equals(later.getRequest())
                && (earlier.getPhase() == Phase.UNDECIDED
                        || (later.getPhaseValue() >= earlier.getPhaseValue()
                                && (later.getPhase() == Phase.REFUSED) == (earlier.getPhase() == Phase.REFUSED)
                                && (earlier.getNeverConfirmed() == later.getNeverConfirmed()
                                        || (earlier.getPhase() == Phase.COMMITTING
                                                && later.getPhase() == Phase.RELEASING))
                                && extractOutcome(earlier).equals(extractOutcome(later))));
        // FeedChecker checks the end of some replacements only on their arrival.
        valid &= !later.getRequest().hasReplaces() || later.getEndS() == earlier.getEndS();
        verify(valid, "the reservation\n%s\nhas become\n%s", earlier, later);
    }

    /** Clears what a release, an extension, a backup, a revision or a disruption changes. */
    private static Reservation extractOutcome(Reservation reservation) {
        Reservation.Builder outcome = reservation.toBuilder()
                .clearPhase()
                .clearNeverConfirmed()
                .clearLeftBehind()
                .clearReplacementReported()
                .clearReleasedAtS()
                .clearReplacedBy()
                .clearGroupRelease()
                .clearExtensions()
                .clearDisruptions()
                .clearLockedFeedIds()
                .clearReleasePending()
                .clearEffectiveRequest()
                .clearBackups();
        outcome.getHopsBuilderList()
                .forEach(hop -> hop.clearCreditMicros().clearCreditPresumed().clearReleasedAtS());
        return outcome.build();
    }
}
