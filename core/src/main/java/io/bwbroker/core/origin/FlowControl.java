package io.bwbroker.core.origin;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.origin.PendingCalls.PendingCall;
import io.bwbroker.core.signalling.CreditExchange;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.core.state.Scheduler;
import io.bwbroker.proto.Reservation;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides when a request may start at its origin, before anything is recorded or held. See docs/overload.md. */
final class FlowControl {
    private final DomainState state;
    private final Scheduler scheduler;
    private final RequestQueue queue;
    private final RefusalBudget refusalBudget = new RefusalBudget();
    private boolean congested;

    FlowControl(DomainState state, Scheduler scheduler, BrokerOptions options) {
        this.state = state;
        this.scheduler = scheduler;
        this.queue = new RequestQueue(scheduler, options.shedThreshold());
        queue.setCredits(Map.of(List.of(state.getDomainId()), CreditExchange.MIN_HOLD_LIMIT));
    }

    void setCredits(Map<List<String>, Integer> creditsByPrefix, boolean congested) {
        this.congested = congested;
        queue.setCredits(creditsByPrefix);
    }

    /** Returns whether a domain limits any route of this origin. */
    boolean isCongested() {
        return congested;
    }

    /**
     * Queues or sheds {@code call} and returns true if earlier setups toward {@code destinationSite} are waiting. A request is
     * thus not resolved before a wait, only to be resolved again after it.
     */
    boolean queueBehindEarlierSetups(PendingCall<?> call, String customer, String destinationSite, Runnable retry) {
        if (!queue.hasWaiters() || call.hasPermit() || destinationSite.isEmpty()) {
            return false;
        }
        RequestQueue.Flow flow = queue.getFlow(customer, findDomain(destinationSite), /* quotes= */ false);
        if (!flow.hasWaiters()) {
            return false;
        }
        flow.queueRequest(call, 1, retry);
        return true;
    }

    /**
     * Returns a permit for {@code weight} setups, which the caller releases. Otherwise it returns null, and either sheds
     * {@code call} or runs {@code retry} when its turn has come. A second call of this method then returns the permit.
     */
    RequestQueue.@Nullable Permit admitSetups(
            PendingCall<?> call, Reservation reservation, int weight, Runnable retry) {
        RequestQueue.Permit permit = call.takePermit();
        if (permit != null) {
            return permit;
        }
        if (refusalBudget.isExhausted(reservation.getCustomer(), scheduler.getMonotonicMs())) {
            call.fail(Reply.Kind.OVERLOADED, "too many requests of this customer were refused; nothing was recorded");
            return null;
        }
        return getFlow(reservation, /* quotes= */ false).admitRequest(call, weight, retry);
    }

    void countRefusal(String customer) {
        refusalBudget.countRefusal(customer, scheduler.getMonotonicMs());
    }

    /** As {@link #admitSetups}, but the permit is released when {@code call} is answered. */
    RequestQueue.@Nullable Permit admitQuotes(
            PendingCall<?> call, Reservation reservation, int weight, Runnable retry) {
        RequestQueue.Permit permit = call.takePermit();
        if (permit == null) {
            permit = getFlow(reservation, /* quotes= */ true).admitRequest(call, weight, retry);
        }
        if (permit != null) {
            call.attachPermit(permit);
        }
        return permit;
    }

    /** Returns a permit at once, for setups that are already recorded: work in progress goes first. */
    RequestQueue.Permit admitRecordedSetups(Reservation reservation, int weight) {
        return getFlow(reservation, /* quotes= */ false).createPermit(weight);
    }

    private RequestQueue.Flow getFlow(Reservation reservation, boolean quotes) {
        return queue.getFlow(reservation.getCustomer(), findDomain(reservation.getDestination()), quotes);
    }

    /** The site of a recorded request may have left the directory. */
    private String findDomain(String site) {
        String domain = state.getConfig().getTopology().findSiteDomain(site);
        return domain == null ? state.getDomainId() : domain;
    }
}
