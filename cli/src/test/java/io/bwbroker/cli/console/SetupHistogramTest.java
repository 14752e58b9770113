package io.bwbroker.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class SetupHistogramTest {
    @Test
    void derivesRateAndQuantilesFromTwoScrapes() {
        SetupHistogram rates = parseCounts(150, 200, 202).computeRates(parseCounts(100, 102, 102), 2);

        assertThat(rates.add(rates).getTotal()).isEqualTo(100);
        assertThat(rates.estimateQuantileMs(0.25)).isCloseTo(5, within(1e-9));
        assertThat(rates.estimateQuantileMs(0.74)).isCloseTo(55, within(1e-9));
        assertThat(rates.estimateQuantileMs(0.99)).isCloseTo(100, within(1e-9));
    }

    @Test
    void reportsNoSetupsAfterARestart() {
        SetupHistogram rates = parseCounts(1, 1, 1).computeRates(parseCounts(5, 5, 5), 1);

        assertThat(rates.getTotal()).isZero();
        assertThat(rates.estimateQuantileMs(0.5)).isNull();
    }

    private static SetupHistogram parseCounts(int within10Ms, int within100Ms, int total) {
        return SetupHistogram.parse("""
                bwbroker_setup_duration_seconds_bucket{le="0.01"} %s
                bwbroker_setup_duration_seconds_bucket{le="0.1"} %s
                bwbroker_setup_duration_seconds_bucket{le="+Inf"} %s
                """.formatted(within10Ms, within100Ms, total));
    }
}
