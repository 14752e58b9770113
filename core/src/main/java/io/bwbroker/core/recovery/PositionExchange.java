package io.bwbroker.core.recovery;

import com.google.common.hash.HashFunction;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.signalling.DerivedKey;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.RecoveryStates;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.ConfigChangeEntry;
import io.bwbroker.proto.Epochs;
import io.bwbroker.proto.LogCounters;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.NeighbourPosition;
import io.bwbroker.proto.StateHeaderOrBuilder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Leaves this domain's signed log position with every neighbour, and keeps theirs. A position that returns and is not part of
 * this domain's history proves a rollback.
 */
final class PositionExchange {
    enum Loss {
        NONE,
        RECORDS,
        CONFIGURATION
    }

    /** Each announcement wakes every neighbour up. */
    private static final long MIN_INTERVAL_MS = 1000;

    /** A neighbour that keeps no deposits stores at most 128 bytes. */
    private static final int MAX_POSITION_BYTES = 8 << 10;

    private static final int MAX_EPOCH_COUNT = 64;

    private final DomainState state;
    private final LeaderLog log;
    private final Scheduler scheduler;
    private final BorderChannel channel;
    private final HashFunction mac;
    private final OperatorTokenRecovery tokens;
    /** An announcement overwrites the previous one, so it goes only to the neighbours whose evidence was examined. */
    private final SessionTable sessions;

    private LogCounters announced;
    private boolean throttled;
    private ConfigChangeEntry lastConfigChange = ConfigChangeEntry.getDefaultInstance();
    private long examinedChangeCount;

    PositionExchange(
            DomainState state,
            LeaderLog log,
            Scheduler scheduler,
            BorderChannel channel,
            SessionTable sessions,
            OperatorTokenRecovery tokens) {
        this.state = state;
        this.log = log;
        this.scheduler = scheduler;
        this.channel = channel;
        this.sessions = sessions;
        this.tokens = tokens;
        mac = DerivedKey.LOG_POSITION.createMac(state.getHeader());
        announced = getPosition();
    }

    /** Logs where this leadership begins, so that later records cannot make up for lost ones. */
    void startEpoch(long timeMs) {
        List<LogCounters> starts = listEpochStarts();
        LogCounters position = getPosition();
        log.append(LogRecord.newBuilder()
                .setEpochs(Epochs.newBuilder()
                        .addAllStarts(starts.subList(Math.max(0, starts.size() + 1 - MAX_EPOCH_COUNT), starts.size()))
                        .addStarts(position.toBuilder().setEpoch(Math.max(timeMs, position.getEpoch() + 1)))));
    }

    /** Returns the empty position unless this domain has signed {@code signed}. */
    LogCounters verifyPosition(ByteString signed) {
        if (signed.size() < Long.BYTES
                || !signPosition(signed.substring(Long.BYTES)).equals(signed)) {
            return LogCounters.getDefaultInstance();
        }
        try {
            return LogCounters.parseFrom(signed.substring(Long.BYTES));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("an authentic log position is malformed", e);
        }
    }

    /** Compares {@code position} with the point at which this domain's history leaves its epoch. */
    Loss findLoss(LogCounters position) {
        List<LogCounters> starts = listEpochStarts();
        LogCounters end = position.getEpoch() == state.getHeader().getEpoch()
                ? getPosition()
                : starts.stream()
                        .filter(start -> start.getEpoch() > position.getEpoch())
                        .findFirst()
                        .orElse(starts.getLast());
        if (position.getConfigVersion() > end.getConfigVersion() || lacksConfigChange(position)) {
            return Loss.CONFIGURATION;
        }
        // An epoch that precedes a full list may have been evicted from it.
        boolean lacksEpoch = position.getEpoch()
                        > (starts.size() < MAX_EPOCH_COUNT
                                ? 0
                                : starts.getFirst().getEpoch())
                && starts.stream().noneMatch(start -> start.getEpoch() == position.getEpoch());
        return lacksEpoch || position.getRecordCount() > end.getRecordCount() ? Loss.RECORDS : Loss.NONE;
    }

    private boolean lacksConfigChange(LogCounters position) {
        if (position.getConfigChangeSeq() == 0) {
            return false;
        }
        ConfigChangeEntry entry = findConfigChange(position.getConfigChangeSeq());
        return entry == null || entry.getTimeMs() != position.getConfigChangeTimeMs();
    }

    /** Returns the latest change that an operator has made, or the empty entry. */
    private ConfigChangeEntry getLastConfigChange() {
        long changeCount = state.getHeaderView().getConfigChangeCount();
        for (long seq = changeCount; seq > examinedChangeCount; seq--) {
            ConfigChangeEntry entry = findConfigChange(seq);
            if (entry != null
                    && !entry.getChange().hasRemoveOutage()
                    && !entry.getActor().equals(RollbackGuard.RESTORE_ACTOR)) {
                lastConfigChange = entry;
                break;
            }
        }
        examinedChangeCount = changeCount;
        return lastConfigChange;
    }

    private @Nullable ConfigChangeEntry findConfigChange(long seq) {
        return log.find(Table.CONFIG_CHANGE.createKey(seq), ConfigChangeEntry.parser());
    }

    /** Returns the last position of {@code neighbourId}, or the empty string. */
    ByteString getStoredPosition(String neighbourId) {
        NeighbourPosition row = log.find(
                Table.NEIGHBOUR_POSITION.createKey(ByteString.copyFromUtf8(neighbourId)), NeighbourPosition.parser());
        return row == null ? ByteString.EMPTY : row.getSignedPosition();
    }

    /** Acknowledges {@code positionId} unless it is 0. */
    void storePosition(String neighbourId, ByteString signed, long positionId) {
        if (signed.size() <= MAX_POSITION_BYTES && !signed.equals(getStoredPosition(neighbourId))) {
            log.append(LogRecord.newBuilder()
                    .setNeighbourPosition(NeighbourPosition.newBuilder()
                            .setNeighbour(neighbourId)
                            .setSignedPosition(signed)));
        }
        if (positionId != 0) {
            log.runWhenAllDurable(() ->
                    channel.sendMessage(neighbourId, BorderMessage.newBuilder().setStoredPositionId(positionId)));
        }
    }

    /** The caller has appended whatever follows from the neighbour's evidence. */
    void onEvidenceExamined(String neighbourId) {
        sessions.markHeard(neighbourId);
        sendPosition(List.of(neighbourId), /* needsAcknowledgement= */ false);
    }

    /** Called after every entry. */
    void announceIfDue() {
        StateHeaderOrBuilder header = state.getHeaderView();
        if (RecoveryStates.hasLostConfig(header.getRecovery())) {
            announced = LogCounters.getDefaultInstance();
        } else if (announced.getEpoch() == 0
                || header.getConfigVersion() != announced.getConfigVersion()
                || (!throttled && header.getRecordCount() != announced.getRecordCount())) {
            announced = getPosition();
            sendPosition(sessions.listHeard(), /* needsAcknowledgement= */ false);
            if (!throttled) {
                throttled = true;
                scheduler.schedule(MIN_INTERVAL_MS, () -> {
                    throttled = false;
                    announceIfDue();
                });
            }
        }
    }

    /** Until the operator resumes, the neighbours keep the position that shows a lost configuration, for a further restore. */
    void sendPosition(List<String> neighbourIds, boolean needsAcknowledgement) {
        if (RecoveryStates.hasLostConfig(state.getHeaderView().getRecovery())) {
            return;
        }
        ConfigChangeEntry change = getLastConfigChange();
        LogCounters position = getPosition().toBuilder()
                .setConfigChangeSeq(change.getSeq())
                .setConfigChangeTimeMs(change.getTimeMs())
                .build();
        ByteString shortPosition = signPosition(position.toByteString());
        LogCounters withNeighbours = position.toBuilder()
                .addAllNeighbourIds(state.getConfig().getTopology().getNeighbours(state.getDomainId()))
                .build();
        LogCounters withTokens = withNeighbours.toBuilder()
                .setOperatorTokens(tokens.sealTokens())
                .build();
        ByteString fullPosition = signPosition(
                (Long.BYTES + withTokens.getSerializedSize() <= MAX_POSITION_BYTES ? withTokens : withNeighbours)
                        .toByteString());
        log.runWhenAllDurable(() -> neighbourIds.forEach(id -> channel.sendMessage(
                id,
                BorderMessage.newBuilder()
                        .setSignedPosition(
                                sessions.keepsDeposits(id) && fullPosition.size() <= MAX_POSITION_BYTES
                                        ? fullPosition
                                        : shortPosition)
                        .setPositionId(needsAcknowledgement ? position.getRecordCount() : 0))));
    }

    private ByteString signPosition(ByteString position) {
        return ByteString.copyFrom(mac.hashBytes(position.toByteArray()).asBytes())
                .concat(position);
    }

    private LogCounters getPosition() {
        StateHeaderOrBuilder header = state.getHeaderView();
        return LogCounters.newBuilder()
                .setEpoch(header.getEpoch())
                .setRecordCount(header.getRecordCount())
                .setConfigVersion(header.getConfigVersion())
                .build();
    }

    private List<LogCounters> listEpochStarts() {
        Epochs epochs = log.find(Table.EPOCHS.getFirstKey(), Epochs.parser());
        return epochs == null ? List.of() : epochs.getStartsList();
    }
}
