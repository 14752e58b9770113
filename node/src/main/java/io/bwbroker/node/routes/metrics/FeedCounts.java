package io.bwbroker.node.routes.metrics;

import com.google.common.collect.ImmutableMultiset;
import com.google.errorprone.annotations.Immutable;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.Page;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.node.documents.DocumentContext;
import io.bwbroker.proto.Feed;
import java.util.List;

/** The numbers of this origin's feeds that are not healthy, by their state. */
@Immutable
record FeedCounts(ImmutableMultiset<String> impairedStates, ImmutableMultiset<String> unprotectedStates) {
    private static final int PAGE_SIZE = 1024;

    /** Reads the row of every feed that has ever changed, so it must run on a worker thread. */
    static FeedCounts scanFeeds(History history, DocumentContext context) {
        ImmutableMultiset.Builder<String> impairedStates = ImmutableMultiset.builder();
        ImmutableMultiset.Builder<String> unprotectedStates = ImmutableMultiset.builder();
        long nowS = context.nowS();
        ByteString cursor = ByteString.EMPTY;
        while (cursor != null) {
            Page<Feed> page = history.listPage(
                    StoreKeys.Table.FEED,
                    Feed.parser(),
                    row -> StoreKeys.createFeedKey(row.getCustomer(), row.getFeedId()),
                    cursor,
                    PAGE_SIZE);
            for (Feed row : page.rows()) {
                FeedState feed = mayBeUnhealthy(row, nowS)
                        ? FeedState.findStored(history.view()::get, row.getCustomer(), row.getFeedId())
                        : null;
                if (feed != null) {
                    switch (feed.getHealth(context.topology(), nowS)) {
                        case IMPAIRED -> impairedStates.add(feed.getState(nowS));
                        case UNPROTECTED -> unprotectedStates.add(feed.getState(nowS));
                        case OK, UNRECOGNIZED -> {}
                    }
                }
            }
            cursor = page.nextCursor();
        }
        return new FeedCounts(impairedStates.build(), unprotectedStates.build());
    }

    void addTo(Exposition exposition) {
        Exposition.Family impaired = exposition.addGauges("impaired_feeds", "This origin's impaired feeds.");
        Exposition.Family unprotected = exposition.addGauges("unprotected_feeds", "This origin's unprotected feeds.");
        for (String state : List.of("active", "scheduled")) {
            impaired.addSample(impairedStates.count(state), "state", state);
            unprotected.addSample(unprotectedStates.count(state), "state", state);
        }
    }

    private static boolean mayBeUnhealthy(Feed row, long nowS) {
        return nowS < row.getIntent().getEndS()
                && (row.getReportedHealth() != Feed.Health.OK || row.getWatch().hasDueS());
    }
}
