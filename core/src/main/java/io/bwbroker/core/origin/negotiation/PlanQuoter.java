package io.bwbroker.core.origin.negotiation;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.bwbroker.core.model.feed.FeedPlanner;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.flow.FlowControl;
import io.bwbroker.core.origin.flow.PendingCalls.PendingCall;
import io.bwbroker.core.origin.flow.RequestQueue;
import io.bwbroker.core.origin.requests.Diversity;
import io.bwbroker.core.origin.requests.RequestResolver;
import io.bwbroker.core.state.DomainState;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Quotes the members of a plan in turn, each beside the load of those before it. */
public final class PlanQuoter {
    private final DomainState state;
    private final Feeds feeds;
    private final RequestResolver resolver;
    private final FlowControl flowControl;
    private final Negotiations negotiations;

    public PlanQuoter(
            DomainState state,
            Feeds feeds,
            RequestResolver resolver,
            FlowControl flowControl,
            Negotiations negotiations) {
        this.state = state;
        this.feeds = feeds;
        this.resolver = resolver;
        this.flowControl = flowControl;
        this.negotiations = negotiations;
    }

    /** Returns false if it must wait for a permit, and then runs {@code retry}. The results for {@code onQuoted} end with the first refusal. */
    @CanIgnoreReturnValue
    public boolean quotePlan(
            FeedPlanner.Plan plan, PendingCall<?> call, Runnable retry, Consumer<List<Reservation>> onQuoted) {
        if (plan.members().isEmpty()) {
            onQuoted.accept(List.of());
            return true;
        }
        RequestQueue.Permit permit =
                flowControl.admitQuotes(call, plan.members().getFirst(), 1, retry);
        if (permit != null) {
            Diversity diversity =
                    new Diversity(feeds, plan.members(), Lists.transform(plan.releases(), Reservation::getRequestId));
            List<Reservation> freed = ReplacedLoads.listFreed(plan.members(), plan.releases());
            quoteNextMember(
                    diversity,
                    plan.members().size() > 1 || !freed.isEmpty()
                            ? new QuotedLoads(state, feeds, resolver, plan.members(), freed)
                            : null,
                    new ArrayList<>(),
                    permit,
                    call,
                    onQuoted);
        }
        return permit != null;
    }

    private void quoteNextMember(
            Diversity diversity,
            @Nullable QuotedLoads loads,
            List<Reservation> results,
            RequestQueue.Permit permit,
            PendingCall<?> call,
            Consumer<List<Reservation>> onQuoted) {
        List<Reservation> members = diversity.getMembers();
        Reservation member = members.get(results.size());
        List<Route> primaryRoutes = diversity.listPrimaries(member).stream()
                .map(members::indexOf)
                .filter(index -> index < results.size())
                .map(index -> Reservations.getRoute(results.get(index)))
                .toList();
        boolean hasBackup = members.stream()
                .anyMatch(other -> diversity.listPrimaries(other).contains(member));
        Quote quote = new Quote(
                negotiations,
                member.toBuilder().setRequestId(Quote.REQUEST_ID).build(),
                resolver.createRouteSearch(member, diversity, primaryRoutes, hasBackup),
                permit);
        if (loads != null) {
            quote.setSiblingLoads(loads.selectForNextMember(results));
        }
        quote.addListener(call, quoted -> {
            results.add(quoted);
            if (quoted.hasRefusal() || results.size() == members.size()) {
                call.runHandler(() -> onQuoted.accept(results));
            } else {
                call.runHandler(() -> quoteNextMember(diversity, loads, results, permit, call, onQuoted));
            }
        });
        negotiations.startNegotiation(quote);
    }
}
