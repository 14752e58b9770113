package io.bwbroker.lab.bench;

import com.google.common.primitives.Doubles;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.client.Json;
import io.bwbroker.lab.audit.Audit;
import io.bwbroker.lab.audit.AuditReport;
import io.bwbroker.lab.load.Benchmark;
import io.bwbroker.lab.load.BurstReport;
import io.bwbroker.lab.load.CallMix;
import io.bwbroker.lab.load.FeedGenerator;
import io.bwbroker.lab.load.LoadReport;
import io.bwbroker.lab.load.WarmUp;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bwbroker bench}. */
@Command(
        name = "bench",
        sortOptions = false,
        description = "Sends an open-loop burst of reservations and reports latency, outcomes and cost. Exits 1 if a"
                + " request fails or the audit finds a violation.")
public final class BenchCommand implements Callable<Integer> {
    private static final Duration WINDOW_LENGTH = Duration.ofHours(5);
    private static final int WINDOW_COUNT = 1_700;
    private static final int MAX_START_OFFSET_S = 700 * 86_400;

    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The directory with cluster.json.")
    private Path directory = Path.of("");

    @Option(names = "--customer", paramLabel = "ID", description = "The customer to act as, if there are several.")
    private @Nullable String customer;

    @Option(
            names = "--rate",
            split = ",",
            paramLabel = "R",
            defaultValue = "3000",
            description = "Calls per second. Several rates run one burst each. Default: ${DEFAULT-VALUE}.")
    private double[] ratesPerS = {};

    @Option(
            names = "--duration",
            paramLabel = "S",
            description = "Seconds per burst; 0 only preloads. Default: ${DEFAULT-VALUE}.")
    private int durationS = 20;

    @Option(
            names = "--mix",
            paramLabel = "NAME",
            description = "The calls of the preload and the bursts: setups (default); whistle, where every second call"
                    + " extends or releases a protected feed; all; or one kind: quotes, reads, groups, backups,"
                    + " extensions, replacements, releases, protected_extensions, protected_resizes or"
                    + " protected_releases. The feeds to change are booked first.")
    private CallMix mix = CallMix.SETUPS;

    @Option(names = "--preload", paramLabel = "N", description = "Book N feeds before the first burst.")
    private long preloadCount;

    @Option(
            names = "--preload-concurrency",
            paramLabel = "N",
            description = "Open requests during the preload. Default: ${DEFAULT-VALUE}.")
    private int preloadConcurrency = 1_000;

    @Option(
            names = "--preload-weekends",
            paramLabel = "N",
            description = "Spread the preloaded feeds over N future weekends instead of starting them now.")
    private int weekendCount;

    @Option(
            names = "--distinct-times",
            description = "Start those feeds at any second of these weeks, which needs the most heap.")
    private boolean distinctTimes;

    @Option(names = "--idle", paramLabel = "S", description = "Send nothing for S seconds before each burst.")
    private int idleS;

    @Option(names = "--await-input", description = "Read a line from standard input before each burst.")
    private boolean awaitsInput;

    @Option(names = "--start-offset", paramLabel = "S", description = "Start the bursts' feeds S seconds from now.")
    private int startOffsetS;

    @Option(
            names = "--separate-windows",
            description = "Book each burst into a random window of next year, so that bursts do not fill the links"
                    + " for each other. Overrides --start-offset.")
    private boolean separateWindows;

    @Option(names = "--scale", paramLabel = "FACTOR", description = "Multiply each feed's 2 to 8 Gbps by FACTOR.")
    private double bandwidthScale = 1;

    @Option(names = "--uniform", description = "Choose all sites equally often instead of with skewed popularity.")
    private boolean uniform;

    @Option(names = "--seed", paramLabel = "N", description = "Selects the feeds and their send times. Default: 1.")
    private long seed = 1;

    @Mixin
    private RetryOptions retryOptions = new RetryOptions();

    @Option(names = "--history", paramLabel = "FILE", description = "Write every response to FILE, for the audit.")
    private @Nullable Path historyFile;

    @Option(names = "--audit", description = "Audit the cluster and this run's responses afterwards.")
    private boolean audit;

    @Option(names = "--json", description = "Print the report as JSON.")
    private boolean json;

    @Spec
    private CommandSpec spec = CommandSpec.create();

    private record Report(
            @Nullable LoadReport preload,
            List<BurstReport> bursts,
            @Nullable AuditReport audit) {
        boolean isSuccess() {
            return (preload == null || preload.countErrors() == 0)
                    && bursts.stream().allMatch(burst -> burst.load().countErrors() == 0)
                    && (audit == null || audit.isClean());
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        validateOptions();
        Path temporaryHistory =
                audit && historyFile == null ? Files.createTempFile("bwbroker-history", ".ndjson") : null;
        try {
            Report report = runBenchmark(temporaryHistory == null ? historyFile : temporaryHistory);
            printReport(report, spec.commandLine().getOut());
            return report.isSuccess() ? 0 : 1;
        } finally {
            if (temporaryHistory != null) {
                Files.delete(temporaryHistory);
            }
        }
    }

    private void validateOptions() {
        for (double ratePerS : ratesPerS) {
            requireRange("--rate", ratePerS, 1, 1_000_000);
        }
        requireRange("--duration", durationS, 0, 86_400);
        requireRange("--preload", (double) preloadCount, 0, 1e9);
        requireRange("--preload-concurrency", preloadConcurrency, 1, 100_000);
        requireRange("--preload-weekends", weekendCount, 0, 100);
        requireRange("--idle", idleS, 0, 86_400);
        requireRange("--start-offset", startOffsetS, 0, MAX_START_OFFSET_S);
        requireRange("--scale", bandwidthScale, 0.0001, 1_000);
        if (mix != CallMix.SETUPS && (audit || historyFile != null)) {
            throw new CommandException("--audit and --history need --mix setups; run `bwbroker audit` afterwards");
        }
    }

    static void requireRange(String option, double value, double minimum, double maximum) {
        if (!(value >= minimum && value <= maximum)) {
            throw new CommandException(option + " must be between " + formatNumber(minimum) + " and "
                    + formatNumber(maximum) + ", but is " + (Double.isFinite(value) ? formatNumber(value) : value));
        }
    }

    private static String formatNumber(double value) {
        return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
    }

    private Report runBenchmark(@Nullable Path history) throws IOException, InterruptedException {
        Connection connection = new Connection(directory, customer);
        PrintWriter progress = spec.commandLine().getErr();
        LoadReport preload = null;
        List<BurstReport> bursts = new ArrayList<>();
        double maxRatePerS = Doubles.max(ratesPerS);
        try (var benchmark =
                new Benchmark(connection, retryOptions.createPolicy(), maxRatePerS, history, progress::println)) {
            if (durationS > 0 && preloadCount < WarmUp.CLOSED_LOOP_CALL_COUNT) {
                benchmark.warmUpGenerator();
            }
            if (preloadCount > 0) {
                var feeds = new FeedGenerator.Options(seed, uniform, bandwidthScale, null, weekendCount, distinctTimes);
                preload = benchmark.runPreload(mix, feeds, preloadCount, preloadConcurrency);
            }
            int firstWindow = ThreadLocalRandom.current().nextInt(WINDOW_COUNT);
            for (int index = 0; durationS > 0 && index < ratesPerS.length; index++) {
                Thread.sleep(Duration.ofSeconds(idleS));
                if (awaitsInput) {
                    IO.readln();
                }
                Instant start = chooseStart((firstWindow + index) % WINDOW_COUNT);
                var feeds = new FeedGenerator.Options(seed + index + 1, uniform, bandwidthScale, start, 0);
                bursts.add(benchmark.runBurst(mix, feeds, ratesPerS[index], Duration.ofSeconds(durationS)));
            }
        }
        return new Report(
                preload, bursts, audit && history != null ? Audit.auditCluster(connection, List.of(history)) : null);
    }

    private @Nullable Instant chooseStart(int windowIndex) {
        Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        if (separateWindows) {
            return now.plus(Duration.ofDays(365)).plus(WINDOW_LENGTH.multipliedBy(windowIndex));
        }
        return startOffsetS == 0 ? null : now.plusSeconds(startOffsetS);
    }

    private void printReport(Report report, PrintWriter output) {
        if (json) {
            output.println(Json.write(report));
            return;
        }
        LoadReport preload = report.preload();
        if (preload != null) {
            output.printf(
                    Locale.ROOT,
                    "Preload: %d of %d confirmed in %.1f s (%.0f/s), refused %s, errors %s%n",
                    preload.confirmedCount(),
                    preload.sentCount(),
                    preload.elapsedS(),
                    preload.goodputPerS(),
                    preload.refusals(),
                    preload.errors());
        }
        report.bursts().forEach(burst -> burst.printDetails(output));
        if (report.audit() != null) {
            report.audit().print(output);
        }
        report.bursts().forEach(burst -> output.println(burst.formatSummary()));
    }
}
