package io.bwbroker.cli.booking;

import io.bwbroker.cli.support.text.TimeOptions;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationFilter;
import java.io.PrintWriter;
import java.time.ZoneId;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "list", description = "Lists the customer's reservations. With --json, prints one document a line.")
public final class ListCommand extends CustomerCommand {
    @Option(names = "--outcome", paramLabel = "OUTCOME", description = "pending, confirmed or refused.")
    private @Nullable String outcome;

    @Option(
            names = "--state",
            paramLabel = "STATE",
            description = "scheduled, active, impaired, ended, releasing or released.")
    private @Nullable String state;

    @Option(names = "--source", paramLabel = "SITE", description = "Only feeds from this site.")
    private @Nullable String source;

    @Option(names = "--destination", paramLabel = "SITE", description = "Only feeds to this site.")
    private @Nullable String destination;

    @Option(names = "--from", paramLabel = "TIME", description = "Only feeds that end after this time or date.")
    private @Nullable String from;

    @Option(names = "--to", paramLabel = "TIME", description = "Only feeds that start before this time or date.")
    private @Nullable String to;

    @Mixin
    private TimeOptions timeOptions = new TimeOptions();

    @Mixin
    private LabelOptions labelOptions = new LabelOptions();

    @Override
    ZoneId getZone() {
        return timeOptions.getZone();
    }

    @Override
    int run(FederationClient federation, PrintWriter output) {
        ReservationFilter filter = new ReservationFilter(
                outcome,
                state,
                source,
                destination,
                timeOptions.parseTimeOrDate("--from", from),
                timeOptions.parseTimeOrDate("--to", to));
        Stream<Reservation> reservations = source != null
                ? labelOptions.listMatches(federation.getClient(federation.findOrigin(source)), filter)
                : federation.callAllOrigins(client -> labelOptions.listMatches(client, filter)).values().stream()
                        .flatMap(stream -> stream);
        printReservations(federation, reservations, output);
        return 0;
    }
}
