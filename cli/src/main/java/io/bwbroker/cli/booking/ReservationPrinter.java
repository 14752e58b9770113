package io.bwbroker.cli.booking;

import static io.bwbroker.cli.support.text.Formats.escapeControlCharacters;
import static io.bwbroker.cli.support.text.Formats.formatGbps;

import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.TextTable;
import io.bwbroker.client.Hop;
import io.bwbroker.client.Quote;
import io.bwbroker.client.Refusal;
import io.bwbroker.client.Reservation;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Prints reservations and quotes for people, with each carrier's decision and charge. */
public final class ReservationPrinter {
    private final PrintWriter output;
    private final String currency;

    public ReservationPrinter(PrintWriter output, String currency) {
        this.output = output;
        this.currency = currency;
    }

    /** Returns the state of a confirmed reservation, and otherwise the outcome. */
    public static String describeStatus(Reservation reservation) {
        String state = reservation.state();
        return state != null ? state : reservation.outcome().name().toLowerCase(Locale.ROOT);
    }

    public static String describeRefusal(Refusal refusal) {
        return refusal.reason()
                + (refusal.domain() == null ? "" : " in " + refusal.domain())
                + (refusal.link() == null ? "" : " on link " + refusal.link())
                + (refusal.rule() == null ? "" : " by rule " + refusal.rule())
                + (refusal.detail() == null ? "" : ": " + refusal.detail());
    }

    public void print(Reservation reservation) {
        output.println(escapeControlCharacters(reservation.reservationId() + ": "
                + reservation.outcome().name().toLowerCase(Locale.ROOT)
                + (reservation.state() == null ? "" : ", " + reservation.state())));
        printField(
                "feed",
                reservation.source() + " -> " + reservation.destination() + ", " + formatGbps(reservation.mbps())
                        + " Gbps");
        printField("time", reservation.start() + " to " + reservation.end());
        printField("extends", reservation.extendedRequestId());
        printField("backup of", reservation.diverseFrom());
        printList("extensions", reservation.extensions());
        printList("backups", reservation.backups());
        printField("released", reservation.releasedAt());
        reservation.earlierRefusals().forEach(refusal -> printField("rerouted", describeRefusal(refusal)));
        printRoute(reservation.path(), reservation.refusal());
        printHops(
                reservation.hops(),
                reservation.totalMicros(),
                reservation.creditMicros(),
                reservation::findCreditMicros);
    }

    public void print(Quote quote) {
        output.println(quote.available() ? "available (nothing is held or charged)" : "not available");
        printRoute(quote.path(), quote.refusal());
        printHops(quote.hops(), quote.totalMicros(), null, _ -> null);
    }

    private void printRoute(List<String> path, @Nullable Refusal refusal) {
        printList("path", path);
        printField("refusal", refusal == null ? null : describeRefusal(refusal));
    }

    private void printHops(
            List<Hop> hops,
            @Nullable Long totalMicros,
            @Nullable Long creditMicros,
            Function<Hop, @Nullable Long> findCreditMicros) {
        if (!hops.isEmpty()) {
            boolean charged = hops.getFirst().chargeMicros() != null;
            TextTable table =
                    new TextTable("carrier", "decision", charged ? "charge" : "", creditMicros == null ? "" : "credit");
            for (Hop hop : hops) {
                table.addRow(
                        hop.domain(),
                        hop.decision(),
                        formatMoney(hop.chargeMicros()),
                        formatMoney(findCreditMicros.apply(hop)));
            }
            if (charged) {
                table.addRow("total", null, formatMoney(totalMicros), formatMoney(creditMicros));
            }
            table.print(output, "    ");
        }
        output.flush();
    }

    private void printList(String name, List<String> values) {
        printField(name, values.isEmpty() ? null : String.join(", ", values));
    }

    private void printField(String name, @Nullable Object value) {
        if (value != null) {
            output.printf("  %-10s %s%n", name, escapeControlCharacters(value.toString()));
        }
    }

    private @Nullable String formatMoney(@Nullable Long micros) {
        return micros == null ? null : Formats.formatMoney(micros, currency);
    }
}
