package io.bwbroker.cli;

import io.bwbroker.cli.audit.AuditCommand;
import io.bwbroker.cli.bench.BenchCommand;
import io.bwbroker.client.BrokerException;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code bwbroker} command. */
@Command(
        name = "bwbroker",
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT,
        description = "Reserves bandwidth end to end across independently run networks.",
        subcommands = {
            CommandLine.HelpCommand.class,
            BenchCommand.class,
            AuditCommand.class,
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Main())
                .setExecutionExceptionHandler(Main::reportFailure)
                .execute(arguments));
    }

    private static int reportFailure(Exception failure, CommandLine command, CommandLine.ParseResult unused)
            throws Exception {
        if (failure instanceof CommandException || failure instanceof BrokerException) {
            command.getErr().println("error: " + failure.getMessage());
            return CommandException.EXIT_CODE;
        }
        throw failure;
    }
}
