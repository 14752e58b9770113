package io.bwbroker.cli.booking.schedule;

import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.FederationClient.OriginResults;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationFilter;
import io.bwbroker.client.ReservationPage;
import io.bwbroker.core.model.names.Identifiers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the origins have recorded under a schedule's request IDs. An ID is unique per origin only, so a row whose source
 * has changed can have a reservation at any of them.
 */
final class ExistingBookings {
    /** About as many single lookups cost as much as one page of the listing. */
    private static final int LOOKUPS_PER_PAGE = 50;

    private static final int MAX_CONCURRENT_LOOKUPS = 32;

    private final OriginResults<Map<String, Reservation>> results;

    private ExistingBookings(OriginResults<Map<String, Reservation>> results) {
        this.results = results;
    }

    /** Also fetches the backups of rows that ask for none, since an earlier version of the row may have. */
    static ExistingBookings fetch(List<ScheduleRow> rows, FederationClient federation) {
        Set<String> requestIds = rows.stream()
                .flatMap(row -> Stream.of(row.requestId(), row.getBackupRequestId()))
                .filter(Identifiers::isValidRequestId)
                .collect(Collectors.toSet());
        return new ExistingBookings(federation.tryAllOrigins(origin -> fetchReservations(origin, requestIds)));
    }

    @Nullable
    Reservation find(String origin, String requestId) {
        return results.values().getOrDefault(origin, Map.of()).get(requestId);
    }

    /** Returns the reservations with {@code requestId}, at any origin, that are neither refused nor released. */
    Stream<Reservation> streamLive(String requestId) {
        return results.values().values().stream()
                .flatMap(reservations -> Stream.ofNullable(reservations.get(requestId)))
                .filter(reservation ->
                        reservation.outcome() != Reservation.Outcome.REFUSED && !isReleased(reservation));
    }

    /** Returns whether every origin has answered that it does not know {@code requestId}. */
    boolean isAbsent(String requestId) {
        return results.failures().isEmpty()
                && results.values().values().stream().noneMatch(reservations -> reservations.containsKey(requestId));
    }

    /** Returns why each origin that is missing from the result did not answer. */
    SortedMap<String, BrokerException> getFailures() {
        return results.failures();
    }

    static boolean isReleased(Reservation reservation) {
        return "releasing".equals(reservation.state()) || "released".equals(reservation.state());
    }

    /** Reads the listing while that is cheaper than a lookup for each ID, so a long history does not add to the cost. */
    private static Map<String, Reservation> fetchReservations(BrokerClient origin, Set<String> requestIds) {
        Map<String, Reservation> reservations = new HashMap<>();
        String cursor = null;
        for (int pageIndex = 0; pageIndex < requestIds.size() / LOOKUPS_PER_PAGE; pageIndex++) {
            ReservationPage page = origin.listPage(ReservationFilter.ALL, cursor, BrokerClient.MAX_PAGE_SIZE);
            page.reservations().stream()
                    .filter(reservation -> requestIds.contains(reservation.requestId()))
                    .forEach(reservation -> reservations.put(reservation.requestId(), reservation));
            cursor = page.next();
            if (cursor == null) {
                return reservations;
            }
        }
        List<String> remainingIds =
                requestIds.stream().filter(id -> !reservations.containsKey(id)).toList();
        remainingIds.stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_LOOKUPS, origin::get))
                .flatMap(Optional::stream)
                .forEach(reservation -> reservations.put(reservation.requestId(), reservation));
        return reservations;
    }
}
