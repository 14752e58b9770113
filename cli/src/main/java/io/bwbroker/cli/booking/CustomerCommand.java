package io.bwbroker.cli.booking;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Json;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.WrittenOffException;
import java.io.PrintWriter;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options and steps that the commands about a customer's reservations share. */
abstract class CustomerCommand implements Callable<Integer> {
    static final String REFERENCE_DESCRIPTION = "A request ID, or ORIGIN/CUSTOMER/REQUEST_ID to ask only that origin.";

    @Mixin
    private Connection connection = new Connection();

    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    @Spec
    private CommandSpec command = CommandSpec.create();

    /** Returns the exit code. */
    abstract int run(FederationClient federation, PrintWriter output);

    FederationClient openFederation(Connection source) {
        return source.openFederation();
    }

    @Override
    public final Integer call() {
        PrintWriter output = command.commandLine().getOut();
        try (FederationClient federation = openFederation(connection)) {
            return run(federation, output);
        } catch (WrittenOffException failure) {
            command.commandLine()
                    .getErr()
                    .println(Formats.escapeControlCharacters(
                            "written off: nothing of this request is booked or charged; use a new ID to try again. "
                                    + failure.getMessage()));
            return 1;
        } finally {
            output.flush();
        }
    }

    final ReferenceResolver createResolver(FederationClient federation) {
        return new ReferenceResolver(federation, connection.getCustomer(), this::printWarning);
    }

    final void printWarning(String text) {
        command.commandLine().getErr().println(Formats.escapeControlCharacters("warning: " + text));
    }

    /** Returns the zone in which times are printed. */
    ZoneId getZone() {
        return ZoneOffset.UTC;
    }

    final ReservationPrinter createPrinter(FederationClient federation, PrintWriter output) {
        return new ReservationPrinter(output, federation.getDirectory().currency(), getZone());
    }

    final void printReservations(FederationClient federation, Stream<Reservation> reservations, PrintWriter output) {
        if (json) {
            reservations.forEach(reservation -> output.println(Json.write(reservation)));
        } else {
            createPrinter(federation, output).printTable(reservations);
        }
    }

    final void printFeeds(FederationClient federation, Stream<Feed> feeds, PrintWriter output) {
        if (json) {
            feeds.forEach(feed -> output.println(Json.write(feed)));
        } else {
            createPrinter(federation, output).printFeedTable(feeds);
        }
    }

    /** Prints {@code reservation} and returns its exit code. */
    final int printReservation(FederationClient federation, Reservation reservation, PrintWriter output) {
        if (json) {
            output.println(Json.write(reservation));
        } else {
            createPrinter(federation, output).print(reservation);
        }
        return getExitCode(reservation);
    }

    static int getExitCode(Reservation reservation) {
        return switch (reservation.outcome()) {
            case CONFIRMED -> 0;
            case REFUSED -> 1;
            case PENDING -> CommandException.EXIT_CODE;
        };
    }
}
