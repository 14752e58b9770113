package io.bwbroker.core.origin;

import io.bwbroker.core.api.Reply;
import io.bwbroker.core.origin.PendingCalls.PendingCall;
import io.bwbroker.core.state.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The requests of an origin that are active or wait for credit. The customer with the fewest active requests goes next, with its
 * oldest request whose route has credit. All counts are of reservations, so a group counts by its members. See docs/overload.md.
 */
final class RequestQueue {
    static final String OVERLOAD_DETAIL = "the origin has too many requests for this destination; nothing was recorded";

    /** Of one flow. It is less than one caller's limit on open calls, so a slow destination cannot use that up. */
    private static final int MAX_WAITING_COUNT = 8192;

    /** Leaves the last request that starts the time to finish before its call would be answered as pending. */
    private static final int MAX_WAIT_MS = 4500;

    /** A long queue absorbs a burst. In a lasting flood it need only outlast the shortest {@code Retry-After}. */
    private static final int FLOOD_WAIT_MS = 1000;

    /** Quotes have this fraction of the fixed credit. */
    private static final int QUOTE_CREDIT_DIVISOR = 4;

    /** The right of one request to be active. */
    final class Permit {
        private final Flow flow;
        private final int weight;
        private RouteCredits.@Nullable Prefix route;
        private boolean released;

        private Permit(Flow flow, int weight) {
            this.flow = flow;
            this.weight = weight;
        }

        /** Uses the credit of the route through {@code domains}, in place of that of any earlier route. */
        void setRoute(List<String> domains) {
            if (!released) {
                returnCredit();
                route = credits.getPrefix(domains);
                route.addActiveCount(weight);
                flow.lastRoute = domains;
            }
        }

        ProbeQueue getProbeQueue() {
            return flow.destination.probes;
        }

        /** Returns the number of active requests toward the destination. */
        int getActiveCount() {
            return flow.destination.activeCount;
        }

        boolean isReleased() {
            return released;
        }

        void release() {
            if (!released) {
                released = true;
                returnCredit();
                flow.addActiveCount(-weight);
                scheduleDrain();
            }
        }

        private void returnCredit() {
            if (route != null) {
                route.addActiveCount(-weight);
            }
        }
    }

    /** A call in the queue. */
    final class Waiter {
        private final Flow flow;
        private final PendingCall<?> call;
        private final int weight;
        private final Runnable retry;
        private final long sequence = waiterCount++;
        private final long startedCountAtArrival;

        private Waiter(Flow flow, PendingCall<?> call, int weight, Runnable retry) {
            this.flow = flow;
            this.call = call;
            this.weight = weight;
            this.retry = retry;
            this.startedCountAtArrival = flow.startedCount;
        }

        void remove() {
            flow.waiters.remove(this);
            flow.waitingCount -= weight;
            if (flow.waiters.isEmpty()) {
                waitingFlows.remove(flow);
            } else {
                flow.oldestSequence = flow.waiters.getFirst().sequence;
            }
        }
    }

    /** The setups, or the quotes, of one customer toward one destination domain. They start in the order of their arrival. */
    final class Flow {
        private final Customer customer;
        private final Destination destination;
        private final boolean quotes;
        private final SequencedSet<Waiter> waiters = new LinkedHashSet<>();

        /** A request is routed only after it has started, so the route of the one before it stands for its own. */
        private List<String> lastRoute = List.of();

        private int activeCount;
        private int waitingCount;
        private long startedCount;
        private long oldestSequence;
        private long sheddingStartMs;
        private long sheddingEndMs;

        private Flow(FlowKey key) {
            customer = customers.computeIfAbsent(key.customer, _ -> new Customer());
            destination = destinations.computeIfAbsent(key.destination, _ -> new Destination());
            quotes = key.quotes;
        }

        boolean hasWaiters() {
            return waitingCount > 0;
        }

        /** Returns a permit, or null after it has queued or shed {@code call}. */
        @Nullable
        Permit admitRequest(PendingCall<?> call, int weight, Runnable retry) {
            if (waiters.isEmpty() && !drainScheduled && hasCredit()) {
                return createPermit(weight);
            }
            queueRequest(call, weight, retry);
            return null;
        }

        /** Runs {@code retry} once {@code call} has a permit, or sheds it. */
        void queueRequest(PendingCall<?> call, int weight, Runnable retry) {
            if (waitingCount + weight > MAX_WAITING_COUNT || !canStartInTime()) {
                shedCall(call);
            } else if (call.isOpen()) {
                Waiter waiter = new Waiter(this, call, weight, retry);
                if (waitingFlows.add(this)) {
                    oldestSequence = waiter.sequence;
                }
                waiters.add(waiter);
                waitingCount += weight;
                call.setWaiter(waiter);
            }
        }

        Permit createPermit(int weight) {
            addActiveCount(weight);
            startedCount += weight;
            return new Permit(this, weight);
        }

        private void addActiveCount(int change) {
            activeCount += change;
            customer.activeCount += change;
            destination.activeCount += change;
        }

        private boolean hasCredit() {
            int limit = quotes ? Math.ceilDiv(fixedCredit, QUOTE_CREDIT_DIVISOR) : fixedCredit;
            // The second term keeps one customer's stalled requests from using up the fixed credit of the others.
            boolean belowLimit = destination.activeCount < limit || activeCount < limit / customers.size();
            return activeCount == 0 || (belowLimit && credits.hasCredit(lastRoute));
        }

        /** Predicts the wait from the rate at which requests have started since the oldest waiting one arrived. */
        private boolean canStartInTime() {
            if (waiters.isEmpty()) {
                return true;
            }
            long nowMs = scheduler.getMonotonicMs();
            long maxWaitMs =
                    nowMs < sheddingEndMs && nowMs - sheddingStartMs >= MAX_WAIT_MS ? FLOOD_WAIT_MS : MAX_WAIT_MS;
            Waiter oldest = waiters.getFirst();
            long sampleMs = oldest.call.getAgeMs();
            long sampleCount = startedCount - oldest.startedCountAtArrival;
            // A short sample may show nothing but a failover.
            return sampleCount == 0 || sampleMs < maxWaitMs / 4 || waitingCount * sampleMs < sampleCount * maxWaitMs;
        }

        private void shedCall(PendingCall<?> call) {
            long nowMs = scheduler.getMonotonicMs();
            if (nowMs >= sheddingEndMs) {
                sheddingStartMs = nowMs;
            }
            sheddingEndMs = nowMs + FLOOD_WAIT_MS;
            call.fail(Reply.Kind.OVERLOADED, OVERLOAD_DETAIL);
        }

        private void startOldestRequest() {
            Waiter waiter = waiters.getFirst();
            if (waiter.call.getAgeMs() >= MAX_WAIT_MS) {
                shedCall(waiter.call);
            } else {
                waiter.call.attachPermit(createPermit(waiter.weight));
                waiter.call.runHandler(waiter.retry);
            }
        }

        private int compareTurn(Flow other) {
            if (customer.activeCount != other.customer.activeCount) {
                return Integer.compare(customer.activeCount, other.customer.activeCount);
            }
            return quotes != other.quotes
                    ? Boolean.compare(quotes, other.quotes)
                    : Long.compare(oldestSequence, other.oldestSequence);
        }
    }

    private record FlowKey(String customer, String destination, boolean quotes) {}

    private static final class Customer {
        int activeCount;
    }

    private final class Destination {
        final ProbeQueue probes = new ProbeQueue(scheduler);
        int activeCount;
    }

    private final Scheduler scheduler;
    private final int fixedCredit;
    private final RouteCredits credits = new RouteCredits();
    private final Map<FlowKey, Flow> flows = new HashMap<>();
    private final Map<String, Customer> customers = new HashMap<>();
    private final Map<String, Destination> destinations = new HashMap<>();
    private final Set<Flow> waitingFlows = new LinkedHashSet<>();
    private long waiterCount;
    private boolean drainScheduled;

    /** {@code fixedCredit} limits the active requests toward each destination domain, whatever the domains report. */
    RequestQueue(Scheduler scheduler, int fixedCredit) {
        this.scheduler = scheduler;
        this.fixedCredit = fixedCredit;
    }

    Flow getFlow(String customer, String destinationDomain, boolean quotes) {
        return flows.computeIfAbsent(new FlowKey(customer, destinationDomain, quotes), Flow::new);
    }

    boolean hasWaiters() {
        return !waitingFlows.isEmpty();
    }

    void setCredits(Map<List<String>, Integer> creditsByPrefix) {
        credits.setCredits(creditsByPrefix);
        scheduleDrain();
    }

    /** A timer runs after the whole batch of signals, so one pass over the flows serves all the credit that the batch returns. */
    private void scheduleDrain() {
        if (!drainScheduled && !waitingFlows.isEmpty()) {
            drainScheduled = true;
            scheduler.schedule(0, this::startWaitingRequests);
        }
    }

    private void startWaitingRequests() {
        drainScheduled = false;
        List<Flow> candidates = new ArrayList<>(waitingFlows);
        candidates.removeIf(flow -> !flow.hasCredit());
        while (!candidates.isEmpty()) {
            Flow flow = Collections.min(candidates, Flow::compareTurn);
            if (!flow.waiters.isEmpty() && flow.hasCredit()) {
                flow.startOldestRequest();
            } else {
                candidates.remove(flow);
            }
        }
    }
}
