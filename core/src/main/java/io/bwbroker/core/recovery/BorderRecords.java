package io.bwbroker.core.recovery;

import com.google.errorprone.annotations.Immutable;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.signalling.OfferSigner;
import io.bwbroker.core.signalling.ReceiptSealer;
import io.bwbroker.core.signalling.SignalValidator;
import io.bwbroker.core.signalling.Takeovers;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.BorderRecord;
import io.bwbroker.proto.CommitReceipt;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.ReleaseReceipt;
import io.bwbroker.proto.StateHeader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Shows an attempt record to a neighbour, and verifies what a neighbour shows. */
@Immutable
record BorderRecords(String domainId, OfferSigner signer, ReceiptSealer sealer) {
    BorderRecords(String domainId, StateHeader header) {
        this(domainId, new OfferSigner(header), new ReceiptSealer(header));
    }

    /** The result holds, in the clear, only what the signals of the attempt have carried across that border. */
    BorderRecord createRecord(AttemptRecord attemptRecord, String neighbourId) {
        Hold hold = attemptRecord.getHold();
        BorderRecord.Builder record = BorderRecord.newBuilder()
                .setAttempt(hold.getAttempt())
                .addAllCommitReceipts(ReceiptSealer.limitSize(attemptRecord.getCommitReceiptsList()))
                .addAllReleaseReceipts(ReceiptSealer.limitSize(attemptRecord.getReleaseReceiptsList()));
        if (hold.getUpstreamDomain().equals(neighbourId)) {
            record.addOffers(
                    signer.signOffer(hold.getAttempt(), hold.getOffer(), attemptRecord.getDownstreamOffersList()));
            if (ReleaseStatuses.isCredited(attemptRecord)) {
                record.addAllReleaseTimesS(Billing.listReleaseTimesS(attemptRecord))
                        .setTakeoverS(Takeovers.getAttestedTimeS(attemptRecord))
                        .addAllExtraCreditsMicros(attemptRecord.getExtraCreditsMicrosList())
                        .addAllDisruptions(attemptRecord.getDisruptionsList());
                if (attemptRecord.hasPresumerIndex()) {
                    record.setPresumerIndex(attemptRecord.getPresumerIndex());
                }
            }
        } else if (!hold.getContext().getReplacedAttempt().isEmpty()) {
            record.setContext(hold.getContext());
        }
        return record.addAllOffers(attemptRecord.getDownstreamOffersList()).build();
    }

    /**
     * Returns null unless this domain has signed the attempt. From upstream, which pays, the MAC of the vote suffices, as in
     * {@code COMMIT}. Downstream is paid, so it must return the receipt of this domain's own commit.
     */
    @Nullable
    VerifiedRecord verifyRecord(BorderRecord record, String neighbourId) {
        LocalAttempt local = LocalAttempt.parse(record.getAttempt(), domainId);
        if (local == null) {
            return null;
        }
        List<Offer> offers = record.getOffersList();
        List<ByteString> receipts = ReceiptSealer.limitSize(record.getCommitReceiptsList());
        int downstreamCount = local.attempt().getDomainsCount() - local.index() - 1;
        if (neighbourId.equals(local.getUpstreamDomain()) && offers.size() == downstreamCount + 1) {
            return verifyVote(local.withContext(record.getContext()), record, receipts);
        }
        // Any neighbour may return the deposit of an attempt within this domain.
        if ((neighbourId.equals(local.getDownstreamDomain()) || local.getDomainCount() == 1)
                && offers.size() == downstreamCount) {
            // This domain's receipt is normally at its index in the path.
            for (int count = 0; count < receipts.size(); count++) {
                int i = Math.floorMod(local.index() - count, receipts.size());
                CommitReceipt receipt = sealer.openCommit(local.key(), offers, receipts.get(i));
                if (receipt != null) {
                    return addRelease(
                            local.withContext(receipt.getUnverifiedContext()),
                            receipt,
                            offers,
                            receipts.subList(0, i + 1),
                            record,
                            true);
                }
            }
        }
        return null;
    }

    /**
     * Returns {@code record} with this domain's commit receipt, if it is the release of a commit that {@code log} has. Format version 1 has
     * neither sealed nor kept receipts, and the stored commit proves as much. The release still needs its own receipt.
     */
    BorderRecord addMissingReceipt(BorderRecord record, LeaderLog log) {
        LocalAttempt local =
                record.getReleaseReceiptsCount() == 0 ? null : LocalAttempt.parse(record.getAttempt(), domainId);
        AttemptRecord stored = local == null ? null : log.findAttemptRecord(local.key());
        if (local == null
                || stored == null
                || !stored.hasHold()
                || record.getOffersCount() != stored.getDownstreamOffersCount()
                || verifyRecord(record, local.getDownstreamDomain()) != null) {
            return record;
        }
        CommitReceipt receipt =
                CommitReceipt.newBuilder().setOffer(stored.getHold().getOffer()).build();
        return record.toBuilder()
                .addCommitReceipts(sealCommit(local, receipt, stored.getDownstreamOffersList()))
                .build();
    }

    /** Returns the commit and the release in {@code deposited}, which this domain has sealed. {@code receipt} describes the commit. */
    VerifiedRecord convertDepositedRelease(AttemptRecord deposited, CommitReceipt receipt) {
        LocalAttempt local = LocalAttempt.parseStored(deposited.getHold().getAttempt(), domainId);
        ReleaseReceipt ownRelease = addRelease(
                        local,
                        receipt,
                        deposited.getDownstreamOffersList(),
                        deposited.getCommitReceiptsList(),
                        BorderRecord.newBuilder()
                                .addAllReleaseReceipts(deposited.getReleaseReceiptsList())
                                .build(),
                        /* fromDownstream= */ false)
                .ownRelease();
        return new VerifiedRecord(
                local,
                receipt,
                deposited.getDownstreamOffersList(),
                deposited.getCommitReceiptsList(),
                ReleaseStatuses.awaitsCredit(deposited)
                        ? List.of(deposited.getReleasedAtS())
                        : Billing.listReleaseTimesS(deposited),
                deposited.getExtraCreditsMicrosList(),
                deposited.getReleaseReceiptsList(),
                ownRelease.toBuilder()
                        .setCreditDeferred(ReleaseStatuses.awaitsCredit(deposited))
                        .build(),
                deposited);
    }

    ByteString sealCommit(LocalAttempt local, CommitReceipt receipt, List<Offer> downstreamOffers) {
        return sealer.sealCommit(local.key(), downstreamOffers, receipt);
    }

    private @Nullable VerifiedRecord verifyVote(LocalAttempt local, BorderRecord record, List<ByteString> receipts) {
        Offer offer = record.getOffers(0).toBuilder().clearMac().clearPartsMac().build();
        List<Offer> downstreamOffers = record.getOffersList().subList(1, record.getOffersCount());
        Offer signed = signer.signOffer(local.key(), offer, downstreamOffers);
        if (signed.getMac() != record.getOffers(0).getMac()
                || signed.getPartsMac() != record.getOffers(0).getPartsMac()) {
            return null;
        }
        CommitReceipt.Builder content = CommitReceipt.newBuilder().setOffer(offer);
        if (record.hasContext()) {
            content.setUnverifiedContext(
                    record.getContext().toBuilder().clearSiblings().clearOriginReceipt());
        }
        CommitReceipt receipt = content.build();
        List<ByteString> commitReceipts = new ArrayList<>(receipts);
        if (!local.isLast()) {
            commitReceipts.add(sealCommit(local, receipt, downstreamOffers));
        }
        return addRelease(local, receipt, downstreamOffers, commitReceipts, record, false);
    }

    /** A release frees capacity and refunds money, so it needs this domain's own receipt from either side. */
    private VerifiedRecord addRelease(
            LocalAttempt local,
            CommitReceipt receipt,
            List<Offer> downstreamOffers,
            List<ByteString> commitReceipts,
            BorderRecord record,
            boolean fromDownstream) {
        List<ByteString> releaseReceipts = ReceiptSealer.limitSize(record.getReleaseReceiptsList());
        List<Long> timesS = new ArrayList<>();
        List<Long> extraCreditsMicros = List.of();
        ReleaseReceipt ownRelease = ReleaseReceipt.getDefaultInstance();
        ReleaseReceipt latest = ReleaseReceipt.getDefaultInstance();
        for (ByteString sealed : releaseReceipts) {
            ReleaseReceipt release = sealer.openRelease(local.key(), sealed);
            if (release.getCreditDeferred() && !timesS.isEmpty()) {
                continue;
            }
            // Only the receipt that freed the allocation states the cause.
            if (release.getReleaseTimesSCount() == 1) {
                ownRelease = release;
            }
            if (release.getReleaseTimesSCount() >= timesS.size()) {
                timesS = new ArrayList<>(release.getReleaseTimesSList());
                extraCreditsMicros = release.getExtraCreditsMicrosList();
                latest = release;
            }
        }
        ownRelease = ownRelease.toBuilder()
                .clearClaimedDisruptions()
                .addAllClaimedDisruptions(latest.getClaimedDisruptionsList())
                .setClaimedTakeoverS(latest.getClaimedTakeoverS())
                .setReleasePresumed(latest.getReleasePresumed())
                .build();
        if (latest.hasPresumerIndex()) {
            ownRelease = ownRelease.toBuilder()
                    .setPresumerIndex(latest.getPresumerIndex())
                    .build();
        }
        // The downstream domains state their own times and disruptions, as in RELEASED.
        if (fromDownstream
                && timesS.size() == 1
                && record.getReleaseTimesSCount() == downstreamOffers.size()
                && record.getReleaseTimesSList().stream().allMatch(SignalValidator::isValidTime)
                && record.getDisruptionsList().stream().allMatch(SignalValidator::isValidDisruption)
                && SignalValidator.areValidCredits(record.getExtraCreditsMicrosList(), downstreamOffers.size())) {
            timesS.addAll(record.getReleaseTimesSList());
            if (record.hasPresumerIndex()) {
                ownRelease = ownRelease.toBuilder()
                        .setPresumerIndex(
                                Math.clamp(record.getPresumerIndex(), local.index(), local.getDomainCount() - 1))
                        .build();
            }
            AttemptRecord released = Billing.mergeAnswer(
                    AttemptRecord.newBuilder()
                            .setHold(Hold.newBuilder()
                                    .setAllocation(local.createAllocation())
                                    .setOffer(receipt.getOffer()))
                            .setReleasedAtS(timesS.getFirst())
                            .setReplacementAttempt(ownRelease.getReplacementAttempt())
                            .setAcceptsWithdrawals(ownRelease.getAcceptsWithdrawals())
                            .addAllExtraCreditsMicros(extraCreditsMicros)
                            .addAllDisruptions(ownRelease.getDisruptionsList())
                            .build(),
                    Disruptions.filterReported(
                            record.getDisruptionsList(), local.attempt(), local.isOrigin() ? timesS.getFirst() : 0),
                    local.attempt(),
                    local.index());
            extraCreditsMicros = Billing.addDownstreamCredits(
                            Takeovers.applyAttestation(released, domainId, record.getTakeoverS()),
                            record.getExtraCreditsMicrosList())
                    .getExtraCreditsMicrosList();
            if (local.isOrigin()) {
                ownRelease = ownRelease.toBuilder()
                        .clearDisruptions()
                        .addAllDisruptions(released.getDisruptionsList())
                        .build();
            } else {
                ownRelease = ownRelease.toBuilder()
                        .addAllClaimedDisruptions(released.getDisruptionsList())
                        .build();
            }
        }
        return new VerifiedRecord(
                local,
                receipt,
                downstreamOffers,
                commitReceipts,
                timesS,
                extraCreditsMicros,
                releaseReceipts,
                ownRelease,
                /* depositedRelease= */ null);
    }
}
