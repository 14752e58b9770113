package io.bwbroker.lab.commands.carrier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.bwbroker.cli.support.ClusterManifest;
import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.cli.support.nodes.LocalCluster;
import io.bwbroker.cli.support.nodes.MachineResources;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import io.bwbroker.lab.load.CommandResult;
import io.bwbroker.lab.topology.Preset;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three carriers, run from the unpacked archive, that share only their first descriptors, and only with their neighbours. The path is west, core, east. */
class CarrierIT {
    private static final List<String> CARRIERS = List.of("west", "core", "east");
    private static final String TERMS = "{pricing: {setup_fee_micros: 100, micros_per_gbps_hour: 0}}";

    @TempDir
    Path directory;

    private final AtomicInteger requestCount = new AtomicInteger();
    private final AtomicInteger confirmedCount = new AtomicInteger();

    @AfterEach
    void killNodes() throws Exception {
        for (String carrier : CARRIERS) {
            if (Files.exists(directory.resolve(carrier).resolve(ClusterManifest.FILE_NAME))) {
                try (LocalCluster cluster = LocalCluster.open(directory.resolve(carrier))) {
                    cluster.killNodes(cluster.listNodes());
                }
            }
        }
    }

    @Test
    void carriersJoinOperateAndRecover() throws Exception {
        joinFederation();
        assertThat(run(
                        "west/customers/jelvane",
                        "reserve first --source stadium --destination studio --gbps 6 --duration 3h"))
                .contains("confirmed");
        assertThat(reserveFeed().totalMicros()).isEqualTo(300);
        checkExportedMetrics();

        runUnderLoad(this::changeTerms);
        assertThat(reserveFeed().totalMicros()).isEqualTo(900);
        assertThat(run("core", "carrier changes")).contains("set_terms", "set_capacity", "operator");
        run("core", "carrier backup old.backup");
        rotateTokens();
        runUnderLoad(this::rotateCertificates);
        runUnderLoad(() -> {
            for (String carrier : CARRIERS) {
                assertThat(run(carrier, "carrier restart").lines()).hasSize(3);
            }
        });
        runUnderLoad(this::replaceNode);
        checkLedgersAgree();

        restoreAfterLossOfMajority();
        checkLedgersAgree();
        restoreOldBackup();
        assertThat(listLogLines("core"))
                .anyMatch(line -> line.contains("event=config_changed detail=\"set_terms by operator\""));
    }

    private void joinFederation() throws Exception {
        Path home = Files.createDirectory(directory.resolve("home"));
        assertThat(CommandResult.runProcess(new ProcessBuilder(
                                "tar",
                                "-xzf",
                                System.getProperty("bwbroker.archive"),
                                "-C",
                                home.toString(),
                                "--strip-components=1"))
                        .exitCode())
                .isZero();
        int port = MachineResources.findFreeBasePort(Preset.SMALL.generateFederation());
        Map<String, String> resources = Map.of(
                "west", "sites: [{id: stadium, capacity_mbps: 777777}]\ncustomers: [{id: jelvane}]",
                "core", "links: [{id: west-core, a: west, b: core, capacity_mbps: 777777}]",
                "east", "");
        for (String carrier : CARRIERS) {
            StringBuilder file = new StringBuilder(
                    "id: %s\ncurrency: EUR\nterms: %s\n%s\nnodes:\n".formatted(carrier, TERMS, resources.get(carrier)));
            for (int index = 1; index <= 3; index++, port += 2) {
                file.append("- {id: %s-%d, host: 127.1.%d.%d, api_port: %d, peer_port: %d}\n"
                        .formatted(carrier, index, CARRIERS.indexOf(carrier) + 1, index, port, port + 1));
            }
            Files.writeString(directory.resolve(carrier + ".yaml"), file);
            run(carrier, "carrier init " + carrier + ".yaml");
            run(carrier, "cluster up");
        }
        run("east", "carrier add-site studio --mbps 777777");
        run("east", "carrier add-link core-east core east --mbps 777777");
        distributeDescriptor("west", "core");
        distributeDescriptor("east", "core");
        distributeDescriptor("core", "west", "east");
        for (String carrier : CARRIERS) {
            awaitSessions(carrier);
        }
        Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
        while (!run("west", "carrier descriptors").matches("(?s).*\\neast +\\d+ +learned +\\[] +\\[].*")) {
            assertThat(Instant.now()).as("west learns the descriptor of east").isBefore(deadline);
        }
        assertThat(directory.resolve("west/customers/jelvane/cluster.json"))
                .content()
                .doesNotContain("operator");
        assertFails("west", "carrier init west.yaml", "already holds a cluster");
        assertFails("west", "carrier import east.yaml", "east.yaml: terms");
    }

    private void changeTerms() throws Exception {
        Files.writeString(
                directory.resolve("terms.yaml"),
                run("core", "carrier terms get").replace("setup_fee_micros: 100", "setup_fee_micros: 700"));
        run("core", "carrier terms set terms.yaml");
        run("core", "carrier set-capacity west-core --mbps 888888");
        assertFails("core", "carrier set-capacity west-core --mbps 1", "committed or held");
        run(
                "core",
                "carrier maintenance add splice --link west-core --start 2080-01-01T00:00:00Z --end 2080-01-02T00:00:00Z");
        assertThat(run("core", "carrier maintenance list")).contains("splice");
        run("core", "carrier maintenance remove splice");
    }

    private void rotateTokens() throws Exception {
        run("core", "carrier token rotate alice");
        assertThat(run("core", "carrier token list")).contains("alice").doesNotContain("operator");
        assertFails("core", "carrier token revoke alice", "token rotate");
        try (FederationClient oldClient = openCustomer()) {
            run("west", "carrier token create jelvane-2 --customer jelvane");
            assertThat(oldClient.findReservations("first")).hasSize(1);
            run("west", "carrier token revoke customer-1");
            assertThatThrownBy(() -> oldClient.findReservations("first")).hasMessageContaining("401");
        }
    }

    private void rotateCertificates() throws Exception {
        run("west", "carrier certificate renew");
        Path caFile = directory.resolve("core/domains/core/ca.pem");
        String oldCa = Files.readString(caFile);
        assertFails("core", "carrier certificate activate-ca", "stage-ca");
        run("core", "carrier certificate stage-ca");
        assertFails("core", "carrier certificate retire-ca", "activate-ca");
        run("core", "carrier certificate activate-ca");
        run("core", "carrier certificate retire-ca");
        assertThat(caFile).content().containsOnlyOnce("BEGIN CERTIFICATE").isNotEqualTo(oldCa);
    }

    private void replaceNode() throws Exception {
        assertFails("core", "carrier replace-node core-1 --host 127.1.9.1", "is running");
        try (LocalCluster cluster = LocalCluster.open(directory.resolve("core"))) {
            cluster.killNodes(cluster.listNodes().subList(0, 1));
        }
        assertFails("core", "carrier restart", "not ready");
        run("core", "carrier replace-node core-1 --host 127.1.9.1");
        run("core", "cluster up");
        assertThat(run("core", "cluster status")).contains("127.1.9.1", "3 of 3 nodes are ready");
    }

    /** After SIGKILL the survivor's latest charges are only in its log. */
    private void restoreAfterLossOfMajority() throws Exception {
        Node survivor;
        try (LocalCluster cluster = LocalCluster.open(directory.resolve("core"))) {
            survivor = cluster.awaitLeader("core", Duration.ofMinutes(2));
            assertFails("core", "carrier backup offline.backup --from-data " + survivor.dataDir(), "in use");
            assertFails("core", "carrier restore old.backup --replace-data", "running");
            cluster.killNodes(cluster.listNodes());
            for (Node node : cluster.listNodes()) {
                if (!node.equals(survivor)) {
                    MoreFiles.deleteRecursively(Path.of(node.dataDir()), RecursiveDeleteOption.ALLOW_INSECURE);
                }
            }
        }
        assertThat(run("core", "carrier backup offline.backup --from-data " + survivor.dataDir()))
                .contains("charges " + (confirmedCount.get() + 1) + ",");
        assertFails("core", "carrier restore offline.backup", "--replace-data");
        assertFails("west", "carrier restore offline.backup", "backup of domain core");
        restoreCore("offline.backup --keep-admitting");
        assertThat(reserveFeed().isConfirmed()).isTrue();
    }

    /** The backup predates the operator token, the CA and an address. One node returns with the state that it had. */
    private void restoreOldBackup() throws Exception {
        Path backup = directory.resolve("old.backup");
        assertThat(Files.getPosixFilePermissions(backup)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        List<String> lines = Files.readAllLines(backup);
        Files.write(directory.resolve("truncated.backup"), lines.subList(0, lines.size() - 1));
        assertFails("core", "carrier restore truncated.backup", "ends before its checksum");
        Files.writeString(
                directory.resolve("altered.backup"), Files.readString(backup).replace("\"term\":", "\"term\":1"));
        assertFails("core", "carrier restore altered.backup", "checksum does not match");

        assertThat(reserveFeed().isConfirmed()).isTrue();
        run("core", "cluster down");
        Path dataDirectory = directory.resolve("core/domains/core/nodes/core-3/data");
        Path staleState = Files.move(dataDirectory, directory.resolve("stale"));
        restoreCore("old.backup");
        try (LocalCluster cluster = LocalCluster.open(directory.resolve("core"))) {
            cluster.killNodes(cluster.listNodes().subList(2, 3));
        }
        Files.move(dataDirectory, directory.resolve("restored"));
        Files.move(staleState, dataDirectory);
        run("core", "cluster up");
        awaitSessions("core");
        assertThat(listLogLines("core")).anyMatch(line -> line.contains("Imported the store"));

        assertThat(Objects.requireNonNull(reserveFeed().refusal()).detail()).contains("suspended-after-restore");
        run("core", "carrier resume");
        checkLedgersAgree();
        assertThat(reserveFeed().isConfirmed()).isTrue();
    }

    private void restoreCore(String arguments) throws Exception {
        run("core", "carrier restore --replace-data " + arguments);
        run("core", "cluster up");
        for (String carrier : CARRIERS) {
            awaitSessions(carrier);
        }
    }

    private void checkLedgersAgree() throws Exception {
        run("core", "reconcile");
        for (String carrier : CARRIERS) {
            try (OperatorClient operator = new Connection(directory.resolve(carrier), null).openOperator(carrier)) {
                assertThat(operator.list("/v1/domain/charges", JsonNode.class)).hasSize(confirmedCount.get() + 1);
            }
        }
    }

    private void checkExportedMetrics() throws IOException {
        try (LocalCluster cluster = LocalCluster.open(directory.resolve("core"));
                OperatorClient operator = new Connection(directory.resolve("core"), null).openOperator("core")) {
            Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
            String scraped = "";
            // A scrape lacks the counts of feeds until a leader's first scan is done.
            while (!scraped.contains("bwbroker_impaired_feeds")) {
                assertThat(Instant.now()).as("the counts of feeds").isBefore(deadline);
                scraped = cluster.listNodes().stream()
                        .map(node -> operator.getDomainMetrics(URI.create(node.url())))
                        .collect(Collectors.joining());
            }
            String metrics = scraped;
            String rules = Files.readString(directory.resolve("home/share/alerts.yml"));
            assertThat(Pattern.compile("bwbroker_\\w+").matcher(rules).results())
                    .isNotEmpty()
                    .allSatisfy(name -> assertThat(metrics).containsPattern("(?m)^" + name.group() + "[{ ]"));
        }
    }

    private interface Step {
        void run() throws Exception;
    }

    /** Books before, during and after {@code step}, and requires every request to be confirmed. */
    private void runUnderLoad(Step step) throws Exception {
        AtomicBoolean finished = new AtomicBoolean();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
                FederationClient client = openCustomer()) {
            Callable<Boolean> load = () -> {
                boolean isLastRequest = false;
                while (!isLastRequest) {
                    isLastRequest = finished.get();
                    assertThat(reserveFeed(client).refusal()).isNull();
                    Thread.sleep(50);
                }
                return true;
            };
            List<Future<Boolean>> loads = List.of(executor.submit(load), executor.submit(load), executor.submit(load));
            try {
                step.run();
            } finally {
                finished.set(true);
            }
            for (Future<Boolean> result : loads) {
                result.get();
            }
        }
    }

    private Reservation reserveFeed() {
        try (FederationClient client = openCustomer()) {
            return reserveFeed(client);
        }
    }

    private Reservation reserveFeed(FederationClient client) {
        Reservation reservation = client.reserve(
                "feed-" + requestCount.incrementAndGet(),
                ReservationRequest.between("stadium", "studio", 2)
                        .duration(Duration.ofHours(2))
                        .build());
        if (reservation.isConfirmed()) {
            confirmedCount.incrementAndGet();
        }
        return reservation;
    }

    private FederationClient openCustomer() {
        return new Connection(directory.resolve("west/customers/jelvane"), null).openFederation();
    }

    private void distributeDescriptor(String publisher, String... importers) throws Exception {
        String descriptor = run(publisher, "carrier descriptor");
        assertThat(descriptor).doesNotContain("PRIVATE", "777777", "micros", "token");
        Files.writeString(directory.resolve(publisher + ".json"), descriptor);
        for (String carrier : importers) {
            run(carrier, "carrier import " + publisher + ".json");
        }
    }

    private void awaitSessions(String carrier) throws Exception {
        Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
        while (run(carrier, "carrier neighbours").contains("false")) {
            assertThat(Instant.now()).as("sessions of %s", carrier).isBefore(deadline);
        }
    }

    private List<String> listLogLines(String carrier) throws IOException {
        List<String> lines = new ArrayList<>();
        for (Node node : ClusterManifest.read(directory.resolve(carrier))
                .domains()
                .getFirst()
                .nodes()) {
            lines.addAll(Files.readAllLines(Path.of(node.logFile())));
        }
        return lines;
    }

    private String run(String carrier, String arguments) throws Exception {
        CommandResult result = executeCommand(carrier, arguments);
        assertThat(result.exitCode()).as("%s: %s", arguments, result).isZero();
        return result.stdout();
    }

    private void assertFails(String carrier, String arguments, String expectedMessage) throws Exception {
        CommandResult result = executeCommand(carrier, arguments);
        assertThat(result.stderr()).contains("error: ", expectedMessage);
        assertThat(result.exitCode()).isEqualTo(2);
    }

    private CommandResult executeCommand(String carrier, String arguments) throws Exception {
        List<String> command =
                new ArrayList<>(List.of(directory.resolve("home/bin/bwbroker").toString()));
        command.addAll(Splitter.on(' ').splitToList(arguments));
        command.addAll(List.of("--dir", carrier));
        ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
        // The test runs about 100 short commands, which start faster with these flags.
        builder.environment().put("BWBROKER_OPTS", "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC");
        return CommandResult.runProcess(builder);
    }
}
