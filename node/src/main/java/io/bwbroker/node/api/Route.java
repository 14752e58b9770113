package io.bwbroker.node.api;

import java.util.function.Consumer;

/**
 * One operation of the API.
 *
 * @param pattern a path in which at most one segment is a parameter, written in braces
 * @param repeatable whether the call may run again when a leader failed before its outcome was known
 * @param handler runs on the state thread, and on the leader unless {@code access} is {@code PUBLIC}; it may throw
 *     {@code InvalidInputException}
 */
public record Route(String method, String pattern, Access access, boolean repeatable, Consumer<Call> handler) {
    public enum Access {
        /** Needs no token, and is answered by the called node. */
        PUBLIC,
        ANY_TOKEN,
        CUSTOMER,
        OPERATOR
    }

    public Route(String method, String pattern, Access access, Consumer<Call> handler) {
        this(method, pattern, access, true, handler);
    }

    public Route withoutRepetition() {
        return new Route(method, pattern, access, false, handler);
    }
}
