package io.bwbroker.cli.reservation;

import io.bwbroker.client.FederationClient;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "release", description = "Releases the rest of a confirmed reservation, and shows the credits.")
public final class ReleaseCommand extends CustomerCommand {
    @Parameters(paramLabel = "ID", description = REFERENCE_DESCRIPTION)
    private String id = "";

    @Override
    int run(FederationClient federation, PrintWriter output) {
        Reference reference = resolveReference(federation, id);
        return printReservation(
                federation, federation.getClient(reference.origin()).release(reference.requestId()), output);
    }
}
