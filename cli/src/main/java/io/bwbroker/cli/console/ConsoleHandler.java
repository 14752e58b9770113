package io.bwbroker.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Suppliers;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.Json;
import io.bwbroker.client.OutcomeUnknownException;
import io.bwbroker.client.RejectedException;
import io.bwbroker.client.WrittenOffException;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Answers the page's requests, in any HTTP server. Broker tokens stay in this process. The session token travels in a
 * header, because a cookie would also be sent to every other port of the host. Thread-safe.
 */
public final class ConsoleHandler implements AutoCloseable {
    public record Response(int statusCode, Map<String, String> headers, byte[] body) {}

    /** The limit of a broker for a group. */
    public static final int MAX_BODY_BYTES = 256 << 10;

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
    private final Runnable signInListener;
    private final Viewer viewer;
    private final Supplier<ConsoleApi> api;

    /**
     * @param isShared whether the page's users cannot start the server themselves
     * @param signInListener runs whenever the sign-in key has been used and replaced
     */
    public ConsoleHandler(Connection connection, ConsoleOptions options, boolean isShared, Runnable signInListener) {
        this.signInListener = signInListener;
        this.viewer = Viewer.open(connection, options);
        String command = isShared ? "" : options.formatCommand(connection.getDirectory(), viewer.customer());
        this.api = Suppliers.memoize(() -> new ConsoleApi(viewer, command));
    }

    /** The key is in the fragment, so that fetching the URL, as a link preview does, does not use it up. */
    public String getSignInPath() {
        return "/#key=" + sessions.getSignInKey();
    }

    /** Signs every browser out, and replaces the sign-in key. */
    public void endSessions() {
        sessions.endAll();
    }

    /** Fetches the directory now rather than for the first page, so that a failure is the caller's. */
    void connect() {
        ConsoleApi _ = api.get();
    }

    /** {@code body} is read only for a browser that is signed in. */
    public Response handleRequest(String method, String path, @Nullable String authorization, InputStream body)
            throws IOException {
        try {
            if (path.startsWith("/api/")) {
                return createJson(200, handleCall(method, path.substring("/api/".length()), authorization, body));
            }
            return readAsset(path.equals("/") ? "/index.html" : path);
        } catch (HttpException | BrokerException failure) {
            return describeFailure(failure);
        }
    }

    @Override
    public void close() {
        viewer.close();
    }

    static Response describeFailure(RuntimeException failure) {
        return createJson(getStatusCode(failure), Map.of("detail", String.valueOf(failure.getMessage())));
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

    private Object handleCall(String method, String operation, @Nullable String authorization, InputStream input)
            throws IOException {
        if (!method.equals("POST")) {
            throw new HttpException(405, "console calls use POST");
        }
        String secret = requireNonNullElse(authorization, "").replaceFirst("^Bearer ", "");
        if (operation.equals("session")) {
            String token = sessions.redeemKey(secret)
                    .orElseThrow(() -> new HttpException(401, "this link is not valid, or has been used"));
            signInListener.run();
            return Map.of("token", token);
        }
        if (!sessions.isValidToken(secret)) {
            throw new HttpException(401, "this browser is not signed in");
        }
        byte[] body = input.readNBytes(MAX_BODY_BYTES + 1);
        if (body.length > MAX_BODY_BYTES) {
            throw new HttpException(413, "the body exceeds " + MAX_BODY_BYTES + " bytes");
        }
        JsonNode parameters;
        try {
            parameters = Json.MAPPER.readTree(body);
        } catch (JsonProcessingException failure) {
            throw new HttpException(400, "the body is not JSON: " + failure.getOriginalMessage());
        }
        return api.get().handleCall(operation, new Parameters(parameters));
    }

    private static Response readAsset(String path) throws IOException {
        Matcher match = ASSET_PATH.matcher(path);
        try (InputStream asset = match.matches() ? ConsoleHandler.class.getResourceAsStream("/console" + path) : null) {
            if (asset == null) {
                throw new HttpException(404, "there is no such file");
            }
            return createResponse(200, MEDIA_TYPES.getOrDefault(match.group(1), "text/plain"), asset.readAllBytes());
        }
    }

    private static Response createJson(int statusCode, Object value) {
        JsonNode body = quoteMoney(Json.MAPPER.valueToTree(value), false);
        return createResponse(statusCode, "application/json", Json.write(body).getBytes(UTF_8));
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

    private static Response createResponse(int statusCode, String mediaType, byte[] body) {
        Map<String, String> headers = new HashMap<>(SECURITY_HEADERS);
        headers.put("Content-Type", mediaType + "; charset=utf-8");
        return new Response(statusCode, headers, body);
    }
}
