package io.bwbroker.core.state;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** The timers, the follow-up tasks, the jobs and the outbox of one term of leadership. */
public final class Scheduler {
    private record Timer(long dueMs, long sequence, Runnable action) implements Comparable<Timer> {
        @Override
        public int compareTo(Timer other) {
            return dueMs != other.dueMs ? Long.compare(dueMs, other.dueMs) : Long.compare(sequence, other.sequence);
        }
    }

    /**
     * Runs a check at a fixed interval while there is work in flight. One check for all requests avoids a timer, and
     * a wake-up, for each of the many that finish in time.
     */
    public final class PeriodicCheck {
        private static final long INTERVAL_MS = 100;

        private final BooleanSupplier check;
        private boolean scheduled;

        private PeriodicCheck(BooleanSupplier check) {
            this.check = check;
        }

        public void ensureScheduled() {
            if (!scheduled) {
                scheduled = true;
                // Aligned, so that all checks share one wake-up.
                schedule(INTERVAL_MS - getMonotonicMs() % INTERVAL_MS, this::runCheck);
            }
        }

        private void runCheck() {
            scheduled = false;
            if (check.getAsBoolean()) {
                ensureScheduled();
            }
        }
    }

    private final LongSupplier monotonicClockMs;
    private final PriorityQueue<Timer> timers = new PriorityQueue<>();
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private final SequencedMap<Object, Queue<Job>> jobsByOwner = new LinkedHashMap<>();
    private final Outbox outbox = new Outbox(this);
    private final BackgroundShare backgroundShare = new BackgroundShare(this::getMonotonicMs);
    private long timerCount;

    public Scheduler(LongSupplier monotonicClockMs) {
        this.monotonicClockMs = monotonicClockMs;
    }

    public Outbox getOutbox() {
        return outbox;
    }

    public BackgroundShare getBackgroundShare() {
        return backgroundShare;
    }

    public long getMonotonicMs() {
        return monotonicClockMs.getAsLong();
    }

    public void schedule(long delayMs, Runnable action) {
        timers.add(new Timer(getMonotonicMs() + delayMs, timerCount++, action));
    }

    /** Runs {@code task} after the current handler has returned. */
    public void enqueue(Runnable task) {
        tasks.add(task);
    }

    /** {@code check} returns whether work is still in flight. */
    public PeriodicCheck createPeriodicCheck(BooleanSupplier check) {
        return new PeriodicCheck(check);
    }

    public void runTasks() {
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            task.run();
        }
    }

    /** Returns the milliseconds until the next timer or page is due, or {@code Long.MAX_VALUE}. */
    public long getTimerDelayMs() {
        if (!jobsByOwner.isEmpty()) {
            return 0;
        }
        return timers.isEmpty() ? Long.MAX_VALUE : Math.max(0, timers.element().dueMs - getMonotonicMs());
    }

    /** Runs one page of a job and one batch of the timers that are due, and returns {@link #getTimerDelayMs}. */
    public long runTimers() {
        runNextPage();
        long nowMs = getMonotonicMs();
        while (!timers.isEmpty()
                && timers.element().dueMs <= nowMs
                && getMonotonicMs() - nowMs < LeaderLog.MAX_BATCH_MS) {
            timers.remove().action.run();
            runTasks();
        }
        return getTimerDelayMs();
    }

    void addJob(Job job) {
        jobsByOwner.computeIfAbsent(job.getOwner(), _ -> new ArrayDeque<>()).add(job);
    }

    private void runNextPage() {
        Map.Entry<Object, Queue<Job>> first = jobsByOwner.firstEntry();
        if (first == null) {
            return;
        }
        Queue<Job> jobs = first.getValue();
        if (!jobs.element().resume()) {
            jobs.remove();
        }
        if (jobs.isEmpty()) {
            jobsByOwner.remove(first.getKey());
        } else {
            jobsByOwner.putLast(first.getKey(), jobs);
        }
        runTasks();
    }
}
