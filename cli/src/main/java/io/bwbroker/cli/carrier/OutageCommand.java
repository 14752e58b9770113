package io.bwbroker.cli.carrier;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.cli.support.text.TimeOptions;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "outage", description = "Manages the intervals in which a link is out of service, whatever is booked.")
final class OutageCommand {
    record Outage(
            @Nullable String link,
            @Nullable String riskGroup,
            Instant start,
            @Nullable Instant end) {}

    static final class Subject {
        @Option(names = "--link", required = true, paramLabel = "ID", description = "A link or site.")
        private @Nullable String link;

        @Option(
                names = "--risk-group",
                required = true,
                paramLabel = "NAME",
                description = "All own links of this risk group.")
        private @Nullable String riskGroup;
    }

    @Spec
    private CommandSpec command = CommandSpec.create();

    @Command(
            name = "add",
            description = "Declares or updates an outage, tells the origins, and lists what is affected.")
    void addOutage(
            @Mixin Carrier carrier,
            @Parameters(paramLabel = "ID", description = "Names the outage.") String id,
            @ArgGroup(multiplicity = "1") Subject subject,
            @Option(names = "--start", paramLabel = "TIME", description = "Default: now.") @Nullable String start,
            @Option(names = "--end", required = true, paramLabel = "TIME", description = "The expected end, exclusive.")
                    String end,
            @Mixin TimeOptions times) {
        Instant startTime = Objects.requireNonNullElseGet(times.parseTime("--start", start), Instant::now);
        printOutage(carrier.call(
                "PUT",
                "outages",
                id,
                new Outage(subject.link, subject.riskGroup, startTime, times.parseTime("--end", end))));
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
                "risk_group",
                "start",
                "end");
    }

    private void printOutage(JsonNode outage) {
        PrintWriter output = command.commandLine().getOut();
        JsonNode affected = outage.path("affected");
        output.printf(
                "%s is out from %s to %s. Affected reservations: %d%n",
                outage.has("link")
                        ? outage.path("link").asText()
                        : outage.path("risk_group").asText()
                                + outage.path("links")
                                        .valueStream()
                                        .map(JsonNode::asText)
                                        .collect(Collectors.joining(", ", " (", ")")),
                outage.path("start").asText(),
                outage.path("end").asText(),
                affected.size());
        if (!affected.isEmpty()) {
            Carrier.printTable(output, affected, "reservation_id", "mbps", "start", "end");
        }
    }
}
