package io.bwbroker.cli.gateway;

import com.google.common.net.HostAndPort;
import io.bwbroker.cli.console.ConsoleHandler;
import io.bwbroker.cli.console.ConsoleOptions;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.client.FederationClient;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "gateway", description = "Serves a customer's calls, events, webhooks and console for all its origins.")
public final class GatewayCommand implements Callable<Integer> {
    @Mixin
    private Connection connection = new Connection();

    @Option(names = "--port", paramLabel = "N", description = "The HTTPS port. Default: any free one.")
    private int port;

    @Option(
            names = "--host",
            paramLabel = "HOST",
            description = "The name or address in its URL and certificate. Default: ${DEFAULT-VALUE}.")
    private String host = "127.0.0.1";

    @Option(
            names = "--bind",
            paramLabel = "ADDRESS",
            description = "The address to listen on. Default: that of --host.")
    private @Nullable String bindAddress;

    @Option(
            names = "--state-dir",
            paramLabel = "DIR",
            description = "Holds its CA, tokens and subscriptions. Default: gateway/CUSTOMER in --dir.")
    private @Nullable Path stateDirectory;

    @Spec
    private CommandSpec command = CommandSpec.create();

    /** Serves until the process ends. Nothing needs a shutdown, since the gateway must survive a kill anyway. */
    @Override
    public Integer call() throws Exception {
        String customer = connection.getCustomer();
        GatewayFiles files = new GatewayFiles(
                stateDirectory != null
                        ? stateDirectory
                        : connection.getDirectory().resolve("gateway").resolve(customer));
        HttpsServer server = new HttpsServer(
                bindAddress != null ? bindAddress : host,
                port,
                files.getAuthority().issueNodeCertificate("gateway", "gateway", host));
        String url = "https://" + HostAndPort.fromParts(host, server.getPort());

        FederationClient federation = connection.openFederation();
        Origins origins =
                new Origins(connection, federation.getClientsByOrigin().keySet());
        MergedEvents events = new MergedEvents(origins);
        SubscriptionStore subscriptions = new SubscriptionStore(files);
        ConsoleOptions consoleOptions = new ConsoleOptions();
        consoleOptions.view = ConsoleOptions.View.CUSTOMER;
        ConsoleHandler console = new ConsoleHandler(connection, consoleOptions, /* isShared= */ true, () -> {});
        ApiRoutes routes = new ApiRoutes(
                origins,
                new CallRouter(origins, federation, connection.getManifest()),
                events,
                new SubscriptionCalls(subscriptions, origins),
                new StatementCall(origins, federation),
                () -> url + console.getSignInPath());

        origins.startFollowing();
        new WebhookSender(subscriptions, events, customer).start(files);
        server.start(new GatewayHandler(files, routes, console));
        PrintWriter output = command.commandLine().getOut();
        output.println("Gateway: " + url);
        output.println("CA file: " + files.getCaFile());
        output.println("Token file: " + files.getTokenFile());
        output.flush();
        server.awaitStop();
        return 0;
    }
}
