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
final class TurnScheduler {
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final EventLoop eventLoop;
    private final SequencedMap<Object, Queue<Runnable>> turnsByCaller = new LinkedHashMap<>();
    private long usedNanos;
    private long startNanos;
    private boolean running;
    private boolean paused;
    private boolean sliceScheduled;

    TurnScheduler(EventLoop eventLoop) {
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

    void endWork() {
        running = false;
        usedNanos += System.nanoTime() - startNanos;
        if (usedNanos >= SLICE_NANOS) {
            scheduleSlice();
        }
    }

    /** {@code turn} must return soon after {@link #hasTime} has become false. */
    void queueTurn(Object caller, Runnable turn) {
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
