package io.bwbroker.cli.console;

import io.bwbroker.cli.booking.ReservationPrinter;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Hop;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationFilter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Summaries of the customer's reservations at all origins, newest first, so that a search needs no broker and the
 * browser receives one page. Origins are listed again in the background while searches arrive. Thread-safe.
 */
final class ReservationIndex {
    static final int PAGE_SIZE = 50;

    /** An origin that takes longer to list is listed less often. */
    private static final int RELOAD_IDLE_FACTOR = 20;

    private static final Duration RELOAD_TIMEOUT = Duration.ofMinutes(10);
    /** A reservation's status only moves toward the end of this list. */
    private static final List<String> STATUS_ORDER =
            List.of("pending", "refused", "scheduled", "active", "ended", "releasing", "released");

    record Summary(
            String origin,
            String requestId,
            String status,
            String source,
            String destination,
            long mbps,
            Instant start,
            Instant end,
            @Nullable Long totalMicros) {}

    /** {@code pageIndex} is the requested one, or the last if that does not exist. */
    record Page(
            List<Summary> reservations,
            int pageIndex,
            int pageSize,
            int matchCount,
            int totalCount,
            int loadingOriginCount,
            List<String> failedOrigins) {}

    private record Key(long createdAtS, String reservationId) {}

    private record Entry(Summary summary, String searchText) {}

    private final Map<String, PolledValue<Boolean>> reloadsByOrigin = new TreeMap<>();
    private final ConcurrentMap<Key, Entry> entries = new ConcurrentSkipListMap<>(
            Comparator.comparingLong(Key::createdAtS).reversed().thenComparing(Key::reservationId));

    ReservationIndex(Map<String, BrokerClient> clientsByOrigin) {
        clientsByOrigin.forEach((origin, client) -> reloadsByOrigin.put(
                origin, new PolledValue<>(() -> reloadOrigin(client), RELOAD_TIMEOUT, RELOAD_IDLE_FACTOR)));
    }

    /** Stores {@code reservation} unless a later state of it is known, and returns it. */
    Reservation updateReservation(Reservation reservation) {
        entries.merge(
                new Key(reservation.createdAt().getEpochSecond(), reservation.reservationId()),
                createEntry(reservation),
                (stored, update) -> getRank(update) > getRank(stored) ? update : stored);
        return reservation;
    }

    /** Finds the reservations that contain every word of {@code text} and, unless it is empty, have {@code status}. */
    Page searchReservations(String text, String status, int pageIndex) {
        int loadingOriginCount = 0;
        List<String> failedOrigins = new ArrayList<>();
        for (var reload : reloadsByOrigin.entrySet()) {
            boolean loaded = reload.getValue().poll().isPresent();
            if (reload.getValue().hasFailed()) {
                failedOrigins.add(reload.getKey());
            } else if (!loaded) {
                loadingOriginCount++;
            }
        }
        List<String> words = Arrays.asList(text.strip().toLowerCase(Locale.ROOT).split("\\s+"));
        List<Summary> matches = entries.values().stream()
                .filter(entry -> status.isEmpty() || entry.summary().status().equals(status))
                .filter(entry -> containsAll(entry.searchText(), words))
                .map(Entry::summary)
                .toList();
        int shownIndex = Math.min(pageIndex, Math.max(0, matches.size() - 1) / PAGE_SIZE);
        List<Summary> page =
                matches.subList(shownIndex * PAGE_SIZE, Math.min(matches.size(), (shownIndex + 1) * PAGE_SIZE));
        return new Page(page, shownIndex, PAGE_SIZE, matches.size(), entries.size(), loadingOriginCount, failedOrigins);
    }

    private boolean reloadOrigin(BrokerClient client) {
        client.list(ReservationFilter.ALL).forEach(this::updateReservation);
        return true;
    }

    private static boolean containsAll(String searchText, List<String> words) {
        for (String word : words) {
            if (!searchText.contains(word)) {
                return false;
            }
        }
        return true;
    }

    private static int getRank(Entry entry) {
        return STATUS_ORDER.indexOf(entry.summary().status());
    }

    private static Entry createEntry(Reservation reservation) {
        Summary summary = new Summary(
                reservation.getOrigin().intern(),
                reservation.requestId(),
                ReservationPrinter.describeStatus(reservation).intern(),
                reservation.source().intern(),
                reservation.destination().intern(),
                reservation.mbps(),
                reservation.start(),
                reservation.end(),
                reservation.isConfirmed() ? reservation.totalMicros() : null);
        String searchText = String.join(
                " ",
                reservation.reservationId(),
                reservation.source(),
                reservation.destination(),
                String.join(" ", reservation.path()),
                reservation.hops().stream().map(Hop::domain).collect(Collectors.joining(" ")));
        return new Entry(summary, searchText.toLowerCase(Locale.ROOT));
    }
}
