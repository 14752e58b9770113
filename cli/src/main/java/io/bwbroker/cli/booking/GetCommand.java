package io.bwbroker.cli.booking;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Reservation;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Shows a reservation. Exits 0 if confirmed, 1 if refused, otherwise 2.")
public final class GetCommand extends CustomerCommand {
    @Parameters(paramLabel = "ID", description = REFERENCE_DESCRIPTION)
    private String id = "";

    @Override
    int run(FederationClient federation, PrintWriter output) {
        Reference reference = resolveReference(federation, id);
        Reservation reservation = federation
                .getClient(reference.origin())
                .get(reference.requestId())
                .orElseThrow(() -> new CommandException("there is no reservation " + id));
        return printReservation(federation, reservation, output);
    }
}
