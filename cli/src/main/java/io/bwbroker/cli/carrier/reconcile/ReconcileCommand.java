package io.bwbroker.cli.carrier.reconcile;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.cli.support.text.PeriodOptions;
import io.bwbroker.cli.support.text.PeriodOptions.Period;
import io.bwbroker.client.Json;
import io.bwbroker.client.OperatorClient;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "reconcile",
        description = "Has each pair of neighbours compare their charges and credits, and sign a statement.",
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {"0:All pairs agree.", "1:A pair differs.", "2:A pair could not be compared."})
public final class ReconcileCommand implements Callable<Integer> {
    @Mixin
    private Connection connection = new Connection();

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "How long running or unreachable pairs are awaited. Default: ${DEFAULT-VALUE}.")
    private int waitSeconds = 120;

    @Option(names = "--json", description = "Print the signed statements as JSON.")
    private boolean json;

    @Mixin
    private PeriodOptions periodOptions = new PeriodOptions();

    @Spec
    private CommandSpec command = CommandSpec.create();

    @Override
    public Integer call() {
        List<PairResult> results = reconcileAll(periodOptions.parsePeriod());
        PrintWriter output = command.commandLine().getOut();
        if (json) {
            output.println(Json.write(Map.of("pairs", results)));
        } else {
            ReconcileReport.printResults(results, output);
        }
        output.flush();
        if (results.stream().anyMatch(PairResult::isDifferent)) {
            return 1;
        }
        return results.stream().anyMatch(result -> result.statement() == null) ? CommandException.EXIT_CODE : 0;
    }

    private List<PairResult> reconcileAll(Period period) {
        Map<String, OperatorClient> operators = connection.openOperators();
        if (operators.isEmpty()) {
            throw new CommandException("cluster.json in " + connection.getDirectory() + " has no operator_token");
        }
        try {
            return new FederationReconciler(period.start(), period.end(), Duration.ofSeconds(waitSeconds))
                    .reconcileAll(operators);
        } finally {
            operators.values().forEach(OperatorClient::close);
        }
    }
}
