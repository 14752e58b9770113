package io.bwbroker.node.http.transport;

import io.bwbroker.node.json.Json;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/**
 * A complete response. It is immutable, so one instance may answer many requests.
 *
 * @param allowedMethods the {@code Allow} header of a 405
 */
public record Response(
        int status,
        CharSequence contentType,
        byte[] body,
        @Nullable String allowedMethods) {
    private static final AsciiString PROBLEM_JSON = AsciiString.cached("application/problem+json");

    public Response(int status, CharSequence contentType, byte[] body) {
        this(status, contentType, body, null);
    }

    public static Response createJson(int status, byte[] body) {
        return new Response(status, HttpHeaderValues.APPLICATION_JSON, body);
    }

    /** Returns a JSON object that consists of {@code fields}. */
    public static Response createJson(int status, Json.Content fields) {
        return createJson(status, Json.encodeObject(fields));
    }

    /** Replaces the answer to a call that has run. A 429 says that the call had no effect. */
    public static Response createShedProblem(String method, String detail) {
        return createProblem(method.equals("GET") ? 429 : 503, detail);
    }

    public static Response createProblem(int status, String detail) {
        return createProblem(status, "", detail);
    }

    /** Returns RFC 9457 problem details. {@code field} names the offending field, or is empty. */
    public static Response createProblem(int status, String field, String detail) {
        return new Response(status, PROBLEM_JSON, Json.encodeObject(json -> {
            json.writeStringField("type", "about:blank");
            json.writeStringField("title", HttpResponseStatus.valueOf(status).reasonPhrase());
            json.writeNumberField("status", status);
            json.writeStringField("detail", detail);
            Json.writeUnlessEmpty(json, "field", field);
        }));
    }

    public Response withAllowedMethods(String methods) {
        return new Response(status, contentType, body, methods);
    }
}
