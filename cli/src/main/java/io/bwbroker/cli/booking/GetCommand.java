package io.bwbroker.cli.booking;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.cli.booking.ReferenceResolver.Reference;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Json;
import io.bwbroker.client.Reservation;
import java.io.PrintWriter;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "get",
        description = "Shows a request and its feed. Exits 0 if confirmed, 1 if refused or written off, otherwise 2.")
public final class GetCommand extends CustomerCommand {
    @Parameters(paramLabel = "ID", description = REFERENCE_DESCRIPTION)
    private String id = "";

    @Override
    int run(FederationClient federation, PrintWriter output) {
        Reference reference = createResolver(federation).resolveReference(id);
        BrokerClient origin = federation.getClient(reference.origin());
        Reservation reservation = Lookups.fetchReservation(origin, reference.requestId());
        Feed feed = reservation.isConfirmed()
                ? origin.getFeed(reference.requestId()).orElse(null)
                : null;
        if (feed == null) {
            return printReservation(federation, reservation, output);
        }
        if (json) {
            output.println(Json.MAPPER
                    .<ObjectNode>valueToTree(reservation)
                    .<ObjectNode>set("feed", Json.MAPPER.valueToTree(feed)));
            return 0;
        }
        ReservationPrinter printer = createPrinter(federation, output);
        printer.print(feed);
        Stream.concat(
                        Stream.of(reservation),
                        feed.reservations().stream()
                                .filter(part -> !part.requestId().equals(reservation.requestId())))
                .forEach(printer::print);
        return 0;
    }
}
