package io.bwbroker.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.cli.support.session.RetryPolicy;
import io.bwbroker.client.Json;
import io.bwbroker.lab.audit.Audit;
import io.bwbroker.lab.audit.AuditReport;
import io.bwbroker.lab.cluster.TestCluster;
import io.bwbroker.lab.topology.Preset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchIT {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start(Preset.SMALL);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    private static CommandResult runCommand(String arguments) throws Exception {
        return cluster.runCommand(arguments.split(" ", -1));
    }

    @Test
    void reportsPreloadSweepAndAudit() throws Exception {
        CommandResult result = runCommand("bench --preload 200 --preload-concurrency 20 --preload-weekends 38"
                + " --rate 20,40 --duration 2 --separate-windows --uniform --any-node --audit --json");

        assertThat(result.exitCode()).as(result.stderr()).isZero();
        JsonNode report = Json.MAPPER.readTree(result.stdout());
        assertThat(report.at("/preload/confirmed_count").asInt()).isEqualTo(200);
        assertThat(report.get("bursts")).hasSize(2);
        assertThat(report.at("/bursts/1/load/confirmed_count").asInt()).isPositive();
        assertThat(report.at("/bursts/1/resources/node_count").asInt()).isEqualTo(18);
        assertThat(report.at("/audit/clean").asBoolean()).isTrue();
        assertThat(report.at("/audit/history_answer_count").asInt()).isGreaterThan(200);
    }

    @Test
    void auditExitsOneOnHistoryThatContradictsCluster(@TempDir Path directory) throws Exception {
        Path history = directory.resolve("history");
        CommandResult bench = runCommand("bench --rate 20 --duration 1 --history " + history);
        assertThat(bench.stdout().lines().toList().getLast()).containsPattern("p99_ms=[0-9.]+$");
        assertThat(runCommand("audit --history " + history).exitCode()).isZero();

        Files.writeString(history, Files.readString(history).replace("\"total_micros\":", "\"total_micros\":1"));
        CommandResult audit = runCommand("audit --history " + history);

        assertThat(audit.exitCode()).isEqualTo(1);
        assertThat(audit.stdout()).contains("VIOLATED  a retry returns the original outcome");
    }

    @Test
    void auditStaysCleanUnderLoad() throws Exception {
        try (var benchmark = new Benchmark(cluster.createConnection(), RetryPolicy.DEFAULT, null, _ -> {});
                var executor = Executors.newSingleThreadExecutor()) {
            Future<BurstReport> burst = executor.submit(
                    () -> benchmark.runBurst(FeedGenerator.Options.createDefault(1), 100, Duration.ofSeconds(5)));
            do {
                AuditReport report = Audit.auditCluster(cluster.createConnection(), List.of());
                assertThat(report.violations()).isEmpty();
            } while (!burst.isDone());
            assertThat(burst.get().load().confirmedCount()).isPositive();
        }
    }

    @Test
    void answersEveryCallOfMix() throws Exception {
        CommandResult result = runCommand("bench --mix all --preload 40 --duration 0 --scale 0.001 --json");

        assertThat(result.exitCode()).as(result.stderr()).isZero();
        JsonNode preload = Json.MAPPER.readTree(result.stdout()).get("preload");
        assertThat(preload.get("confirmed_count").asInt()).isEqualTo(32);
        assertThat(preload.get("other_count").asInt()).isEqualTo(8);
        assertThat(preload.at("/kinds/REVISE/call_count").asInt()).isEqualTo(8);
    }

    @Test
    void rejectsRateOutOfRange() throws Exception {
        CommandResult result = runCommand("bench --rate 0");

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.stderr()).contains("--rate must be between 1 and 1000000, but is 0");
    }
}
