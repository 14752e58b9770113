package io.bwbroker.node.http;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.node.http.transport.ApiLimits;
import io.bwbroker.node.http.transport.Exchange;
import io.bwbroker.proto.Credential;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the API. A request with a query parameter or a body that the route does not declare is rejected
 * before the handler runs.
 *
 * @param pattern a path in which at most two segments are parameters, written in braces
 * @param repeatable whether the call may run again when a leader failed before its outcome was known
 * @param priority an overloaded node sheds a caller's calls of a lower one first
 * @param maxBodyBytes 0 if the route takes no body
 * @param handler its result runs on the state thread, and on the leader unless {@code access} says otherwise; it may throw
 *     {@code InvalidInputException}
 * @param shedListener receives an authorized call that the node has shed, and must not answer it
 */
public record Route(
        String method,
        String pattern,
        Access access,
        Effect effect,
        boolean repeatable,
        Priority priority,
        List<String> queryParameters,
        int maxBodyBytes,
        Handler handler,
        @Nullable Consumer<ApiCall> shedListener) {
    /** The query parameter that makes a call a long poll. */
    public static final String WAIT_PARAMETER = "wait_s";

    public static final long MAX_WAIT_S = 60;

    public interface Handler {
        /** Parses {@code body}, on any thread, and returns the rest of the work. */
        Consumer<ApiCall> bindBody(byte[] body);
    }

    public enum Access {
        /** Needs no token, and is answered by the called node. Callers share responses, so it takes no parameter. */
        PUBLIC,
        ANY_TOKEN,
        CUSTOMER,
        OPERATOR,
        /** Needs an operator token, and is answered by the called node, also without a leader. */
        LOCAL_OPERATOR
    }

    public enum Priority {
        LOW(1),
        NORMAL(3),
        /** For a release, which frees capacity. */
        HIGH(7);

        /** A caller may hold this multiple of what is free in a {@link CallBudget}. */
        final int freeWeightMultiple;

        Priority(int freeWeightMultiple) {
            this.freeWeightMultiple = freeWeightMultiple;
        }
    }

    /** Determines the roles that may make a call. */
    public enum Effect {
        READ,
        /** Reads the domain's secret, or records that. */
        BACKUP,
        WRITE;

        static Effect fromMethod(String method) {
            return method.equals("GET") ? READ : WRITE;
        }
    }

    /** The route takes no query parameter, and a body unless {@code method} is GET or DELETE. */
    public Route(String method, String pattern, Access access, Consumer<ApiCall> handler) {
        this(
                method,
                pattern,
                access,
                Effect.fromMethod(method),
                true,
                Priority.NORMAL,
                List.of(),
                method.equals("GET") || method.equals("DELETE") ? 0 : ApiLimits.MAX_BODY_BYTES,
                _ -> handler,
                null);
    }

    /** {@code parser} may run on an I/O thread, before the call is authorized, so it must have no effect. */
    public static <T> Route createWithParser(
            String method, String pattern, Access access, Function<byte[], T> parser, BiConsumer<ApiCall, T> handler) {
        return new Route(
                method,
                pattern,
                access,
                Effect.fromMethod(method),
                true,
                Priority.NORMAL,
                List.of(),
                ApiLimits.MAX_BODY_BYTES,
                body -> {
                    T value = parser.apply(body);
                    return call -> handler.accept(call, value);
                },
                null);
    }

    public Route withoutRepetition() {
        return new Route(
                method, pattern, access, effect, false, priority, queryParameters, maxBodyBytes, handler, shedListener);
    }

    public Route withEffect(Effect newEffect) {
        return new Route(
                method,
                pattern,
                access,
                newEffect,
                repeatable,
                priority,
                queryParameters,
                maxBodyBytes,
                handler,
                shedListener);
    }

    public Route withPriority(Priority newPriority) {
        return new Route(
                method,
                pattern,
                access,
                effect,
                repeatable,
                newPriority,
                queryParameters,
                maxBodyBytes,
                handler,
                shedListener);
    }

    public Route withShedListener(Consumer<ApiCall> listener) {
        return new Route(
                method,
                pattern,
                access,
                effect,
                repeatable,
                priority,
                queryParameters,
                maxBodyBytes,
                handler,
                listener);
    }

    public Route withQueryParameters(String... names) {
        return new Route(
                method,
                pattern,
                access,
                effect,
                repeatable,
                priority,
                List.of(names),
                maxBodyBytes,
                handler,
                shedListener);
    }

    /** A limit above {@link ApiLimits#MAX_BODY_BYTES} does not apply to a token of the wrong kind. */
    public Route withMaxBodyBytes(int byteCount) {
        return new Route(
                method,
                pattern,
                access,
                effect,
                repeatable,
                priority,
                queryParameters,
                byteCount,
                handler,
                shedListener);
    }

    /** Returns how long the handler may be silent by design. */
    long getMaxWaitMs() {
        return queryParameters.contains(WAIT_PARAMETER) ? MAX_WAIT_S * 1000 : 0;
    }

    boolean permits(Credential credential) {
        return permitsKind(credential) && permitsRole(credential.getRole());
    }

    boolean permitsRole(Credential.Role role) {
        return switch (role) {
            case FULL -> true;
            case VIEWER -> effect == Effect.READ;
            case BACKUP -> effect == Effect.BACKUP;
            case UNRECOGNIZED -> false;
        };
    }

    boolean permitsKind(Credential credential) {
        return switch (access) {
            case PUBLIC, ANY_TOKEN -> true;
            case CUSTOMER -> !credential.getCustomer().isEmpty();
            case OPERATOR, LOCAL_OPERATOR -> credential.getCustomer().isEmpty();
        };
    }

    /** Throws {@link InvalidInputException} for any part of the request that the handler would ignore. */
    void checkRequest(Exchange exchange) {
        if (maxBodyBytes == 0 && exchange.getBody().length > 0) {
            throw new InvalidInputException("body", "must be empty for " + method + " " + pattern);
        }
        if (exchange.getUri().indexOf('?') >= 0) {
            new Query(exchange.getUri()).checkNames(queryParameters);
        }
    }
}
