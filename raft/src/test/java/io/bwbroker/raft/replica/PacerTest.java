package io.bwbroker.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Properties;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacerTest {
    @ParameterizedTest
    @CsvSource({"0, 0", "15, 0", "17, 4", "20, 10", "29, 10", "40, 20", "50, 30", "100, 40", "120, 40"})
    void delayGrowsWithThePressure(int pressurePercent, int expectedDelayMs) {
        assertThat(Pacer.computeEntryDelayMs(pressurePercent, ReplicaOptions.DEFAULT))
                .isEqualTo(expectedDelayMs);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "11, 0", "30, 1900000"})
    void readsAreBatchedOnlyNearSaturation(int entryDelayMs, long expectedIntervalNanos) {
        assertThat(Pacer.computeReadIntervalNanos(entryDelayMs)).isEqualTo(expectedIntervalNanos);
    }

    @ParameterizedTest
    @CsvSource({"minEntryIntervalMs, 10, 0, 10", "minEntryIntervalMs, 60, 100, 60", "maxEntryIntervalMs, 0, 100, 0"})
    void settingsLimitTheDelay(String name, String value, int pressurePercent, int expectedDelayMs) {
        Properties properties = new Properties();
        properties.setProperty("bwbroker." + name, value);
        assertThat(Pacer.computeEntryDelayMs(pressurePercent, ReplicaOptions.fromProperties(properties)))
                .isEqualTo(expectedDelayMs);
    }
}
