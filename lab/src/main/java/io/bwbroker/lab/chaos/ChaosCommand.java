package io.bwbroker.lab.chaos;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.client.Json;
import io.bwbroker.lab.chaos.ScenarioResult.Status;
import io.bwbroker.lab.topology.Preset;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code bwbroker chaos}. */
@Command(
        name = "chaos",
        sortOptions = false,
        description = "Runs fault scenarios on real processes under load, and audits the client history of each."
                + " Exits 1 if one fails, and 2 if one that was named cannot run on this machine.")
public final class ChaosCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "SCENARIO",
            description =
                    "The scenarios to run; `overload` runs all of the overload measurements. Default: all others.")
    private List<String> names = new ArrayList<>();

    @Option(names = "--list", description = "List the scenarios and exit.")
    private boolean listsScenarios;

    @Option(
            names = "--preset",
            paramLabel = "NAME",
            description = "Give each scenario a new temporary cluster: small, medium (default) or jelvane.")
    private @Nullable Preset preset;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Use this local cluster instead. The scenarios add reservations to it, and damage or erase"
                    + " the data of single nodes.")
    private @Nullable Path directory;

    @Option(
            names = "--rate",
            paramLabel = "R",
            description = "Calls per second. Default: 50 for each domain, or less on a small machine.")
    private @Nullable Double ratePerS;

    @Option(names = "--seed", paramLabel = "N", description = "Selects the load and the fault timing. Default: 1.")
    private long seed = 1;

    /** The default is long enough for new leaders to open their standby connections to the neighbours. */
    @Option(
            names = "--warm-up",
            paramLabel = "S",
            description = "Seconds of load before the first fault. Raise it to time faults on warm nodes. Default: 5.")
    private int warmUpS = 5;

    @Option(
            names = "--node-flags",
            description = "Run the nodes with the JVM flags of `bwbroker node` instead of those of `cluster up`.")
    private boolean usesNodeCommandFlags;

    @Option(names = "--json", description = "Print one line of JSON for each scenario.")
    private boolean json;

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter output = spec.commandLine().getOut();
        if (listsScenarios) {
            listScenarios().forEach(scenario -> output.printf("%-28s %s%n", scenario.name(), scenario.description()));
            return 0;
        }
        if (preset != null && directory != null) {
            throw new CommandException("--preset and --dir cannot be combined");
        }
        if (ratePerS != null && !(ratePerS >= 10 && ratePerS <= 100_000)) {
            throw new CommandException("--rate must be between 10 and 100000, but is " + ratePerS);
        }
        if (warmUpS < 2 || warmUpS > 3600) {
            throw new CommandException("--warm-up must be between 2 and 3600, but is " + warmUpS);
        }
        List<Scenario> scenarios = names.isEmpty()
                ? Scenario.ALL
                : names.stream()
                        .flatMap(name ->
                                name.equals("overload") ? Overload.SCENARIOS.stream() : Stream.of(findScenario(name)))
                        .toList();
        List<Status> statuses = new ArrayList<>();
        for (Scenario scenario : scenarios) {
            spec.commandLine().getErr().println("running " + scenario.name() + ": " + scenario.description());
            ScenarioResult result = runScenario(scenario);
            statuses.add(result.status());
            if (json) {
                output.println(Json.write(result));
            } else {
                result.print(output);
            }
        }
        if (statuses.contains(Status.FAILED)) {
            return 1;
        }
        return !names.isEmpty() && statuses.contains(Status.SKIPPED) ? CommandException.EXIT_CODE : 0;
    }

    private ScenarioResult runScenario(Scenario scenario) throws IOException, InterruptedException {
        ScenarioRunner runner = new ScenarioRunner(ratePerS, seed, Duration.ofSeconds(warmUpS), usesNodeCommandFlags);
        Federation topology = scenario.topology();
        if (topology != null) {
            return runner.runOnNewCluster(scenario, topology);
        }
        if (directory != null) {
            return runner.runOnExistingCluster(scenario, directory);
        }
        Federation federation =
                Objects.requireNonNullElse(preset, Preset.MEDIUM).generateFederation();
        return runner.runOnNewCluster(
                scenario, Overload.SCENARIOS.contains(scenario) ? Overload.addSecondCustomer(federation) : federation);
    }

    private static Stream<Scenario> listScenarios() {
        return Stream.concat(Scenario.ALL.stream(), Overload.SCENARIOS.stream());
    }

    private static Scenario findScenario(String name) {
        return listScenarios()
                .filter(scenario -> scenario.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new CommandException("unknown scenario " + name + "; see `bwbroker chaos --list`"));
    }
}
