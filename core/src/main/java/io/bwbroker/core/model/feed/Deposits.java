package io.bwbroker.core.model.feed;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.DepositedRow;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.Reservation;
import java.util.Objects;

/** What a domain deposits with its neighbours. See docs/carrier/recovery.md. */
public final class Deposits {
    public static final int MAX_CHUNK_BYTES = 32 << 10;

    /** An epoch is a time in ms, and no domain writes this many chunks per ms. So the IDs of a lost state are never used again. */
    private static final long IDS_PER_EPOCH = 1 << 16;

    private Deposits() {}

    public static long getMinId(long epoch) {
        return epoch * IDS_PER_EPOCH;
    }

    /** Returns a time in ms from the start of the leadership that has written the chunk {@code id}, and before the next one. */
    public static long getEpoch(long id) {
        return id / IDS_PER_EPOCH;
    }

    /** Returns whether an answer with {@code reservation} depends on a deposit. No receipt has the earlier refusals, or a release that a write-off has completed. */
    public static boolean isDeposited(Reservation reservation) {
        return isDepositedWithOutcome(reservation)
                || reservation.getHopsList().stream().anyMatch(Hop::getCreditPresumed)
                || reservation.getPhase() == Reservation.Phase.RELEASING
                || (hasOutcome(reservation) && reservation.getEarlierRefusalsCount() > 0)
                || (reservation.getPhase() == Reservation.Phase.RELEASED
                        && reservation.getDisruptionsList().stream().anyMatch(Disruptions::isWriteOff));
    }

    /** Returns false for a request without an outcome, and for a single reservation across a border, which its receipts determine. */
    public static boolean isDepositedWithOutcome(Reservation reservation) {
        return hasOutcome(reservation)
                && (!hasReceipt(reservation)
                        || !reservation.getFeedId().isEmpty()
                        || !reservation.getGroupId().isEmpty()
                        || reservation.hasGroupRelease()
                        || reservation.getNeverConfirmed()
                        || (reservation.getPhase() != Reservation.Phase.CONFIRMED
                                && reservation.getExtensionsCount() + reservation.getBackupsCount() > 0));
    }

    public static boolean hasOutcome(Reservation reservation) {
        return reservation.getPhase() != Reservation.Phase.UNDECIDED && !Reservations.isCommitting(reservation);
    }

    /** Returns whether {@code group} is as its call has recorded it, rather than decided or partly recovered. */
    public static boolean isSubmitted(Group group) {
        return group.getDecidedSequencesCount() == 0
                && !group.getRequestIdsList().contains("")
                && (group.getDigest().isEmpty() || group.getChangesCount() > 0);
    }

    public static boolean isLocal(Hold hold) {
        return hold.getUpstreamDomain().isEmpty() && hold.getDownstreamDomain().isEmpty();
    }

    /** Returns the latest value of the row with {@code key} that a recovery has taken from a deposit, or the empty one. */
    public static DepositedRow getRow(FeedState.RowReader reader, ByteString key) {
        return Objects.requireNonNullElse(
                reader.findRow(Table.DEPOSITED_ROW.createKey(key), DepositedRow.parser()),
                DepositedRow.getDefaultInstance());
    }

    public static boolean hasReceipt(Reservation reservation) {
        return reservation.getPhase() != Reservation.Phase.REFUSED && reservation.getPathCount() > 0;
    }
}
