package io.bwbroker.cli.booking.schedule;

import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls that make the bookings equal to a schedule.
 *
 * @param removals the releases of feeds that the schedule no longer has
 * @param finalResults the results of the feeds that need no call, or for which none is possible
 */
record BookingPlan(
        List<Batch> batches, List<Reservation> removals, List<BookingResult> finalResults, List<String> notes) {
    /**
     * A new reservation for the feed or extension {@code feedId} of {@code row}.
     *
     * @param row has the values to book; for an extension these are its own times
     * @param replaced the reservation that it replaces, at the same origin
     * @param superseded the feed's reservations at other origins, which are released after the confirmation
     * @param primaryId for a backup, the feed that it protects
     */
    record Step(
            ScheduleRow row,
            String feedId,
            @Nullable Reservation replaced,
            List<Reservation> superseded,
            @Nullable String primaryId) {
        boolean isAddition() {
            return replaced == null && superseded.isEmpty();
        }

        ReservationRequest.Builder createRequest(Instant now) {
            ReservationRequest.Builder request =
                    row.createRequest().protectable(row.backup() && primaryId == null && replaced == null);
            if (replaced != null) {
                // The origin replaces a running reservation from now.
                request.replaces(replaced.requestId())
                        .start(row.start().isBefore(now) && replaced.start().isBefore(now) ? null : row.start());
            }
            return request;
        }
    }

    /** Steps at one origin that are all confirmed or all refused. {@code laterSteps} follow only a confirmation, one by one. */
    record Batch(String origin, List<Step> steps, List<Step> laterSteps) {
        Stream<Step> streamSteps() {
            return Stream.concat(steps.stream(), laterSteps.stream());
        }
    }

    Stream<Step> streamSteps() {
        return batches.stream().flatMap(Batch::streamSteps);
    }

    boolean isEmpty() {
        return batches.isEmpty() && removals.isEmpty();
    }
}
