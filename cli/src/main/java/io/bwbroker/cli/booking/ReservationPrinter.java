package io.bwbroker.cli.booking;

import static io.bwbroker.cli.support.text.Formats.escapeControlCharacters;
import static io.bwbroker.cli.support.text.Formats.formatGbps;

import com.google.common.base.Strings;
import io.bwbroker.cli.support.text.Delays;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.cli.support.text.TextTable;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Hop;
import io.bwbroker.client.Quote;
import io.bwbroker.client.Refusal;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import java.io.PrintWriter;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prints reservations and quotes for people, with each carrier's decision and charge. */
public final class ReservationPrinter {
    /** Matches an amount in a broker's message, such as {@code max_price_micros=5000000}. */
    private static final Pattern MICROS_VALUE = Pattern.compile("([a-z_]+)_micros=(\\d+)");

    private static final Pattern MBPS_VALUE = Pattern.compile("\\b(\\d{1,18}) Mbps");

    /** Matches a delay in a broker's message, such as {@code max_delay_us=5000}. */
    private static final Pattern DELAY_VALUE = Pattern.compile("([a-z_]+)_us=(\\d{1,18})\\b");

    private final PrintWriter output;
    private final String currency;
    private final ZoneId zone;

    public ReservationPrinter(PrintWriter output, String currency, ZoneId zone) {
        this.zone = zone;
        this.output = output;
        this.currency = currency;
    }

    /** Returns the state of a confirmed reservation, and otherwise the outcome. */
    public static String describeStatus(Reservation reservation) {
        String state = reservation.writtenOff() ? "written_off" : reservation.state();
        return state != null ? state : reservation.outcome().name().toLowerCase(Locale.ROOT);
    }

    public static String describeRefusal(Refusal refusal) {
        return refusal.reason()
                + (refusal.domain() == null ? "" : " in " + refusal.domain())
                + (refusal.link() == null ? "" : " on link " + refusal.link())
                + (refusal.rule() == null ? "" : " by rule " + refusal.rule())
                + (refusal.detail() == null ? "" : ": " + convertUnits(refusal.detail()));
    }

    /** Replaces the micros, microseconds and Mbps in a broker's {@code text} with the units of the commands. */
    private static String convertUnits(String text) {
        String withAmounts = MICROS_VALUE
                .matcher(text)
                .replaceAll(match ->
                        match.group(1).replace('_', ' ') + " " + Formats.formatAmount(new BigInteger(match.group(2))));
        String withDelays = DELAY_VALUE
                .matcher(withAmounts)
                .replaceAll(match ->
                        match.group(1).replace('_', ' ') + " " + Delays.formatDelay(Long.valueOf(match.group(2))));
        return MBPS_VALUE.matcher(withDelays).replaceAll(match -> formatGbps(Long.parseLong(match.group(1))) + " Gbps");
    }

    public void print(Feed feed) {
        output.println(
                escapeControlCharacters("feed %s: %s, %s".formatted(feed.feedId(), feed.state(), feed.health())));
        printField(
                "sites",
                feed.source() + " -> " + feed.destination() + ", " + formatGbps(feed.mbps()) + " Gbps"
                        + (feed.backup() ? ", with a backup" : ""));
        printField("time", formatTime(feed.start()) + " to " + formatTime(feed.end()));
        printField("labels", Strings.emptyToNull(Labels.formatLabels(feed.labels())));
        printField("schedule", feed.mergeLabels().get(Labels.SCHEDULE));
        printField("max price", formatMoney(feed.maxPriceMicros()));
        printField("reroute", feed.reroutePercent() == null ? null : "at up to " + feed.reroutePercent() + "% more");
        for (RouteOption option : RouteOption.values()) {
            String value = option.formatValue(feed.getRouteOptions());
            printField("routing", value == null ? null : option.getDisplayName() + " " + value);
        }
        printField("net cost", formatMoney(feed.netMicros()));
        printList("not moved", feed.leftBehind());
    }

    public void print(Reservation reservation) {
        output.println(escapeControlCharacters(reservation.reservationId() + ": "
                + reservation.outcome().name().toLowerCase(Locale.ROOT)
                + (reservation.state() == null ? "" : ", " + reservation.state())));
        printField(
                "feed",
                reservation.source() + " -> " + reservation.destination() + ", " + formatGbps(reservation.mbps())
                        + " Gbps");
        printField("time", formatTime(reservation.start()) + " to " + formatTime(reservation.end()));
        printField("role", reservation.role());
        printField("extends", reservation.extendedRequestId());
        printField("backup of", reservation.diverseFrom());
        printField("replaces", reservation.replaces());
        printField("successor", reservation.replacedBy());
        printField("group", reservation.groupId());
        printField("labels", Strings.emptyToNull(Labels.formatLabels(reservation.labels())));
        printField(
                "not moved",
                reservation.leftBehind().isEmpty()
                        ? null
                        : String.join(", ", reservation.leftBehind())
                                + " (still booked as before; replace or release them)");
        if (reservation.replacedBy() == null) {
            printList("extensions", reservation.extensions());
            printList("backups", reservation.backups());
        }
        printField("released", formatTime(reservation.releasedAt()));
        reservation.disruptions().forEach(disruption -> printField(disruption.type(), describeDisruption(disruption)));
        reservation.earlierRefusals().forEach(refusal -> printField("rerouted", describeRefusal(refusal)));
        printRoute(reservation.path(), reservation.delayUs(), reservation.refusal());
        printHops(
                reservation.hops(),
                reservation.totalMicros(),
                reservation.creditMicros(),
                reservation::findCreditMicros);
    }

    public void print(Quote quote) {
        output.println(quote.available() ? "available (nothing is held or charged)" : "not available");
        printRoute(quote.path(), quote.delayUs(), quote.refusal());
        printHops(quote.hops(), quote.totalMicros(), null, _ -> null);
        if (quote.available() && quote.replacedCreditMicros() != null) {
            printField("credit", formatMoney(quote.replacedCreditMicros()) + " for the replaced reservation");
            printField("difference", formatMoney(quote.getNetMicros()));
        }
        quote.hops().stream()
                .filter(hop -> quote.available() && hop.refundableMicros() != null)
                .forEach(hop -> printField("refund", describeRefundTerms(hop)));
        printField("would fit", quote.alternatives() == null ? null : describeAlternatives(quote.alternatives()));
    }

    /** If {@code reservation} was refused for capacity, asks {@code origin} what would fit instead of {@code request}. */
    public void printAlternatives(BrokerClient origin, ReservationRequest request, Reservation reservation) {
        printField("would fit", findAlternatives(origin, request, reservation.refusal()));
    }

    /** Returns null unless {@code refusal} is for capacity and {@code origin} answers. */
    public @Nullable String findAlternatives(
            BrokerClient origin, ReservationRequest request, @Nullable Refusal refusal) {
        if (refusal == null || !refusal.reason().equals("capacity")) {
            return null;
        }
        try {
            Quote quote = origin.quote(request.withAlternatives());
            if (quote.available()) {
                return "this request by itself, under a new request ID";
            }
            return quote.alternatives() == null ? null : describeAlternatives(quote.alternatives());
        } catch (BrokerException _) {
            // The refusal is final, and must be reported without this advice.
            return null;
        }
    }

    public void printDifference(Reservation replacement, Reservation replaced) {
        long creditMicros = Objects.requireNonNullElse(replaced.creditMicros(), 0L);
        printField("credit", formatMoney(creditMicros) + " for " + replaced.requestId());
        printField("difference", formatMoney(Objects.requireNonNullElse(replacement.totalMicros(), 0L) - creditMicros));
    }

    public void printTable(Stream<Reservation> reservations) {
        TextTable table = new TextTable(
                "reservation", "status", "source", "destination", "Gbps", "start", "end", currency, "feed");
        reservations.forEach(reservation -> {
            Long totalMicros = reservation.totalMicros();
            table.addRow(
                    reservation.reservationId(),
                    reservation.replacedBy() != null ? "replaced" : describeStatus(reservation),
                    reservation.source(),
                    reservation.destination(),
                    formatGbps(reservation.mbps()),
                    formatTime(reservation.start()),
                    formatTime(reservation.end()),
                    totalMicros == null || !reservation.isConfirmed() ? null : Formats.formatAmount(totalMicros),
                    reservation.feedId());
        });
        table.print(output, "");
    }

    public void printFeedTable(Stream<Feed> feeds) {
        TextTable table = new TextTable(
                "feed", "state", "health", "source", "destination", "Gbps", "start", "end", "backup", currency);
        feeds.forEach(feed -> table.addRow(
                feed.feedId(),
                feed.state() + (feed.uncertain() ? " (uncertain)" : ""),
                feed.health(),
                feed.source(),
                feed.destination(),
                formatGbps(feed.mbps()),
                formatTime(feed.start()),
                formatTime(feed.end()),
                feed.backup() ? "yes" : "no",
                Formats.formatAmount(feed.netMicros())));
        table.print(output, "");
    }

    private String describeDisruption(Reservation.Disruption disruption) {
        return "in " + disruption.domain() + (disruption.link() == null ? "" : " on link " + disruption.link())
                + " from " + formatTime(disruption.start())
                + (disruption.end() == null ? "" : " to " + formatTime(disruption.end()))
                + (disruption.reason() == null ? "" : ": " + disruption.reason());
    }

    private String describeAlternatives(Quote.Alternatives alternatives) {
        List<String> options = new ArrayList<>();
        if (alternatives.maxMbps() > 0) {
            options.add(formatGbps(alternatives.maxMbps()) + " Gbps at the same time");
        }
        Stream.of(alternatives.earlierStart(), alternatives.laterStart())
                .filter(Objects::nonNull)
                .forEach(start -> options.add("a start at " + formatTime(start)));
        return options.isEmpty() ? "no lower bandwidth or other start was found" : String.join(", or ", options);
    }

    private String describeRefundTerms(Hop hop) {
        List<String> tiers = hop.refundTiers().stream()
                .sorted(Comparator.comparingLong(Hop.RefundTier::minNoticeS).reversed())
                .map(tier -> tier.refundPercent() + "%"
                        + (tier.minNoticeS() == 0
                                ? ""
                                : " with " + Formats.formatDuration(Duration.ofSeconds(tier.minNoticeS())) + " notice"))
                .toList();
        boolean complete = hop.refundTiers().stream().anyMatch(tier -> tier.minNoticeS() == 0);
        return "%s: %s%s of the unused part of %s%s"
                .formatted(
                        hop.domain(),
                        String.join(", else ", tiers),
                        complete ? "" : ", else 0%",
                        formatMoney(hop.refundableMicros()),
                        hop.carriedMicros() == null
                                ? ""
                                : "; " + formatMoney(hop.carriedMicros())
                                        + " of it is carried over from the replaced reservation, and is never refunded");
    }

    private void printRoute(List<String> path, @Nullable Long delayUs, @Nullable Refusal refusal) {
        printList("path", path);
        printField("delay", path.isEmpty() ? null : Delays.formatDelay(delayUs));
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

    private @Nullable String formatTime(@Nullable Instant time) {
        return time == null ? null : Formats.formatTime(time, zone);
    }

    private @Nullable String formatMoney(@Nullable Long micros) {
        return micros == null ? null : Formats.formatMoney(micros, currency);
    }
}
