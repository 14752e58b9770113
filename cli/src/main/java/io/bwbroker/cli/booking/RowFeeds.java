package io.bwbroker.cli.booking;

import com.google.common.collect.Range;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.text.Labels;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.WrittenOffException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Decides which feeds belong to a schedule's row. The outcome of an ID is final, so a row that is booked again after a
 * refusal or a release has a feed named {@code ID:r1}, {@code ID:r2} and so on. A desk may choose such an ID too, so the ID only
 * says where to look, and the feed's label decides.
 */
public final class RowFeeds {
    public static final String BACKUP_SUFFIX = ":backup";

    /** Starts the IDs of the groups that {@code book} sends. */
    public static final String GROUP_ID_PREFIX = "book:";

    /** In release afa51d9, has the row ID of a feed that was booked again. */
    private static final String LEGACY_ROW_ID_LABEL = Labels.RESERVED_PREFIX + "feed";

    private static final Pattern RETRY_SUFFIX = Pattern.compile(":r([1-9]\\d{0,8})$");

    private RowFeeds() {}

    /** Returns the feeds that the row has had at {@code origin}, oldest first, up to the one that has a booked primary. */
    public static List<Feed> fetchFeeds(BrokerClient origin, String rowId) {
        List<Feed> feeds = new ArrayList<>();
        for (int retry = 0; feeds.isEmpty() || !hasPrimary(feeds.getLast()); retry++) {
            String id = Lookups.createRetryId(rowId, retry);
            Optional<Feed> feed = Lookups.findFeed(origin, id);
            if (feed.isEmpty() && !Lookups.isUsed(origin, id)) {
                break;
            }
            feed.filter(found -> found.feedId().equals(id) && belongsToRow(origin, found, rowId))
                    .ifPresent(feeds::add);
        }
        return feeds;
    }

    /** Returns the earlier feeds of the row of {@code feed} whose extra time it has taken over. */
    static List<Feed> fetchPredecessors(FederationClient federation, Feed feed) {
        RowLabel.Lineage lineage = RowLabel.getLineage(feed.mergeLabels());
        if (lineage.firstGeneration() >= lineage.generation()) {
            return List.of();
        }
        Range<Integer> generations = Range.closedOpen(lineage.firstGeneration(), lineage.generation());
        String rowId = RowLabel.hasRowId(feed.mergeLabels(), feed.feedId())
                ? feed.feedId()
                : RETRY_SUFFIX.matcher(feed.feedId()).replaceFirst("");
        List<Feed> predecessors = federation.callAllOrigins(origin -> fetchFeeds(origin, rowId)).values().stream()
                .flatMap(List::stream)
                .filter(earlier -> generations.contains(
                                RowLabel.getLineage(earlier.mergeLabels()).generation())
                        && (isAdoptedAndReleased(earlier)
                                || Objects.equals(
                                        earlier.mergeLabels().get(Labels.SCHEDULE),
                                        feed.mergeLabels().get(Labels.SCHEDULE))))
                .toList();
        if (predecessors.size() < lineage.generation() - lineage.firstGeneration()
                && !federation.listOmittedOrigins().isEmpty()) {
            throw new CommandException("%s did not answer, and may have an earlier feed of the row %s"
                    .formatted(String.join(", ", federation.listOmittedOrigins()), rowId));
        }
        return predecessors;
    }

    /** Returns whether a sync has released {@code feed} before it had the label of its schedule, which a release cannot add. */
    static boolean isAdoptedAndReleased(Feed feed) {
        return feed.isReleased()
                && feed.changedBy().startsWith(GROUP_ID_PREFIX)
                && !feed.mergeLabels().containsKey(Labels.SCHEDULE);
    }

    /** Returns whether the request {@code id}, whatever its outcome, was sent to book the row {@code rowId} again. */
    public static boolean isRetryOfRow(BrokerClient origin, String id, String rowId) {
        if (!getFirstRetryId(id).equals(Lookups.createRetryId(rowId, 1))) {
            return false;
        }
        return Lookups.findFeed(origin, id)
                .map(feed -> belongsToRow(origin, feed, rowId))
                .or(() -> Lookups.findReservation(origin, id)
                        .map(request -> belongsToRow(origin, id, request.labels(), request.createdAt(), rowId)))
                .orElse(false);
    }

    /** Returns {@code ID:r1} for {@code ID:rN}, and any other {@code id} as it is. */
    public static String getFirstRetryId(String id) {
        return RETRY_SUFFIX.matcher(id).replaceFirst(":r1");
    }

    public static boolean hasPrimary(Feed feed) {
        return !Lookups.listBookedParts(feed, false).isEmpty();
    }

    /** Returns whether a sync has requested {@code reservation}. That of afa51d9 named its changes like retries. */
    public static boolean isSyncRequest(Reservation reservation) {
        return (reservation.groupId() != null && reservation.groupId().startsWith(GROUP_ID_PREFIX))
                || (RETRY_SUFFIX.matcher(reservation.requestId()).find()
                        && reservation.labels().containsKey(Labels.SCHEDULE));
    }

    /** The ID of {@code feed} is {@code rowId} or one of its retry IDs. */
    public static boolean belongsToRow(BrokerClient origin, Feed feed, String rowId) {
        return belongsToRow(origin, feed.feedId(), feed.mergeLabels(), feed.createdAt(), rowId);
    }

    private static boolean belongsToRow(
            BrokerClient origin, String id, Map<String, String> labels, Instant createdAt, String rowId) {
        return RowLabel.parseLabel(labels)
                .map(label -> label.hasValue(RowLabel.ID_COLUMN, rowId))
                .or(() -> Optional.ofNullable(labels.get(LEGACY_ROW_ID_LABEL)).map(rowId::equals))
                .orElseGet(() -> id.equals(rowId)
                        || (labels.containsKey(Labels.SCHEDULE) && followsPredecessor(origin, id, createdAt, rowId)));
    }

    /** Release adc90eb stored no row ID. It requested a retry only after the previous ID was refused or released. */
    private static boolean followsPredecessor(BrokerClient origin, String id, Instant createdAt, String rowId) {
        Matcher suffix = RETRY_SUFFIX.matcher(id);
        String previousId = Lookups.createRetryId(rowId, suffix.find() ? Integer.parseInt(suffix.group(1)) - 1 : 0);
        if (!Lookups.isUsed(origin, previousId)) {
            return false;
        }
        try {
            Reservation previous = Lookups.fetchSuccessor(origin, previousId);
            return !previous.isConfirmed()
                    || (previous.releasedAt() != null && !previous.releasedAt().isAfter(createdAt));
        } catch (WrittenOffException _) {
            return true;
        }
    }
}
