package io.bwbroker.lab.load;

import io.bwbroker.cli.support.nodes.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The exit code and the output of a finished process. */
public record CommandResult(int exitCode, String stdout, String stderr) {
    private static final int TIMEOUT_MINUTES = 10;

    /** Runs the {@code bwbroker} of the distribution under test. */
    public static CommandResult runBwbroker(String... arguments) throws IOException, InterruptedException {
        return runProcess(createBwbrokerProcess(arguments));
    }

    public static ProcessBuilder createBwbrokerProcess(String... arguments) {
        List<String> command = new ArrayList<>();
        command.add(Installation.locateCurrent().home().resolve("bin/bwbroker").toString());
        command.addAll(List.of(arguments));
        return new ProcessBuilder(command);
    }

    public static CommandResult runProcess(ProcessBuilder builder) throws IOException, InterruptedException {
        Path stdoutFile = Files.createTempFile("bwbroker-", ".out");
        Path stderrFile = Files.createTempFile("bwbroker-", ".err");
        try {
            Process process = builder.redirectOutput(stdoutFile.toFile())
                    .redirectError(stderrFile.toFile())
                    .start();
            if (!process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES)) {
                process.destroy();
                throw new AssertionError(builder.command() + " timed out: " + Files.readString(stderrFile));
            }
            return new CommandResult(process.exitValue(), Files.readString(stdoutFile), Files.readString(stderrFile));
        } finally {
            Files.delete(stdoutFile);
            Files.delete(stderrFile);
        }
    }
}
