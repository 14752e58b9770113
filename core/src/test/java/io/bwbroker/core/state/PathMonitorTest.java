package io.bwbroker.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PathMonitorTest implements PathMonitor.Transport {
    private static final List<String> PATH = List.of("b", "c");

    private final List<Long> markerTimesMs = new ArrayList<>();
    private long nowMs = 100_000;
    private final PathMonitor monitor = new PathMonitor(new Scheduler(() -> nowMs), _ -> {});

    @Override
    public boolean acceptsMarkers(String neighbourId) {
        return true;
    }

    @Override
    public void sendMarker(List<String> path, long sentMs) {
        markerTimesMs.add(sentMs);
    }

    @Test
    void twoLateMarkersDoNotDelayTheNextOne() {
        monitor.setTransport(this);
        long firstMs = requestMarker(100_000);
        long secondMs = requestMarker(102_000);
        returnMarker(firstMs, 111_000);
        returnMarker(secondMs, 114_000);

        assertThat(requestMarker(115_000)).isEqualTo(115_000);
    }

    @Test
    void standingQueueDelaysTheNextMarker() {
        monitor.setTransport(this);
        List<Long> sendTimesMs = List.of(requestMarker(100_000), requestMarker(103_000), requestMarker(107_000));
        sendTimesMs.forEach(sentMs -> returnMarker(sentMs, sentMs + 11_000));

        assertThat(requestMarker(140_000)).isEqualTo(107_000);
        assertThat(requestMarker(151_000)).isEqualTo(151_000);
    }

    /** Returns the send time of the latest marker. */
    private long requestMarker(long timeMs) {
        nowMs = timeMs;
        monitor.hasDrained(PATH, timeMs);
        return markerTimesMs.getLast();
    }

    private void returnMarker(long sentMs, long timeMs) {
        nowMs = timeMs;
        monitor.onMarkerReturned(PATH, sentMs, /* reachedEnd= */ true);
    }
}
