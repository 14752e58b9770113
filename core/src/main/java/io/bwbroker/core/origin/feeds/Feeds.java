package io.bwbroker.core.origin.feeds;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.migration.FeedMigration;
import io.bwbroker.core.migration.FeedStore;
import io.bwbroker.core.migration.LegacySegments;
import io.bwbroker.core.model.feed.Deposits;
import io.bwbroker.core.model.feed.FeedPlanner;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.feed.Revisions;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.Job;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The origin's access to its feeds. It reads them itself, and writes each in the log entry that changes its reservations, through
 * {@link Confirmation} and {@link FeedRecords}. A feed of one undisturbed reservation has no row.
 */
public final class Feeds implements FeedStore {
    private final DomainState state;
    private final LeaderLog log;

    private final BrokerEnvironment environment;
    private final FeedMigration migration;
    private final FeedPrefetcher prefetcher;
    private final FeedRecords records;

    /** The feed that was loaded last, and the {@link LeaderLog#getReadVersion} for which it is valid. */
    private @Nullable FeedState cachedFeed;

    private long cachedReadVersion;

    public Feeds(DomainState state, StoreReader reader, ClockGuard clockGuard, BrokerEnvironment environment) {
        this.state = state;
        this.log = reader.log();

        this.environment = environment;
        this.prefetcher = new FeedPrefetcher(this, reader);
        this.migration = new FeedMigration(this, reader, state.getDomainId());
        this.records = new FeedRecords(this, migration, log, clockGuard, environment);
        if (!isIndexed()) {
            migration.lockFeeds(state.getOpenReservations());
            migration.start();
        }
    }

    /** {@code listener} receives each feed that is stored and must be looked at again. */
    public void setWatchListener(Consumer<Feed> listener) {
        records.setWatchListener(listener);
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
        List<Reservation> reservations = new ArrayList<>(requestIds.size());
        for (String requestId : requestIds) {
            Reservation reservation = findReservation(customer, requestId);
            if (reservation != null) {
                reservations.add(reservation);
            }
        }
        return reservations;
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
                || cachedReadVersion != log.getReadVersion()
                || !feed.feed().getFeedId().equals(Reservations.getFeedId(member))
                || !feed.feed().getCustomer().equals(member.getCustomer())) {
            feed = LegacySegments.addSegments(log::find, FeedState.load(log::find, member));
            // A feed of one reservation may have no row, and then depends on the argument.
            cachedFeed = feed.reservations().size() > 1 ? feed : null;
            cachedReadVersion = log.getReadVersion();
        }
        return feed;
    }

    public Topology getTopology() {
        return state.getConfig().getTopology();
    }

    /** Returns a planner for the reroutes and releases of {@code feed}. */
    public FeedPlanner createPlanner(FeedState feed, long nowS) {
        return new FeedPlanner(feed, getTopology(), nowS);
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
        prefetcher.prefetch(customer, requestIds, task);
    }

    /** As {@link #prefetch(String, Collection, Runnable)}, but can shed {@code call}, which must have had no effect. */
    public void prefetch(String customer, Collection<String> requestIds, PendingCall<?> call, Runnable task) {
        prefetcher.prefetch(customer, requestIds, call, task);
    }

    /**
     * Adds to {@code job} the steps that append the confirmation of {@code members}, and the revisions of {@code group}. The caller makes
     * the records atomic.
     *
     * @param outagesByAttempt the notices that have preceded the confirmation. A member that joins a feed gets them at once, because the
     *     feed would otherwise be reported as restored in between.
     * @return a list to which the steps add the reservations that these replace or release, which are stored as {@code RELEASING}. Releases beyond one
     *     {@link ReleasePage} are left to {@code PendingReleases}.
     */
    public List<Reservation> addConfirmationSteps(
            Job job, Group group, List<Reservation> members, Multimap<ByteString, Disruption> outagesByAttempt) {
        boolean isRecovered =
                members.stream().anyMatch(member -> state.findOpenReservation(Reservations.createKey(member)) == null);
        return new Confirmation(this, records, migration, log, group, members)
                .addSteps(job, outagesByAttempt, isRecovered);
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

    /**
     * Returns a record that stores {@code reservation} with its feed, when its release begins or a recovery returns it.
     *
     * @param receipt {@code ReleaseReceipt.feed} in a recovery, and otherwise null
     */
    public LogRecord.Builder createRecord(Reservation reservation, @Nullable Feed receipt) {
        return records.createRecord(reservation, receipt);
    }

    /** Returns a record that stores {@code reservation} with its feed, when {@code outage} is new or has been shortened. */
    public LogRecord.Builder createOutageRecord(Reservation reservation, Disruption outage, boolean isNew) {
        return records.createOutageRecord(reservation, outage, isNew);
    }

    /** Returns a record that stores {@code feed}, its changed booked reservations, and an event with {@code cause} for a change of its health. */
    @Override
    public LogRecord.Builder createRecord(FeedState feed, Event cause) {
        return records.createRecord(feed, cause);
    }

    /** Returns whether the feed of {@code reservation} cannot be derived from it alone. */
    public boolean needsRow(Reservation reservation) {
        return isChange(reservation) || findRow(reservation.getCustomer(), reservation.getRequestId()) != null;
    }

    /** Returns whether {@code reservation} joins a feed, rather than starts one. */
    public static boolean isChange(Reservation reservation) {
        return !reservation.getFeedId().isEmpty() || RequestSyntax.findReferencedId(reservation.getRequest()) != null;
    }

    @Override
    @Nullable
    public Reservation findReplaced(Reservation member) {
        return findReservation(member.getCustomer(), member.getRequest().getReplaces());
    }
}
