package io.bwbroker.node.http.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RetryDelayTest {
    private final RetryDelay delay = new RetryDelay(10_000);

    @Test
    void spreadsRetriesAtTwiceTheServedRate() {
        for (int index = 0; index < 500; index++) {
            delay.countServedRequest(10_500);
        }
        assertThat(shedRequests(1_000, 11_000)).isEqualTo(1);
        assertThat(shedRequests(2_000, 11_000)).isEqualTo(3);
    }

    @Test
    void isBoundedAndReturnsToOneSecond() {
        assertThat(shedRequests(1_000, 10_000)).isEqualTo(5);
        assertThat(shedRequests(100_000, 10_000)).isEqualTo(30);
        assertThat(shedRequests(1, 40_000)).isEqualTo(1);
    }

    private int shedRequests(int requestCount, long nowMs) {
        int delayS = 0;
        for (int index = 0; index < requestCount; index++) {
            delayS = delay.countShedRequest(nowMs);
        }
        return delayS;
    }
}
