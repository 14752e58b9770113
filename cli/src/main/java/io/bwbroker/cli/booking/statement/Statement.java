package io.bwbroker.cli.booking.statement;

import io.bwbroker.cli.booking.RowLabel;
import io.bwbroker.cli.support.text.CsvOutput;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.cli.support.text.PeriodOptions.Period;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Hop;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationFilter;
import io.bwbroker.core.model.feed.FeedLabels;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The charges and credits of a period. Thread-safe. */
public final class Statement {
    static final String CARRIER_GROUPING = "carrier";
    private static final String DATE_GROUPING = "date";

    /**
     * @param byServiceDate dates each charge and credit at the start of its feed instead of its billing time
     * @param grouping {@code carrier}, {@code date} in {@code zone}, or the name of a label
     * @param itemized gives a row for each charge and credit instead of one for each group
     */
    public record Options(Period period, boolean byServiceDate, String grouping, ZoneId zone, boolean itemized) {
        public static final Options ALL_TIME =
                new Options(new Period(null, null), false, CARRIER_GROUPING, ZoneOffset.UTC, false);
    }

    public record Line(
            String group,
            long chargeCount,
            BigInteger chargeMicros,
            long creditCount,
            BigInteger creditMicros,
            BigInteger netMicros) {}

    /** What the charges and credits of a feed are dated and grouped by. */
    private record Service(Instant start, Map<String, String> labels, Map<String, Instant> removalTimesByLabel) {
        Service(Instant start, Map<String, String> labels) {
            this(start, labels, Map.of());
        }

        Service(Feed feed) {
            this(feed.start(), feed.mergeLabels(), Objects.requireNonNullElse(feed.removedLabels(), Map.of()));
        }

        /** Returns whether the feed has lost the label {@code name} since {@code time}. */
        boolean isRemovedSince(String name, Instant time) {
            return Stream.of(name, FeedLabels.ALL_NAMES)
                    .anyMatch(key ->
                            !removalTimesByLabel.getOrDefault(key, Instant.MIN).isBefore(time));
        }
    }

    public record Entry(
            Instant time, String reservationId, String carrier, String group, boolean credit, long micros) {}

    private final Options options;
    private final List<Entry> entries = new ArrayList<>();
    private final SortedMap<String, Totals> totalsByGroup = new TreeMap<>();
    private final Totals grandTotals = new Totals();
    private int unsettledCount;

    public Statement(Options options) {
        this.options = options;
    }

    /** Adds the reservations whose labels, with those of their feed, match {@code labelFilter}. A null filter matches all. */
    public void addFromOrigins(
            FederationClient federation,
            Collection<String> omittedOrigins,
            @Nullable Predicate<Map<String, String>> labelFilter) {
        List<BrokerClient> omittedClients =
                omittedOrigins.stream().map(federation::getClient).toList();
        federation.callAllOrigins(origin -> {
            if (!omittedClients.contains(origin)) {
                addFromOrigin(origin, labelFilter);
            }
            return this;
        });
    }

    /** The listings' filters select by a reservation's own time and labels, so they are of no use here. */
    private void addFromOrigin(BrokerClient origin, @Nullable Predicate<Map<String, String>> labelFilter) {
        boolean needsFeeds = labelFilter != null
                || options.byServiceDate()
                || !List.of(CARRIER_GROUPING, DATE_GROUPING).contains(options.grouping());
        Map<String, Service> servicesByFeedId = new HashMap<>();
        if (needsFeeds) {
            origin.listFeeds(ReservationFilter.ALL)
                    .forEach(feed -> servicesByFeedId.put(feed.feedId(), new Service(feed)));
        }
        Map<String, Map<String, String>> firstLabelsByFeedId = new HashMap<>();
        Consumer<Reservation> consumer = reservation -> {
            Service feed = servicesByFeedId.getOrDefault(
                    reservation.feedId(), new Service(reservation.start(), reservation.labels()));
            // A sync does not replace the labels of a released reservation.
            boolean outdated = !reservation.isBooked() && reservation.labels().containsKey(RowLabel.NAME);
            Map<String, String> labels = new HashMap<>(outdated ? Map.of() : reservation.labels());
            if (!reservation.isBooked()) {
                firstLabelsByFeedId.getOrDefault(reservation.feedId(), Map.of()).forEach(labels::remove);
                labels.keySet().removeIf(name -> feed.isRemovedSince(name, reservation.createdAt()));
            }
            labels.putAll(feed.labels());
            if (labelFilter == null || labelFilter.test(labels)) {
                addReservation(reservation, new Service(feed.start(), labels));
            }
        };
        // An earlier release has recorded no removals. A label of the first reservation was the feed's, and so is no
        // other's own. The listing may have that one last.
        List<Reservation> deferred = new ArrayList<>();
        origin.list(ReservationFilter.ALL).forEach(reservation -> {
            Service feed = servicesByFeedId.get(reservation.feedId());
            if (feed == null
                    || feed.labels().keySet().containsAll(reservation.labels().keySet())) {
                consumer.accept(reservation);
                return;
            }
            deferred.add(reservation);
            if (reservation.requestId().equals(reservation.feedId())) {
                firstLabelsByFeedId.put(reservation.feedId(), reservation.labels());
            }
        });
        deferred.forEach(consumer);
    }

    private synchronized void addReservation(Reservation reservation, Service service) {
        boolean pending = reservation.outcome() == Reservation.Outcome.PENDING && !reservation.writtenOff();
        if (pending || "releasing".equals(reservation.state())) {
            unsettledCount++;
        }
        if (reservation.isConfirmed()) {
            for (Hop hop : reservation.hops()) {
                addEntry(reservation.createdAt(), reservation, service, hop, false, hop.chargeMicros());
                addEntry(
                        reservation.findCreditTime(hop),
                        reservation,
                        service,
                        hop,
                        true,
                        reservation.findCreditMicros(hop));
            }
        }
    }

    /** Returns the number of pending and releasing reservations, for which the carriers' ledgers may still change. */
    public synchronized int getUnsettledCount() {
        return unsettledCount;
    }

    /** Returns a line for each group, and then the total. */
    public synchronized List<Line> listLines() {
        return Stream.concat(
                        totalsByGroup.entrySet().stream()
                                .map(group -> group.getValue().createLine(group.getKey())),
                        Stream.of(grandTotals.createLine("TOTAL")))
                .toList();
    }

    /** Returns the charges and credits of an itemized statement, in order. */
    public synchronized List<Entry> listEntries() {
        return entries.stream()
                .sorted(Comparator.comparing(Entry::time).thenComparing(Entry::reservationId))
                .toList();
    }

    public synchronized void write(Appendable output, String currency) throws IOException {
        if (options.itemized()) {
            writeEntries(output, currency);
            return;
        }
        CsvOutput.writeRow(
                output,
                options.grouping(),
                "charge_count",
                "charge_micros",
                "credit_count",
                "credit_micros",
                "net_micros",
                "net",
                "currency");
        for (Line line : listLines()) {
            CsvOutput.writeRow(
                    output,
                    line.group(),
                    line.chargeCount(),
                    line.chargeMicros(),
                    line.creditCount(),
                    line.creditMicros(),
                    line.netMicros(),
                    new BigDecimal(Formats.formatAmount(line.netMicros())),
                    currency);
        }
    }

    private void addEntry(
            @Nullable Instant billingTime,
            Reservation reservation,
            Service service,
            Hop hop,
            boolean credit,
            @Nullable Long micros) {
        if (billingTime == null || micros == null) {
            return;
        }
        Instant time = options.byServiceDate() ? service.start() : billingTime;
        if (!options.period().contains(time)) {
            return;
        }
        String group = switch (options.grouping()) {
            case CARRIER_GROUPING -> hop.domain();
            case DATE_GROUPING -> LocalDate.ofInstant(time, options.zone()).toString();
            default -> Objects.requireNonNullElse(Labels.findValue(service.labels(), options.grouping()), "");
        };
        Entry entry = new Entry(time, reservation.reservationId(), hop.domain(), group, credit, micros);
        if (options.itemized()) {
            entries.add(entry);
        }
        totalsByGroup.computeIfAbsent(group, _ -> new Totals()).add(entry);
        grandTotals.add(entry);
    }

    private void writeEntries(Appendable output, String currency) throws IOException {
        writeEntryRow(
                output,
                options.grouping(),
                options.byServiceDate() ? "service_time" : "billing_time",
                "reservation_id",
                "carrier",
                "kind",
                "net_micros",
                "net",
                "currency");
        for (Entry entry : listEntries()) {
            long netMicros = entry.credit() ? -entry.micros() : entry.micros();
            writeEntryRow(
                    output,
                    entry.group(),
                    entry.time(),
                    entry.reservationId(),
                    entry.carrier(),
                    entry.credit() ? "credit" : "charge",
                    netMicros,
                    new BigDecimal(Formats.formatAmount(netMicros)),
                    currency);
        }
    }

    /** Appends {@code group} unless it repeats the column of the carrier. */
    private void writeEntryRow(Appendable output, String group, Object... cells) throws IOException {
        CsvOutput.writeRow(
                output,
                options.grouping().equals(CARRIER_GROUPING)
                        ? cells
                        : Stream.concat(Stream.of(cells), Stream.of(group)).toArray());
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

        Line createLine(String group) {
            return new Line(
                    group, chargeCount, chargeMicros, creditCount, creditMicros, chargeMicros.subtract(creditMicros));
        }
    }
}
