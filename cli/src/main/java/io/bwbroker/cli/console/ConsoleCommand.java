package io.bwbroker.cli.console;

import io.bwbroker.cli.support.Connection;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.ProcessBuilder.Redirect;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "console", description = "Serves the web console on this machine and opens it in a browser.")
public final class ConsoleCommand implements Callable<Integer> {
    @Mixin
    private Connection connection = new Connection();

    @Mixin
    private ConsoleOptions options = new ConsoleOptions();

    @Spec
    private CommandSpec command = CommandSpec.create();

    /** Serves the console until the process ends or the thread is interrupted. */
    public static void serveConsole(Connection connection, ConsoleOptions options, PrintWriter output)
            throws InterruptedException {
        try (ConsoleServer server = new ConsoleServer(
                connection, options, nextUrl -> output.println("Signed in. Link for another browser: " + nextUrl))) {
            output.println("Console: " + server.getSignInUrl());
            output.println("The link works once. Press Ctrl-C to stop.");
            if (!options.browserDisabled) {
                openBrowser(server.getSignInUrl(), output);
            }
            Thread.sleep(Long.MAX_VALUE);
        }
    }

    @Override
    public Integer call() throws InterruptedException {
        serveConsole(connection, options, command.commandLine().getOut());
        return 0;
    }

    private static void openBrowser(String url, PrintWriter output) {
        String opener = System.getProperty("os.name").startsWith("Mac") ? "open" : "xdg-open";
        try {
            new ProcessBuilder(opener, url)
                    .redirectOutput(Redirect.DISCARD)
                    .redirectError(Redirect.DISCARD)
                    .start();
        } catch (IOException failure) {
            output.println("Cannot run " + opener + "; open the link in a browser yourself.");
        }
    }
}
