package io.bwbroker.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RerouteWindowTest {
    private static final long SETUP_TARGET_MS = 100;

    private final RerouteWindow window = new RerouteWindow();

    @Test
    void doublesWithEachRoundOnAnIdlePath() {
        assertThat(runRound(25, 0)).isEqualTo(16);
        assertThat(runRound(25, 0)).isEqualTo(32);
    }

    @Test
    void shrinksAboveTheTargetOfSetups() {
        runRound(25, 0);
        assertThat(runRound(SETUP_TARGET_MS * 3 / 2, 0)).isEqualTo(8);
    }

    @Test
    void keepsAnEqualShareUnderOverload() {
        assertThat(runRound(10 * SETUP_TARGET_MS, 50)).isEqualTo(50);
        assertThat(runRound(10 * SETUP_TARGET_MS, 0)).isEqualTo(4);
    }

    private int runRound(long roundTripMs, int activeSetupCount) {
        for (int remainingCount = window.getSize(); remainingCount > 0; remainingCount--) {
            window.recordRoundTrip(roundTripMs, SETUP_TARGET_MS, window.getSize(), activeSetupCount);
        }
        return window.getSize();
    }
}
