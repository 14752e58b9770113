package io.bwbroker.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentLatencyTest {
    private final RecentLatency latency = new RecentLatency();

    @Test
    void standingQueueStretchesTheInterval() {
        latency.addSample(9800, 10_000);
        assertThat(latency.getRetransmissionIntervalMs(300, 0, 10_000)).isEqualTo(600);
    }

    @Test
    void queueOnOnePathStretchesTheInterval() {
        latency.addSample(9990, 10_000);
        latency.addSample(9500, 10_000);
        assertThat(latency.getRetransmissionIntervalMs(300, 0, 10_000)).isEqualTo(1500);
    }

    @Test
    void oldExchangeBacksOff() {
        latency.addSample(9990, 10_000);
        assertThat(latency.getRetransmissionIntervalMs(300, 100, 10_000)).isEqualTo(300);
        assertThat(latency.getRetransmissionIntervalMs(300, 3000, 10_000)).isEqualTo(1500);
        assertThat(latency.getRetransmissionIntervalMs(300, 60_000, 10_000)).isEqualTo(2000);
    }
}
