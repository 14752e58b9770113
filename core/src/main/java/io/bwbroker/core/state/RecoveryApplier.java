package io.bwbroker.core.state;

import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.proto.DeferredRecord;
import io.bwbroker.proto.DepositTrim;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.RecoveryChange;
import io.bwbroker.proto.RecoveryState;
import io.bwbroker.proto.ScanStart;
import io.bwbroker.proto.StateHeader;

/** The effect of the log records that detect a loss of data and track the recovery from it. */
record RecoveryApplier(StateHeader.Builder header, LinkTable links, HoldTable holds, SecretTable secrets) {
    /**
     * Advances the position that the neighbours keep, for a record whose loss matters. Replicas may replay the entries before the first
     * epoch from different checkpoints, and an entry without a time is that of a restore, so neither counts.
     */
    void countRecord(boolean changesConfig, Transaction transaction) {
        if (header.getEpoch() != 0 && transaction.getTimeMs() != 0) {
            header.setRecordCount(header.getRecordCount() + 1)
                    .setConfigVersion(header.getConfigVersion() + (changesConfig ? 1 : 0));
        }
    }

    /** Receives every record. */
    void applyRecord(LogRecord record, Transaction transaction) {
        switch (record.getRecordCase()) {
            case RECOVERY_CHANGE -> applyRecoveryChange(record.getRecoveryChange(), transaction);
            case EPOCHS -> {
                header.setEpoch(record.getEpochs().getStartsList().getLast().getEpoch());
                transaction.put(Table.EPOCHS.getFirstKey(), record.getEpochs());
            }
            case VERIFIED_TERM -> {
                header.setVerifiedTerm(record.getVerifiedTerm());
                if (record.getVerifiedTerm() == 0) {
                    secrets.markLossStart(holds);
                    header.setUnverifiedStart(getIntactEnd());
                } else {
                    header.clearUnverifiedStart();
                }
            }
            case SEQ_FLOOR_MS ->
                header.setEventSeqFloor(
                        Math.max(header.getEventSeqFloor(), record.getSeqFloorMs() * EventTable.SEQS_PER_MS));
            case NEIGHBOUR_POSITION ->
                transaction.put(
                        Table.NEIGHBOUR_POSITION.createKey(
                                record.getNeighbourPosition().getNeighbourBytes()),
                        record.getNeighbourPosition());
            case WITNESS_STATE -> {
                transaction.put(Table.WITNESS_STATE.getFirstKey(), record.getWitnessState());
                countRecord(/* changesConfig= */ false, transaction);
            }
            case DEPOSIT_TRIM -> applyDepositTrim(record.getDepositTrim(), transaction);
            case DEFERRED_RECORD -> applyDeferredRecord(record.getDeferredRecord(), transaction);
            case VERIFIED_TIME_S, HORIZON_S, RELATIONS_INDEXED, DIRECTORY_CHANGE, RELEASE_CALL -> {}
            default ->
                countRecord(
                        record.hasConfigChange()
                                && !record.getConfigChange().getChange().hasRemoveOutage(),
                        transaction);
        }
    }

    private static void applyDepositTrim(DepositTrim trim, Transaction transaction) {
        trim.getChunkIdsList().forEach(id -> transaction.delete(StoreKeys.createDepositKey(trim.getNeighbour(), id)));
        transaction.put(Table.DEPOSIT_WINDOW.createKey(trim.getNeighbourBytes()), trim.getWindow());
    }

    /** Returns where a loss of everything that follows the present state would begin. */
    private ScanStart getIntactEnd() {
        return header.hasUnverifiedStart()
                ? header.getUnverifiedStart()
                : ScanStart.newBuilder()
                        .setDecisionSeq(holds.getLoggedHolds().stream()
                                .mapToLong(LoggedHold::getSeq)
                                .reduce(header.getDecisionCount() + 1, Math::min))
                        .setDepositId(header.getLastDepositId())
                        .build();
    }

    private void applyDeferredRecord(DeferredRecord row, Transaction transaction) {
        if (row.hasRecord()) {
            transaction.put(Table.DEFERRED_RECORD.createKey(row.getKey()), row);
        } else {
            transaction.delete(Table.DEFERRED_RECORD.createKey(row.getKey()));
        }
    }

    private void applyRecoveryChange(RecoveryChange change, Transaction transaction) {
        secrets.markLossStart(holds);
        RecoveryState previous = header.getRecovery();
        if (previous.getSuspended() && !change.getState().getSuspended()) {
            header.setSuspendedUntilMs(change.getTimeMs());
        }
        if (change.getIsRestore()) {
            header.setRecovery(
                    RecoveryStates.createSuspended(previous, change.getState().getAwaitsOperator(), 0)
                            .setScanStart(RecoveryStates.combineScanStarts(header, getIntactEnd())));
        } else if (change.hasState()) {
            header.setRecovery(change.getState());
        } else {
            header.clearRecovery();
        }
        if (change.getState().getIncarnation() > header.getIncarnation()) {
            header.setLastRecoveredDepositId(header.getLastDepositId());
        }
        header.setIncarnation(
                Math.max(header.getIncarnation(), change.getState().getIncarnation()));
        links.setBlockedLinks(header.getRecovery().getBlockedLinksList());
        transaction.onRollback(() -> links.setBlockedLinks(previous.getBlockedLinksList()));
    }
}
