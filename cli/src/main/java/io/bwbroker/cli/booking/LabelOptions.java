package io.bwbroker.cli.booking;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationFilter;
import io.bwbroker.client.RetryRules;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** A picocli mixin with the repeatable option {@code --label}. */
public final class LabelOptions {
    @Option(names = "--label", paramLabel = "NAME:VALUE", description = "A label, such as match:m03. May be repeated.")
    private List<String> labels = new ArrayList<>();

    public Map<String, String> parseLabels() {
        Map<String, String> valuesByName = new LinkedHashMap<>();
        for (String label : labels) {
            String[] parts = label.split("[:=]", 2);
            if (parts.length < 2 || parts[0].isEmpty() || parts[1].isEmpty()) {
                throw new CommandException("--label must be NAME:VALUE, as in match:m03, but is '" + label + "'");
            }
            if (valuesByName.put(parts[0], parts[1]) != null) {
                throw new CommandException(
                        "--label has the name " + parts[0] + " twice, but a reservation has one value for it");
            }
        }
        return valuesByName;
    }

    /** Returns the reservations that match {@code filter} and have every label. A name may be a column's heading. */
    Stream<Reservation> listReservations(BrokerClient origin, ReservationFilter filter) {
        return origin.list(addFirstLabel(filter)).filter(reservation -> matchesLabels(reservation.labels()));
    }

    Stream<Feed> listFeeds(BrokerClient origin, ReservationFilter filter) {
        return origin.listFeeds(addFirstLabel(filter)).filter(feed -> matchesLabels(feed.mergeLabels()));
    }

    /** Returns the matching feeds at every origin that answers. Throws if there is none, or if a pending request may still add one. */
    List<Feed> requireFeeds(FederationClient federation) {
        federation.omitSilentOrigins();
        List<Feed> feeds = federation
                .callAllOrigins(origin -> {
                    listReservations(origin, new ReservationFilter("pending", null, null, null, null, null))
                            .filter(pending ->
                                    !pending.writtenOff() && pending.requestId().equals(pending.feedId()))
                            .findFirst()
                            .ifPresent(pending -> {
                                throw new BrokerException("nothing was changed, because " + pending.reservationId()
                                        + " is still pending; repeat this command");
                            });
                    return listFeeds(origin, ReservationFilter.ALL).toList();
                })
                .values()
                .stream()
                .flatMap(List::stream)
                .toList();
        if (feeds.isEmpty()) {
            SilentDomains.requireAnswers(federation, RetryRules.RESPONSE_TIMEOUT);
            throw new CommandException("no feed has the label " + String.join(" and ", labels)
                    + "; `bwbroker get ID` shows the labels of one");
        }
        return feeds;
    }

    /** An origin filters by one label, and only by its exact name. */
    private ReservationFilter addFirstLabel(ReservationFilter filter) {
        return parseLabels().entrySet().stream()
                .filter(label -> label.getKey().equals(Labels.normalizeName(label.getKey())))
                .findFirst()
                .map(label -> filter.withLabel(label.getKey(), label.getValue()))
                .orElse(filter);
    }

    public boolean matchesLabels(Map<String, String> actual) {
        return parseLabels().entrySet().stream()
                .allMatch(label -> label.getValue().equals(Labels.findValue(actual, label.getKey())));
    }
}
