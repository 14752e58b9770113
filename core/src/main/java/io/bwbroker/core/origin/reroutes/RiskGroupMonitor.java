package io.bwbroker.core.origin.reroutes;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.Page;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.LogRecord;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Reports the feeds whose legs have begun or ceased to share a risk group. It sweeps all feeds after each change of the directory's
 * groups, and then logs their digest, so that a new leader repeats only an unfinished pass.
 */
public final class RiskGroupMonitor {
    private static final long UNKNOWN_DIGEST = -1;

    private final DomainState state;
    private final LeaderLog log;
    private final Feeds feeds;
    private final BooleanSupplier operating;
    private final Sweep<Feed> sweep;

    /** The directory that {@link #startPassIfDue} has last compared. */
    private Directory directory = Directory.getDefaultInstance();

    /** The digest of the groups with which the last pass has begun, or is to begin. */
    private long digest;

    /** Nothing is reported while {@code operating} is false. */
    public RiskGroupMonitor(DomainState state, StoreReader reader, Feeds feeds, BooleanSupplier operating) {
        this.state = state;
        this.log = reader.log();
        this.feeds = feeds;
        this.operating = operating;
        this.digest = state.getHeaderView().getRiskGroupsDigest();
        this.sweep = new Sweep<>(reader, () -> RiskGroupMonitor::readPage, this::visitRow);
        sweep.setCompletionListener(() -> logDigest(digest));
    }

    /** It is cheap while the directory is the same instance. */
    @SuppressWarnings("ReferenceEquality")
    public void startPassIfDue() {
        Directory present = state.getConfig().getMessage().getDirectory();
        if (present == directory || !operating.getAsBoolean() || !feeds.isIndexed()) {
            return;
        }
        directory = present;
        long presentDigest = computeDigest(present);
        if (presentDigest != digest) {
            digest = presentDigest;
            // The groups may change back before this pass ends, and a new leader must then still repeat it.
            logDigest(UNKNOWN_DIGEST);
            sweep.start();
        }
    }

    private void logDigest(long value) {
        if (value != state.getHeaderView().getRiskGroupsDigest()) {
            log.append(LogRecord.newBuilder().setRiskGroupsDigest(value));
        }
    }

    private static Page<Feed> readPage(History history, ByteString cursor) {
        return history.listPage(
                StoreKeys.Table.FEED,
                Feed.parser(),
                row -> StoreKeys.createFeedKey(row.getCustomer(), row.getFeedId()),
                cursor,
                Sweep.PAGE_SIZE);
    }

    private void visitRow(Feed row) {
        if (row.getIntent().getBackupsCount() > 0
                && !row.getReleased()
                && row.getIntent().getEndS() > feeds.getNowS()) {
            sweep.suspend();
            feeds.prefetch(row.getCustomer(), List.of(row.getFeedId()), () -> {
                reportHealth(row);
                sweep.resume();
            });
        }
    }

    /** The confirmation of a recovered commit reports the health itself. */
    private void reportHealth(Feed row) {
        FeedState feed = feeds.findStored(row.getCustomer(), row.getFeedId());
        if (feed == null || feed.reservations().stream().anyMatch(Reservations::isCommitting)) {
            return;
        }
        LogRecord.Builder record = feeds.createRecord(
                feed, Event.newBuilder().setCause("risk_group").build());
        if (record.getFeed().getEventsCount() > 0) {
            log.append(record).markAwaited();
        }
    }

    /** It is 0 without a group, and independent of the order of the links. */
    private static long computeDigest(Directory directory) {
        return directory.getDomainsList().stream()
                .flatMap(domain -> domain.getLinksList().stream())
                .flatMap(link -> link.getRiskGroupsList().stream().map(group -> link.getId() + '/' + group))
                .mapToLong(member -> Hashing.murmur3_128()
                        .hashString(member, StandardCharsets.UTF_8)
                        .asLong())
                .sum();
    }
}
