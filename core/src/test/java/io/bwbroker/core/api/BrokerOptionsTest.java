package io.bwbroker.core.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BrokerOptionsTest {
    private final Properties properties = new Properties();

    @Test
    void propertiesOverrideTheDefaults() {
        assertThat(BrokerOptions.fromProperties(properties, 384_000_000)).isEqualTo(BrokerOptions.DEFAULT);

        properties.setProperty("bwbroker.shedThreshold", "7");
        properties.setProperty("bwbroker.targetDelayMs", "6");

        properties.setProperty("bwbroker.maxLiveReservations", "8");
        properties.setProperty("bwbroker.horizonIntervalMs", "9");

        assertThat(BrokerOptions.fromProperties(properties, 1)).isEqualTo(new BrokerOptions(7, 6, 8, 9));
    }

    @ParameterizedTest
    @ValueSource(strings = {"bwbroker.horizonIntervalMs", "bwbroker.shedThreshold"})
    void invalidValueNamesItsKey(String key) {
        properties.setProperty(key, "yes");

        assertThatThrownBy(() -> BrokerOptions.fromProperties(properties, 1))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageStartingWith(key + "=yes is not ");
    }
}
