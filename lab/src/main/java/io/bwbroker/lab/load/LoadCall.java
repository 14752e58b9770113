package io.bwbroker.lab.load;

import io.netty.handler.codec.http.HttpMethod;

/**
 * One customer call, which {@link LoadClient} repeats unchanged until it has a final answer.
 *
 * @param domain the domain to call, which is the origin of the reservation
 * @param requestId the rest of the path; empty for a quote or a status call
 * @param body JSON, or empty
 */
public record LoadCall(Kind kind, String domain, String requestId, String body) {
    public enum Kind {
        RESERVE(HttpMethod.PUT, "/v1/reservations/"),
        GET(HttpMethod.GET, "/v1/reservations/"),
        RELEASE(HttpMethod.DELETE, "/v1/reservations/"),
        GROUP(HttpMethod.PUT, "/v1/groups/"),
        REVISE(HttpMethod.PUT, "/v1/feeds/"),
        RELEASE_FEED(HttpMethod.DELETE, "/v1/feeds/"),
        QUOTE(HttpMethod.POST, "/v1/quotes"),
        STATUS(HttpMethod.GET, "/v1/status");

        final String method;
        final String pathPrefix;

        Kind(HttpMethod method, String pathPrefix) {
            this.method = method.name();
            this.pathPrefix = pathPrefix;
        }

        /** Returns whether the call is confirmed with 201, or refused with 409. */
        boolean isBooking() {
            return this == RESERVE || this == GROUP || this == REVISE;
        }
    }

    public static LoadCall createReservation(String domain, String requestId, String body) {
        return new LoadCall(Kind.RESERVE, domain, requestId, body);
    }

    /** Returns this call with {@code field}, a JSON name and value, added to its body. */
    public LoadCall addField(String field) {
        return new LoadCall(kind, domain, requestId, "{" + field + "," + body.substring(1));
    }

    /** Returns a call of {@code newKind}, without a body, for the same reservation. */
    public LoadCall withKind(Kind newKind) {
        return new LoadCall(newKind, domain, requestId, "");
    }
}
