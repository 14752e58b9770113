package io.bwbroker.cli.booking;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.TextTable;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Json;
import io.bwbroker.client.Refund;
import io.bwbroker.client.Reservation;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "release",
        description = "Releases the rest of a reservation, or of all with a label, and shows the credits.")
public final class ReleaseCommand extends CustomerCommand {
    @Parameters(paramLabel = "ID", arity = "0..1", description = REFERENCE_DESCRIPTION)
    private @Nullable String id;

    @Mixin
    private LabelOptions labelOptions = new LabelOptions();

    @Option(names = "--dry-run", description = "Show the refund, and release nothing.")
    private boolean dryRun;

    @Override
    int run(FederationClient federation, PrintWriter output) {
        if ((id == null) == labelOptions.parseLabels().isEmpty()) {
            throw new CommandException("exactly one of ID and --label is required");
        }
        Releases releases = id != null
                ? new Releases(federation, List.of(resolveReference(federation, id)))
                : Releases.selectUnfinished(federation, labelOptions.requireMatches(federation));
        if (dryRun) {
            printRefunds(federation, releases, output);
            return 0;
        }
        return id != null
                ? releaseOne(federation, releases.references().getFirst(), output)
                : releaseAll(federation, releases, output);
    }

    private void printRefunds(FederationClient federation, Releases releases, PrintWriter output) {
        List<Refund> refunds = releases.fetchRefunds();
        String currency = federation.getDirectory().currency();
        TextTable table = new TextTable("request ID", "refund");
        for (int index = 0; index < refunds.size(); index++) {
            String requestId = releases.references().get(index).requestId();
            long creditMicros = refunds.get(index).creditMicros();
            table.addRow(requestId, Formats.formatMoney(creditMicros, currency));
            if (json) {
                output.println(Json.write(Map.of("request_id", requestId, "credit_micros", creditMicros)));
            }
        }
        if (!json) {
            table.print(output, "");
            output.println("Nothing was released. Refund now: "
                    + Formats.formatTotal(refunds.stream().map(Refund::creditMicros), currency));
        }
    }

    private int releaseAll(FederationClient federation, Releases releases, PrintWriter output) {
        Releases.Result result = releases.releaseAll();
        printReservations(federation, result.released().stream(), output);
        if (!json) {
            output.println("Released: " + result.released().size() + "; credit: "
                    + Formats.formatTotal(
                            result.released().stream().map(Reservation::creditMicros),
                            federation.getDirectory().currency()));
        }
        printRemainingIds(result.remainingIds().stream(), output);
        if (!result.errors().isEmpty()) {
            throw new CommandException("%d of %d releases are not complete; repeat this command. First cause: %s"
                    .formatted(
                            result.errors().size(),
                            releases.references().size(),
                            result.errors().getFirst()));
        }
        return 0;
    }

    private int releaseOne(FederationClient federation, Reference reference, PrintWriter output) {
        BrokerClient origin = federation.getClient(reference.origin());
        Reservation reservation = origin.release(reference.requestId());
        Reservation successor = Lineage.fetchFrom(origin, List.of()).findSuccessor(reservation);
        if (successor.isBooked()) {
            throw new CommandException("%s was replaced by %s, which stays booked; to cancel the feed, release that"
                    .formatted(reference.requestId(), successor.requestId()));
        }
        int exitCode = printReservation(federation, reservation, output);
        printRemainingIds(Releases.streamRelatedIds(reservation), output);
        return exitCode;
    }

    private void printRemainingIds(Stream<String> requestIds, PrintWriter output) {
        String text = requestIds.distinct().collect(Collectors.joining(", "));
        if (!json && !text.isEmpty()) {
            output.println(
                    Formats.escapeControlCharacters("Still booked and charged until you release them too: " + text));
        }
    }
}
