package io.bwbroker.cli.booking;

import com.google.common.collect.Maps;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.Connection;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.FederationClient.OriginResults;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Json;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.WrittenOffException;
import java.io.PrintWriter;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options and steps that the commands about a customer's reservations share. */
abstract class CustomerCommand implements Callable<Integer> {
    static final String REFERENCE_DESCRIPTION = "A request ID, or ORIGIN/CUSTOMER/REQUEST_ID to ask only that origin.";

    /** Names a request at its origin. */
    record Reference(String origin, String requestId) {}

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

    /** As {@link #resolveReference}, but the ID of a row stands for its present feed. */
    final Reference resolveFeed(FederationClient federation, String text) {
        Reference named = resolveReference(federation, text);
        return Lookups.findRowFeed(federation.getClient(named.origin()), named.requestId())
                .map(feed -> new Reference(feed.origin(), feed.feedId()))
                .orElse(named);
    }

    /** Resolves a reservation ID, or a request ID that exactly one origin knows. */
    final Reference resolveReference(FederationClient federation, String text) {
        String[] parts = text.split("/", -1);
        if (parts.length == 3) {
            if (!parts[1].equals(connection.getCustomer())) {
                throw new CommandException(text + " does not belong to the customer " + connection.getCustomer());
            }
            return new Reference(parts[0], parts[2]);
        }
        OriginResults<Boolean> results = federation.tryAllOrigins(client -> Lookups.isUsed(client, text));
        List<String> matches =
                List.copyOf(Maps.filterValues(results.values(), used -> used).keySet());
        String reservationIds = matches.stream()
                .map(origin -> String.join("/", origin, connection.getCustomer(), text))
                .collect(Collectors.joining(", "));
        if (!results.failures().isEmpty() && !matches.isEmpty()) {
            throw new CommandException("%s did not answer and may also have the request ID %s; to proceed, name %s"
                    .formatted(String.join(", ", results.failures().keySet()), text, reservationIds));
        }
        results.requireAll();
        if (matches.isEmpty()) {
            throw new CommandException("no origin has a reservation with the request ID " + text);
        }
        if (matches.size() > 1) {
            throw new CommandException(
                    "the request ID " + text + " is in use at several origins; name one of " + reservationIds);
        }
        return new Reference(matches.getFirst(), text);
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
        return switch (reservation.outcome()) {
            case CONFIRMED -> 0;
            case REFUSED -> 1;
            case PENDING -> CommandException.EXIT_CODE;
        };
    }
}
