package io.bwbroker.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Properties;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacerTest {
    @ParameterizedTest
    @CsvSource({"0, 0", "15, 0", "19, 5", "22, 9", "54, 9", "55, 10", "70, 23", "80, 32", "100, 40"})
    void delayGrowsWithTheLoad(int loadPercent, int expectedDelayMs) {
        assertThat(Pacer.computeEntryDelayMs(loadPercent, ReplicaOptions.DEFAULT))
                .isEqualTo(expectedDelayMs);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "10, 0", "30, 2000000"})
    void readsAreBatchedOnlyNearSaturation(int entryDelayMs, long expectedIntervalNanos) {
        assertThat(Pacer.computeReadIntervalNanos(entryDelayMs)).isEqualTo(expectedIntervalNanos);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 0", "9, 1.5, 18", "9, 6, 27"})
    void slowRoundsExtendTheBudget(int entryDelayMs, double roundMs, int expectedBudgetMs) {
        assertThat(Pacer.computeBudgetMs(entryDelayMs, roundMs)).isEqualTo(expectedBudgetMs);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "10, 0", "15, 10", "20, 20"})
    void overdueRecordsWaitOnlyNearSaturation(int entryDelayMs, int expectedDelayMs) {
        assertThat(Pacer.computeMinDelayMs(entryDelayMs, ReplicaOptions.DEFAULT))
                .isEqualTo(expectedDelayMs);
    }

    @ParameterizedTest
    @CsvSource({"minEntryIntervalMs, 10, 0, 10", "minEntryIntervalMs, 60, 100, 60", "maxEntryIntervalMs, 0, 100, 0"})
    void settingsLimitTheDelay(String name, String value, int loadPercent, int expectedDelayMs) {
        Properties properties = new Properties();
        properties.setProperty("bwbroker." + name, value);
        assertThat(Pacer.computeEntryDelayMs(loadPercent, ReplicaOptions.fromProperties(properties)))
                .isEqualTo(expectedDelayMs);
    }
}
