package io.bwbroker.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** An HTTPS server that records calls and answers them with its handlers in order. The last handler repeats. */
final class MockNode implements AutoCloseable {
    /** Leaves the call unanswered, as a paused process does. */
    static final HttpHandler SILENCE = _ -> {};

    private final List<String> calls = new CopyOnWriteArrayList<>();
    private final HttpsServer server;

    MockNode(TestIdentity identity, HttpHandler... handlers) throws IOException {
        server = HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(identity.serverContext()));
        server.createContext("/v1/status", createResponse(200, "{}"));
        server.createContext("/", exchange -> {
            calls.add(describeCall(exchange));
            handlers[Math.min(calls.size(), handlers.length) - 1].handle(exchange);
        });
        server.start();
    }

    /** {@code headers} alternates names and values. */
    static HttpHandler createResponse(int status, String body, String... headers) {
        return exchange -> {
            for (int index = 0; index < headers.length; index += 2) {
                exchange.getResponseHeaders().set(headers[index], headers[index + 1]);
            }
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
            exchange.close();
        };
    }

    URI getUrl() {
        return URI.create("https://127.0.0.1:" + server.getAddress().getPort());
    }

    /** Returns "METHOD TARGET BODY" for each call other than {@code /v1/status}. */
    List<String> getCalls() {
        return calls;
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private static String describeCall(HttpExchange exchange) throws IOException {
        String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
        return (exchange.getRequestMethod() + " " + exchange.getRequestURI() + " " + body).strip();
    }
}
