package io.bwbroker.cli.booking;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.OutcomeUnknownException;
import io.bwbroker.client.RejectedException;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "reserve", description = "Reserves bandwidth. Exits 0 if confirmed, 1 if refused, 2 on an error.")
public final class ReserveCommand extends RequestCommand {
    public static final int PARAMETER_CONFLICT_STATUS = 422;

    @Parameters(paramLabel = "REQUEST_ID", description = "Your name for the request. Repeating it books nothing twice.")
    private String requestId = "";

    @Override
    int send(FederationClient federation, BrokerClient origin, ReservationRequest request, PrintWriter output) {
        try {
            Reservation reservation = origin.reserve(requestId, request);
            int exitCode = printReservation(federation, reservation, output);
            if (!json) {
                ReservationPrinter printer = createPrinter(federation, output);
                printer.printAlternatives(origin, request, reservation);
                if (reservation.isConfirmed() && request.replaces() != null) {
                    Lookups.streamSuccessors(origin, request.replaces())
                            .filter(version -> requestId.equals(version.replacedBy()))
                            .findFirst()
                            .ifPresent(replaced -> printer.printDifference(reservation, replaced));
                }
            }
            return exitCode;
        } catch (RejectedException failure) {
            if (failure.getStatusCode() != PARAMETER_CONFLICT_STATUS) {
                throw failure;
            }
            throw new CommandException(
                    "%s. Choose a new ID, and add --replaces %s to change that reservation"
                            .formatted(failure.getMessage(), requestId),
                    failure);
        } catch (OutcomeUnknownException failure) {
            throw new CommandException(
                    "the outcome is unknown; repeat this command to learn it. Cause: " + failure.getMessage(), failure);
        }
    }
}
