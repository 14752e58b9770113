package io.bwbroker.node.http.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RetryDelayTest {
    @Test
    void growsWithTheRateOfSheddingAndReturnsToOneSecond() {
        RetryDelay delay = new RetryDelay();
        assertThat(delay.countShedRequest(10_000)).isEqualTo(1);
        for (int i = 0; i < 1000; i++) {
            delay.countShedRequest(10_500);
        }
        assertThat(delay.countShedRequest(11_200)).isEqualTo(5);
        assertThat(delay.countShedRequest(14_000)).isEqualTo(1);
    }
}
