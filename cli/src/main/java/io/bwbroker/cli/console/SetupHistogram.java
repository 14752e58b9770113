package io.bwbroker.cli.console;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Cumulative counts of setups, or rates, by the upper bound of their duration in seconds. */
record SetupHistogram(NavigableMap<Double, Double> valuesByBound, double refusals) {
    static final SetupHistogram EMPTY = new SetupHistogram(new TreeMap<>(), 0);

    private static final Pattern BUCKET_LINE = Pattern.compile(
            "^bwbroker_setup_duration_seconds_bucket\\{.*le=\"(\\+Inf|\\d+(?:\\.\\d+)?(?:E-?\\d+)?)\".*} (\\d+(?:\\.\\d+)?)$",
            Pattern.MULTILINE);

    private static final Pattern REFUSAL_LINE =
            Pattern.compile("^bwbroker_setups_total\\{.*outcome=\"refused\".*} (\\d+(?:\\.\\d+)?)$", Pattern.MULTILINE);

    static SetupHistogram parse(String prometheusText) {
        NavigableMap<Double, Double> counts = new TreeMap<>();
        BUCKET_LINE
                .matcher(prometheusText)
                .results()
                .forEach(line -> counts.merge(
                        Double.valueOf(line.group(1).replace("+Inf", "Infinity")),
                        Double.valueOf(line.group(2)),
                        Double::sum));
        return new SetupHistogram(
                counts,
                REFUSAL_LINE
                        .matcher(prometheusText)
                        .results()
                        .mapToDouble(line -> Double.parseDouble(line.group(1)))
                        .sum());
    }

    /** Returns the setups per second since {@code earlier}. A counter that has fallen means a restart, and gives none. */
    SetupHistogram computeRates(SetupHistogram earlier, double elapsedSeconds) {
        if (getTotal() < earlier.getTotal()) {
            return EMPTY;
        }
        NavigableMap<Double, Double> rates = new TreeMap<>(valuesByBound);
        rates.replaceAll((bound, count) -> (count - earlier.valuesByBound.getOrDefault(bound, 0.0)) / elapsedSeconds);
        return new SetupHistogram(rates, Math.max(0, refusals - earlier.refusals) / elapsedSeconds);
    }

    SetupHistogram add(SetupHistogram other) {
        NavigableMap<Double, Double> sums = new TreeMap<>(valuesByBound);
        other.valuesByBound.forEach((bound, value) -> sums.merge(bound, value, Double::sum));
        return new SetupHistogram(sums, refusals + other.refusals);
    }

    double getTotal() {
        return valuesByBound.getOrDefault(Double.POSITIVE_INFINITY, 0.0);
    }

    /** Interpolates within a bucket, as Prometheus does. Returns null if there was no setup. */
    @Nullable
    Double estimateQuantileMs(double quantile) {
        double rank = quantile * getTotal();
        Map.Entry<Double, Double> lower = Map.entry(0.0, 0.0);
        for (Map.Entry<Double, Double> upper : valuesByBound.entrySet()) {
            if (rank > 0 && upper.getValue() >= rank) {
                double width = upper.getKey().isInfinite() ? 0 : upper.getKey() - lower.getKey();
                return 1000
                        * (lower.getKey() + width * (rank - lower.getValue()) / (upper.getValue() - lower.getValue()));
            }
            lower = upper;
        }
        return null;
    }
}
