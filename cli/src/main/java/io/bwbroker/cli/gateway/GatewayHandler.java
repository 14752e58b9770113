package io.bwbroker.cli.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Suppliers;
import io.bwbroker.cli.console.ConsoleHandler;
import io.bwbroker.cli.gateway.Answer.Rejection;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.OutcomeUnknownException;
import io.bwbroker.core.model.names.Tokens;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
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
import org.eclipse.jetty.util.Promise;
import org.slf4j.LoggerFactory;

/** Authenticates and bounds each request, without blocking the thread that has read it. */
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
        startRequest(request).whenComplete((answer, failure) -> {
            try {
                sendAnswer(failure == null ? answer : convertFailure(request, failure), response, callback);
            } catch (Throwable unexpected) {
                callback.failed(unexpected);
            }
        });
        return true;
    }

    static void sendAnswer(Answer answer, Response response, Callback callback) {
        response.setStatus(answer.status());
        answer.headers().forEach(response.getHeaders()::put);
        response.write(true, ByteBuffer.wrap(answer.body()), callback);
    }

    private CompletableFuture<Answer> startRequest(Request request) {
        String path = request.getHttpURI().getDecodedPath();
        String authorization = Objects.requireNonNullElse(request.getHeaders().get(HttpHeader.AUTHORIZATION), "");
        Set<String> tokenHashes = refreshTokenHashes();
        if (!path.startsWith("/v1/")) {
            return BlockingTasks.startTask(() -> {
                var page = console.handleRequest(
                        request.getMethod(), path, authorization, Content.Source.asInputStream(request));
                return new Answer(page.statusCode(), page.headers(), page.body());
            });
        }
        if (request.getMethod().equals("GET") && path.equals("/v1/status")) {
            return completedFuture(STATUS);
        }
        if (request.getMethod().equals("GET") && path.equals("/v1/openapi.yaml")) {
            return BlockingTasks.startTask(openApiDocument::get);
        }
        if (!authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                || !tokenHashes.contains(Tokens.hashToken(
                        authorization.substring(BEARER_PREFIX.length()).strip()))) {
            return completedFuture(
                    Answer.createProblem(401, "the call needs a bearer token from the gateway's token file"));
        }
        if (request.getHttpURI().getPath().contains(";")) {
            // The decoded path lacks what follows it, and would name another ID.
            return completedFuture(
                    Answer.createProblem(400, "the path has a ';', but an ID in it must match " + CallRouter.ID));
        }
        return readBody(request).thenCompose(body -> startCall(createCall(request, path, body)));
    }

    /** Throws an unexpected failure, for which the server's error handler answers. */
    private static Answer convertFailure(Request request, Throwable failure) throws Throwable {
        return switch (failure) {
            case CompletionException wrapper
            when wrapper.getCause() != null -> convertFailure(request, wrapper.getCause());
            case Rejection rejection -> rejection.answer;
            case BrokerException _ ->
                Answer.createProblem(
                        failure instanceof OutcomeUnknownException ? 503 : 502, String.valueOf(failure.getMessage()));
            case UncheckedIOException _ -> {
                LoggerFactory.getLogger(GatewayHandler.class)
                        .error(
                                "Cannot answer {} {}",
                                request.getMethod(),
                                request.getHttpURI().getPath(),
                                failure);
                yield Answer.createProblem(503, "the gateway cannot use its directory; see its log");
            }
            default -> throw failure;
        };
    }

    /** The holder of a removed token may have signed a browser in. */
    private Set<String> refreshTokenHashes() {
        Set<String> current = files.getTokenHashes();
        if (!current.containsAll(lastTokenHashes.getAndSet(current))) {
            console.endSessions();
        }
        return current;
    }

    private CompletableFuture<Answer> startCall(Call call) {
        int weight = 1 + call.body().length / 1024;
        if (!openCalls.tryAcquire(weight)) {
            throw new Rejection(429, "the gateway has " + MAX_OPEN_CALL_COUNT + " open calls");
        }
        // thenCompose turns an exception of the routes into a failed future.
        return completedFuture(call).thenCompose(routes::startCall).whenComplete((_, _) -> openCalls.release(weight));
    }

    private static CompletableFuture<byte[]> readBody(Request request) {
        CompletableFuture<byte[]> body = new CompletableFuture<>();
        Content.Source.asByteArrayAsync(
                request,
                ConsoleHandler.MAX_BODY_BYTES,
                Promise.Invocable.from(
                        InvocationType.NON_BLOCKING,
                        body::complete,
                        failure -> body.completeExceptionally(
                                Request.getContentBytesRead(request) > ConsoleHandler.MAX_BODY_BYTES
                                        ? new Rejection(
                                                413, "the body exceeds " + ConsoleHandler.MAX_BODY_BYTES + " bytes")
                                        : failure)));
        return body;
    }

    private static Call createCall(Request request, String path, byte[] body) {
        Map<String, String> query = new HashMap<>();
        for (Fields.Field parameter : Request.extractQueryParameters(request)) {
            if (parameter.hasMultipleValues()) {
                throw new Rejection(400, "the query parameter '" + parameter.getName() + "' is repeated");
            }
            query.put(parameter.getName(), parameter.getValue());
        }
        return new Call(request.getMethod(), path, query, request.getHeaders().get(Origin.HEADER), body);
    }
}
