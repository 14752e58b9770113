package io.bwbroker.core.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.broker.OverloadModel.Client;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The windows toward a neighbour that is 150 ms away, so that a setup takes at least {@link #FLOOR_MS}. All times are virtual. */
class DistantFlowControlTest {
    private static final long FLOOR_MS = 600;

    @ParameterizedTest
    @CsvSource({"1, 10", "3, 150"})
    void firstBurstStartsAtItsRate(int requestsPerMs, long maxWaitMs) {
        OverloadModel model = createModel(1);
        Client client = model.createClient("jelvane", "z");

        model.runFor(2000, () -> client.reserve(requestsPerMs));
        assertThat(client.maxLatencyMs).isBetween(FLOOR_MS, FLOOR_MS + maxWaitMs);
        client.maxLatencyMs = 0;
        model.runFor(4000, () -> client.reserve(requestsPerMs));

        assertThat(client.maxLatencyMs).isBetween(FLOOR_MS, FLOOR_MS + 10);
    }

    @ParameterizedTest
    @CsvSource({"1, 3", "1, 10", "35, 3"})
    void floodKeepsGoodputAndServesOthers(int originCount, int overloadFactor) {
        OverloadModel model = createModel(originCount);
        model.hub.setupsPerS = 1000;
        Client flood = model.createClient("jelvane", "z");
        Client secondCustomer = model.createClient("second", "z");

        model.runFor(1000, () -> flood.reserve(overloadFactor));
        flood.confirmedCount = 0;
        model.runFor(12_000, () -> {
            flood.reserve(overloadFactor);
            secondCustomer.reserve(model.nowMs > 9000 && model.nowMs % 100 == 0 ? 1 : 0);
        });

        assertThat(flood.refusedCount + secondCustomer.refusedCount).isZero();
        assertThat(flood.confirmedCount).isGreaterThan(12_000 * 8 / 10);
        // Many origins learn their least round trips slowly, so HOLD and COMMIT may each wait for the largest target of
        // 550 ms.
        assertThat(secondCustomer.maxLatencyMs).isBetween(FLOOR_MS, FLOOR_MS + (originCount == 1 ? 250 : 1100));
    }

    @ParameterizedTest
    @CsvSource({"100", "300", "2000"})
    void recoversFromPauseOfThePath(long pauseMs) {
        OverloadModel model = createModel(1);
        Client client = model.createClient("jelvane", "z");
        model.runFor(2000, () -> client.reserve(2));

        model.hub.setupsPerS = 0;
        model.runFor(pauseMs, () -> client.reserve(2));
        model.hub.setupsPerS = 100_000;
        model.runFor(1000 + 2 * pauseMs, () -> client.reserve(2));
        client.maxLatencyMs = 0;
        model.runFor(1000, () -> client.reserve(2));

        assertThat(client.shedCount).isZero();
        assertThat(client.maxLatencyMs).isBetween(FLOOR_MS, FLOOR_MS + 10);
    }

    @Test
    void regainsItsRateAfterLastingCongestion() {
        OverloadModel model = createModel(1);
        Client client = model.createClient("jelvane", "z");
        model.hub.setupsPerS = 20;
        model.runFor(8000, () -> client.reserve(model.nowMs % 20 == 0 ? 1 : 0));
        model.hub.setupsPerS = 100_000;

        model.runFor(3500, () -> client.reserve(1));
        client.maxLatencyMs = 0;
        model.runFor(1000, () -> client.reserve(1));

        assertThat(client.maxLatencyMs).isBetween(FLOOR_MS, FLOOR_MS + 10);
    }

    @Test
    void lateAnswerDuringTrickleDoesNotSlowNextBurst() {
        OverloadModel model = createModel(1);
        Client client = model.createClient("jelvane", "z");
        Runnable trickle = () -> client.reserve(model.nowMs % 100 == 0 ? 1 : 0);
        model.runFor(1000, trickle);
        model.hub.setupsPerS = 0;
        model.runFor(900, trickle);
        model.hub.setupsPerS = 100_000;
        model.runFor(2000, trickle);

        client.maxLatencyMs = 0;
        model.runFor(2000, () -> client.reserve(1));

        assertThat(client.maxLatencyMs).isBetween(FLOOR_MS, FLOOR_MS + 10);
    }

    private static OverloadModel createModel(int originCount) {
        OverloadModel model = new OverloadModel(originCount);
        model.hub.setMeasuredDistance(FLOOR_MS / 2);
        return model;
    }
}
