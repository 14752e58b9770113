package io.bwbroker.cli.console;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Cumulative counts, or rates, of the setups that a domain originates, by the upper bound of their duration in seconds.
 *
 * @param decisions the domain's admission decisions, which include the setups that only cross it
 */
record SetupHistogram(NavigableMap<Double, Double> valuesByBound, double refusals, double decisions) {
    static final SetupHistogram EMPTY = new SetupHistogram(new TreeMap<>(), 0, 0);

    private static final Pattern BUCKET_LINE = Pattern.compile(
            "^bwbroker_setup_duration_seconds_bucket\\{.*le=\"(\\+Inf|\\d+(?:\\.\\d+)?(?:E-?\\d+)?)\".*} (\\d+(?:\\.\\d+)?)$",
            Pattern.MULTILINE);

    private static final Pattern REFUSAL_LINE =
            Pattern.compile("^bwbroker_setups_total\\{.*outcome=\"refused\".*} (\\d+(?:\\.\\d+)?)$", Pattern.MULTILINE);

    private static final Pattern DECISION_LINE =
            Pattern.compile("^bwbroker_decisions_total (\\d+(?:\\.\\d+)?)$", Pattern.MULTILINE);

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
                counts, sumSamples(REFUSAL_LINE, prometheusText), sumSamples(DECISION_LINE, prometheusText));
    }

    private static double sumSamples(Pattern sampleLine, String prometheusText) {
        return sampleLine
                .matcher(prometheusText)
                .results()
                .mapToDouble(line -> Double.parseDouble(line.group(1)))
                .sum();
    }

    /** Returns the setups per second since {@code earlier}. A counter that has fallen means a restart, and gives none. */
    SetupHistogram computeRates(SetupHistogram earlier, double elapsedSeconds) {
        if (getTotal() < earlier.getTotal()) {
            return EMPTY;
        }
        NavigableMap<Double, Double> rates = new TreeMap<>(valuesByBound);
        rates.replaceAll((bound, count) -> (count - earlier.valuesByBound.getOrDefault(bound, 0.0)) / elapsedSeconds);
        return new SetupHistogram(
                rates,
                Math.max(0, refusals - earlier.refusals) / elapsedSeconds,
                Math.max(0, decisions - earlier.decisions) / elapsedSeconds);
    }

    SetupHistogram add(SetupHistogram other) {
        // Nodes of different releases have different bounds.
        NavigableMap<Double, Double> sums = new TreeMap<>(valuesByBound);
        sums.putAll(other.valuesByBound);
        sums.replaceAll((bound, _) -> getValueUpTo(bound) + other.getValueUpTo(bound));
        return new SetupHistogram(sums, refusals + other.refusals, decisions + other.decisions);
    }

    private double getValueUpTo(double bound) {
        Map.Entry<Double, Double> bucket = valuesByBound.floorEntry(bound);
        return bucket == null ? 0 : bucket.getValue();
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
