package io.bwbroker.core.origin.flow;

import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.state.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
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
    /** Leaves the last request that starts the time to finish before its call would be answered as pending. */
    private static final long MAX_WAIT_MS = 4500;
    /** The length of a queue that has been shedding for a whole {@link #MAX_WAIT_MS}, in windows. */
    private static final int FLOOD_WINDOW_COUNT = 4;
    /** With this many active requests and no signal for a target round trip, the path has stalled. */
    private static final int MIN_STALLED_COUNT = 4;
    /** After this time without a request, the size of the window is out of date. */
    private static final long IDLE_TIMEOUT_MS = 1000;

    /** The right of one request to be active. Its operation reports the answers of the path to it. */
    public final class Permit {
        private final Share share;
        private final int weight;
        private boolean released;

        private Permit(Share share, int weight) {
            this.share = share;
            this.weight = weight;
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
            window.recordOverload(activeCount);
        }

        /** Returns the number of active requests toward the destination. */
        public int getActiveCount() {
            return activeCount;
        }

        public boolean isReleased() {
            return released;
        }

        public void release() {
            if (!released) {
                released = true;
                share.addCounts(-weight, 0);
                recordSignal();
            }
        }
    }

    /** A call in the queue. */
    final class Waiter {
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
            if (share.waiters.isEmpty()) {
                waitingShares.remove(share);
            }
        }
    }

    /** The requests of one customer. */
    private final class Share {
        private final SequencedSet<Waiter> waiters = new LinkedHashSet<>();
        private int ownActiveCount;
        private int waitingCount;
        private long sheddingStartMs;
        private long sheddingEndMs = Long.MIN_VALUE;

        private boolean isEmpty() {
            return ownActiveCount + waitingCount == 0;
        }

        private void addCounts(int activeChange, int waitingChange) {
            customerCount += isEmpty() ? 1 : 0;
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

    private final CongestionWindow window;
    private @Nullable ProbeQueue probeQueue;
    private int activeCount;
    /** The number of shares that are not empty. */
    private int customerCount;

    private long lastProgressMs;
    private boolean drainScheduled;

    /** While requests wait in {@code priorityQueue}, each customer has only one active request here. */
    RequestQueue(Scheduler scheduler, FlowControl control, int maxWindowSize, @Nullable RequestQueue priorityQueue) {
        this.scheduler = scheduler;
        this.control = control;
        this.maxWindowSize = maxWindowSize;
        this.priorityQueue = priorityQueue;
        this.window = new CongestionWindow(maxWindowSize, maxWindowSize, control::getTargetDelayMs);
    }

    /** Returns a permit, or null after it has queued or shed {@code call}. */
    @Nullable
    Permit admitRequest(PendingCall<?> call, String customer, int weight, Runnable retry) {
        Share share = getShare(customer);
        if (share.waiters.isEmpty() && canStart(share)) {
            return createPermit(share, weight);
        }
        if (share.waitingCount + weight > MAX_WAITING_COUNT || isFloodQueueFull(share)) {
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

    boolean hasWaiters() {
        return !waitingShares.isEmpty();
    }

    Permit createPermit(String customer, int weight) {
        return createPermit(getShare(customer), weight);
    }

    private Permit createPermit(Share share, int weight) {
        if (activeCount == 0) {
            lastProgressMs = scheduler.getMonotonicMs();
        }
        share.addCounts(weight, 0);
        return new Permit(share, weight);
    }

    private Share getShare(String customer) {
        if (customerCount == 0 && scheduler.getMonotonicMs() - lastProgressMs > IDLE_TIMEOUT_MS) {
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
                && share.waitingCount >= FLOOD_WINDOW_COUNT * window.getSize();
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
        boolean stalled = share.ownActiveCount >= MIN_STALLED_COUNT
                && scheduler.getMonotonicMs() - lastProgressMs > window.getTargetMs();
        return !stalled
                && (share.waiters.size() < window.getSize() || !window.isPaused(control.getLocalTimeMs()))
                && (priorityQueue == null || priorityQueue.waitingShares.isEmpty())
                && (activeCount < window.getSize() || share.ownActiveCount < window.getSize() / customerCount);
    }

    private void scheduleDrain() {
        if (!drainScheduled && !waitingShares.isEmpty()) {
            drainScheduled = true;
            scheduler.enqueue(this::startWaitingRequests);
        }
    }

    private void startWaitingRequests() {
        drainScheduled = false;
        for (Share share = findNextShare(); share != null && canStart(share); share = findNextShare()) {
            waitingShares.addLast(share);
            Waiter waiter = share.waiters.getFirst();
            PendingCall<?> call = waiter.call;
            if (call.getAgeMs() >= MAX_WAIT_MS) {
                shedCall(share, call);
            } else {
                call.attachPermit(createPermit(share, waiter.weight));
                call.runHandler(waiter.retry);
            }
        }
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
