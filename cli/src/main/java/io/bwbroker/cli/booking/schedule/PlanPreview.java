package io.bwbroker.cli.booking.schedule;

import io.bwbroker.cli.booking.Lookups;
import io.bwbroker.cli.booking.ReservationPrinter;
import io.bwbroker.cli.booking.schedule.BookingPlan.Step;
import io.bwbroker.cli.booking.schedule.BookingResult.Outcome;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.TextTable;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Quote;
import io.bwbroker.client.RejectedException;
import io.bwbroker.client.ReservationRequest;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Quotes the steps of a plan, each by itself, and prints them with their cost. */
final class PlanPreview {
    private final FederationClient federation;
    private final BookingPlan plan;
    private final ScheduleComparison.Options options;
    private final Map<String, List<BookingResult>> resultsByRowId = new ConcurrentHashMap<>();
    private final Map<String, Long> costsByRowId = new ConcurrentHashMap<>();
    private final Map<Feed, Long> costsByRelease = new ConcurrentHashMap<>();

    PlanPreview(FederationClient federation, BookingPlan plan, ScheduleComparison.Options options) {
        this.federation = federation;
        this.plan = plan;
        this.options = options;
    }

    /** Returns the quotes of all steps. It throws if an origin does not state a refund. */
    List<BookingResult> fetchQuotes() {
        OriginWorkers.run(plan.batches(), BookingPlan.Batch::origin, 1, federation, (batch, origin) -> {
            batch.releases()
                    .forEach(feed -> costsByRelease.put(
                            feed,
                            -federation
                                    .getClient(feed.origin())
                                    .getFeedRefund(feed.feedId())
                                    .creditMicros()));
            for (Step step : batch.steps()) {
                try {
                    resultsByRowId.put(step.target().requestId(), quoteStep(origin, step));
                } catch (RejectedException failure) {
                    resultsByRowId.put(
                            step.target().requestId(),
                            BookingResult.listFailures(step.target(), Outcome.of(failure), failure.getMessage()));
                }
            }
            return true;
        });
        return resultsByRowId.values().stream().flatMap(List::stream).toList();
    }

    /** Prints the costs only after {@link #fetchQuotes}. Returns whether the plan changes anything that a user sees. */
    boolean printPlan(PrintWriter output) {
        String currency = federation.getDirectory().currency();
        boolean quoted = !resultsByRowId.isEmpty() || !costsByRelease.isEmpty();
        TextTable table = new TextTable("action", "feed", quoted ? currency : "", "details");
        long additionCount =
                plan.streamSteps().filter(step -> step.feed() == null).count();
        long stepCount = 0;
        for (Step step : plan.streamSteps().toList()) {
            String rowId = step.target().requestId();
            String change = step.describeChange(options.zone());
            if (!change.isEmpty()) {
                stepCount++;
                table.addRow(
                        step.feed() == null ? "add" : "change",
                        rowId,
                        formatCost(costsByRowId.get(rowId)),
                        change + describeFailure(rowId));
            }
        }
        List<Feed> releases = plan.listReleases();
        releases.forEach(feed -> table.addRow(
                "release",
                feed.feedId(),
                formatCost(costsByRelease.get(feed)),
                ScheduleRow.of(feed).describeService(options.zone())));
        boolean hasChanges = stepCount + releases.size() > 0;
        if (hasChanges) {
            table.print(output, "");
        }
        plan.notes().forEach(note -> output.println(Formats.escapeControlCharacters("Note: " + note)));
        if (!resultsByRowId.values().stream().flatMap(List::stream).allMatch(BookingResult::isSuccessful)) {
            output.println(
                    "Note: a step that is not available now is still tried, since the others may free capacity for it. Its cost is not in the total.");
        }
        output.println("Plan: %s to add, %s to change, %s to release%s"
                .formatted(
                        additionCount,
                        stepCount - additionCount,
                        releases.size(),
                        quoted
                                ? "; quoted cost: "
                                        + Formats.formatTotal(
                                                Stream.concat(
                                                        costsByRowId.values().stream(),
                                                        costsByRelease.values().stream()),
                                                currency)
                                : ""));
        output.flush();
        return hasChanges;
    }

    private List<BookingResult> quoteStep(BrokerClient origin, Step step) {
        ScheduleRow row = step.target();
        if (step.feed() != null) {
            return splitQuote(origin.quoteRevision(step.feed().feedId(), step.createRevision()), step, step.feed());
        }
        BookingResult primary = !options.sync() && Lookups.isUsed(origin, row.requestId())
                ? BookingResult.fetchEarlierResult(row, false, origin, row.requestId())
                : recordQuote(
                        row,
                        false,
                        origin.quote(
                                row.createRequest().protectable(row.backup()).build()));
        ReservationRequest.Builder backup = step.backupTarget().createRequest().diverseFromPath(primary.path());
        return primary.addBackup(() -> recordQuote(step.backupTarget(), true, origin.quote(backup.build())));
    }

    /** A primary or backup for which nothing would be bought has its present result. */
    private List<BookingResult> splitQuote(Quote quote, Step step, Feed feed) {
        ScheduleRow row = step.target();
        BookingResult whole = recordQuote(row, false, quote);
        return !quote.available()
                ? List.of(whole)
                : BookingResult.listRoles(row.backup(), backup -> {
                    List<Quote> parts = quote.reservations().stream()
                            .filter(part -> "backup".equals(part.role()) == backup)
                            .toList();
                    return parts.isEmpty()
                            ? BookingResult.of(step.row(), backup, feed, federation.getClient(feed.origin()))
                            : BookingResult.of(row, backup, parts);
                });
    }

    private BookingResult recordQuote(ScheduleRow row, boolean backup, Quote quote) {
        if (quote.available()) {
            costsByRowId.merge(row.requestId(), quote.getNetMicros(), Long::sum);
        }
        return BookingResult.of(row, backup, List.of(quote));
    }

    private String describeFailure(String rowId) {
        return resultsByRowId.getOrDefault(rowId, List.of()).stream()
                .filter(result -> !result.isSuccessful())
                .findFirst()
                .map(result -> " (%snot available now: %s)"
                        .formatted(
                                result.backup() ? "backup " : "",
                                result.refusal() == null
                                        ? result.detail()
                                        : ReservationPrinter.describeRefusal(result.refusal())))
                .orElse("");
    }

    private static @Nullable String formatCost(@Nullable Long micros) {
        return micros == null ? null : Formats.formatAmount(micros);
    }
}
