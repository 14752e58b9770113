package io.bwbroker.cli.support.session;

import io.bwbroker.client.RetryRules;

/**
 * How {@link DomainSession} addresses calls, and where it departs from {@link RetryRules}. A repeated call always keeps its request ID.
 *
 * @param anyNode send to a random node of the domain instead of its leader
 * @param retryOverload repeat a call that got 429; otherwise 429 is its final answer
 * @param maxRetryDelayMs the upper limit on a response's {@code Retry-After}
 * @param silenceTimeoutMs how long a node may answer neither requests nor pings before its calls go to another node
 * @param minTimeoutMs with {@code maxTimeoutMs}, the range of the random client timeout after which a request is
 *     cancelled and repeated; 0 for no client timeout
 * @param duplicatePercent the share of calls that are sent to every node of the domain at once
 * @param abandonPercent the share of calls that are cancelled within {@code minTimeoutMs} and never repeated
 * @param deadlineMs when a call without a final answer ends as {@link NodeResponse#TIMED_OUT}
 */
public record RetryPolicy(
        boolean anyNode,
        boolean retryOverload,
        int maxRetryDelayMs,
        int silenceTimeoutMs,
        int minTimeoutMs,
        int maxTimeoutMs,
        double duplicatePercent,
        double abandonPercent,
        int deadlineMs) {
    public static final RetryPolicy DEFAULT = createDefault(60_000);

    /** Returns the policy of the Java client. */
    public static RetryPolicy createDefault(int deadlineMs) {
        return new RetryPolicy(
                false, true, deadlineMs, (int) RetryRules.SILENCE_TIMEOUT.toMillis(), 0, 0, 0, 0, deadlineMs);
    }

    /** As {@link #createDefault}, but a request to a node that is not silent is awaited for {@code deadlineMs}, and then cancelled. */
    public static RetryPolicy createSingleTimeout(int deadlineMs) {
        return new RetryPolicy(
                false,
                true,
                deadlineMs,
                (int) RetryRules.SILENCE_TIMEOUT.toMillis(),
                deadlineMs,
                deadlineMs,
                0,
                0,
                deadlineMs);
    }
}
