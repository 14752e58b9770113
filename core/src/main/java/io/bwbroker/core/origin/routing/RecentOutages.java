package io.bwbroker.core.origin.routing;

import com.google.common.collect.ImmutableSet;
import io.bwbroker.core.model.ledger.Disruptions;
import io.bwbroker.proto.Disruption;
import io.bwbroker.proto.Reservation;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The outages of the reservations whose reroutes have just begun. Links that share a cable fail together, and each reroute would otherwise
 * try those of the others first. See journal/decisions/cable-cut.md.
 */
public final class RecentOutages {
    /** The origin is told of a withdrawal only while it has an affected reservation. */
    private static final long MEMORY_MS = 2000;

    private record Entry(Disruption outage, long expiryMs) {}

    private final Map<String, Entry> entriesByLink = new HashMap<>();

    public void addOutages(Reservation impaired, long nowMs) {
        impaired.getDisruptionsList().stream()
                .filter(outage -> !Disruptions.isTermination(outage))
                .forEach(outage -> entriesByLink.put(outage.getLink(), new Entry(outage, nowMs + MEMORY_MS)));
    }

    /** Returns the links that are out during {@code reroute}, other than those of the reservation {@code old} that it replaces. */
    public Set<String> listOtherLinks(Reservation old, Reservation reroute, long nowMs) {
        entriesByLink.values().removeIf(entry -> entry.expiryMs <= nowMs);
        return entriesByLink.values().stream()
                .map(Entry::outage)
                .filter(outage -> Disruptions.overlaps(outage, reroute.getStartS(), reroute.getEndS())
                        && !old.getPathList().contains(outage.getLink()))
                .map(Disruption::getLink)
                .collect(ImmutableSet.toImmutableSet());
    }
}
