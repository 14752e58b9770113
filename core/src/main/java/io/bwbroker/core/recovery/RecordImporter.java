package io.bwbroker.core.recovery;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.model.calendar.LinkCalendar;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Billing;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.Projections;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.core.origin.rebuild.ReservationRebuilder;
import io.bwbroker.core.signalling.Participant;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.DecisionFactory;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.BorderRecord;
import io.bwbroker.proto.CommitRecord;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.ImportRecord;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.MaintenanceWindow;
import io.bwbroker.proto.ReleaseRecord;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Termination;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Appends the commit and the release of a verified record, as far as this domain lacks them and has capacity. */
record RecordImporter(
        DomainState state,
        LeaderLog log,
        ClockGuard clockGuard,
        BrokerEnvironment environment,
        Participant participant,
        ReservationRebuilder reservations,
        RecoveredReplacements replacements,
        RecoveredGroups groups,
        DelayedEvents events,
        BorderRecords records,
        NeighbourDirectory neighbours) {
    /**
     * Returns whether {@code record} shows a signal that follows a durable record of this domain, which is gone. A vote
     * leaves a hold or an attempt record, the origin's {@code RELEASE} a release, and {@code RELEASED} a credit. The {@code COMMIT}
     * of a group's member follows the origin's attempt record.
     */
    boolean provesLoss(VerifiedRecord record, String neighbourId) {
        LocalAttempt local = record.local();
        AttemptRecord attemptRecord = log.findAttemptRecord(local.key());
        if (attemptRecord == null
                ? participant.findHold(local) == null || record.receipt().hasGroup()
                : !attemptRecord.hasHold()) {
            return attemptRecord == null;
        }
        boolean released = attemptRecord != null && attemptRecord.hasReleasedAtS();
        if (local.isOrigin()) {
            return record.isReleased() && !released;
        }
        boolean credited = attemptRecord != null && released && !ReleaseStatuses.awaitsCredit(attemptRecord);
        return neighbourId.equals(local.getUpstreamDomain()) && record.isCredited() && !credited;
    }

    /** Returns whether this domain has everything that {@code record} could prove, so that it needs no verification. */
    boolean isKnown(BorderRecord record) {
        AttemptRecord attemptRecord = LocalAttempt.parse(record.getAttempt(), state.getDomainId()) == null
                ? null
                : log.findAttemptRecord(record.getAttempt());
        return attemptRecord != null
                && (record.getReleaseReceiptsCount() == 0 || ReleaseStatuses.isCredited(attemptRecord));
    }

    /** Returns whether {@code record} shows a release that format version 1 has stored without a receipt, and that this domain lacks. */
    boolean lacksUnsignedRelease(BorderRecord record, String neighbourId) {
        AttemptRecord stored = record.getReleaseTimesSCount() == 0 ? null : log.findAttemptRecord(record.getAttempt());
        // A termination or a replacement frees an allocation without this domain's receipt too.
        return stored != null
                && stored.getHold().getDownstreamDomain().equals(neighbourId)
                && stored.getCommitReceiptsCount() == 0
                && !stored.hasReleasedAtS()
                && record.getDisruptionsCount() == 0
                && record.getExtraCreditsMicrosCount() == 0;
    }

    /**
     * Returns what prevents the import for now, or null if nothing remains to be done.
     *
     * @param unscannedNeighbours those that may still return a reservation or a release that {@code record} depends on
     * @param standsAlone whether the reservation that {@code record} refers to is either present or lost for good
     */
    @Nullable
    ImportFailure importRecord(VerifiedRecord record, Set<String> unscannedNeighbours, boolean standsAlone) {
        if (record.local().isOrigin() && !record.isReleased() && reservations.hasDepositedRelease(record.local())) {
            return importFreedRecord(record, unscannedNeighbours, standsAlone);
        }
        return importRecord(record, unscannedNeighbours, standsAlone, /* needsCapacity= */ !record.isReleased());
    }

    /** As {@link #importRecord}, for an attempt whose release has begun. Its allocation is freed in the same entry, and so need not fit. */
    @Nullable
    ImportFailure importFreedRecord(VerifiedRecord record, Set<String> unscannedNeighbours, boolean standsAlone) {
        @Nullable ImportFailure[] failure = {null};
        log.appendAtomically(() -> {
            failure[0] = importRecord(record, unscannedNeighbours, standsAlone, /* needsCapacity= */ false);
            AttemptRecord imported = log.findAttemptRecord(record.local().key());
            if (imported != null
                    && imported.hasHold()
                    && !imported.hasReleasedAtS()
                    && !imported.getAllocationFreed()) {
                log.append(LogRecord.newBuilder()
                        .setFreedAttemptRecord(imported.toBuilder().setAllocationFreed(true)));
            }
        });
        return failure[0];
    }

    private @Nullable ImportFailure importRecord(
            VerifiedRecord record, Set<String> unscannedNeighbours, boolean standsAlone, boolean needsCapacity) {
        LocalAttempt local = record.local();
        AttemptRecord existing = log.findAttemptRecord(local.key());
        if (existing != null && !isReleaseMissing(existing, record)) {
            return null;
        }
        if (local.isOrigin() && record.depositedRelease() == null) {
            AttemptRecord deposited =
                    Deposits.getRow(log::find, local.getAttemptRecordKey()).getAttemptRecord();
            if (ReleaseStatuses.isPresumed(deposited)) {
                return importRecord(
                        records.convertDepositedRelease(deposited, record.receipt()), unscannedNeighbours, standsAlone);
            }
        }
        if (existing == null
                && local.getDomainCount() == 1
                && !record.isReleased()
                && !record.receipt().hasContext()
                && reservations.isConfirmedAgain(local)) {
            // No other domain has charged for it, so the retry takes its place.
            environment.logEvent(
                    "request_id_reused",
                    local.getReservationId(),
                    "the recovered attempt " + local.getAttemptId() + " is discarded, because its retry is confirmed");
            return null;
        }
        Reservation ended = existing == null && local.isOrigin() && !record.isReleased()
                ? reservations.findWrittenOff(local)
                : null;
        Disruption depositedWriteOff = ended == null ? null : Reservations.findWriteOff(List.of(ended));
        if (ended != null && depositedWriteOff != null) {
            return importRecord(
                    record.withWriteOff(depositedWriteOff, ended.getReleasedAtS()), unscannedNeighbours, standsAlone);
        }
        if (existing == null && record.receipt().hasGroup()) {
            groups.recordMember(record);
            Disruption writeOff = record.isReleased() ? null : groups.findWriteOff(record);
            if (writeOff != null) {
                return importRecord(
                        record.withWriteOff(writeOff, environment.getDomainTimeMs() / 1000),
                        unscannedNeighbours,
                        standsAlone);
            }
            if (groups.awaitSiblings(record, unscannedNeighbours)) {
                return new ImportFailure("a write-off may have ended its group", /* isConflict= */ false);
            }
        }
        if (existing == null
                && !standsAlone
                && record.receipt().getLacksContext()
                && participant.findHold(local) == null) {
            return new ImportFailure("only the upstream record shows what it replaces", /* isConflict= */ false);
        }
        if (existing == null && !standsAlone && replacements.awaitReplacedAttemptRecord(record)) {
            return new ImportFailure("the reservation that it replaces is not recovered", /* isConflict= */ false);
        }
        if (existing == null && replacements.mayLackRelease(record.getAttemptContext(), unscannedNeighbours)) {
            return new ImportFailure(
                    "the release of the reservation that it replaces may not be recovered", /* isConflict= */ false);
        }
        String conflict = local.isOrigin()
                ? reservations.findConflict(local, record.receipt(), !unscannedNeighbours.isEmpty(), standsAlone)
                : null;
        if (conflict != null) {
            return new ImportFailure(conflict, /* isConflict= */ false);
        }
        ImportRecord.Builder importRecord = ImportRecord.newBuilder();
        if (existing == null) {
            conflict = addCommit(importRecord, record, needsCapacity);
            // Later reservations may have taken the capacity of one that was replaced.
            VerifiedRecord released = conflict != null && importRecord.hasHold()
                    ? replacements.findRelease(record, importRecord.getHold())
                    : null;
            if (released != null) {
                return importRecord(released, unscannedNeighbours, standsAlone);
            }
            if (conflict != null && local.isOrigin() && importRecord.getHold().hasReplacement()) {
                reservations.appendReplacedRelease(local, importRecord.getHold());
            }
        }
        if (conflict != null) {
            return new ImportFailure(conflict, /* isConflict= */ true);
        }
        AttemptRecord attemptRecord = existing != null
                ? existing
                : AttemptRecord.newBuilder()
                        .setHold(Projections.removeOverlaps(importRecord.getHold()))
                        .addAllDownstreamOffers(record.downstreamOffers())
                        .addAllCommitReceipts(record.commitReceipts())
                        .build();
        if (record.isReleased()) {
            ReleaseRecord release = createRelease(addRelease(attemptRecord, record));
            if (attemptRecord.hasReleasedAtS()) {
                importRecord.setCredit(release);
            } else {
                importRecord.setRelease(release);
            }
            attemptRecord = release.getAttemptRecord();
        }
        LogRecord.Builder logRecord = local.isOrigin()
                ? reservations.createRecord(local, record.receipt(), attemptRecord, record.ownRelease())
                : LogRecord.newBuilder();
        participant.forgetAttempt(local);
        appendLostTermination(record);
        appendImport(record, attemptRecord, logRecord.setImportRecord(importRecord));
        if (local.isOrigin()) {
            reservations.beginDepositedRelease(local);
        }
        return null;
    }

    /** Orders the operators' events: a replacement is allocated, then its predecessor is freed, and then it is freed itself. */
    private void appendImport(VerifiedRecord record, AttemptRecord imported, LogRecord.Builder logRecord) {
        ByteString replacedAttempt = record.getAttemptContext().getReplacedAttempt();
        boolean isReplaced = record.ownRelease().getReplaced()
                || !record.ownRelease().getReplacedBy().isEmpty();
        boolean delaysEvent = logRecord.getImportRecord().hasRelease()
                && !imported.getAllocationFreed()
                && (isReplaced || !replacedAttempt.isEmpty());
        log.appendAtomically(() -> {
            if (delaysEvent) {
                events.delayEvent(imported.getHold());
            }
            log.append(logRecord).markAwaited();
        });
        events.publishEvent(replacedAttempt);
        if (delaysEvent && !isReplaced) {
            events.publishEvent(record.local().key());
        }
    }

    private void freeReplacedAllocations(Hold hold) {
        AttemptRecord old =
                hold.hasReplacement() ? log.findAttemptRecord(hold.getContext().getReplacedAttempt()) : null;
        log.appendAtomically(() -> {
            if (old != null && old.hasHold() && !old.hasReleasedAtS() && !old.getAllocationFreed()) {
                events.delayEvent(old.getHold());
            }
            participant.freeReplacedAllocations(hold);
        });
    }

    /** The origin may not have heard of it, and would keep showing the reservation as booked. */
    private void appendLostTermination(VerifiedRecord record) {
        LocalAttempt local = record.local();
        for (Disruption disruption : record.ownRelease().getDisruptionsList()) {
            if (Disruptions.isTerminationBy(disruption, local.getDomain())) {
                log.append(LogRecord.newBuilder()
                        .setTermination(Termination.newBuilder()
                                .setReservationId(local.getReservationId())
                                .setAttempt(local.key())
                                .setDisruption(disruption)));
            }
        }
    }

    /** An attempt record without a hold is a tombstone, which stands: this domain has aborted the attempt. */
    private static boolean isReleaseMissing(AttemptRecord attemptRecord, VerifiedRecord record) {
        return attemptRecord.hasHold()
                && (attemptRecord.hasReleasedAtS()
                        ? ReleaseStatuses.awaitsCredit(attemptRecord) && record.isCredited()
                        : record.isReleased());
    }

    private @Nullable String addCommit(
            ImportRecord.Builder importRecord, VerifiedRecord record, boolean needsCapacity) {
        LocalAttempt local = record.local();
        Hold hold = participant.findHold(local);
        if (hold != null) {
            // The lost state may have placed the hold again, under other terms.
            hold = hold.toBuilder().setOffer(record.receipt().getOffer()).build();
            importRecord.setReplacesHold(true);
        } else {
            Allocation.Builder allocation = local.createAllocation();
            String conflict = collectOwnLinks(local, allocation);
            // The owner may have removed the link of a reservation that needs no capacity any more.
            if (conflict != null && !record.isReleased() && allocation.getEndS() > clockGuard.getPastEndS()) {
                return conflict;
            }
            hold = replacements.addReplacement(
                    new DecisionFactory(state, environment)
                            .createHold(
                                    local, allocation.build(), record.receipt().getOffer()),
                    record);
        }
        hold = records.keyring().assignSecret(hold, record.receipt());
        if (!record.ownRelease().getAbandoned()) {
            freeReplacedAllocations(hold);
        }
        importRecord
                .setHold(hold)
                .setCommit(CommitRecord.newBuilder()
                        .setHoldSeq(hold.getDecision().getSeq())
                        .addAllDownstreamOffers(record.downstreamOffers())
                        .addAllReceipts(record.commitReceipts())
                        .setTimeMs(environment.getDomainTimeMs()));
        return importRecord.getReplacesHold() || !needsCapacity ? null : findFullLink(hold.getAllocation());
    }

    private @Nullable String collectOwnLinks(LocalAttempt local, Allocation.Builder allocation) {
        Topology topology = state.getConfig().getTopology();
        String conflict = null;
        for (String linkId : List.of(local.getIngress(), local.getEgress())) {
            if (state.getLinks().getCalendars().containsKey(linkId)) {
                if (neighbours.hasGivenAway(linkId)) {
                    continue;
                }
                if (neighbours.hasOtherEnd(linkId, VerifiedRecord.getOtherEnd(local, linkId))) {
                    conflict = "the ID " + linkId
                            + " has been given to another link or site; repeat its removal, and add that one";
                } else {
                    allocation.addLinks(linkId);
                }
            } else if (conflict == null) {
                String ownerId = topology.findLinkOwner(linkId);
                conflict = ownerId == null
                        ? "the directory has no link or site " + linkId
                        : neighbours.findOwnerConflict(linkId, ownerId);
            }
        }
        return conflict;
    }

    /** The past may exceed a capacity that was lowered since. An outage stops sales, but ends no reservation. */
    private @Nullable String findFullLink(Allocation allocation) {
        long startS = Math.max(allocation.getStartS(), clockGuard.getPastEndS());
        for (String linkId : allocation.getLinksList()) {
            LinkCalendar calendar = state.getLinks().getCalendar(linkId);
            if (startS < allocation.getEndS()
                    && calendar.getFreeMbps(startS, allocation.getEndS(), listMaintenanceWindows(linkId))
                            < allocation.getMbps()) {
                return "mbps=" + allocation.getMbps() + " does not fit on " + linkId;
            }
        }
        return null;
    }

    private List<MaintenanceWindow> listMaintenanceWindows(String linkId) {
        return state.getConfig().getMessage().getMaintenanceWindowsList().stream()
                .filter(window -> window.getLink().equals(linkId))
                .toList();
    }

    private static AttemptRecord addRelease(AttemptRecord attemptRecord, VerifiedRecord record) {
        AttemptRecord deposited = record.depositedRelease();
        if (deposited != null) {
            return deposited.toBuilder()
                    .setHold(attemptRecord.getHold())
                    .setAllocationFreed(attemptRecord.getAllocationFreed())
                    .build();
        }
        List<Long> timesS = record.releaseTimesS();
        AttemptRecord released = (attemptRecord.hasReleasedAtS()
                        ? attemptRecord.toBuilder().setReleasedAtS(timesS.getFirst())
                        : ReleaseStatuses.beginRelease(attemptRecord, timesS.getFirst(), /* deferred= */ false))
                .setClaimedTakeoverS(record.ownRelease().getClaimedTakeoverS())
                .setRefundsTotal(record.ownRelease().getRefundsTotal())
                .setAcceptsWithdrawals(record.ownRelease().getAcceptsWithdrawals())
                .addAllDownstreamReleasedAtS(
                        timesS.stream().distinct().count() == 1 ? List.of() : timesS.subList(1, timesS.size()))
                .clearExtraCreditsMicros()
                .addAllExtraCreditsMicros(record.extraCreditsMicros())
                .clearDisruptions()
                .addAllDisruptions(mergeDisruptions(attemptRecord, record))
                .clearReleaseReceipts()
                .addAllReleaseReceipts(record.releaseReceipts())
                .build();
        if (record.ownRelease().getClaimedDisruptionsCount() > 0) {
            released = released.toBuilder()
                    .clearDisruptions()
                    .addAllDisruptions(Disruptions.merge(
                            released.getDisruptionsList(), record.ownRelease().getClaimedDisruptionsList()))
                    .build();
        }
        LocalAttempt local = record.local();
        if (!record.isCredited()) {
            return released;
        }
        if (record.ownRelease().hasPresumerIndex()) {
            released = released.toBuilder()
                    .setPresumerIndex(record.ownRelease().getPresumerIndex())
                    .build();
        }
        // The neighbour gets the RELEASE of a presumed credit when it is connected. A repetition changes nothing.
        boolean presumed = record.ownRelease().getReleasePresumed()
                || released.getDisruptionsList().stream()
                        .anyMatch(disruption ->
                                Disruptions.isWriteOff(disruption, local.getDomain(), local.getDownstreamDomain()));
        return (presumed ? ReleaseStatuses.presumeCredit(released) : ReleaseStatuses.settleCredit(released)).build();
    }

    /** At the origin, {@code record} also has what the downstream domains have added to a release that was pending in the backup. */
    private static List<Disruption> mergeDisruptions(AttemptRecord attemptRecord, VerifiedRecord record) {
        List<Disruption> stored = attemptRecord.getDisruptionsList();
        return attemptRecord.hasReleasedAtS() && !record.local().isOrigin()
                ? stored
                : Disruptions.merge(record.ownRelease().getDisruptionsList(), stored);
    }

    private ReleaseRecord createRelease(AttemptRecord released) {
        ReleaseRecord.Builder release = ReleaseRecord.newBuilder().setAttemptRecord(released);
        if (!ReleaseStatuses.awaitsCredit(released)) {
            release.setCredit(Billing.createCredit(
                    state.getHeader().getCreditCount() + 1, released, environment.getDomainTimeMs()));
        }
        return release.build();
    }
}
