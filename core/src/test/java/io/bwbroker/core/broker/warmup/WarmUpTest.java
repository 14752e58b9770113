package io.bwbroker.core.broker.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WarmUpTest {
    @Test
    void completesEveryMixedCall() {
        assertThat(WarmUp.runMixedCalls()).isEqualTo(280);
    }

    @Test
    void fillsBothRoutes() {
        assertThat(WarmUp.runSetups()).isEqualTo(20);
    }
}
