package io.bwbroker.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.cli.support.nodes.Installation;
import io.bwbroker.cli.support.nodes.MachineResources;
import io.bwbroker.cli.support.nodes.NodeJvm;
import io.bwbroker.cli.support.nodes.NodeProcesses;
import io.bwbroker.lab.load.CommandResult;
import io.bwbroker.lab.topology.Preset;
import io.bwbroker.node.config.ProductVersion;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DistributionIT {
    private static final Path HOME = Installation.locateCurrent().home();
    private static final Path REPOSITORY = HOME.resolve("../../..").normalize();

    @TempDir
    Path directory;

    @Test
    void unpackedArchiveTrainsItsCacheAndRunsTheDemo() throws Exception {
        Path archive = Path.of(System.getProperty("bwbroker.archive"));
        Path home = Files.createDirectory(directory.resolve("any location"));
        runSuccessfully(
                new ProcessBuilder("tar", "-xzf", archive.toString(), "-C", home.toString(), "--strip-components=1"));
        Path launcher = Files.createSymbolicLink(directory.resolve("link"), home.resolve("bin/bwbroker"));
        Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));

        String cacheFile = runSuccessfully(new ProcessBuilder(launcher.toString(), "cluster", "train"))
                .strip();
        ProcessBuilder demo = new ProcessBuilder(launcher.toString(), "demo").directory(directory.toFile());
        // With AOTMode=on, a JVM does not start unless it can use its cache.
        demo.environment().put("BWBROKER_OPTS", "-XX:AOTMode=on -Djava.io.tmpdir=" + temporaryDirectory);
        demo.environment().put("BWBROKER_NODE_OPTS", "-XX:AOTMode=on");

        assertThat(Path.of(cacheFile)).isNotEmptyFile();
        assertThat(runSuccessfully(demo))
                .containsSubsequence(
                        "confirmed",
                        "admit",
                        "total",
                        "refused",
                        "policy",
                        "SIGKILL",
                        "the original outcome",
                        "Audited 6 domains");
        assertThat(temporaryDirectory).isEmptyDirectory();
        assertThat(home.resolve("share/bwbroker@.service")).exists();
        assertThat(home.resolve("share/bwbroker.bash")).content().contains("--base-port");
        assertThat(home.resolve("docs/carrier/install.md")).exists();
    }

    @Test
    void interruptedDemoLeavesNoProcessAndNoFile() throws Exception {
        ProcessBuilder builder = CommandResult.createBwbrokerProcess("demo")
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        builder.environment().put("BWBROKER_OPTS", "-Djava.io.tmpdir=" + directory);
        Process demo = builder.start();
        List<ProcessHandle> nodes = List.of();
        while (demo.isAlive() && nodes.size() < 10) {
            Thread.sleep(20);
            nodes = ProcessHandle.allProcesses()
                    .filter(process -> {
                        String commandLine = process.info().commandLine().orElse("");
                        return commandLine.contains(NodeJvm.MAIN_CLASS) && commandLine.contains(directory.toString());
                    })
                    .toList();
        }

        demo.destroy();

        assertThat(demo.waitFor(Duration.ofMinutes(2))).isTrue();
        assertThat(nodes).isNotEmpty().noneMatch(NodeProcesses::isRunning);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void demoListensFromItsBasePort() throws Exception {
        int basePort = MachineResources.findFreeBasePort(Preset.SMALL.generateFederation());
        ProcessBuilder demo = CommandResult.createBwbrokerProcess("demo", "--base-port", String.valueOf(basePort));
        demo.environment().put("BWBROKER_OPTS", "-Djava.io.tmpdir=" + directory);
        try (var _ = new ServerSocket(basePort)) {
            CommandResult result = CommandResult.runProcess(demo);

            assertThat(result.exitCode()).isEqualTo(2);
            assertThat(result.stderr()).contains("cannot listen on port " + basePort, "--base-port");
        }
    }

    @Test
    void launcherRunsACopiedTreeWithoutMavenUntilASourceChanges() throws Exception {
        ProcessBuilder copy = new ProcessBuilder(
                "sh",
                "-c",
                "tar -cf - bwbroker pom.xml packaging */pom.xml */src/main lab/target/dist | tar -xmf - -C \"$0\"",
                directory.toString());
        runSuccessfully(copy.directory(REPOSITORY.toFile()));
        Path programs = Files.createDirectory(directory.resolve("programs"));
        Path failingMaven = Files.writeString(programs.resolve("mvn"), "#!/bin/sh\necho ERROR in Maven\nexit 1\n");
        Files.setPosixFilePermissions(failingMaven, PosixFilePermissions.fromString("rwx------"));
        Path link = Files.createSymbolicLink(programs.resolve("bwbroker"), Path.of("../bwbroker"));
        ProcessBuilder launcher = new ProcessBuilder(link.toString(), "--version");
        launcher.environment()
                .put("PATH", programs + ":" + System.getProperty("java.home") + "/bin:" + System.getenv("PATH"));
        launcher.environment().put("JAVA_HOME", createOldJavaHome().toString());

        assertThat(runSuccessfully(launcher)).isEqualTo("bwbroker " + ProductVersion.NUMBER + "\n");

        Files.writeString(directory.resolve("pom.xml"), "\n", StandardOpenOption.APPEND);
        CommandResult result = CommandResult.runProcess(launcher);
        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.stdout()).isEmpty();
        assertThat(result.stderr()).contains("ERROR in Maven", "the build failed");
    }

    private Path createOldJavaHome() throws IOException {
        Path home = directory.resolve("jdk-17");
        Files.createDirectories(home.resolve("bin"));
        Files.writeString(home.resolve("release"), "JAVA_VERSION=\"17.0.15\"\n");
        Files.createSymbolicLink(home.resolve("bin/java"), Path.of("/usr/bin/false"));
        return home;
    }

    private static String runSuccessfully(ProcessBuilder builder) throws Exception {
        CommandResult result = CommandResult.runProcess(builder);
        assertThat(result.exitCode()).as("%s", result).isZero();
        return result.stdout();
    }
}
