package io.bwbroker.cli.booking;

import com.google.common.collect.Maps;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.FederationClient.OriginResults;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Reservation;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Resolves the ID in a command's argument. That of a schedule's row stands for its present feed, wherever a sync has booked it. */
record ReferenceResolver(FederationClient federation, String customer, Consumer<String> warningListener) {
    /** Names a request at its origin. */
    record Reference(String origin, String requestId) {}

    Reference resolveReference(String text) {
        return resolveReferences(text).getFirst();
    }

    /**
     * Resolves {@code ORIGIN/CUSTOMER/ID} or a plain ID. Any further reference is a feed that has only the row's backup, because
     * release afa51d9 has booked the primary again as a feed of its own.
     */
    List<Reference> resolveReferences(String text) {
        String[] parts = text.split("/", -1);
        boolean qualified = parts.length == 3;
        if (qualified && !parts[1].equals(customer)) {
            throw new CommandException(text + " does not belong to the customer " + customer);
        }
        String id = qualified ? parts[2] : text;
        List<String> origins = qualified ? List.of(parts[0]) : findOrigins(id);
        List<Feed> feeds = selectFeeds(origins, id);
        if (!feeds.isEmpty()) {
            return feeds.stream()
                    .map(feed -> new Reference(feed.origin(), feed.feedId()))
                    .toList();
        }
        if (origins.size() != 1 || !isBooked(federation.getClient(origins.getFirst()), id)) {
            for (int index = id.lastIndexOf(':'); index > 0; index = id.lastIndexOf(':', index - 1)) {
                String rowId = id.substring(0, index);
                String suffix = id.substring(index);
                List<String> rowOrigins = qualified ? origins : findOrigins(rowId);
                Optional<Reference> part = rowOrigins.containsAll(origins) && isOneRow(rowOrigins, rowId)
                        ? selectFeeds(rowOrigins, rowId).stream()
                                .flatMap(feed -> findPart(feed, suffix).stream())
                                .findFirst()
                        : Optional.empty();
                if (part.isPresent()) {
                    return List.of(part.get());
                }
            }
        }
        if (origins.isEmpty()) {
            throw new CommandException("no origin has a reservation with the request ID " + id);
        }
        if (origins.size() > 1) {
            throw createAmbiguityError(origins, id);
        }
        return List.of(new Reference(origins.getFirst(), id));
    }

    /**
     * Returns the origins that have recorded {@code id}. An origin that is down is skipped if another has a booked reservation with that ID,
     * since the ID would otherwise be ambiguous or name the same one. Without that, it may have the present feed of a row, and must answer.
     */
    private List<String> findOrigins(String id) {
        federation.omitSilentOrigins();
        List<String> origins = fetchOrigins(id);
        Set<String> omitted = federation.listOmittedOrigins();
        if (omitted.isEmpty()) {
            return origins;
        }
        if (origins.stream()
                .map(federation::getClient)
                .anyMatch(origin -> isBooked(origin, id)
                        || RowFeeds.fetchFeeds(origin, id).stream().anyMatch(feed -> !feed.isReleased()))) {
            warningListener.accept("%s did not answer, so %s stands for %s"
                    .formatted(String.join(", ", omitted), id, formatReservationIds(origins, id)));
            return origins;
        }
        federation.addOrigins(omitted);
        return fetchOrigins(id);
    }

    /** Throws unless all of {@link FederationClient#listOrigins} answer. */
    private List<String> fetchOrigins(String id) {
        OriginResults<Boolean> results = federation.tryAllOrigins(client -> Lookups.isUsed(client, id));
        List<String> origins =
                List.copyOf(Maps.filterValues(results.values(), used -> used).keySet());
        if (!results.failures().isEmpty() && !origins.isEmpty()) {
            throw new CommandException("%s did not answer and may also have the request ID %s; to proceed, name %s"
                    .formatted(String.join(", ", results.failures().keySet()), id, formatReservationIds(origins, id)));
        }
        results.requireAll();
        return origins;
    }

    /** Returns the unreleased feeds of the row, newest first, or else its last released one. */
    private List<Feed> selectFeeds(List<String> origins, String rowId) {
        List<Feed> feeds = origins.stream()
                .flatMap(origin -> RowFeeds.fetchFeeds(federation.getClient(origin), rowId).reversed().stream())
                .sorted(Comparator.comparingInt(
                        feed -> -RowLabel.getLineage(feed.mergeLabels()).generation()))
                .toList();
        List<Feed> unreleased =
                feeds.stream().filter(feed -> !feed.isReleased()).toList();
        if (!feeds.isEmpty()
                && (unreleased.stream().map(Feed::origin).distinct().count() > 1 || !isOneRow(origins, rowId))) {
            throw createAmbiguityError(origins, rowId);
        }
        return unreleased.isEmpty() ? feeds.stream().limit(1).toList() : unreleased;
    }

    /** An ID is unique per origin only. At several {@code origins}, it names one row if it has the same schedule at each. */
    private boolean isOneRow(List<String> origins, String id) {
        if (origins.size() <= 1) {
            return true;
        }
        List<Optional<String>> schedules = origins.stream()
                .map(federation::getClient)
                .filter(origin -> RowFeeds.fetchFeeds(origin, id).reversed().stream()
                        .limit(1)
                        .noneMatch(RowFeeds::isAdoptedAndReleased))
                .map(origin -> RowFeeds.fetchFeeds(origin, id).reversed().stream()
                        .findFirst()
                        .map(Feed::mergeLabels)
                        .or(() -> Lookups.findReservation(origin, id).map(Reservation::labels))
                        .map(labels -> labels.get(Labels.SCHEDULE)))
                .distinct()
                .toList();
        return schedules.size() == 1 && schedules.getFirst().isPresent();
    }

    /** Returns the reservation of {@code feed} that its row's ID with {@code suffix} stands for. */
    private Optional<Reference> findPart(Feed feed, String suffix) {
        BrokerClient origin = federation.getClient(feed.origin());
        String id = feed.feedId() + suffix;
        // A backup that a sync has added again has a generated ID.
        Stream<Reservation> backups = Lookups.listBookedParts(feed, true).stream()
                .filter(part -> suffix.equals(RowFeeds.BACKUP_SUFFIX)
                        && (part.start().equals(feed.start()) || "active".equals(part.state())))
                // As for a backup that has the ID itself, a repeated replacement must name the same reservation.
                .flatMap(part -> Lookups.streamPredecessors(origin, part)
                        .filter(RowFeeds::isSyncRequest)
                        .limit(1));
        return backups.findFirst()
                .or(() -> Lookups.findReservation(origin, id)
                        .filter(part -> part.feedId().equals(feed.feedId())))
                .map(part -> new Reference(feed.origin(), part.requestId()));
    }

    private static boolean isBooked(BrokerClient origin, String id) {
        return Lookups.findReservation(origin, id).isPresent()
                && Lookups.fetchSuccessor(origin, id).isBooked();
    }

    private CommandException createAmbiguityError(Collection<String> origins, String id) {
        return new CommandException("the request ID %s is in use at several origins; name one of %s"
                .formatted(id, formatReservationIds(origins, id)));
    }

    private String formatReservationIds(Collection<String> origins, String id) {
        return origins.stream()
                .map(origin -> String.join("/", origin, customer, id))
                .collect(Collectors.joining(", "));
    }
}
