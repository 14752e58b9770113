package io.bwbroker.node.http.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RetryDelayTest {
    private final RetryDelay delay = new RetryDelay(10_000);

    @Test
    void spreadsRetriesAtTwiceTheServedRate() {
        for (int index = 0; index < 2_000; index++) {
            delay.countServedRequest(10_500);
        }
        assertThat(shedRequests(4_000, 11_000)).isEqualTo(1);
        assertThat(shedRequests(8_000, 11_000)).isEqualTo(3);
    }

    @Test
    void isBoundedAndReturnsToOneSecond() {
        assertThat(shedRequests(5_000, 10_000)).isEqualTo(5);
        assertThat(shedRequests(100_000, 10_000)).isEqualTo(10);
        assertThat(shedRequests(1, 20_000)).isEqualTo(1);
    }

    @Test
    void slowSecondDoesNotLengthenTheDelays() {
        for (int index = 0; index < 5_000; index++) {
            delay.countServedRequest(10_500);
        }
        delay.countServedRequest(11_000);
        assertThat(shedRequests(8_000, 12_000)).isEqualTo(1);
    }

    private int shedRequests(int requestCount, long nowMs) {
        int delayS = 0;
        for (int index = 0; index < requestCount; index++) {
            delayS = delay.countShedRequest(nowMs);
        }
        return delayS;
    }
}
