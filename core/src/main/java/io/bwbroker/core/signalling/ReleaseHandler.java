package io.bwbroker.core.signalling;

import static io.bwbroker.core.signalling.SignalSender.createSignal;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Overlap;
import io.bwbroker.proto.ReleaseReceipt;
import io.bwbroker.proto.ReleaseRecord;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Signal;
import io.bwbroker.proto.Termination;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The release of a committed attempt in one domain. {@code RELEASE} frees the allocation, at a time that this domain's own
 * clock bounds. {@code RELEASED} brings the times of the downstream domains, so both sides of a border write the same credit.
 */
record ReleaseHandler(
        DomainState state,
        LeaderLog log,
        ClockGuard clockGuard,
        BrokerEnvironment environment,
        SignalSender sender,
        ReceiptSealer sealer) {
    /** At the origin, {@code record} carries the new value of the reservation. */
    void onRelease(
            LocalAttempt local,
            long claimedTimeS,
            List<ByteString> receipts,
            List<Disruption> disruptions,
            LogRecord.Builder record) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local.key());
        if (attemptRecord == null) {
            return;
        }
        if (!attemptRecord.hasHold()) {
            answerIfWrittenOff(local);
            return;
        }
        if (attemptRecord.hasReleasedAtS()) {
            attemptRecord = storeLateReceipts(attemptRecord, receipts, disruptions);
        } else {
            Hold replacement = findCommittedReplacement(attemptRecord.getHold());
            attemptRecord = freeAllocation(
                    local,
                    attemptRecord.toBuilder().addAllDisruptions(disruptions).build(),
                    claimedTimeS,
                    receipts,
                    replacement,
                    record);
        }
        continueRelease(local, attemptRecord, disruptions);
    }

    /** Returns the latest committed hold that replaces {@code old}. The origin releases {@code old} once it has confirmed that. */
    private @Nullable Hold findCommittedReplacement(Hold old) {
        long seq = old.getDecision().getSeq();
        return state.getOverlaps().listByAllocation(seq).reversed().stream()
                .filter(overlap -> !overlap.getCommittedAttempt().isEmpty())
                .map(overlap -> Objects.requireNonNull(log.findAttemptRecord(overlap.getCommittedAttempt()))
                        .getHold())
                .filter(hold -> hold.getReplacement().getReplacedSeq() == seq)
                .findFirst()
                .orElse(null);
    }

    /** Frees what the confirmed attempt replaces, in the domains of its own path. A dead carrier keeps the old one's {@code RELEASE} from them. */
    void onSupersede(LocalAttempt local) {
        if (!freeReplacedAllocations(local.key())) {
            return;
        }
        if (local.isLast()) {
            onSuperseded(local);
        } else {
            sender.sendDownstreamOnceDurableAtOrigin(local, createSignal(Signal.Type.SUPERSEDE, local));
        }
    }

    /** Rule 3: relayed only with this domain's own durable record. */
    void onSuperseded(LocalAttempt local) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local);
        if (attemptRecord != null && attemptRecord.hasHold() && !replacesUnreleased(attemptRecord.getHold())) {
            log.runWhenAllDurable(() -> sender.sendUpstream(local, Signal.Type.SUPERSEDED));
        }
    }

    /** Called as {@code hold} commits. Without an overlap the old allocation is already freed, or the hold is of format version 2. */
    void releaseIfUntracked(Hold hold) {
        if (hold.hasReplacement() && !replacesUnreleased(hold)) {
            releaseReplacedAttemptRecord(hold);
        }
    }

    private boolean replacesUnreleased(Hold hold) {
        return state.getOverlaps().listByHold(hold.getDecision().getSeq()).stream()
                .anyMatch(overlap ->
                        overlap.getAllocationSeq() == hold.getReplacement().getReplacedSeq());
    }

    /** No domain from here on has charged for a hold that was written off, so the upstream domains credit their prices in full. */
    private void answerIfWrittenOff(LocalAttempt local) {
        Termination termination = log.findTermination(local.getReservationId());
        if (termination != null
                && termination.getAttempt().equals(local.key())
                && !termination.getDisruption().getWrittenOffDomain().isEmpty()) {
            Signal released = createSignal(Signal.Type.RELEASED, local)
                    .addAllExtraCreditsMicros(Collections.nCopies(
                            local.attempt().getDomainsCount() - local.index(), Limits.MAX_PRICE_MICROS))
                    .build();
            log.runWhenAllDurable(() -> sender.sendUpstream(local, released));
        }
    }

    /** Sends {@code ABORTED} unless a downstream domain must still answer. */
    void answerIfAborted(LocalAttempt local, Disruption writeOff) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local);
        if ((attemptRecord != null && attemptRecord.hasHold()) ? !attemptRecord.getCreditPending() : local.isLast()) {
            log.getOpenEntry()
                    .runWhenDurable(() -> sender.sendUpstream(
                            local,
                            createSignal(Signal.Type.ABORTED, local)
                                    .addDisruptions(writeOff)
                                    .build()));
        }
    }

    /** Releases in this domain, which is not the origin, and downstream. Without a commit here, {@code termination} is a write-off. */
    void terminate(LocalAttempt local, Disruption termination) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local.key());
        if (attemptRecord == null || !attemptRecord.hasHold()) {
            log.runWhenAllDurable(() -> sender.sendDownstream(
                    local, createSignal(Signal.Type.ABORT, local).addDisruptions(termination)));
            return;
        }
        if (!attemptRecord.hasReleasedAtS()) {
            attemptRecord = freeAllocation(
                    local,
                    attemptRecord.toBuilder()
                            .addDisruptions(termination)
                            .setAwaitsUpstreamRelease(true)
                            .build(),
                    termination.getStartS(),
                    List.of(),
                    null,
                    LogRecord.newBuilder());
        }
        continueRelease(local, attemptRecord, List.of());
    }

    private void continueRelease(LocalAttempt local, AttemptRecord attemptRecord, List<Disruption> disruptions) {
        boolean writtenOff = sender.isWrittenOff(local.getDownstreamDomain());
        if (!attemptRecord.getCreditPending() || writtenOff) {
            onReleased(local, Signal.getDefaultInstance());
        }
        if (!local.isLast() && !writtenOff) {
            sender.reportIfUnreachable(local);
            sender.sendDownstreamOnceDurableAtOrigin(
                    local,
                    createSignal(Signal.Type.RELEASE, local)
                            .setReleasedAtS(attemptRecord.getReleasedAtS())
                            // The origin may have learnt of an outage after a replacement had been held.
                            .addAllDisruptions(
                                    Stream.concat(attemptRecord.getDisruptionsList().stream(), disruptions.stream())
                                            .distinct()
                                            .limit(Disruptions.MAX_COUNT)
                                            .toList())
                            .addAllReceipts(attemptRecord.getReleaseReceiptsList()));
        }
    }

    /** As {@link #freeReplacedAllocations(Hold)}. Returns false unless this domain has committed {@code attempt}. */
    boolean freeReplacedAllocations(ByteString attempt) {
        AttemptRecord attemptRecord = log.findAttemptRecord(attempt);
        if (attemptRecord == null || !attemptRecord.hasHold()) {
            return false;
        }
        freeReplacedAllocations(attemptRecord.getHold());
        return true;
    }

    /**
     * Frees the allocations that {@code hold} replaces or shares load with, once it is known to be confirmed. One that a sibling
     * replaces is not released yet, so that its credit is independent of the order of the signals.
     */
    void freeReplacedAllocations(Hold hold) {
        if (hold.hasReplacement()) {
            releaseReplacedAttemptRecord(hold);
        }
        for (Overlap overlap : state.getOverlaps().listByHold(hold.getDecision().getSeq())) {
            AttemptRecord shared = Objects.requireNonNull(log.findAttemptRecord(overlap.getAttempt()));
            if (!shared.getAllocationFreed()) {
                log.append(LogRecord.newBuilder()
                        .setFreedAttemptRecord(shared.toBuilder().setAllocationFreed(true)));
            }
        }
    }

    /** The origin's {@code RELEASE} follows for the credits. */
    private void releaseReplacedAttemptRecord(Hold hold) {
        LocalAttempt old = LocalAttempt.parseStored(hold.getContext().getReplacedAttempt(), state.getDomainId());
        AttemptRecord attemptRecord = log.findAttemptRecord(old.key());
        // A recovery may not have returned the attempt record yet.
        if (attemptRecord != null && attemptRecord.hasHold() && !attemptRecord.hasReleasedAtS()) {
            freeAllocation(
                    old,
                    attemptRecord.toBuilder()
                            .addAllDisruptions(hold.getContext().getDisruptionsList())
                            .build(),
                    hold.getBillingTimeS(),
                    List.of(),
                    hold,
                    LogRecord.newBuilder());
        }
    }

    /** Rule 3: relayed only with this domain's own durable credit. An empty {@code signal} stands for the answer of a written-off neighbour. */
    void onReleased(LocalAttempt local, Signal signal) {
        AttemptRecord attemptRecord = log.findAttemptRecord(local.key());
        if (attemptRecord == null || !attemptRecord.hasReleasedAtS()) {
            return;
        }
        if (attemptRecord.getCreditPending()) {
            long releasedAtS = attemptRecord.getReleasedAtS();
            List<Long> downstreamTimesS = signal.getReleaseTimesSList();
            boolean allEqual = downstreamTimesS.stream().allMatch(timeS -> timeS == releasedAtS);
            List<Long> extraCreditsMicros = signal.getType() == Signal.Type.RELEASED
                    ? signal.getExtraCreditsMicrosList()
                    : Billing.addDisruptionCredits(
                                    attemptRecord.toBuilder()
                                            .clearExtraCreditsMicros()
                                            .build(),
                                    attemptRecord.getDownstreamOffersList(),
                                    releasedAtS)
                            .getExtraCreditsMicrosList();
            attemptRecord = Billing.addDownstreamCredits(attemptRecord, extraCreditsMicros)
                    .clearCreditPending()
                    .addAllDownstreamReleasedAtS(allEqual ? List.of() : downstreamTimesS)
                    .build();
            Set<ByteString> allReceipts = new LinkedHashSet<>(attemptRecord.getReleaseReceiptsList());
            allReceipts.addAll(ReceiptSealer.limitSize(signal.getReceiptsList()));
            allReceipts.add(sealer.sealRelease(
                    local.key(),
                    ReleaseReceipt.newBuilder()
                            .addAllReleaseTimesS(Billing.listReleaseTimesS(attemptRecord))
                            .addAllExtraCreditsMicros(attemptRecord.getExtraCreditsMicrosList())
                            .build()));
            attemptRecord = attemptRecord.toBuilder()
                    .clearReleaseReceipts()
                    .addAllReleaseReceipts(allReceipts)
                    .build();
            log.append(LogRecord.newBuilder().setCredit(createCreditRecord(local, attemptRecord)));
        }
        if (attemptRecord.getAwaitsUpstreamRelease()) {
            return;
        }
        Signal released = createSignal(Signal.Type.RELEASED, local)
                .addAllReleaseTimesS(Billing.listReleaseTimesS(attemptRecord))
                .addAllExtraCreditsMicros(attemptRecord.getExtraCreditsMicrosList())
                .addAllReceipts(attemptRecord.getReleaseReceiptsList())
                .build();
        log.runWhenAllDurable(() -> sender.sendUpstream(local, released));
    }

    /** A termination or {@code SUPERSEDE} precedes the upstream domains' releases, and they can recover those only from their receipts. */
    private AttemptRecord storeLateReceipts(
            AttemptRecord attemptRecord, List<ByteString> receipts, List<Disruption> disruptions) {
        List<ByteString> allReceipts = ReceiptSealer.limitSize(
                Stream.concat(attemptRecord.getReleaseReceiptsList().stream(), receipts.stream())
                        .distinct()
                        .toList());
        AttemptRecord.Builder builder = attemptRecord.toBuilder().clearAwaitsUpstreamRelease();
        allReceipts.stream().skip(attemptRecord.getReleaseReceiptsCount()).forEach(builder::addReleaseReceipts);
        AttemptRecord updated = builder.build();
        List<Disruption> writeOffs = disruptions.stream()
                .filter(disruption -> !disruption.getWrittenOffDomain().isEmpty()
                        && !attemptRecord.getDisruptionsList().contains(disruption))
                .toList();
        if (attemptRecord.getCreditPending()
                && !writeOffs.isEmpty()
                && attemptRecord.getDisruptionsCount() < Disruptions.MAX_COUNT) {
            // The origin dates the write-off of an unconfirmed request back to its start.
            updated = Billing.addDisruptionCredits(
                    builder.addDisruptions(writeOffs.getFirst()).build(),
                    List.of(attemptRecord.getHold().getOffer()),
                    attemptRecord.getReleasedAtS());
        }
        if (updated.equals(attemptRecord)) {
            return attemptRecord;
        }
        log.append(LogRecord.newBuilder().setLateReceipts(updated)).markAwaited();
        return updated;
    }

    private AttemptRecord freeAllocation(
            LocalAttempt local,
            AttemptRecord committed,
            long claimedTimeS,
            List<ByteString> receipts,
            @Nullable Hold replacement,
            LogRecord.Builder record) {
        long releasedAtS = local.isOrigin() ? claimedTimeS : clockGuard.boundEventTimeS(claimedTimeS);
        AttemptRecord credited = Billing.addDisruptionCredits(
                replacement == null
                        ? committed
                        : committed.toBuilder()
                                .addExtraCreditsMicros(
                                        replacement.getReplacement().getCreditMicros())
                                .build(),
                List.of(committed.getHold().getOffer()),
                releasedAtS);
        ReleaseReceipt.Builder receipt = ReleaseReceipt.newBuilder()
                .addReleaseTimesS(releasedAtS)
                .addAllExtraCreditsMicros(credited.getExtraCreditsMicrosList());
        if (local.isOrigin()) {
            receipt.addAllDisruptions(credited.getDisruptionsList())
                    .setAbandoned(record.getReservation().getNeverConfirmed())
                    .setReplacedBy(
                            replacement == null
                                    ? ""
                                    : LocalAttempt.parseStored(replacement.getAttempt(), state.getDomainId())
                                            .attempt()
                                            .getRequestId());
            Feed feed = replacement == null ? findFeed(record) : null;
            if (feed != null) {
                receipt.getFeedBuilder()
                        .setIntent(feed.getIntent())
                        .setChangedMs(feed.getChangedMs())
                        .setDeleted(feed.getDeleted());
            }
            if (record.getReservation().hasGroupRelease()) {
                receipt.setGroupRelease(record.getReservation().getGroupRelease());
            }
        } else {
            credited.getDisruptionsList().stream()
                    .filter(disruption -> Disruptions.isTerminationBy(disruption, local.getDomain()))
                    .forEach(receipt::addDisruptions);
            receipt.setAbandoned(credited.getDisruptionsList().stream()
                    .anyMatch(disruption -> !disruption.getWrittenOffDomain().isEmpty()));
        }
        AttemptRecord attemptRecord = credited.toBuilder()
                .setReleasedAtS(releasedAtS)
                .setCreditPending(!local.isLast())
                .addAllReleaseReceipts(ReceiptSealer.limitSize(receipts))
                .addReleaseReceipts(sealer.sealRelease(local.key(), receipt.build()))
                .build();
        ReleaseRecord release = local.isLast()
                ? createCreditRecord(local, attemptRecord)
                : ReleaseRecord.newBuilder().setAttemptRecord(attemptRecord).build();
        log.append(record.setRelease(release)).markAwaited();
        if (releasedAtS != claimedTimeS) {
            environment.logEvent(
                    "release_time_replaced",
                    local.getReservationId(),
                    "released_at from " + local.getUpstreamDomain() + " differs by " + (claimedTimeS - releasedAtS)
                            + " s");
        }
        return attemptRecord;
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

    private ReleaseRecord createCreditRecord(LocalAttempt local, AttemptRecord attemptRecord) {
        LedgerEntry credit = Billing.createCredit(
                state.getHeader().getCreditCount() + 1, attemptRecord, environment.getDomainTimeMs());
        log.getOpenEntry()
                .runWhenDurable(() -> environment.logEvent(
                        "released", local.getReservationId(), "credit of " + credit.getAmountMicros() + " micros"));
        return ReleaseRecord.newBuilder()
                .setAttemptRecord(attemptRecord)
                .setCredit(credit)
                .build();
    }
}
