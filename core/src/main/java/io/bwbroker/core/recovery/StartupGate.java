package io.bwbroker.core.recovery;

import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Outbox;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.BorderMessage;
import io.bwbroker.proto.LogRecord;
import java.util.LinkedHashMap;
import java.util.Map;

/** Delays the calls of a domain whose nodes have all restarted, until a neighbour or the operator vouches for its state. It has no timeout. */
public final class StartupGate {
    private final LeaderLog log;
    private final Scheduler scheduler;
    private final Map<Object, Runnable> delayedTasks = new LinkedHashMap<>();
    private final Outbox.Entry evidenceRequest;
    private boolean closed;

    StartupGate(LeaderLog log, Scheduler scheduler, BorderChannel channel, SessionTable sessions) {
        this.log = log;
        this.scheduler = scheduler;
        this.evidenceRequest = new Outbox.Entry() {
            @Override
            protected void send() {
                sessions.listConnected()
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
