package io.bwbroker.cli.booking.statement;

import io.bwbroker.cli.support.text.CsvOutput;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.client.Hop;
import io.bwbroker.client.Reservation;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The charges and credits whose billing time lies in {@code [from, to)}. Thread-safe. */
final class Statement {
    private record Entry(Instant billingTime, String reservationId, String carrier, boolean credit, long micros) {}

    private final Instant from;
    private final Instant to;
    private final boolean itemized;
    private final List<Entry> entries = new ArrayList<>();
    private final SortedMap<String, Totals> totalsByCarrier = new TreeMap<>();
    private final Totals grandTotals = new Totals();
    private int unsettledCount;

    /** An {@code itemized} statement has a row for each charge and credit instead of one for each carrier. */
    Statement(Instant from, Instant to, boolean itemized) {
        this.from = from;
        this.to = to;
        this.itemized = itemized;
    }

    synchronized void add(Reservation reservation) {
        if (reservation.outcome() == Reservation.Outcome.PENDING || "releasing".equals(reservation.state())) {
            unsettledCount++;
        }
        if (reservation.isConfirmed()) {
            for (Hop hop : reservation.hops()) {
                addEntry(reservation.createdAt(), reservation, hop, false, hop.chargeMicros());
                addEntry(reservation.releasedAt(), reservation, hop, true, reservation.findCreditMicros(hop));
            }
        }
    }

    /** Returns the number of pending and releasing reservations, for which the carriers' ledgers may still change. */
    synchronized int getUnsettledCount() {
        return unsettledCount;
    }

    synchronized void write(Appendable output, String currency) throws IOException {
        if (itemized) {
            writeEntries(output, currency);
            return;
        }
        CsvOutput.writeRow(
                output,
                "carrier",
                "charge_count",
                "charge_micros",
                "credit_count",
                "credit_micros",
                "net_micros",
                "net",
                "currency");
        for (var carrier : totalsByCarrier.entrySet()) {
            carrier.getValue().write(output, carrier.getKey(), currency);
        }
        grandTotals.write(output, "TOTAL", currency);
    }

    private void addEntry(
            @Nullable Instant billingTime, Reservation reservation, Hop hop, boolean credit, @Nullable Long micros) {
        if (billingTime == null || micros == null || billingTime.isBefore(from) || !billingTime.isBefore(to)) {
            return;
        }
        Entry entry = new Entry(billingTime, reservation.reservationId(), hop.domain(), credit, micros);
        if (itemized) {
            entries.add(entry);
        }
        totalsByCarrier.computeIfAbsent(hop.domain(), _ -> new Totals()).add(entry);
        grandTotals.add(entry);
    }

    private void writeEntries(Appendable output, String currency) throws IOException {
        CsvOutput.writeRow(
                output, "billing_time", "reservation_id", "carrier", "kind", "net_micros", "net", "currency");
        entries.sort(Comparator.comparing(Entry::billingTime).thenComparing(Entry::reservationId));
        for (Entry entry : entries) {
            long netMicros = entry.credit() ? -entry.micros() : entry.micros();
            CsvOutput.writeRow(
                    output,
                    entry.billingTime(),
                    entry.reservationId(),
                    entry.carrier(),
                    entry.credit() ? "credit" : "charge",
                    netMicros,
                    new BigDecimal(Formats.formatAmount(netMicros)),
                    currency);
        }
    }

    private static final class Totals {
        private long chargeCount;
        private BigInteger chargeMicros = BigInteger.ZERO;
        private long creditCount;
        private BigInteger creditMicros = BigInteger.ZERO;

        void add(Entry entry) {
            if (entry.credit()) {
                creditCount++;
                creditMicros = creditMicros.add(BigInteger.valueOf(entry.micros()));
            } else {
                chargeCount++;
                chargeMicros = chargeMicros.add(BigInteger.valueOf(entry.micros()));
            }
        }

        void write(Appendable output, String label, String currency) throws IOException {
            BigInteger netMicros = chargeMicros.subtract(creditMicros);
            BigDecimal net = new BigDecimal(Formats.formatAmount(netMicros));
            CsvOutput.writeRow(
                    output, label, chargeCount, chargeMicros, creditCount, creditMicros, netMicros, net, currency);
        }
    }
}
