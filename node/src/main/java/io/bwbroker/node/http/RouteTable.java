package io.bwbroker.node.http;

import io.bwbroker.node.http.transport.ApiLimits;
import io.bwbroker.node.http.transport.Exchange;
import io.bwbroker.node.http.transport.Response;
import io.bwbroker.proto.Credential;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The routes of a server. They are tried in the order of {@link #add}, so the busiest come first. It is thread-safe. */
public final class RouteTable {
    /** {@code parameter} is still percent-encoded, and empty if the route has none. It spans both parameters of a route that has two. */
    record Match(Route route, String parameter, @Nullable Consumer<ApiCall> boundHandler) {
        Consumer<ApiCall> getHandler(byte[] body) {
            return boundHandler != null ? boundHandler : route.handler().bindBody(body);
        }

        /** Parses {@code body} on the calling thread. An error is reported only if the handler runs. */
        Match withParsedBody(byte[] body) {
            try {
                return new Match(route, parameter, getHandler(body));
            } catch (RuntimeException error) {
                return new Match(route, parameter, _ -> {
                    throw error;
                });
            }
        }
    }

    /** {@code suffix} is null if the pattern has no parameter, and {@code infix} is the text between two parameters, or empty. */
    private record Entry(
            Route route,
            String prefix,
            String infix,
            @Nullable String suffix) {
        @Nullable
        String matchParameter(String path) {
            if (suffix == null) {
                return path.equals(prefix) ? "" : null;
            }
            int end = path.length() - suffix.length();
            if (end <= prefix.length() || !path.startsWith(prefix) || !path.endsWith(suffix)) {
                return null;
            }
            int slashIndex = path.indexOf('/', prefix.length(), end);
            int lastIndex = slashIndex + infix.length();
            boolean matches = infix.isEmpty()
                    ? slashIndex < 0
                    : slashIndex > prefix.length()
                            && path.startsWith(infix, slashIndex)
                            && lastIndex < end
                            && path.indexOf('/', lastIndex, end) < 0;
            return matches ? path.substring(prefix.length(), end) : null;
        }
    }

    private final List<Entry> entries = new CopyOnWriteArrayList<>();

    public void add(Route route) {
        String pattern = route.pattern();
        int start = pattern.indexOf('{');
        int firstEnd = pattern.indexOf('}') + 1;
        entries.add(
                start < 0
                        ? new Entry(route, pattern, "", null)
                        : new Entry(
                                route,
                                pattern.substring(0, start),
                                pattern.substring(firstEnd, Math.max(firstEnd, pattern.lastIndexOf('{'))),
                                pattern.substring(pattern.lastIndexOf('}') + 1)));
    }

    public List<Route> listRoutes() {
        return entries.stream().map(Entry::route).toList();
    }

    /** Returns null after answering a request that has no route, or lacks the token that its route needs. */
    @Nullable
    Match screenRequest(Exchange exchange) {
        Match match = findMatch(exchange);
        if (exchange.getUri().length() > ApiLimits.MAX_TARGET_BYTES) {
            exchange.respond(
                    Response.createProblem(414, "the path and query exceed " + ApiLimits.MAX_TARGET_BYTES + " bytes"));
        } else if (match == null) {
            exchange.respond(describeMissingRoute(exchange.getMethod(), getPath(exchange)));
        } else if (match.route().access() != Route.Access.PUBLIC
                && !Authenticator.isBearer(exchange.getAuthorization())) {
            exchange.respond(Response.createProblem(401, "send the header Authorization: Bearer TOKEN"));
        } else {
            return match;
        }
        return null;
    }

    private @Nullable Match findMatch(Exchange exchange) {
        String method = exchange.getMethod();
        String path = getPath(exchange);
        for (Entry entry : entries) {
            String parameter = entry.route().method().equals(method) ? entry.matchParameter(path) : null;
            if (parameter != null) {
                return new Match(entry.route(), parameter, null);
            }
        }
        return null;
    }

    private static String getPath(Exchange exchange) {
        String uri = exchange.getUri();
        int queryIndex = uri.indexOf('?');
        return queryIndex < 0 ? uri : uri.substring(0, queryIndex);
    }

    /**
     * Returns 0 if {@code credential} does not permit the call. A null {@code credential} gets the route's limit, because
     * this node's configuration may lack a valid token.
     */
    int getMaxBodyBytes(Exchange exchange, @Nullable Credential credential) {
        Match match = findMatch(exchange);
        return match != null && (credential == null || match.route().permits(credential))
                ? match.route().maxBodyBytes()
                : 0;
    }

    private List<String> listMethods(String path) {
        return entries.stream()
                .filter(entry -> entry.matchParameter(path) != null)
                .map(entry -> entry.route().method())
                .toList();
    }

    private Response describeMissingRoute(String method, String path) {
        String methods = String.join(", ", listMethods(path));
        return methods.isEmpty()
                ? Response.createProblem(404, "the API has no path " + path + "; see /v1/openapi.yaml")
                : Response.createProblem(405, "the path accepts " + methods + ", not " + method)
                        .withAllowedMethods(methods);
    }
}
