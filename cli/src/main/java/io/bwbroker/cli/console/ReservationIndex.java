package io.bwbroker.cli.console;

import io.bwbroker.cli.booking.ReservationPrinter;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Event;
import io.bwbroker.client.Hop;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationFilter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Summaries of the customer's reservations at all origins, newest first, so that a search needs no broker and the
 * browser receives one page. While searches arrive, it follows each origin's events and lists it again in the background. Thread-safe.
 */
final class ReservationIndex {
    static final int PAGE_SIZE = 50;

    /** An origin that takes longer to list is listed less often. */
    private static final int RELOAD_IDLE_FACTOR = 20;

    private static final Duration RELOAD_TIMEOUT = Duration.ofMinutes(10);
    /** Each changed reservation costs a call, so the rest of a larger burst is left to the next listing. */
    private static final int MAX_LOOKUPS_PER_POLL = 200;

    private static final int MAX_CONCURRENT_LOOKUPS = 16;

    /** Selects by words, by status unless it is empty, and by overlap with {@code [from, to)}. */
    record Search(String text, String status, Instant from, Instant to, boolean sortByStart) {}

    record Summary(
            String origin,
            String requestId,
            String status,
            String source,
            String destination,
            long mbps,
            Instant start,
            Instant end,
            @Nullable Long totalMicros,
            Map<String, String> labels) {}

    /** {@code pageIndex} is the requested one, or the last if that does not exist. */
    record Page(
            List<Summary> reservations,
            int pageIndex,
            int pageSize,
            int matchCount,
            int totalCount,
            int loadingOriginCount,
            List<String> failedOrigins,
            boolean lagging) {}

    private record Key(long createdAtS, String reservationId) {}

    /** {@code readNanos} is when the call that returned the reservation began. */
    private record Entry(Summary summary, String searchText, long readNanos) {}

    private final Map<String, PolledValue<Boolean>> reloadsByOrigin = new TreeMap<>();
    private final List<PolledValue<Boolean>> eventPolls = new ArrayList<>();
    /** When events of an origin were last skipped. A listing that begins later removes the entry. */
    private final Map<BrokerClient, Long> skipNanosByOrigin = new ConcurrentHashMap<>();

    private final ConcurrentMap<Key, Entry> entries = new ConcurrentSkipListMap<>(
            Comparator.comparingLong(Key::createdAtS).reversed().thenComparing(Key::reservationId));

    ReservationIndex(Map<String, BrokerClient> clientsByOrigin) {
        clientsByOrigin.forEach((origin, client) -> reloadsByOrigin.put(
                origin, new PolledValue<>(() -> reloadOrigin(client), RELOAD_TIMEOUT, RELOAD_IDLE_FACTOR)));
        for (BrokerClient client : clientsByOrigin.values()) {
            AtomicLong cursor = new AtomicLong();
            eventPolls.add(new PolledValue<>(() -> applyEvents(client, cursor), RELOAD_TIMEOUT, 0));
        }
    }

    /** Stores {@code reservation} unless a later state of it is known, and returns it. */
    Reservation updateReservation(Reservation reservation) {
        storeReservation(reservation, System.nanoTime());
        return reservation;
    }

    Page searchReservations(String text, String status, int pageIndex) {
        return searchReservations(new Search(text, status, Instant.MIN, Instant.MAX, false), pageIndex);
    }

    Page searchReservations(Search search, int pageIndex) {
        eventPolls.forEach(PolledValue::poll);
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
        List<String> words =
                Arrays.asList(search.text().strip().toLowerCase(Locale.ROOT).split("\\s+"));
        List<Summary> matches = entries.values().stream()
                .filter(entry ->
                        search.status().isEmpty() || entry.summary().status().equals(search.status()))
                .filter(entry -> entry.summary().end().isAfter(search.from())
                        && entry.summary().start().isBefore(search.to()))
                .filter(entry -> containsAll(entry.searchText(), words))
                .map(Entry::summary)
                .collect(Collectors.toCollection(ArrayList::new));
        if (search.sortByStart()) {
            matches.sort(Comparator.comparing(Summary::start));
        }
        int shownIndex = Math.min(pageIndex, Math.max(0, matches.size() - 1) / PAGE_SIZE);
        List<Summary> page =
                matches.subList(shownIndex * PAGE_SIZE, Math.min(matches.size(), (shownIndex + 1) * PAGE_SIZE));
        return new Page(
                page,
                shownIndex,
                PAGE_SIZE,
                matches.size(),
                entries.size(),
                loadingOriginCount,
                failedOrigins,
                !skipNanosByOrigin.isEmpty());
    }

    private boolean reloadOrigin(BrokerClient client) {
        long startNanos = System.nanoTime();
        client.list(ReservationFilter.ALL).forEach(reservation -> storeReservation(reservation, startNanos));
        skipNanosByOrigin.computeIfPresent(client, (_, skipNanos) -> skipNanos - startNanos < 0 ? null : skipNanos);
        return true;
    }

    /** Reads the reservations that have an event after {@code cursor}, and advances it. */
    private boolean applyEvents(BrokerClient client, AtomicLong cursor) {
        long startNanos = System.nanoTime();
        LinkedHashSet<String> changedIds = new LinkedHashSet<>();
        long nextSeq = client.getEvents().readPages(cursor.get(), page -> {
            for (Event event : page.events()) {
                changedIds.addLast(event.requestId());
                if (changedIds.size() > MAX_LOOKUPS_PER_POLL) {
                    changedIds.removeFirst();
                    skipNanosByOrigin.put(client, startNanos);
                }
            }
        });
        long readNanos = System.nanoTime();
        changedIds.stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_LOOKUPS, client::get))
                .flatMap(Optional::stream)
                .forEach(reservation -> storeReservation(reservation, readNanos));
        cursor.set(nextSeq);
        return true;
    }

    private void storeReservation(Reservation reservation, long readNanos) {
        Comparator<Entry> byProgress =
                Comparator.comparingInt(ReservationIndex::getRank).thenComparingLong(Entry::readNanos);
        entries.merge(
                new Key(reservation.createdAt().getEpochSecond(), reservation.reservationId()),
                createEntry(reservation, readNanos),
                (stored, update) -> byProgress.compare(update, stored) > 0 ? update : stored);
    }

    private static boolean containsAll(String searchText, List<String> words) {
        for (String word : words) {
            if (!searchText.contains(word)) {
                return false;
            }
        }
        return true;
    }

    /** A reservation's rank never falls. An outage can begin and end within one. */
    private static int getRank(Entry entry) {
        return switch (entry.summary().status()) {
            case "pending" -> 0;
            case "releasing" -> 2;
            case "released", "terminated" -> 3;
            default -> 1;
        };
    }

    private static Entry createEntry(Reservation reservation, long readNanos) {
        boolean terminated = !reservation.isBooked()
                && reservation.disruptions().stream()
                        .anyMatch(disruption -> disruption.type().equals("termination"));
        Summary summary = new Summary(
                reservation.getOrigin().intern(),
                reservation.requestId(),
                terminated
                        ? "terminated"
                        : ReservationPrinter.describeStatus(reservation).intern(),
                reservation.source().intern(),
                reservation.destination().intern(),
                reservation.mbps(),
                reservation.start(),
                reservation.end(),
                reservation.isConfirmed() ? reservation.totalMicros() : null,
                Map.copyOf(reservation.labels()));
        String searchText = String.join(
                " ",
                reservation.reservationId(),
                reservation.source(),
                reservation.destination(),
                String.join(" ", reservation.path()),
                Labels.formatLabels(reservation.labels()),
                reservation.hops().stream().map(Hop::domain).collect(Collectors.joining(" ")));
        return new Entry(summary, searchText.toLowerCase(Locale.ROOT), readNanos);
    }
}
