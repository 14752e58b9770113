package io.bwbroker.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SyncTimerTest {
    @Test
    void oneSlowSyncRaisesOnlyTheUpperBound() {
        SyncTimer timer = new SyncTimer(() -> 0);
        timer.recordSync(1);
        timer.recordSync(50);
        assertThat(timer.getLowerBoundMs()).isEqualTo(1);
        assertThat(timer.getUpperBoundMs()).isEqualTo(50);
        timer.recordSync(40);
        assertThat(timer.getLowerBoundMs()).isEqualTo(40);
    }
}
