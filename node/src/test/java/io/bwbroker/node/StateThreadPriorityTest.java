package io.bwbroker.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateThreadPriorityTest {
    private static final long NANOS_PER_PERCENT = 10_000_000;

    private final Path file;
    private final StateThreadPriority priority;
    private final List<Integer> niceChanges = new ArrayList<>();
    private boolean permitted = true;
    private long nowNanos;
    private long runNanos;
    private long waitNanos;

    StateThreadPriorityTest(@TempDir Path directory) {
        file = directory.resolve("schedstat");
        priority = new StateThreadPriority(file, change -> niceChanges.add(change) && permitted, 0);
    }

    private void runSecond(int runPercent, int waitPercent) throws IOException {
        runNanos += runPercent * NANOS_PER_PERCENT;
        waitNanos += waitPercent * NANOS_PER_PERCENT;
        Files.writeString(file, runNanos + " " + waitNanos + " 7\n");
        iterateAfterOneSecond();
    }

    private void iterateAfterOneSecond() {
        nowNanos += 100 * NANOS_PER_PERCENT;
        for (int index = 0; index < 100; index++) {
            priority.updatePriority(nowNanos);
        }
    }

    @Test
    void raisesABusyThreadThatWaitsUntilItIsNoLongerBusy() throws IOException {
        runSecond(90, 5);
        runSecond(30, 60);
        assertThat(niceChanges).isEmpty();

        runSecond(50, 40);
        runSecond(30, 0);
        assertThat(niceChanges).containsExactly(-10);

        runSecond(20, 0);
        assertThat(niceChanges).containsExactly(-10, 10);
    }

    @Test
    void triesOnlyOnceWithoutThePermission() throws IOException {
        permitted = false;

        runSecond(50, 40);
        runSecond(0, 0);
        runSecond(50, 40);

        assertThat(niceChanges).containsExactly(-10);
    }

    @Test
    void restoresThePriorityWithoutStatistics() throws IOException {
        runSecond(50, 40);

        Files.delete(file);
        iterateAfterOneSecond();

        assertThat(niceChanges).containsExactly(-10, 10);
    }
}
