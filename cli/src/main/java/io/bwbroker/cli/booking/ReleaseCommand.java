package io.bwbroker.cli.booking;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.TextTable;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Json;
import io.bwbroker.client.Refund;
import io.bwbroker.client.Reservation;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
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
    private static final int MAX_CONCURRENT_CALLS = 256;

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
        List<Reference> references = id != null
                ? List.of(resolveReference(federation, id))
                : labelOptions.requireMatches(federation).stream()
                        .filter(match -> match.outcome() != Reservation.Outcome.REFUSED
                                && !"released".equals(match.state())
                                && !"ended".equals(match.state()))
                        .map(match -> new Reference(match.getOrigin(), match.requestId()))
                        .toList();
        if (dryRun) {
            printRefunds(federation, references, output);
            return 0;
        }
        return id != null
                ? releaseOne(federation, references.getFirst(), output)
                : releaseAll(federation, references, output);
    }

    private void printRefunds(FederationClient federation, List<Reference> references, PrintWriter output) {
        List<Refund> refunds = references.stream()
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_CALLS,
                        reference -> federation.getClient(reference.origin()).getRefund(reference.requestId())))
                .toList();
        String currency = federation.getDirectory().currency();
        TextTable table = new TextTable("request ID", "refund");
        for (int index = 0; index < refunds.size(); index++) {
            String requestId = references.get(index).requestId();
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

    /** One failure does not stop the other releases. */
    private int releaseAll(FederationClient federation, List<Reference> references, PrintWriter output) {
        Queue<BrokerException> failures = new ConcurrentLinkedQueue<>();
        List<Reservation> released = references.stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_CALLS, reference -> {
                    try {
                        return Optional.of(
                                federation.getClient(reference.origin()).release(reference.requestId()));
                    } catch (BrokerException failure) {
                        failures.add(failure);
                        return Optional.<Reservation>empty();
                    }
                }))
                .flatMap(Optional::stream)
                .toList();
        printReservations(federation, released.stream(), output);
        if (!json) {
            output.println("Released: " + released.size() + "; credit: "
                    + Formats.formatTotal(
                            released.stream().map(Reservation::creditMicros),
                            federation.getDirectory().currency()));
        }
        Set<String> releasedIds = references.stream().map(Reference::requestId).collect(Collectors.toSet());
        printRemainingIds(
                released.stream()
                        .flatMap(ReleaseCommand::streamRelatedIds)
                        .filter(relatedId -> !releasedIds.contains(relatedId)),
                output);
        if (!failures.isEmpty()) {
            throw new CommandException("%d of %d releases are not complete; repeat this command. First cause: %s"
                    .formatted(
                            failures.size(),
                            references.size(),
                            failures.element().getMessage()));
        }
        return 0;
    }

    private int releaseOne(FederationClient federation, Reference reference, PrintWriter output) {
        BrokerClient origin = federation.getClient(reference.origin());
        Reservation reservation = origin.release(reference.requestId());
        Reservation successor = new Lineage(requestId -> origin.get(requestId).orElse(null)).findSuccessor(reservation);
        if (successor.isBooked()) {
            throw new CommandException("%s was replaced by %s, which stays booked; to cancel the feed, release that"
                    .formatted(reference.requestId(), successor.requestId()));
        }
        int exitCode = printReservation(federation, reservation, output);
        printRemainingIds(streamRelatedIds(reservation), output);
        return exitCode;
    }

    private static Stream<String> streamRelatedIds(Reservation reservation) {
        return Stream.concat(reservation.extensions().stream(), reservation.backups().stream());
    }

    private void printRemainingIds(Stream<String> requestIds, PrintWriter output) {
        String text = requestIds.distinct().collect(Collectors.joining(", "));
        if (!json && !text.isEmpty()) {
            output.println(
                    Formats.escapeControlCharacters("Still booked and charged until you release them too: " + text));
        }
    }
}
