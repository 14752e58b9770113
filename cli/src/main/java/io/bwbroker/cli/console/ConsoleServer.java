package io.bwbroker.cli.console;

import static java.util.Objects.requireNonNullElse;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Connection;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Serves the console on the loopback address. */
public final class ConsoleServer implements AutoCloseable {
    private static final String HOST = "127.0.0.1";
    private static final Pattern LOOPBACK_HOST = Pattern.compile("(127\\.0\\.0\\.1|localhost)(:\\d+)?");

    private final ConsoleHandler handler;
    private final HttpServer server;

    /** {@code signInListener} receives the next sign-in URL whenever one has been used. */
    public ConsoleServer(Connection connection, ConsoleOptions options, Consumer<String> signInListener) {
        this.handler = new ConsoleHandler(
                connection, options, /* isShared= */ false, () -> signInListener.accept(getSignInUrl()));
        try {
            handler.connect();
            this.server = bindPort(options.port);
        } catch (RuntimeException failure) {
            handler.close();
            throw failure;
        }
        server.setExecutor(Thread::startVirtualThread);
        server.createContext("/", this::handleExchange);
        server.start();
    }

    public String getSignInUrl() {
        return "http://" + HOST + ":" + server.getAddress().getPort() + handler.getSignInPath();
    }

    @Override
    public void close() {
        server.stop(0);
        handler.close();
    }

    private static HttpServer bindPort(int port) {
        try {
            return HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(HOST), port), 0);
        } catch (IOException | IllegalArgumentException failure) {
            throw new CommandException("cannot listen on --port " + port + ": " + failure.getMessage(), failure);
        }
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            ConsoleHandler.Response response;
            try {
                checkOrigin(exchange.getRequestHeaders());
                response = handler.handleRequest(
                        exchange.getRequestMethod(),
                        exchange.getRequestURI().getRawPath(),
                        exchange.getRequestHeaders().getFirst("Authorization"),
                        exchange.getRequestBody());
            } catch (HttpException failure) {
                response = ConsoleHandler.describeFailure(failure);
            }
            response.headers().forEach(exchange.getResponseHeaders()::set);
            exchange.sendResponseHeaders(response.statusCode(), response.body().length);
            exchange.getResponseBody().write(response.body());
        }
    }

    /** Rejects DNS rebinding and requests from other sites. Any port is accepted in Host, for an SSH tunnel. */
    private static void checkOrigin(Headers headers) {
        String host = requireNonNullElse(headers.getFirst("Host"), "");
        String origin = headers.getFirst("Origin");
        if (!LOOPBACK_HOST.matcher(host).matches() || (origin != null && !origin.equals("http://" + host))) {
            throw new HttpException(403, "Host must be 127.0.0.1 or localhost, and Origin must match it");
        }
    }
}
