package io.bwbroker.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.Json;
import io.bwbroker.client.OutcomeUnknownException;
import io.bwbroker.client.RejectedException;
import io.bwbroker.client.WrittenOffException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Serves the page and its calls on the loopback address. Broker tokens stay in this process. The session token travels
 * in a header, because a cookie would also be sent to every other port of the host.
 */
public final class ConsoleServer implements AutoCloseable {
    private static final String HOST = "127.0.0.1";
    /** The limit of a broker for a group. */
    private static final int MAX_BODY_BYTES = 256 << 10;

    private static final Pattern LOOPBACK_HOST = Pattern.compile("(127\\.0\\.0\\.1|localhost)(:\\d+)?");
    private static final Pattern ASSET_PATH = Pattern.compile("/[a-z-]+\\.(html|css|js|svg)");
    private static final Map<String, String> MEDIA_TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");
    private static final Map<String, String> SECURITY_HEADERS = Map.of(
            "Content-Security-Policy",
            "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
                    + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
            "X-Content-Type-Options",
            "nosniff",
            "Referrer-Policy",
            "same-origin",
            "Cross-Origin-Resource-Policy",
            "same-origin",
            "Cache-Control",
            "no-store");

    private final Sessions sessions = new Sessions();
    private final Consumer<String> signInListener;
    private final Viewer viewer;
    private final ConsoleApi api;
    private final HttpServer server;

    /** {@code signInListener} receives the next sign-in URL whenever one has been used. */
    public ConsoleServer(Connection connection, ConsoleOptions options, Consumer<String> signInListener) {
        this.signInListener = signInListener;
        this.viewer = Viewer.open(connection, options);
        try {
            this.api = new ConsoleApi(viewer, options.formatCommand(connection.getDirectory(), viewer.customer()));
            this.server = bindPort(options.port);
        } catch (RuntimeException failure) {
            viewer.close();
            throw failure;
        }
        server.setExecutor(Thread::startVirtualThread);
        server.createContext("/", this::handleExchange);
        server.start();
    }

    /** The key is in the fragment, so that fetching the URL, as a link preview does, does not use it up. */
    public String getSignInUrl() {
        return "http://" + HOST + ":" + server.getAddress().getPort() + "/#key=" + sessions.getSignInKey();
    }

    @Override
    public void close() {
        server.stop(0);
        viewer.close();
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
            SECURITY_HEADERS.forEach(exchange.getResponseHeaders()::set);
            try {
                checkOrigin(exchange.getRequestHeaders());
                String path = exchange.getRequestURI().getRawPath();
                if (path.startsWith("/api/")) {
                    sendJson(exchange, 200, handleCall(exchange, path.substring("/api/".length())));
                } else {
                    sendAsset(exchange, path.equals("/") ? "/index.html" : path);
                }
            } catch (HttpException | BrokerException failure) {
                sendJson(exchange, getStatusCode(failure), Map.of("detail", String.valueOf(failure.getMessage())));
            }
        }
    }

    private static int getStatusCode(RuntimeException failure) {
        return switch (failure) {
            case HttpException local -> local.statusCode;
            case WrittenOffException _ -> 410;
            // The client repeats calls, so an earlier one may have passed with the token.
            case RejectedException rejection when !BrokerCalls.isUnauthorized(rejection) -> 422;
            case OutcomeUnknownException _ -> 504;
            default -> 502;
        };
    }

    /** Rejects DNS rebinding and requests from other sites. Any port is accepted in Host, for an SSH tunnel. */
    private static void checkOrigin(Headers headers) {
        String host = requireNonNullElse(headers.getFirst("Host"), "");
        String origin = headers.getFirst("Origin");
        if (!LOOPBACK_HOST.matcher(host).matches() || (origin != null && !origin.equals("http://" + host))) {
            throw new HttpException(403, "Host must be 127.0.0.1 or localhost, and Origin must match it");
        }
    }

    private Object handleCall(HttpExchange exchange, String operation) throws IOException {
        if (!exchange.getRequestMethod().equals("POST")) {
            throw new HttpException(405, "console calls use POST");
        }
        String secret = requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "")
                .replaceFirst("^Bearer ", "");
        if (operation.equals("session")) {
            String token = sessions.redeemKey(secret)
                    .orElseThrow(() -> new HttpException(401, "this link is not valid, or has been used"));
            signInListener.accept(getSignInUrl());
            return Map.of("token", token);
        }
        if (!sessions.isValidToken(secret)) {
            throw new HttpException(401, "this browser is not signed in");
        }
        byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
        if (body.length > MAX_BODY_BYTES) {
            throw new HttpException(413, "the body exceeds " + MAX_BODY_BYTES + " bytes");
        }
        JsonNode parameters;
        try {
            parameters = Json.MAPPER.readTree(body);
        } catch (JsonProcessingException failure) {
            throw new HttpException(400, "the body is not JSON: " + failure.getOriginalMessage());
        }
        return api.handleCall(operation, new Parameters(parameters));
    }

    private static void sendAsset(HttpExchange exchange, String path) throws IOException {
        Matcher match = ASSET_PATH.matcher(path);
        try (InputStream asset = match.matches() ? ConsoleServer.class.getResourceAsStream("/console" + path) : null) {
            if (asset == null) {
                throw new HttpException(404, "there is no such file");
            }
            sendResponse(exchange, 200, MEDIA_TYPES.getOrDefault(match.group(1), "text/plain"), asset.readAllBytes());
        }
    }

    private static void sendJson(HttpExchange exchange, int statusCode, Object value) throws IOException {
        JsonNode body = quoteMoney(Json.MAPPER.valueToTree(value), false);
        sendResponse(exchange, statusCode, "application/json", Json.write(body).getBytes(UTF_8));
    }

    /** Turns the numbers in and under fields of micros into strings: JavaScript rounds a number beyond 2^53. */
    private static JsonNode quoteMoney(JsonNode node, boolean money) {
        if (money && node.isNumber()) {
            return TextNode.valueOf(node.asText());
        }
        node.properties()
                .forEach(field -> field.setValue(
                        quoteMoney(field.getValue(), money || field.getKey().contains("_micros"))));
        if (node.isArray()) {
            node.forEach(element -> quoteMoney(element, false));
        }
        return node;
    }

    private static void sendResponse(HttpExchange exchange, int statusCode, String mediaType, byte[] body)
            throws IOException {
        exchange.getResponseHeaders().set("Content-Type", mediaType + "; charset=utf-8");
        exchange.sendResponseHeaders(statusCode, body.length);
        exchange.getResponseBody().write(body);
    }
}
