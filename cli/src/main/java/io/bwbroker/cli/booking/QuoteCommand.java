package io.bwbroker.cli.booking;

import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Json;
import io.bwbroker.client.Quote;
import io.bwbroker.client.ReservationRequest;
import java.io.PrintWriter;
import picocli.CommandLine.Command;

@Command(name = "quote", description = "Shows the path and price of a request without booking. Exits 1 if unavailable.")
public final class QuoteCommand extends RequestCommand {
    @Override
    int send(FederationClient federation, BrokerClient origin, ReservationRequest request, PrintWriter output) {
        Quote quote = origin.quote(request.withAlternatives());
        if (json) {
            output.println(Json.write(quote));
        } else {
            createPrinter(federation, output).print(quote);
        }
        return quote.available() ? 0 : 1;
    }
}
