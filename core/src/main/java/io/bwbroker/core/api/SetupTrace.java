package io.bwbroker.core.api;

import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.Immutable;
import io.bwbroker.proto.Signal;
import org.jspecify.annotations.Nullable;

/**
 * Where a setup has spent its time, from the arrival of its call at the origin's leader.
 *
 * @param totalMs until the outcome was durable if {@code finished}, and otherwise until now
 * @param attemptCount exceeds the size of {@code attempts} if some in the middle are omitted
 */
@Immutable
public record SetupTrace(
        boolean finished, long totalMs, long queueMs, int attemptCount, ImmutableList<Attempt> attempts) {
    /**
     * The durations of {@code hops} and {@code unknownMs} add up to {@code durationMs}.
     *
     * @param answer the last answer that the origin has waited for, or null if it has had none
     * @param unknownMs the time of the hops without a duration, and of the way back from them
     */
    @Immutable
    public record Attempt(
            Signal.Type type,
            long startMs,
            long durationMs,
            Signal.@Nullable Type answer,
            ImmutableList<Hop> hops,
            long unknownMs) {}

    /** {@code durationMs} runs from each signal's departure toward {@code domain} until that has sent the next. It is null if unknown. */
    @Immutable
    public record Hop(String domain, @Nullable Long durationMs) {}
}
