package io.bwbroker.lab.cluster;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.nodes.Installation;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Creates the native image of the nodes with the distribution's script {@code compiler/compile}. */
final class ImageCompiler {
    /** The compilation takes about 30 CPU-minutes, so a smaller machine runs it only on request. */
    private static final int MIN_CORE_COUNT_FOR_AUTOMATIC_RUN = 16;

    private final Installation installation;
    private final Path script;
    private final Path logFile;

    ImageCompiler(Installation installation) {
        this.installation = installation;
        script = installation.home().resolve("compiler/compile");
        logFile = Path.of(installation.getImageDirectory() + ".log");
    }

    /** Returns false also after a failure, which leaves {@code logFile}, so that no later start waits for it again. */
    boolean shouldRunAutomatically() {
        return isSupported()
                && Runtime.getRuntime().availableProcessors() >= MIN_CORE_COUNT_FOR_AUTOMATIC_RUN
                && !Files.exists(logFile);
    }

    /** Creates {@link Installation#getImageDirectory} atomically, unless it exists. Concurrent calls compile once. */
    void compileImage() throws IOException, InterruptedException {
        if (!isSupported()) {
            throw new CommandException(
                    "a native image needs Linux on x86-64 and " + script + ", which the archive lacks");
        }
        Path imageDirectory = installation.getImageDirectory();
        Files.createDirectories(installation.getCacheDirectory());
        try (FileChannel lockFile = FileChannel.open(
                        Path.of(imageDirectory + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = lockFile.lock()) {
            if (Files.exists(imageDirectory)) {
                return;
            }
            System.err.println("Compiling the nodes to a native image, once for this build.");
            Path workDirectory = Files.createTempDirectory(installation.getCacheDirectory(), "compile-");
            try {
                runScript(workDirectory.resolve("image"), workDirectory.resolve("log"));
                Files.move(workDirectory.resolve("image"), imageDirectory, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                MoreFiles.deleteRecursively(workDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
    }

    private void runScript(Path outputDirectory, Path outputFile) throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(script.toString(), outputDirectory.toString())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        int exitCode = builder.start().waitFor();
        Files.move(outputFile, logFile, StandardCopyOption.REPLACE_EXISTING);
        if (exitCode != 0) {
            throw new CommandException(
                    "the compilation, which needs gcc and JDK 25.0.2 or later, failed; see " + logFile);
        }
    }

    private boolean isSupported() {
        return System.getProperty("os.name").equals("Linux")
                && System.getProperty("os.arch").equals("amd64")
                && Files.exists(script);
    }
}
