package io.bwbroker.cli.booking;

import static io.bwbroker.cli.support.text.ValueParser.parseOption;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.text.Formats;
import io.bwbroker.cli.support.text.Quantities;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.FeedRevision;
import io.bwbroker.client.Refusal;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import io.bwbroker.core.model.names.Identifiers;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "extend",
        description = "Extends feeds with their backups: all of an origin, or none. Exits 1 if that is refused.")
public final class ExtendCommand extends CustomerCommand {
    /** What one origin buys: revisions of {@code feedIds}, and {@code requests} for lone backups. {@code refusals} are of earlier runs. */
    private record Extensions(Set<String> feedIds, Map<String, ReservationRequest> requests, List<Refusal> refusals) {}

    /** An origin accepts a start up to 15 minutes in the past. */
    private static final Duration MAX_END_AGE = Duration.ofMinutes(15);

    @Parameters(
            index = "0",
            paramLabel = "NAME",
            description = "Your name for this extension. Repeating it extends no feed twice.")
    private String name = "";

    @Parameters(index = "1..*", paramLabel = "ID", description = REFERENCE_DESCRIPTION)
    private List<String> ids = new ArrayList<>();

    @Option(names = "--duration", required = true, paramLabel = "DURATION", description = "Such as 30m.")
    private String duration = "";

    @Mixin
    private LabelOptions labelOptions = new LabelOptions();

    private final Map<String, ReleaseHistory> historiesByOrigin = new HashMap<>();

    @Override
    int run(FederationClient federation, PrintWriter output) {
        if (!Identifiers.isValidRequestId(name)) {
            throw new CommandException("NAME must be ASCII letters, digits and . _ : -, but is '" + name + "'");
        }
        Duration extraTime = Objects.requireNonNull(parseOption("--duration", duration, Quantities::parseDuration));
        FeedRevision revision = FeedRevision.EMPTY.withExtraTime(extraTime);
        List<Feed> feeds = selectFeeds(federation);
        Set<String> refusals = new TreeSet<>();
        Map<String, Extensions> extensionsByOrigin = new TreeMap<>();
        for (Feed feed : feeds) {
            Extensions extensions = extensionsByOrigin.computeIfAbsent(
                    feed.origin(), _ -> new Extensions(new TreeSet<>(), new TreeMap<>(), new ArrayList<>()));
            BrokerClient origin = federation.getClient(feed.origin());
            String backupExtensionId = createBackupExtensionId(feed);
            Optional<Reservation> earlier = findExtension(origin, backupExtensionId)
                    .filter(extension -> extension.outcome() != Reservation.Outcome.PENDING)
                    .filter(_ -> origin.getRevision(feed.feedId(), name).isEmpty()
                            && findExtension(origin, feed.feedId() + ":" + name).isEmpty());
            earlier.map(Reservation::refusal).ifPresent(extensions.refusals::add);
            boolean separateBackup = isSeparateBackup(feed, feeds);
            if (earlier.isPresent() || (!separateBackup && hasInheritedExtension(federation, feed))) {
                continue;
            }
            if (separateBackup || hasCancelledPrimary(federation, feed)) {
                String backupId = Lookups.listBookedParts(feed, true).getFirst().requestId();
                extensions.requests.put(
                        backupExtensionId,
                        ReservationRequest.extending(backupId)
                                .duration(extraTime)
                                .build());
            } else {
                extensions.feedIds.add(feed.feedId());
            }
        }
        extensionsByOrigin.forEach(
                (origin, extensions) -> extendFeeds(federation.getClient(origin), extensions, revision)
                        .forEach(refusal -> refusals.add(describeRefusal(origin, refusal))));
        printFeeds(
                federation,
                feeds.stream().flatMap(feed -> federation.getClient(feed.origin()).getFeed(feed.feedId()).stream()),
                output);
        if (!json && !refusals.isEmpty()) {
            refusals.forEach(refusal -> output.println(Formats.escapeControlCharacters(refusal)));
            output.println(
                    "A refusal is final for this NAME and these feeds. Try a shorter --duration, or fewer feeds, under another NAME.");
        }
        if (ids.isEmpty()) {
            output.flush();
            SilentDomains.requireOrigins(federation, this::printWarning);
        }
        return refusals.isEmpty() ? 0 : 1;
    }

    private List<Feed> selectFeeds(FederationClient federation) {
        if (ids.isEmpty() == labelOptions.parseLabels().isEmpty()) {
            throw new CommandException("exactly one of ID and --label is required after NAME, as in: extend extra-time "
                    + name + " --duration " + duration);
        }
        if (!ids.isEmpty()) {
            return ids.stream()
                    .map(createResolver(federation)::resolveReferences)
                    .flatMap(List::stream)
                    .map(reference -> requireFeed(federation.getClient(reference.origin()), reference.requestId()))
                    .distinct()
                    .toList();
        }
        Instant earliestEnd = Instant.now().minus(MAX_END_AGE);
        List<Feed> feeds = labelOptions.requireFeeds(federation).stream()
                .filter(feed -> !feed.isReleased() && feed.end().isAfter(earliestEnd))
                .toList();
        if (feeds.isEmpty()) {
            SilentDomains.requireOrigins(federation, this::printWarning);
            throw new CommandException("every feed with that label is released, or ended over 15 minutes ago");
        }
        return feeds;
    }

    private static String describeRefusal(String origin, Refusal refusal) {
        return "Refused at " + origin + ": " + ReservationPrinter.describeRefusal(refusal);
    }

    /** Returns whether afa51d9 has booked the primary of {@code feed} again as another of {@code feeds}. A revision would buy it once more. */
    private static boolean isSeparateBackup(Feed feed, List<Feed> feeds) {
        return !RowFeeds.hasPrimary(feed)
                && !Lookups.listBookedParts(feed, true).isEmpty()
                && feeds.stream()
                        .anyMatch(other -> other.origin().equals(feed.origin())
                                && RowFeeds.getFirstRetryId(other.feedId())
                                        .equals(Lookups.createRetryId(feed.feedId(), 1)));
    }

    /** Returns whether only a backup remains of {@code feed}. Throws if its revision would buy any other time that the customer has released, or release the backup of such time. */
    private boolean hasCancelledPrimary(FederationClient federation, Feed feed) {
        BrokerClient origin = federation.getClient(feed.origin());
        ReleaseHistory history = historiesByOrigin.computeIfAbsent(feed.origin(), _ -> new ReleaseHistory(origin));
        if (!history.hasCancelledTime(feed)
                || origin.getRevision(feed.feedId(), name).isPresent()) {
            return false;
        }
        if (RowFeeds.hasPrimary(feed) || Lookups.listBookedParts(feed, true).isEmpty()) {
            throw new CommandException(
                    "nothing was extended, because a part of %s was released, and the extension would buy it again or release its backup. Extend one leg with reserve --extends, or complete the feed with Change in the console"
                            .formatted(feed.feedId()));
        }
        return true;
    }

    /** A sync carries extra time over when it books a row's feed at another origin, or again after a termination. */
    private boolean hasInheritedExtension(FederationClient federation, Feed feed) {
        return RowFeeds.fetchPredecessors(federation, feed).stream().anyMatch(earlier -> {
            BrokerClient origin = federation.getClient(earlier.origin());
            return origin.getRevision(earlier.feedId(), name)
                            .filter(revision -> revision.outcome() == Reservation.Outcome.CONFIRMED)
                            .isPresent()
                    || findExtension(origin, createBackupExtensionId(earlier))
                            .filter(Reservation::isConfirmed)
                            .isPresent();
        });
    }

    private String createBackupExtensionId(Feed feed) {
        return feed.feedId() + RowFeeds.BACKUP_SUFFIX + ":" + name;
    }

    private static Feed requireFeed(BrokerClient origin, String id) {
        return origin.getFeed(id)
                .orElseThrow(() -> new CommandException(
                        id + " is " + ReservationPrinter.describeStatus(Lookups.fetchReservation(origin, id))));
    }

    private static Optional<Reservation> findExtension(BrokerClient origin, String requestId) {
        return Optional.of(requestId)
                .filter(Identifiers::isValidRequestId)
                .flatMap(origin::get)
                .filter(extension -> extension.extendedRequestId() != null);
    }

    /** Extends the feeds that have no revision {@code name} yet, and returns the refusals of this run and of earlier ones. */
    private List<Refusal> extendFeeds(BrokerClient origin, Extensions extensions, FeedRevision revision) {
        Set<String> feedIds = extensions.feedIds;
        Map<String, ReservationRequest> requests = extensions.requests;
        List<Refusal> refusals = new ArrayList<>(extensions.refusals);
        Map<String, FeedRevision> revisions = new TreeMap<>();
        for (String feedId : feedIds) {
            boolean repeated = origin.getRevision(feedId, name).isPresent();
            // Earlier releases booked FEED:NAME without a revision.
            Optional<Reservation> earlier = repeated ? Optional.empty() : findExtension(origin, feedId + ":" + name);
            if (earlier.isPresent()) {
                earlier.map(Reservation::refusal).ifPresent(refusals::add);
            } else if (repeated || (feedIds.size() == 1 && requests.isEmpty() && refusals.isEmpty())) {
                Optional.ofNullable(origin.reviseFeed(feedId, name, revision).refusal())
                        .ifPresent(refusals::add);
            } else {
                revisions.put(feedId, revision.withRevisionId(name));
            }
        }
        if (!(revisions.isEmpty() && requests.isEmpty()) && refusals.isEmpty()) {
            String groupId = "extend:"
                    + Hashing.sha256().hashUnencodedChars(name + Sets.union(revisions.keySet(), requests.keySet()));
            Optional.ofNullable(
                            origin.reserveGroup(groupId, requests, revisions).refusal())
                    .ifPresent(refusals::add);
        }
        return refusals;
    }
}
