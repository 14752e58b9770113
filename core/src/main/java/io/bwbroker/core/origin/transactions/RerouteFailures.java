package io.bwbroker.core.origin.transactions;

import io.bwbroker.core.model.feed.FeedPlanner;
import io.bwbroker.core.model.feed.FeedState;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.RouteOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The refusals of one pass of the {@code Rerouter}, which show that other reroutes need not be tried in it. */
public final class RerouteFailures {
    private static final int MAX_SEARCH_COUNT = 4096;

    /** A refusal can depend on more than the origin knows, such as a rule on the request, so each reroute is tried in one of this many passes. */
    private static final int MAX_SKIPPED_PASS_COUNT = 32;

    /** What determines the routes that a reroute may take. Its own load on {@code oldPath} counts as free. */
    private record Search(
            String customer,
            String source,
            String destination,
            List<String> oldPath,
            List<String> failedLinks,
            List<List<String>> avoidedPaths,
            RouteOptions options,
            boolean mayShareLinks) {}

    /** {@code hasNoRoute} means that no route is reachable, so that the bandwidth, the interval and the price limit do not matter. */
    private record Failure(Refusal refusal, Reservation reroute, boolean hasNoRoute) {}

    private final Map<Search, Failure> failuresBySearch = new HashMap<>();
    /** The reroutes that have been in progress for long, and probably wait for the holds of an unreachable domain. */
    private final Map<Search, Reservation> stalledBySearch = new HashMap<>();

    private int failureCount;
    private int passCount;

    public void startPass() {
        failuresBySearch.clear();
        failureCount = 0;
        passCount++;
    }

    public void clearStalls() {
        stalledBySearch.clear();
    }

    public void addStall(FeedPlanner planner, Reservation old) {
        Reservation reroute = planner.planReroute(old, old.getTotalMicros());
        stalledBySearch.put(createSearch(planner, old, reroute), reroute);
    }

    public static boolean isTransient(Refusal refusal) {
        return refusal.getReason() == Refusal.Reason.TIMEOUT || refusal.getReason() == Refusal.Reason.UNREACHABLE;
    }

    /** Returns whether a stored refusal of a reroute of {@code old} already tells the customer as much as {@code refusal}. */
    public static boolean isReported(FeedState feed, Reservation old, Refusal refusal) {
        Boolean lasting = feed.feed().getRefusedReroutesMap().get(old.getRequestId());
        return lasting != null && (lasting || isTransient(refusal));
    }

    public void addFailure(FeedPlanner planner, Reservation old, Reservation refused) {
        failureCount++;
        if (failuresBySearch.size() == MAX_SEARCH_COUNT) {
            failuresBySearch.clear();
        }
        Reservation reroute = planner.planReroute(old, old.getTotalMicros());
        Refusal refusal = refused.getRefusal();
        boolean hasNoRoute = refusal.getReason() == Refusal.Reason.NO_ROUTE
                || (refusal.getReason() == Refusal.Reason.UNREACHABLE && refused.getEarlierRefusalsCount() == 0);
        failuresBySearch.put(createSearch(planner, old, reroute), new Failure(refusal, reroute, hasNoRoute));
    }

    /** Up to a page of reservations without a stored refusal are tried in any case, so that their customers learn the cause. */
    public boolean mustFail(FeedPlanner planner, Reservation old) {
        if ((failuresBySearch.isEmpty() && stalledBySearch.isEmpty())
                || (old.getRequestId().hashCode() + passCount) % MAX_SKIPPED_PASS_COUNT == 0) {
            return false;
        }
        Reservation reroute = planner.planReroute(old, old.getTotalMicros());
        Search search = createSearch(planner, old, reroute);
        Reservation stalled = stalledBySearch.get(search);
        if (stalled != null && reroute.getMbps() >= stalled.getMbps() && Reservations.overlap(reroute, stalled)) {
            return true;
        }
        Failure failure = failuresBySearch.get(search);
        if (failure == null
                || (failureCount < Sweep.PAGE_SIZE && !isReported(planner.getState(), old, failure.refusal))) {
            return false;
        }
        Reservation failed = failure.reroute;
        long failedStartS = Math.max(planner.getNowS(), failed.getStartS());
        if (failure.hasNoRoute) {
            return true;
        }
        return switch (failure.refusal.getReason()) {
            case CAPACITY, UNREACHABLE ->
                reroute.getMbps() >= failed.getMbps()
                        && reroute.getStartS() <= failedStartS
                        && reroute.getEndS() >= failed.getEndS()
                        // The last refusal is reported, so an earlier route may have failed on its price.
                        && reroute.getRequest().getMaxPriceMicros()
                                <= failed.getRequest().getMaxPriceMicros();
            default ->
                reroute.getMbps() == failed.getMbps()
                        && reroute.getStartS() == failedStartS
                        && reroute.getEndS() == failed.getEndS()
                        && reroute.getRequest().getMaxPriceMicros()
                                <= failed.getRequest().getMaxPriceMicros();
        };
    }

    private static Search createSearch(FeedPlanner planner, Reservation old, Reservation reroute) {
        return new Search(
                old.getCustomer(),
                old.getSource(),
                old.getDestination(),
                List.copyOf(old.getPathList()),
                Disruptions.listFailedLinks(old, planner.getNowS()),
                Stream.concat(
                                Stream.of(Requests.getEffective(old)
                                        .getDiverseFromPath()
                                        .getLinksList()),
                                planner.getState().listBooked().stream()
                                        .filter(other -> !other.getLegId().equals(old.getLegId())
                                                && Reservations.overlap(other, reroute))
                                        .map(Reservation::getPathList))
                        .map(List::copyOf)
                        .toList(),
                Requests.getEffective(reroute).getRouteOptions(),
                reroute.getMayShareLinks());
    }
}
