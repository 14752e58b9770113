package io.bwbroker.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
    private final Pacer pacer = new Pacer(ReplicaOptions.DEFAULT);

    private void recordRounds(long roundMs) {
        for (int i = 0; i < 100; i++) {
            pacer.recordRound(roundMs);
        }
    }

    @Test
    void distantGroupDoesNotPause() {
        recordRounds(40);
        assertThat(pacer.computePauseMs()).isZero();
    }

    @Test
    void pausesWhileRoundsExceedTheFastest() {
        recordRounds(1);
        recordRounds(40);
        assertThat(pacer.computePauseMs()).isEqualTo(ReplicaOptions.DEFAULT.maxPacingPauseMs());
        recordRounds(2);
        assertThat(pacer.computePauseMs()).isZero();
    }

    @Test
    void oneStallCausesNoPause() {
        recordRounds(2);
        pacer.recordRound(500);
        assertThat(pacer.computePauseMs()).isZero();
    }
}
