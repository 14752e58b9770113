package io.bwbroker.cli.carrier;

import com.fasterxml.jackson.databind.JsonNode;
import io.bwbroker.cli.support.text.TimeOptions;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "maintenance", description = "Manages the intervals in which a link has less capacity.")
final class MaintenanceCommand {
    record Window(
            String link, @Nullable Instant start, @Nullable Instant end, long capacityMbps) {}

    @Command(name = "add", description = "Adds or replaces a window, unless more is already booked in it.")
    void addWindow(
            @Mixin Carrier carrier,
            @Parameters(paramLabel = "ID", description = "Names the window.") String id,
            @Option(names = "--link", required = true, paramLabel = "ID", description = "A link or site.") String link,
            @Option(names = "--start", required = true, paramLabel = "TIME", description = "The start of the window.")
                    String start,
            @Option(names = "--end", required = true, paramLabel = "TIME", description = "The end, exclusive.")
                    String end,
            @Option(names = "--mbps", paramLabel = "N", description = "The capacity that remains. Default: 0.")
                    long mbps,
            @Mixin TimeOptions times) {
        JsonNode window = carrier.call(
                "PUT",
                "maintenance",
                id,
                new Window(link, times.parseTime("--start", start), times.parseTime("--end", end), mbps));
        System.out.printf(
                "%s has %d Mbps from %s to %s.%n",
                link, mbps, window.path("start").asText(), window.path("end").asText());
    }

    @Command(name = "remove", description = "Removes a window.")
    void removeWindow(@Mixin Carrier carrier, @Parameters(paramLabel = "ID", description = "The window.") String id) {
        carrier.call("DELETE", "maintenance", id, null);
        System.out.println("Removed window " + id + ".");
    }

    @Command(name = "list", description = "Lists the windows.")
    void listWindows(@Mixin Carrier carrier) {
        carrier.printListing("maintenance", "id", "link", "start", "end", "capacity_mbps");
    }
}
