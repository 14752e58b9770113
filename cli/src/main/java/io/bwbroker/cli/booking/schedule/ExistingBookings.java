package io.bwbroker.cli.booking.schedule;

import com.google.common.util.concurrent.Uninterruptibles;
import io.bwbroker.cli.booking.Lineage;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.FederationClient.OriginResults;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationFilter;
import io.bwbroker.client.ReservationPage;
import io.bwbroker.core.model.names.Identifiers;
import java.time.Duration;
import java.time.Instant;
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
 * has changed can have a reservation at any of them. A feed is a row or its backup. Its first reservation has the feed's
 * ID, and later ones have revision IDs.
 */
final class ExistingBookings {
    /** Has the feed ID of a revision that replaces nothing. */
    static final String FEED_LABEL = LabelColumns.RESERVED_PREFIX + "feed";

    private static final Duration PENDING_TIMEOUT = Duration.ofSeconds(10);

    /** About as many single lookups cost as much as one page of the listing. */
    private static final int LOOKUPS_PER_PAGE = 50;

    private static final int MAX_CONCURRENT_LOOKUPS = 32;

    private final OriginResults<Map<String, Reservation>> results;
    private final boolean complete;

    /** {@code complete} says that {@code results} has all of the customer's reservations. */
    ExistingBookings(OriginResults<Map<String, Reservation>> results, boolean complete) {
        this.complete = complete;
        this.results = results;
    }

    /** Also fetches the backups of rows that ask for none, since an earlier version of the row may have. */
    static ExistingBookings fetch(List<ScheduleRow> rows, FederationClient federation) {
        Set<String> requestIds = rows.stream()
                .flatMap(row -> Stream.of(row.requestId(), row.getBackupRequestId()))
                .filter(Identifiers::isValidRequestId)
                .collect(Collectors.toSet());
        return new ExistingBookings(federation.tryAllOrigins(origin -> fetchFeeds(origin, requestIds)), false);
    }

    /** Fetches every reservation, and waits for those that an interrupted run has left pending. */
    static ExistingBookings fetchAll(FederationClient federation) {
        return new ExistingBookings(
                federation.tryAllOrigins(origin -> {
                    Instant deadline = Instant.now().plus(PENDING_TIMEOUT);
                    while (true) {
                        Map<String, Reservation> reservations = origin.list(ReservationFilter.ALL)
                                .collect(Collectors.toMap(Reservation::requestId, reservation -> reservation));
                        if (Instant.now().isAfter(deadline)
                                || reservations.values().stream()
                                        .noneMatch(reservation -> reservation.outcome() == Reservation.Outcome.PENDING
                                                && reservation.labels().containsKey(ScheduleIdentity.LABEL))) {
                            return reservations;
                        }
                        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
                    }
                }),
                true);
    }

    Map<String, Reservation> getReservations(String origin) {
        return results.values().getOrDefault(origin, Map.of());
    }

    Stream<Reservation> streamAll() {
        return results.values().values().stream().flatMap(reservations -> reservations.values().stream());
    }

    /** Returns every reservation with the label. It asks the origins unless all reservations are known. */
    Stream<Reservation> streamWithLabel(String name, String value, FederationClient federation) {
        return complete
                ? streamAll()
                        .filter(reservation -> value.equals(reservation.labels().get(name)))
                : federation
                        .callAllOrigins(origin -> origin.list(ReservationFilter.ALL.withLabel(name, value))
                                .toList())
                        .values()
                        .stream()
                        .flatMap(List::stream);
    }

    Lineage getLineage(String origin) {
        return new Lineage(getReservations(origin)::get);
    }

    /** Returns the latest reservation of the feed at {@code origin}. A refused change leaves the earlier one. */
    @Nullable
    Reservation find(String origin, String feedId) {
        Reservation current = null;
        for (int revision = 0; current == null || !current.isBooked(); revision++) {
            Reservation candidate = getReservations(origin).get(Lineage.createRevisionId(feedId, revision));
            if (candidate == null) {
                break;
            }
            if (revision == 0 || feedId.equals(candidate.labels().get(FEED_LABEL))) {
                current = getLineage(origin).findSuccessor(candidate);
            }
        }
        return current;
    }

    /** Returns the result of {@link #find} at each origin that has one. */
    Stream<Reservation> streamCurrent(String feedId) {
        return results.values().keySet().stream().flatMap(origin -> Stream.ofNullable(find(origin, feedId)));
    }

    /** Returns whether {@code backup} is diverse from the latest reservation of the feed {@code primaryId}. */
    boolean isBackupOf(Reservation backup, String primaryId) {
        String origin = backup.getOrigin();
        Reservation named =
                backup.diverseFrom() == null ? null : getReservations(origin).get(backup.diverseFrom());
        return named != null && getLineage(origin).findSuccessor(named).equals(find(origin, primaryId));
    }

    /** Returns the feed's reservations, at any origin, that are neither refused nor released. */
    Stream<Reservation> streamLive(String feedId) {
        return streamCurrent(feedId)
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

    /** Also fetches what follows a reservation that is refused or released: its replacement, and the next revision. */
    private static Map<String, Reservation> fetchFeeds(BrokerClient origin, Set<String> feedIds) {
        Map<String, Reservation> reservations = new HashMap<>();
        Map<String, String> feedIdsByRequestId = feedIds.stream().collect(Collectors.toMap(id -> id, id -> id));
        for (int revision = 1; !feedIdsByRequestId.isEmpty(); revision++) {
            Map<String, Reservation> fetched =
                    fetchReservations(origin, ReservationFilter.ALL, feedIdsByRequestId.keySet());
            reservations.putAll(fetched);
            Map<String, String> next = new HashMap<>();
            for (Map.Entry<String, String> entry : feedIdsByRequestId.entrySet()) {
                Reservation reservation = fetched.get(entry.getKey());
                if (reservation != null && !reservation.isBooked()) {
                    next.put(Lineage.createRevisionId(entry.getValue(), revision), entry.getValue());
                    if (reservation.replacedBy() != null) {
                        next.put(reservation.replacedBy(), entry.getValue());
                    }
                }
            }
            feedIdsByRequestId = next;
        }
        return reservations;
    }

    /**
     * Reads the listing while that is cheaper than a lookup for each ID, so a long history does not add to the cost. A reservation
     * that does not match {@code filter} may be missing from the result.
     */
    static Map<String, Reservation> fetchReservations(
            BrokerClient origin, ReservationFilter filter, Set<String> requestIds) {
        Map<String, Reservation> reservations = new HashMap<>();
        String cursor = null;
        for (int pageIndex = 0; pageIndex < requestIds.size() / LOOKUPS_PER_PAGE; pageIndex++) {
            ReservationPage page = origin.listPage(filter, cursor, BrokerClient.MAX_PAGE_SIZE);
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
