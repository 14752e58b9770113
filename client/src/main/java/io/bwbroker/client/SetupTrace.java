package io.bwbroker.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a recent setup has spent its time. The schema {@code SetupTrace} of the OpenAPI document defines the fields. */
public record SetupTrace(boolean finished, long totalMs, long queueMs, int attemptCount, List<Attempt> attempts) {
    public record Attempt(
            String type, long startMs, long durationMs, String result, List<HopDuration> hops, long unknownMs) {}

    /** {@code durationMs} is null if the domain has not reported its times. */
    public record HopDuration(String domain, @Nullable Long durationMs) {}
}
