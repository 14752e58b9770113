package io.bwbroker.core.recovery;

import com.google.common.hash.HashFunction;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.signalling.DerivedKey;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.Epochs;
import io.bwbroker.proto.LogCounters;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.NeighbourPosition;
import io.bwbroker.proto.StateHeaderOrBuilder;
import java.util.List;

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

    private static final int MAX_POSITION_BYTES = 128;
    private static final int MAX_EPOCH_COUNT = 64;

    private final DomainState state;
    private final LeaderLog log;
    private final Scheduler scheduler;
    private final BorderChannel channel;
    private final HashFunction mac;
    /** An announcement overwrites the previous one, so it goes only to the neighbours whose evidence was examined. */
    private final SessionTable sessions;

    private LogCounters announced;
    private boolean throttled;

    PositionExchange(
            DomainState state, LeaderLog log, Scheduler scheduler, BorderChannel channel, SessionTable sessions) {
        this.state = state;
        this.log = log;
        this.scheduler = scheduler;
        this.channel = channel;
        this.sessions = sessions;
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
        return position.getConfigVersion() > end.getConfigVersion()
                ? Loss.CONFIGURATION
                : position.getRecordCount() > end.getRecordCount() ? Loss.RECORDS : Loss.NONE;
    }

    /** Returns the last position of {@code neighbourId}, or the empty string. */
    ByteString getStoredPosition(String neighbourId) {
        NeighbourPosition row = log.find(
                Table.NEIGHBOUR_POSITION.createKey(ByteString.copyFromUtf8(neighbourId)), NeighbourPosition.parser());
        return row == null ? ByteString.EMPTY : row.getSignedPosition();
    }

    void storePosition(String neighbourId, ByteString signed) {
        if (signed.size() <= MAX_POSITION_BYTES && !signed.equals(getStoredPosition(neighbourId))) {
            log.append(LogRecord.newBuilder()
                    .setNeighbourPosition(NeighbourPosition.newBuilder()
                            .setNeighbour(neighbourId)
                            .setSignedPosition(signed)));
        }
    }

    /** The caller has appended whatever follows from the neighbour's evidence. */
    void onEvidenceExamined(String neighbourId) {
        sessions.markHeard(neighbourId);
        sendPosition(List.of(neighbourId));
    }

    /** Called after every entry. */
    void announceIfDue() {
        StateHeaderOrBuilder header = state.getHeaderView();
        if (header.getConfigVersion() != announced.getConfigVersion()
                || (!throttled && header.getRecordCount() != announced.getRecordCount())) {
            announced = getPosition();
            sendPosition(sessions.listHeard());
            if (!throttled) {
                throttled = true;
                scheduler.schedule(MIN_INTERVAL_MS, () -> {
                    throttled = false;
                    announceIfDue();
                });
            }
        }
    }

    private void sendPosition(List<String> neighbourIds) {
        BorderMessage.Builder message = BorderMessage.newBuilder()
                .setSignedPosition(signPosition(getPosition().toByteString()));
        log.runWhenAllDurable(() -> neighbourIds.forEach(id -> channel.sendMessage(id, message)));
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
