package io.bwbroker.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Properties;
import org.junit.jupiter.api.Test;

class PacerTest {
    private Pacer pacer = new Pacer(ReplicaOptions.DEFAULT);
    private long nowMs = 1000;

    /** Proposes each entry as early as allowed, and returns the delay after the last one. */
    private long runRounds(int roundCount, long roundMs) {
        for (int i = 0; i < roundCount; i++) {
            nowMs = Math.max(nowMs, pacer.getNextProposalMs());
            pacer.recordProposal(nowMs);
            nowMs += roundMs;
            pacer.recordCommit(nowMs);
        }
        return Math.max(0, pacer.getNextProposalMs() - nowMs);
    }

    @Test
    void distantGroupDoesNotPause() {
        runRounds(1, 20);
        assertThat(runRounds(100, 40)).isZero();
    }

    @Test
    void pausesWhileRoundsExceedTheFastest() {
        runRounds(1, 1);
        assertThat(runRounds(100, 40)).isEqualTo(ReplicaOptions.DEFAULT.maxPacingPauseMs());
        assertThat(runRounds(100, 2)).isZero();
    }

    @Test
    void oneStallCausesNoPause() {
        runRounds(100, 2);
        assertThat(runRounds(1, 500)).isZero();
    }

    @Test
    void keepsTheIntervalFromTheThirdEntryAfterAnIdleTime() {
        Properties properties = new Properties();
        properties.setProperty("bwbroker.minEntryIntervalMs", "10");
        pacer = new Pacer(ReplicaOptions.fromProperties(properties));
        assertThat(runRounds(1, 2)).isZero();
        assertThat(runRounds(1, 2)).isEqualTo(6);
        assertThat(runRounds(50, 2)).isEqualTo(8);
        nowMs += 100;
        assertThat(runRounds(1, 2)).isZero();
    }
}
