package io.bwbroker.core.origin.feeds;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.migration.FeedMigration;
import io.bwbroker.core.migration.FeedStore;
import io.bwbroker.core.migration.LegacyDeposits;
import io.bwbroker.core.migration.LegacyMembers;
import io.bwbroker.core.migration.LegacySegments;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.feed.FeedEditor;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.HealthReport;
import io.bwbroker.core.model.feed.RecoveredIntents;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.feed.Revisions;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.OutageList;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.flow.LargeLoadQueue;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedChange;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.GroupRelease;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.PendingRelease;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads feeds, and writes each in the log entry that changes its reservations. A feed of one undisturbed reservation has no row. */
public final class Feeds implements FeedStore {
    private static final int MAX_PREFETCH_COUNT_PER_TURN = 2048;

    /** A call that loads more reservations waits in the {@link LargeLoadQueue}. */
    private static final int MAX_SMALL_LOAD_COUNT = 128;

    private final DomainState state;
    private final LeaderLog log;
    private final StoreReader reader;
    private final ClockGuard clockGuard;
    private final BrokerEnvironment environment;
    private final FeedMigration migration;
    private final LargeLoadQueue largeLoads;
    private Runnable watchListener = () -> {};

    /** The feed that was loaded last, and the {@link LeaderLog#getRecordCount} for which it is valid. */
    private @Nullable FeedState cachedFeed;

    private long cachedRecordCount;

    public Feeds(DomainState state, StoreReader reader, ClockGuard clockGuard, BrokerEnvironment environment) {
        this.state = state;
        this.log = reader.log();
        this.reader = reader;
        this.clockGuard = clockGuard;
        this.environment = environment;
        this.largeLoads = new LargeLoadQueue(reader);
        this.migration = new FeedMigration(this, reader, state.getDomainId());
        if (!isIndexed()) {
            migration.lockFeeds(state.getOpenReservations());
            migration.start();
        }
    }

    /** {@code listener} runs whenever a feed is stored that must be looked at again. */
    public void setWatchListener(Runnable listener) {
        watchListener = listener;
    }

    @Override
    public boolean isIndexed() {
        return state.getHeaderView().getFeedsReplayed();
    }

    /** Requires that {@link #isIndexed} is false. */
    public void runAfterMigration(Runnable action) {
        migration.addCompletionAction(action);
    }

    @Override
    public void checkIndexed() {
        if (!isIndexed()) {
            throw new InvalidInputException(
                    Reply.Kind.UNAVAILABLE,
                    "feed_id",
                    "the stored reservations are being assigned to feeds after an upgrade");
        }
    }

    @Override
    public long getNowS() {
        return environment.getDomainTimeMs() / 1000;
    }

    @Override
    @Nullable
    public Reservation findReservation(String customer, @Nullable String requestId) {
        return requestId == null || requestId.isEmpty()
                ? null
                : log.findReservation(StoreKeys.createReservationKey(customer, requestId));
    }

    /** As {@link #findReservation}, but the ID of a feed whose first reservation is lost resolves to another of its reservations. */
    @Nullable
    public Reservation findFeedMember(String customer, String requestId) {
        Reservation named = findReservation(customer, requestId);
        Feed row = named == null ? findRow(customer, requestId) : null;
        return row == null ? named : findReservation(customer, row.getSubstituteRequestId());
    }

    /** Omits those that this origin does not have. */
    @Override
    public List<Reservation> listReservations(String customer, Collection<String> requestIds) {
        return requestIds.stream()
                .flatMap(requestId -> Stream.ofNullable(findReservation(customer, requestId)))
                .toList();
    }

    @Override
    public Reservation findLastVersion(Reservation first) {
        Reservation last = first;
        for (Reservation next = first;
                next != null && Reservations.getOriginalId(next).equals(Reservations.getOriginalId(first));
                next = findReservation(first.getCustomer(), next.getReplacedBy())) {
            last = next;
        }
        return last;
    }

    /** Returns the arrival time that the stored members and releases of {@code group} have, or the present time if there is none. */
    public long getArrivalMs(Group group) {
        return LongStream.concat(
                        listReservations(group.getCustomer(), group.getRequestIdsList()).stream()
                                .mapToLong(Reservation::getArrivalMs),
                        listReleased(group).stream()
                                .mapToLong(old -> old.getGroupRelease().getArrivalMs()))
                .max()
                .orElseGet(environment::getDomainTimeMs);
    }

    /** Returns what {@code group} has released without a replacement. It omits what a carrier has terminated first. */
    public List<Reservation> listReleased(Group group) {
        return listReservations(group.getCustomer(), group.getReleasedRequestIdsList()).stream()
                .filter(Reservation::hasGroupRelease)
                .toList();
    }

    /** Returns the feed of {@code member}, which was confirmed. */
    @Override
    public FeedState getFeed(Reservation member) {
        FeedState feed = cachedFeed;
        if (feed == null
                || cachedRecordCount != log.getRecordCount()
                || !feed.feed().getFeedId().equals(Reservations.getFeedId(member))
                || !feed.feed().getCustomer().equals(member.getCustomer())) {
            feed = LegacySegments.addSegments(log::find, FeedState.load(log::find, member));
            // A feed of one reservation may have no row, and then depends on the argument.
            cachedFeed = feed.reservations().size() > 1 ? feed : null;
            cachedRecordCount = log.getRecordCount();
        }
        return feed;
    }

    /** Returns null if the feed has no row. */
    public @Nullable FeedState findStored(String customer, String feedId) {
        FeedState feed = FeedState.findStored(log::find, customer, feedId);
        return feed == null ? null : LegacySegments.addSegments(log::find, feed);
    }

    /** Returns the requests without an outcome that change a feed. */
    public List<Reservation> listOpenRequests(String customer, String feedId) {
        return state.listUndecidedChanges(StoreKeys.createFeedKey(customer, feedId)).stream()
                .map(key -> Objects.requireNonNull(log.findReservation(key)))
                .toList();
    }

    /** Returns the decided route of the request {@code open}, or else those for which the origin has a hold. */
    public List<Route> listOpenRoutes(Reservation open) {
        if (Reservations.isCommitting(open)) {
            return List.of(Reservations.getRoute(open));
        }
        return state.getHolds().getLoggedHolds().stream()
                .filter(hold -> hold.getUpstreamDomain().isEmpty())
                .map(hold ->
                        new LocalAttempt(hold.getAttempt(), hold.getExtension().getContext()).attempt())
                .filter(attempt -> attempt.getCustomer().equals(open.getCustomer())
                        && attempt.getRequestId().equals(open.getRequestId()))
                .map(attempt -> new Route(attempt.getDomainsList(), attempt.getLinksList()))
                .toList();
    }

    /** Returns the row of a feed, without its labels and reservations. */
    @Override
    @Nullable
    public Feed findRow(String customer, String feedId) {
        return log.find(StoreKeys.createFeedKey(customer, feedId), Feed.parser());
    }

    /** Returns the outcome of {@code decided} as a recovery has found it in a deposit, or null. The feed's deposited row includes it. */
    @Nullable
    public Reservation findDeposited(Reservation decided) {
        if (state.getHeaderView().getIncarnation() == 0) {
            return null;
        }
        Reservation deposited =
                Deposits.getRow(log::find, Reservations.createKey(decided)).getReservation();
        return Deposits.hasOutcome(deposited) && deposited.getAttempt().equals(decided.getAttempt()) ? deposited : null;
    }

    /** As {@link FeedState#addLists}, for a reservation in any phase. */
    public Reservation addLists(Reservation reservation) {
        return Reservations.isBooked(reservation) && isIndexed()
                ? getFeed(reservation).addLists(reservation)
                : reservation;
    }

    /** Runs {@code task} once the reservations with {@code requestIds}, and their feeds, can be read without blocking. */
    public void prefetch(String customer, Collection<String> requestIds, Runnable task) {
        prefetchFeeds(customer, requestIds, memberIds -> prefetchReservations(customer, memberIds.stream(), task));
    }

    /** As {@link #prefetch(String, Collection, Runnable)}, but can shed {@code call}, which must have had no effect. */
    public void prefetch(String customer, Collection<String> requestIds, PendingCall<?> call, Runnable task) {
        prefetchFeeds(customer, requestIds, memberIds -> {
            Consumer<Runnable> load = onLoaded -> prefetchReservations(customer, memberIds.stream(), onLoaded);
            if (memberIds.size() > MAX_SMALL_LOAD_COUNT) {
                largeLoads.submitLoad(customer, call, load, task);
            } else {
                load.accept(task);
            }
        });
    }

    /** Passes on the request IDs that the rows of the feeds list. */
    private void prefetchFeeds(String customer, Collection<String> requestIds, Consumer<List<String>> handler) {
        prefetchReservations(customer, requestIds.stream(), () -> {
            List<ByteString> feedKeys = listReservations(customer, requestIds).stream()
                    .map(member -> StoreKeys.createFeedKey(customer, Reservations.getFeedId(member)))
                    .distinct()
                    .toList();
            prefetchKeys(
                    feedKeys.iterator(),
                    () -> handler.accept(feedKeys.stream()
                            .flatMap(key -> Stream.ofNullable(log.find(key, Feed.parser())))
                            .flatMap(feed -> feed.getRequestIdsList().stream())
                            .toList()));
        });
    }

    /**
     * Appends the confirmation of {@code members}, and the revisions of {@code group}. The caller makes the records atomic.
     *
     * @param outagesByAttempt the notices that have preceded the confirmation. A member that joins a feed gets them at once, because the
     *     feed would otherwise be reported as restored in between.
     * @return the reservations that these replace or release, which are stored as {@code RELEASING}. Releases beyond one
     *     {@link ReleasePage} are left to {@code PendingReleases}.
     */
    public List<Reservation> appendConfirmation(
            Group group, List<Reservation> members, Multimap<ByteString, Disruption> outagesByAttempt) {
        Map<String, FeedEditor> editorsByFeedId = new LinkedHashMap<>();
        Function<Reservation, FeedEditor> getEditor = member ->
                editorsByFeedId.computeIfAbsent(Reservations.getFeedId(member), _ -> new FeedEditor(getFeed(member)));
        List<Reservation> releasing = new ArrayList<>();
        Multimap<String, Event> impairmentsByFeedId = ArrayListMultimap.create();
        boolean recovered =
                members.stream().anyMatch(member -> state.findOpenReservation(Reservations.createKey(member)) == null);
        // A feed starts before it changes, and a backup is compared with the primary that it will have.
        for (Reservation pending : members.stream()
                .sorted(Comparator.comparing(Feeds::isChange).thenComparing(Reservation::getLegId))
                .toList()) {
            Reservation member = (isListed(pending)
                            ? migration.assignFeed(pending)
                            : migration.assignFinalFeed(pending))
                    .toBuilder()
                            .setPhase(Reservation.Phase.CONFIRMED)
                            .clearLockedFeedIds()
                            .build();
            boolean joins = isChange(member) && !isListed(member);
            if (joins && outagesByAttempt.containsKey(member.getAttempt())) {
                member = addOutages(member, outagesByAttempt.get(member.getAttempt()));
                for (Disruption outage : member.getDisruptionsList()) {
                    getEditor.apply(member).addOutage(outage);
                    impairmentsByFeedId.put(
                            member.getFeedId(),
                            Disruptions.setCause(Event.newBuilder(), outage)
                                    .setType(Event.Type.IMPAIRED)
                                    .setRequestId(member.getRequestId())
                                    .setFeedId(member.getFeedId())
                                    .build());
                }
            }
            List<Reservation> replaced =
                    joins ? addMember(getEditor.apply(member), member, /* confirming= */ true) : List.of();
            log.append(LogRecord.newBuilder()
                    .setReservation(member)
                    .addAllRelatedReservations(replaced)
                    .setConfirmation(true));
            releasing.addAll(replaced);
            if (!joins && needsRow(member)) {
                // A recovery has already added the member to its feed.
                getEditor.apply(member).putReservation(member);
            }
        }
        long arrivalMs = getArrivalMs(group);
        Map<String, List<Reservation>> releasedByFeedId =
                groupByFeedId(group.getCustomer(), group.getReleasedRequestIdsList());
        ReleasePage page = new ReleasePage(this, log);
        releasedByFeedId.values().forEach(released -> {
            List<Reservation> booked =
                    released.stream().filter(Reservations::isBooked).toList();
            if (!booked.isEmpty()) {
                page.appendReleases(getEditor.apply(booked.getFirst()), createPendingRelease(group, booked, arrivalMs));
            }
        });
        releasing.addAll(page.listReleasing());
        Map<String, List<Reservation>> membersByFeedId = groupByFeedId(group.getCustomer(), group.getRequestIdsList());
        Set<String> revisedIds = new HashSet<>();
        for (FeedChange change : group.getChangesList()) {
            appendRevision(
                    group,
                    change,
                    membersByFeedId.getOrDefault(change.getFeedId(), List.of()),
                    releasedByFeedId.getOrDefault(change.getFeedId(), List.of()));
            if (!change.getDeletedRequestId().isEmpty()
                    && group.getRequestIdsCount() + group.getReleasedRequestIdsCount() > 0) {
                appendReleaseGroup(
                        group.getCustomer(),
                        change.getDeletedRequestId(),
                        listReservations(group.getCustomer(), group.getRequestIdsList()),
                        group.getReleasedRequestIdsList());
            }
            if (!change.getSuperseded()) {
                revisedIds.add(change.getFeedId());
                FeedEditor editor = getEditor.apply(
                        Objects.requireNonNull(findFeedMember(group.getCustomer(), change.getRequestId())));
                // The recovery may have returned later changes, whose intent stays.
                boolean isOutdated = recovered && editor.getState().feed().getChangedMs() > arrivalMs;
                editor.applyChange(
                        isOutdated ? change.toBuilder().clearIntent().build() : change,
                        findReservation(group.getCustomer(), change.getDeletedRequestId()),
                        group.getGroupId(),
                        arrivalMs);
            }
        }
        boolean reroute = !members.isEmpty() && members.getFirst().getRequest().getReroute();
        editorsByFeedId.forEach((feedId, editor) -> {
            LogRecord.Builder record = createRecord(
                    editor.buildState(),
                    Event.newBuilder().setCause(reroute ? "reroute" : "").build());
            List<Event> healthEvents = List.copyOf(record.getFeed().getEventsList());
            record.getFeedBuilder()
                    .clearEvents()
                    .addAllEvents(impairmentsByFeedId.get(feedId))
                    .addAllEvents(healthEvents);
            if (revisedIds.contains(feedId) && !group.getGroupId().isEmpty()) {
                record.getFeedBuilder()
                        .addEvents(
                                Event.newBuilder().setType(Event.Type.REVISED).setRequestId(feedId));
            }
            log.append(record);
        });
        return releasing;
    }

    /** Records, for the refund of {@code requestId}, that its release has bought {@code remainders} and released {@code releasedIds}. */
    public void appendReleaseGroup(
            String customer, String requestId, List<Reservation> remainders, List<String> releasedIds) {
        Group earlier = findReleaseGroup(customer, requestId);
        // An earlier leader may have begun only some of the releases.
        Set<String> endedIds = new LinkedHashSet<>(earlier == null ? List.of() : earlier.getReleasedRequestIdsList());
        endedIds.addAll(releasedIds);
        remainders.stream()
                .filter(remainder -> remainder.getRequest().hasReplaces())
                .forEach(remainder -> endedIds.add(remainder.getRequest().getReplaces()));
        log.append(LogRecord.newBuilder()
                .setGroup(Group.newBuilder()
                        .setCustomer(customer)
                        .setGroupId(Revisions.createReleaseGroupId(requestId))
                        .addAllRequestIds(Lists.transform(remainders, Reservation::getRequestId))
                        .addAllReleasedRequestIds(endedIds)));
    }

    /** Returns null if the release of {@code requestId} has not begun, or has ended only its own reservation or a replacement of it. */
    @Override
    @Nullable
    public Group findReleaseGroup(String customer, String requestId) {
        return log.findGroup(createReleaseGroupKey(customer, requestId));
    }

    public static ByteString createReleaseGroupKey(String customer, String requestId) {
        return StoreKeys.createGroupKey(customer, Revisions.createReleaseGroupId(requestId));
    }

    private Reservation addOutages(Reservation member, Collection<Disruption> notices) {
        List<Disruption> outages = member.getDisruptionsList();
        for (Disruption notice : notices) {
            outages = Objects.requireNonNullElse(
                    new OutageList(outages, member.getStartS(), member.getEndS())
                            .applyNotice(notice, clockGuard.getPastEndS()),
                    outages);
        }
        return member.toBuilder().clearDisruptions().addAllDisruptions(outages).build();
    }

    /**
     * Returns a record that stores {@code reservation} with its feed, when its release begins or a recovery returns it.
     *
     * @param receipt {@code ReleaseReceipt.feed} in a recovery, and otherwise null
     */
    public LogRecord.Builder createRecord(Reservation reservation, @Nullable Feed receipt) {
        boolean hasRow = needsRow(reservation) || (receipt != null && receipt.hasIntent());
        if (!hasRow || (reservation.getNeverConfirmed() && !isListed(reservation))) {
            return LogRecord.newBuilder().setReservation(reservation);
        }
        Reservation member = migration.assignFeed(reservation);
        Reservation stored = log.findReservation(Reservations.createKey(member));
        if (receipt == null && stored != null && LegacyMembers.lacksFeed(stored)) {
            // The feed's row is incomplete, so its intent must not enter a receipt.
            return LogRecord.newBuilder().setReservation(reservation);
        }
        if (receipt != null && isChange(member) && (member.getMigrated() || !isIndexed())) {
            // The records of format version 2 carry no intent, and return in any order.
            migration.start();
        }
        boolean known = stored != null && (Reservations.wasConfirmed(stored) || isListed(stored));
        if (stored != null && known && !Reservations.isUnreleased(stored)) {
            return LogRecord.newBuilder().setReservation(member);
        }
        FeedEditor editor = new FeedEditor(getFeed(member));
        Feed before = editor.getState().feed();
        List<Reservation> replaced = known
                ? List.of()
                : addMember(
                        editor,
                        member.toBuilder()
                                .setPhase(Reservation.Phase.COMMITTING)
                                .build(),
                        /* confirming= */ false);
        if (!Reservations.isUnreleased(member)) {
            editor.addRelease(member);
        }
        Reservation deposited = receipt == null ? null : findDeposited(member);
        boolean isDeposited =
                deposited != null && (Reservations.isUnreleased(member) || !Reservations.isUnreleased(deposited));
        if (receipt == null) {
            editor.updateChangeTime(before, environment.getDomainTimeMs());
        } else if (isDeposited) {
            restoreRow(editor, before);
        } else {
            new RecoveredIntents(editor).selectLatestIntent(before, receipt, member);
        }

        Event.Builder cause = Event.newBuilder();
        member.getDisruptionsList().stream()
                .filter(Disruptions::isTermination)
                .forEach(termination -> Disruptions.setCause(cause, termination));
        LogRecord.Builder record = createRecord(editor.buildState(), cause.build())
                .setReservation(Reservations.isUnreleased(member) ? member : editor.addFinalLists(member));
        int index = Iterables.indexOf(
                record.getRelatedReservationsList(),
                related -> related.getRequestId().equals(member.getRequestId()));
        if (index >= 0) {
            // This copy of the member has its left_behind.
            record.setReservation(record.getRelatedReservations(index)).removeRelatedReservations(index);
        }
        if (receipt != null
                && before.getRecoveredIntentMs() > member.getArrivalMs()
                && (Reservations.isUnreleased(member) || !member.getReplacedBy().isEmpty())) {
            // The intent may need reservations that have yet to return. Their confirmation reports the health.
            record.getFeedBuilder()
                    .clearEvents()
                    .getFeedBuilder()
                    .setReportedHealth(before.getReportedHealth())
                    .setReportedUnprotected(before.getReportedUnprotected());
            if (before.hasReportedOutage()) {
                record.getFeedBuilder().getFeedBuilder().setReportedOutage(before.getReportedOutage());
            }
        }
        return record.addAllRelatedReservations(replaced);
    }

    /** Returns a record that stores {@code reservation} with its feed, when {@code outage} is new or has been shortened. */
    public LogRecord.Builder createOutageRecord(Reservation reservation, Disruption outage, boolean isNew) {
        Reservation impaired = migration.assignFeed(reservation);
        FeedEditor editor = new FeedEditor(getFeed(impaired)).putReservation(impaired);
        Event.Builder cause = Disruptions.setCause(Event.newBuilder(), outage);
        LogRecord.Builder record = isNew
                ? createRecord(editor.addOutage(outage).getState(), cause.build())
                        .setImpairment(true)
                : createRecord(editor.getState(), cause.setCause("outage_ended").build());
        if (record.getFeed().getEventsCount() == 0
                && record.getFeed()
                        .getFeed()
                        .equals(findRow(impaired.getCustomer(), Reservations.getFeedId(impaired)))) {
            // An outage changes the row only for the first reservations of a large feed.
            record.getFeedBuilder().clearFeed();
        }
        return record.clearRelatedReservations().setReservation(impaired);
    }

    /** Returns a record that stores {@code feed}, its changed booked reservations, and an event with {@code cause} for a change of its health. */
    @Override
    public LogRecord.Builder createRecord(FeedState feed, Event cause) {
        LogRecord.Builder record = LogRecord.newBuilder()
                .setFeed(HealthReport.createRecord(feed, cause, getNowS(), clockGuard.getPastEndS()));
        feed.compactRow(record.getFeedBuilder().getFeedBuilder());
        feed.listBooked().stream()
                .filter(booked -> !booked.equals(log.findReservation(Reservations.createKey(booked))))
                .forEach(record::addRelatedReservations);
        if (record.getFeed().getFeed().getWatch().hasDueS()) {
            watchListener.run();
        }
        return record;
    }

    /** Returns whether the feed of {@code reservation} cannot be derived from it alone. */
    public boolean needsRow(Reservation reservation) {
        return isChange(reservation) || findRow(reservation.getCustomer(), reservation.getRequestId()) != null;
    }

    /** Returns whether {@code reservation} joins a feed, rather than starts one. */
    public static boolean isChange(Reservation reservation) {
        return !reservation.getFeedId().isEmpty() || RequestSyntax.findReferencedId(reservation.getRequest()) != null;
    }

    private Map<String, List<Reservation>> groupByFeedId(String customer, List<String> requestIds) {
        return listReservations(customer, requestIds).stream()
                .collect(Collectors.groupingBy(Reservations::getFeedId, LinkedHashMap::new, Collectors.toList()));
    }

    private static PendingRelease createPendingRelease(Group group, List<Reservation> booked, long arrivalMs) {
        PendingRelease.Builder release =
                ReleasePage.createPendingRelease(booked).setChangesIntent(group.getChangesCount() == 0);
        if (!group.getGroupId().isEmpty()) {
            release.setGroupRelease(GroupRelease.newBuilder()
                    .setGroupId(group.getGroupId())
                    .setDigest(group.getDigest())
                    .setMemberCount(group.getRequestIdsCount())
                    .setArrivalMs(arrivalMs));
        }
        return release.build();
    }

    /** Stores one feed's part of a customer's group as its revision with the group's ID, so that repeating it there buys nothing. */
    private void appendRevision(Group group, FeedChange change, List<Reservation> members, List<Reservation> released) {
        String groupId = Revisions.createGroupId(
                change.getFeedId(), Revisions.getRevisionId(change.getRevision(), group.getGroupId()));
        if (!group.getGroupId().isEmpty()
                && log.findGroup(StoreKeys.createGroupKey(group.getCustomer(), groupId)) == null) {

            FeedRevision revision =
                    change.getRevision().toBuilder().clearRevisionId().build();
            log.append(LogRecord.newBuilder()
                    .setGroup(Group.newBuilder()
                            .setCustomer(group.getCustomer())
                            .setGroupId(groupId)
                            .setDigest(Revisions.computeDigest(List.of(), Map.of(change.getFeedId(), revision)))
                            .addChanges(change.toBuilder().setRevision(revision))
                            .addAllRequestIds(Lists.transform(members, Reservation::getRequestId))
                            .addAllReleasedRequestIds(Lists.transform(released, Reservation::getRequestId))));
        }
    }

    /** Returns whether the row of its feed lists {@code reservation}. */
    private boolean isListed(Reservation reservation) {
        Feed feed = findRow(reservation.getCustomer(), Reservations.getFeedId(reservation));
        return feed != null && feed.getRequestIdsList().contains(reservation.getRequestId());
    }

    /** Returns the reservations whose release {@code member} begins. */
    private List<Reservation> addMember(FeedEditor editor, Reservation member, boolean confirming) {
        Reservation old = findReplaced(member);
        List<Reservation> releasing = new ArrayList<>();
        if (old != null && Reservations.isCommitting(old) && isChange(old) && !isListed(old)) {
            // The restored state has the decision of old, but not its confirmation.
            releasing.addAll(addMember(editor, migration.assignFeed(old), /* confirming= */ false));
        }
        if (old != null && Reservations.isUnreleased(old)) {
            releasing.add(editor.addFinalLists(ReleaseCredits.beginReplacement(log, old, member)
                    .setReplacementReported(confirming)
                    .build()));
        }
        releasing.forEach(editor::putReservation);
        Feed before = editor.getState().feed();
        if (!isChange(member)) {
            new RecoveredIntents(editor)
                    .addFirst(
                            member,
                            before.getLacksFirst()
                                    && Deposits.getRow(
                                                            log::find,
                                                            StoreKeys.createFeedKey(
                                                                    member.getCustomer(), member.getRequestId()))
                                                    .getDepositId()
                                            == 0);
        } else {
            if (member.hasIntent() && !confirming) {
                new RecoveredIntents(editor).applyMemberIntent(member);
            }
            editor.addMember(member, old);
            if (findDeposited(member) != null) {
                restoreRow(editor, before);
            }
        }
        return releasing;
    }

    private void restoreRow(FeedEditor editor, Feed before) {
        boolean isWhole = Deposits.getRow(log::find, StoreKeys.createFeedKey(before.getCustomer(), before.getFeedId()))
                .hasFeed();
        new RecoveredIntents(editor)
                .restoreRow(
                        isWhole
                                ? before
                                : LegacyDeposits.completeFeed(
                                        before, editor.getState().feed()));
    }

    @Override
    @Nullable
    public Reservation findReplaced(Reservation member) {
        return findReservation(member.getCustomer(), member.getRequest().getReplaces());
    }

    private void prefetchReservations(String customer, Stream<String> requestIds, Runnable task) {
        prefetchKeys(
                requestIds
                        .map(requestId -> StoreKeys.createReservationKey(customer, requestId))
                        .toList()
                        .iterator(),
                task);
    }

    private void prefetchKeys(Iterator<ByteString> keys, Runnable task) {
        for (int count = 0; keys.hasNext(); count++) {
            if (count == MAX_PREFETCH_COUNT_PER_TURN) {
                log.getOpenEntry().runWhenDurable(() -> reader.scheduler().schedule(0, () -> prefetchKeys(keys, task)));
                return;
            }
            ByteString key = keys.next();
            if (!reader.isResident(key)) {
                reader.prefetch(key, () -> prefetchKeys(keys, task));
                return;
            }
        }
        task.run();
    }
}
