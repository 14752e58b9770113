package io.bwbroker.core.migration;

import com.google.common.collect.Maps;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.feed.FeedEditor;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.feed.Revisions;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.Decision;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.FeedTreeNode;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Compares the stored feeds of one tree with their {@link FeedReplay}, off the state thread. They are absent after format version 2,
 * and may be wrong after the migration of adc90eb. What a revision has set since then stays.
 */
final class FeedRepair {
    sealed interface Update {}

    record RowUpdate(Reservation stored, Reservation assigned) implements Update {}

    /** It is valid while the feed's row is {@code storedRow} and its reservations are {@code members}. */
    record FeedUpdate(@Nullable Feed storedRow, List<Reservation> members, FeedState feed) implements Update {}

    /** Every replacement of format version 2 has this field of {@code Reservation}, which is now reserved. */
    private static final int REPLACEMENT_COUNT_FIELD_NUMBER = 23;

    private final History history;
    private final FeedTrees trees;
    private final String customer;
    private final String rootId;
    private final Map<String, Reservation> rowsById = new TreeMap<>();
    private final Map<String, Long> creditTimesMs = new HashMap<>();
    private final Map<String, Feed> storedFeedsById = new HashMap<>();
    private final Set<String> memberIds = new HashSet<>();

    FeedRepair(History history, List<FeedTreeNode> nodes) {
        this.history = history;
        this.trees = new FeedTrees(history);
        this.customer = nodes.getFirst().getCustomer();
        this.rootId = nodes.getFirst().getRootId();
        loadRow(rootId);
        for (FeedTreeNode node : nodes) {
            loadRow(node.getRequestId());
            if (node.hasCreditMs()) {
                creditTimesMs.put(node.getRequestId(), node.getCreditMs());
            }
        }
    }

    /** The updates of the reservations precede those of their feeds. */
    List<Update> listUpdates() {
        Reservation root = rowsById.get(rootId);
        if (root == null || !trees.findRootId(root).equals(rootId) || !needsReplay(root)) {
            return List.of();
        }
        Map<String, List<FeedRevision>> revisionsByFeedId = new HashMap<>();
        storedFeedsById.keySet().forEach(feedId -> revisionsByFeedId.put(feedId, listRevisions(feedId)));
        List<FeedRevision> revisions =
                revisionsByFeedId.values().stream().flatMap(List::stream).toList();
        boolean keepsIntent = hasExplicitIntent(revisions) || hasLaterReplacement();
        Set<String> fixedFeedIds = new HashSet<>(
                Maps.filterValues(revisionsByFeedId, list -> !list.isEmpty()).keySet());
        rowsById.values().stream().filter(row -> !row.getMigrated()).forEach(row -> fixedFeedIds.add(row.getFeedId()));
        FeedReplay replay = new FeedReplay(
                new FeedReplay.Tree(
                        root,
                        rowsById.values().stream()
                                .filter(row -> !row.getRequestId().equals(rootId))
                                .toList(),
                        memberIds,
                        fixedFeedIds,
                        creditTimesMs),
                keepsIntent || !revisions.isEmpty(),
                keepsIntent);
        List<Update> updates = new ArrayList<>();
        for (FeedState replayed : addEmptyFeeds(replay.listFeeds())) {
            String feedId = replayed.feed().getFeedId();
            Feed stored = storedFeedsById.get(feedId);
            Feed feed = stored == null
                    ? replayed.feed()
                    : mergeFeeds(stored, replayed, revisionsByFeedId.getOrDefault(feedId, List.of()), keepsIntent);
            FeedEditor editor = new FeedEditor(new FeedState(feed, replayed.reservations()));
            List<Reservation> members = new ArrayList<>();
            for (Reservation row : rowsById.values()) {
                Reservation member = replay.getAssigned(row);
                if (!memberIds.contains(row.getRequestId())
                        || !Reservations.getFeedId(member).equals(feedId)) {
                    continue;
                }
                if (Reservations.isBooked(member)) {
                    member = stored == null ? member : replaceInheritedLimit(member, stored, feed);
                    editor.putReservation(member);
                    if (member.getDisruptionsCount() > 0 && (stored == null || LegacyMembers.lacksFeed(row))) {
                        editor.addOutage(member.getDisruptionsList().getLast());
                    }
                }
                members.add(member);
                if (!member.equals(row)) {
                    updates.add(new RowUpdate(row, member));
                }
            }
            if (!editor.getState().feed().equals(stored)) {
                updates.add(new FeedUpdate(
                        history.view().get(StoreKeys.createFeedKey(customer, feedId), Feed.parser()),
                        members,
                        editor.getState()));
            }
        }
        return updates;
    }

    /** A recovery can return a backup before its primary. The feed that it has started meanwhile keeps no reservation. */
    private Collection<FeedState> addEmptyFeeds(List<FeedState> replayed) {
        Map<String, FeedState> feedsById = new TreeMap<>();
        storedFeedsById.forEach((feedId, stored) -> feedsById.put(
                feedId,
                new FeedState(
                        stored.toBuilder()
                                .clearRequestIds()
                                .clearSettledMicros()
                                .setReleased(true)
                                .build(),
                        List.of())));
        replayed.forEach(feed -> feedsById.put(feed.feed().getFeedId(), feed));
        return feedsById.values();
    }

    private void loadRow(String requestId) {
        Reservation row = rowsById.containsKey(requestId) ? null : trees.findReservation(customer, requestId);
        if (row == null) {
            return;
        }
        rowsById.put(requestId, row);
        if (Reservations.wasConfirmed(row)) {
            memberIds.add(requestId);
        }
        loadFeed(Reservations.getFeedId(row));
        if (LegacyMembers.isNewBackup(row)) {
            loadFeed(requestId);
        }
    }

    private void loadFeed(String feedId) {
        FeedState feed = storedFeedsById.containsKey(feedId)
                ? null
                : FeedState.findStored(history.view()::get, customer, feedId);
        if (feed != null) {
            storedFeedsById.put(feedId, feed.feed());
            memberIds.addAll(feed.feed().getRequestIdsList());
            feed.feed().getRequestIdsList().forEach(this::loadRow);
        }
    }

    /** Returns whether the tree needs a feed's row, and has begun before format version 3. */
    private boolean needsReplay(Reservation root) {
        List<Reservation> members = rowsById.values().stream()
                .filter(row -> memberIds.contains(row.getRequestId())
                        && (LegacyMembers.hasParent(row)
                                || (Reservations.isBooked(row) && row.getDisruptionsCount() > 0)))
                .toList();
        if (members.isEmpty()) {
            // The row keeps the feed unreleased until its pending replacement is confirmed.
            return !root.getReplacedBy().isEmpty() && storedFeedsById.isEmpty();
        }
        return members.stream().anyMatch(this::isLegacyMember) || hasLegacyDecision(root);
    }

    /** The migration of adc90eb has marked no reservation, but unlike a confirmation it has not advanced {@code changed_ms}. */
    private boolean isLegacyMember(Reservation member) {
        Feed feed = storedFeedsById.get(Reservations.getFeedId(member));
        return feed == null
                || member.getMigrated()
                || !member.getRootRequestId().isEmpty()
                || member.getUnknownFields().hasField(REPLACEMENT_COUNT_FIELD_NUMBER)
                || (!feed.getFeedId().equals(member.getRequestId())
                        && !member.getRequest().getReroute()
                        && feed.getChangedMs() < member.getArrivalMs());
    }

    private boolean hasLegacyDecision(Reservation row) {
        AttemptRecord attemptRecord = row.getAttempt().isEmpty() ? null : history.findAttemptRecord(row.getAttempt());
        return attemptRecord != null
                && history.view()
                                .get(
                                        StoreKeys.Table.DECISION.createKey(attemptRecord
                                                .getHold()
                                                .getDecision()
                                                .getSeq()),
                                        Decision.parser())
                        != null;
    }

    /** Returns the confirmed revisions of a feed, in no order. */
    private List<FeedRevision> listRevisions(String feedId) {
        List<Group> groups = new ArrayList<>();
        history.view()
                .scan(
                        StoreKeys.createGroupKey(customer, Revisions.createGroupId(feedId, "")),
                        StoreKeys.createGroupKey(customer, Revisions.createGroupId(feedId, "\u007f")),
                        Group.parser(),
                        groups::add);
        return groups.stream()
                .filter(group -> memberIds.containsAll(group.getRequestIdsList()))
                .flatMap(group -> group.getChangesList().stream())
                .map(change -> change.getRevision())
                .toList();
    }

    /** Returns whether a revision, a feed's release or a receipt has set an intent, which the reservations then no longer determine. */
    private boolean hasExplicitIntent(List<FeedRevision> revisions) {
        // adc90eb sets neither `deleted` nor `migrated`.
        boolean mayBeDeleted =
                rowsById.values().stream().noneMatch(row -> Reservations.isUnreleased(row) || row.getMigrated());
        return rowsById.values().stream().anyMatch(row -> row.hasIntent() || row.hasGroupRelease())
                || revisions.stream()
                        .anyMatch(revision -> revision.getSerializedSize() > 0 && !Revisions.hasOnlyTerms(revision))
                || storedFeedsById.values().stream()
                        .anyMatch(feed -> feed.getDeleted()
                                || (mayBeDeleted && feed.getReleased() && feed.getChangedMs() > 0)
                                || hasRecoveredSettings(feed));
    }

    /** The replay would apply today's rules to a replacement that adc90eb has confirmed, and so change what its customer has seen. */
    private boolean hasLaterReplacement() {
        // Where this release has assigned a reservation, the stored feed is not that of adc90eb.
        return rowsById.values().stream()
                        .noneMatch(row -> memberIds.contains(row.getRequestId()) && LegacyMembers.isLegacy(row))
                && rowsById.values().stream()
                        .anyMatch(row -> memberIds.contains(row.getRequestId())
                                && row.getRequest().hasReplaces()
                                && row.getOriginalRequestId().isEmpty()
                                && !LegacyMembers.isLegacy(row)
                                && !row.getUnknownFields().hasField(REPLACEMENT_COUNT_FIELD_NUMBER));
    }

    private boolean hasRecoveredSettings(Feed feed) {
        return feed.getRecoveredIntentMs() > 0
                || feed.getReducedIntentMs() > 0
                || Deposits.getRow(history.view()::get, StoreKeys.createFeedKey(customer, feed.getFeedId()))
                                .getDepositId()
                        != 0;
    }

    private Feed mergeFeeds(Feed stored, FeedState state, List<FeedRevision> revisions, boolean keepsIntent) {
        Feed replayed = state.feed();
        Feed.Builder feed = stored.toBuilder()
                .clearRequestIds()
                .addAllRequestIds(replayed.getRequestIdsList())
                .setSettledMicros(replayed.getSettledMicros());
        if (keepsIntent) {
            feed.setReleased(stored.getDeleted()
                    || (state.listBooked().isEmpty() && (stored.getReleased() || replayed.getReleased())));
        } else {
            feed.setIntent(replayed.getIntent())
                    .setReleased(replayed.getReleased())
                    .setChangedMs(Math.max(stored.getChangedMs(), replayed.getChangedMs()));
        }
        if (!keepsIntent && revisions.isEmpty()) {
            feed.setChangedBy(replayed.getChangedBy()).clearLabels().putAllLabels(replayed.getLabelsMap());
        }
        // A recovery returns no revision, so the stored limit may be that of one.
        if (!hasRecoveredSettings(stored)
                && !hasLaterReplacement()
                && revisions.stream()
                        .noneMatch(revision -> revision.hasMaxPriceMicros()
                                || revision.getClearedFieldsList().contains("max_price_micros"))) {
            feed.clearMaxPriceMicros();
            if (replayed.hasMaxPriceMicros()) {
                feed.setMaxPriceMicros(replayed.getMaxPriceMicros());
            }
        }
        return feed.build();
    }

    /** A revision copies the feed's limit into what it buys, and the next one inherits it from there. */
    private static Reservation replaceInheritedLimit(Reservation booked, Feed stored, Feed repaired) {
        if (stored.getMaxPriceMicros() == repaired.getMaxPriceMicros()
                || (booked.getOriginalRequestId().isEmpty() && !booked.hasIntent())
                || !booked.getEffectiveRequest().hasMaxPriceMicros()
                || booked.getEffectiveRequest().getMaxPriceMicros() != stored.getMaxPriceMicros()) {
            return booked;
        }
        Reservation.Builder result = booked.toBuilder();
        result.getEffectiveRequestBuilder().clearMaxPriceMicros();
        if (repaired.hasMaxPriceMicros()) {
            result.getEffectiveRequestBuilder().setMaxPriceMicros(repaired.getMaxPriceMicros());
        }
        return result.build();
    }
}
