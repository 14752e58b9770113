package io.bwbroker.core.origin;

import io.bwbroker.core.model.feed.FeedPlanner;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.state.Sweep;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The refusals of one pass of the {@link Rerouter}, which show that other reroutes need not be tried in it. */
final class RerouteFailures {
    private static final int MAX_SEARCH_COUNT = 4096;

    /** What determines the routes that a reroute may take. */
    private record Search(
            String customer,
            String source,
            String destination,
            List<String> failedLinks,
            List<List<String>> avoidedPaths,
            boolean mayShareLinks) {}

    private record Failure(Refusal.Reason reason, Reservation reroute) {}

    private final Map<Search, Failure> failuresBySearch = new HashMap<>();
    private int failureCount;

    void addFailure(FeedPlanner planner, Reservation old, Refusal refusal) {
        failureCount++;
        if (failuresBySearch.size() == MAX_SEARCH_COUNT) {
            failuresBySearch.clear();
        }
        Reservation reroute = planner.planReroute(old, old.getTotalMicros());
        failuresBySearch.put(createSearch(planner, old, reroute), new Failure(refusal.getReason(), reroute));
    }

    /** Up to a page of reservations without a stored refusal are tried in any case, so that their customers learn the cause. */
    boolean mustFail(FeedPlanner planner, Reservation old) {
        if (failureCount < Sweep.PAGE_SIZE
                && !planner.getState().feed().getRefusedReroutesOrDefault(old.getRequestId(), false)) {
            return false;
        }
        Reservation reroute = planner.planReroute(old, old.getTotalMicros());
        Failure failure = failuresBySearch.get(createSearch(planner, old, reroute));
        if (failure == null) {
            return false;
        }
        Reservation failed = failure.reroute;
        long failedStartS = Math.max(planner.getNowS(), failed.getStartS());
        return switch (failure.reason) {
            case NO_ROUTE -> true;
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
                reroute.getMayShareLinks());
    }
}
