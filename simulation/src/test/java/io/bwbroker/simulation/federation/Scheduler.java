package io.bwbroker.simulation.federation;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Runs tasks in virtual time. It owns the only source of randomness, so a seed determines the whole run. */
public final class Scheduler {
    /** The Unix time at virtual time zero. */
    public static final long EPOCH_MS = 1_800_000_000_000L;

    private static final int MAX_STEPS_PER_INSTANT = 5_000_000;

    private record Event(long timeUs, long sequence, Runnable task) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeUs).thenComparingLong(Event::sequence));
    private final Random random;
    private long timeUs;
    private long scheduledCount;
    private int instantStepCount;
    private long traceHash;

    Scheduler(long seed) {
        // Consecutive seeds give java.util.Random nearly equal first values, so the seed is mixed first.
        random = new Random(new SplittableRandom(seed).nextLong());
    }

    public Random getRandom() {
        return random;
    }

    public boolean drawBoolean(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    public <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Returns a duration whose logarithm is uniform, so that every order of magnitude is equally likely. */
    public long drawDurationUs(long minUs, long maxUs) {
        return (long) (minUs * StrictMath.pow((double) maxUs / minUs, random.nextDouble()));
    }

    public long getTimeUs() {
        return timeUs;
    }

    public long getTimeMs() {
        return timeUs / 1000;
    }

    public void schedule(long delayUs, Runnable task) {
        events.add(new Event(timeUs + delayUs, scheduledCount++, task));
    }

    public void runForMs(long durationMs) {
        runUntil(() -> false, durationMs);
    }

    /** Returns whether {@code condition} became true within {@code timeoutMs}. */
    public boolean runUntil(BooleanSupplier condition, long timeoutMs) {
        long deadlineUs = timeUs + timeoutMs * 1000;
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.peek().timeUs() > deadlineUs) {
                timeUs = deadlineUs;
                return false;
            }
            Event event = events.remove();
            instantStepCount = event.timeUs() == timeUs ? instantStepCount + 1 : 0;
            if (instantStepCount > MAX_STEPS_PER_INSTANT) {
                throw new AssertionError("livelock: virtual time does not advance from timeUs=" + timeUs);
            }
            timeUs = event.timeUs();
            event.task().run();
        }
        return true;
    }

    /** Adds an observable event and its time to the hash that identifies the run. */
    void addToTrace(int contentHash) {
        traceHash = (traceHash * 1_000_003 + timeUs) * 1_000_003 + contentHash;
    }

    public long getTraceHash() {
        return traceHash;
    }
}
