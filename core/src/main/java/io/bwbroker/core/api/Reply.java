package io.bwbroker.core.api;

/** The answer to a call of {@link BrokerService}. */
public sealed interface Reply<T> {
    record Success<T>(T value) implements Reply<T> {}

    /** {@code field} is the JSON name of the offending field, or empty. {@code detail} is written for the caller. */
    record Failure<T>(Kind kind, String field, String detail) implements Reply<T> {}

    enum Kind {
        INVALID,
        NOT_FOUND,
        /** The source site belongs to another domain. */
        NOT_ORIGIN,
        /** The request ID was used with different parameters. */
        PARAMETER_MISMATCH,
        /** The call contradicts the current state, such as a capacity below the booked load. */
        CONFLICT,
        /** The request was shed before anything was recorded. */
        OVERLOADED,
        /** No outcome is known. */
        UNAVAILABLE,
        /** This node is not the leader, or ceased to be before it knew the outcome. The call may be repeated. */
        NOT_LEADER
    }
}
