package io.bwbroker.core.origin.flow;

import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.state.PathDistances;
import io.bwbroker.core.state.Scheduler;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The requests toward one destination domain that are active or wait for their turn. The customers share one {@link
 * CongestionWindow} equally. All counts are of reservations, so a group counts by its members. See docs/carrier/overload.md.
 */
public final class RequestQueue {
    static final String OVERLOAD_DETAIL = "the origin has too many requests for this destination; nothing was recorded";

    /** Of one customer. It is less than one caller's limit on open calls, so a slow destination cannot use that up. */
    private static final int MAX_WAITING_COUNT = 8192;
    /** Of one customer. Each suspended request probes its routes once a second. */
    private static final int MAX_SUSPENDED_COUNT = 64;
    /** Leaves the last request that starts the time to finish before its call would be answered as pending. */
    private static final long MAX_WAIT_MS = 4500;
    /** The length of a queue that has been shedding for a whole {@link #MAX_WAIT_MS}, in windows. */
    private static final int FLOOD_WINDOW_COUNT = 4;
    /** With this many active requests and no signal for a target round trip, the path has stalled. */
    private static final int MIN_STALLED_COUNT = 4;
    /** With this many active requests, the distances of their routes are measured. */
    private static final int MIN_MEASURED_COUNT = 32;
    /** After this time without a request, or with neither a wait nor a late answer, the size of the window is out of date. */
    private static final long IDLE_TIMEOUT_MS = 1000;
    /** Bounds a turn of the state thread. Work toward a dead carrier returns its permit at once, so no window does. */
    private static final int MAX_GRANTS_PER_TURN = 256;

    /** The right of one request to be active. Its operation reports the answers of the path to it. */
    public final class Permit {
        private final Share share;
        private int weight;
        private boolean granted;
        private boolean released;
        private boolean suspended;
        private int sendCount;
        private List<String> lastDomains = List.of();
        private @Nullable Runnable grantAction;
        /** The permits of a group toward its other destinations, by the site. They are released with this one. */
        private Map<String, Permit> partsBySite = Map.of();

        private Permit(Share share, int weight) {
            this.share = share;
            this.weight = weight;
        }

        /** Only a permit of {@link FlowControl#queueWork} may have to wait. It must not be released before it is granted. */
        public boolean isGranted() {
            return granted;
        }

        public void runWhenGranted(Runnable action) {
            if (granted) {
                action.run();
            } else {
                grantAction = action;
            }
        }

        /** Returns the permit that receives the answers for a member toward {@code destinationSite}. */
        public Permit getPart(String destinationSite) {
            return partsBySite.isEmpty() ? this : partsBySite.getOrDefault(destinationSite, this);
        }

        void setParts(Map<String, Permit> newPartsBySite) {
            partsBySite = newPartsBySite;
        }

        /** For an active permit that was granted before its members were planned. */
        void setWeight(int newWeight) {
            share.addCounts(newWeight - weight, 0);
            weight = newWeight;
        }

        RequestQueue getQueue() {
            return RequestQueue.this;
        }

        private void grant() {
            if (activeCount == 0) {
                lastProgressMs = scheduler.getMonotonicMs();
            }
            granted = true;
            share.addCounts(weight, 0);
        }

        public void recordReleaseRoundTrip(List<String> domains, long roundTripMs) {
            window.recordReleaseRoundTrip(
                    domains, control.getPacingDelayMs(), roundTripMs, activeCount, scheduler.getMonotonicMs());
        }

        /** Called for each signal that is sent along {@code domains}. Their distance matters only to a window that may fill, and to a series of quotes. */
        public void recordSend(List<String> domains) {
            lastDomains = domains;
            sendCount++;
            if (activeCount >= MIN_MEASURED_COUNT || !waitingShares.isEmpty() || (isForQuotes() && sendCount > 1)) {
                distances.measureDistance(domains);
            }
        }

        /** Estimates how long the signals of this permit spend in the network, if they follow each other. */
        long estimateTransitMs() {
            return (long) sendCount * distances.getDistanceMs(lastDomains);
        }

        /** Records any signal from the path. */
        public void recordSignal() {
            lastProgressMs = scheduler.getMonotonicMs();
            scheduleDrain();
        }

        public void recordRoundTrip(Route route, long roundTripMs) {
            window.recordRoundTrip(route, roundTripMs, activeCount, scheduler.getMonotonicMs());
        }

        public long getTargetMs() {
            return window.getTargetMs();
        }

        public ProbeQueue getProbeQueue() {
            if (probeQueue == null) {
                probeQueue = new ProbeQueue(scheduler, maxWindowSize, control::getTargetDelayMs);
            }
            return probeQueue;
        }

        public void recordOverload() {
            window.recordOverload(activeCount, scheduler.getMonotonicMs());
        }

        /** Returns the number of active requests toward the destination. */
        public int getActiveCount() {
            return activeCount;
        }

        public boolean isSuspended() {
            return suspended;
        }

        public boolean isReleased() {
            return released;
        }

        /** Leaves the window for good, so that releases pass a request which waits for disk space on its path. */
        public void suspend() {
            if (!released && !suspended) {
                suspended = true;
                share.addCounts(-weight, 0, weight);
                scheduleDrain();
                partsBySite.values().forEach(Permit::suspend);
            }
        }

        public void release() {
            if (!released) {
                released = true;
                share.addCounts(suspended ? 0 : -weight, 0, suspended ? -weight : 0);
                recordSignal();
                if (!partsBySite.isEmpty()) {
                    partsBySite.values().forEach(Permit::release);
                }
            }
        }
    }

    /** A call in the queue. */
    static final class Waiter {
        private final Share share;
        private final PendingCall<?> call;
        private final int weight;
        private final Runnable retry;

        private Waiter(Share share, PendingCall<?> call, int weight, Runnable retry) {
            this.share = share;
            this.call = call;
            this.weight = weight;
            this.retry = retry;
        }

        void remove() {
            share.waiters.remove(this);
            share.addCounts(0, -weight);
            share.leaveIfNotWaiting();
        }
    }

    /** The requests of one customer. */
    private final class Share {
        private final SequencedSet<Waiter> waiters = new LinkedHashSet<>();
        /** Work without a call to shed. It precedes the calls, which may need the capacity that it frees. */
        private final Queue<Permit> queuedWork = new ArrayDeque<>(0);

        private int ownActiveCount;
        private int waitingCount;
        private int suspendedCount;
        private long sheddingStartMs;
        private long sheddingEndMs = Long.MIN_VALUE;

        private boolean isEmpty() {
            return ownActiveCount + waitingCount + suspendedCount == 0;
        }

        private int countWaiters() {
            return waiters.size() + queuedWork.size();
        }

        private int getWaitingCallWeight() {
            return waitingCount - queuedWork.size();
        }

        private void leaveIfNotWaiting() {
            if (countWaiters() == 0) {
                waitingShares.remove(this);
            }
        }

        private void addCounts(int activeChange, int waitingChange) {
            addCounts(activeChange, waitingChange, 0);
        }

        private void addCounts(int activeChange, int waitingChange, int suspendedChange) {
            customerCount += isEmpty() ? 1 : 0;
            suspendedCount += suspendedChange;
            ownActiveCount += activeChange;
            waitingCount += waitingChange;
            customerCount -= isEmpty() ? 1 : 0;
            activeCount += activeChange;
            control.addActiveCount(activeChange);
        }
    }

    private final Scheduler scheduler;
    private final FlowControl control;
    private final int maxWindowSize;
    private final @Nullable RequestQueue priorityQueue;
    private final Map<String, Share> sharesByCustomer = new HashMap<>();
    /** The share that was served last is last. */
    private final SequencedSet<Share> waitingShares = new LinkedHashSet<>();

    private final PathDistances distances;
    private final CongestionWindow window;
    private @Nullable ProbeQueue probeQueue;
    private int activeCount;
    /** The number of shares that are not empty. */
    private int customerCount;

    private long lastProgressMs;
    private long lastWaitMs;
    private boolean drainScheduled;
    private int turnGrantCount;

    /** While requests wait in {@code priorityQueue}, each customer has only one active request here. */
    RequestQueue(Scheduler scheduler, FlowControl control, int maxWindowSize, @Nullable RequestQueue priorityQueue) {
        this.scheduler = scheduler;
        this.control = control;
        this.maxWindowSize = maxWindowSize;
        this.priorityQueue = priorityQueue;
        this.distances = scheduler.getOutbox().getPathMonitor().getDistances();
        this.window =
                new CongestionWindow(maxWindowSize, maxWindowSize, control::getTargetDelayMs, distances::getDistanceMs);
    }

    /** Returns a permit, or null after it has queued or shed {@code call}. */
    @Nullable
    Permit admitRequest(PendingCall<?> call, String customer, int weight, Runnable retry) {
        Share share = getShare(customer);
        if (shedIfSuspended(share, call)) {
            return null;
        }
        if (isOpen(share)) {
            return createPermit(share, weight);
        }
        if (share.getWaitingCallWeight() + weight > MAX_WAITING_COUNT || isFloodQueueFull(share)) {
            shedCall(share, call);
        } else if (call.isOpen()) {
            Waiter waiter = new Waiter(share, call, weight, retry);
            share.waiters.add(waiter);
            share.addCounts(0, weight);
            waitingShares.add(share);
            call.setWaiter(waiter);
        }
        return null;
    }

    /** Returns a permit for one reservation, which is granted now or in its turn. */
    Permit queueWork(String customer) {
        Share share = getShare(customer);
        if (isOpen(share)) {
            return createPermit(share, 1);
        }
        Permit permit = new Permit(share, 1);
        share.queuedWork.add(permit);
        share.addCounts(0, 1);
        waitingShares.add(share);
        return permit;
    }

    boolean isForQuotes() {
        return priorityQueue != null;
    }

    /** Returns whether a request of {@code customer} would start at once. */
    boolean isOpen(String customer) {
        return isOpen(getShare(customer));
    }

    private boolean isOpen(Share share) {
        return share.countWaiters() == 0 && canStart(share);
    }

    Permit createPermit(String customer, int weight) {
        return createPermit(getShare(customer), weight);
    }

    private Permit createPermit(Share share, int weight) {
        Permit permit = new Permit(share, weight);
        permit.grant();
        return permit;
    }

    private Share getShare(String customer) {
        long nowMs = scheduler.getMonotonicMs();
        if (waitingShares.isEmpty() && nowMs - Math.max(lastWaitMs, window.getLastDecreaseMs()) > IDLE_TIMEOUT_MS) {
            window.resetSize();
        }
        if (customerCount == 0 && nowMs - lastProgressMs > IDLE_TIMEOUT_MS) {
            window.resetSize();
            sharesByCustomer.clear();
            probeQueue = null;
        }
        Share share = sharesByCustomer.get(customer);
        if (share == null) {
            share = new Share();
            sharesByCustomer.put(customer, share);
        }
        return share;
    }

    /** A long queue absorbs a burst and its retries. In a lasting flood it only costs memory and time. */
    private boolean isFloodQueueFull(Share share) {
        long nowMs = scheduler.getMonotonicMs();
        return nowMs < share.sheddingEndMs
                && nowMs - share.sheddingStartMs >= MAX_WAIT_MS
                && share.getWaitingCallWeight() >= FLOOD_WINDOW_COUNT * window.getSize(nowMs);
    }

    private static boolean shedIfSuspended(Share share, PendingCall<?> call) {
        boolean isFull = share.suspendedCount >= MAX_SUSPENDED_COUNT;
        if (isFull) {
            call.fail(Reply.Kind.OVERLOADED, "a domain on the way has too little disk space; nothing was recorded");
        }
        return isFull;
    }

    private void shedCall(Share share, PendingCall<?> call) {
        long nowMs = scheduler.getMonotonicMs();
        if (nowMs >= share.sheddingEndMs) {
            share.sheddingStartMs = nowMs;
        }
        share.sheddingEndMs = nowMs + IDLE_TIMEOUT_MS;
        call.fail(Reply.Kind.OVERLOADED, OVERLOAD_DETAIL);
    }

    private boolean canStart(Share share) {
        if (share.ownActiveCount == 0 || (control.isBelowMinConcurrency() && activeCount < maxWindowSize)) {
            return true;
        }
        long nowMs = scheduler.getMonotonicMs();
        double windowSize = window.getSize(nowMs);
        boolean stalled = share.ownActiveCount >= MIN_STALLED_COUNT && nowMs - lastProgressMs > window.getTargetMs();
        return !stalled
                && (share.countWaiters() < windowSize || !window.isPaused(control.getLocalTimeMs()))
                && (priorityQueue == null || priorityQueue.waitingShares.isEmpty())
                && (activeCount < windowSize || share.ownActiveCount < windowSize / customerCount);
    }

    private void scheduleDrain() {
        if (!drainScheduled && !waitingShares.isEmpty()) {
            drainScheduled = true;
            scheduler.enqueue(this::startWaitingRequests);
        }
    }

    private void startWaitingRequests() {
        drainScheduled = false;
        lastWaitMs = scheduler.getMonotonicMs();
        for (Share share = findNextShare(); share != null && canStart(share); share = findNextShare()) {
            if (turnGrantCount++ == MAX_GRANTS_PER_TURN) {
                turnGrantCount = 0;
                drainScheduled = true;
                scheduler.schedule(1, this::startWaitingRequests);
                return;
            }
            waitingShares.addLast(share);
            if (share.queuedWork.isEmpty()) {
                startCall(share, share.waiters.getFirst());
            } else {
                startWork(share, share.queuedWork.remove());
            }
        }
    }

    private void startCall(Share share, Waiter waiter) {
        PendingCall<?> call = waiter.call;
        if (call.getAgeMs() > control.getTargetDelayMs()) {
            scheduler.getBackgroundShare().recordDelayedCall();
        }
        if (call.getAgeMs() >= MAX_WAIT_MS) {
            shedCall(share, call);
        } else if (!shedIfSuspended(share, call)) {
            call.attachPermit(createPermit(share, waiter.weight));
            call.runHandler(waiter.retry);
        }
    }

    private void startWork(Share share, Permit permit) {
        permit.grant();
        share.addCounts(0, -1);
        share.leaveIfNotWaiting();
        Objects.requireNonNull(permit.grantAction, "queued work has no action").run();
        permit.grantAction = null;
    }

    /** Returns the waiting share with the fewest active requests. */
    private @Nullable Share findNextShare() {
        Share next = null;
        for (Share share : waitingShares) {
            if (next == null || share.ownActiveCount < next.ownActiveCount) {
                next = share;
            }
        }
        return next;
    }
}
