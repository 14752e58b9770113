package io.bwbroker.cli.carrier;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.cli.support.text.TimeOptions;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "outage", description = "Manages the intervals in which a link is out of service, whatever is booked.")
final class OutageCommand {
    record Outage(String link, Instant start, @Nullable Instant end) {}

    @Spec
    private CommandSpec command = CommandSpec.create();

    @Command(
            name = "add",
            description = "Declares or updates an outage, tells the origins, and lists what is affected.")
    void addOutage(
            @Mixin Carrier carrier,
            @Parameters(paramLabel = "ID", description = "Names the outage.") String id,
            @Option(names = "--link", required = true, paramLabel = "ID", description = "A link or site.") String link,
            @Option(names = "--start", paramLabel = "TIME", description = "Default: now.") @Nullable String start,
            @Option(names = "--end", required = true, paramLabel = "TIME", description = "The expected end, exclusive.")
                    String end,
            @Mixin TimeOptions times) {
        Instant startTime = Objects.requireNonNullElseGet(times.parseTime("--start", start), Instant::now);
        printOutage(carrier.call("PUT", "outages", id, new Outage(link, startTime, times.parseTime("--end", end))));
    }

    @Command(name = "show", description = "Lists the reservations that an outage still affects.")
    void showOutage(@Mixin Carrier carrier, @Parameters(paramLabel = "ID", description = "The outage.") String id) {
        printOutage(carrier.call("GET", "outages", id, null));
    }

    @Command(name = "remove", description = "Ends or cancels an outage.")
    void removeOutage(@Mixin Carrier carrier, @Parameters(paramLabel = "ID", description = "The outage.") String id) {
        carrier.call("DELETE", "outages", id, null);
        command.commandLine().getOut().println("Removed outage " + id + ".");
    }

    @Command(name = "list", description = "Lists the outages.")
    void listOutages(@Mixin Carrier carrier) {
        Carrier.printTable(
                command.commandLine().getOut(),
                carrier.call("GET", "outages", null).path("outages"),
                "id",
                "link",
                "start",
                "end");
    }

    private void printOutage(JsonNode outage) {
        PrintWriter output = command.commandLine().getOut();
        JsonNode affected = outage.path("affected");
        output.printf(
                "%s is out from %s to %s. Affected reservations: %d%n",
                outage.path("link").asText(),
                outage.path("start").asText(),
                outage.path("end").asText(),
                affected.size());
        if (!affected.isEmpty()) {
            Carrier.printTable(output, affected, "reservation_id", "mbps", "start", "end");
        }
    }
}
