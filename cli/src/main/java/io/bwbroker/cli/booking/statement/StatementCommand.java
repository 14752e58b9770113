package io.bwbroker.cli.booking.statement;

import io.bwbroker.cli.booking.SilentDomains;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.RetryRules;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "statement", description = "Prints a period's charges and credits by carrier, date or label as CSV.")
public final class StatementCommand implements Callable<Integer> {
    @Mixin
    private Connection connection = new Connection();

    @Mixin
    private StatementOptions options = new StatementOptions();

    @Spec
    private CommandSpec command = CommandSpec.create();

    @Override
    public Integer call() throws IOException {
        Statement statement = new Statement(options.parseOptions());
        try (FederationClient federation = connection.openFederation()) {
            federation.awaitSilentDomains(RetryRules.RESPONSE_TIMEOUT);
            federation.omitSilentOrigins();
            statement.addFromOrigins(federation, List.of(), options.parseLabelFilter());
            statement.write(
                    command.commandLine().getOut(), federation.getDirectory().currency());
            command.commandLine().getOut().flush();
            printWarnings(statement);
            SilentDomains.requireAnswers(federation, Duration.ZERO);
        }
        return 0;
    }

    private void printWarnings(Statement statement) {
        if (statement.listLines().stream().map(Statement.Line::group).toList().equals(List.of("", "TOTAL"))) {
            command.commandLine()
                    .getErr()
                    .println("warning: no reservation has the label "
                            + options.parseOptions().grouping() + "; `bwbroker get ID` shows the labels of one");
        }
        if (statement.getUnsettledCount() > 0) {
            command.commandLine()
                    .getErr()
                    .println("warning: " + statement.getUnsettledCount()
                            + " reservations are pending or releasing, so the statement may still change");
        }
    }
}
