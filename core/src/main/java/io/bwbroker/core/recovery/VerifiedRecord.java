package io.bwbroker.core.recovery;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.proto.AttemptContext;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.CommitReceipt;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.ReleaseReceipt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A neighbour's record of an attempt, reduced to what this domain's own key attests.
 *
 * @param commitReceipts those of the upstream domains and, unless this domain is the last, its own
 * @param releaseTimesS from this domain on; empty without a release, and only its own while the credit is pending
 * @param depositedRelease the complete attempt record, if a deposit has returned the release
 */
record VerifiedRecord(
        LocalAttempt local,
        CommitReceipt receipt,
        List<Offer> downstreamOffers,
        List<ByteString> commitReceipts,
        List<Long> releaseTimesS,
        List<Long> extraCreditsMicros,
        List<ByteString> releaseReceipts,
        ReleaseReceipt ownRelease,
        @Nullable AttemptRecord depositedRelease) {
    /** Returns the neighbour at the other end of the ingress or egress {@code linkId} of {@code local}, or the empty string for a site. */
    static String getOtherEnd(LocalAttempt local, String linkId) {
        return linkId.equals(local.getIngress()) ? local.getUpstreamDomain() : local.getDownstreamDomain();
    }

    boolean isReleased() {
        return !releaseTimesS.isEmpty();
    }

    /** Returns when the release or else the attempt began. This domain's clock has bounded both. */
    long getTimeMs() {
        return isReleased()
                ? releaseTimesS.getFirst() * 1000 + 999
                : local.attempt().getArrivalMs();
    }

    /** An abandoned attempt replaces nothing, so it has no context. */
    AttemptContext getAttemptContext() {
        return ownRelease.getAbandoned()
                ? AttemptContext.getDefaultInstance()
                : receipt.hasContext() ? receipt.getContext() : local.context();
    }

    /** Returns this unreleased record of the origin as {@code writeOff} ends it at {@code timeS}, with 410 and a full credit. */
    VerifiedRecord withWriteOff(Disruption writeOff, long timeS) {
        return new VerifiedRecord(
                local,
                receipt,
                downstreamOffers,
                commitReceipts,
                List.of(timeS),
                List.of(receipt.getOffer().getPriceMicros()),
                releaseReceipts,
                ReleaseReceipt.newBuilder()
                        .addDisruptions(Disruptions.markUnconfirmed(
                                writeOff, local.attempt().getStartS()))
                        .setAbandoned(true)
                        .setRefundsTotal(true)
                        .build(),
                /* depositedRelease= */ null);
    }

    /** Returns the fields that a {@code BorderRecord} needs, as those of a domain that has written no credit. */
    AttemptRecord toAttemptRecord() {
        return AttemptRecord.newBuilder()
                .setHold(Hold.newBuilder()
                        .setAttempt(local.key())
                        .setOffer(receipt.getOffer())
                        .setSecretId(receipt.getHoldSecretId())
                        .setUpstreamDomain(local.getUpstreamDomain())
                        .setDownstreamDomain(local.getDownstreamDomain())
                        .setContext(getAttemptContext()))
                .addAllDownstreamOffers(downstreamOffers)
                .addAllCommitReceipts(commitReceipts)
                .addAllReleaseReceipts(releaseReceipts)
                .build();
    }

    boolean isCredited() {
        return releaseTimesS.size() > downstreamOffers.size() && !ownRelease.getCreditDeferred();
    }
}
