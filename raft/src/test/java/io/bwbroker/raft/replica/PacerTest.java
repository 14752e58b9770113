package io.bwbroker.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
    private Pacer pacer = new Pacer(10);
    private long nowMs = 1000;

    /** Proposes each entry as early as allowed, and returns the delay after the last one. */
    private long runRounds(int roundCount, long roundMs) {
        for (int i = 0; i < roundCount; i++) {
            nowMs = Math.max(nowMs, pacer.getNextProposalMs());
            pacer.recordProposal(nowMs);
            nowMs += roundMs;
        }
        return Math.max(0, pacer.getNextProposalMs() - nowMs);
    }

    @Test
    void slowRoundsAfterFastOnesCauseNoPause() {
        runRounds(100, 1);
        assertThat(runRounds(100, 40)).isZero();
    }

    @Test
    void keepsTheIntervalFromTheThirdEntryAfterAnIdleTime() {
        assertThat(runRounds(1, 2)).isZero();
        assertThat(runRounds(1, 2)).isEqualTo(6);
        assertThat(runRounds(50, 2)).isEqualTo(8);
        nowMs += 100;
        assertThat(runRounds(1, 2)).isZero();
    }
}
