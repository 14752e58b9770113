package io.bwbroker.cli.booking;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationFilter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    public Stream<Reservation> listMatches(BrokerClient origin, ReservationFilter filter) {
        Set<Map.Entry<String, String>> expected = parseLabels().entrySet();
        ReservationFilter originFilter = expected.stream()
                .filter(label -> label.getKey().equals(Labels.normalizeName(label.getKey())))
                .findFirst()
                .map(label -> filter.withLabel(label.getKey(), label.getValue()))
                .orElse(filter);
        return origin.list(originFilter)
                .filter(reservation -> expected.stream()
                        .allMatch(label ->
                                label.getValue().equals(Labels.findValue(reservation.labels(), label.getKey()))));
    }

    /** Returns the matches at every origin, and throws if there is none. */
    List<Reservation> requireMatches(FederationClient federation) {
        if (labels.isEmpty()) {
            throw new CommandException("--label is required");
        }
        List<Reservation> matches =
                federation
                        .callAllOrigins(origin ->
                                listMatches(origin, ReservationFilter.ALL).toList())
                        .values()
                        .stream()
                        .flatMap(List::stream)
                        .toList();
        if (matches.isEmpty()) {
            throw new CommandException("no reservation has the label " + String.join(" and ", labels)
                    + "; `bwbroker get ID` shows the labels of one");
        }
        return matches;
    }
}
