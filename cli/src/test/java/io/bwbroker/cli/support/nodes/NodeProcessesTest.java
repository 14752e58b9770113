package io.bwbroker.cli.support.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.cli.support.ClusterManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NodeProcessesTest {
    /** Prints the flags of personality(2), or an error on a system without that file. */
    private static final String READ_PERSONALITY = "cat /proc/self/personality";

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "127.1.1.1, true, true",
        "127.1.1.1, false, false",
        "192.0.2.1, true, false",
        "127.example.test, true, false"
    })
    void onlyImagesOnLoopbackAddressesRunWithoutRandomization(String host, boolean isImage, boolean isFixed)
            throws IOException, InterruptedException {
        Path logFile = directory.resolve("node.log");
        List<String> command = List.of("sh", "-c", READ_PERSONALITY);
        ClusterManifest.Node node = new ClusterManifest.Node(
                "d01-n1", host, "", "", "", logFile.toString(), command, isImage ? command : null);

        List<ProcessHandle> processes =
                NodeProcesses.startProcesses(List.of(node)).getFirst().stream().toList();

        assertThat(NodeProcesses.awaitExit(processes, Duration.ofMinutes(2))).isTrue();
        String expectedScript =
                isFixed ? "setarch -R " + READ_PERSONALITY + " 2>/dev/null || " + READ_PERSONALITY : READ_PERSONALITY;
        assertThat(Files.readString(logFile)).isEqualTo(runShell(expectedScript));
    }

    private static String runShell(String script) throws IOException {
        Process shell =
                new ProcessBuilder("sh", "-c", script).redirectErrorStream(true).start();
        return shell.inputReader().readAllAsString();
    }
}
