package io.bwbroker.core.origin.requests;

import com.google.common.math.LongMath;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.origin.feeds.Feeds;
import io.bwbroker.core.origin.feeds.ReleaseCredits;
import io.bwbroker.core.state.LeaderLog;
import io.bwbroker.proto.FeedChange;
import io.bwbroker.proto.FeedRevision;
import io.bwbroker.proto.Group;
import io.bwbroker.proto.Reservation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * What the members of one feed may cost together in one group. Unlike {@code max_price_micros}, it is not stored with the feed.
 *
 * @param releaseCreditMicros the credits of the reservations that the feed releases without a replacement
 */
public record CostLimit(List<String> requestIds, long maxTotalMicros, long maxCostMicros, long releaseCreditMicros) {
    public static CostLimit ofRevision(
            LeaderLog log, Feeds feeds, FeedRevision revision, List<Reservation> members, List<Reservation> releases) {
        long nowS = feeds.getNowS();
        return new CostLimit(
                listRequestIds(members),
                revision.hasMaxTotalMicros() ? revision.getMaxTotalMicros() : Long.MAX_VALUE,
                revision.hasMaxCostMicros() ? revision.getMaxCostMicros() : Long.MAX_VALUE,
                sumMicros(
                        revision.hasMaxCostMicros() ? releases : List.of(),
                        booked -> Reservations.sumCreditsMicros(ReleaseCredits.begin(log, booked, nowS))));
    }

    /** Returns the limits that the revisions of {@code group} and the requests of its {@code members} set. */
    public static List<CostLimit> listLimits(LeaderLog log, Feeds feeds, Group group, List<Reservation> members) {
        Map<String, FeedRevision> revisionsByFeedId = group.getChangesList().stream()
                .filter(change -> change.getRevision().hasMaxTotalMicros()
                        || change.getRevision().hasMaxCostMicros())
                .collect(Collectors.toMap(FeedChange::getFeedId, FeedChange::getRevision));
        List<String> releasedIds = revisionsByFeedId.isEmpty() ? List.of() : group.getReleasedRequestIdsList();
        Map<String, List<Reservation>> releasesByFeedId =
                feeds.listReservations(group.getCustomer(), releasedIds).stream()
                        .filter(released -> released.getPhase() == Reservation.Phase.CONFIRMED)
                        .collect(Collectors.groupingBy(Reservations::getFeedId));
        List<CostLimit> limits = new ArrayList<>();
        members.stream()
                .filter(member ->
                        member.getRequest().hasMaxCostMicros() || revisionsByFeedId.containsKey(member.getFeedId()))
                .collect(Collectors.groupingBy(Reservations::getFeedId, LinkedHashMap::new, Collectors.toList()))
                .forEach((feedId, limited) -> {
                    FeedRevision revision = revisionsByFeedId.get(feedId);
                    limits.add(
                            revision == null
                                    ? ofRequests(limited)
                                    : ofRevision(
                                            log,
                                            feeds,
                                            revision,
                                            limited,
                                            releasesByFeedId.getOrDefault(feedId, List.of())));
                });
        return limits;
    }

    /** Returns 0 if {@code members}, which have their totals and {@code replaced_credit_micros}, are within both limits. */
    public long computeExcessMicros(List<Reservation> members) {
        return LongMath.saturatedAdd(
                Math.max(0, sumMicros(members, Reservation::getTotalMicros) - maxTotalMicros),
                Math.max(0, LongMath.saturatedSubtract(computeCostMicros(members), maxCostMicros)));
    }

    public String describeExcess(List<Reservation> members) {
        long totalMicros = sumMicros(members, Reservation::getTotalMicros);
        return totalMicros > maxTotalMicros
                ? "total_micros=" + totalMicros + " exceeds max_total_micros=" + maxTotalMicros
                : "cost_micros=" + computeCostMicros(members) + " exceeds max_cost_micros=" + maxCostMicros;
    }

    private long computeCostMicros(List<Reservation> members) {
        return LongMath.saturatedSubtract(
                sumMicros(members, member -> member.getTotalMicros() - member.getReplacedCreditMicros()),
                releaseCreditMicros);
    }

    /** A primary and its backup share the sum of their limits, since either may take the route of the other's quote. */
    private static CostLimit ofRequests(List<Reservation> members) {
        return new CostLimit(
                listRequestIds(members),
                Long.MAX_VALUE,
                sumMicros(members, member -> member.getRequest().getMaxCostMicros()),
                0);
    }

    private static List<String> listRequestIds(List<Reservation> members) {
        return members.stream().map(Reservation::getRequestId).toList();
    }

    private static long sumMicros(List<Reservation> reservations, ToLongFunction<Reservation> getMicros) {
        return reservations.stream().mapToLong(getMicros).reduce(0, LongMath::saturatedAdd);
    }
}
