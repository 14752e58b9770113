package io.bwbroker.lab.commands.booking;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.lab.cluster.TestCluster;
import io.bwbroker.lab.load.CommandResult;
import io.bwbroker.lab.topology.Preset;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shell and Java examples of the documentation against the preset that they name. */
class DocumentationIT {
    private static final Path REPOSITORY = Path.of("..").toAbsolutePath().normalize();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start(Preset.SMALL);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void runsTheBookingExamples() throws Exception {
        assertThat(runScript(extractBlocks("customer/booking.md", "sh")))
                .containsSubsequence(
                        "final-b: confirmed", "confirmed, released", "12 available", "12 confirmed", "TOTAL,");
    }

    @Test
    void runsTheClientExamples(@TempDir Path directory) throws Exception {
        Path sourceFile =
                Files.writeString(directory.resolve("Example.java"), extractBlocks("customer/client.md", "java"));

        assertThat(runScript(extractBlocks("customer/client.md", "sh").replace("Example.java", sourceFile.toString())))
                .containsSubsequence("d03 charges", "credit: ", "\"outcome\":\"confirmed\"");
    }

    @Test
    void runsTheApiExamples() throws Exception {
        assertThat(runScript(extractBlocks("reference/api.md", "sh")))
                .containsSubsequence("\"outcome\":\"confirmed\"", "\"amount_micros\"", "\"state\":\"released\"");
    }

    @Test
    void booksWithOnlyOneDomainsCustomerToken(@TempDir Path directory) throws Exception {
        String script = """
                jq '{domains: [.domains[2] | {id, ca_file: "ca.pem", customer_tokens, nodes: [.nodes[] | {url}]}]}' \
                  /tmp/federation/cluster.json > OWN/cluster.json
                cp "$(jq -r '.domains[2].ca_file' /tmp/federation/cluster.json)" OWN/ca.pem
                ./bwbroker reserve own --dir OWN --source stadium-001 --destination studio-01 --gbps 1 --duration 1h
                ./bwbroker quote --dir OWN --source stadium-002 --destination studio-01 --gbps 1 --duration 1h 2>&1 || echo "exit $?"
                """;

        assertThat(runScript(script.replace("OWN", directory.toString())))
                .containsSubsequence("own: confirmed", "no customer token for domain d04", "exit 2");
    }

    private static String extractBlocks(String page, String language) throws IOException {
        return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(REPOSITORY.resolve("docs").resolve(page)))
                .results()
                .map(block -> block.group(1))
                .collect(Collectors.joining());
    }

    /** Returns the output of {@code script}, which must not have a failing command. */
    private static String runScript(String script) throws IOException, InterruptedException {
        String localScript = script.replace(
                        "/tmp/federation", cluster.getDirectory().toString())
                .replace(
                        "./bwbroker",
                        CommandResult.createBwbrokerProcess().command().getFirst());
        ProcessBuilder process = new ProcessBuilder("bash", "-eux", "-c", localScript).directory(REPOSITORY.toFile());
        process.environment()
                .put(
                        "PATH",
                        Path.of(System.getProperty("java.home"), "bin") + File.pathSeparator + System.getenv("PATH"));
        CommandResult result = CommandResult.runProcess(process);
        assertThat(result.exitCode()).as(result.stdout() + result.stderr()).isZero();
        return result.stdout();
    }
}
