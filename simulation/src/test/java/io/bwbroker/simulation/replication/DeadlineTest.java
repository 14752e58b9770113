package io.bwbroker.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How a request's age changes the pacing delay of its entry. Each range includes the replication round. */
class DeadlineTest {
    private static final int KICKOFF_LOAD_PERCENT = 35;

    private final GroupFixture fixture = GroupFixture.startGroup(3, 1);

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "an idle machine adds no delay, 0, 0, 0, 3",
        "a new request waits for the pacing delay, 35, 0, 9, 12",
        "an older request waits for the rest of its budget, 35, 11, 3, 7",
        "an overdue request does not wait, 35, 150, 0, 3",
        "an origin whose clock is ahead costs the pacing delay, 35, -60000, 9, 12",
        "a saturated machine ignores deadlines, 100, 150, 40, 44"
    })
    void ageAndLoadSetTheDelay(String name, int loadPercent, long ageMs, long minDelayMs, long maxDelayMs) {
        setLoad(loadPercent);
        addRequest(ageMs);
        assertThat(waitForEntryCount(1)).isBetween(minDelayMs, maxDelayMs);
    }

    @Test
    void overdueRequestAdvancesTheEntryThatIsAlreadyScheduled() {
        setLoad(KICKOFF_LOAD_PERCENT);
        addRequest(0);
        fixture.scheduler.runFor(2);
        addRequest(150);
        assertThat(waitForEntryCount(1)).isBetween(0L, 3L);

        addRequest(0);
        assertThat(waitForEntryCount(2)).isBetween(9L, 12L);
    }

    private void setLoad(int loadPercent) {
        fixture.group.setProcessorLoadPercent(loadPercent);
        fixture.scheduler.runFor(500);
    }

    private void addRequest(long ageMs) {
        int leader = fixture.group.findLeader();
        SimulatedProcess process = fixture.group.getProcess(leader);
        HistoryStateMachine stateMachine = fixture.group.getStateMachine(leader);
        process.execute(() -> stateMachine.addRequest(process.getWallClockMs() - ageMs));
    }

    private long waitForEntryCount(int entryCount) {
        return fixture.waitUntil("the entry is applied", () -> fixture.getCommittedCount() == entryCount);
    }
}
