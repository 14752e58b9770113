package io.bwbroker.core.origin.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.Example;

class CongestionWindowTest {
    private static final List<String> DOMAINS = List.of("a", "b", "c", "d", "e", "f");
    private static final int MAX_SIZE = 64;
    private static final int PACING_DELAY_MS = 30;

    private final CongestionWindow window =
            new CongestionWindow(MAX_SIZE, MAX_SIZE, () -> 50 + 3 * PACING_DELAY_MS, _ -> 0);

    @Example
    void pacingOfEveryDomainDoesNotShrinkTheWindow() {
        recordReleases(DOMAINS.size() * PACING_DELAY_MS);
        assertThat(window.getSize(1_000)).isEqualTo(MAX_SIZE);
    }

    @Example
    void queueingOfReleasesShrinksTheWindow() {
        recordReleases(3 * DOMAINS.size() * PACING_DELAY_MS);
        assertThat(window.getSize(1_000)).isEqualTo(1);
    }

    /** The first release crosses an idle machine. */
    private void recordReleases(int roundTripMs) {
        window.recordReleaseRoundTrip(DOMAINS, 0, 5, MAX_SIZE, 0);
        for (int timeMs = 0; timeMs < 1_000; timeMs++) {
            window.recordReleaseRoundTrip(DOMAINS, PACING_DELAY_MS, roundTripMs, MAX_SIZE, timeMs);
        }
    }
}
