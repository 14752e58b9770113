package io.bwbroker.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.management.OperatingSystemMXBean;
import io.bwbroker.client.Json;
import io.bwbroker.lab.load.CommandResult;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The scenarios run concurrently only if JUnit's parallel execution is enabled, as in {@code .ci/run}. */
@Execution(ExecutionMode.CONCURRENT)
class ChaosIT {
    private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
    private static final String PRESET = CORE_COUNT >= 8 ? "medium" : "small";
    private static final int FULL_SCALE_CORE_COUNT = 32;
    private static final long FULL_SCALE_MEMORY_BYTES = 48L << 30;

    /** Benchmarks have sustained the kickoff rate with about this share stolen, and no run has with 27%. */
    private static final double MAX_STOLEN_CPU_SHARE = 0.05;

    private static final Path CPU_COUNTERS = Path.of("/proc/stat");

    static Stream<String> listScenarios() {
        return Scenario.ALL.stream().map(Scenario::name).filter(name -> !name.equals("last-capacity"));
    }

    @ParameterizedTest
    @MethodSource("listScenarios")
    void keepsPromises(String scenario) throws Exception {
        assertPasses(scenario, PRESET, "");
    }

    @ParameterizedTest
    @ValueSource(strings = {"backoff", "priority"})
    void refusesNoRequestThatFits(String policy) throws Exception {
        assertPasses("last-capacity", PRESET, "-Dbwbroker.contentionPolicy=" + policy);
    }

    @Test
    @Tag("full-scale")
    void survivesLeaderKillAtFullScale() throws Exception {
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        assumeTrue(
                CORE_COUNT >= FULL_SCALE_CORE_COUNT && memoryBytes >= FULL_SCALE_MEMORY_BYTES,
                "the full federation under load needs 32 cores and 48 GiB");

        double stolenShare = Files.exists(CPU_COUNTERS) ? measureStolenCpuShare() : 0;
        System.out.println("full-scale stolenShare=" + stolenShare);
        assumeTrue(
                stolenShare <= MAX_STOLEN_CPU_SHARE,
                "stolenShare=" + stolenShare + " exceeds MAX_STOLEN_CPU_SHARE=" + MAX_STOLEN_CPU_SHARE);

        assertPasses("leader-kill", "jelvane", "");
    }

    @Test
    void rejectsUnknownScenario() throws Exception {
        CommandResult result = CommandResult.runBwbroker("chaos", "leader-kill", "no-such-fault");

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.stderr()).contains("unknown scenario no-such-fault").doesNotContain("running");
    }

    /** Keeps every core busy for 10 s without the product, and returns the share of that time that Linux counts as stolen. */
    private static double measureStolenCpuShare() throws Exception {
        long[] before = readCpuTicks();
        long endNanos = System.nanoTime() + Duration.ofSeconds(10).toNanos();
        try (ExecutorService executor = Executors.newFixedThreadPool(CORE_COUNT)) {
            for (int i = 0; i < CORE_COUNT; i++) {
                executor.execute(() -> {
                    while (System.nanoTime() - endNanos < 0) {
                        ThreadLocalRandom.current().nextLong();
                    }
                });
            }
        }
        long[] after = readCpuTicks();
        return (double) (after[7] - before[7])
                / (Arrays.stream(after).sum() - Arrays.stream(before).sum());
    }

    /** Returns the first eight counters of /proc/stat, of which the last is the stolen time. */
    private static long[] readCpuTicks() throws Exception {
        return Pattern.compile(" +")
                .splitAsStream(Files.readAllLines(CPU_COUNTERS).getFirst())
                .skip(1)
                .limit(8)
                .mapToLong(Long::parseLong)
                .toArray();
    }

    private static void assertPasses(String scenario, String preset, String nodeOptions) throws Exception {
        ProcessBuilder process = CommandResult.createBwbrokerProcess("chaos", scenario, "--preset", preset, "--json");
        process.environment().merge("BWBROKER_NODE_OPTS", nodeOptions, (inherited, added) -> inherited + " " + added);

        CommandResult result = CommandResult.runProcess(process);

        JsonNode report = Json.MAPPER.readTree(result.stdout());
        assumeFalse(report.path("status").asText().equals("SKIPPED"), report.path("problems")::toString);
        assertThat(result.exitCode())
                .as("%s%s", result.stdout(), result.stderr())
                .isZero();
        assertThat(report.at("/audit/clean").asBoolean()).isTrue();
        assertThat(report.at("/audit/confirmed_count").asLong()).isPositive();
        System.out.println(scenario + " elapsed_s=" + report.get("elapsed_s") + " " + report.get("figures"));
    }
}
