package io.bwbroker.node.http.transport;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the time for which client input occupies an event loop. Work runs at once until it has used a time slice. The
 * rest waits for later iterations of the loop, in which the callers take turns, and within a caller its connections.
 */
public final class TurnScheduler {
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final EventLoop eventLoop;
    private final SequencedMap<Object, Queue<Runnable>> turnsByCaller = new LinkedHashMap<>();
    private long usedNanos;
    private long startNanos;
    private boolean running;
    private boolean paused;
    private boolean sliceScheduled;

    public TurnScheduler(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    boolean isRunning() {
        return running;
    }

    boolean hasTime() {
        return !paused && usedNanos + (running ? System.nanoTime() - startNanos : 0) < SLICE_NANOS;
    }

    /** While it is paused, all work waits. */
    void setPaused(boolean newPaused) {
        if (paused && !newPaused) {
            scheduleSlice();
        }
        paused = newPaused;
    }

    /** The time until {@link #endWork} counts toward the slice. Calls do not nest. */
    void beginWork() {
        running = true;
        startNanos = System.nanoTime();
    }

    private void addUsedTime() {
        running = false;
        usedNanos += System.nanoTime() - startNanos;
    }

    void endWork() {
        addUsedTime();
        if (usedNanos >= SLICE_NANOS) {
            scheduleSlice();
        }
    }

    /** Runs {@code work} at once and returns true, unless the slice is used up or other work waits. */
    public boolean tryRun(Runnable work) {
        if (running || !turnsByCaller.isEmpty() || !hasTime()) {
            return false;
        }
        beginWork();
        try {
            work.run();
        } finally {
            // Only a queued turn starts the next slice, so that the rest of this iteration's work is queued.
            addUsedTime();
        }
        return true;
    }

    /** {@code turn} must return soon after {@link #hasTime} has become false. */
    public void queueTurn(Object caller, Runnable turn) {
        turnsByCaller.computeIfAbsent(caller, _ -> new ArrayDeque<>()).add(turn);
        scheduleSlice();
    }

    private void scheduleSlice() {
        if (!sliceScheduled) {
            sliceScheduled = true;
            // A scheduled task, unlike a queued one, cannot run twice in one iteration of the loop.
            eventLoop.schedule(this::runSlice, 0, TimeUnit.NANOSECONDS);
        }
    }

    private void runSlice() {
        sliceScheduled = false;
        usedNanos = 0;
        beginWork();
        try {
            while (!turnsByCaller.isEmpty() && hasTime()) {
                Map.Entry<Object, Queue<Runnable>> entry = turnsByCaller.pollFirstEntry();
                Runnable turn = entry.getValue().remove();
                if (!entry.getValue().isEmpty()) {
                    turnsByCaller.put(entry.getKey(), entry.getValue());
                }
                turn.run();
            }
        } finally {
            endWork();
        }
    }
}
