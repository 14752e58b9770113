package io.bwbroker.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SyncTimerTest {
    @Test
    void forgetsTheStartDelaysOfAPeakOnceItHasEnded() {
        AtomicLong timeNanos = new AtomicLong();
        SyncTimer timer = new SyncTimer(timeNanos::get);
        for (int i = 0; i < 200; i++) {
            timeNanos.addAndGet(40_000_000);
            timer.recordStartDelay(2_000_000);
            timer.recordSync(1);
        }
        assertThat(timer.getMeanStartDelayNanos()).isGreaterThan(1_800_000);

        timeNanos.addAndGet(100_000_000);
        timer.recordStartDelay(64_000);
        assertThat(timer.getMeanStartDelayNanos()).isEqualTo(1_000);
    }
}
