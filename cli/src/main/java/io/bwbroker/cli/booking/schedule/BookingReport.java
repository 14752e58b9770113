package io.bwbroker.cli.booking.schedule;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.bwbroker.cli.booking.schedule.BookingResult.Outcome;
import io.bwbroker.cli.support.text.CsvOutput;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.TextTable;
import io.bwbroker.client.Hop;
import io.bwbroker.client.Refusal;
import io.bwbroker.client.Reservation;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The results file and the summary of one run. */
record BookingReport(List<BookingResult> results, String currency) {
    private static final int MAX_PRINTED_ERROR_COUNT = 10;

    private record RefusalKey(
            @Nullable String carrier, @Nullable String link, String reason) {}

    int getExitCode() {
        return results.stream()
                .mapToInt(result -> result.outcome().exitCode)
                .max()
                .orElse(0);
    }

    /** A row that this run has left open keeps the reservation that {@code getEarlierReservationId} returns for it, which may be the only trace of its origin. */
    void writeResults(Appendable output, UnaryOperator<String> getEarlierReservationId) throws IOException {
        CsvOutput.writeRow(output, (Object[])
                ("row request_id outcome state source destination gbps start end price currency total_micros carriers"
                                + " path reason refused_by link detail reservation_id")
                        .split(" "));
        for (BookingResult result : results) {
            ScheduleRow row = result.row();
            Refusal refusal = result.refusal();
            Reservation reservation = result.reservation();
            CsvOutput.writeRow(
                    output,
                    row.number(),
                    result.requestId(),
                    result.outcome().getLabel(),
                    reservation == null ? null : reservation.state(),
                    row.source(),
                    row.destination(),
                    Formats.formatGbps(row.mbps()),
                    row.start(),
                    row.end(),
                    result.isSuccessful() ? new BigDecimal(Formats.formatAmount(result.totalMicros())) : null,
                    result.isSuccessful() ? currency : null,
                    result.isSuccessful() ? result.totalMicros() : null,
                    result.hops().stream().map(Hop::domain).collect(joining(" ")),
                    String.join(" ", result.path()),
                    refusal == null ? null : refusal.reason(),
                    refusal == null ? null : refusal.domain(),
                    refusal == null ? null : refusal.link(),
                    refusal == null ? result.detail() : refusal.detail(),
                    reservation != null
                            ? reservation.reservationId()
                            : result.outcome() == Outcome.SKIPPED || result.outcome().exitCode == 2
                                    ? getEarlierReservationId.apply(result.requestId())
                                    : null);
        }
    }

    /** {@code groupLabel} names the label whose rows were sent together, if any. */
    void printSummary(
            PrintWriter output, boolean sync, @Nullable String groupLabel, Function<ScheduleRow, String> findOrigin) {
        Map<Outcome, Long> counts =
                results.stream().collect(groupingBy(BookingResult::outcome, TreeMap::new, counting()));
        long backupCount = results.stream().filter(BookingResult::backup).count();
        output.println("Rows: %s, backups: %s; %s"
                .formatted(
                        results.stream()
                                .map(result -> result.row().number())
                                .distinct()
                                .count(),
                        backupCount,
                        counts.entrySet().stream()
                                .map(count ->
                                        count.getValue() + " " + count.getKey().getLabel())
                                .collect(joining(", "))));
        output.println("Total price: " + formatTotal(BookingResult::isSuccessful));
        if (counts.containsKey(Outcome.AVAILABLE) && counts.containsKey(Outcome.CONFIRMED)) {
            output.println("Of which not booked yet: " + formatTotal(result -> result.outcome() == Outcome.AVAILABLE));
        }
        printRefusals(output);
        if (groupLabel != null) {
            printRefusedGroups(output, groupLabel, findOrigin);
        }
        printErrors(output);
        if (counts.containsKey(Outcome.REFUSED)) {
            output.println(
                    sync
                            ? "A feed whose change was refused stays booked as before. Run --sync again to retry the refused rows."
                            : "A refusal is final for its request_id. To try a row again, give it a new one or use --sync.");
        }
        if (counts.containsKey(Outcome.WRITTEN_OFF)) {
            output.println(
                    "A write-off is final for its request, of which nothing is booked or charged. Run --sync to try those rows again.");
        }
        if (counts.containsKey(Outcome.UNKNOWN) || counts.containsKey(Outcome.NOT_SENT)) {
            output.println("Some rows have no answer. Run the same command again; it books nothing twice.");
        }
    }

    private void printRefusals(PrintWriter output) {
        Map<RefusalKey, Long> counts = results.stream()
                .map(BookingResult::refusal)
                .filter(Objects::nonNull)
                .filter(refusal -> !isCausedBySibling(refusal))
                .collect(groupingBy(
                        refusal -> new RefusalKey(refusal.domain(), refusal.link(), refusal.reason()), counting()));
        if (counts.isEmpty()) {
            return;
        }
        TextTable table = new TextTable("refusals", "carrier", "link", "reason");
        counts.entrySet().stream()
                .sorted(Map.Entry.<RefusalKey, Long>comparingByValue(Comparator.reverseOrder())
                        .thenComparing(count -> count.getKey().toString()))
                .forEach(count -> table.addRow(
                        count.getValue(),
                        count.getKey().carrier(),
                        count.getKey().link(),
                        count.getKey().reason()));
        table.print(output, "  ");
    }

    private void printRefusedGroups(PrintWriter output, String groupLabel, Function<ScheduleRow, String> findOrigin) {
        results.stream()
                .filter(result -> result.outcome() == Outcome.REFUSED
                        && result.refusal() != null
                        && !isCausedBySibling(result.refusal())
                        && result.row().labels().containsKey(groupLabel))
                .limit(MAX_PRINTED_ERROR_COUNT)
                .forEach(result ->
                        output.println(Formats.escapeControlCharacters("  %s: %s, because %s in row %d was refused"
                                .formatted(
                                        result.row().labels().get(groupLabel),
                                        describeRefusedGroup(result.row(), groupLabel, findOrigin),
                                        result.requestId(),
                                        result.row().number()))));
    }

    /** Each origin decides its part of a group by itself. */
    private String describeRefusedGroup(
            ScheduleRow refused, String groupLabel, Function<ScheduleRow, String> findOrigin) {
        String origin = findOrigin.apply(refused);
        String otherOrigins = results.stream()
                .filter(result -> (result.isSuccessful() || result.outcome() == Outcome.UNKNOWN)
                        && Objects.equals(
                                result.row().labels().get(groupLabel),
                                refused.labels().get(groupLabel)))
                .map(result -> findOrigin.apply(result.row()))
                .filter(other -> !other.equals(origin))
                .distinct()
                .sorted()
                .collect(joining(", "));
        return otherOrigins.isEmpty()
                ? "nothing was added or changed"
                : "incomplete: its rows from %s are not refused, but those from %s were not applied"
                        .formatted(otherOrigins, origin);
    }

    /** Returns whether a member has {@code refusal} only because another member of its group was refused. */
    private static boolean isCausedBySibling(Refusal refusal) {
        return refusal.reason().equals("policy") && "group".equals(refusal.rule());
    }

    private String formatTotal(Predicate<BookingResult> filter) {
        return Formats.formatTotal(results.stream().filter(filter).map(BookingResult::totalMicros), currency);
    }

    /** Prints the first row with each distinct error. */
    private void printErrors(PrintWriter output) {
        Set<String> errors = new HashSet<>();
        for (BookingResult result : results) {
            String error = result.detail();
            if (error != null
                    && result.outcome() != Outcome.SKIPPED
                    && errors.add(error)
                    && errors.size() <= MAX_PRINTED_ERROR_COUNT) {
                output.println(
                        Formats.escapeControlCharacters("  row " + result.row().number() + ": " + error));
            }
        }
        if (errors.size() > MAX_PRINTED_ERROR_COUNT) {
            output.println("  The results file has " + (errors.size() - MAX_PRINTED_ERROR_COUNT) + " more.");
        }
    }
}
