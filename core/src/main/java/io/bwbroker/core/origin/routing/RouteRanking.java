package io.bwbroker.core.origin.routing;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.bwbroker.core.admission.RefusalScopes;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.ledger.Requests;
import io.bwbroker.core.model.routing.Route;
import io.bwbroker.core.model.routing.RouteCost;
import io.bwbroker.core.model.routing.RouteMetric;
import io.bwbroker.core.model.tariff.ListPrices;
import io.bwbroker.core.model.tariff.PricedParts;
import io.bwbroker.proto.ListPrice;
import io.bwbroker.proto.PriceScope;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.RouteOptions.Objective;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Orders the routes of one request by its objective and the {@link RouteMemory}, and adds the answers of its attempts to that memory. */
public final class RouteRanking implements RouteMetric {
    /** One more domain outweighs any number of links that may be full. */
    private static final long LENGTH_WEIGHT = 2 * Limits.MAX_PATH_DOMAINS;
    /** One link without a delay outweighs the delays of a whole path. */
    private static final long UNKNOWN_DELAY_US = Limits.MAX_PATH_DOMAINS * Limits.MAX_LINK_DELAY_US;
    /** An estimate stays while offers differ from it by at most this fraction, which covers its rounding. */
    private static final long ESTIMATE_TOLERANCE_DIVISOR = 1000;

    private final RouteMemory memory;
    private final String customer;
    private final Demand demand;
    private final Objective objective;
    /** The offers for a replacement depend on what it replaces, so they say nothing about other requests. */
    private final boolean replacement;

    private final long minLearnedMs;
    private boolean exact;
    private long nowMs;

    /** The offers for this request that the memory does not imply, each as a setup fee. */
    private @Nullable PriceBook ownPrices;

    /** Created on first use, because most requests get no refusal. */
    private @Nullable SharedRefusals sharedRefusals;

    RouteRanking(RouteMemory memory, Reservation reservation, boolean exact, long minLearnedMs) {
        this.memory = memory;
        this.customer = reservation.getCustomer();
        this.demand = Demand.fromReservation(reservation);
        this.objective = Requests.getEffective(reservation).getRouteOptions().getOptimize();
        this.replacement = reservation.getRequest().hasReplaces();
        this.exact = exact;
        this.minLearnedMs = minLearnedMs;
        this.nowMs = memory.getNowMs();
    }

    /**
     * An exact ranking counts an unknown or old price as 0, and lets remembered refusals only break ties. So its best route is the
     * optimum once that route's prices are known. Any other ranking prefers known prices, and routes that are likely to be admitted.
     */
    public boolean isExact() {
        return exact;
    }

    public void abandonExactness() {
        exact = false;
    }

    public Demand getDemand() {
        return demand;
    }

    /** Called before each search, which needs constant costs. */
    public void updateTime() {
        nowMs = memory.getNowMs();
    }

    @Override
    public boolean ranksByLength() {
        return objective == Objective.HOPS;
    }

    @Override
    public RouteCost getCost(String from, String linkId, String to) {
        FullLinks.Likelihood refusal = estimateRefusal(from, linkId, to);
        boolean avoided = !exact
                && (refusal == FullLinks.Likelihood.PROBABLE
                        || (refusal == FullLinks.Likelihood.POSSIBLE && memory.isBusy(nowMs)));
        long rank = switch (objective) {
            case PRICE -> 0;
            case DELAY -> memory.getTopology().findDelayUs(List.of(linkId)).orElse(UNKNOWN_DELAY_US);
            case HOPS, UNRECOGNIZED -> LENGTH_WEIGHT + (avoided ? 1 : 0);
        };
        long priceMicros = findPriceMicros(from, to, exact);
        if (priceMicros < 0) {
            priceMicros = exact ? 0 : Limits.MAX_PRICE_MICROS;
        }
        return new RouteCost(rank, priceMicros, LENGTH_WEIGHT + refusal.penalty);
    }

    /** Returns whether {@code route} is better than {@code other} by the objective, and not only by a tie-breaker. */
    public boolean isBetter(Route route, Route other) {
        RouteCost cost = Objects.requireNonNull(sumCosts(route));
        RouteCost otherCost = Objects.requireNonNull(sumCosts(other));
        return removeHints(cost, route).compareTo(removeHints(otherCost, other)) < 0;
    }

    private static RouteCost removeHints(RouteCost cost, Route route) {
        return new RouteCost(cost.rank(), cost.priceMicros(), route.links().size());
    }

    public SharedRefusals getSharedRefusals() {
        if (sharedRefusals == null) {
            sharedRefusals = new SharedRefusals(memory.fullLinks, this);
        }
        return sharedRefusals;
    }

    /** Returns a metric that prefers the routes from whose quote most can be learned, while {@code quotedDomains} are about to answer. */
    public RouteMetric preferUnpricedRoutes(Set<String> quotedDomains) {
        return deriveMetric(step -> {
            RouteCost cost = getCost(step.from, step.linkId, step.to);
            boolean priced = isPriced(step.from, step.to);
            boolean quoted = !priced && quotedDomains.contains(step.to);
            if (objective == Objective.PRICE) {
                return quoted ? new RouteCost(0, Limits.MAX_PRICE_MICROS, cost.tieBreaker()) : cost;
            }
            // Any of the routes with the best rank may be the cheapest for another bandwidth or duration.
            return new RouteCost(cost.rank(), priced || quoted ? 1 : 0, cost.tieBreaker());
        });
    }

    record Step(String from, String linkId, String to) {}

    RouteMetric filterSteps(Predicate<Step> isAllowed) {
        return deriveMetric(step -> isAllowed.test(step) ? getCost(step.from, step.linkId, step.to) : null);
    }

    private RouteMetric deriveMetric(Function<Step, @Nullable RouteCost> costs) {
        return new RouteMetric() {
            @Override
            public @Nullable RouteCost getCost(String from, String linkId, String to) {
                return costs.apply(new Step(from, linkId, to));
            }

            @Override
            public boolean ranksByLength() {
                return RouteRanking.this.ranksByLength();
            }
        };
    }

    /** Returns whether the price of every domain of {@code route} is known. */
    public boolean isPriced(Route route) {
        for (int i = 1; i < route.domains().size(); i++) {
            if (!isPriced(route.getUpstreamDomain(i), route.domains().get(i))) {
                return false;
            }
        }
        return true;
    }

    public boolean isPriced(String upstream, String domain) {
        return findPriceMicros(upstream, domain, true) >= 0;
    }

    /**
     * Records that {@code route} has admitted an attempt from {@code sequence} on, and returns whether all its prices were known.
     *
     * @param scopes empty unless the attempt was a quote
     */
    @CanIgnoreReturnValue
    public boolean addOffers(Route route, long sequence, OfferList offers, List<PriceScope> scopes) {
        updateTime();
        long[] pricesMicros = offers.listPricesMicros();
        boolean known = true;
        for (int i = 1; i < pricesMicros.length; i++) {
            String upstream = route.getUpstreamDomain(i);
            String domain = route.domains().get(i);
            if (!replacement) {
                memory.fullLinks.addAdmission(route.links().get(i - 1), demand, sequence);
            }
            if (hasObstacle(upstream, domain)) {
                memory.removeObstacle(domain);
            }
            known = known && exact && findPriceMicros(upstream, domain, true) == pricesMicros[i];
            PriceScope scope = i < scopes.size() ? scopes.get(i) : PriceScope.getDefaultInstance();
            if (scope.hasListPrice()) {
                memory.prices.putEntry(upstream, domain, scope, new PriceBook.Entry(scope.getListPrice(), true, nowMs));
            } else if (!replacement && (scope.getIsDefault() || !isEstimatedWell(upstream, domain, pricesMicros[i]))) {
                ListPrice estimate = ListPrices.estimateFromOffer(
                        offers.get(i), PricedParts.createBlock(demand.startS(), demand.endS(), demand.mbps()));
                memory.prices.putEntry(upstream, domain, scope, new PriceBook.Entry(estimate, false, nowMs));
            }
            if (exact) {
                addOwnPrice(upstream, domain, scope, pricesMicros[i]);
            }
        }
        return known;
    }

    /** Records {@code refusal} of an attempt from {@code sequence} on, which had no siblings. */
    public void addRefusal(Route route, long sequence, Refusal refusal) {
        updateTime();
        int index = route.domains().indexOf(refusal.getDomain());
        if (refusal.getReason() == Refusal.Reason.CAPACITY) {
            List<String> relayDomains = index > 1 ? List.copyOf(route.domains().subList(1, index)) : List.of();
            getSharedRefusals().trustDomains(relayDomains);
            for (String linkId : RouteKnowledge.listRefusedLinks(route, refusal, memory.getTopology())) {
                memory.fullLinks.addRefusal(linkId, demand, sequence, relayDomains, nowMs);
            }
        } else if (refusal.getReason() == Refusal.Reason.POLICY && index > 0) {
            Refusal.Scope scope = RefusalScopes.getScope(refusal);
            if (scope == Refusal.Scope.DOMAIN || scope == Refusal.Scope.UPSTREAM) {
                memory.addObstacle(
                        refusal.getDomain(),
                        scope == Refusal.Scope.DOMAIN ? null : route.getUpstreamDomain(index),
                        new RouteMemory.Refused(customer, demand));
            }
        }
    }

    /** An unreachable border usually means that the domain behind it is down, but the last domain cannot be avoided. */
    public void addUnreachableDomain(Route route, String domain) {
        int index = route.domains().indexOf(domain);
        memory.addObstacle(domain, index == route.links().size() ? route.getUpstreamDomain(index) : null, null);
    }

    private FullLinks.Likelihood estimateRefusal(String from, String linkId, String to) {
        return hasObstacle(from, to)
                ? FullLinks.Likelihood.PROBABLE
                : memory.fullLinks.estimateRefusal(linkId, demand, nowMs);
    }

    private boolean hasObstacle(String upstream, String domain) {
        RouteMemory.Obstacle obstacle = memory.findObstacle(domain, nowMs);
        return obstacle != null && obstacle.appliesTo(upstream, customer, demand);
    }

    private boolean isEstimatedWell(String upstream, String domain, long priceMicros) {
        PriceBook.Entry entry = memory.prices.findEntry(upstream, domain);
        return entry != null
                && Math.abs(computePriceMicros(entry) - priceMicros)
                        <= (entry.stated() ? 0 : priceMicros / ESTIMATE_TOLERANCE_DIVISOR);
    }

    private void addOwnPrice(String upstream, String domain, PriceScope scope, long priceMicros) {
        if (findPriceMicros(upstream, domain, true) != priceMicros) {
            ownPrices = ownPrices == null ? new PriceBook() : ownPrices;
            ownPrices.putEntry(
                    upstream, domain, scope, new PriceBook.Entry(ListPrices.createFlat(priceMicros, 0), true, nowMs));
        }
    }

    /** Returns -1 if the price is unknown, or if {@code certain} and it is old or estimated. */
    private long findPriceMicros(String upstream, String domain, boolean certain) {
        PriceBook.Entry entry = ownPrices == null ? null : ownPrices.findEntry(upstream, domain);
        if (entry == null) {
            entry = memory.prices.findEntry(upstream, domain);
        }
        return entry == null || (certain && !isCertain(entry)) ? -1 : computePriceMicros(entry);
    }

    private boolean isCertain(PriceBook.Entry entry) {
        return entry.stated()
                && entry.learnedMs() >= minLearnedMs
                && ListPrices.coversInterval(entry.listPrice(), demand.startS(), demand.endS());
    }

    private long computePriceMicros(PriceBook.Entry entry) {
        return ListPrices.computePriceMicros(entry.listPrice(), demand.mbps(), demand.startS(), demand.endS());
    }
}
