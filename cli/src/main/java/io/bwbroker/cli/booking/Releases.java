package io.bwbroker.cli.booking;

import io.bwbroker.client.BrokerException;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Refund;
import io.bwbroker.client.Reservation;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Releases several reservations concurrently. */
public record Releases(FederationClient federation, List<Reference> references) {
    private static final int MAX_CONCURRENT_CALLS = 256;

    /** {@code remainingIds} are the extensions, backups and replacements of {@code released} that stay booked. */
    public record Result(List<Reservation> released, List<String> remainingIds, List<String> errors) {}

    /** Selects those of {@code reservations} that have time left, or whose release is not complete. */
    public static Releases selectUnfinished(FederationClient federation, List<Reservation> reservations) {
        return new Releases(
                federation,
                reservations.stream()
                        .filter(reservation -> reservation.outcome() != Reservation.Outcome.REFUSED
                                && !"released".equals(reservation.state())
                                && !"ended".equals(reservation.state()))
                        .map(Reference::of)
                        .toList());
    }

    /** Returns the refunds of a release now, in the order of {@code references}. */
    public List<Refund> fetchRefunds() {
        return references.stream()
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_CALLS,
                        reference -> federation.getClient(reference.origin()).getRefund(reference.requestId())))
                .toList();
    }

    /** One failure does not stop the other releases. */
    public Result releaseAll() {
        Queue<String> errors = new ConcurrentLinkedQueue<>();
        List<Reservation> released = references.stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_CALLS, reference -> {
                    try {
                        return Optional.of(
                                federation.getClient(reference.origin()).release(reference.requestId()));
                    } catch (BrokerException failure) {
                        errors.add(String.valueOf(failure.getMessage()));
                        return Optional.<Reservation>empty();
                    }
                }))
                .flatMap(Optional::stream)
                .toList();
        Set<String> requestIds = references.stream().map(Reference::requestId).collect(Collectors.toSet());
        List<String> remainingIds = released.stream()
                .flatMap(reservation ->
                        Stream.concat(streamRelatedIds(reservation), Stream.ofNullable(reservation.replacedBy())))
                .filter(relatedId -> !requestIds.contains(relatedId))
                .distinct()
                .toList();
        return new Result(released, remainingIds, List.copyOf(errors));
    }

    /** Returns the request IDs that a release of {@code reservation} leaves booked. */
    static Stream<String> streamRelatedIds(Reservation reservation) {
        return Stream.concat(reservation.extensions().stream(), reservation.backups().stream());
    }
}
