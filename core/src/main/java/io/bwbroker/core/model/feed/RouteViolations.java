package io.bwbroker.core.model.feed;

import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.proto.Hop;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.RouteOptions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;

/** Finds the booked paths that miss a limit, because the limit or the delay of a link has changed. */
final class RouteViolations {
    private RouteViolations() {}

    /**
     * Returns the request IDs of those of {@code live} that must move. Of two legs whose delays differ too much, that is the later one in
     * {@code live}, which has the primary first.
     */
    static Set<String> listRequestIds(
            List<Reservation> live, Function<Reservation, RouteOptions> getOptions, Topology topology, long nowS) {
        Set<String> requestIds = new HashSet<>();
        Map<String, OptionalLong> delaysUs = new HashMap<>();
        for (int index = 0; index < live.size(); index++) {
            Reservation part = live.get(index);
            RouteOptions options = getOptions.apply(part);
            if (options.getSerializedSize() == 0) {
                continue;
            }
            OptionalLong delayUs = topology.findDelayUs(part.getPathList());
            boolean comparesDelays = options.hasMaxDelayDifferenceUs() && !Reservations.isImpaired(part, nowS);
            if (!meetsOwnLimits(part, delayUs, options)
                    || (comparesDelays && differsTooMuch(part, delayUs, options, live.subList(0, index), delaysUs))) {
                requestIds.add(part.getRequestId());
            } else if (comparesDelays) {
                delaysUs.put(part.getRequestId(), delayUs);
            }
        }
        return requestIds;
    }

    private static boolean meetsOwnLimits(Reservation part, OptionalLong delayUs, RouteOptions options) {
        return (!options.hasMaxDelayUs() || (delayUs.isPresent() && delayUs.getAsLong() <= options.getMaxDelayUs()))
                && part.getHopsList().stream()
                        .map(Hop::getDomain)
                        .noneMatch(options.getExcludeDomains().getNamesList()::contains);
    }

    /** {@code delaysUs} has those of {@code earlier} that stay, by request ID. */
    private static boolean differsTooMuch(
            Reservation part,
            OptionalLong delayUs,
            RouteOptions options,
            List<Reservation> earlier,
            Map<String, OptionalLong> delaysUs) {
        for (Reservation other : earlier) {
            OptionalLong otherUs =
                    Reservations.overlap(part, other) && !other.getLegId().equals(part.getLegId())
                            ? delaysUs.get(other.getRequestId())
                            : null;
            if (otherUs != null
                    && (delayUs.isEmpty()
                            || otherUs.isEmpty()
                            || Math.abs(delayUs.getAsLong() - otherUs.getAsLong())
                                    > options.getMaxDelayDifferenceUs())) {
                return true;
            }
        }
        return false;
    }
}
