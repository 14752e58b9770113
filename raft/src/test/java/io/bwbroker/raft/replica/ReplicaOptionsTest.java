package io.bwbroker.raft.replica;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Properties;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaOptionsTest {
    @ParameterizedTest
    @CsvSource({
        "bwbroker.minEntryIntervalMs, soon, is not an integer",
        "bwbroker.maxInFlightEntries, 0, is outside",
        "bwbroker.heartbeatIntervalMs, 400, is outside"
    })
    void invalidValueNamesItsKey(String key, String value, String expectedCause) {
        Properties properties = new Properties();
        properties.setProperty(key, value);
        assertThatThrownBy(() -> ReplicaOptions.fromProperties(properties))
                .hasMessageStartingWith(key + "=" + value + " " + expectedCause);
    }
}
