package io.bwbroker.core.recovery;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.signalling.Keyring;
import io.bwbroker.core.signalling.Keyring.Keys;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.signalling.ReceiptSealer;
import io.bwbroker.core.signalling.SignalValidator;
import io.bwbroker.core.signalling.Takeovers;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.BorderRecord;
import io.bwbroker.proto.CommitReceipt;
import io.bwbroker.proto.DeferredRecord;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.ReleaseReceipt;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Shows an attempt record to a neighbour, and verifies what a neighbour shows. Only {@link #createRecord} and {@link #convertDeferredRecord} are thread-safe.
 */
record BorderRecords(String domainId, Keyring keyring, LeaderLog log, Participant participant) {
    /** The part of a neighbour's record that proves the commit. */
    private record Commit(
            LocalAttempt local,
            CommitReceipt receipt,
            List<Offer> downstreamOffers,
            List<ByteString> commitReceipts,
            boolean fromDownstream) {}

    /** The result holds, in the clear, only what the signals of the attempt have carried across that border. */
    BorderRecord createRecord(AttemptRecord attemptRecord, String neighbourId) {
        Hold hold = attemptRecord.getHold();
        BorderRecord.Builder record = BorderRecord.newBuilder()
                .setAttempt(hold.getAttempt())
                .addAllCommitReceipts(ReceiptSealer.limitSize(attemptRecord.getCommitReceiptsList()))
                .addAllReleaseReceipts(ReceiptSealer.limitSize(attemptRecord.getReleaseReceiptsList()));
        if (hold.getUpstreamDomain().equals(neighbourId)) {
            record.addOffers(keyring.getKeys(hold)
                    .signer()
                    .signOffer(hold.getAttempt(), hold.getOffer(), attemptRecord.getDownstreamOffersList()));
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
        Commit commit = verifyCommit(local, record, neighbourId, keyring.listAcceptedKeys());
        Hold known = commit == null && keyring.listKeys().size() > 1 ? findHold(local) : null;
        if (known != null) {
            commit = verifyCommit(local, record, neighbourId, keyring.listAcceptedKeys(known));
        }
        return commit == null ? null : addAcceptedRelease(commit, record);
    }

    /** {@link #verifyRecord} has accepted the record of {@code row}, maybe because of a hold that has ended since. */
    VerifiedRecord verifyDeferredRecord(DeferredRecord row) {
        return addAcceptedRelease(verifyDeferredCommit(row), row.getRecord());
    }

    /** As {@link VerifiedRecord#toAttemptRecord}, which needs no release receipt opened. */
    AttemptRecord convertDeferredRecord(DeferredRecord row) {
        return addRelease(verifyDeferredCommit(row), row.getRecord(), _ -> List.of())
                .toAttemptRecord();
    }

    private Commit verifyDeferredCommit(DeferredRecord row) {
        LocalAttempt local = LocalAttempt.parseStored(row.getRecord().getAttempt(), domainId);
        return Objects.requireNonNull(
                verifyCommit(local, row.getRecord(), row.getNeighbour(), keyring.listKeys()),
                "a deferred record is not authentic");
    }

    private @Nullable Hold findHold(LocalAttempt local) {
        AttemptRecord stored = log.findAttemptRecord(local.key());
        return stored != null && stored.hasHold() ? stored.getHold() : participant.findHold(local);
    }

    private @Nullable Commit verifyCommit(
            LocalAttempt local, BorderRecord record, String neighbourId, List<Keys> candidates) {
        for (Keys keys : candidates) {
            Commit commit = verifyCommit(local, record, neighbourId, keys);
            if (commit != null) {
                return commit;
            }
        }
        return null;
    }

    private @Nullable Commit verifyCommit(LocalAttempt local, BorderRecord record, String neighbourId, Keys keys) {
        List<Offer> offers = record.getOffersList();
        List<ByteString> receipts = ReceiptSealer.limitSize(record.getCommitReceiptsList());
        int downstreamCount = local.attempt().getDomainsCount() - local.index() - 1;
        if (neighbourId.equals(local.getUpstreamDomain()) && offers.size() == downstreamCount + 1) {
            return verifyVote(local.withContext(record.getContext()), record, receipts, keys);
        }
        // Any neighbour may return the deposit of an attempt within this domain.
        if ((neighbourId.equals(local.getDownstreamDomain()) || local.getDomainCount() == 1)
                && offers.size() == downstreamCount) {
            // This domain's receipt is normally at its index in the path.
            for (int count = 0; count < receipts.size(); count++) {
                int i = Math.floorMod(local.index() - count, receipts.size());
                CommitReceipt receipt =
                        keys.addHoldSecretId(keys.sealer().openCommit(local.key(), offers, receipts.get(i)));
                if (receipt != null) {
                    return new Commit(
                            local.withContext(receipt.getUnverifiedContext()),
                            receipt,
                            offers,
                            receipts.subList(0, i + 1),
                            /* fromDownstream= */ true);
                }
            }
        }
        return null;
    }

    /**
     * Returns {@code record} with this domain's commit receipt, if it is the release of a commit that this domain has. Format version 1 has
     * neither sealed nor kept receipts, and the stored commit proves as much. The release still needs its own receipt.
     */
    BorderRecord addMissingReceipt(BorderRecord record) {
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
                        new Commit(
                                local,
                                receipt,
                                deposited.getDownstreamOffersList(),
                                deposited.getCommitReceiptsList(),
                                /* fromDownstream= */ false),
                        BorderRecord.newBuilder()
                                .addAllReleaseReceipts(deposited.getReleaseReceiptsList())
                                .build(),
                        _ -> keyring.listKeys())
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
        return keyring.sealCommit(local.key(), downstreamOffers, receipt.toBuilder());
    }

    private @Nullable Commit verifyVote(LocalAttempt local, BorderRecord record, List<ByteString> receipts, Keys keys) {
        Offer offer = record.getOffers(0).toBuilder().clearMac().clearPartsMac().build();
        List<Offer> downstreamOffers = record.getOffersList().subList(1, record.getOffersCount());
        Offer signed = keys.signer().signOffer(local.key(), offer, downstreamOffers);
        if (signed.getMac() != record.getOffers(0).getMac()
                || signed.getPartsMac() != record.getOffers(0).getPartsMac()) {
            return null;
        }
        CommitReceipt.Builder content =
                CommitReceipt.newBuilder().setOffer(offer).setHoldSecretId(keys.id());
        if (record.hasContext()) {
            content.setUnverifiedContext(
                    record.getContext().toBuilder().clearSiblings().clearOriginReceipt());
        }
        CommitReceipt receipt = content.build();
        List<ByteString> commitReceipts = new ArrayList<>(receipts);
        if (!local.isLast()) {
            commitReceipts.add(sealCommit(local, receipt, downstreamOffers));
        }
        return new Commit(local, receipt, downstreamOffers, commitReceipts, /* fromDownstream= */ false);
    }

    /** A retired secret proves no release, so it opens only the receipts that this domain has stored. */
    private VerifiedRecord addAcceptedRelease(Commit commit, BorderRecord record) {
        List<Keys> accepted = keyring.listAcceptedKeys();
        AttemptRecord stored = record.getReleaseReceiptsCount() > 0
                        && accepted.size() < keyring.listKeys().size()
                ? log.findAttemptRecord(commit.local.key())
                : null;
        return addRelease(
                commit,
                record,
                receipt -> stored != null && stored.getReleaseReceiptsList().contains(receipt)
                        ? keyring.listAcceptedKeys(stored.getHold())
                        : accepted);
    }

    private static ReleaseReceipt openRelease(LocalAttempt local, ByteString sealed, List<Keys> candidates) {
        for (Keys keys : candidates) {
            ReleaseReceipt release = keys.sealer().openRelease(local.key(), sealed);
            if (!release.equals(ReleaseReceipt.getDefaultInstance())) {
                return release;
            }
        }
        return ReleaseReceipt.getDefaultInstance();
    }

    /** A release frees capacity and refunds money, so it needs this domain's own receipt from either side. */
    private VerifiedRecord addRelease(
            Commit commit, BorderRecord record, Function<ByteString, List<Keys>> keysByReceipt) {
        LocalAttempt local = commit.local;
        CommitReceipt receipt = commit.receipt;
        List<Offer> downstreamOffers = commit.downstreamOffers;
        List<ByteString> releaseReceipts = ReceiptSealer.limitSize(record.getReleaseReceiptsList());
        List<Long> timesS = new ArrayList<>();
        List<Long> extraCreditsMicros = List.of();
        ReleaseReceipt ownRelease = ReleaseReceipt.getDefaultInstance();
        ReleaseReceipt latest = ReleaseReceipt.getDefaultInstance();
        for (ByteString sealed : releaseReceipts) {
            ReleaseReceipt release = openRelease(local, sealed, keysByReceipt.apply(sealed));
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
        if (commit.fromDownstream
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
                commit.commitReceipts,
                timesS,
                extraCreditsMicros,
                releaseReceipts,
                ownRelease,
                /* depositedRelease= */ null);
    }
}
