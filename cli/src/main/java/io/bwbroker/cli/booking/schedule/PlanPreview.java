package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.booking.PriceLimits;
import io.bwbroker.cli.booking.ReservationPrinter;
import io.bwbroker.cli.booking.schedule.BookingPlan.Step;
import io.bwbroker.cli.booking.schedule.BookingResult.Outcome;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.TextTable;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Quote;
import io.bwbroker.client.RejectedException;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Quotes the steps of a plan, each by itself, and prints them with their cost. */
final class PlanPreview {
    private final FederationClient federation;
    private final ExistingBookings existing;
    private final BookingPlan plan;
    private final ZoneId zone;
    private final Map<String, BookingResult> resultsByFeedId = new ConcurrentHashMap<>();
    private final Map<String, Long> costsByFeedId = new ConcurrentHashMap<>();
    private final Map<String, Long> costsByReleasedId = new ConcurrentHashMap<>();

    PlanPreview(FederationClient federation, ExistingBookings existing, BookingPlan plan, ZoneId zone) {
        this.zone = zone;
        this.federation = federation;
        this.existing = existing;
        this.plan = plan;
    }

    /** Returns the quotes of all steps. It throws if an origin does not answer. */
    List<BookingResult> fetchQuotes() {
        OriginWorkers.run(plan.batches(), BookingPlan.Batch::origin, federation, (batch, origin) -> {
            batch.streamSteps().forEach(step -> resultsByFeedId.put(step.feedId(), quoteStep(batch.origin(), step)));
            return true;
        });
        OriginWorkers.run(listReleases(), Reservation::getOrigin, federation, (reservation, origin) -> {
            costsByReleasedId.put(
                    reservation.reservationId(),
                    -origin.getRefund(reservation.requestId()).creditMicros());
            return true;
        });
        return List.copyOf(resultsByFeedId.values());
    }

    /** Prints the costs only after {@link #fetchQuotes}. */
    void print(PrintWriter output) {
        String currency = federation.getDirectory().currency();
        boolean quoted = !resultsByFeedId.isEmpty() || !costsByReleasedId.isEmpty();
        TextTable table = new TextTable("action", "feed", quoted ? currency : "", "details");
        plan.streamSteps()
                .forEach(step -> table.addRow(
                        step.isAddition() ? "add" : "change",
                        step.feedId(),
                        formatCost(costsByFeedId.get(step.feedId())),
                        describeStep(step)));
        List<Reservation> releases = listReleases();
        releases.forEach(reservation -> table.addRow(
                "release",
                reservation.requestId(),
                formatCost(costsByReleasedId.get(reservation.reservationId())),
                describeFeed(
                        reservation.source(),
                        reservation.destination(),
                        reservation.mbps(),
                        reservation.start(),
                        reservation.end())));
        if (!plan.isEmpty()) {
            table.print(output, "");
        }
        plan.notes().forEach(note -> output.println(Formats.escapeControlCharacters("Note: " + note)));
        if (!resultsByFeedId.values().stream().allMatch(BookingResult::isSuccessful)) {
            output.println(
                    "Note: a step that is not available now is still tried, since the others may free room for it. Its cost is not in the total.");
        }
        long additionCount = plan.streamSteps().filter(Step::isAddition).count();
        output.println("Plan: %s to add, %s to change, %s to release%s"
                .formatted(
                        additionCount,
                        plan.streamSteps().count() - additionCount,
                        releases.size(),
                        quoted
                                ? "; quoted cost: "
                                        + Formats.formatTotal(
                                                Stream.concat(
                                                        costsByFeedId.values().stream(),
                                                        costsByReleasedId.values().stream()),
                                                currency)
                                : ""));
        output.flush();
    }

    private List<Reservation> listReleases() {
        return Stream.concat(plan.removals().stream(), plan.streamSteps().flatMap(step -> step.superseded().stream()))
                .toList();
    }

    private BookingResult quoteStep(String origin, Step step) {
        ReservationRequest.Builder request = step.createRequest(Instant.now());
        if (step.primaryId() != null && step.replaced() == null) {
            BookingResult quotedPrimary = resultsByFeedId.get(step.primaryId());
            Reservation bookedPrimary = existing.find(origin, step.primaryId());
            if (quotedPrimary != null && !quotedPrimary.isSuccessful()) {
                return BookingResult.of(step.row(), step.feedId(), Outcome.SKIPPED, "the primary is unavailable");
            }
            request.diverseFromPath(
                    quotedPrimary != null
                            ? quotedPrimary.path()
                            : Objects.requireNonNull(bookedPrimary).path());
        }
        try {
            Quote quote = PriceLimits.quoteAndRaiseLimit(federation.getClient(origin), request);
            if (quote.available()) {
                costsByFeedId.put(step.feedId(), quote.getNetMicros());
            }
            return BookingResult.of(step.row(), step.feedId(), quote);
        } catch (RejectedException failure) {
            return BookingResult.of(step.row(), step.feedId(), Outcome.REJECTED, failure.getMessage());
        }
    }

    private String describeStep(Step step) {
        ScheduleRow row = step.row();
        Reservation old = step.replaced();
        List<String> differences = old == null ? List.of() : row.listChanges(old, zone);
        String text = old == null
                ? describeFeed(row.source(), row.destination(), row.mbps(), row.start(), row.end())
                : differences.isEmpty() ? "labels or path only" : String.join("; ", differences);
        BookingResult result = resultsByFeedId.get(step.feedId());
        if (result == null || result.isSuccessful()) {
            return text;
        }
        return text + " (not available now: "
                + (result.refusal() == null ? result.error() : ReservationPrinter.describeRefusal(result.refusal()))
                + ")";
    }

    private String describeFeed(String source, String destination, long mbps, Instant start, Instant end) {
        return "%s -> %s, %s Gbps, %s to %s"
                .formatted(
                        source,
                        destination,
                        Formats.formatGbps(mbps),
                        Formats.formatTime(start, zone),
                        Formats.formatTime(end, zone));
    }

    private static @Nullable String formatCost(@Nullable Long micros) {
        return micros == null ? null : Formats.formatAmount(micros);
    }
}
