package io.bwbroker.cli.booking;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.bwbroker.cli.booking.ReferenceResolver.Reference;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.TextTable;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.BrokerException;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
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
import java.util.stream.Stream;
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

    private record Result(List<Reservation> released, List<Long> creditsMicros) {
        Result(List<Reservation> released) {
            this(released, Lists.transform(released, part -> Objects.requireNonNullElse(part.creditMicros(), 0L)));
        }
    }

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
        if (id == null) {
            output.flush();
            SilentDomains.requireOrigins(federation, this::printWarning);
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
            if (onlyReservation && !present.isBooked() && isRowStartBooked(origin, named)) {
                throw new CommandException(
                        "nothing was released, because other reservations now carry the time of %s; `get %s` lists them"
                                .formatted(requestId, named.feedId()));
            }
            return present;
        }
        Feed feed = origin.getFeed(named.feedId()).orElseThrow();
        if (isExtraTime(feed, versions) && isIncludedInRow(feed, named)) {
            throw new CommandException(
                    "nothing was released, because the feed ends with its row, so %s is no extra time any more. To shorten the feed, edit the row"
                            .formatted(requestId));
        }
        if ((!present.isBooked() || isShortenedWithRow(versions)) && hasMergedExtraTime(federation, named)) {
            throw new CommandException(
                    "nothing was released, because a sync has merged %s into the feed's other time. To cancel the extra time, use book --sync --overwrite"
                            .formatted(requestId));
        }
        // Only the origin knows which time of its own replacements is the extra time.
        return versions.reversed().stream()
                .filter(version -> !Lookups.isMadeByOrigin(version))
                .findFirst()
                .orElse(named);
    }

    /** Returns whether {@code feed} has extra time under the ID of one of {@code versions}. */
    private static boolean isExtraTime(Feed feed, List<Reservation> versions) {
        List<String> requestIds = Lists.transform(versions, Reservation::requestId);
        if (feed.segments().stream().anyMatch(segment -> requestIds.contains(segment.requestId()))) {
            return true;
        }
        // The previous release reports no segments, and has stored no ID for some.
        return (feed.segments().isEmpty()
                        || feed.segments().stream()
                                .anyMatch(segment -> segment.kind().equals("extra") && segment.requestId() == null))
                && versions.size() > 1
                && versions.getLast().isBooked()
                && startsAfterRow(versions.getFirst())
                && !feed.changedBy().matches("release-\\d+");
    }

    /** Tells extra time from a backup. A replaced {@code reservation} keeps the row of that time in its labels. */
    private static boolean startsAfterRow(Reservation reservation) {
        return !reservation.requestId().endsWith(RowFeeds.BACKUP_SUFFIX)
                && RowLabel.parseLabel(reservation.labels()).stream()
                        .anyMatch(label -> !reservation.start().isBefore(label.end()));
    }

    /** Returns whether the leg of {@code reservation} has a booked part that starts with its row. */
    private static boolean isRowStartBooked(BrokerClient origin, Reservation reservation) {
        Feed feed = origin.getFeed(reservation.feedId()).orElseThrow();
        return RowLabel.parseLabel(feed.mergeLabels()).stream()
                .anyMatch(label -> listLegParts(feed, reservation).stream()
                        .anyMatch(part -> part.start().equals(label.start())));
    }

    /** Returns whether the leg of {@code extension} has exactly its row's times, apart from moves. */
    private static boolean isIncludedInRow(Feed feed, Reservation extension) {
        List<Reservation> parts = listLegParts(feed, extension);
        return !parts.isEmpty()
                && RowLabel.parseLabel(feed.mergeLabels()).stream()
                        .flatMap(label -> Stream.concat(
                                        Stream.of(Shift.ZERO),
                                        Stream.ofNullable(label.baseline()).map(Shift.of(feed)::minus))
                                .flatMap(shift ->
                                        label
                                                .computeExtraTime(
                                                        feed.start(),
                                                        parts.getLast().end(),
                                                        shift)
                                                .stream()))
                        .anyMatch(Duration::isZero);
    }

    /** Returns whether a sync has cut one of {@code versions} for a shorter row. The origin then counts too little as extra time. */
    private static boolean isShortenedWithRow(List<Reservation> versions) {
        return Streams.zip(
                        versions.stream(),
                        versions.stream().skip(1),
                        (old, next) -> RowFeeds.isSyncRequest(next)
                                && next.end().isBefore(old.end())
                                && getRowDuration(next).compareTo(getRowDuration(old)) < 0)
                .anyMatch(shortened -> shortened);
    }

    private static Duration getRowDuration(Reservation reservation) {
        return RowLabel.parseLabel(reservation.labels())
                .map(label -> Duration.between(label.start(), label.end()))
                .orElse(Duration.ZERO);
    }

    /** Returns the booked reservations of {@code feed} that have the role of {@code reservation}. */
    private static List<Reservation> listLegParts(Feed feed, Reservation reservation) {
        return Lookups.listBookedParts(feed, "backup".equals(reservation.role()));
    }

    private static boolean isExtension(Reservation reservation) {
        return reservation.replaces() == null && !reservation.requestId().equals(reservation.feedId());
    }

    /** Returns whether one reservation carries both the end of the row of {@code extension} and later time. The row may have a new feed. */
    private boolean hasMergedExtraTime(FederationClient federation, Reservation extension) {
        String argument = Objects.requireNonNull(id);
        String suffix = extension.requestId().replaceFirst("^" + Pattern.quote(extension.feedId()), "");
        if (suffix.equals(RowFeeds.BACKUP_SUFFIX) || !suffix.startsWith(":") || !argument.endsWith(suffix)) {
            return false;
        }
        Reference row =
                createResolver(federation).resolveReference(argument.substring(0, argument.length() - suffix.length()));
        return federation.getClient(row.origin()).getFeed(row.requestId()).stream()
                .anyMatch(feed -> RowLabel.parseLabel(feed.mergeLabels()).stream()
                        .anyMatch(label -> listLegParts(feed, extension).stream()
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
        List<Result> results = targets.stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_CALLS, target -> releaseTarget(target, failures)))
                .toList();
        List<Reservation> released =
                results.stream().flatMap(result -> result.released().stream()).toList();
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
                    + Formats.formatTotal(
                            results.stream().flatMap(result -> result.creditsMicros().stream()), currency));
            targets.stream()
                    .filter(target -> !target.whole())
                    .flatMap(target -> target.origin().getFeed(target.id()).stream())
                    .filter(Lookups::isReleasable)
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
    private static Result releaseTarget(Target target, Queue<BrokerException> failures) {
        try {
            if (target.whole()) {
                target.origin().releaseFeed(target.id());
            } else if (target.parts().getFirst().replacedBy() != null) {
                return releaseReplacedPart(target.origin(), target.parts().getFirst());
            }
            return new Result(target.parts().stream()
                    .map(part -> target.origin().release(part.requestId()))
                    .toList());
        } catch (BrokerException failure) {
            failures.add(failure);
            return new Result(List.of());
        }
    }

    /** The document of {@code part} has the credit of its replacement, so only the feed shows the effect of this release. */
    private static Result releaseReplacedPart(BrokerClient origin, Reservation part) {
        Feed before = origin.getFeed(part.feedId()).orElseThrow();
        origin.release(part.requestId());
        Feed after = origin.getFeed(part.feedId()).orElseThrow();
        List<String> keptIds = after.reservations().stream()
                .filter(Reservation::isBooked)
                .map(Reservation::requestId)
                .toList();
        List<Reservation> released = before.reservations().stream()
                .map(Reservation::requestId)
                .filter(requestId -> !keptIds.contains(requestId))
                .map(requestId -> Lookups.fetchReservation(origin, requestId))
                .toList();
        if (!released.isEmpty()) {
            return new Result(released, List.of(before.netMicros() - after.netMicros()));
        }
        // A repetition shows the earlier result, unless the successor carries the time that was kept.
        Reservation successor = Lookups.fetchSuccessor(origin, part.requestId());
        return new Result(successor.isBooked() ? List.of() : List.of(successor));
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
