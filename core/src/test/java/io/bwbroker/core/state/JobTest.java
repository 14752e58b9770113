package io.bwbroker.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What one turn of the {@link Scheduler} runs. The clock advances only in the steps. */
class JobTest {
    private long nowMs;
    private final Scheduler scheduler = new Scheduler(() -> nowMs);
    private final List<String> steps = new ArrayList<>();
    private boolean isNeeded = true;

    @Test
    void jobOfOnePageCompletesAtOnceHoweverLongItTakes() {
        startJob("a", Job.PAGE_SIZE, 1_000);

        assertThat(steps).hasSize(Job.PAGE_SIZE + 1).endsWith("a completed");
        assertThat(scheduler.getTimerDelayMs()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void ownersAlternateAndTheJobsOfOneOwnerRunInOrder() {
        startJob("a", 3 * Job.PAGE_SIZE, 0);
        startJob("a", 2 * Job.PAGE_SIZE, 0);
        startJob("b", 2 * Job.PAGE_SIZE, 0);

        assertThat(runTurn()).hasSize(Job.PAGE_SIZE).containsOnly("a");
        assertThat(runTurn()).hasSize(Job.PAGE_SIZE + 1).endsWith("b completed");
        assertThat(runTurn()).hasSize(Job.PAGE_SIZE + 1).endsWith("a completed");
        assertThat(scheduler.getTimerDelayMs()).isZero();
        assertThat(runTurn()).hasSize(Job.PAGE_SIZE + 1).endsWith("a completed");
        assertThat(scheduler.getTimerDelayMs()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void slowStepEndsItsPage() {
        startJob("a", 3 * Job.PAGE_SIZE, Job.MAX_PAGE_MS);

        assertThat(runTurn()).hasSize(1);
    }

    @Test
    void jobThatIsNotNeededIsDropped() {
        startJob("a", 2 * Job.PAGE_SIZE, 0);
        isNeeded = false;

        assertThat(runTurn()).isEmpty();
        assertThat(scheduler.getTimerDelayMs()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void burstOfTimersIsSpreadOverTurns() {
        for (int i = 0; i < 2 * LeaderLog.MAX_BATCH_MS; i++) {
            scheduler.schedule(0, () -> runStep("timer", 1));
        }

        assertThat(runTurn()).hasSize((int) LeaderLog.MAX_BATCH_MS);
        assertThat(scheduler.getTimerDelayMs()).isZero();
        assertThat(runTurn()).hasSize((int) LeaderLog.MAX_BATCH_MS);
    }

    private void startJob(String owner, int elementCount, long stepMs) {
        Job job = new Job(scheduler, () -> isNeeded);
        job.setOwner(owner);
        job.addSteps(Collections.nCopies(elementCount, owner), (String name) -> runStep(name, stepMs));
        job.start(() -> steps.add(owner + " completed"));
    }

    private void runStep(String name, long durationMs) {
        steps.add(name);
        nowMs += durationMs;
    }

    private List<String> runTurn() {
        steps.clear();
        scheduler.runTimers();
        return steps;
    }
}
