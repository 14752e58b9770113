package io.bwbroker.node.http.transport;

import com.google.errorprone.annotations.Immutable;
import io.bwbroker.node.network.DescriptorBudget;

/**
 * The bounds on the time and memory that clients can take from a node.
 *
 * @param requestTimeoutMs from the first byte of a request to its last
 * @param writeTimeoutMs for a client to accept a response, or one chunk of a listing
 * @param idleTimeoutMs for a connection without a request
 * @param leaderTimeoutMs for a call that waits for a reachable leader
 * @param turnTimeoutMs for a call that waits for the state thread. With the 6 s in which the broker answers, it is within the
 *     response timeout of the clients.
 * @param listingTimeoutMs for a whole listing other than a backup, since it pins a store snapshot
 * @param maxBufferedBytes of requests and unsent responses, over all authenticated connections; the others
 *     share an eighth of that
 * @param maxCallCount of unanswered calls, where each KiB of a request counts as a further call; one
 *     caller gets at most three quarters
 * @param maxListingCount of unfinished listings of one caller
 */
@Immutable
public record ApiLimits(
        long requestTimeoutMs,
        long writeTimeoutMs,
        long idleTimeoutMs,
        long leaderTimeoutMs,
        long turnTimeoutMs,
        long listingTimeoutMs,
        int maxConnectionCount,
        long maxBufferedBytes,
        int maxCallCount,
        int maxListingCount) {
    public static final int MAX_BODY_BYTES = 64 << 10;
    public static final int MAX_HEADER_BYTES = 8 << 10;

    /** With the two header limits below, it leaves a forwarded call within the header limit. */
    public static final int MAX_TARGET_BYTES = 4 << 10;

    public static final int MAX_AUTHORIZATION_BYTES = 1 << 10;
    public static final int MAX_ACCEPT_BYTES = 2 << 10;
    public static final int MAX_STREAM_COUNT = 16_384;

    /**
     * Of open requests, over all authenticated connections or all others. A collection of the heap pauses the node in
     * proportion to their objects, however few bytes they buffer.
     */
    public static final int MAX_EXCHANGE_COUNT = 2 * MAX_STREAM_COUNT;

    public static final ApiLimits DEFAULT = new ApiLimits(
            10_000,
            30_000,
            600_000,
            5_000,
            2_000,
            900_000,
            DescriptorBudget.getMaxApiConnectionCount(),
            48 << 20,
            MAX_STREAM_COUNT,
            64);
}
