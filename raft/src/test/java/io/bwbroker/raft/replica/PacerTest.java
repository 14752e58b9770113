package io.bwbroker.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Properties;
import org.junit.jupiter.api.Test;

class PacerTest {
    private static final long IDLE_WAIT_NANOS = 100_000;

    private Pacer pacer = new Pacer(ReplicaOptions.DEFAULT);
    private long nowMs = 1000;

    /** Proposes each entry as early as allowed, and returns the delay after the last one. */
    private long runRounds(int roundCount, long roundMs, long processorWaitNanos) {
        for (int i = 0; i < roundCount; i++) {
            nowMs = Math.max(nowMs, pacer.getNextProposalMs());
            pacer.recordProposal(nowMs, processorWaitNanos);
            nowMs += roundMs;
        }
        return Math.max(0, pacer.getNextProposalMs() - nowMs);
    }

    @Test
    void slowRoundsAfterFastOnesCauseNoPause() {
        runRounds(100, 1, IDLE_WAIT_NANOS);
        assertThat(runRounds(100, 40, IDLE_WAIT_NANOS)).isZero();
    }

    @Test
    void intervalFollowsTheWaitForAProcessor() {
        assertThat(runRounds(10, 0, 550_000)).isEqualTo(20);
        assertThat(runRounds(10, 0, 5_000_000)).isEqualTo(40);
        assertThat(runRounds(1, 0, IDLE_WAIT_NANOS)).isZero();
    }

    @Test
    void keepsTheIntervalFromTheThirdEntryAfterAnIdleTime() {
        Properties properties = new Properties();
        properties.setProperty("bwbroker.minEntryIntervalMs", "10");
        pacer = new Pacer(ReplicaOptions.fromProperties(properties));
        assertThat(runRounds(1, 2, IDLE_WAIT_NANOS)).isZero();
        assertThat(runRounds(1, 2, IDLE_WAIT_NANOS)).isEqualTo(6);
        assertThat(runRounds(50, 2, IDLE_WAIT_NANOS)).isEqualTo(8);
        nowMs += 100;
        assertThat(runRounds(1, 2, IDLE_WAIT_NANOS)).isZero();
    }
}
