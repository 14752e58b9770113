package io.bwbroker.lab.load;

import java.util.List;
import java.util.Map;
import org.HdrHistogram.AbstractHistogram;

/**
 * The result of one load run. Latency counts from the scheduled send time to the final answer.
 *
 * @param elapsedS from the start of the run to its last answer
 * @param shedCount calls whose final answer was 429
 * @param otherCount calls other than reservations that were answered, and calls abandoned on purpose
 * @param refusals the refused calls by reason
 * @param refusalRules the refused calls that name a rule, by that rule
 * @param errors calls that timed out or got an unexpected status, by cause
 * @param goodputPerS confirmations and other successful calls per second of {@code elapsedS}
 * @param latency of reservation calls, timed-out ones included, shed and abandoned ones excluded
 * @param generatorLag from the scheduled to the actual send time
 * @param seconds the reservation calls by the second of their scheduled send time
 * @param kinds all calls by their kind
 */
public record LoadReport(
        double elapsedS,
        long sentCount,
        long confirmedCount,
        long refusedCount,
        long shedCount,
        long otherCount,
        Map<String, Long> refusals,
        Map<String, Long> refusalRules,
        Map<String, Long> errors,
        LoadClient.RetryCounts retries,
        double goodputPerS,
        Percentiles latency,
        Percentiles shedLatency,
        Percentiles generatorLag,
        List<Second> seconds,
        Map<LoadCall.Kind, KindReport> kinds) {

    /** {@code refusedCount} includes the quotes that show a refusal. */
    public record KindReport(long callCount, long refusedCount, Percentiles latency) {}

    public record Percentiles(double p50Ms, double p90Ms, double p99Ms, double p999Ms, double maxMs) {
        static Percentiles summarizeHistogram(AbstractHistogram micros) {
            return new Percentiles(
                    micros.getValueAtPercentile(50) / 1e3,
                    micros.getValueAtPercentile(90) / 1e3,
                    micros.getValueAtPercentile(99) / 1e3,
                    micros.getValueAtPercentile(99.9) / 1e3,
                    micros.getMaxValue() / 1e3);
        }
    }

    public record Second(
            int second, long confirmedCount, long refusedCount, long shedCount, long errorCount, Percentiles latency) {}

    public long countErrors() {
        return errors.values().stream().mapToLong(Long::longValue).sum();
    }
}
