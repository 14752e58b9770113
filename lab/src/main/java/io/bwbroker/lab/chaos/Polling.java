package io.bwbroker.lab.chaos;

import io.bwbroker.cli.support.Poller;
import java.time.Duration;

/** Waits for conditions of the cluster. */
final class Polling {
    /** Generous, so that a slow machine fails no scenario. Promised time limits are checked separately. */
    static final Duration TIMEOUT = Duration.ofSeconds(90);

    private static final int PERIOD_MS = 25;

    private Polling() {}

    /** Fails the scenario if {@code condition} is not met within {@link #TIMEOUT}. */
    static void waitUntil(String description, Poller.Source<Boolean> condition) throws InterruptedException {
        if (!tryWaitUntil(TIMEOUT, condition)) {
            throw ScenarioException.createFailure(
                    "timed out after " + TIMEOUT.toSeconds() + " s waiting until " + description);
        }
    }

    static boolean tryWaitUntil(Duration timeout, Poller.Source<Boolean> condition) throws InterruptedException {
        return new Poller(timeout, PERIOD_MS).waitUntil(condition);
    }

    static long measureElapsedMs(long startNanos) {
        return (System.nanoTime() - startNanos) / 1_000_000;
    }
}
