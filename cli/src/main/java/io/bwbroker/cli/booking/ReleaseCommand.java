package io.bwbroker.cli.booking;

import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Reservation;
import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "release", description = "Releases the rest of a confirmed reservation, and shows the credits.")
public final class ReleaseCommand extends CustomerCommand {
    @Parameters(paramLabel = "ID", description = REFERENCE_DESCRIPTION)
    private String id = "";

    @Override
    int run(FederationClient federation, PrintWriter output) {
        Reference reference = resolveReference(federation, id);
        Reservation reservation = federation.getClient(reference.origin()).release(reference.requestId());
        int exitCode = printReservation(federation, reservation, output);
        List<String> remainingIds = Stream.concat(reservation.extensions().stream(), reservation.backups().stream())
                .toList();
        if (!json && !remainingIds.isEmpty()) {
            output.println(Formats.escapeControlCharacters(
                    "Still booked and charged until you release them too: " + String.join(", ", remainingIds)));
        }
        return exitCode;
    }
}
