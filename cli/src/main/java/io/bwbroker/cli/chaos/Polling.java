package io.bwbroker.cli.chaos;

import java.time.Duration;

/** Waits for conditions of the cluster. */
final class Polling {
    /** Generous, so that a slow machine fails no scenario. Promised time limits are checked separately. */
    static final Duration TIMEOUT = Duration.ofSeconds(90);

    private static final int PERIOD_MS = 25;

    interface Condition {
        boolean isMet() throws InterruptedException;
    }

    private Polling() {}

    /** Fails the scenario if {@code condition} is not met within {@link #TIMEOUT}. */
    static void waitUntil(String description, Condition condition) throws InterruptedException {
        if (!tryWaitUntil(TIMEOUT, condition)) {
            throw ScenarioException.createFailure("waited " + TIMEOUT.toSeconds() + " s in vain until " + description);
        }
    }

    static boolean tryWaitUntil(Duration timeout, Condition condition) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.isMet()) {
            if (measureElapsedMs(startNanos) > timeout.toMillis()) {
                return false;
            }
            Thread.sleep(PERIOD_MS);
        }
        return true;
    }

    static long measureElapsedMs(long startNanos) {
        return (System.nanoTime() - startNanos) / 1_000_000;
    }
}
