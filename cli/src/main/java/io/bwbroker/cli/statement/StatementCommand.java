package io.bwbroker.cli.statement;

import static java.util.Objects.requireNonNullElse;

import io.bwbroker.cli.CommandException;
import io.bwbroker.cli.Connection;
import io.bwbroker.cli.text.TimeOptions;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.ReservationFilter;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "statement", description = "Prints a period's charges and credits per carrier as CSV.")
public final class StatementCommand implements Callable<Integer> {
    @Mixin
    private Connection connection = new Connection();

    @Option(names = "--from", paramLabel = "TIME", description = "The start of the period, as a time or a date.")
    private @Nullable String from;

    @Option(names = "--to", paramLabel = "TIME", description = "The end of the period, exclusive.")
    private @Nullable String to;

    @Option(names = "--itemized", description = "Print one row for each charge and credit.")
    private boolean itemized;

    @Mixin
    private TimeOptions timeOptions = new TimeOptions();

    @Spec
    private CommandSpec command = CommandSpec.create();

    @Override
    public Integer call() throws IOException {
        Instant start = requireNonNullElse(timeOptions.parseTimeOrDate("--from", from), Instant.MIN);
        Instant end = requireNonNullElse(timeOptions.parseTimeOrDate("--to", to), Instant.MAX);
        if (!start.isBefore(end)) {
            throw new CommandException("--to " + end + " must be after --from " + start);
        }
        Statement statement = new Statement(start, end, itemized);
        try (FederationClient federation = connection.openFederation()) {
            // The listing's from and to select by feed time, not by billing time, so every reservation is read.
            federation.callAllOrigins(client -> {
                client.list(ReservationFilter.ALL).forEach(statement::add);
                return statement;
            });
            statement.write(
                    command.commandLine().getOut(), federation.getDirectory().currency());
        }
        command.commandLine().getOut().flush();
        if (statement.getUnsettledCount() > 0) {
            command.commandLine()
                    .getErr()
                    .println("warning: " + statement.getUnsettledCount()
                            + " reservations are pending or releasing, so the statement may still change");
        }
        return 0;
    }
}
