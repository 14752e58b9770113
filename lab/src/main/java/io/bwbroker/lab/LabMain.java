package io.bwbroker.lab;

import io.bwbroker.cli.Main;
import io.bwbroker.lab.audit.AuditCommand;
import io.bwbroker.lab.bench.BenchCommand;
import io.bwbroker.lab.chaos.ChaosCommand;
import io.bwbroker.lab.cluster.ClusterCommand;
import io.bwbroker.lab.demo.DemoCommand;
import io.bwbroker.lab.topology.TopologyCommand;
import java.util.List;
import picocli.CommandLine;

/** The {@code bwbroker} command with the simulated federation, its benchmark, its audit and its fault scenarios. */
public final class LabMain {
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            TopologyCommand.class,
            BenchCommand.class,
            AuditCommand.class,
            ChaosCommand.class);

    private LabMain() {}

    public static void main(String[] arguments) {
        System.exit(executeCommand(arguments));
    }

    static int executeCommand(String[] arguments) {
        return Main.executeCommand(COMMANDS, arguments);
    }

    /** Returns the command with the error handling of the real program, for tests that run it in their own JVM. */
    public static CommandLine createCommandLine() {
        return Main.createCommandLine(COMMANDS);
    }
}
