package io.bwbroker.core.model.feed;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.codec.RecordCodec;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.Hop;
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
                .clearGroupRelease();
        if (Reservations.isUnreleased(deposited)) {
            copyFinalLists(rebuilt, row);
        }
        return (rebuilt.hasGroupRelease() ? row.setGroupRelease(rebuilt.getGroupRelease()) : row).build();
    }

    /** Omits from the attempt of {@code row} what the other fields repeat. DEFLATE cannot, because the tags between them differ. */
    public static Reservation packReservation(Reservation row) {
        Attempt attempt = RecordCodec.parseMessage(Attempt.parser(), row.getAttempt());
        Attempt packed = Attempt.newBuilder()
                .setTerm(attempt.getTerm())
                .setSequence(attempt.getSequence())
                .build();
        return packed.getSerializedSize() > 0 && completeAttempt(packed, row).equals(row.getAttempt())
                ? row.toBuilder().setAttempt(packed.toByteString()).build()
                : row;
    }

    /** Reverses {@link #packReservation}. Every whole attempt has a domain. */
    public static Reservation unpackReservation(Reservation row) {
        Attempt attempt = RecordCodec.parseMessage(Attempt.parser(), row.getAttempt());
        if (row.getAttempt().isEmpty() || attempt.getDomainsCount() > 0) {
            return row;
        }
        return row.toBuilder().setAttempt(completeAttempt(attempt, row)).build();
    }

    private static ByteString completeAttempt(Attempt packed, Reservation row) {
        return packed.toBuilder()
                .addAllDomains(Lists.transform(row.getHopsList(), Hop::getDomain))
                .addAllLinks(row.getPathList())
                .setCustomer(row.getCustomer())
                .setRequestId(row.getRequestId())
                .setSource(row.getSource())
                .setDestination(row.getDestination())
                .setMbps(row.getMbps())
                .setStartS(row.getStartS())
                .setEndS(row.getEndS())
                .setArrivalMs(row.getArrivalMs())
                .build()
                .toByteString();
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
