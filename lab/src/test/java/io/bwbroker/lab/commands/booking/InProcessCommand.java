package io.bwbroker.lab.commands.booking;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.lab.LabMain;
import io.bwbroker.lab.cluster.TestCluster;
import io.bwbroker.lab.load.CommandResult;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;

/** Runs a command in the test's JVM, and checks its exit code. */
final class InProcessCommand {
    private InProcessCommand() {}

    static CommandResult run(TestCluster cluster, int expectedExitCode, String commandLine) {
        CommandResult result = run(cluster, commandLine);
        assertThat(result.exitCode())
                .as("%s%n%s%s", commandLine, result.stdout(), result.stderr())
                .isEqualTo(expectedExitCode);
        return result;
    }

    static CommandResult run(TestCluster cluster, String commandLine) {
        List<String> arguments = new ArrayList<>(List.of(commandLine.split(" ")));
        arguments.addAll(List.of("--dir", cluster.getDirectory().toString()));
        StringWriter stdout = new StringWriter();
        StringWriter stderr = new StringWriter();
        int exitCode = LabMain.createCommandLine()
                .setOut(new PrintWriter(stdout))
                .setErr(new PrintWriter(stderr))
                .execute(arguments.toArray(String[]::new));
        return new CommandResult(exitCode, stdout.toString(), stderr.toString());
    }
}
