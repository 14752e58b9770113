package io.bwbroker.cli;

import io.bwbroker.cli.booking.DirectoryCommand;
import io.bwbroker.cli.booking.EventsCommand;
import io.bwbroker.cli.booking.ExtendCommand;
import io.bwbroker.cli.booking.GetCommand;
import io.bwbroker.cli.booking.ListCommand;
import io.bwbroker.cli.booking.QuoteCommand;
import io.bwbroker.cli.booking.ReleaseCommand;
import io.bwbroker.cli.booking.ReserveCommand;
import io.bwbroker.cli.booking.schedule.BookCommand;
import io.bwbroker.cli.booking.statement.StatementCommand;
import io.bwbroker.cli.carrier.CarrierCommand;
import io.bwbroker.cli.carrier.NodeCommand;
import io.bwbroker.cli.carrier.reconcile.ReconcileCommand;
import io.bwbroker.cli.console.ConsoleCommand;
import io.bwbroker.cli.gateway.GatewayCommand;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.client.BrokerException;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.node.config.ProductVersion;
import io.bwbroker.node.json.ConfigException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The commands of customers and carriers. The lab adds its own to them. */
@Command(
        name = "bwbroker",
        mixinStandardHelpOptions = true,
        versionProvider = Main.VersionProvider.class,
        scope = CommandLine.ScopeType.INHERIT,
        description = "Reserves bandwidth end to end across independently run networks.")
public final class Main {
    private static final List<Class<?>> COMMANDS = List.of(
            NodeCommand.class,
            CarrierCommand.class,
            ReserveCommand.class,
            QuoteCommand.class,
            GetCommand.class,
            ExtendCommand.class,
            ReleaseCommand.class,
            ListCommand.class,
            EventsCommand.class,
            DirectoryCommand.class,
            BookCommand.class,
            StatementCommand.class,
            ConsoleCommand.class,
            GatewayCommand.class,
            ReconcileCommand.class);
    /** These need all other commands. */
    private static final List<Class<?>> HELP_COMMANDS =
            List.of(AutoComplete.GenerateCompletion.class, CommandLine.HelpCommand.class);

    private Main() {}

    public static void main(String[] arguments) {
        System.exit(executeCommand(List.of(), arguments));
    }

    /** Builds only the subcommand that {@code arguments} name, since reflecting on all of them takes most of a short command's time. */
    public static int executeCommand(List<Class<?>> extraCommands, String[] arguments) {
        // By default the JDK drops the credentials of https_proxy.
        System.setProperty("jdk.http.auth.tunneling.disabledSchemes", "");
        return Stream.concat(COMMANDS.stream(), extraCommands.stream())
                .filter(command -> arguments.length > 0
                        && command.getAnnotation(Command.class).name().equals(arguments[0]))
                .findFirst()
                .map(command -> buildCommandLine(List.of(command)))
                .orElseGet(() -> createCommandLine(extraCommands))
                .execute(arguments);
    }

    /** Returns the command with its error handling, and with {@code extraCommands} as further subcommands. */
    public static CommandLine createCommandLine(List<Class<?>> extraCommands) {
        return buildCommandLine(Stream.of(COMMANDS, extraCommands, HELP_COMMANDS)
                .flatMap(List::stream)
                .toList());
    }

    private static CommandLine buildCommandLine(List<Class<?>> commands) {
        CommandLine commandLine = new CommandLine(new Main());
        commands.forEach(commandLine::addSubcommand);
        return commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionStrategy(Main::executeChecked)
                .setParameterExceptionHandler(Main::reportUsageError)
                .setExecutionExceptionHandler(Main::reportFailure);
    }

    /** Fails if an argument or the output is damaged. Neither the JVM's decoding nor a {@code PrintWriter} throws for that. */
    private static int executeChecked(CommandLine.ParseResult parsed) {
        CommandLine command = parsed.asCommandLineList().getLast();
        for (String argument : parsed.originalArgs()) {
            if (argument.contains("\uFFFD")) {
                command.getErr()
                        .println(
                                "error: the argument '%s' is not valid in the locale's encoding %s; use UTF-8, and set LC_ALL=C.UTF-8"
                                        .formatted(argument, System.getProperty("native.encoding")));
                return CommandException.EXIT_CODE;
            }
        }
        int exitCode;
        try {
            exitCode = new CommandLine.RunLast().execute(parsed);
        } catch (VirtualMachineError failure) {
            failure.printStackTrace(command.getErr());
            return CommandException.EXIT_CODE;
        }
        if (command.getOut().checkError() || System.out.checkError()) {
            command.getErr().println("error: cannot write to standard output");
            return CommandException.EXIT_CODE;
        }
        return exitCode;
    }

    private static int reportUsageError(CommandLine.ParameterException failure, String[] arguments) {
        CommandLine command = failure.getCommandLine();
        command.getErr().println("error: " + failure.getMessage());
        if (!CommandLine.UnmatchedArgumentException.printSuggestions(failure, command.getErr())) {
            command.usage(command.getErr());
        }
        return CommandException.EXIT_CODE;
    }

    /** A defect also exits with code 2, since scripts read code 1 as a refusal or a violation. */
    private static int reportFailure(Exception failure, CommandLine command, CommandLine.ParseResult unused) {
        switch (failure instanceof UncheckedIOException wrapper ? wrapper.getCause() : failure) {
            case CommandException _, BrokerException _, ConfigException _, InvalidInputException _ ->
                command.getErr().println("error: " + failure.getMessage());
            case IOException cause -> command.getErr().println("error: " + describeIoFailure(cause));
            case null, default -> failure.printStackTrace(command.getErr());
        }
        return CommandException.EXIT_CODE;
    }

    private static String describeIoFailure(IOException failure) {
        return switch (failure) {
            case NoSuchFileException _ -> failure.getMessage() + ": no such file or directory";
            case AccessDeniedException _ -> failure.getMessage() + ": permission denied";
            case FileAlreadyExistsException _ -> failure.getMessage() + ": a file with this name already exists";
            default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        };
    }

    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"bwbroker " + ProductVersion.NUMBER};
        }
    }
}
