package io.bwbroker.core.migration;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.Page;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.FeedTreeNode;
import io.bwbroker.proto.LedgerEntry;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The index by which {@link FeedMigration} finds all reservations that refer to one root. It runs off the state thread. */
record FeedTrees(History history) {
    /** Most rows are plain reservations, which never reach the state thread. */
    private static final int SCANNED_ROW_COUNT = 32 * Sweep.PAGE_SIZE;

    /** Returns the nodes that the index lacks. A reservation with an outage needs the row of its feed, so that the origin watches it. */
    Page<FeedTreeNode> listMissingNodes(ByteString cursor) {
        Page<Reservation> page = history.listPage(
                Table.RESERVATION, Reservation.parser(), Reservations::createKey, cursor, SCANNED_ROW_COUNT);
        return new Page<>(
                page.rows().stream()
                        .filter(row -> LegacyMembers.hasParent(row)
                                ? row.getPhase() != Reservation.Phase.REFUSED
                                : Reservations.isBooked(row) && row.getDisruptionsCount() > 0)
                        .map(this::createNode)
                        .filter(node -> findStored(node) == null)
                        .toList(),
                page.nextCursor());
    }

    /** Returns the nodes whose {@code credit_ms} the index lacks. */
    Page<FeedTreeNode> listCreditedNodes(String domainId, ByteString cursor) {
        Page<LedgerEntry> page = history.listPage(
                Table.CREDIT,
                LedgerEntry.parser(),
                credit -> Table.CREDIT.createKey(credit.getSeq()),
                cursor,
                SCANNED_ROW_COUNT);
        List<FeedTreeNode> nodes = new ArrayList<>();
        for (LedgerEntry credit : page.rows()) {
            List<String> ids = Splitter.on('/').limit(3).splitToList(credit.getReservationId());
            Reservation row = ids.getFirst().equals(domainId) ? findReservation(ids.get(1), ids.get(2)) : null;
            if (row != null && row.getReplacedBy().isEmpty()) {
                FeedTreeNode node = createNode(row).toBuilder()
                        .setCreditMs(credit.getTimeMs())
                        .build();
                if (hasTree(node) && !node.equals(findStored(node))) {
                    nodes.add(node);
                }
            }
        }
        return new Page<>(nodes, page.nextCursor());
    }

    /** Returns the nodes of the next trees, each tree whole. */
    Page<List<FeedTreeNode>> listTrees(ByteString cursor) {
        List<List<FeedTreeNode>> trees = new ArrayList<>();
        int[] nodeCount = {0};
        boolean exhausted = history.view()
                .scanAll(
                        cursor.isEmpty() ? Table.FEED_TREE.getFirstKey() : cursor,
                        Table.FEED_TREE.getEndKey(),
                        FeedTreeNode.parser(),
                        node -> {
                            if (trees.isEmpty()
                                    || !StoreKeys.createFeedTreeEndKey(node)
                                            .equals(StoreKeys.createFeedTreeEndKey(
                                                    trees.getLast().getFirst()))) {
                                if (nodeCount[0] >= 4 * Sweep.PAGE_SIZE) {
                                    return false;
                                }
                                trees.add(new ArrayList<>());
                            }
                            nodeCount[0]++;
                            return trees.getLast().add(node);
                        });
        return new Page<>(
                trees,
                exhausted
                        ? null
                        : StoreKeys.createFeedTreeEndKey(trees.getLast().getFirst()));
    }

    @Nullable
    Reservation findReservation(String customer, String requestId) {
        return requestId.isEmpty()
                ? null
                : history.view().get(StoreKeys.createReservationKey(customer, requestId), Reservation.parser());
    }

    /** The result does not depend on which rows have their feed, which is only a shortcut. */
    String findRootId(Reservation row) {
        // After a restore has lost a reservation, its request ID can be used again for one that names its own backup.
        Set<String> visitedIds = new HashSet<>();
        Reservation root = row;
        for (Reservation next = row; next != null && visitedIds.add(next.getRequestId()); ) {
            root = next;
            next = findReservation(
                    root.getCustomer(),
                    Reservations.getFeedId(root).equals(root.getRequestId())
                            ? LegacyMembers.getParentId(root)
                            : root.getFeedId());
        }
        return root.getRequestId();
    }

    private FeedTreeNode createNode(Reservation row) {
        return FeedTreeNode.newBuilder()
                .setCustomer(row.getCustomer())
                .setRootId(findRootId(row))
                .setRequestId(row.getRequestId())
                .build();
    }

    private @Nullable FeedTreeNode findStored(FeedTreeNode node) {
        return history.view().get(StoreKeys.createFeedTreeKey(node), FeedTreeNode.parser());
    }

    private boolean hasTree(FeedTreeNode node) {
        return !history.view()
                .scanAll(
                        StoreKeys.createFeedTreeKey(
                                node.toBuilder().clearRequestId().build()),
                        StoreKeys.createFeedTreeEndKey(node),
                        FeedTreeNode.parser(),
                        _ -> false);
    }
}
