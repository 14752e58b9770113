package io.bwbroker.core.recovery;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.model.codec.RecordCodec;
import io.bwbroker.core.model.feed.DepositedRows;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Adjustments;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.origin.feeds.OutageEventRebuilder;
import io.bwbroker.core.origin.rebuild.DecisionRebuilder;
import io.bwbroker.core.origin.rebuild.DepositRebuilder;
import io.bwbroker.core.signalling.Keyring;
import io.bwbroker.core.signalling.ReservationReceipts;
import io.bwbroker.core.state.ConfigChanges;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.SecretTable;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.witness.WitnessReplicator;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.BorderRecord;
import io.bwbroker.proto.CommitReceipt;
import io.bwbroker.proto.ConfigChangeEntry;
import io.bwbroker.proto.Deposit;
import io.bwbroker.proto.DepositChunk;
import io.bwbroker.proto.DepositChunkRecord;
import io.bwbroker.proto.DepositedRow;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRecord;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.GroupReceipt;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.LogCounters;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.ReleaseReceipt;
import io.bwbroker.proto.Reservation;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Applies the deposits that a scan returns. Each value is first stored as a {@code DepositedRow}, unless a later deposit has set that row,
 * so the order of arrival does not matter. The import of a neighbour's record reads those rows too.
 */
record DepositImporter(
        DomainState state,
        LeaderLog log,
        StoreReader reader,
        ConfigChanges configChanges,
        Keyring keyring,
        DepositRebuilder rebuilder,
        WitnessReplicator replicator,
        RecordImporter importer) {

    /** Returns a position that this domain's history lacks if it has signed {@code last} and lost it, and otherwise the empty one. */
    LogCounters findLostPosition(DepositChunk last) {
        return keyring.hasSignedDeposit(last) && findChunk(last.getId()) == null
                ? LogCounters.newBuilder()
                        .setEpoch(Deposits.getEpoch(last.getId()))
                        .setRecordCount(Long.MAX_VALUE)
                        .build()
                : LogCounters.getDefaultInstance();
    }

    /** Returns false unless this domain has sealed {@code sealed}. {@code recordImporter} receives the attempts within this domain. */
    boolean importChunk(DepositChunk sealed, Consumer<BorderRecord> recordImporter) {
        if (findChunk(sealed.getId()) != null) {
            return true;
        }
        DepositChunk chunk = keyring.openDeposit(sealed);
        if (chunk == null) {
            return false;
        }
        Deposit deposit = assembleDeposit(chunk);
        if (deposit != null) {
            applyDeposit(chunk.getFirstId(), deposit, recordImporter);
        }
        // Last, so that a new leader applies the deposit again if a failover loses a part of its records.
        log.append(LogRecord.newBuilder()
                .setDepositChunk(DepositChunkRecord.newBuilder().setChunk(chunk)));
        replicator.onChunkImported();
        return true;
    }

    /** Returns null unless all other chunks of the deposit of {@code added} are stored. */
    private @Nullable Deposit assembleDeposit(DepositChunk added) {
        ByteString content = ByteString.EMPTY;
        for (long id = added.getFirstId() + added.getChunkCount() - 1; id >= added.getFirstId(); id--) {
            DepositChunk chunk = id == added.getId() ? added : findChunk(id);
            if (chunk == null) {
                return null;
            }
            content = chunk.getContent().concat(content);
        }
        return RecordCodec.parseMessage(Deposit.parser(), content);
    }

    private void applyDeposit(long id, Deposit deposit, Consumer<BorderRecord> recordImporter) {
        deposit.getDecisionsList()
                .forEach(decision -> new DecisionRebuilder(state, reader).importDecision(id, decision));
        deposit.getOutageChangesList().forEach(change -> importOutage(id, change));
        deposit.getIsolatedReleasesList().forEach(released -> importIsolatedRelease(id, released));
        new OutageEventRebuilder(log).importEvents(id, deposit.getOutageEventsList());
        Set<ByteString> reservationKeys = new LinkedHashSet<>();
        Set<ByteString> groupKeys = new LinkedHashSet<>();
        for (Group group : deposit.getGroupsList()) {
            ByteString key = StoreKeys.createGroupKey(group.getCustomer(), group.getGroupId());
            updateRow(id, key, row -> row.setGroup(group));
            groupKeys.add(key);
        }
        for (AttemptRecord attemptRecord : deposit.getAttemptRecordsList()) {
            LocalAttempt local =
                    LocalAttempt.parseStored(attemptRecord.getHold().getAttempt(), state.getDomainId());
            updateRow(id, local.getAttemptRecordKey(), row -> row.setAttemptRecord(attemptRecord));
            reservationKeys.add(StoreKeys.createReservationKey(
                    local.attempt().getCustomer(), local.attempt().getRequestId()));
        }
        for (Reservation reservation :
                Lists.transform(deposit.getReservationsList(), DepositedRows::unpackReservation)) {
            ByteString key = Reservations.createKey(reservation);
            if (updateRow(id, key, row -> row.setReservation(reservation)) && Deposits.hasOutcome(reservation)) {
                rebuilder.importReservation(reservation);
                reservationKeys.add(key);
            }
            if (!reservation.getGroupId().isEmpty()) {
                groupKeys.add(StoreKeys.createGroupKey(reservation.getCustomer(), reservation.getGroupId()));
            }
        }
        deposit.getFeedsList().forEach(feed -> importFeed(id, feed, deposit.getHasWholeFeeds()));
        groupKeys.forEach(rebuilder::importGroup);
        importLocalRecords(reservationKeys, recordImporter);
    }

    /** A recovering domain can deposit the row of its backup, so the latest row is that of the latest change. */
    private void importFeed(long id, FeedRecord deposited, boolean isWhole) {
        Feed feed = deposited.getFeed();
        ByteString key = StoreKeys.createFeedKey(feed.getCustomer(), feed.getFeedId());
        DepositedRow latest = Deposits.getRow(log::find, key);
        long order = latest.hasFeed()
                ? Long.compare(feed.getChangedMs(), latest.getFeed().getChangedMs())
                : 0;
        if (order > 0 || (order == 0 && latest.getDepositId() <= id)) {
            DepositedRow.Builder row = DepositedRow.newBuilder().setKey(key).setDepositId(id);
            log.append(LogRecord.newBuilder().setDepositedRow(isWhole ? row.setFeed(feed) : row));
            rebuilder.importFeed(deposited, isWhole);
        }
    }

    /**
     * A release without a context needs no capacity and no other record. An origin imports no commit from it, because that may
     * depend on one that only the written-off neighbour has. It keeps the row for that neighbour's record.
     */
    private void importIsolatedRelease(long id, AttemptRecord released) {
        LocalAttempt local = LocalAttempt.parseStored(released.getHold().getAttempt(), state.getDomainId());
        if (local.isOrigin()) {
            updateRow(id, local.getAttemptRecordKey(), row -> row.setAttemptRecord(released));
        }
        if (!local.isOrigin() || log.findAttemptRecord(local.key()) != null) {
            long secretId = released.getHold().getSecretId();
            CommitReceipt receipt = CommitReceipt.newBuilder()
                    .setOffer(released.getHold().getOffer())
                    .setHoldSecretId(secretId == 0 ? SecretTable.FIRST_ID : secretId)
                    .build();
            importer.importRecord(
                    importer.records().convertDepositedRelease(Adjustments.removeAdjustments(released), receipt),
                    Set.of(),
                    /* standsAlone= */ true);
            importer.participant().recoverAdjustments(local, released);
        }
    }

    /** {@code member} proves the decision of its group, and so also of the members within this domain that have no deposited outcome. */
    void importLocalSiblings(VerifiedRecord member, Consumer<BorderRecord> recordImporter) {
        Attempt attempt = member.local().attempt();
        Function<String, ByteString> createKey =
                requestId -> StoreKeys.createReservationKey(attempt.getCustomer(), requestId);
        if (member.receipt().hasGroup()
                && !member.local().isLast()
                && !Deposits.hasOutcome(Deposits.getRow(log::find, createKey.apply(attempt.getRequestId()))
                        .getReservation())) {
            ByteString groupKey = StoreKeys.createGroupKey(
                    attempt.getCustomer(), member.receipt().getReservation().getGroupId());
            importLocalRecords(
                    findSubmittedGroup(groupKey).getRequestIdsList().stream()
                            .map(createKey)
                            .toList(),
                    recordImporter);
        }
    }

    /** Returns the empty group if neither a deposit nor the restored state has it. */
    private Group findSubmittedGroup(ByteString key) {
        DepositedRow row = Deposits.getRow(log::find, key);
        return row.hasGroup() ? row.getGroup() : Objects.requireNonNullElse(log.findGroup(key), row.getGroup());
    }

    /** Returns null unless a sibling's receipt has shown that {@code member} was decided. */
    private @Nullable GroupReceipt createGroupReceipt(Reservation member) {
        ByteString key = StoreKeys.createGroupKey(member.getCustomer(), member.getGroupId());
        Group stored = log.findGroup(key);
        int index = findSubmittedGroup(key).getRequestIdsList().indexOf(member.getRequestId());
        long sequence = LocalAttempt.parseStored(member.getAttempt(), state.getDomainId())
                .attempt()
                .getSequence();
        return stored == null || index < 0 || !stored.getDecidedSequencesList().contains(sequence)
                ? null
                : GroupReceipt.newBuilder()
                        .setMemberIndex(index)
                        .setMemberCount(findSubmittedGroup(key).getRequestIdsCount())
                        .setDigest(stored.getDigest())
                        .build();
    }

    private void importLocalRecords(Collection<ByteString> reservationKeys, Consumer<BorderRecord> recordImporter) {
        for (ByteString key : reservationKeys) {
            BorderRecord record =
                    createLocalRecord(Deposits.getRow(log::find, key).getReservation());
            if (record != null) {
                recordImporter.accept(record);
            }
        }
    }

    /** Returns false, and changes nothing, if a deposit after {@code id} has set the row. */
    private boolean updateRow(long id, ByteString key, UnaryOperator<DepositedRow.Builder> setValue) {
        boolean isLatest = Deposits.getRow(log::find, key).getDepositId() <= id;
        if (isLatest) {
            log.append(LogRecord.newBuilder()
                    .setDepositedRow(
                            setValue.apply(DepositedRow.newBuilder().setKey(key).setDepositId(id))));
        }
        return isLatest;
    }

    /** Returns the record that a neighbour would have of {@code deposited}, or null unless that lies within this domain. */
    private @Nullable BorderRecord createLocalRecord(Reservation deposited) {
        ByteString attempt = deposited.getAttempt();
        if (attempt.isEmpty() || deposited.getPathCount() > 0) {
            return null;
        }
        DepositedRow row = Deposits.getRow(log::find, Table.ATTEMPT_RECORD.createKey(attempt));
        if (!row.hasAttemptRecord()) {
            return null;
        }
        AttemptRecord attemptRecord = row.getAttemptRecord();
        Hold hold = attemptRecord.getHold();
        CommitReceipt.Builder receipt = CommitReceipt.newBuilder()
                .setOffer(hold.getOffer())
                .setReservation(ReservationReceipts.reduce(deposited.toBuilder()
                        .clearReleasedAtS()
                        .clearReplacedBy()
                        .clearReplacementReported()
                        .clearGroupRelease()
                        .clearDisruptions()
                        .build()));
        if (!Deposits.hasOutcome(deposited)) {
            GroupReceipt group = createGroupReceipt(deposited);
            if (group == null) {
                return null;
            }
            receipt.setGroup(group);
        }
        if (hold.hasReplacement()) {
            receipt.setContext(hold.getContext())
                    .setReplacedCreditMicros(hold.getReplacement().getCreditMicros());
        }
        BorderRecord.Builder record = BorderRecord.newBuilder()
                .setAttempt(attempt)
                .addCommitReceipts(keyring.sealCommit(attempt, List.of(), receipt));
        if (attemptRecord.hasReleasedAtS()) {
            ReleaseReceipt.Builder release = ReleaseReceipt.newBuilder()
                    .addReleaseTimesS(attemptRecord.getReleasedAtS())
                    .addAllExtraCreditsMicros(attemptRecord.getExtraCreditsMicrosList())
                    .addAllDisruptions(attemptRecord.getDisruptionsList())
                    .setReplacedBy(deposited.getReplacedBy())
                    .setAbandoned(deposited.getNeverConfirmed());
            if (deposited.hasGroupRelease()) {
                release.setGroupRelease(deposited.getGroupRelease());
            }
            record.addReleaseReceipts(keyring.getSealer().sealRelease(attempt, release.build()));
        }
        return record.build();
    }

    private void importOutage(long id, ConfigChangeEntry entry) {
        Outage outage = entry.getChange().getPutOutage();
        if (!updateRow(id, Table.CONFIG_CHANGE.createKey(outage.getSerial()), row -> row.setOutage(outage))
                || state.getConfig().getMessage().getOutagesList().contains(outage)) {
            return;
        }
        configChanges.appendRecoveredOutage(entry.getActor(), outage);
        // The operator may have declared the outage again before this deposit has returned, which withdraws the earlier
        // one.
        List<Outage> declarations = state.getConfig().getMessage().getOutagesList().stream()
                .filter(other -> other.getId().equals(outage.getId()) && !other.hasWithdrawnAtS())
                .sorted(Comparator.comparingLong(Outage::getSerial))
                .toList();
        for (Outage earlier : declarations) {
            declarations.stream()
                    .filter(later ->
                            Disruptions.getDeclarationSerial(later) > Disruptions.getDeclarationSerial(earlier))
                    .findFirst()
                    .ifPresent(later -> configChanges.appendRecoveredOutage(
                            entry.getActor(),
                            earlier.toBuilder()
                                    .setWithdrawnAtS(later.getDeclaredAtS())
                                    .build()));
        }
    }

    /** Returns whether this domain has sealed {@code sealed}, and lacks it. */
    boolean isLost(DepositChunk sealed) {
        return findChunk(sealed.getId()) == null && keyring.openDeposit(sealed) != null;
    }

    private @Nullable DepositChunk findChunk(long id) {
        return log.find(StoreKeys.createDepositKey("", id), DepositChunk.parser());
    }
}
