package io.bwbroker.client;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a request would get now. A quote holds no capacity and fixes no price. */
public record Quote(
        boolean available,
        Instant start,
        List<String> path,
        List<Hop> hops,
        @Nullable Long totalMicros,
        @Nullable Refusal refusal) {}
