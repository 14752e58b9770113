package io.bwbroker.cli.booking;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.cli.booking.ReferenceResolver.Reference;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Json;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.SetupTrace;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "get",
        description = "Shows a request and its feed. Exits 0 if confirmed, 1 if refused or written off, otherwise 2.")
public final class GetCommand extends CustomerCommand {
    @Parameters(paramLabel = "ID", description = REFERENCE_DESCRIPTION)
    private String id = "";

    @Option(names = "--trace", description = "Also show where a recent setup has spent its time.")
    private boolean traced;

    @Override
    int run(FederationClient federation, PrintWriter output) {
        Reference reference = createResolver(federation).resolveReference(id);
        BrokerClient origin = federation.getClient(reference.origin());
        Reservation reservation = Lookups.fetchReservation(origin, reference.requestId());
        Feed feed = reservation.isConfirmed()
                ? origin.getFeed(reference.requestId()).orElse(null)
                : null;
        SetupTrace trace = traced ? origin.getSetupTrace(reference.requestId()).orElse(null) : null;
        if (traced && trace == null) {
            printWarning(reference.origin() + " has no trace of this setup: it is too old, or the leader has changed");
        }
        if (json) {
            ObjectNode document = Json.MAPPER.valueToTree(reservation);
            if (feed != null) {
                document.set("feed", Json.MAPPER.valueToTree(feed));
            }
            if (trace != null) {
                document.set("trace", Json.MAPPER.valueToTree(trace));
            }
            output.println(document);
            return getExitCode(reservation);
        }
        ReservationPrinter printer = createPrinter(federation, output);
        if (feed == null) {
            printer.print(reservation);
        } else {
            printer.print(feed);
            printer.print(reservation);
            feed.reservations().stream()
                    .filter(part -> !part.requestId().equals(reservation.requestId()))
                    .forEach(printer::print);
        }
        if (trace != null) {
            TracePrinter.printTrace(trace, output);
        }
        return getExitCode(reservation);
    }
}
