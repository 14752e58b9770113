package io.bwbroker.core.migration;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.bwbroker.core.model.feed.DiverseRoutes;
import io.bwbroker.core.model.feed.FeedEditor;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.RecoveredIntents;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Derives feeds from stored reservations, by applying their confirmations and releases again in the order in which they happened. */
public final class FeedReplay {
    /**
     * A reservation that refers to no other, and all that refer to it, directly or through others.
     *
     * @param memberIds those of {@code descendants} that belong to a feed. A pending reservation joins it when it is confirmed.
     * @param fixedFeedIds the reservations that start a feed in any case
     * @param creditTimesMs by request ID. They order the releases, whose own times are whole seconds.
     */
    public record Tree(
            Reservation root,
            Collection<Reservation> descendants,
            Set<String> memberIds,
            Set<String> fixedFeedIds,
            Map<String, Long> creditTimesMs) {}

    /** {@code index} is greater than that of the reservation that {@code row} refers to. */
    private record Step(Reservation row, long timeMs, boolean isConfirmation, boolean isBackup, int index) {}

    private final Tree tree;
    private final boolean keepsFeedIds;
    private final boolean keepsLegIds;
    private final Map<String, Reservation> assignedById = new HashMap<>();
    private final Map<String, FeedState> feedsById = new LinkedHashMap<>();

    /** {@code keepsFeedIds} and {@code keepsLegIds} apply to the backups that already have a feed. */
    public FeedReplay(Tree tree, boolean keepsFeedIds, boolean keepsLegIds) {
        this.tree = tree;
        this.keepsFeedIds = keepsFeedIds;
        this.keepsLegIds = keepsLegIds;
        for (Step step : listSteps()) {
            if (step.isConfirmation) {
                applyConfirmation(step.row);
            } else {
                applyRelease(getAssigned(step.row));
            }
        }
    }

    /** Returns {@code row}, which is in the tree, with its feed and leg. */
    public Reservation getAssigned(Reservation row) {
        return assignedById.getOrDefault(row.getRequestId(), row);
    }

    public List<FeedState> listFeeds() {
        return feedsById.values().stream()
                .map(feed -> {
                    // afa51d9 begins the release of a reservation before its replacement is confirmed.
                    FeedEditor editor = new FeedEditor(feed);
                    feed.reservations().forEach(member -> editor.putReservation(getAssigned(member)));
                    return editor.buildState(DiverseRoutes.NO_RISK_GROUPS);
                })
                .toList();
    }

    private List<Step> listSteps() {
        Set<String> requestIds =
                tree.descendants.stream().map(Reservation::getRequestId).collect(Collectors.toSet());
        ListMultimap<String, Reservation> childrenById = Multimaps.index(
                tree.descendants,
                row -> requestIds.contains(LegacyMembers.getParentId(row))
                        ? LegacyMembers.getParentId(row)
                        : tree.root.getRequestId());
        List<Step> steps = new ArrayList<>(List.of(new Step(tree.root, tree.root.getArrivalMs(), true, false, 0)));
        for (int index = 0; index < steps.size(); index++) {
            Step parent = steps.get(index);
            for (Reservation child : childrenById.get(parent.row.getRequestId())) {
                steps.add(new Step(
                        child,
                        Math.max(parent.timeMs, child.getArrivalMs()),
                        true,
                        parent.isBackup || LegacyMembers.isNewBackup(child),
                        steps.size()));
            }
        }
        for (Step confirmation : List.copyOf(steps)) {
            Reservation row = confirmation.row;
            if (isMember(row)
                    && !Reservations.isUnreleased(row)
                    && row.getReplacedBy().isEmpty()) {
                long timeMs = Math.clamp(
                        tree.creditTimesMs.getOrDefault(row.getRequestId(), Long.MAX_VALUE),
                        row.getReleasedAtS() * 1000,
                        row.getReleasedAtS() * 1000 + 999);
                steps.add(new Step(row, Math.max(timeMs, confirmation.timeMs + 1), false, false, steps.size()));
            }
        }
        // The members of a group have one time, and a backup is compared with the primary that it will have.
        steps.sort(Comparator.comparingLong(Step::timeMs)
                .thenComparing(Step::isConfirmation)
                .thenComparing(Step::isBackup)
                .thenComparingInt(Step::index));
        return steps;
    }

    private boolean isMember(Reservation row) {
        return row.getRequestId().equals(tree.root.getRequestId()) || tree.memberIds.contains(row.getRequestId());
    }

    private void applyConfirmation(Reservation row) {
        Reservation assigned = assignRow(row);
        assignedById.put(row.getRequestId(), assigned);
        if (!isMember(row)) {
            return;
        }
        Reservation member = assigned.toBuilder()
                .setPhase(Reservation.Phase.CONFIRMED)
                .clearReleasedAtS()
                .clearReplacedBy()
                .clearDisruptions()
                .build();
        FeedState feed = feedsById.get(Reservations.getFeedId(member));
        if (feed == null) {
            putFeed(FeedState.deriveFrom(member));
            return;
        }
        FeedEditor editor = new FeedEditor(feed);
        Reservation old = assignedById.get(row.getRequest().getReplaces());
        if (old != null && feed.feed().getRequestIdsList().contains(old.getRequestId())) {
            editor.putReservation(old);
        }
        if (member.hasIntent()) {
            new RecoveredIntents(editor).applyMemberIntent(member);
        }
        putFeed(editor.addMember(member, old).buildState(DiverseRoutes.NO_RISK_GROUPS));
    }

    private void applyRelease(Reservation released) {
        putFeed(new FeedEditor(Objects.requireNonNull(feedsById.get(Reservations.getFeedId(released))))
                .addRelease(released)
                .buildState(DiverseRoutes.NO_RISK_GROUPS));
    }

    private void putFeed(FeedState feed) {
        feedsById.put(feed.feed().getFeedId(), feed);
    }

    private Reservation assignRow(Reservation row) {
        Reservation parent = assignedById.get(LegacyMembers.getParentId(row));
        if (parent == null || row.hasIntent()) {
            return LegacyMembers.lacksFeed(row) ? LegacyMembers.startFeed(row) : row;
        }
        Reservation assigned = LegacyMembers.joinFeed(row, parent);
        if (!LegacyMembers.isNewBackup(row)) {
            return assigned;
        }
        FeedState feed = feedsById.get(assigned.getFeedId());
        boolean hasFeed = row.getFeedId().equals(assigned.getFeedId());
        if (feed == null
                || tree.fixedFeedIds.contains(row.getRequestId())
                || (feed.feed().getReleased() && !(hasFeed && keepsFeedIds))) {
            return LegacyMembers.startFeed(row);
        }
        return assigned.toBuilder()
                .setLegId(hasFeed && keepsLegIds ? row.getLegId() : LegacyMembers.selectLegId(row, feed))
                .build();
    }
}
