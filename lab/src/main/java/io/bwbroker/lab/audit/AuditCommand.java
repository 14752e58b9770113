package io.bwbroker.lab.audit;

import io.bwbroker.cli.support.Connection;
import io.bwbroker.client.Json;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bwbroker audit}. */
@Command(
        name = "audit",
        description = "Checks the five promises across all domains. Exits 1 on a violation, and otherwise 2 if a domain"
                + " cannot be read.")
public final class AuditCommand implements Callable<Integer> {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The directory with cluster.json.")
    private Path directory = Path.of("");

    @Option(
            names = "--history",
            paramLabel = "FILE",
            description = "Also check the responses in this file from `bwbroker bench --history`. Repeatable.")
    private List<Path> historyFiles = new ArrayList<>();

    @Option(names = "--json", description = "Print the report as JSON.")
    private boolean json;

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Override
    public Integer call() throws InterruptedException {
        AuditReport report = Audit.auditReadableDomains(new Connection(directory, null), historyFiles);
        PrintWriter output = spec.commandLine().getOut();
        if (json) {
            output.println(Json.write(report));
        } else {
            report.print(output);
        }
        output.flush();
        if (report.hasViolations()) {
            return 1;
        }
        report.requireAllDomains();
        return 0;
    }
}
