package io.bwbroker.core.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.bwbroker.core.model.codec.EncodedAttemptRecord;
import io.bwbroker.core.model.codec.EncodedMessage;
import io.bwbroker.core.model.codec.EncodedRelease;
import io.bwbroker.core.model.codec.Load;
import io.bwbroker.core.model.codec.LoggedCommit;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.codec.LoggedRecord;
import io.bwbroker.core.model.ledger.BorderIndex;
import io.bwbroker.core.model.ledger.LedgerChange;
import io.bwbroker.core.model.ledger.ReleaseStatuses;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.state.LoadTable.Transition;
import io.bwbroker.proto.AdjustmentRecord;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.BootstrapRecord;
import io.bwbroker.proto.ConfigChangeEntry;
import io.bwbroker.proto.DecisionRecord;
import io.bwbroker.proto.DelayedEvent;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRecord;
import io.bwbroker.proto.Hold;
import io.bwbroker.proto.ImportRecord;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.OutageEvents;
import io.bwbroker.proto.ReleaseRecord;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.Secret;
import io.bwbroker.proto.StateHeader;
import java.util.List;
import java.util.stream.Stream;

/** The effect of each kind of log record. It is the same on the leader and on followers, and reads nothing from the store. */
record RecordApplier(
        DomainState state,
        StateHeader.Builder header,
        LoadTable loads,
        LedgerWriter ledger,
        RecentAttemptRecords recentAttemptRecords,
        OpenReservations openReservations,
        EventTable events,
        DepositTable deposits,
        RecoveryApplier recovery) {
    /** The caller reverts the header on a rollback, and writes it after the last record of an entry. */
    void applyRecord(LoggedRecord record, Transaction transaction) {
        if (header.hasRecovery() && header.getRecovery().getSuspended()) {
            header.setEventSeqFloor(
                    Math.max(header.getEventSeqFloor(), transaction.getTimeMs() * EventTable.SEQS_PER_MS));
        }
        if (record instanceof LoggedHold hold) {
            applyHold(hold, transaction);
        } else if (record instanceof LoggedCommit commit) {
            LoggedHold hold = applyCommit(commit, transaction);
            if (commit.getExtension() != LogRecord.getDefaultInstance()) {
                applyMessage(commit.getExtension(), transaction);
            } else if (hold.getAttempt().isOrigin()) {
                openReservations.decideRequest(hold, commit, transaction);
            }
            if ((hold.getAttempt().isOrigin() && hold.getAttempt().isLast())
                    || commit.getExtension().getReservation().getEarlierRefusalsCount() > 0) {
                deposits.collectCommit(
                        hold.toHold(),
                        openReservations.find(StoreKeys.createReservationKey(
                                hold.getAttempt().getCustomer(),
                                hold.getAttempt().getRequestId())),
                        transaction);
            }
        } else if (record instanceof LoggedRecord.Request request) {
            openReservations.addRequest(request, transaction);
        } else if (record instanceof LoggedRecord.Completion completion) {
            applyCompletion(completion.reservationKey(), transaction);
        } else if (record instanceof LoggedRecord.Release release) {
            applyRelease(release.rows(), release.freesAllocation(), transaction);
            if (release.extension() != LogRecord.getDefaultInstance()) {
                applyMessage(release.extension(), transaction);
                return;
            }
        } else {
            applyMessage(record.toLogRecord(), transaction);
            return;
        }
        recovery.countRecord(/* changesConfig= */ false, transaction);
    }

    private void applyMessage(LogRecord record, Transaction transaction) {
        if (deposits.applyRecord(record, transaction)) {
            return;
        }
        deposits.collectRecord(record, transaction);
        recovery.applyRecord(record, transaction);
        switch (record.getRecordCase()) {
            case HOLD -> applyHold(LoggedHold.fromMessage(record.getHold()), transaction);
            case COMMIT -> applyCommit(LoggedCommit.fromMessage(record.getCommit()), transaction);
            case ABORT_HOLD -> applyAbort(record.getAbortHold(), transaction);
            case DECISION -> applyDecision(record.getDecision(), transaction);
            case RELEASE -> applyRelease(record.getRelease(), /* freesAllocation= */ true, transaction);
            case FREED_ATTEMPT_RECORD -> applyFreedAttemptRecord(record.getFreedAttemptRecord(), transaction);
            case CREDIT -> applyRelease(record.getCredit(), /* freesAllocation= */ false, transaction);
            case ADJUSTMENT -> applyAdjustment(record.getAdjustment(), transaction);
            case LATE_RECEIPTS -> applyLateReceipts(record.getLateReceipts(), transaction);
            case UPDATED_ATTEMPT_RECORD -> applyUpdatedAttemptRecord(record.getUpdatedAttemptRecord(), transaction);
            case DELAYED_EVENT -> applyDelayedEvent(record.getDelayedEvent(), transaction);
            case IMPORT_RECORD -> applyImport(record.getImportRecord(), transaction);
            case RECOVERY_CHANGE,
                    DEFERRED_RECORD,
                    EPOCHS,
                    NEIGHBOUR_POSITION,
                    WITNESS_STATE,
                    DEPOSIT_TRIM,
                    VERIFIED_TERM,
                    SEQ_FLOOR_MS -> {}
            case VERIFIED_TIME_S -> {
                header.setVerifiedTimeS(record.getVerifiedTimeS()).clearTimeEvidence();
                if (record.hasTimeEvidence()) {
                    header.setTimeEvidence(record.getTimeEvidence());
                }
            }
            case RELEASE_CALL -> state.getReleaseCalls().addCall(record.getReleaseCall(), transaction.getTimeMs());
            case RISK_GROUPS_DIGEST -> header.setRiskGroupsDigest(record.getRiskGroupsDigest());
            case FEEDS_INDEXED -> header.setFeedsIndexed(true);
            case FEEDS_REPLAYED ->
                header.setFeedsReplayed(record.getFeedsReplayed()).setFeedsReplayedMs(transaction.getTimeMs());
            case FEED_TREE_NODE ->
                transaction.put(StoreKeys.createFeedTreeKey(record.getFeedTreeNode()), record.getFeedTreeNode());
            case COMPLETE_RESERVATION -> applyCompletion(record.getCompleteReservation(), transaction);
            case BOOTSTRAP -> applyBootstrap(record.getBootstrap(), transaction);
            case CONFIG_CHANGE ->
                applyConfigChange(record.getConfigChange(), record.getAddedSecretsList(), transaction);
            case ACTIVATE_SECRET -> state.getSecretTable().applyActivation(transaction);
            case DIRECTORY_CHANGE ->
                state.getConfigTable().applyDirectoryChange(record.getDirectoryChange(), transaction);
            case HORIZON_S -> {
                header.setHorizonS(record.getHorizonS());
                transaction.onDurable(() -> loads.moveHorizon(record.getHorizonS()));
            }
            case DOCUMENT ->
                transaction.put(Table.DOCUMENT.createKey(record.getDocument().getNameBytes()), record.getDocument());
            case GROUP ->
                transaction.put(
                        StoreKeys.createGroupKey(
                                record.getGroup().getCustomer(),
                                record.getGroup().getGroupId()),
                        record.getGroup());
            case TERMINATION ->
                transaction.put(
                        Table.TERMINATION.createKey(record.getTermination().getReservationIdBytes()),
                        record.getTermination());
            case DEPOSIT_CHUNK,
                    STAGED_DEPOSIT,
                    DEPOSITED_ROW,
                    RELATIONS_INDEXED,
                    IMPAIRMENT,
                    CONFIRMATION,
                    RECORD_NOT_SET -> {}
        }
        if (record.getUnreportedRequestIdsCount() > 0) {
            Stream.concat(record.getRelatedReservationsList().stream(), Stream.of(record.getReservation()))
                    .filter(row -> record.getUnreportedRequestIdsList().contains(row.getRequestId()))
                    .forEach(row -> events.addReservationEvent(
                            row.toBuilder()
                                    .setPhase(Reservation.Phase.CONFIRMED)
                                    .build(),
                            false,
                            header,
                            transaction));
        }
        for (OutageEvents lost : record.getUnreportedEventsList()) {
            lost.getEventsList()
                    .forEach(event ->
                            events.addCustomerEvent(lost.getCustomer(), event.toBuilder(), header, transaction));
        }
        if (record.getConfirmation()) {
            record.getRelatedReservationsList().stream()
                    .filter(old -> old.getReplacementReported()
                            && old.getReplacedBy()
                                    .equals(record.getReservation().getRequestId()))
                    .forEach(old -> events.addReservationEvent(
                            old.toBuilder().setPhase(Reservation.Phase.RELEASED).build(), false, header, transaction));
        }
        if (record.hasReservation()) {
            boolean wasOpen = openReservations.put(
                    record.getReservation(), record.hasImportRecord() || record.getConfirmation(), transaction);
            if (record.getImpairment() && !record.hasFeed()) {
                // Format version 2 has written the record, and its nodes have stored the event without a cause.
                events.addCustomerEvent(
                        record.getReservation().getCustomer(),
                        Event.newBuilder()
                                .setType(Event.Type.IMPAIRED)
                                .setRequestId(record.getReservation().getRequestId()),
                        header,
                        transaction);
            } else if (wasOpen
                    || record.hasImportRecord()
                    || record.getConfirmation()
                    || record.getImpairment()
                    || (record.getReservation().getPhase() == Reservation.Phase.RELEASED
                            && !record.getReservation().getReplacementReported())) {
                events.addReservationEvent(record.getReservation(), record.getImpairment(), header, transaction);
            }
        }
        for (int i = 0; i < record.getRelatedReservationsCount(); i++) {
            openReservations.put(record.getRelatedReservations(i), false, transaction);
        }
        if (record.getFeed().hasFeed()) {
            applyFeed(record.getFeed(), transaction);
        }
    }

    private void applyFeed(FeedRecord record, Transaction transaction) {
        Feed feed = record.getFeed();
        transaction.putFinal(StoreKeys.createFeedKey(feed.getCustomer(), feed.getFeedId()), feed);
        if (feed.getWatch().hasDueS()) {
            transaction.put(StoreKeys.createWatchKey(feed.getWatch()), feed.getWatch());
        } else if (feed.hasWatch()) {
            transaction.delete(StoreKeys.createWatchKey(feed.getWatch()));
        }
        record.getEventsList()
                .forEach(event -> events.addCustomerEvent(feed.getCustomer(), event.toBuilder(), header, transaction));
    }

    private void applyHold(LoggedHold hold, Transaction transaction) {
        loads.placeHold(hold, transaction);
        ledger.appendHold(hold, transaction);
    }

    private LoggedHold applyCommit(LoggedCommit commit, Transaction transaction) {
        LoggedHold hold = loads.resolveHold(commit.getHoldSeq(), Transition.COMMIT, transaction);
        ledger.appendCommit(hold, commit.getRecord(), transaction);
        return hold;
    }

    private void applyAbort(long holdSeq, Transaction transaction) {
        deposits.collectAbort(loads.resolveHold(holdSeq, Transition.ABORT, transaction), transaction);
    }

    private void applyCompletion(ByteString reservationKey, Transaction transaction) {
        events.addReservationEvent(openReservations.complete(reservationKey, transaction), false, header, transaction);
    }

    /** The leader has checked the free capacity from its own time on. A reservation that is released in the same record needs none. */
    private void applyImport(ImportRecord importRecord, Transaction transaction) {
        header.setRecoveredCount(header.getRecoveredCount() + 1);
        if (importRecord.hasHold()) {
            Hold hold = importRecord.getHold();
            LoggedHold logged = LoggedHold.fromMessage(hold);
            if (importRecord.getReplacesHold()) {
                loads.resolveHold(logged.getSeq(), Transition.ABORT, transaction);
            } else {
                ledger.appendDecision(hold.getDecision(), transaction);
            }
            loads.changeAllocation(logged.getLoad(), Transition.IMPORT, transaction);
            ledger.appendCommit(
                    logged, LoggedCommit.fromMessage(importRecord.getCommit()).getRecord(), transaction);
        }
        if (importRecord.hasRelease()) {
            applyRelease(importRecord.getRelease(), /* freesAllocation= */ true, transaction);
        } else if (importRecord.hasCredit()) {
            applyRelease(importRecord.getCredit(), /* freesAllocation= */ false, transaction);
        }
    }

    private void applyDecision(DecisionRecord record, Transaction transaction) {
        if (record.hasAbortedHoldSeq()) {
            applyAbort(record.getAbortedHoldSeq(), transaction);
        }
        if (record.hasDecision()) {
            ledger.appendDecision(record.getDecision(), transaction);
        }
        if (record.hasRefusal()) {
            transaction.putFinal(
                    Table.ATTEMPT_RECORD.createKey(record.getAttempt()),
                    AttemptRecord.newBuilder().setRefusal(record.getRefusal()).build());
        }
    }

    /** {@code release} is empty in the extension of a {@link LoggedRecord.Release}. */
    private void applyRelease(ReleaseRecord release, boolean freesAllocation, Transaction transaction) {
        if (release.hasAttemptRecord()) {
            applyRelease(EncodedRelease.fromMessage(release), freesAllocation, transaction);
        }
    }

    /** Without {@code freesAllocation}, {@code release} has the credit that was pending. */
    private void applyRelease(EncodedRelease release, boolean freesAllocation, Transaction transaction) {
        EncodedAttemptRecord released = release.attemptRecord();
        long holdSeq = released.getHoldSeq();
        if (freesAllocation) {
            loads.overlaps.onAllocationFreed(holdSeq, /* released= */ true, transaction);
            if (!released.isAllocationFreed()) {
                freeAllocation(released, transaction);
            }
            recentAttemptRecords.addRelease(released, transaction);
        }
        if (release.credit() == null) {
            transaction.insert(Table.PENDING_CREDIT.createKey(holdSeq), released.getHold());
        } else {
            ledger.appendCredit(release, transaction);
            if (ReleaseStatuses.isPresumed(released)) {
                transaction.insert(Table.PRESUMED_RELEASE.createKey(holdSeq), released.getHold());
            }
        }
        if (!freesAllocation) {
            transaction.delete(Table.PENDING_CREDIT.createKey(holdSeq));
        }
        // The origin reads the credit again, for its reservation.
        boolean isFinal =
                release.credit() != null && !released.getUpstreamDomain().isEmpty();
        putAttemptRecord(released, isFinal, transaction);
    }

    private void applyFreedAttemptRecord(AttemptRecord message, Transaction transaction) {
        EncodedAttemptRecord freed = EncodedAttemptRecord.fromMessage(message);
        loads.overlaps.onAllocationFreed(freed.getHoldSeq(), /* released= */ false, transaction);
        freeAllocation(freed, transaction);
        putAttemptRecord(freed, /* isFinal= */ false, transaction);
    }

    private void freeAllocation(EncodedAttemptRecord freed, Transaction transaction) {
        Load load = Load.fromAllocation((Allocation) EncodedMessage.decode(freed.getAllocation()));
        loads.changeAllocation(load, Transition.RELEASE, transaction);
        if (header.getDelayedHoldSeq() == freed.getHoldSeq()) {
            header.clearDelayedHoldSeq();
        } else {
            events.addFreedEvent(
                    freed.getAllocation().wrapInParent(Event.getDefaultInstance(), Event.ALLOCATION_FIELD_NUMBER),
                    header,
                    transaction);
        }
        transaction.addLedgerChange(new LedgerChange.Freed(freed.getHoldSeq(), load));
    }

    private void applyDelayedEvent(DelayedEvent event, Transaction transaction) {
        ByteString key = Table.DELAYED_EVENT.createKey(event.getAttempt());
        // The leader sees a put at once, and a delete only when it is durable.
        transaction.put(key, event);
        if (event.getPublished()) {
            transaction.delete(key);
            events.addFreedEvent(
                    Event.newBuilder().setAllocation(event.getAllocation()).build(), header, transaction);
        } else {
            header.setDelayedHoldSeq(event.getHoldSeq());
        }
    }

    private void applyLateReceipts(AttemptRecord message, Transaction transaction) {
        EncodedAttemptRecord updated = EncodedAttemptRecord.fromMessage(message);
        recentAttemptRecords.addRelease(updated, transaction);
        putAttemptRecord(updated, /* isFinal= */ false, transaction);
    }

    private void applyUpdatedAttemptRecord(AttemptRecord message, Transaction transaction) {
        EncodedAttemptRecord updated = EncodedAttemptRecord.fromMessage(message);
        if (message.hasReleasedAtS()) {
            transaction.delete(Table.PRESUMED_RELEASE.createKey(updated.getHoldSeq()));
            recentAttemptRecords.addCredit(updated, transaction);
        }
        putAttemptRecord(updated, /* isFinal= */ false, transaction);
    }

    private void applyAdjustment(AdjustmentRecord record, Transaction transaction) {
        EncodedAttemptRecord adjusted = EncodedAttemptRecord.fromMessage(record.getAttemptRecord());
        ledger.appendAdjustments(record, transaction);
        if (ReleaseStatuses.isPresumed(adjusted)) {
            transaction.put(Table.PRESUMED_RELEASE.createKey(adjusted.getHoldSeq()), adjusted.getHold());
        }
        putAttemptRecord(adjusted, /* isFinal= */ true, transaction);
    }

    /** {@code isFinal} means that the leader is not expected to read {@code changed} again. */
    private void putAttemptRecord(EncodedAttemptRecord changed, boolean isFinal, Transaction transaction) {
        ByteString key = Table.ATTEMPT_RECORD.createKey(changed.getAttempt());
        if (isFinal) {
            transaction.putFinal(key, changed.getRow());
        } else {
            transaction.put(key, changed.getRow());
        }
        BytesValue change = BorderIndex.createChange(header.getDecisionCount(), key, changed.getAttempt());
        for (String neighbourId : List.of(changed.getUpstreamDomain(), changed.getDownstreamDomain())) {
            if (!neighbourId.isEmpty()) {
                transaction.putFinal(BorderIndex.createChangeKey(neighbourId, change.getValue()), change);
            }
        }
    }

    private void applyBootstrap(BootstrapRecord bootstrap, Transaction transaction) {
        header.setFormatVersion(DomainState.FORMAT_VERSION)
                .setFeedsIndexed(bootstrap.getFeedsIndexed())
                .setFeedsReplayed(bootstrap.getFeedsReplayed())
                .setMacKeyHigh(bootstrap.getMacKeyHigh())
                .setMacKeyLow(bootstrap.getMacKeyLow());
        state.getSecretTable().applyBootstrap(transaction);
        state.getConfigTable().applyBootstrap(bootstrap.getConfig(), transaction);
    }

    private void applyConfigChange(ConfigChangeEntry entry, List<Secret> addedSecrets, Transaction transaction) {
        header.setConfigChangeCount(
                LedgerWriter.checkNextSeq("config change", entry.getSeq(), header.getConfigChangeCount()));
        transaction.insert(Table.CONFIG_CHANGE.createKey(entry.getSeq()), entry);
        state.getConfigTable().applyChange(entry, transaction);
        if (entry.getChange().hasAddSecrets()) {
            state.getSecretTable().applyAddition(entry.getChange().getAddSecrets(), addedSecrets, transaction);
        }
    }
}
