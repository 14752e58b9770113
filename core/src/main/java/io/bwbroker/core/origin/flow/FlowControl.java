package io.bwbroker.core.origin.flow;

import io.bwbroker.core.api.BrokerEnvironment;
import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.DiskSpace;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.Reservation;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides when a request, a release or a reroute may start at its origin. See docs/carrier/overload.md. */
public final class FlowControl {
    /** An origin with fewer active requests causes no overload, so it ignores its windows. */
    private static final int MIN_CONCURRENCY = 8;
    /** Quotes have this fraction of the largest window of setups. */
    private static final int QUOTE_WINDOW_DIVISOR = 4;

    private final DomainState state;
    private final Scheduler scheduler;
    private final BrokerEnvironment environment;
    private final BrokerOptions options;
    private final Map<String, RequestQueue> setupQueuesByDestination = new HashMap<>();
    private final Map<String, RequestQueue> quoteQueuesByDestination = new HashMap<>();
    private final RefusalBudget refusalBudget = new RefusalBudget();
    private int activeCount;

    public FlowControl(DomainState state, Scheduler scheduler, BrokerEnvironment environment, BrokerOptions options) {
        this.environment = environment;
        this.state = state;
        this.scheduler = scheduler;
        this.options = options;
    }

    /**
     * Returns a permit for {@code weight} setups, which the caller releases. Otherwise it returns null, and either sheds
     * {@code call} or runs {@code retry} when its turn has come. A second call of this method then returns the permit.
     */
    public RequestQueue.@Nullable Permit admitSetups(
            PendingCall<?> call, Reservation reservation, int weight, Runnable retry) {
        RequestQueue.Permit permit = call.takeSetupPermit();
        if (permit != null) {
            return permit;
        }
        if (environment.getDiskSpace() != DiskSpace.SUFFICIENT) {
            call.fail(Reply.Kind.OVERLOADED, "the origin has too little disk space; nothing was recorded");
            return null;
        }
        if (refusalBudget.isExhausted(reservation.getCustomer(), scheduler.getMonotonicMs())) {
            call.fail(Reply.Kind.OVERLOADED, "too many requests of this customer were refused; nothing was recorded");
            return null;
        }
        return getSetupQueue(findDestination(reservation)).admitRequest(call, reservation.getCustomer(), weight, retry);
    }

    /** As {@link #admitSetups}, for a group. It waits for the first of its destinations that is full, and counts toward each by its members. */
    public RequestQueue.@Nullable Permit admitGroup(PendingCall<?> call, List<Reservation> members, Runnable retry) {
        String customer = members.getFirst().getCustomer();
        SequencedMap<RequestQueue, List<Reservation>> membersByQueue = groupByQueue(members);
        RequestQueue.Permit permit = admitToOneQueue(call, customer, membersByQueue, retry);
        if (permit != null) {
            List<Reservation> own = membersByQueue.remove(permit.getQueue());
            if (own != null) {
                permit.setWeight(own.size());
            }
            Map<String, RequestQueue.Permit> partsBySite = new LinkedHashMap<>();
            membersByQueue.forEach((queue, others) -> {
                RequestQueue.Permit part = queue.createPermit(customer, others.size());
                others.forEach(member -> partsBySite.put(member.getDestination(), part));
            });
            permit.setParts(partsBySite);
        }
        return permit;
    }

    /** As {@link #admitGroup}, before the group is planned. If it returns true, {@code call} keeps the permit for that method. */
    public boolean admitUnplannedGroup(PendingCall<?> call, List<Reservation> members, Runnable retry) {
        RequestQueue.Permit permit =
                admitToOneQueue(call, members.getFirst().getCustomer(), groupByQueue(members), retry);
        if (permit != null) {
            call.attachPermit(permit);
        }
        return permit != null;
    }

    /** Returns whether a setup toward the destination of {@code reservation} would have to wait. */
    public boolean isWindowFull(Reservation reservation) {
        return !getSetupQueue(findDestination(reservation)).isOpen(reservation.getCustomer());
    }

    private SequencedMap<RequestQueue, List<Reservation>> groupByQueue(List<Reservation> members) {
        return members.stream()
                .collect(Collectors.groupingBy(
                        member -> getSetupQueue(findDestination(member)), LinkedHashMap::new, Collectors.toList()));
    }

    private RequestQueue.@Nullable Permit admitToOneQueue(
            PendingCall<?> call,
            String customer,
            SequencedMap<RequestQueue, List<Reservation>> membersByQueue,
            Runnable retry) {
        List<Reservation> awaited = membersByQueue.entrySet().stream()
                .filter(entry -> !entry.getKey().isOpen(customer))
                .findFirst()
                .orElse(membersByQueue.firstEntry())
                .getValue();
        return admitSetups(call, awaited.getFirst(), awaited.size(), retry);
    }

    /** Returns a permit that may have to wait for its turn, for the release of {@code reservation}. Such work is never shed. */
    public RequestQueue.Permit queueWork(Reservation reservation) {
        return getSetupQueue(findDestination(reservation)).queueWork(reservation.getCustomer());
    }

    /**
     * Returns false if work on {@code reservation} may start now. Otherwise it runs {@code action} in its turn, in which that work takes
     * {@link #admitRecordedSetups}. So the work is planned only after its wait.
     */
    public boolean awaitTurn(Reservation reservation, Runnable action) {
        if (!isWindowFull(reservation)) {
            return false;
        }
        RequestQueue.Permit turn = queueWork(reservation);
        turn.runWhenGranted(() -> {
            action.run();
            turn.release();
        });
        return true;
    }

    /** On a busy machine, pacing and the wait for processors delay a round trip however small the window is. */
    int getTargetDelayMs() {
        return options.targetDelayMs() + 3 * getPacingDelayMs();
    }

    int getPacingDelayMs() {
        return environment.getPacingDelayMs();
    }

    public void countRefusal(String customer) {
        refusalBudget.countRefusal(customer, scheduler.getMonotonicMs());
    }

    /** As {@link #admitSetups}, but the permit is released when {@code call} is answered. A call that has had its turn for setups does not wait again. */
    public RequestQueue.@Nullable Permit admitQuotes(
            PendingCall<?> call, Reservation reservation, int weight, Runnable retry) {
        RequestQueue.Permit permit = call.findQuotePermit();
        if (permit == null) {
            RequestQueue queue = getQuoteQueue(findDestination(reservation));
            permit = call.hasPermit()
                    ? queue.createPermit(reservation.getCustomer(), weight)
                    : queue.admitRequest(call, reservation.getCustomer(), weight, retry);
        }
        if (permit != null) {
            call.attachPermit(permit);
        }
        return permit;
    }

    /** Returns a permit at once, because work that has begun goes first. */
    public RequestQueue.Permit admitRecordedSetups(Reservation reservation, int weight) {
        return getSetupQueue(findDestination(reservation)).createPermit(reservation.getCustomer(), weight);
    }

    long getLocalTimeMs() {
        return environment.getLocalTimeMs();
    }

    void addActiveCount(int change) {
        activeCount += change;
    }

    boolean isBelowMinConcurrency() {
        return activeCount < MIN_CONCURRENCY;
    }

    private RequestQueue getSetupQueue(String destination) {
        RequestQueue queue = setupQueuesByDestination.get(destination);
        if (queue == null) {
            queue = new RequestQueue(scheduler, this, options.shedThreshold(), null);
            setupQueuesByDestination.put(destination, queue);
        }
        return queue;
    }

    private RequestQueue getQuoteQueue(String destination) {
        int maxWindowSize = Math.ceilDiv(options.shedThreshold(), QUOTE_WINDOW_DIVISOR);
        return quoteQueuesByDestination.computeIfAbsent(
                destination, _ -> new RequestQueue(scheduler, this, maxWindowSize, getSetupQueue(destination)));
    }

    /** The site of a recorded request may have left the directory. */
    private String findDestination(Reservation reservation) {
        String domain = state.getConfig().getTopology().findSiteDomain(reservation.getDestination());
        return domain == null ? state.getDomainId() : domain;
    }
}
