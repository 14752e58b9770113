package io.bwbroker.core.origin;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.bwbroker.core.model.feed.FeedPlanner;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.origin.PendingCalls.PendingCall;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Quotes the members of {@code plan} in turn, each beside the load of those before it. The results for {@code onQuoted} end with the first refusal. */
record PlanQuote(
        Coordinator coordinator, FeedPlanner.Plan plan, PendingCall<?> call, Consumer<List<Reservation>> onQuoted) {
    /** Returns false if it must wait for a permit, and then runs {@code retry}. */
    @CanIgnoreReturnValue
    boolean start(Runnable retry) {
        if (plan.members().isEmpty()) {
            onQuoted.accept(List.of());
            return true;
        }
        RequestQueue.Permit permit =
                coordinator.getFlowControl().admitQuotes(call, plan.members().getFirst(), 1, retry);
        if (permit != null) {
            Diversity diversity = new Diversity(
                    coordinator.getFeeds(),
                    plan.members(),
                    Lists.transform(plan.releases(), Reservation::getRequestId));
            quoteNextMember(diversity, new ArrayList<>(), permit);
        }
        return permit != null;
    }

    private void quoteNextMember(Diversity diversity, List<Reservation> results, RequestQueue.Permit permit) {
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
                coordinator,
                member.toBuilder()
                        .setRequestId(CustomerHandler.QUOTE_REQUEST_ID)
                        .build(),
                coordinator.getResolver().createRouteSearch(member, diversity, primaryRoutes, hasBackup),
                permit);
        if (members.size() > 1) {
            quote.setSiblingLoads(new QuotedLoads(coordinator, members, results));
        }
        quote.addListener(call, quoted -> {
            results.add(quoted);
            if (quoted.hasRefusal() || results.size() == members.size()) {
                call.runHandler(() -> onQuoted.accept(results));
            } else {
                call.runHandler(() -> quoteNextMember(diversity, results, permit));
            }
        });
        coordinator.startNegotiation(quote);
    }
}
