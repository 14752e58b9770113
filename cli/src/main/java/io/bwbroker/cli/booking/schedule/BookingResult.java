package io.bwbroker.cli.booking.schedule;

import com.google.common.collect.Comparators;
import com.google.common.collect.Range;
import io.bwbroker.cli.booking.BookedLeg;
import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.cli.booking.RowFeeds;
import io.bwbroker.cli.booking.RowLabel;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Hop;
import io.bwbroker.client.Quote;
import io.bwbroker.client.Refusal;
import io.bwbroker.client.RejectedException;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.WrittenOffException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What became of the primary or the backup of a row.
 *
 * @param reservation the one that carries the feed now or next; null for a quote and if there is no answer
 * @param detail why there is no answer, how the booking differs from the row, or what is wrong with the feed's health
 */
record BookingResult(
        ScheduleRow row,
        boolean backup,
        Outcome outcome,
        @Nullable Reservation reservation,
        List<String> path,
        List<Hop> hops,
        long totalMicros,
        @Nullable Refusal refusal,
        @Nullable String detail) {
    enum Outcome {
        CONFIRMED(0),
        AVAILABLE(0),
        REFUSED(1),
        UNAVAILABLE(1),
        /** Its primary or another row of its group was not confirmed. */
        SKIPPED(1),
        /** Confirmed by an earlier run, and released since. */
        RELEASED(1),
        /** A write-off of a carrier has ended the request, and nothing of it is booked or charged. */
        WRITTEN_OFF(1),
        /** The request ID has a feed that differs from the row. */
        CHANGED(2),
        REJECTED(2),
        UNKNOWN(2),
        NOT_SENT(2);

        final int exitCode;

        Outcome(int exitCode) {
            this.exitCode = exitCode;
        }

        static Outcome of(BrokerException failure) {
            return failure instanceof WrittenOffException
                    ? WRITTEN_OFF
                    : failure instanceof RejectedException ? REJECTED : UNKNOWN;
        }

        String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    static BookingResult of(ScheduleRow row, boolean backup, Reservation answer) {
        Outcome outcome =
                answer.isBooked() ? Outcome.CONFIRMED : answer.isConfirmed() ? Outcome.RELEASED : Outcome.REFUSED;
        long price = Objects.requireNonNullElse(answer.totalMicros(), 0L);
        return new BookingResult(
                row, backup, outcome, answer, answer.path(), answer.hops(), price, answer.refusal(), null);
    }

    static BookingResult of(ScheduleRow row, boolean backup, List<Quote> parts) {
        Quote quote = parts.getFirst();
        Outcome outcome = quote.available() ? Outcome.AVAILABLE : Outcome.UNAVAILABLE;
        long price = parts.stream()
                .mapToLong(part -> Objects.requireNonNullElse(part.totalMicros(), 0L))
                .sum();
        return new BookingResult(row, backup, outcome, null, quote.path(), quote.hops(), price, quote.refusal(), null);
    }

    static BookingResult of(ScheduleRow row, boolean backup, Outcome outcome, @Nullable String detail) {
        return new BookingResult(row, backup, outcome, null, List.of(), List.of(), 0, null, detail);
    }

    /** Returns the results of a refused revision. If it needed only a backup, the primary is still booked as the row says. */
    static List<BookingResult> listRefused(BookingPlan.Step step, @Nullable Refusal refusal, BrokerClient origin) {
        Feed feed = Objects.requireNonNull(step.feed());
        ScheduleRow row = step.target();
        BookedLeg primary = BookedLeg.of(feed, false);
        boolean backup = row.backup()
                && row.hasSameService(ScheduleRow.of(feed))
                && primary.findGaps().isEmpty()
                && !primary.isLeftBehind();
        var refused = new BookingResult(row, backup, Outcome.REFUSED, null, List.of(), List.of(), 0, refusal, null);
        return backup ? List.of(of(row, false, feed, origin), refused) : List.of(refused);
    }

    /** Returns this result of a new primary, and that of its backup, which only a successful primary gets. */
    List<BookingResult> addBackup(Supplier<BookingResult> requestBackup) {
        if (!row.backup()) {
            return List.of(this);
        }
        String cause = "the primary is " + outcome.getLabel();
        return List.of(this, isSuccessful() ? requestBackup.get() : of(row, true, Outcome.SKIPPED, cause));
    }

    static List<BookingResult> listFailures(ScheduleRow row, Outcome outcome, @Nullable String detail) {
        return listRoles(row.backup(), backup -> of(row, backup, outcome, detail));
    }

    /** Calls {@code createResult} with false for the primary, and with true if {@code hasBackup}. */
    static List<BookingResult> listRoles(boolean hasBackup, Function<Boolean, BookingResult> createResult) {
        return Stream.of(false, true).limit(hasBackup ? 2 : 1).map(createResult).toList();
    }

    /** Returns the results of the primary and of any backup of {@code feed}, each with the price of all its reservations. */
    static List<BookingResult> listResults(ScheduleRow row, Feed feed, BrokerClient origin) {
        return listRoles(feed.backup(), backup -> of(row, backup, feed, origin));
    }

    /** As {@link #listResults}, but a leg with any gap is {@code released}, with {@code error}. */
    static List<BookingResult> listUnrepairedResults(ScheduleRow row, Feed feed, BrokerClient origin, String error) {
        return listRoles(
                feed.backup(),
                backup -> BookedLeg.of(feed, backup).findGaps().isEmpty()
                        ? of(row, backup, feed, origin)
                        : of(row, backup, Outcome.RELEASED, error));
    }

    /** A leg is confirmed, with the values that are booked, if it covers the remaining time of {@code feed} or of the file's {@code row}. */
    static BookingResult of(ScheduleRow row, boolean backup, Feed feed, BrokerClient origin) {
        BookedLeg leg = BookedLeg.fetchWithDeliveredParts(origin, feed, backup);
        String name = "the " + leg.getRole() + " of " + feed.feedId();
        if (leg.parts().isEmpty()) {
            return of(row, backup, Outcome.RELEASED, name + " was released");
        }
        if (!leg.findGaps().isEmpty() && !leg.findGaps(row.start(), row.end()).isEmpty()) {
            Range<Instant> gap = leg.findGaps().asRanges().iterator().next();
            String error = "%s is not booked from %s to %s; --sync --overwrite books the row"
                    .formatted(name, gap.lowerEndpoint(), gap.upperEndpoint());
            return of(row, backup, leg.isLeftBehind() ? Outcome.CHANGED : Outcome.RELEASED, error);
        }
        Reservation current = leg.getCurrentPart();
        long totalMicros = leg.parts().stream()
                .mapToLong(part -> Objects.requireNonNullElse(part.totalMicros(), 0L))
                .sum();
        String health = feed.health().equals("ok") ? null : feed.feedId() + " is " + feed.health();
        return new BookingResult(
                applyBookedValues(row, leg),
                backup,
                Outcome.CONFIRMED,
                current,
                current.path(),
                current.hops(),
                totalMicros,
                null,
                health);
    }

    /** Explains why {@code requestId}, which is used but is not the row's feed or backup, cannot book the row. */
    static BookingResult fetchEarlierResult(ScheduleRow row, boolean backup, BrokerClient origin, String requestId) {
        Reservation earlier;
        try {
            earlier = Lookups.fetchSuccessor(origin, requestId);
        } catch (WrittenOffException failure) {
            return of(row, backup, Outcome.WRITTEN_OFF, failure.getMessage());
        }
        if (earlier.outcome() == Reservation.Outcome.PENDING
                || (earlier.isBooked()
                        && !backup
                        && earlier.feedId().equals(requestId)
                        && RowLabel.hasRowId(earlier.labels(), row.requestId()))) {
            return of(row, backup, Outcome.UNKNOWN, "an earlier request with this request_id was still pending");
        }
        if (earlier.isBooked()) {
            String error = earlier.feedId().equals(requestId)
                    ? requestId + " is a feed that was not booked for this row; use a new request_id"
                    : requestId + " is part of the feed " + earlier.feedId() + "; use that ID, or a new one";
            return of(row, backup, Outcome.CHANGED, error);
        }
        boolean sameValues = List.of(row.source(), row.destination(), row.mbps(), row.start(), row.end())
                .equals(List.of(
                        earlier.source(), earlier.destination(), earlier.mbps(), earlier.start(), earlier.end()));
        String error = requestId + " was used with other values; run again with --sync, or use a new request_id";
        return backup || sameValues ? of(row, backup, earlier) : of(row, false, Outcome.CHANGED, error);
    }

    /** Returns the ID in the results file. */
    String requestId() {
        return row.requestId() + (backup ? RowFeeds.BACKUP_SUFFIX : "");
    }

    boolean isSuccessful() {
        return outcome.exitCode == 0;
    }

    /** Returns {@code row} with the sites, the bandwidth and the interval that are booked in {@code leg}. There must be a part. */
    private static ScheduleRow applyBookedValues(ScheduleRow row, BookedLeg leg) {
        Reservation current = leg.getCurrentPart();
        ScheduleRow booked =
                row.withSites(current.source(), current.destination()).withMbps(current.mbps());
        return leg.findGaps().isEmpty() && !leg.isLeftBehind()
                ? booked.withInterval(leg.feed().start(), leg.feed().end())
                : booked.withInterval(
                        current.start(),
                        leg.parts().stream().map(Reservation::end).reduce(current.end(), Comparators::max));
    }
}
