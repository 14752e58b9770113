package io.bwbroker.lab.load;

import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.cli.support.session.RetryPolicy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Preloads a running cluster and measures bursts on it. */
public final class Benchmark implements AutoCloseable {
    /** Fewer, busier threads wake up less often and with warmer caches. See journal/decisions/call-cost.md. */
    private static final double RATE_PER_S_AND_THREAD = 12_000;

    private static final int MAX_THREAD_COUNT = 8;

    private final ClusterManifest manifest;
    private final Consumer<String> progressListener;
    private final @Nullable HistoryWriter history;
    private final LoadClient client;

    /** Creates a benchmark for rates that one client thread can send. */
    public Benchmark(
            Connection connection, RetryPolicy policy, @Nullable Path historyFile, Consumer<String> progressListener) {
        this(connection, policy, RATE_PER_S_AND_THREAD, historyFile, progressListener);
    }

    /** {@code historyFile}, if not null, is complete after {@link #close()}. {@code maxRatePerS} sizes the client. */
    public Benchmark(
            Connection connection,
            RetryPolicy policy,
            double maxRatePerS,
            @Nullable Path historyFile,
            Consumer<String> progressListener) {
        manifest = connection.getManifest();
        this.progressListener = progressListener;
        history = historyFile == null ? null : new HistoryWriter(historyFile, connection.getCustomer());
        int threadCount = Math.clamp((long) Math.ceil(maxRatePerS / RATE_PER_S_AND_THREAD), 1, MAX_THREAD_COUNT);
        client = new LoadClient(connection, policy, history, threadCount);
    }

    public LoadClient getClient() {
        return client;
    }

    /** Compiles the generator's own code, which a large preload also does. It sends nothing to the cluster. */
    public void warmUpGenerator() throws IOException, InterruptedException {
        WarmUp.warmUpGenerator(new FeedGenerator(manifest, FeedGenerator.Options.createDefault(0)));
    }

    /** Books {@code feedCount} feeds in a closed loop with {@code concurrency} open requests. */
    public LoadReport runPreload(FeedGenerator.Options feeds, long feedCount, int concurrency)
            throws InterruptedException {
        return runPreload(CallMix.SETUPS, feeds, feedCount, concurrency);
    }

    public LoadReport runPreload(CallMix mix, FeedGenerator.Options feeds, long callCount, int concurrency)
            throws InterruptedException {
        return prepareRun(mix, feeds, callCount, "preload").runClosedLoop(callCount, concurrency);
    }

    public BurstReport runBurst(FeedGenerator.Options feeds, double ratePerS, Duration duration)
            throws InterruptedException {
        return runBurst(CallMix.SETUPS, feeds, ratePerS, duration);
    }

    public BurstReport runBurst(CallMix mix, FeedGenerator.Options feeds, double ratePerS, Duration duration)
            throws InterruptedException {
        // The number of calls has a Poisson distribution.
        double meanCallCount = ratePerS * duration.toMillis() / 1e3;
        LoadRun run = prepareRun(mix, feeds, (long) (meanCallCount + 8 * Math.sqrt(meanCallCount) + 16), "burst");
        // Collecting now keeps the garbage of earlier phases out of the measured pauses.
        System.gc();
        long initialTermSum = client.readTermSum();
        ResourceUsage.Meter meter = new ResourceUsage.Meter(manifest);
        LoadReport load = run.runOpenLoop(ratePerS, duration, feeds.seed());
        ResourceUsage resources =
                meter.finishMeasurement(load.confirmedCount() + load.refusedCount() + load.otherCount());
        return new BurstReport(
                ratePerS, duration.toMillis() / 1e3, load, resources, client.readTermSum() - initialTermSum);
    }

    private LoadRun prepareRun(CallMix mix, FeedGenerator.Options feeds, long maxCallCount, String phase)
            throws InterruptedException {
        MixGenerator calls = new MixGenerator(mix, new FeedGenerator(manifest, feeds));
        client.awaitConnections();
        client.readTermSum();
        calls.prepareFeeds(client, maxCallCount, line -> progressListener.accept("prepare " + line));
        return new LoadRun(client, calls, answer -> {}, line -> progressListener.accept(phase + " " + line));
    }

    @Override
    public void close() {
        client.close();
        if (history != null) {
            history.close();
        }
    }
}
