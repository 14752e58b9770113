package io.bwbroker.core.recovery;

import com.google.common.collect.EvictingQueue;
import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.RecoveredOrigins;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Floods the news that a domain has recovered, so that the owners of links and the origins compare their outages again. It is not
 * logged: a new session repeats it, and a repetition does no harm.
 */
final class RecoveryGossip {
    /** Two IDs of one origin that travel at the same time must not replace each other forever. */
    private static final int REMEMBERED_ID_COUNT = 16;

    private final DomainState state;
    private final BorderChannel channel;
    private final Consumer<String> recoveryListener;
    private final Scheduler.PeriodicCheck relayCheck;
    private final Map<String, Queue<Long>> idsByOrigin = new TreeMap<>();
    private final Set<String> changedOrigins = new TreeSet<>();

    /** {@code recoveryListener} receives the ID of each origin that has recovered. */
    RecoveryGossip(DomainState state, Scheduler scheduler, BorderChannel channel, Consumer<String> recoveryListener) {
        this.state = state;
        this.channel = channel;
        this.recoveryListener = recoveryListener;
        relayCheck = scheduler.createPeriodicCheck(this::relayChanges);
    }

    void addRecovery(String originId, long recoveryId) {
        if (state.getConfig().getTopology().getNeighbours(originId).isEmpty()) {
            return;
        }
        Queue<Long> ids = idsByOrigin.computeIfAbsent(originId, _ -> EvictingQueue.create(REMEMBERED_ID_COUNT));
        if (!ids.contains(recoveryId)) {
            ids.add(recoveryId);
            changedOrigins.add(originId);
            relayCheck.ensureScheduled();
        }
    }

    void onNeighbourConnected(String neighbourId) {
        sendRecoveries(neighbourId, idsByOrigin.keySet());
    }

    /** The interval of the check bounds what a neighbour can make the federation do. */
    private boolean relayChanges() {
        state.getConfig()
                .getTopology()
                .getNeighbours(state.getDomainId())
                .forEach(id -> sendRecoveries(id, changedOrigins));
        changedOrigins.forEach(recoveryListener);
        changedOrigins.clear();
        return false;
    }

    private void sendRecoveries(String neighbourId, Set<String> originIds) {
        if (!originIds.isEmpty()) {
            RecoveredOrigins.Builder origins = RecoveredOrigins.newBuilder();
            originIds.forEach(id -> origins.putRecoveryIds(
                    id, List.copyOf(Objects.requireNonNull(idsByOrigin.get(id))).getLast()));
            channel.sendMessage(neighbourId, BorderMessage.newBuilder().setRecoveredOrigins(origins));
        }
    }
}
