package io.bwbroker.lab.load;

import com.google.errorprone.annotations.FormatMethod;
import io.bwbroker.lab.load.LoadReport.Percentiles;
import java.io.PrintWriter;
import java.util.Locale;

/**
 * One open-loop burst with what it cost.
 *
 * @param electionCount the growth of the domains' Raft terms
 */
public record BurstReport(
        double ratePerS, double durationS, LoadReport load, ResourceUsage resources, long electionCount) {

    public void printDetails(PrintWriter output) {
        printLine(output, "Burst of %.0f calls/s for %.0f s", ratePerS, durationS);
        printLine(output, "  second confirmed  refused     shed   errors   p50 ms   p90 ms   p99 ms p99.9 ms   max ms");
        for (LoadReport.Second second : load.seconds()) {
            Percentiles latency = second.latency();
            printLine(
                    output,
                    "  %6d %9d %8d %8d %8d %8.1f %8.1f %8.1f %8.1f %8.1f",
                    second.second(),
                    second.confirmedCount(),
                    second.refusedCount(),
                    second.shedCount(),
                    second.errorCount(),
                    latency.p50Ms(),
                    latency.p90Ms(),
                    latency.p99Ms(),
                    latency.p999Ms(),
                    latency.maxMs());
        }
        printLine(output, "  latency    %s", formatPercentiles(load.latency()));
        if (load.kinds().size() > 1) {
            load.kinds()
                    .forEach((kind, report) -> printLine(
                            output,
                            "    %-12s %d calls, %s",
                            kind,
                            report.callCount(),
                            formatPercentiles(report.latency())));
        }
        printLine(output, "  sent       %d", load.sentCount());
        printLine(
                output,
                "  confirmed  %d (%.2f%%), %.0f/s",
                load.confirmedCount(),
                computeConfirmedPercent(),
                load.goodputPerS());
        printLine(
                output,
                "  refused    %d %s%s",
                load.refusedCount(),
                load.refusals(),
                load.refusalRules().isEmpty() ? "" : " by the rules " + load.refusalRules());
        if (load.shedCount() > 0) {
            printLine(output, "  shed       %d, %s", load.shedCount(), formatPercentiles(load.shedLatency()));
        }
        printLine(output, "  errors     %d %s", load.countErrors(), load.errors());
        LoadClient.RetryCounts retries = load.retries();
        printLine(
                output,
                "  responses  202: %d, 429: %d, 503: %d; resent without a response: %d",
                retries.pending(),
                retries.overloaded(),
                retries.unavailable(),
                retries.resent());
        printLine(
                output,
                "  nodes      %d processes, %.1f cores, %.0f us CPU per setup, RSS %d MiB, PSS %d MiB, %d elections",
                resources.nodeCount(),
                resources.nodeCores(),
                resources.cpuPerSetupUs(),
                resources.residentMib(),
                resources.proportionalMib(),
                electionCount);
        printLine(
                output,
                "  generator  %.2f cores, GC %d ms, lag %s",
                resources.generatorCores(),
                resources.generatorGcMs(),
                formatPercentiles(load.generatorLag()));
    }

    /** Returns one line of {@code name=value} pairs for scripts. */
    public String formatSummary() {
        return String.format(
                Locale.ROOT,
                "rate=%.0f goodput=%.0f confirmed_percent=%.2f errors=%d cores=%.1f cpu_us=%.0f rss_mib=%d"
                        + " elections=%d p50_ms=%.1f max_ms=%.1f p99_ms=%.1f",
                ratePerS,
                load.goodputPerS(),
                computeConfirmedPercent(),
                load.countErrors(),
                resources.nodeCores(),
                resources.cpuPerSetupUs(),
                resources.residentMib(),
                electionCount,
                load.latency().p50Ms(),
                load.latency().maxMs(),
                load.latency().p99Ms());
    }

    private double computeConfirmedPercent() {
        return 100.0 * load.confirmedCount() / Math.max(load.sentCount() - load.otherCount(), 1);
    }

    private static String formatPercentiles(Percentiles values) {
        return String.format(
                Locale.ROOT,
                "p50 %.1f, p90 %.1f, p99 %.1f, p99.9 %.1f, max %.1f ms",
                values.p50Ms(),
                values.p90Ms(),
                values.p99Ms(),
                values.p999Ms(),
                values.maxMs());
    }

    @FormatMethod
    private static void printLine(PrintWriter output, String format, Object... values) {
        output.println(String.format(Locale.ROOT, format, values));
    }
}
