package io.bwbroker.core.origin.reroutes;

import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.feed.FeedEditor;
import io.bwbroker.core.model.feed.FeedPlanner;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.HealthReport;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.store.StoreKeys;
import io.bwbroker.core.origin.attempts.Sequences;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.feeds.ReleaseCredits;
import io.bwbroker.core.origin.feeds.ReleasePage;
import io.bwbroker.core.origin.flow.FlowControl;
import io.bwbroker.core.origin.flow.RequestQueue;
import io.bwbroker.core.origin.negotiation.Negotiations;
import io.bwbroker.core.origin.negotiation.Quote;
import io.bwbroker.core.origin.releases.PendingReleases;
import io.bwbroker.core.origin.requests.RequestResolver;
import io.bwbroker.core.origin.routing.RouteSearch;
import io.bwbroker.core.origin.transactions.OpenOperations;
import io.bwbroker.core.origin.transactions.RerouteFailures;
import io.bwbroker.core.origin.transactions.Resumer;
import io.bwbroker.core.origin.transactions.Transaction;
import io.bwbroker.core.origin.transactions.Transactions;
import io.bwbroker.core.state.ClockGuard;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.core.state.StoreReader;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.Event;
import io.bwbroker.proto.Feed;
import io.bwbroker.proto.FeedRecord;
import io.bwbroker.proto.FeedWatch;
import io.bwbroker.proto.LogRecord;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sweeps the feeds that an outage has touched, the earliest start first. It moves their reservations to other paths, reports the end of
 * an outage, and releases a reservation that has stayed at its end, for its credit.
 */
public final class Rerouter {
    private static final long PASS_INTERVAL_MS = 2000;
    /** The feeds in progress; see journal/decisions/feeds.md. */
    private static final int WINDOW_SIZE = 64;
    /** No customer has this ID, so reroutes have their own share of a destination's window and leave the customers theirs. */
    private static final String SHARE_ID = "";

    /** The routes whose credit one pass asks for, to separate two legs. */
    private static final int MAX_SEPARATION_QUOTE_COUNT = 8;

    private record OpenReroute(FeedPlanner planner, Reservation old, Transaction transaction) {}

    private final class QueueListener implements RerouteQueue.Listener {
        @Override
        public void onPassStarted() {
            failures.startPass();
        }

        @Override
        public void onWatchFound() {
            scheduleTick();
        }

        @Override
        public void onPageQueued() {
            drainQueue();
        }

        @Override
        public boolean needsVisit(FeedState stored, Set<String> ignoredIds) {
            return stored.feed().getPendingReleasesCount() > 0
                    || hasChanged(stored)
                    || !listEnded(stored).isEmpty()
                    || findCandidate(stored, ignoredIds) != null;
        }
    }

    private final LeaderLog log;
    private final Scheduler scheduler;
    private final ClockGuard clockGuard;
    private final DomainState state;
    private final BrokerEnvironment environment;
    private final RequestResolver resolver;
    private final FlowControl flowControl;
    private final Sequences sequences;
    private final Negotiations negotiations;
    private final PendingReleases pendingReleases;
    private final Transactions transactions;
    private final OpenOperations operations;
    private final Feeds feeds;
    private final BooleanSupplier operating;
    private final RerouteQueue queue;

    private final Map<FeedWatch, Long> startTimesMs = new HashMap<>();
    /** The feeds that wait for the window toward their destination. */
    private final Set<FeedWatch> waitingFeeds = new HashSet<>();
    /** The transactions in progress, by request ID. */
    private final Map<String, OpenReroute> openReroutes = new LinkedHashMap<>();

    private final RerouteFailures failures = new RerouteFailures();
    /** The feeds since the last pause. One that needs no reroute leaves the window at once, so that does not bound a turn. */
    private int batchCount;

    private boolean tickScheduled;

    public Rerouter(
            StoreReader reader,
            ClockGuard clockGuard,
            DomainState state,
            BrokerEnvironment environment,
            Feeds feeds,
            RequestResolver resolver,
            FlowControl flowControl,
            Sequences sequences,
            Negotiations negotiations,
            PendingReleases pendingReleases,
            Transactions transactions,
            Resumer resumer,
            OpenOperations operations,
            BooleanSupplier operating) {
        this.log = reader.log();
        this.scheduler = reader.scheduler();
        this.clockGuard = clockGuard;
        this.state = state;
        this.environment = environment;
        this.resolver = resolver;
        this.flowControl = flowControl;
        this.sequences = sequences;
        this.negotiations = negotiations;
        this.pendingReleases = pendingReleases;
        this.transactions = transactions;
        this.operations = operations;
        this.feeds = feeds;
        this.operating = operating;
        this.queue = new RerouteQueue(reader, feeds::getNowS, new QueueListener());
        feeds.setWatchListener(row -> {
            queue.addChangedFeed(row);
            scheduleTick();
        });
        resumer.addResumeListener(queue::startPass);
    }

    /** Acts on a new outage of {@code feed} without waiting for the next pass. */
    void startReroute(FeedState feed) {
        queue.addNoticedFeed(feed);
        drainQueue();
    }

    private void scheduleTick() {
        if (!tickScheduled) {
            tickScheduled = true;
            scheduler.schedule(PASS_INTERVAL_MS, this::runTick);
        }
    }

    private void runTick() {
        tickScheduled = false;
        // A feed that waits for an unreachable domain must not keep the others waiting.
        startTimesMs.values().removeIf(startMs -> scheduler.getMonotonicMs() - startMs >= PASS_INTERVAL_MS / 2);
        failures.clearStalls();
        openReroutes.values().stream()
                .filter(open -> !open.transaction.isDecided()
                        && scheduler.getMonotonicMs() - open.transaction.getStartMs() >= PASS_INTERVAL_MS / 2)
                .forEach(open -> failures.addStall(open.planner, open.old));
        drainQueue();
        if (!queue.repeatPass()) {
            scheduleTick();
        }
    }

    private void drainQueue() {
        while (batchCount < Sweep.PAGE_SIZE) {
            FeedWatch next = queue.pollFeed(this::fitsWindow);
            if (next == null) {
                return;
            }
            if (++batchCount == Sweep.PAGE_SIZE) {
                scheduler.schedule(0, () -> {
                    batchCount = 0;
                    drainQueue();
                });
            }
            startFeed(next);
        }
    }

    /**
     * The future feeds yield to the imminent ones and to customers' calls. They may wait for a failover elsewhere, so they take nothing from
     * the window of the imminent ones.
     */
    private boolean fitsWindow(FeedWatch watch) {
        long imminentCount = queue.countImminent(startTimesMs.keySet());
        return queue.isImminent(watch)
                ? imminentCount < WINDOW_SIZE
                : startTimesMs.size() < WINDOW_SIZE
                        && startTimesMs.size() - imminentCount
                                < scheduler.getBackgroundShare().scaleLimit(WINDOW_SIZE);
    }

    private void startFeed(FeedWatch watch) {
        if (operating.getAsBoolean()
                && feeds.isIndexed()
                && environment.getMajorityTimeMs().isPresent()
                && !waitingFeeds.contains(watch)
                && startTimesMs.putIfAbsent(watch, scheduler.getMonotonicMs()) == null) {
            feeds.prefetch(
                    watch.getCustomer(),
                    List.of(watch.getFeedId()),
                    () -> continueFeed(watch, new HashSet<>(), /* admitted= */ false));
        }
    }

    /** Reroutes one reservation at a time, so that each avoids the paths that the others end up on. */
    private void continueFeed(FeedWatch watch, Set<String> triedIds, boolean admitted) {
        FeedState feed = findUnlocked(watch);
        Reservation old = feed == null ? null : findCandidate(feed, triedIds);
        if (feed == null || old == null) {
            finishFeed(watch, feed);
            return;
        }
        if (!admitted
                && flowControl.awaitTurn(assignToShare(old), () -> {
                    waitingFeeds.remove(watch);
                    continueFeed(watch, triedIds, /* admitted= */ true);
                })) {
            waitingFeeds.add(watch);
            return;
        }
        triedIds.add(old.getRequestId());
        Runnable next = () -> scheduler.enqueue(() -> continueFeed(watch, triedIds, /* admitted= */ false));
        if (Reservations.isDisrupted(old)) {
            tryReroute(watch, feed, old, next);
        } else {
            quoteSeparation(watch, old, new ArrayList<>(), next);
        }
    }

    /** Only the domains that stay on the path credit the setup fee of the undisrupted {@code old}, so its limit depends on the route. */
    private void quoteSeparation(FeedWatch watch, Reservation old, List<Route> costlyRoutes, Runnable next) {
        FeedState feed = findWithCandidate(watch, old);
        if (feed == null || costlyRoutes.size() == MAX_SEPARATION_QUOTE_COUNT) {
            tryReroute(watch, old, next);
            return;
        }
        Reservation reroute = planReroute(feed, old, old.getTotalMicros(), getPlanTimeMs(old));
        startQuote(reroute, costlyRoutes, next, result -> {
            FeedState current = findWithCandidate(watch, old);
            if (current == null || result.hasRefusal()) {
                tryReroute(watch, old, next);
                return;
            }
            Reservation quoted =
                    planReroute(current, old, result.getReplacedCreditMicros(), reroute.getArrivalMs()).toBuilder()
                            .setReplacedCreditMicros(result.getReplacedCreditMicros())
                            .clearPath()
                            .addAllPath(result.getPathList())
                            .build();
            if (result.getTotalMicros() > quoted.getRequest().getMaxPriceMicros()) {
                costlyRoutes.add(Reservations.getRoute(result));
                quoteSeparation(watch, old, costlyRoutes, next);
            } else {
                queue.getRequoteQuota(watch).recordSuccess();
                startTransaction(current, old, quoted, next);
            }
        });
    }

    private void tryReroute(FeedWatch watch, Reservation old, Runnable next) {
        FeedState feed = findWithCandidate(watch, old);
        if (feed == null) {
            next.run();
        } else {
            tryReroute(watch, feed, old, next);
        }
    }

    private void tryReroute(FeedWatch watch, FeedState feed, Reservation old, Runnable next) {
        Reservation reroute = planReroute(feed, old);
        if (!feed.feed().containsRefusedReroutes(old.getRequestId())) {
            startTransaction(feed, old, reroute, next);
            return;
        }
        // A quote stores no refusal. Only the first one, and the first lasting one, are stored for the customer.
        startQuote(reroute, List.of(), next, result -> {
            if (result.hasRefusal() && RerouteFailures.isReported(feed, old, result.getRefusal())) {
                failures.addFailure(feeds.createPlanner(feed, reroute.getArrivalMs() / 1000), old, result);
                queue.getRequoteQuota(watch).recordFailure(result);
                next.run();
                return;
            }
            FeedState current = findWithCandidate(watch, old);
            if (current == null) {
                next.run();
            } else {
                if (!result.hasRefusal()) {
                    queue.getRequoteQuota(watch).recordSuccess();
                }
                startTransaction(
                        current,
                        old,
                        planReroute(current, old).toBuilder()
                                .clearPath()
                                .addAllPath(result.getPathList())
                                .build(),
                        next);
            }
        });
    }

    /** Runs {@code onInvalid} in place of {@code onResult} if a site has left the directory. */
    private void startQuote(
            Reservation reroute, List<Route> costlyRoutes, Runnable onInvalid, Consumer<Reservation> onResult) {
        RouteSearch search;
        try {
            search = resolver.createRouteSearch(reroute);
        } catch (InvalidInputException _) {
            onInvalid.run();
            return;
        }
        costlyRoutes.forEach(search::excludeDomainSequence);
        RequestQueue.Permit permit = createPermit(reroute);
        Quote quote = new Quote(negotiations, reroute, search, permit);
        quote.addListener(null, result -> {
            permit.release();
            onResult.accept(result);
        });
        negotiations.startNegotiation(quote);
    }

    /** As {@link #findUnlocked}, but also null if {@code old} needs no reroute any more. */
    private @Nullable FeedState findWithCandidate(FeedWatch watch, Reservation old) {
        FeedState feed = findUnlocked(watch);
        return feed != null
                        && feeds.createPlanner(feed, feeds.getNowS())
                                .listRerouteCandidates()
                                .contains(old)
                ? feed
                : null;
    }

    private void startTransaction(FeedState feed, Reservation old, Reservation reroute, Runnable next) {
        FeedPlanner planner = feeds.createPlanner(feed, reroute.getArrivalMs() / 1000);
        Transaction transaction = transactions.startTransaction(null, List.of(reroute), createPermit(reroute));
        openReroutes.put(reroute.getRequestId(), new OpenReroute(planner, old, transaction));
        transaction.getMembers().getFirst().addListener(null, result -> {
            openReroutes.remove(reroute.getRequestId());
            if (result.hasRefusal()) {
                failures.addFailure(planner, old, result);
                FeedState current = feeds.getFeed(old);
                queue.getRequoteQuota(RerouteQueue.getWatch(current)).recordFailure(result);
                Feed.Builder refused = current.feed().toBuilder()
                        .putRefusedReroutes(old.getRequestId(), !RerouteFailures.isTransient(result.getRefusal()));
                current.compactRow(refused);
                log.append(
                        LogRecord.newBuilder().setFeed(FeedRecord.newBuilder().setFeed(refused)));
            }
            next.run();
        });
    }

    private void finishFeed(FeedWatch watch, @Nullable FeedState feed) {
        if (feed != null) {
            if (hasChanged(feed)) {
                boolean hadOutage = feed.listBooked().stream().anyMatch(Reservations::isDisrupted);
                log.append(feeds.createRecord(
                                feed,
                                Event.newBuilder()
                                        .setCause(hadOutage ? "outage_ended" : "")
                                        .build()))
                        .markAwaited();
            }
            releaseEnded(listEnded(feed));
        }
        startTimesMs.remove(watch);
        scheduler.enqueue(this::drainQueue);
    }

    /** Leaves {@code ended}, which are of one feed, to {@link PendingReleases}. */
    private void releaseEnded(List<Reservation> ended) {
        if (ended.isEmpty()) {
            return;
        }
        FeedEditor editor = new FeedEditor(feeds.getFeed(ended.getFirst()));
        editor.addPendingRelease(ReleasePage.createPendingRelease(ended)
                .setReleasedAtS(clockGuard.getPastEndS())
                .build());
        log.append(feeds.createRecord(editor.getState(), Event.getDefaultInstance()));
        pendingReleases.resumeFeed(editor.getCustomer(), Reservations.getFeedId(ended.getFirst()));
    }

    /** Returns null while a transaction changes the feed. The next pass visits it again. */
    private @Nullable FeedState findUnlocked(FeedWatch watch) {
        if (hasUnrecordedRefusal(watch)) {
            return null;
        }
        FeedState feed = feeds.findStored(watch.getCustomer(), watch.getFeedId());
        if (feed == null
                || (operations.resumeRecoveredMembers(feed) != null
                        && feed.feed().getPendingReleasesCount() > 0)) {
            return null;
        }
        return listOpenChanges(feed).stream().allMatch(this::isStalledChange) ? feed : null;
    }

    /** A refusal unlocks the feed at once, but enters its {@code refused_reroutes} only when it is durable. */
    private boolean hasUnrecordedRefusal(FeedWatch watch) {
        return openReroutes.values().stream()
                .map(open -> open.transaction.getMembers().getFirst().reservation)
                .anyMatch(reroute -> reroute.hasRefusal()
                        && reroute.getFeedId().equals(watch.getFeedId())
                        && reroute.getCustomer().equals(watch.getCustomer()));
    }

    /** Includes the commits that a recovery has returned. */
    private List<Reservation> listOpenChanges(FeedState feed) {
        return Stream.concat(
                        feeds
                                .listOpenRequests(
                                        feed.feed().getCustomer(), feed.feed().getFeedId())
                                .stream(),
                        feed.reservations().stream().filter(Reservations::isCommitting))
                .toList();
    }

    /**
     * A commit has no deadline, and neither has an inherited attempt, so after this long it locks only the reservations that it ends. An
     * undecided reroute may yet search another route, and would not wait for this one.
     */
    private boolean isStalledChange(Reservation change) {
        Transaction.Member member = transactions.findMember(Reservations.createKey(change));
        return member != null
                && (Reservations.isCommitting(change)
                        || (member.getTransaction().awaitsInheritedVote()
                                && !change.getRequest().getReroute()))
                && scheduler.getMonotonicMs() - member.getTransaction().getStartMs() >= 2 * Limits.DEADLINE_MS;
    }

    /** Returns the request IDs that the open changes of {@code feed} release without a replacement. */
    private Set<String> collectReleasedIds(FeedState feed) {
        return listOpenChanges(feed).stream()
                .map(Reservation::getGroupId)
                .distinct()
                .flatMap(groupId -> Stream.ofNullable(
                        log.findGroup(StoreKeys.createGroupKey(feed.feed().getCustomer(), groupId))))
                .flatMap(group -> group.getReleasedRequestIdsList().stream())
                .collect(Collectors.toSet());
    }

    private @Nullable Reservation findCandidate(FeedState feed, Set<String> triedIds) {
        FeedPlanner planner = feeds.createPlanner(feed, feeds.getNowS());
        Set<String> releasedIds = collectReleasedIds(feed);
        return planner.listRerouteCandidates().stream()
                .filter(old -> Reservations.isBooked(old)
                        && !triedIds.contains(old.getRequestId())
                        && state.findUndecidedReplacement(old) == null
                        && !releasedIds.contains(old.getRequestId())
                        && !failures.mustFail(planner, old))
                .findFirst()
                .orElse(null);
    }

    private boolean hasChanged(FeedState feed) {
        return !HealthReport.createRecord(
                        feed,
                        feeds.getTopology(),
                        Event.getDefaultInstance(),
                        feeds.getNowS(),
                        clockGuard.getPastEndS())
                .getFeed()
                .equals(feed.feed());
    }

    /** Clocks that have jumped ahead must not end a reservation, and a stalled commit may still replace it. */
    private List<Reservation> listEnded(FeedState feed) {
        if (!listOpenChanges(feed).isEmpty()) {
            return List.of();
        }
        return feed.listBooked().stream()
                .filter(booked -> Reservations.isDisrupted(booked) && booked.getEndS() <= clockGuard.getPastEndS())
                .toList();
    }

    /** The second can change after {@code old} was found to be live. */
    private long getPlanTimeMs(Reservation old) {
        return Math.min(environment.getDomainTimeMs(), old.getEndS() * 1000 - 1);
    }

    private Reservation planReroute(FeedState feed, Reservation old) {
        long nowMs = getPlanTimeMs(old);
        return planReroute(
                feed, old, Reservations.sumCreditsMicros(ReleaseCredits.begin(log, old, nowMs / 1000)), nowMs);
    }

    private Reservation planReroute(FeedState feed, Reservation old, long creditMicros, long nowMs) {
        return feeds.createPlanner(feed, nowMs / 1000).planReroute(old, creditMicros).toBuilder()
                .setRequestId(sequences.createRequestId(old.getCustomer(), "reroute-"))
                .setArrivalMs(nowMs)
                .build();
    }

    private RequestQueue.Permit createPermit(Reservation reroute) {
        return flowControl.admitRecordedSetups(assignToShare(reroute), 1);
    }

    private static Reservation assignToShare(Reservation reservation) {
        return reservation.toBuilder().setCustomer(SHARE_ID).build();
    }
}
