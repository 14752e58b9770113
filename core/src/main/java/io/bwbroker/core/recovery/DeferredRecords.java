package io.bwbroker.core.recovery;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.RecoveryReport.Conflict;
import io.bwbroker.core.model.ledger.History;
import io.bwbroker.core.model.ledger.Page;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.model.store.StoreKeys.Table;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.RecentAttemptRecords;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.AttemptRecord;
import io.bwbroker.proto.BlockedLink;
import io.bwbroker.proto.BorderRecord;
import io.bwbroker.proto.DeferredRecord;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.RecoveryState;
import io.bwbroker.proto.ReservationRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The authentic records that cannot be imported yet, because they depend on another record or do not fit. They are rows of the
 * store, and are retried in passes. Meanwhile the domain sells nothing on their links, and does not reuse their request IDs.
 */
final class DeferredRecords {
    static final int MAX_REPORTED_COUNT = 100;

    /** With this many, every feed counts as incomplete. */
    private static final int MAX_FEED_COUNT = 65_536;

    /** What a set of deferred records concerns. */
    private static final class Summary {
        final Set<String> neighbourIds = new TreeSet<>();
        final Set<ByteString> feedKeys = new HashSet<>();
        final Map<String, BlockedLink> blockedLinks = new TreeMap<>();
        final SetMultimap<String, String> otherEndsByLink = HashMultimap.create();
        final List<Conflict> conflicts = new ArrayList<>();
        final List<Conflict> dependents = new ArrayList<>();
        /** The latest records of each border, newest first. */
        final ListMultimap<String, VerifiedRecord> recentByNeighbour = ArrayListMultimap.create();

        void addRecentRecord(String neighbourId, VerifiedRecord record) {
            List<VerifiedRecord> recent = recentByNeighbour.get(neighbourId);
            recent.add(record);
            recent.sort(Comparator.comparingLong(VerifiedRecord::getTimeMs).reversed());
            if (recent.size() > RecentAttemptRecords.MAX_ATTEMPT_RECORD_COUNT) {
                recent.removeLast();
            }
        }

        /** Whether feedKeys may lack a feed. It is not replicated. */
        boolean omitsFeeds;

        void blockLink(BlockedLink link) {
            blockedLinks.merge(
                    link.getLink(),
                    link,
                    (a, b) -> a.toBuilder()
                            .setStartS(Math.min(a.getStartS(), b.getStartS()))
                            .setEndS(Math.max(a.getEndS(), b.getEndS()))
                            .build());
        }
    }

    private final LeaderLog log;
    private final BorderRecords records;
    private final Function<VerifiedRecord, @Nullable ImportFailure> importer;
    private final Sweep<DeferredRecord> sweep;

    /** Covers every row, and may cover some that are gone. */
    private Summary summary = new Summary();
    /** Covers the rows that the running pass has kept, and those added since it began. Null between passes. */
    private @Nullable Summary passSummary;
    /** Whether a record may have become importable since the last pass began. */
    private boolean changed = true;

    private boolean settled;

    /** As {@code changed}, but ignores the pages of the scans, which may keep arriving. */
    private boolean unblocked = true;

    private boolean drained;
    private long deferredCount;

    DeferredRecords(
            DomainState state,
            StoreReader reader,
            BorderRecords records,
            Function<VerifiedRecord, @Nullable ImportFailure> importer) {
        this.log = reader.log();
        this.records = records;
        this.importer = importer;
        sweep = new Sweep<>(reader, () -> DeferredRecords::readPage, this::retryRecord);
        sweep.setCompletionListener(this::finishPass);
        RecoveryState stored = state.getHeader().getRecovery();
        deferredCount = stored.getDeferredCount();
        summary.neighbourIds.addAll(stored.getDeferringNeighboursList());
        stored.getBlockedLinksList().forEach(summary::blockLink);
        summary.omitsFeeds = !isEmpty();
    }

    boolean isEmpty() {
        return summary.neighbourIds.isEmpty();
    }

    boolean hasRecordsOf(String neighbourId) {
        return summary.neighbourIds.contains(neighbourId);
    }

    /** Returns whether every record was retried, without success, since the last change. */
    boolean isSettled() {
        return settled || isEmpty();
    }

    boolean containsRequest(String customer, String requestId) {
        return !isEmpty() && findRow(StoreKeys.createReservationKey(customer, requestId)) != null;
    }

    boolean containsAttempt(LocalAttempt local) {
        return summary.neighbourIds.stream().anyMatch(id -> findRow(createKey(id, local)) != null);
    }

    /** Returns the deferred records of {@code local}, which does not originate here. The downstream one has more of its receipts, and comes first. */
    List<VerifiedRecord> listRecords(LocalAttempt local) {
        return Stream.of(local.getDownstreamDomain(), local.getUpstreamDomain())
                .filter(this::hasRecordsOf)
                .flatMap(id -> Stream.ofNullable(findRow(createKey(id, local))))
                .map(row -> records.verifyDeferredRecord(row))
                .toList();
    }

    /** Returns whether a reservation of the feed may be deferred. */
    boolean containsFeed(String customer, String feedId) {
        return summary.omitsFeeds || summary.feedKeys.contains(StoreKeys.createFeedKey(customer, feedId));
    }

    /** Returns whether the reservation that {@code record} replaces or extends is deferred. */
    boolean containsPredecessor(VerifiedRecord record) {
        if (record.local().isOrigin()) {
            ReservationRequest request = record.receipt().getReservation().getRequest();
            return containsRequest(
                    record.local().attempt().getCustomer(),
                    request.hasReplaces() ? request.getReplaces() : request.getExtendedRequestId());
        }
        return summary.neighbourIds.stream()
                .anyMatch(id ->
                        findRow(createAttemptKey(id, record.getAttemptContext().getReplacedAttempt())) != null);
    }

    /** A record that waits for another is listed only if nothing else explains why that one is missing. */
    List<Conflict> listConflicts(boolean scansComplete) {
        return !settled
                ? List.of()
                : summary.conflicts.isEmpty() && scansComplete ? summary.dependents : summary.conflicts;
    }

    /** Returns where {@code linkId} ends according to the records that use it. */
    Set<String> listOtherEnds(String linkId) {
        return summary.otherEndsByLink.get(linkId);
    }

    /** Returns the latest records that cross the border with {@code neighbourId}, as of the last pass. */
    List<AttemptRecord> listRecentRecords(String neighbourId) {
        return Lists.transform(summary.recentByNeighbour.get(neighbourId), VerifiedRecord::toAttemptRecord);
    }

    void writeSummary(RecoveryState.Builder recoveryState) {
        recoveryState
                .setDeferredCount(deferredCount)
                .clearDeferringNeighbours()
                .addAllDeferringNeighbours(summary.neighbourIds)
                .clearBlockedLinks()
                .addAllBlockedLinks(summary.blockedLinks.values());
    }

    /** Returns whether a whole pass since {@link #markUnblocked} has imported nothing. */
    boolean isDrained() {
        return drained || isEmpty();
    }

    /** A failure of the stored records may have ended. */
    void markUnblocked() {
        unblocked = true;
        drained = false;
        markChanged();
    }

    void markChanged() {
        changed = true;
        settled = false;
    }

    /** {@code verified} is the result of verifying {@code record}. */
    void importOrDefer(String neighbourId, BorderRecord record, VerifiedRecord verified) {
        if (importer.apply(verified) != null) {
            ByteString key = createKey(neighbourId, verified.local());
            DeferredRecord previous = findRow(key);
            if (previous == null || previous.getRecord().getReleaseReceiptsCount() < record.getReleaseReceiptsCount()) {
                deferredCount++;
            }
            log.append(LogRecord.newBuilder()
                    .setDeferredRecord(DeferredRecord.newBuilder()
                            .setKey(key)
                            .setNeighbour(neighbourId)
                            .setRecord(record)));
            addRecord(summary, neighbourId, verified);
            if (passSummary != null) {
                addRecord(passSummary, neighbourId, verified);
            }
        }
    }

    void retryRecords() {
        if (passSummary == null && !isEmpty()) {
            passSummary = new Summary();
            unblocked = false;
            changed = false;
            sweep.start();
        }
    }

    static Page<DeferredRecord> readPage(History history, ByteString cursor) {
        return history.listPage(
                Table.DEFERRED_RECORD,
                DeferredRecord.parser(),
                row -> Table.DEFERRED_RECORD.createKey(row.getKey()),
                cursor,
                Sweep.PAGE_SIZE);
    }

    private void retryRecord(DeferredRecord row) {
        VerifiedRecord record = records.verifyDeferredRecord(row);
        ImportFailure failure = importer.apply(record);
        if (failure == null) {
            log.append(LogRecord.newBuilder()
                    .setDeferredRecord(DeferredRecord.newBuilder().setKey(row.getKey())));
            markUnblocked();
            return;
        }
        Summary pass = Objects.requireNonNull(passSummary);
        addRecord(pass, row.getNeighbour(), record);
        pass.addRecentRecord(record.local().getUpstreamDomain(), record);
        pass.addRecentRecord(record.local().getDownstreamDomain(), record);
        List<Conflict> reported = failure.isConflict() ? pass.conflicts : pass.dependents;
        if (reported.size() < MAX_REPORTED_COUNT) {
            reported.add(new Conflict(record.local().getReservationId(), row.getNeighbour(), failure.detail()));
        }
    }

    private void finishPass() {
        summary = Objects.requireNonNull(passSummary);
        passSummary = null;
        settled = !changed;
        drained = !unblocked;
        if (changed) {
            retryRecords();
        }
    }

    private void addRecord(Summary target, String neighbourId, VerifiedRecord record) {
        LocalAttempt local = record.local();
        target.omitsFeeds |= target.feedKeys.size() == MAX_FEED_COUNT;
        if (local.isOrigin() && !target.omitsFeeds) {
            String feedId = record.receipt().getReservation().getFeedId();
            target.feedKeys.add(StoreKeys.createFeedKey(
                    local.attempt().getCustomer(),
                    feedId.isEmpty() ? local.attempt().getRequestId() : feedId));
        }
        target.neighbourIds.add(neighbourId);
        // Also a link that the domain does not own, because the operator may add it between two passes.
        for (String linkId : List.of(local.getIngress(), local.getEgress())) {
            target.otherEndsByLink.put(linkId, VerifiedRecord.getOtherEnd(local, linkId));
            target.blockLink(BlockedLink.newBuilder()
                    .setLink(linkId)
                    .setStartS(local.attempt().getStartS())
                    .setEndS(local.attempt().getEndS())
                    .build());
        }
    }

    /** The origin finds a row by its request ID. Only a request that was booked twice has a second attempt. */
    private ByteString createKey(String neighbourId, LocalAttempt local) {
        if (local.isOrigin()) {
            ByteString key = StoreKeys.createReservationKey(
                    local.attempt().getCustomer(), local.attempt().getRequestId());
            DeferredRecord row = findRow(key);
            if (row == null || row.getRecord().getAttempt().equals(local.key())) {
                return key;
            }
        }
        return createAttemptKey(neighbourId, local.key());
    }

    private static ByteString createAttemptKey(String neighbourId, ByteString attempt) {
        return ByteString.copyFromUtf8('/' + neighbourId + '/').concat(attempt);
    }

    private @Nullable DeferredRecord findRow(ByteString key) {
        return log.find(Table.DEFERRED_RECORD.createKey(key), DeferredRecord.parser());
    }
}
