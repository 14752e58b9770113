package io.bwbroker.core.recovery;

import com.google.common.collect.Iterables;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.signalling.FeatureLevels;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.RecentAttemptRecords;
import io.bwbroker.core.witness.Witnesses;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.BorderRecord;
import io.bwbroker.proto.Evidence;
import io.bwbroker.proto.LogCounters;
import io.bwbroker.proto.RecoveryState;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Exchanges evidence with the neighbours, and suspends the domain when one returns its signature on something that it does not know. */
final class RollbackDetector {
    /** Fits a frame, whatever another neighbour has put into the attempts. */
    private static final int MAX_EVIDENCE_BYTES = 192 << 10;

    private final DomainState state;
    private final BorderChannel channel;
    private final BorderRecords records;
    private final PositionExchange positions;
    private final StartupGate gate;
    private final DomainRecovery recovery;
    private final RecordImporter importer;
    private final DepositImporter deposits;
    private final Witnesses witnesses;
    private final NeighbourDirectory neighbours;
    private final OperatorTokenRecovery tokens;
    private final SecretRotation rotation;
    private final Runnable gateListener;
    private final Runnable rollbackListener;

    RollbackDetector(
            DomainState state,
            BorderChannel channel,
            BorderRecords records,
            PositionExchange positions,
            StartupGate gate,
            DomainRecovery recovery,
            RecordImporter importer,
            DepositImporter deposits,
            Witnesses witnesses,
            NeighbourDirectory neighbours,
            OperatorTokenRecovery tokens,
            SecretRotation rotation,
            Runnable gateListener,
            Runnable rollbackListener) {
        this.state = state;
        this.channel = channel;
        this.records = records;
        this.positions = positions;
        this.gate = gate;
        this.recovery = recovery;
        this.importer = importer;
        this.deposits = deposits;
        this.witnesses = witnesses;
        this.neighbours = neighbours;
        this.tokens = tokens;
        this.rotation = rotation;
        this.gateListener = gateListener;
        this.rollbackListener = rollbackListener;
    }

    void sendEvidence(String neighbourId) {
        Evidence.Builder evidence = witnesses
                .getStore()
                .createEvidence(neighbourId)
                .setFeatureLevel(FeatureLevels.CURRENT)
                .setIncomplete(recovery.lacksRecords())
                .setDepth(recovery.getDepth())
                .addAllReceiverLinkIds(neighbours.listBorderLinks(neighbourId, neighbourId))
                .addAllSenderLinkIds(
                        recovery.isSuspended() || gate.isClosed()
                                ? List.of()
                                : neighbours.listBorderLinks(neighbourId, state.getDomainId()));
        int freeBytes = addRecords(
                neighbourId,
                state.getRecentAttemptRecords().listAttemptRecords(neighbourId),
                MAX_EVIDENCE_BYTES,
                evidence::addRecords);
        addRecords(
                neighbourId, recovery.listRecentDeferredRecords(neighbourId), freeBytes, evidence::addDeferredRecords);
        channel.sendMessage(neighbourId, BorderMessage.newBuilder().setEvidence(evidence));
    }

    /** Passes those of {@code attemptRecords} that fit into {@code maxBytes} to {@code consumer}, and returns the remaining bytes. */
    private int addRecords(
            String neighbourId, Iterable<AttemptRecord> attemptRecords, int maxBytes, Consumer<BorderRecord> consumer) {
        int freeBytes = maxBytes;
        for (AttemptRecord attemptRecord : attemptRecords) {
            BorderRecord record = records.createRecord(attemptRecord, neighbourId);
            if (record.getSerializedSize() <= freeBytes) {
                freeBytes -= record.getSerializedSize();
                consumer.accept(record);
            }
        }
        return freeBytes;
    }

    void onEvidence(String neighbourId, Evidence evidence) {
        List<Long> missingIds = SecretLists.listMissingIds(
                evidence.getSignedPosition(),
                records.keyring(),
                state.getSecretTable().getSecrets());
        if (!missingIds.isEmpty()) {
            awaitSecrets(neighbourId, missingIds);
            return;
        }
        LogCounters position = positions.verifyPosition(evidence.getSignedPosition());
        neighbours.witnesses().importSet(position.getWitnesses());
        if (examinePosition(neighbourId, position)
                || examinePosition(neighbourId, deposits.findLostPosition(evidence.getLastDeposit()))) {
            return;
        }
        for (BorderRecord record : Iterables.concat(
                Iterables.limit(evidence.getRecordsList(), RecentAttemptRecords.MAX_ATTEMPT_RECORD_COUNT),
                Iterables.limit(evidence.getDeferredRecordsList(), RecentAttemptRecords.MAX_ATTEMPT_RECORD_COUNT))) {
            if (examineRecord(neighbourId, records.verifyRecord(records.addMissingReceipt(record), neighbourId))) {
                return;
            }
        }
        neighbours.sessions().markHeard(neighbourId);
        gate.addEvidence(neighbourId, evidence);
        openGateIfAttested();
        witnesses.getSelector().reviewWitnesses();
        if (position.getEpoch() != 0) {
            witnesses.getReplicator().updateFormerWitness(neighbourId, position.getWitnesses());
        }
        rotation.notifyNeighbours();
    }

    /** The rest of the evidence cannot be verified, so {@code neighbourId} stays unheard until the operator has added the secrets. */
    private void awaitSecrets(String neighbourId, List<Long> missingIds) {
        if (recovery.listMissingSecretIds().containsAll(missingIds)) {
            return;
        }
        channel.environment()
                .logEvent(
                        "secret_missing",
                        "",
                        neighbourId + " has seen the later secrets " + SecretRotation.formatIds(missingIds)
                                + "; run `carrier resume`");
        importer.participant().dropUnansweredHolds();
        // The rotation is a lost change of the configuration, whose version only the position shows.
        recovery.suspendAdmission(/* lostConfigVersion= */ 1, /* isRollback= */ !recovery.isSuspended());
        recovery.recordMissingSecrets(missingIds);
        rollbackListener.run();
    }

    void openGateIfAttested() {
        if (gate.advanceState()) {
            gateListener.run();
        }
    }

    /** Returns true if {@code position} proves a rollback, after which this instance is no longer used. */
    private boolean examinePosition(String neighbourId, LogCounters position) {
        PositionExchange.Loss loss = positions.findLoss(position);
        long lostConfigVersion =
                loss == PositionExchange.Loss.CONFIGURATION ? Math.max(1, position.getConfigVersion()) : 0;
        // A position from before the last recovery is news only once, so a neighbour cannot suspend the domain
        // repeatedly.
        boolean newLoss = loss != PositionExchange.Loss.NONE
                && position.getEpoch() >= state.getHeader().getIncarnation();
        boolean newConfigLoss = recovery.isPending(neighbourId)
                && lostConfigVersion > state.getHeader().getRecovery().getLostConfigVersion();
        List<String> formerNeighbourIds = lostConfigVersion > 0 ? position.getNeighbourIdsList() : List.of();
        if (recovery.isSuspended() && recovery.isPending(neighbourId)) {
            recovery.recordLostNeighbours(formerNeighbourIds);
        }
        if (!newLoss && !newConfigLoss) {
            return false;
        }
        if (lostConfigVersion > 0) {
            channel.environment()
                    .logEvent(
                            "configuration_lost",
                            "",
                            neighbourId + " has seen later changes; repeat them, then run `carrier resume`");
        }
        boolean restarts = newLoss || !recovery.isSuspended();
        if (restarts) {
            // The lost epoch is in the future if the clocks were set back.
            positions.startEpoch(position.getEpoch() + 1);
        }
        if (lostConfigVersion > 0 && (newLoss || isLostInRollback(position))) {
            tokens.importTokens(position);
        }
        if (restarts) {
            restartSuspended(neighbourId, "", "log position", lostConfigVersion, formerNeighbourIds, newLoss);
        } else {
            recovery.recordLostConfig(lostConfigVersion);
        }
        return restarts;
    }

    /** A position from before an earlier restore has operator tokens that this restore has replaced. */
    private boolean isLostInRollback(LogCounters position) {
        RecoveryState current = state.getHeaderView().getRecovery();
        return current.getFollowsRollback() && position.getEpoch() >= current.getPreviousIncarnation();
    }

    /** Returns true if {@code record} proves a rollback, after which this instance is no longer used. */
    boolean examineRecord(String neighbourId, @Nullable VerifiedRecord record) {
        if (record == null
                || recovery.isPending(neighbourId)
                || recovery.isDeferred(record.local())
                || !importer.provesLoss(record, neighbourId)) {
            return false;
        }
        // A neighbour could otherwise suspend the domain again and again with votes that an earlier loss has left it.
        long suspendedUntilMs = state.getHeader().getSuspendedUntilMs();
        if (record.getTimeMs() < suspendedUntilMs
                && suspendedUntilMs <= channel.environment().getDomainTimeMs()) {
            recovery.rescanNeighbour(neighbourId);
            return false;
        }
        restartSuspended(
                neighbourId,
                record.local().getReservationId(),
                "record of the attempt " + record.local().getAttemptId(),
                0,
                List.of(),
                /* isRollback= */ true);
        return true;
    }

    private void restartSuspended(
            String neighbourId,
            String reservationId,
            String subject,
            long lostConfigVersion,
            List<String> formerNeighbourIds,
            boolean isRollback) {
        channel.environment()
                .logEvent(
                        "rollback_detected",
                        reservationId,
                        neighbourId + " has this domain's signature on a lost " + subject);
        importer.participant().dropUnansweredHolds();
        recovery.suspendAdmission(lostConfigVersion, isRollback);
        recovery.recordLostNeighbours(formerNeighbourIds);
        neighbours.sessions().markHeard(neighbourId);
        rollbackListener.run();
    }
}
