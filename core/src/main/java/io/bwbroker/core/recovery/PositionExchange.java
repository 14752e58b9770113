package io.bwbroker.core.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.signalling.Keyring;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.RecoveryStates;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.witness.DepositStore;
import io.bwbroker.core.witness.WitnessTable;
import io.bwbroker.proto.ConfigChangeEntry;
import io.bwbroker.proto.Epochs;
import io.bwbroker.proto.LogCounters;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.StateHeaderOrBuilder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Signs this domain's log position, which the witnesses store. A position that returns and is not part of
 * this domain's history proves a rollback.
 */
final class PositionExchange {
    enum Loss {
        NONE,
        RECORDS,
        CONFIGURATION
    }

    /** Each announcement costs each witness a log entry. */
    private static final long MIN_INTERVAL_MS = 1000;

    private static final int MAX_EPOCH_COUNT = 64;

    private final DomainState state;
    private final LeaderLog log;
    private final Scheduler scheduler;
    private final Keyring keyring;
    private final OperatorTokenRecovery tokens;
    private final WitnessTable witnesses;

    private LogCounters announced;
    private boolean throttled;
    private ConfigChangeEntry lastConfigChange = ConfigChangeEntry.getDefaultInstance();
    private long examinedChangeCount;

    PositionExchange(
            DomainState state,
            LeaderLog log,
            Scheduler scheduler,
            WitnessTable witnesses,
            OperatorTokenRecovery tokens,
            Keyring keyring) {
        this.state = state;
        this.log = log;
        this.scheduler = scheduler;
        this.witnesses = witnesses;
        this.tokens = tokens;
        this.keyring = keyring;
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
                || keyring.listAcceptedKeys().stream()
                        .noneMatch(keys ->
                                signPosition(signed.substring(Long.BYTES), keys).equals(signed))) {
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
                    && !entry.getActor().equals(RecoveryManager.RESTORE_ACTOR)) {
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

    /** Called after every entry. {@code publisher} sends the present position. */
    void announceIfDue(Runnable publisher) {
        StateHeaderOrBuilder header = state.getHeaderView();
        if (RecoveryStates.hasLostConfig(header.getRecovery())) {
            announced = LogCounters.getDefaultInstance();
        } else if (announced.getEpoch() == 0
                || header.getConfigVersion() != announced.getConfigVersion()
                || (!throttled && header.getRecordCount() != announced.getRecordCount())) {
            announced = getPosition();
            publisher.run();
            if (!throttled) {
                throttled = true;
                scheduler.schedule(MIN_INTERVAL_MS, () -> {
                    throttled = false;
                    announceIfDue(publisher);
                });
            }
        }
    }

    /** Returns the empty string until the operator resumes, so that the witnesses keep the position that shows a lost configuration. */
    ByteString createSignedPosition() {
        if (RecoveryStates.hasLostConfig(state.getHeaderView().getRecovery())) {
            return ByteString.EMPTY;
        }
        ConfigChangeEntry change = getLastConfigChange();
        LogCounters.Builder position = getPosition().toBuilder()
                .setConfigChangeSeq(change.getSeq())
                .setConfigChangeTimeMs(change.getTimeMs())
                .setWitnesses(witnesses.getSet())
                .addAllNeighbourIds(state.getConfig().getTopology().getNeighbours(state.getDomainId()))
                .setOperatorTokens(tokens.sealTokens());
        SecretLists.addSecretIds(position, keyring);
        if (isTooLarge(position)) {
            position.clearOperatorTokens();
        }
        if (isTooLarge(position)) {
            position.clearNeighbourIds();
        }
        return signPosition(position.build().toByteString(), keyring.getActiveKeys());
    }

    private static boolean isTooLarge(LogCounters.Builder position) {
        return Long.BYTES + position.build().getSerializedSize() > DepositStore.MAX_POSITION_BYTES;
    }

    private static ByteString signPosition(ByteString position, Keyring.Keys keys) {
        return ByteString.copyFrom(
                        keys.positionMac().hashBytes(position.toByteArray()).asBytes())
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
