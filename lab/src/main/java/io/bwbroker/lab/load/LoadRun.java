package io.bwbroker.lab.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One run of open-loop or closed-loop load, created on the thread that calls its {@code run} method. */
public final class LoadRun {
    /** Send times are rounded up to a tick, which grows with the rate so that calls share wake-ups and TLS records. */
    private static final long MIN_TICK_NANOS = 500_000;

    private static final long MAX_TICK_NANOS = 2_000_000;
    private static final double MAX_TICK_RATE_PER_S = 40_000;
    /** Calls reach their event loops in batches, up to this long before they are due. */
    private static final long LOOKAHEAD_NANOS = 20_000_000;

    private static final int DRAIN_POLL_PERIOD_MS = 5;

    private final LoadClient client;
    private final Supplier<LoadCall> calls;
    private final Consumer<Answer> answerListener;
    private final Consumer<String> progressListener;
    private volatile boolean stopRequested;
    private volatile boolean cancelled;

    /**
     * @param answerListener receives each final answer, on an event loop
     * @param progressListener receives one line of text each second, on a timer thread
     */
    public LoadRun(
            LoadClient client,
            Supplier<LoadCall> calls,
            Consumer<Answer> answerListener,
            Consumer<String> progressListener) {
        this.client = client;
        this.calls = calls;
        this.answerListener = answerListener;
        this.progressListener = progressListener;
    }

    /** Ends the sending of an open-loop run early. The run still waits for its open calls. Thread-safe. */
    public void requestStop() {
        stopRequested = true;
    }

    /** Ends an open-loop run without waiting for its open calls. Thread-safe. */
    public void cancel() {
        cancelled = true;
        requestStop();
    }

    /** Sends calls at Poisson arrival times, however slow the answers are, and waits for all final answers. */
    public LoadReport runOpenLoop(double ratePerS, Duration duration, long seed) throws InterruptedException {
        SplittableRandom random = new SplittableRandom(seed);
        long tickNanos =
                Math.clamp((long) (MAX_TICK_NANOS * ratePerS / MAX_TICK_RATE_PER_S), MIN_TICK_NANOS, MAX_TICK_NANOS);
        return measureRun((statistics, startNanos) -> {
            double offsetNanos = 0;
            while (!stopRequested && offsetNanos < duration.toNanos()) {
                long scheduledNanos = startNanos + (long) offsetNanos;
                long remainingNanos = scheduledNanos - System.nanoTime();
                if (remainingNanos > LOOKAHEAD_NANOS) {
                    LockSupport.parkNanos(remainingNanos - LOOKAHEAD_NANOS / 2);
                } else {
                    scheduleCall(statistics, scheduledNanos, tickNanos);
                    offsetNanos += random.nextExponential() * 1e9 / ratePerS;
                }
            }
        });
    }

    /** Sends {@code callCount} calls with at most {@code concurrency} open, and waits for all final answers. */
    public LoadReport runClosedLoop(long callCount, int concurrency) throws InterruptedException {
        Semaphore permits = new Semaphore(concurrency);
        return measureRun((statistics, startNanos) -> {
            for (long index = 0; index < callCount; index++) {
                permits.acquire();
                statistics.recordCall();
                sendCall(calls.get(), statistics, System.nanoTime(), permits::release);
            }
        });
    }

    private interface Sender {
        void sendCalls(LoadStatistics statistics, long startNanos) throws InterruptedException;
    }

    private LoadReport measureRun(Sender sender) throws InterruptedException {
        LoadClient.RetryCounts retriesBefore = client.getRetryCounts();
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            long startNanos = System.nanoTime();
            LoadStatistics statistics = new LoadStatistics(startNanos);
            timer.scheduleAtFixedRate(() -> progressListener.accept(statistics.describeProgress()), 1, 1, SECONDS);
            sender.sendCalls(statistics, startNanos);
            while (!cancelled && statistics.countOpenCalls() > 0) {
                Thread.sleep(DRAIN_POLL_PERIOD_MS);
            }
            return statistics.createReport(client.getRetryCounts().subtract(retriesBefore));
        }
    }

    private void scheduleCall(LoadStatistics statistics, long scheduledNanos, long tickNanos) {
        LoadCall call = calls.get();
        statistics.recordCall();
        long sendNanos = Math.ceilDiv(scheduledNanos, tickNanos) * tickNanos;
        client.getEventLoop(call.domain())
                .schedule(
                        () -> sendCall(call, statistics, scheduledNanos, () -> {}),
                        sendNanos - System.nanoTime(),
                        NANOSECONDS);
    }

    private void sendCall(LoadCall call, LoadStatistics statistics, long scheduledNanos, Runnable completionListener) {
        statistics.recordLag(System.nanoTime() - scheduledNanos);
        client.sendCall(call, answer -> {
            answerListener.accept(answer);
            statistics.recordAnswer(scheduledNanos, answer);
            completionListener.run();
        });
    }
}
