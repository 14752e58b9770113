package io.bwbroker.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.client.Json;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.OperatorClient.LinkLoad;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the load, the maintenance windows and the outages of one domain's links. Thread-safe. */
final class LinkMonitor {
    private static final int CALENDAR_STEP_COUNT = 144;
    /** Each window costs one call, so a domain with many is asked less often. */
    private static final int WINDOW_PEAKS_IDLE_FACTOR = 10;

    private static final Duration WINDOW_PEAKS_TIMEOUT = Duration.ofMinutes(1);

    /** A maintenance window, or an {@code outage}, whose {@code capacityMbps} is 0. */
    record Window(String link, Instant start, Instant end, long capacityMbps, boolean outage) {}

    record CalendarStep(Instant time, long committedMbps, long totalMbps) {}

    record Calendar(List<CalendarStep> steps, List<Window> windows) {}

    /**
     * @param utilization the highest ratio of load to capacity from now on, over the times that have capacity; null until
     *     the load during each window is known
     * @param windows those that have not ended
     */
    record LinkState(
            String id,
            long capacityMbps,
            long peakCommittedMbps,
            long peakTotalMbps,
            @Nullable Double utilization,
            List<Window> windows) {}

    private record Listings(List<LinkLoad> loads, List<Window> windows) {}

    private final OperatorClient client;
    private final PolledValue<Listings> listings;
    private final PolledValue<Map<Window, Long>> windowPeaks =
            new PolledValue<>(this::fetchWindowPeaks, WINDOW_PEAKS_TIMEOUT, WINDOW_PEAKS_IDLE_FACTOR);

    LinkMonitor(OperatorClient client, Duration timeout) {
        this.client = client;
        this.listings = new PolledValue<>(() -> new Listings(client.listLinks(), listOpenWindows()), timeout, 0);
    }

    static Calendar fetchCalendar(OperatorClient client, String linkId, Instant from, Instant to) {
        return new Calendar(
                listSteps(client, linkId, from, to, CALENDAR_STEP_COUNT),
                listWindows(client).stream()
                        .filter(window -> window.link().equals(linkId)
                                && window.start().isBefore(to)
                                && window.end().isAfter(from))
                        .toList());
    }

    boolean isUnauthorized() {
        return listings.isUnauthorized();
    }

    /** Returns nothing while the loads are unknown. */
    Optional<List<LinkState>> pollLinks() {
        return listings.poll().map(current -> {
            Map<Window, Long> peaks =
                    current.windows().isEmpty() ? Map.of() : windowPeaks.poll().orElse(Map.of());
            Map<String, List<Window>> windowsByLink =
                    current.windows().stream().collect(Collectors.groupingBy(Window::link));
            return current.loads().stream()
                    .map(load -> createState(load, windowsByLink.getOrDefault(load.id(), List.of()), peaks))
                    .toList();
        });
    }

    private static LinkState createState(LinkLoad load, List<Window> windows, Map<Window, Long> peaksMbps) {
        boolean known = true;
        double utilization = computeUtilization(load.peakTotalMbps(), load.capacityMbps());
        for (Window window : windows) {
            known &= window.capacityMbps() == 0 || load.peakTotalMbps() == 0 || peaksMbps.containsKey(window);
            long peakMbps = peaksMbps.getOrDefault(window, 0L);
            utilization = Math.max(utilization, computeUtilization(peakMbps, window.capacityMbps()));
        }
        return new LinkState(
                load.id(),
                load.capacityMbps(),
                load.peakCommittedMbps(),
                load.peakTotalMbps(),
                known ? utilization : null,
                windows);
    }

    private static double computeUtilization(long loadMbps, long capacityMbps) {
        return capacityMbps == 0 ? 0 : (double) loadMbps / capacityMbps;
    }

    private Map<Window, Long> fetchWindowPeaks() {
        Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        Map<Window, Long> peaksMbps = new HashMap<>();
        for (Window window : listOpenWindows()) {
            if (window.capacityMbps() > 0) {
                Instant from = window.start().isAfter(now) ? window.start() : now;
                listSteps(client, window.link(), from, window.end(), 1)
                        .forEach(step -> peaksMbps.put(window, step.totalMbps()));
            }
        }
        return peaksMbps;
    }

    private List<Window> listOpenWindows() {
        Instant now = Instant.now();
        return listWindows(client).stream()
                .filter(window -> window.end().isAfter(now))
                .toList();
    }

    private static List<Window> listWindows(OperatorClient client) {
        List<Window> windows = new ArrayList<>(client.list("/v1/domain/maintenance", Window.class));
        for (JsonNode document : client.call("GET", "/v1/domain/outages", null).path("outages")) {
            Window outage = Json.MAPPER.convertValue(document, Window.class);
            windows.add(new Window(outage.link(), outage.start(), outage.end(), 0, true));
        }
        return windows;
    }

    private static List<CalendarStep> listSteps(
            OperatorClient client, String linkId, Instant from, Instant to, int stepCount) {
        return client.list(
                "/v1/domain/links/%s/calendar?from=%s&to=%s&steps=%s"
                        .formatted(URLEncoder.encode(linkId, UTF_8), from, to, stepCount),
                CalendarStep.class);
    }
}
