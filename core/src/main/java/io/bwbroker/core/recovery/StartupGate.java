package io.bwbroker.core.recovery;

import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.LogRecord;
import java.util.LinkedHashMap;
import java.util.Map;

/** Delays the calls of a domain whose nodes have all restarted, until a neighbour or the operator vouches for its state. It has no timeout. */
public final class StartupGate {
    private final LeaderLog log;
    private final Scheduler scheduler;
    private final Map<Object, Runnable> delayedTasks = new LinkedHashMap<>();
    private boolean closed;

    StartupGate(LeaderLog log, Scheduler scheduler) {
        this.log = log;
        this.scheduler = scheduler;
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
        if (!closed) {
            delayedTasks.values().forEach(scheduler::enqueue);
            delayedTasks.clear();
        }
    }
}
