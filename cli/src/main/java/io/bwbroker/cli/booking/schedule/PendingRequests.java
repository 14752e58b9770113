package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.cli.support.Poller;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationFilter;
import io.bwbroker.client.RetryRules;
import java.io.PrintWriter;
import java.util.List;

/** The undecided requests of earlier runs. No feed shows them yet, so a sync cannot compare them with the file. */
record PendingRequests(List<Reservation> requests) {
    static final PendingRequests NONE = new PendingRequests(List.of());

    /** Waits for the requests that are pending now, for as long as a live origin takes to answer. Call it before reading the feeds. */
    static PendingRequests awaitOutcomes(FederationClient federation) throws InterruptedException {
        var filter = new ReservationFilter("pending", null, null, null, null, null);
        var results = federation.tryAllOrigins(origin -> origin.list(filter)
                .filter(request -> !request.writtenOff()
                        && request.labels().containsKey(Labels.SCHEDULE)
                        && !request.requestId().startsWith("reroute-"))
                .toList());
        BookedFeeds.requireAnswers(results);
        List<Reservation> requests =
                results.values().values().stream().flatMap(List::stream).toList();
        return new PendingRequests(new Poller(RetryRules.RESPONSE_TIMEOUT, 200)
                .pollValue(
                        () -> requests.stream()
                                .filter(request -> isPending(request, federation))
                                .toList(),
                        List::isEmpty));
    }

    /** Names a request of the schedule {@code name}, and returns whether there is one. */
    boolean printWarning(String name, PrintWriter output) {
        List<String> ids = requests.stream()
                .filter(request -> name.equals(request.labels().get(Labels.SCHEDULE)))
                .map(Reservation::reservationId)
                .toList();
        if (!ids.isEmpty()) {
            output.println(Formats.escapeControlCharacters(
                    "Earlier requests were still pending (%d), and may yet change the feeds. Run the same command again. First: %s"
                            .formatted(ids.size(), ids.getFirst())));
        }
        return !ids.isEmpty();
    }

    private static boolean isPending(Reservation request, FederationClient federation) {
        return Lookups.findReservation(federation.getClient(request.getOrigin()), request.requestId())
                .filter(present -> present.outcome() == Reservation.Outcome.PENDING)
                .isPresent();
    }
}
