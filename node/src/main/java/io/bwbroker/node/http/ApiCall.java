package io.bwbroker.node.http;

import com.google.errorprone.annotations.Immutable;
import com.google.protobuf.MessageLite;
import io.bwbroker.core.api.DomainView;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.node.http.transport.Exchange;
import io.bwbroker.node.http.transport.Response;
import io.bwbroker.node.json.Json;
import io.bwbroker.proto.Credential;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A routed request, used on the state thread. It outlives its exchange: a client that cancels stops no setup. A
 * continuation that is passed to this class may throw {@link InvalidInputException}, which becomes the response.
 */
public final class ApiCall {
    /** May run on an I/O thread, so the build checks that it captures only immutable values. */
    @Immutable
    public interface ImmutableContent extends Json.Content {}

    /** Calls one method of the broker, and does nothing else that can throw. */
    public interface BrokerInvocation<T> {
        void invoke(Consumer<Reply<T>> callback);
    }

    private static final int MAX_INLINE_ROW_COUNT = 128;
    private static final Logger LOG = LoggerFactory.getLogger(ApiCall.class);

    private final Dispatcher dispatcher;
    private final ApiThreads threads;
    private final Exchange exchange;
    private final RouteTable.Match match;
    private final CallBudget.Share share;
    private final long startNanos = System.nanoTime();
    private Credential credential = Credential.getDefaultInstance();
    private boolean finished;

    ApiCall(
            Dispatcher dispatcher,
            ApiThreads threads,
            Exchange exchange,
            RouteTable.Match match,
            CallBudget.Share share) {
        this.dispatcher = dispatcher;
        this.threads = threads;
        this.exchange = exchange;
        this.match = match;
        this.share = share;
    }

    public Exchange getExchange() {
        return exchange;
    }

    public Credential getCredential() {
        return credential;
    }

    /** Returns whether the token was revoked after the call was authorized. The revocation may not be durable yet. */
    public boolean isTokenRevoked() {
        return dispatcher.findLocalCredential(exchange) == null;
    }

    /** Dispatches a call that had no effect again, so it gets 401 if the revocation of its token is durable. */
    public void reauthorize() {
        dispatcher.dispatchCall(this, null);
    }

    public byte[] getBody() {
        return exchange.getBody();
    }

    /** Returns the decoded value of the route's first path parameter. */
    public String getParameter() {
        String span = match.parameter();
        int slashIndex = span.indexOf('/');
        return decodeParameter(slashIndex < 0 ? span : span.substring(0, slashIndex), 0);
    }

    public String getLastParameter() {
        return decodeParameter(
                match.parameter().substring(match.parameter().lastIndexOf('/') + 1),
                match.route().pattern().lastIndexOf('{'));
    }

    /** The parameter's name is the first in the route's pattern from {@code patternIndex} on. */
    private String decodeParameter(String encoded, int patternIndex) {
        try {
            return encoded.indexOf('%') < 0 ? encoded : new QueryStringDecoder(encoded).path();
        } catch (IllegalArgumentException e) {
            String pattern = match.route().pattern();
            throw new InvalidInputException(
                    pattern.substring(pattern.indexOf('{', patternIndex) + 1, pattern.indexOf('}', patternIndex)),
                    "has an invalid percent-encoding");
        }
    }

    public Query parseQuery() {
        return new Query(exchange.getUri());
    }

    public long getStartNanos() {
        return startNanos;
    }

    public long getElapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    public long getElapsedMs() {
        return TimeUnit.NANOSECONDS.toMillis(getElapsedNanos());
    }

    public void respond(Response response) {
        releaseBudget();
        exchange.respond(response);
    }

    public void respondJson(int status, ImmutableContent fields) {
        releaseBudget();
        exchange.encodeAndRespond(() -> Response.createJson(status, fields));
    }

    /**
     * As {@link #respondJson(int, ImmutableContent)}, but a worker encodes a document of many rows, which can have tens of
     * megabytes. Until then {@code source} counts toward the caller's share of the workers' queue.
     */
    public void respondJson(int status, int rowCount, MessageLite source, ImmutableContent fields) {
        if (rowCount <= MAX_INLINE_ROW_COUNT) {
            respondJson(status, fields);
            return;
        }
        CallBudget budget = dispatcher.getEncodingBudget();
        if (!budget.hasCapacity(getCaller(), Route.Priority.LOW)) {
            respond(Response.createShedProblem(exchange.getMethod(), "too many large answers are being encoded"));
            return;
        }
        CallBudget.Share encoding = CallBudget.computeShare(getCaller(), source.getSerializedSize());
        budget.addShare(encoding);
        await(
                CompletableFuture.supplyAsync(() -> Response.createJson(status, fields), threads.worker())
                        .whenCompleteAsync((_, _) -> budget.removeShare(encoding), threads.stateLoop()),
                this::respond);
    }

    /** Begins a streamed response, which the caller continues on the exchange. */
    public void beginStream(CharSequence contentType) {
        releaseBudget();
        exchange.beginStream(contentType);
    }

    /** Dispatches a call that may have had an effect again if its route permits that, or else answers {@code failure}. */
    public void retryUnknownOutcome(Response failure) {
        if (match.route().repeatable()) {
            retry(failure);
        } else {
            respond(failure);
        }
    }

    /** Dispatches a call that had no effect again, or answers {@code failure} if no leader is reached in time. */
    public void retry(Response failure) {
        dispatcher.holdCall(this, failure);
    }

    /** Runs {@code onSuccess} in a later task, where it may call the broker. A failure becomes the response. */
    public <T> void callBroker(BrokerInvocation<T> invocation, Consumer<T> onSuccess) {
        callBroker(invocation, onSuccess, this::fail);
    }

    public <T> void callBroker(
            BrokerInvocation<T> invocation, Consumer<T> onSuccess, Consumer<Reply.Failure<T>> onFailure) {
        invokeBroker(invocation, reply -> threads.stateLoop().execute(() -> handleReply(reply, onSuccess, onFailure)));
    }

    /** Runs {@code onSuccess} inside the broker's callback, where it may open a snapshot but not call the broker. */
    public <T> void callBrokerInline(BrokerInvocation<T> invocation, Consumer<T> onSuccess) {
        invokeBroker(invocation, reply -> handleReply(reply, onSuccess, this::fail));
    }

    /** Performs a linearizable read. {@code query} must not throw. */
    public <T> void read(Function<DomainView, T> query, Consumer<T> onSuccess) {
        callBroker(callback -> dispatcher.readView(query, callback), onSuccess);
    }

    /** Runs {@code onSuccess} on the state thread. A failure of {@code future} becomes the response. */
    public <T> void await(CompletableFuture<T> future, Consumer<T> onSuccess) {
        future.whenCompleteAsync(
                (value, error) -> {
                    if (error == null) {
                        runGuarded(() -> onSuccess.accept(value));
                    } else {
                        fail(
                                error instanceof CompletionException && error.getCause() != null
                                        ? error.getCause()
                                        : error);
                    }
                },
                threads.stateLoop());
    }

    public void fail(Reply.Failure<?> failure) {
        Response problem = dispatcher.getProblem(failure);
        if (failure.kind() == Reply.Kind.NOT_LEADER) {
            retryUnknownOutcome(problem);
        } else {
            respond(problem);
        }
    }

    /** Answers with 500, or with the problem that an {@link InvalidInputException} describes. */
    public void fail(Throwable error) {
        switch (error) {
            case InvalidInputException invalid -> fail((Reply.Failure<?>) invalid.toReply());
            case VirtualMachineError _ -> threads.fatalErrorHandler().accept(error);
            default -> {
                LOG.error(
                        "API call failed: method={} route={}",
                        match.route().method(),
                        match.route().pattern(),
                        error);
                respond(Response.createProblem(500, "the node failed to answer; its log has the cause"));
            }
        }
    }

    String getCaller() {
        return share.caller();
    }

    Route getRoute() {
        return match.route();
    }

    void runHandler(Credential caller) {
        credential = caller;
        runGuarded(() -> {
            match.route().checkRequest(exchange);
            match.getHandler(exchange.getBody()).accept(this);
        });
    }

    /** Passes the call to its route's shed listener, and answers {@code problem} unless the request is invalid. */
    void shed(Credential caller, Response problem) {
        credential = caller;
        runGuarded(() -> {
            match.route().checkRequest(exchange);
            Objects.requireNonNull(match.route().shedListener()).accept(this);
            respond(problem);
        });
    }

    /** Stops counting the call toward the limit of unanswered calls. */
    public void releaseBudget() {
        if (!finished) {
            finished = true;
            dispatcher.releaseCall(share);
        }
    }

    private <T> void invokeBroker(BrokerInvocation<T> invocation, Consumer<Reply<T>> callback) {
        try {
            invocation.invoke(callback);
        } catch (RuntimeException | Error violation) {
            threads.fatalErrorHandler().accept(violation);
        }
    }

    private <T> void handleReply(Reply<T> reply, Consumer<T> onSuccess, Consumer<Reply.Failure<T>> onFailure) {
        runGuarded(() -> {
            switch (reply) {
                case Reply.Success<T> success -> onSuccess.accept(success.value());
                case Reply.Failure<T> failure -> onFailure.accept(failure);
            }
        });
    }

    private void runGuarded(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException | Error error) {
            fail(error);
        }
    }
}
