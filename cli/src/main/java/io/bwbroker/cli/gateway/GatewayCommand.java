package io.bwbroker.cli.gateway;

import com.google.common.net.HostAndPort;
import io.bwbroker.cli.console.ConsoleHandler;
import io.bwbroker.cli.console.ConsoleOptions;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.client.FederationClient;
import io.bwbroker.node.network.Transports;
import io.netty.channel.EventLoopGroup;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "gateway", description = "Serves a customer's calls, events, webhooks and console for all its origins.")
public final class GatewayCommand implements Callable<Integer> {
    private static final int EVENT_LOOP_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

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

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description = "The time limit of its warm-up, during which it already serves. Default: ${DEFAULT-VALUE}.")
    private int warmUpTimeoutS = 10;

    @Spec
    private CommandSpec command = CommandSpec.create();

    /** Serves until the process ends. Nothing needs a shutdown, since the gateway must survive a kill anyway. */
    @Override
    public Integer call() throws Exception {
        if (warmUpTimeoutS < 0) {
            throw new CommandException("--warm-up must be at least 0, but is " + warmUpTimeoutS);
        }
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
        EventLoopGroup eventLoops = Transports.createEventLoops("origins", EVENT_LOOP_COUNT);
        Origins origins = new Origins(connection.collectCustomerTokens(), eventLoops);
        MergedEvents events = new MergedEvents(origins);
        SubscriptionStore subscriptions = new SubscriptionStore(files);
        ConsoleOptions consoleOptions = new ConsoleOptions();
        consoleOptions.view = ConsoleOptions.View.CUSTOMER;
        ConsoleHandler console = new ConsoleHandler(connection, consoleOptions, /* isShared= */ true, () -> {});
        Function<CallRouter, GatewayHandler> handlerFactory = router -> new GatewayHandler(
                files,
                new ApiRoutes(
                        origins,
                        router,
                        events,
                        new SubscriptionCalls(subscriptions, origins),
                        new StatementCall(origins, federation),
                        () -> url + console.getSignInPath()),
                console);

        origins.startFollowing();
        new WebhookSender(subscriptions, events, customer).start(files);
        server.start(handlerFactory.apply(new CallRouter(origins, federation, connection.collectOriginsBySite())));
        if (warmUpTimeoutS > 0) {
            try {
                new WarmUp(files, federation, handlerFactory, Duration.ofSeconds(warmUpTimeoutS)).relayMockCalls();
            } catch (Exception failure) {
                LoggerFactory.getLogger(GatewayCommand.class)
                        .warn("The warm-up has failed, so the first calls will be slower", failure);
            }
        }
        PrintWriter output = command.commandLine().getOut();
        output.println("Gateway: " + url);
        output.println("CA file: " + files.getCaFile());
        output.println("Token file: " + files.getTokenFile());
        output.flush();
        server.awaitStop();
        return 0;
    }
}
