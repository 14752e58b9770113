package io.bwbroker.core.origin.reroutes;

import com.google.protobuf.ByteString;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.requests.GroupSize;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.FeedChange;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.Reservation;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Keeps the confirmation of an open group within one log entry. It rewrites the reservations that the group changes, and {@link GroupSize} has
 * reserved room for only {@link Disruptions#MAX_COUNT} outages of each.
 */
final class OutageBudgets {
    /** An evicted budget is computed again from the stored rows. */
    private static final int MAX_BUDGET_COUNT = 1024;

    private final Feeds feeds;
    private final LeaderLog log;
    private final SequencedMap<ByteString, Long> freeBytesByGroupKey = new LinkedHashMap<>();

    OutageBudgets(Feeds feeds, LeaderLog log) {
        this.feeds = feeds;
        this.log = log;
    }

    /** Returns false if {@code stored} must not grow to {@code impaired} before an open change of its feed has its outcome. */
    boolean reserveGrowth(Reservation stored, Reservation impaired) {
        int addedBytes = impaired.getSerializedSize() - stored.getSerializedSize();
        if (impaired.getDisruptionsCount() <= Disruptions.MAX_COUNT || addedBytes <= 0) {
            return true;
        }
        List<ByteString> groupKeys =
                feeds.listOpenRequests(stored.getCustomer(), Reservations.getFeedId(stored)).stream()
                        .map(Reservation::getGroupId)
                        .distinct()
                        .map(groupId -> StoreKeys.createGroupKey(stored.getCustomer(), groupId))
                        .toList();
        while (freeBytesByGroupKey.size() >= MAX_BUDGET_COUNT) {
            freeBytesByGroupKey.pollFirstEntry();
        }
        for (ByteString key : groupKeys) {
            Group group = log.findGroup(key);
            if (group != null && freeBytesByGroupKey.computeIfAbsent(key, _ -> computeFreeBytes(group)) < addedBytes) {
                return false;
            }
        }
        groupKeys.forEach(key -> freeBytesByGroupKey.computeIfPresent(key, (_, freeBytes) -> freeBytes - addedBytes));
        return true;
    }

    private long computeFreeBytes(Group group) {
        List<Reservation> members = feeds.listReservations(group.getCustomer(), group.getRequestIdsList());
        Map<String, FeedState> feedsById = new HashMap<>();
        for (Reservation member : members) {
            Reservation old = feeds.findReplaced(member);
            if (old != null) {
                feedsById.computeIfAbsent(member.getFeedId(), _ -> feeds.getFeed(old));
            }
        }
        // A recovery may not have returned each feed yet.
        Group.Builder known = group.toBuilder().clearChanges();
        for (FeedChange change : group.getChangesList()) {
            Reservation named = feeds.findReservation(group.getCustomer(), change.getRequestId());
            if (named != null) {
                feedsById.computeIfAbsent(change.getFeedId(), _ -> feeds.getFeed(named));
                known.addChanges(change);
            }
        }
        return GroupSize.MAX_CONFIRMATION_BYTES
                - GroupSize.estimateConfirmationBytes(feeds, known.build(), members, feedsById);
    }
}
