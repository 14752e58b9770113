package io.bwbroker.core.recovery;

import io.bwbroker.core.signalling.BorderChannel;
import io.bwbroker.core.signalling.SessionTable;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.Evidence;
import io.bwbroker.proto.LogRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Delays the calls of a domain whose nodes have all restarted, until a quorum of the witnesses and every neighbour that is neither absent nor
 * written off have attested its state, or the operator has. Each neighbour knows only its own border. The gate has no timeout.
 */
public final class StartupGate {
    private final LeaderLog log;
    private final Scheduler scheduler;
    private final Map<Object, Runnable> delayedTasks = new LinkedHashMap<>();
    private final Outbox.Entry evidenceRequest;
    private final SessionTable sessions;
    private final NeighbourDirectory neighbours;

    /** The neighbours whose latest evidence is complete and shows no loss. */
    private final Set<String> attestingIds = new HashSet<>();

    /** The latest {@code BorderStatus.depth} of each neighbour whose evidence shows no loss. */
    private final Map<String, Integer> depthsByNeighbour = new HashMap<>();

    private boolean closed;
    private boolean resolvingHolds;
    private boolean hasWitnessQuorum;

    StartupGate(
            LeaderLog log,
            Scheduler scheduler,
            BorderChannel channel,
            SessionTable sessions,
            NeighbourDirectory neighbours) {
        this.log = log;
        this.sessions = sessions;
        this.neighbours = neighbours;
        this.scheduler = scheduler;
        this.evidenceRequest = new Outbox.Entry() {
            @Override
            protected void send() {
                listAwaitedNeighbours().stream()
                        .filter(sessions::isConnected)
                        .forEach(id -> channel.sendMessage(
                                id, BorderMessage.newBuilder().setEvidenceRequest(true)));
            }

            // Empty, because a new session brings the evidence without a request.
            @Override
            protected String getNeighbourId() {
                return "";
            }
        };
    }

    public boolean isClosed() {
        return closed;
    }

    /** Returns whether the attempts in progress may be finished. An unreachable neighbour must not keep the holds of another border. */
    boolean isResolvingHolds() {
        return !closed || resolvingHolds;
    }

    /** Returns whether the state may lack an answer that only the witnesses know. */
    boolean awaitsWitnesses() {
        return closed && !hasWitnessQuorum;
    }

    /** Returns the neighbours that keep the gate closed. */
    List<String> listAwaitedNeighbours() {
        if (!closed) {
            return List.of();
        }
        Set<String> witnessIds = listAwaitedWitnesses();
        return neighbours.getNeighbours().stream()
                .filter(id -> !attestingIds.contains(id)
                        && !neighbours.isWrittenOff(id)
                        && (!neighbours.witnesses().isAbsent(id) || witnessIds.contains(id)))
                .toList();
    }

    Set<String> listAwaitedWitnesses() {
        return closed ? neighbours.listAwaitedWitnesses(this::hasEvidence) : Set.of();
    }

    boolean hasEvidence(String neighbourId) {
        return depthsByNeighbour.containsKey(neighbourId);
    }

    /** Returns this gate's bound for {@code BorderStatus.depth}. A recovering neighbour needs it to grow before it can attest. */
    int getDepth() {
        return listAwaitedNeighbours().stream()
                .mapToInt(id -> 1 + depthsByNeighbour.getOrDefault(id, -1))
                .reduce(NeighbourScan.FULL_DEPTH, Math::min);
    }

    /** {@code evidence} shows no loss. */
    void addEvidence(String neighbourId, Evidence evidence) {
        depthsByNeighbour.put(neighbourId, 0);
        updateDepth(neighbourId, evidence.getDepth());
        if (evidence.getIncomplete()) {
            attestingIds.remove(neighbourId);
        } else {
            attestingIds.add(neighbourId);
        }
    }

    void updateDepth(String neighbourId, int depth) {
        depthsByNeighbour.replace(neighbourId, Math.clamp(depth, 0, NeighbourScan.FULL_DEPTH));
    }

    /** Opens the gate as far as the evidence permits, and returns whether it has changed. */
    boolean advanceState() {
        if (!closed) {
            return false;
        }
        List<String> awaitedIds = listAwaitedNeighbours();
        if (awaitedIds.isEmpty()) {
            setClosed(false);
            return true;
        }
        hasWitnessQuorum |= listAwaitedWitnesses().isEmpty();
        if (resolvingHolds) {
            return false;
        }
        // The evidence of an open session is in flight.
        List<String> expectedIds = hasWitnessQuorum || !attestingIds.isEmpty() ? sessions.listConnected() : awaitedIds;
        resolvingHolds = depthsByNeighbour.keySet().containsAll(expectedIds) || neighbours.hasIncompleteWriteOff();
        return resolvingHolds;
    }

    /** Runs {@code task} when the closed gate opens, unless {@link #cancelTask} gets {@code key} first. */
    public void delayTask(Object key, Runnable task) {
        delayedTasks.put(key, task);
    }

    /** Returns whether the task was still delayed. */
    public boolean cancelTask(Object key) {
        return delayedTasks.remove(key) != null;
    }

    /** The record tells the next leader whether it must wait too. */
    void setClosed(boolean newClosed) {
        closed = newClosed;
        log.append(LogRecord.newBuilder().setVerifiedTerm(closed ? 0 : log.getTerm()))
                .markAwaited();
        if (closed) {
            scheduler.getOutbox().add(evidenceRequest);
        } else {
            evidenceRequest.cancel();
            delayedTasks.values().forEach(scheduler::enqueue);
            delayedTasks.clear();
        }
    }
}
