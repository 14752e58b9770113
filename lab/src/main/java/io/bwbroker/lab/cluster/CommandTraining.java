package io.bwbroker.lab.cluster;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.nodes.Installation;
import io.bwbroker.cli.support.nodes.NodeImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;

/** Creates the JDK's AOT cache for commands, with a JVM that runs {@code MAIN_CLASS} and writes the cache while it exits. */
final class CommandTraining implements AutoCloseable {
    private static final String MAIN_CLASS = "io.bwbroker.lab.CommandTrainingMain";

    private final Path cacheFile;
    private final Path partialFile;
    private final Path logFile;
    private final Process process;

    /** Starts the training. The JVM uses a cache only with the same class path and native access as in {@code bin/bwbroker}. */
    CommandTraining(Installation installation) throws IOException {
        cacheFile = installation.readCommandCacheFile();
        partialFile = Path.of(cacheFile + "." + ProcessHandle.current().pid());
        logFile = Path.of(partialFile + ".log");
        ProcessBuilder builder = new ProcessBuilder(
                        installation.getJavaExecutable().toString(),
                        "-XX:AOTCacheOutput=" + partialFile,
                        "-XX:TieredStopAtLevel=1",
                        "-XX:+UnlockDiagnosticVMOptions",
                        "-XX:-AOTRecordTraining",
                        "--enable-native-access=ALL-UNNAMED",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-Dbwbroker.home=" + installation.home(),
                        "-Djava.library.path=" + installation.getNativeDirectory(),
                        "-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir"),
                        "-cp",
                        installation.getCommandJar().toString(),
                        MAIN_CLASS)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile());
        // With the caller's choice of "image", the training's own federation would compile one.
        builder.environment().remove(NodeImage.RUNTIME_VARIABLE);
        process = builder.start();
    }

    /** Replaces the cache atomically. A failure leaves {@code logFile}. */
    void awaitCache(Duration timeout) throws IOException, InterruptedException {
        if (!process.waitFor(timeout) || process.exitValue() != 0) {
            throw new CommandException("the training of the commands' AOT cache failed; see " + logFile);
        }
        Files.move(partialFile, cacheFile, StandardCopyOption.ATOMIC_MOVE);
        Files.delete(logFile);
    }

    @Override
    public void close() throws IOException {
        process.destroy();
        process.onExit().join();
        Files.deleteIfExists(partialFile);
    }
}
