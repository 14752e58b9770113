package io.bwbroker.core.model.feed;

import io.bwbroker.proto.Feed;
import io.bwbroker.proto.Reservation;

/**
 * Restores a row from its latest deposit. Every field returns as deposited, except the progress that the recovery itself repeats. So a
 * new field needs no code here, which {@code DepositSchemaTest} checks against the schemas.
 */
public final class DepositedRows {
    private DepositedRows() {}

    /** Returns {@code deposited} with the fields of {@code rebuilt} that follow from the reservations and outages recovered so far. */
    public static Feed.Builder restoreFeed(Feed deposited, Feed rebuilt) {
        Feed.Builder row = deposited.toBuilder()
                .clearRequestIds()
                .addAllRequestIds(rebuilt.getRequestIdsList())
                .setSettledMicros(rebuilt.getSettledMicros())
                .setReleased(rebuilt.getReleased())
                .clearPendingReleases()
                .addAllPendingReleases(rebuilt.getPendingReleasesList())
                .setLacksFirst(rebuilt.getLacksFirst())
                .setSubstituteRequestId(rebuilt.getSubstituteRequestId())
                .setRecoveredIntentMs(rebuilt.getRecoveredIntentMs())
                .setReducedIntentMs(rebuilt.getReducedIntentMs())
                .clearRecoveredCommonBackup()
                .setReportedHealth(rebuilt.getReportedHealth())
                .setReportedUnprotected(rebuilt.getReportedUnprotected())
                .clearReportedOutage()
                .clearRefusedReroutes()
                .putAllRefusedReroutes(rebuilt.getRefusedReroutesMap())
                .clearWatch();
        if (rebuilt.hasRecoveredCommonBackup()) {
            row.setRecoveredCommonBackup(rebuilt.getRecoveredCommonBackup());
        }
        if (rebuilt.hasReportedOutage()) {
            row.setReportedOutage(rebuilt.getReportedOutage());
        }
        return rebuilt.hasWatch() ? row.setWatch(rebuilt.getWatch()) : row;
    }

    /** Returns {@code deposited} in the phase of {@code rebuilt}, with its credits and outages. Those must match the ledger. */
    public static Reservation restoreReservation(Reservation deposited, Reservation rebuilt) {
        Reservation.Builder row = deposited.toBuilder()
                .setPhase(rebuilt.getPhase())
                .clearLockedFeedIds()
                .addAllLockedFeedIds(rebuilt.getLockedFeedIdsList())
                .clearHops()
                .addAllHops(rebuilt.getHopsList())
                .clearDisruptions()
                .addAllDisruptions(rebuilt.getDisruptionsList())
                .setReleasedAtS(rebuilt.getReleasedAtS())
                .setReplacedBy(rebuilt.getReplacedBy())
                .setReplacementReported(rebuilt.getReplacementReported())
                .setNeverConfirmed(rebuilt.getNeverConfirmed())
                .setTiersPresumed(rebuilt.getTiersPresumed() || deposited.getTiersPresumed())
                .clearGroupRelease();
        if (Reservations.isUnreleased(deposited)) {
            copyFinalLists(rebuilt, row);
        }
        return (rebuilt.hasGroupRelease() ? row.setGroupRelease(rebuilt.getGroupRelease()) : row).build();
    }

    /** These lists depend on what the feed had at the time, and a recovery returns its reservations in another order. */
    public static void copyLists(Reservation deposited, Reservation.Builder rebuilt) {
        rebuilt.clearLeftBehind().addAllLeftBehind(deposited.getLeftBehindList());
        if (!Reservations.isUnreleased(deposited)) {
            copyFinalLists(deposited, rebuilt);
        }
    }

    private static void copyFinalLists(Reservation source, Reservation.Builder target) {
        target.clearExtensions()
                .addAllExtensions(source.getExtensionsList())
                .clearBackups()
                .addAllBackups(source.getBackupsList());
    }
}
