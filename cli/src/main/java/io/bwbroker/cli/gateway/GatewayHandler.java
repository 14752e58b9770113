package io.bwbroker.cli.gateway;

import com.google.common.base.Suppliers;
import io.bwbroker.cli.console.ConsoleHandler;
import io.bwbroker.cli.gateway.Answer.Rejection;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.OutcomeUnknownException;
import io.bwbroker.core.model.names.Tokens;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.Fields;
import org.slf4j.LoggerFactory;

/** Authenticates and bounds each request, and answers it on a virtual thread. */
final class GatewayHandler extends Handler.Abstract.NonBlocking {
    /** As at a node, each KiB of a body counts as a further call. */
    static final int MAX_OPEN_CALL_COUNT = 16_384;

    private static final String BEARER_PREFIX = "Bearer ";
    private static final Answer STATUS = Answer.createJson(
            200,
            Map.of(
                    "node", "gateway", "domain", "gateway", "role", "leader", "leader", "gateway", "ready", true,
                    "term", 0));

    private final GatewayFiles files;
    private final ApiRoutes routes;
    private final ConsoleHandler console;
    private final AtomicReference<Set<String>> lastTokenHashes = new AtomicReference<>(Set.of());
    private final Semaphore openCalls = new Semaphore(MAX_OPEN_CALL_COUNT);
    private final Supplier<Answer> openApiDocument = Suppliers.memoize(OpenApiDocument::createAnswer);

    GatewayHandler(GatewayFiles files, ApiRoutes routes, ConsoleHandler console) {
        this.files = files;
        this.routes = routes;
        this.console = console;
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) {
        Thread.startVirtualThread(() -> {
            try {
                sendAnswer(answerRequest(request), response, callback);
            } catch (IOException | InterruptedException | RuntimeException failure) {
                callback.failed(failure);
            }
        });
        return true;
    }

    static void sendAnswer(Answer answer, Response response, Callback callback) {
        response.setStatus(answer.status());
        answer.headers().forEach(response.getHeaders()::put);
        response.write(true, ByteBuffer.wrap(answer.body()), callback);
    }

    private Answer answerRequest(Request request) throws IOException, InterruptedException {
        String path = request.getHttpURI().getDecodedPath();
        String authorization = Objects.requireNonNullElse(request.getHeaders().get(HttpHeader.AUTHORIZATION), "");
        Set<String> tokenHashes = refreshTokenHashes();
        if (!path.startsWith("/v1/")) {
            var page = console.handleRequest(
                    request.getMethod(), path, authorization, Content.Source.asInputStream(request));
            return new Answer(page.statusCode(), page.headers(), page.body());
        }
        if (request.getMethod().equals("GET") && path.equals("/v1/status")) {
            return STATUS;
        }
        if (request.getMethod().equals("GET") && path.equals("/v1/openapi.yaml")) {
            return openApiDocument.get();
        }
        if (!authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                || !tokenHashes.contains(Tokens.hashToken(
                        authorization.substring(BEARER_PREFIX.length()).strip()))) {
            return Answer.createProblem(401, "the call needs a bearer token from the gateway's token file");
        }
        try {
            return answerCall(readCall(request, path));
        } catch (Rejection rejection) {
            return rejection.answer;
        } catch (BrokerException failure) {
            return Answer.createProblem(
                    failure instanceof OutcomeUnknownException ? 503 : 502, String.valueOf(failure.getMessage()));
        } catch (UncheckedIOException failure) {
            LoggerFactory.getLogger(GatewayHandler.class)
                    .error("Cannot answer {} {}", request.getMethod(), path, failure);
            return Answer.createProblem(503, "the gateway cannot use its directory; see its log");
        }
    }

    /** The holder of a removed token may have signed a browser in. */
    private Set<String> refreshTokenHashes() {
        Set<String> current = files.getTokenHashes();
        if (!current.containsAll(lastTokenHashes.getAndSet(current))) {
            console.endSessions();
        }
        return current;
    }

    private Answer answerCall(Call call) throws InterruptedException {
        int weight = 1 + call.body().length / 1024;
        if (!openCalls.tryAcquire(weight)) {
            return Answer.createProblem(429, "the gateway has " + MAX_OPEN_CALL_COUNT + " open calls");
        }
        try {
            return routes.answerCall(call);
        } finally {
            openCalls.release(weight);
        }
    }

    private static Call readCall(Request request, String path) throws IOException {
        Map<String, String> query = new HashMap<>();
        for (Fields.Field parameter : Request.extractQueryParameters(request)) {
            if (parameter.hasMultipleValues()) {
                throw new Rejection(400, "the query parameter '" + parameter.getName() + "' is repeated");
            }
            query.put(parameter.getName(), parameter.getValue());
        }
        byte[] body;
        try (InputStream input = Content.Source.asInputStream(request)) {
            body = input.readNBytes(ConsoleHandler.MAX_BODY_BYTES + 1);
            if (body.length > ConsoleHandler.MAX_BODY_BYTES) {
                throw new Rejection(413, "the body exceeds " + ConsoleHandler.MAX_BODY_BYTES + " bytes");
            }
        }
        return new Call(request.getMethod(), path, query, request.getHeaders().get(Origin.HEADER), body);
    }
}
