package io.bwbroker.core.signalling;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.CommitReceipt;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.GroupReceipt;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.Reservation;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Creates the receipts from which this domain can rebuild a commit. */
record CommitReceipts(LeaderLog log, Keyring keyring, BrokerEnvironment environment) {
    /** Per receipt, because the receipts of a path must fit in {@link ReceiptSealer#MAX_LIST_BYTES}. */
    private static final long MAX_RELEASED_ID_COUNT = 16;

    /** {@code reservation} is null unless this domain is the origin. With null it reads no state, so any thread may call it. */
    ByteString createReceipt(
            LocalAttempt local, LoggedHold hold, List<Offer> downstreamOffers, @Nullable Reservation reservation) {
        return keyring.sealCommit(local.key(), downstreamOffers, createContent(local, hold, reservation));
    }

    /**
     * Returns {@code local} as this domain forwards it. The origin leaves the receipt of a group's member with the next domain, so that
     * it can still commit the member if it loses its state after the {@code COMMIT} of a sibling. Before that, {@code origin_receipt} holds
     * a partial {@code GroupReceipt}.
     */
    LocalAttempt updateOriginReceipt(LocalAttempt local, LoggedHold hold) {
        if (!local.context().hasOriginReceipt() || local.isLast()) {
            return local;
        }
        AttemptContext.Builder context = local.context().toBuilder().clearOriginReceipt();
        if (local.isOrigin()) {
            Attempt attempt = local.attempt();
            Reservation reservation = Objects.requireNonNull(
                    log.findReservation(StoreKeys.createReservationKey(attempt.getCustomer(), attempt.getRequestId())));
            CommitReceipt.Builder content = createContent(local, hold, reservation);
            try {
                content.getGroupBuilder().mergeFrom(local.context().getOriginReceipt());
            } catch (InvalidProtocolBufferException e) {
                throw new IllegalStateException("the draft of a group's receipt is malformed", e);
            }
            ByteString receipt = keyring.sealHold(local.key(), content);
            if (receipt.size() <= ReceiptSealer.MAX_HOLD_RECEIPT_BYTES) {
                context.setOriginReceipt(receipt);
            } else {
                environment.logEvent(
                        "receipts_omitted",
                        local.getReservationId(),
                        "origin_receipt has size=" + receipt.size()
                                + "; after a restore, only a retry of the group can commit this member");
            }
        }
        AttemptContext forwarded = context.build();
        return local.withContext(forwarded.getSerializedSize() == 0 ? AttemptContext.getDefaultInstance() : forwarded);
    }

    private CommitReceipt.Builder createContent(
            LocalAttempt local, LoggedHold hold, @Nullable Reservation reservation) {
        CommitReceipt.Builder receipt = CommitReceipt.newBuilder()
                .setOffer(hold.getOffer().getFirst())
                .setHoldSecretId(keyring.getKeys(hold).id());
        if (hold.getExtension().hasReplacement()) {
            receipt.setContext(hold.getExtension().getContext().toBuilder()
                            .clearReplacementProofs()
                            .clearSiblings()
                            .clearOriginReceipt())
                    .setReplacedCreditMicros(
                            hold.getExtension().getReplacement().getCreditMicros());
        }
        if (reservation != null) {
            receipt.setReservation(ReservationReceipts.reduce(reservation));
            if (!reservation.getGroupId().isEmpty()) {
                receipt.setGroup(createGroupReceipt(local, reservation));
            }
        }
        return receipt;
    }

    private GroupReceipt createGroupReceipt(LocalAttempt local, Reservation member) {
        Group group = Objects.requireNonNull(
                log.findGroup(StoreKeys.createGroupKey(member.getCustomer(), member.getGroupId())));
        GroupReceipt.Builder receipt = GroupReceipt.newBuilder()
                .setMemberIndex(group.getRequestIdsList().indexOf(member.getRequestId()))
                .setMemberCount(group.getRequestIdsCount())
                .setDigest(group.getDigest());
        group.getReleasedRequestIdsList().stream()
                .skip(Math.max(0, receipt.getMemberIndex()) * MAX_RELEASED_ID_COUNT)
                .limit(MAX_RELEASED_ID_COUNT)
                .forEach(receipt::addReleasedRequestIds);
        for (int i = 0; i < group.getDecidedSequencesCount(); i++) {
            receipt.addSequenceOffsets(
                    group.getDecidedSequences(i) - local.attempt().getSequence());
        }
        return receipt.build();
    }
}
