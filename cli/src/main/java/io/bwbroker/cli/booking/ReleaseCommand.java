package io.bwbroker.cli.booking;

import com.google.common.collect.Lists;
import io.bwbroker.cli.booking.ReferenceResolver.Reference;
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
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "release", description = "Releases the rest of a feed, backup or extension, and shows the credits.")
public final class ReleaseCommand extends CustomerCommand {
    private static final int MAX_CONCURRENT_CALLS = 256;

    /** The feed {@code id}, or only its {@code parts} unless {@code whole}. */
    private record Target(BrokerClient origin, String id, boolean whole, List<Reservation> parts) {}

    @Parameters(paramLabel = "ID", arity = "0..1", description = REFERENCE_DESCRIPTION)
    private @Nullable String id;

    @Mixin
    private LabelOptions labelOptions = new LabelOptions();

    @Option(names = "--dry-run", description = "Show the refund, and release nothing.")
    private boolean dryRun;

    @Option(names = "--reservation", description = "Keep the backup and the extensions of ID.")
    private boolean onlyReservation;

    @Override
    int run(FederationClient federation, PrintWriter output) {
        if ((id == null) == labelOptions.parseLabels().isEmpty() || (id == null && onlyReservation)) {
            throw new CommandException("exactly one of ID and --label is required, and --reservation needs ID");
        }
        if (id == null) {
            printSilentDomains(federation);
        }
        List<Target> targets = id != null
                ? createResolver(federation).resolveReferences(id).stream()
                        .limit(onlyReservation ? 1 : Long.MAX_VALUE)
                        .map(reference -> fetchTarget(federation, reference))
                        .toList()
                : labelOptions.requireFeeds(federation).stream()
                        .filter(feed -> feed.reservations().stream().anyMatch(part -> !"ended".equals(part.state())))
                        .map(feed -> new Target(
                                federation.getClient(feed.origin()), feed.feedId(), true, feed.reservations()))
                        .toList();
        if (dryRun) {
            printRefunds(targets, federation.getDirectory().currency(), output);
        } else {
            releaseTargets(federation, targets, output);
        }
        return 0;
    }

    private Target fetchTarget(FederationClient federation, Reference reference) {
        BrokerClient origin = federation.getClient(reference.origin());
        String requestId = reference.requestId();
        return origin.getFeed(requestId)
                .filter(feed -> !onlyReservation && feed.feedId().equals(requestId))
                .map(feed -> new Target(origin, requestId, true, feed.reservations()))
                .filter(target -> !target.parts().isEmpty())
                .orElseGet(
                        () -> new Target(origin, requestId, false, List.of(fetchPart(federation, origin, requestId))));
    }

    /** A revision that delays a feed stretches its extension over the feed's own time, which cancelling the extra time must not release. */
    private Reservation fetchPart(FederationClient federation, BrokerClient origin, String requestId) {
        List<Reservation> versions = Lookups.streamSuccessors(origin, requestId).toList();
        Reservation named = versions.getFirst();
        Reservation present = versions.getLast();
        boolean stretched = present.isBooked()
                && versions.stream().skip(1).anyMatch(version -> version.start().isBefore(named.end()))
                && present.end().isAfter(named.end())
                && Duration.between(present.start(), present.end())
                                .compareTo(Duration.between(named.start(), named.end()))
                        > 0
                && isExtensionOfDelayedFeed(origin, named);
        if (stretched) {
            throw new CommandException(
                    "nothing was released, because %s was replaced by %s, which covers more than the extra time: %s to %s. To cancel the extra time, change the feed's end, or use book --sync --overwrite"
                            .formatted(requestId, present.requestId(), present.start(), present.end()));
        }
        if (!isExtension(named)) {
            return present;
        }
        if (!present.isBooked() && hasMergedExtraTime(federation, named)) {
            throw new CommandException(
                    "nothing was released, because a sync has merged %s into the feed's other time. To cancel the extra time, use book --sync --overwrite"
                            .formatted(requestId));
        }
        // Only the origin knows which time of its own replacements is the extra time.
        return versions.reversed().stream()
                .filter(version -> !isMadeByOrigin(version))
                .findFirst()
                .orElse(named);
    }

    private static boolean isExtension(Reservation reservation) {
        return reservation.replaces() == null && !reservation.requestId().equals(reservation.feedId());
    }

    /** Returns whether {@code version} has the request ID of a reroute or of a revision's reservation. */
    private static boolean isMadeByOrigin(Reservation version) {
        return version.requestId().matches("(reroute|revision)-\\d+")
                || version.requestId().startsWith(version.feedId() + ":");
    }

    /** Returns whether one reservation carries both the end of the row of {@code extension} and later time. The row may have a new feed. */
    private boolean hasMergedExtraTime(FederationClient federation, Reservation extension) {
        String argument = Objects.requireNonNull(id);
        String suffix = extension.requestId().replaceFirst("^" + Pattern.quote(extension.feedId()), "");
        if (!"primary".equals(extension.role()) || !suffix.startsWith(":") || !argument.endsWith(suffix)) {
            return false;
        }
        Reference row =
                createResolver(federation).resolveReference(argument.substring(0, argument.length() - suffix.length()));
        return federation.getClient(row.origin()).getFeed(row.requestId()).stream()
                .anyMatch(feed -> RowLabel.parseLabel(feed.mergeLabels()).stream()
                        .anyMatch(label -> Lookups.listBookedParts(feed, false).stream()
                                .anyMatch(part -> part.start().isBefore(label.end())
                                        && part.end().isAfter(label.end()))));
    }

    private static boolean isExtensionOfDelayedFeed(BrokerClient origin, Reservation named) {
        if (!isExtension(named)) {
            return false;
        }
        Instant start = origin.getFeed(named.feedId()).orElseThrow().start();
        return Lookups.streamSuccessors(origin, named.feedId())
                .anyMatch(first -> first.start().isBefore(start) && !first.end().isAfter(named.start()));
    }

    /** One failure does not stop the other releases. */
    private void releaseTargets(FederationClient federation, List<Target> targets, PrintWriter output) {
        Queue<BrokerException> failures = new ConcurrentLinkedQueue<>();
        List<Reservation> released = targets.stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_CALLS, target -> releaseTarget(target, failures)))
                .flatMap(List::stream)
                .toList();
        if (id != null && !failures.isEmpty()) {
            throw failures.element();
        }
        if (id != null && released.size() == 1) {
            printReservation(federation, released.getFirst(), output);
        } else {
            printReservations(federation, released.stream(), output);
        }
        if (!json) {
            String currency = federation.getDirectory().currency();
            output.println("Released: " + released.size() + "; credit: "
                    + Formats.formatTotal(released.stream().map(Reservation::creditMicros), currency));
            targets.stream()
                    .filter(target -> !target.whole())
                    .flatMap(target -> target.origin().getFeed(target.id()).stream())
                    .filter(Lookups::isUnfinished)
                    .forEach(feed -> output.println(
                            Formats.escapeControlCharacters("Still booked and charged until you release them too: "
                                    + String.join(
                                            ", ", Lists.transform(feed.reservations(), Reservation::requestId)))));
        }
        if (!failures.isEmpty()) {
            throw new CommandException("%d of %d releases are not complete; repeat this command. First cause: "
                            .formatted(failures.size(), targets.size())
                    + failures.element().getMessage());
        }
    }

    /** Returns the released reservations with their credits. Releasing one again only returns its document. */
    private static List<Reservation> releaseTarget(Target target, Queue<BrokerException> failures) {
        try {
            if (target.whole()) {
                target.origin().releaseFeed(target.id());
            }
            return target.parts().stream()
                    .map(part -> target.origin().release(part.requestId()))
                    .toList();
        } catch (BrokerException failure) {
            failures.add(failure);
            return List.of();
        }
    }

    private void printRefunds(List<Target> targets, String currency, PrintWriter output) {
        List<Long> credits = targets.stream()
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_CALLS,
                        target -> target.whole()
                                ? target.origin().getFeedRefund(target.id())
                                : target.origin()
                                        .getRefund(target.parts().getFirst().requestId())))
                .map(Refund::creditMicros)
                .toList();
        TextTable table = new TextTable("request ID", "refund");
        for (int index = 0; index < targets.size(); index++) {
            String requestId = targets.get(index).id();
            table.addRow(requestId, Formats.formatMoney(credits.get(index), currency));
            if (json) {
                output.println(Json.write(Map.of("request_id", requestId, "credit_micros", credits.get(index))));
            }
        }
        if (!json) {
            table.print(output, "");
            output.println("Nothing was released. Refund now: " + Formats.formatTotal(credits.stream(), currency));
        }
    }
}
