package io.bwbroker.lab.commands.booking;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.cli.support.ClusterManifest.Domain;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.DomainEndpoint;
import io.bwbroker.client.FeedRevision;
import io.bwbroker.client.Json;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.lab.load.CommandResult;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that statements are complete, and that the commands cope with moved sites, silent connections and a bare environment. */
class CommandFaultsIT extends SyncFixture {
    private final Instant day = Instant.now().truncatedTo(DAYS).plus(30, DAYS);

    @Test
    void billsAllPartsOfAFeedUnderItsLabelAndItsStart() {
        reserveFeed("billed", "west-1", "--label match:old --start " + day.minus(1, HOURS));
        runCommand(0, "reserve billed-extra --extends billed --duration 1h --label po:4711");
        runCommand(0, "extend penalties billed --duration 1h");
        runCommand(0, "release billed:penalties");
        long netMicros = federation
                .getClient("west")
                .reviseFeed("billed", "label", FeedRevision.EMPTY.withLabels(Map.of("match", "new")))
                .feed()
                .netMicros();

        String amounts = "(,\\d+){4}," + netMicros + ",";
        assertThat(runCommand(0, "statement --label match:new")).containsPattern("TOTAL" + amounts);
        assertThat(runCommand(0, "statement --group-by match"))
                .containsPattern("\nnew" + amounts)
                .doesNotContain("old");
        assertThat(runCommand(0, "statement --by-service-date --to " + day)).containsPattern("TOTAL" + amounts);
    }

    @Test
    void followsAMovedSiteAndStillBillsItsFormerOrigin(@TempDir Path directory) throws Exception {
        reserveFeed("former", "north-1", "--label match:moved --start " + day);
        long netMicros = federation.getClient("north").releaseFeed("former").netMicros();
        runCommand(0, "carrier remove-site north-1 --domain north");
        distributeDescriptor("north");
        runCommand(0, "carrier add-site north-1 --mbps 10000 --domain east");
        distributeDescriptor("east");

        assertThat(reserveFeed("present", "north-1", "--start " + day)).contains("east/jelvane/present");

        JsonNode manifest = Json.MAPPER.readTree(
                cluster.getDirectory().resolve("cluster.json").toFile());
        manifest.get("domains").forEach(domain -> ((ObjectNode) domain).remove("sites"));
        Files.writeString(directory.resolve("cluster.json"), manifest.toString());
        assertThat(CommandResult.runBwbroker("statement", "--label", "match:moved", "--dir", directory.toString())
                        .stdout())
                .containsPattern("TOTAL(,\\d+){4}," + netMicros + ",");
    }

    @Test
    void replacesAConnectionThatHasGoneSilent() throws Exception {
        Domain domain = cluster.getManifest().domains().getFirst();
        DomainEndpoint direct = cluster.createConnection().createEndpoint(domain);
        try (var proxy = new SilencingProxy(direct.nodeUrls().getFirst());
                var client = new BrokerClient(
                        new DomainEndpoint(domain.id(), List.of(proxy.getUrl()), direct.caFile()),
                        domain.customerTokens().get("jelvane"))) {
            client.getDirectory();

            proxy.silenceOpenConnections();

            assertThat(client.getDirectory().currency()).isEqualTo("EUR");
        }
    }

    @Test
    void storesALabelWithoutALocale() throws Exception {
        ProcessBuilder builder = createProcess(
                "reserve cron --source west-1 --destination studio --gbps 1 --duration 1h --start " + day);
        // The shell writes the UTF-8 bytes, whatever the locale of this JVM is.
        builder.command().addAll(0, List.of("bash", "-c", "exec \"$@\" --label $'city:K\\xc3\\xb6ln'", "bash"));
        builder.environment().keySet().removeIf(name -> name.matches("LC_.*|LANG.*"));

        assertThat(CommandResult.runProcess(builder).exitCode()).isZero();

        assertThat(listFeeds("cron").getFirst().labels()).containsEntry("city", "K\u00F6ln");
    }

    @Test
    void failsIfStandardOutputIsFull() throws Exception {
        assertThat(createProcess("statement")
                        .redirectOutput(new File("/dev/full"))
                        .start()
                        .waitFor())
                .isEqualTo(2);
    }

    private String reserveFeed(String id, String source, String options) {
        return runCommand(
                0,
                "reserve %s --source %s --destination studio --gbps 1 --duration 1h %s".formatted(id, source, options));
    }

    private void distributeDescriptor(String domainId) {
        Map<String, OperatorClient> operators = cluster.createConnection().openOperators();
        try {
            JsonNode descriptor = operators.get(domainId).call("GET", "/v1/domain/descriptor", null);
            operators.forEach((otherId, operator) -> {
                if (!otherId.equals(domainId)) {
                    operator.call("PUT", "/v1/domain/descriptors/" + domainId, descriptor);
                }
            });
        } finally {
            operators.values().forEach(OperatorClient::close);
        }
    }
}
