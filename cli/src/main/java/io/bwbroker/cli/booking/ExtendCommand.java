package io.bwbroker.cli.booking;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.Quantities;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import io.bwbroker.core.model.names.Identifiers;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "extend",
        description = "Extends all feeds with a label, or none of an origin. Exits 1 if one is refused.")
public final class ExtendCommand extends CustomerCommand {
    @Parameters(
            paramLabel = "NAME",
            description = "Each extension gets the ID FEED:NAME. Repeating it books nothing twice.")
    private String name = "";

    @Option(names = "--duration", required = true, paramLabel = "DURATION", description = "Such as 30m.")
    private String duration = "";

    @Mixin
    private LabelOptions labelOptions = new LabelOptions();

    @Override
    int run(FederationClient federation, PrintWriter output) {
        if (!Identifiers.isValidRequestId(name)) {
            throw new CommandException(
                    "NAME becomes part of request IDs, so it must be ASCII letters, digits and . _ : -, but is '" + name
                            + "'");
        }
        Duration extraTime = parseOption("--duration", duration, Quantities::parseDuration);
        List<Reservation> extensions = labelOptions.requireMatches(federation).stream()
                .collect(Collectors.groupingBy(Reservation::getOrigin, TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .flatMap(origin ->
                        extendFeeds(federation.getClient(origin.getKey()), origin.getValue(), extraTime).stream())
                .sorted(Comparator.comparing(Reservation::reservationId))
                .toList();
        if (extensions.isEmpty()) {
            throw new CommandException("every feed with that label is refused, released, or ended over 15 minutes ago");
        }
        printReservations(federation, extensions.stream(), output);
        if (extensions.stream().anyMatch(extension -> extension.outcome() == Reservation.Outcome.PENDING)) {
            throw new CommandException("an extension is still pending; repeat this command to learn its outcome");
        }
        if (!json) {
            extensions.stream()
                    .map(Reservation::refusal)
                    .filter(Objects::nonNull)
                    .filter(refusal -> !GroupRequests.isCausedBySibling(refusal))
                    .map(ReservationPrinter::describeRefusal)
                    .distinct()
                    .forEach(refusal -> output.println(Formats.escapeControlCharacters("Refused: " + refusal)));
            if (!extensions.stream().allMatch(Reservation::isConfirmed)) {
                output.println(
                        "A refusal is final for its NAME. Try a shorter --duration, or fewer feeds, under another one.");
            }
        }
        return extensions.stream().allMatch(Reservation::isBooked) ? 0 : 1;
    }

    /** Returns the extension of each feed, from this run or an earlier one. */
    private List<Reservation> extendFeeds(BrokerClient origin, List<Reservation> matches, Duration extraTime) {
        Map<String, Reservation> matchesById =
                matches.stream().collect(Collectors.toMap(Reservation::requestId, match -> match));
        Lineage lineage = Lineage.fetchFrom(origin, matches);
        List<Reservation> extensions = new ArrayList<>();
        Map<String, ReservationRequest> requestsById = new TreeMap<>();
        lineage.findExtensibleParts(matches).forEach((rootId, latest) -> {
            String extensionId = Lineage.createRelatedId(rootId, name);
            Reservation earlier = matchesById.get(extensionId);
            if (earlier == null) {
                requestsById.put(
                        extensionId,
                        ReservationRequest.extending(latest.requestId())
                                .duration(extraTime)
                                .build());
            } else if (earlier.extendedRequestId() != null
                    && Duration.between(earlier.start(), earlier.end()).equals(extraTime)) {
                extensions.add(lineage.findSuccessor(earlier));
            } else {
                throw new CommandException(
                        earlier.reservationId() + " was used with other values; choose another NAME");
            }
        });
        if (!requestsById.isEmpty()) {
            extensions.addAll(GroupRequests.reserveAll(origin, requestsById));
        }
        return extensions;
    }
}
