package io.bwbroker.node.routes.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ThrottledScanTest {
    private final List<CompletableFuture<String>> scans = new ArrayList<>();
    private long nowNanos;

    @Test
    void idlesForNineTimesTheDurationOfAScan() {
        ThrottledScan<String> throttled = new ThrottledScan<>(() -> nowNanos, 3_600_000);
        CompletableFuture<Optional<String>> first = throttled.getValue(this::startScan);
        nowNanos = 100;
        scans.getLast().complete("first");
        assertThat(first.resultNow()).contains("first");

        nowNanos = 999;
        assertThat(throttled.getValue(this::startScan).resultNow()).contains("first");
        assertThat(scans).hasSize(1);

        nowNanos = 1000;
        CompletableFuture<Optional<String>> second = throttled.getValue(this::startScan);
        scans.getLast().completeExceptionally(new IllegalStateException("the store is closed"));
        assertThat(second.resultNow()).isEmpty();
        assertThat(throttled.getValue(this::startScan)).isNotDone();
        assertThat(scans).hasSize(3);
    }

    @Test
    void returnsThePreviousValueDuringALongScan() {
        ThrottledScan<String> throttled = new ThrottledScan<>(() -> nowNanos, 1);
        assertThat(throttled.getValue(this::startScan).join()).isEmpty();
        scans.getLast().complete("first");

        assertThat(throttled.getValue(this::startScan).join()).contains("first");
        assertThat(throttled.getValue(this::startScan).join()).contains("first");
        assertThat(scans).hasSize(2);
    }

    private CompletableFuture<String> startScan() {
        scans.add(new CompletableFuture<>());
        return scans.getLast();
    }
}
