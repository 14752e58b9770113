package io.bwbroker.core.origin.transactions;

import io.bwbroker.core.model.feed.DiverseRoutes;
import io.bwbroker.core.model.feed.Reservations;
import io.bwbroker.core.model.routing.Exclusions;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.proto.Reservation;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The tentative new routes of some parts of a {@link CostSearch}. Instances are immutable. */
final class RouteMoves {
    static final RouteMoves NONE = new RouteMoves(Map.of(), new Subproblem(new BitSet(), new BitSet(), Map.of()));

    /**
     * All that the remaining parts depend on. Each set has values of {@link CostPart#index}.
     *
     * @param skippedIndexes the parts that move only if they are displaced
     * @param avoidingIndexesByRoute the parts that have not moved, and must be diverse from a new route
     */
    record Subproblem(BitSet movedIndexes, BitSet skippedIndexes, Map<Route, BitSet> avoidingIndexesByRoute) {}

    private final Map<CostPart, Reservation> pricedByPart;
    private final Subproblem subproblem;

    private RouteMoves(Map<CostPart, Reservation> pricedByPart, Subproblem subproblem) {
        this.pricedByPart = pricedByPart;
        this.subproblem = subproblem;
    }

    RouteMoves withMove(CostPart part, Reservation priced) {
        Map<CostPart, Reservation> moved = new LinkedHashMap<>(pricedByPart);
        moved.put(part, priced);
        Map<Route, BitSet> avoiding = new LinkedHashMap<>();
        subproblem.avoidingIndexesByRoute.forEach(
                (route, indexes) -> avoiding.put(route, copyWithBit(indexes, part, false)));
        BitSet addedIndexes = avoiding.computeIfAbsent(Reservations.getRoute(priced), _ -> new BitSet());
        part.diverseParts.stream()
                .filter(other -> !moved.containsKey(other))
                .forEach(other -> addedIndexes.set(other.index));
        avoiding.values().removeIf(BitSet::isEmpty);
        return new RouteMoves(
                moved,
                new Subproblem(
                        copyWithBit(subproblem.movedIndexes, part, true),
                        copyWithBit(subproblem.skippedIndexes, part, false),
                        avoiding));
    }

    RouteMoves withSkippedPart(CostPart part) {
        return new RouteMoves(
                pricedByPart,
                new Subproblem(
                        subproblem.movedIndexes,
                        copyWithBit(subproblem.skippedIndexes, part, true),
                        subproblem.avoidingIndexesByRoute));
    }

    Subproblem getSubproblem() {
        return subproblem;
    }

    Reservation getPriced(CostPart part) {
        return pricedByPart.getOrDefault(part, part.getBest());
    }

    /** Returns the lowest prices that {@code part} needs to have in any extension of these moves. */
    Reservation getLowerBound(CostPart part) {
        return pricedByPart.getOrDefault(
                part, subproblem.skippedIndexes.get(part.index) ? part.getBest() : part.getLowerBound());
    }

    List<Route> listAvoidedRoutes(CostPart part) {
        return subproblem.avoidingIndexesByRoute.entrySet().stream()
                .filter(entry -> entry.getValue().get(part.index))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns one of {@code parts} that has not moved and is no longer diverse from one that has, or null. */
    @Nullable
    CostPart findDisplacedPart(Collection<CostPart> parts, Topology topology) {
        for (Map.Entry<Route, BitSet> entry : subproblem.avoidingIndexesByRoute.entrySet()) {
            Exclusions exclusions = DiverseRoutes.createExclusions(entry.getKey(), topology);
            for (CostPart part : parts) {
                if (entry.getValue().get(part.index) && !exclusions.allowsRoute(part.getRoute())) {
                    return part;
                }
            }
        }
        return null;
    }

    /** Returns one of {@code parts} that has a cheaper route and was neither moved nor skipped, or null. */
    @Nullable
    CostPart findImprovablePart(Collection<CostPart> parts) {
        return parts.stream()
                .filter(part -> CostPart.isCheaper(getLowerBound(part), getPriced(part)))
                .findFirst()
                .orElse(null);
    }

    void applyToParts() {
        pricedByPart.forEach(CostPart::setBest);
    }

    private static BitSet copyWithBit(BitSet indexes, CostPart part, boolean value) {
        BitSet copy = (BitSet) indexes.clone();
        copy.set(part.index, value);
        return copy;
    }
}
