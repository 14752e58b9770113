package io.bwbroker.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PathMonitorTest implements PathMonitor.Transport {
    private static final List<List<String>> PATHS =
            IntStream.range(0, 8).mapToObj(index -> List.of("b", "c" + index)).toList();

    private record Marker(List<String> path, long sentMs) {}

    private final List<Marker> markers = new ArrayList<>();
    private long nowMs = 100_000;
    private final PathMonitor monitor = new PathMonitor(new Scheduler(() -> nowMs), _ -> {});

    @Override
    public boolean acceptsMarkers(String neighbourId) {
        return true;
    }

    @Override
    public void sendMarker(List<String> path, long sentMs) {
        markers.add(new Marker(path, sentMs));
    }

    @Test
    void twoLateMarkersDoNotDelayTheNextOne() {
        monitor.setTransport(this);
        requestMarkers(100_000);
        requestMarkers(102_000);
        returnMarkers(100_000, 111_000);
        returnMarkers(102_000, 114_000);

        requestMarkers(115_000);
        assertThat(listSentSince(115_000)).hasSameSizeAs(PATHS);
    }

    @Test
    void pathsWithAStandingQueueTakeTurns() {
        createStandingQueue();

        for (long timeMs = 120_000; timeMs < 150_000; timeMs += 500) {
            requestMarkers(timeMs);
        }

        assertThat(listSentSince(120_000)).extracting(Marker::path).containsExactlyElementsOf(PATHS);
    }

    @Test
    void fastMarkerEndsTheWaitOfAllPaths() {
        createStandingQueue();
        requestMarkers(120_000);
        returnMarkers(120_000, 120_100);

        requestMarkers(120_200);
        assertThat(listSentSince(120_200)).hasSameSizeAs(PATHS);
    }

    private void createStandingQueue() {
        monitor.setTransport(this);
        List<Long> sendTimesMs = List.of(100_000L, 103_000L, 107_000L);
        sendTimesMs.forEach(this::requestMarkers);
        sendTimesMs.forEach(sentMs -> returnMarkers(sentMs, sentMs + 11_000));
    }

    private void requestMarkers(long timeMs) {
        nowMs = timeMs;
        PATHS.forEach(path -> monitor.hasDrained(path, timeMs));
    }

    private void returnMarkers(long sentMs, long timeMs) {
        nowMs = timeMs;
        markers.stream()
                .filter(marker -> marker.sentMs == sentMs)
                .forEach(marker -> monitor.onMarkerReturned(marker.path, sentMs, /* reachedEnd= */ true));
    }

    private List<Marker> listSentSince(long timeMs) {
        return markers.stream().filter(marker -> marker.sentMs >= timeMs).toList();
    }
}
