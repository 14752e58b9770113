package io.bwbroker.lab.demo;

import io.bwbroker.cli.console.ConsoleCommand;
import io.bwbroker.cli.console.ConsoleOptions;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.lab.cluster.FederationWarmUp;
import io.bwbroker.lab.cluster.TemporaryCluster;
import io.bwbroker.lab.topology.Preset;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "demo",
        description = "Starts a small federation, runs a kickoff with a leader crash, audits it and stops.")
public final class DemoCommand implements Callable<Integer> {
    @Option(names = "--console", description = "Stay up afterwards, with the web console open.")
    private boolean consoleEnabled;

    @Option(
            names = "--base-port",
            paramLabel = "N",
            description = "The first port; each node takes two (default: any free ports).")
    private @Nullable Integer basePort;

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter output = spec.commandLine().getOut();
        Federation federation = Preset.SMALL.generateFederation();
        boolean isSuccess;
        try (TemporaryCluster cluster =
                basePort == null ? new TemporaryCluster(federation) : new TemporaryCluster(federation, basePort)) {
            try {
                isSuccess = new Demo(federation, cluster.getCluster(), output).runSteps();
            } catch (IOException | RuntimeException failure) {
                cluster.keepFiles();
                throw failure;
            }
            if (!isSuccess) {
                cluster.keepFiles();
                output.println("\nThe demo failed. The logs and data are in " + cluster.getDirectory());
            } else if (consoleEnabled) {
                FederationWarmUp.warmUp(
                        cluster.getCluster(), cluster.getCluster().startAll());
                output.println(
                        "\nThe federation stays up. Other commands reach it with --dir " + cluster.getDirectory());
                ConsoleCommand.serveConsole(new Connection(cluster.getDirectory(), null), new ConsoleOptions(), output);
            }
        }
        if (isSuccess) {
            output.println("\nAll nodes are stopped. For a federation that stays up:");
            output.println("  bwbroker cluster up --dir DIR --preset small");
        }
        return isSuccess ? 0 : 1;
    }
}
