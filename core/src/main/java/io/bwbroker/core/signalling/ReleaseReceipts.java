package io.bwbroker.core.signalling;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.feed.ReducedIntents;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.ReleaseReceipt;
import io.bwbroker.proto.Reservation;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Seals the receipts from which this domain recovers a release. */
record ReleaseReceipts(LeaderLog log, Keyring keyring) {
    /** Returns {@code released} with the receipt of the {@code record} that frees its allocation, if that needs one. */
    AttemptRecord addFreeingReceipt(
            LocalAttempt local, AttemptRecord released, @Nullable Hold replacement, LogRecord.Builder record) {
        boolean pending = ReleaseStatuses.awaitsCredit(released);
        // The last domain's receipt proves its credit, unless it says otherwise.
        if (pending && local.isLast() && !(ReleaseStatuses.isDeferred(released) && replacement == null)) {
            return released;
        }
        ReleaseReceipt receipt = (local.isOrigin()
                        ? describeOriginCause(local, released, replacement, record)
                        : describeCause(local, released))
                .setReplaced(replacement != null)
                .setClaimedTakeoverS(released.getClaimedTakeoverS())
                .setRefundsTotal(released.getRefundsTotal())
                .setAcceptsWithdrawals(released.getAcceptsWithdrawals())
                .addAllClaimedDisruptions(pending ? List.of() : listClaimedDisruptions(local, released))
                .addReleaseTimesS(released.getReleasedAtS())
                .setCreditDeferred(pending && local.isLast())
                .setReplacementAttempt(
                        Takeovers.awaitsAttestation(released) ? released.getReplacementAttempt() : ByteString.EMPTY)
                .addAllExtraCreditsMicros(released.getExtraCreditsMicrosList())
                .build();
        return released.toBuilder()
                .addReleaseReceipts(keyring.getSealer().sealRelease(local.key(), receipt))
                .build();
    }

    /** Returns the receipt of a credit that follows the freeing of the allocation. */
    ByteString sealCredit(LocalAttempt local, AttemptRecord credited) {
        ReleaseReceipt.Builder receipt = local.isLast() ? describeCause(local, credited) : ReleaseReceipt.newBuilder();
        receipt.setReplaced(local.isLast() && credited.getReplacementVerified());
        if (credited.hasPresumerIndex()) {
            receipt.setPresumerIndex(credited.getPresumerIndex());
        }
        receipt.addAllClaimedDisruptions(listClaimedDisruptions(local, credited))
                .setClaimedTakeoverS(credited.getClaimedTakeoverS())
                .setReleasePresumed(ReleaseStatuses.isPresumed(credited))
                .addAllReleaseTimesS(Billing.listReleaseTimesS(credited))
                .addAllExtraCreditsMicros(credited.getExtraCreditsMicrosList());
        return keyring.getSealer().sealRelease(local.key(), receipt.build());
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
            LocalAttempt local, AttemptRecord released, @Nullable Hold replacement, LogRecord.Builder record) {
        ReleaseReceipt.Builder receipt = ReleaseReceipt.newBuilder()
                .addAllDisruptions(released.getDisruptionsList())
                .setAbandoned(record.getReservation().getNeverConfirmed())
                .setReplacedBy(
                        replacement == null
                                ? ""
                                : LocalAttempt.parseStored(replacement.getAttempt(), local.getDomain())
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
}
