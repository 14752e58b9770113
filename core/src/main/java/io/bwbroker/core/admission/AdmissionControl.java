package io.bwbroker.core.admission;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.math.LongMath;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.calendar.FreeCapacity;
import io.bwbroker.core.model.calendar.LinkCalendar;
import io.bwbroker.core.model.codec.Load;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.core.model.tariff.ListPrices;
import io.bwbroker.core.model.tariff.PricedParts;
import io.bwbroker.core.model.tariff.Purchase;
import io.bwbroker.core.model.tariff.Tariff;
import io.bwbroker.proto.Admission;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.ListPrice;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.PriceScope;
import io.bwbroker.proto.PricedPart;
import io.bwbroker.proto.Pricing;
import io.bwbroker.proto.Rate;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Terms;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides attempts by one version of a domain's configuration. It changes nothing. */
public final class AdmissionControl {
    /** The built-in rules that refuse a request on every path alike. */
    public static final Set<String> PATH_INDEPENDENT_RULES = Set.of(
            "max_request_mbps", "max_duration_s", "denied_customers", "denied_origins", "site_customers", "horizon");

    /** Keeps the price scopes of the longest path within one frame. */
    public static final int MAX_EXCEPTED_NEIGHBOURS = 32;

    private static final int DEFAULT_MAX_HOLDS_PER_NEIGHBOUR = 16_384;

    private final Terms terms;
    private final Tariff tariff;

    /** Another node, with a newer time zone database, may have accepted the terms. This one then admits nothing. */
    private final boolean timeZoneKnown;
    /** An offer with the refund tiers and no price. */
    private final OfferList offerTemplate;

    private final RuleSet rules;
    private final Set<String> deniedCustomers;
    private final Set<String> deniedOrigins;
    /** A site without an entry is open to all. */
    private final SetMultimap<String, String> customersBySite = HashMultimap.create();
    /** The upstream neighbours that have rates of their own. */
    private final List<String> ratedNeighbours;

    private final Topology topology;
    private final Function<String, LinkCalendar> calendars;

    public AdmissionControl(DomainConfig config, Topology topology, Function<String, LinkCalendar> calendars) {
        this.terms = config.getTerms();
        config.getSiteCustomersList().forEach(site -> customersBySite.putAll(site.getSite(), site.getCustomersList()));
        this.timeZoneKnown = Tariff.isKnownZone(terms.getPricing().getTimeZone());
        this.tariff = Tariff.parse(timeZoneKnown ? terms.getPricing() : Pricing.getDefaultInstance());
        this.offerTemplate = OfferList.copyOf(List.of(
                Offer.newBuilder().addAllRefundTiers(terms.getRefundTiersList()).build()));
        this.rules = RuleSet.compile(terms.getAdmission());
        this.deniedCustomers = Set.copyOf(terms.getAdmission().getDeniedCustomersList());
        this.deniedOrigins = Set.copyOf(terms.getAdmission().getDeniedOriginsList());
        this.ratedNeighbours = terms.getPricing().getRatesList().stream()
                .map(Rate::getNeighbour)
                .filter(Identifiers::isValidName)
                .distinct()
                .toList();
        this.topology = topology;
        this.calendars = calendars;
    }

    /** {@code horizonS} is the time before which the calendars are pruned. The load of {@code replaced} counts as free. */
    public Verdict evaluateAttempt(LocalAttempt local, long horizonS, List<Allocation> replaced) {
        String domain = local.getDomain();
        Refusal.Builder refusal = checkOwnAttemptRecord(local, domain);
        if (refusal == null) {
            refusal = checkPolicy(local, horizonS);
        }
        return refusal == null
                ? checkPriceAndCapacity(
                        local,
                        Load.create(
                                local,
                                local.isOrigin() || domain.equals(topology.findLinkOwner(local.getIngress())),
                                local.isLast() || domain.equals(topology.findLinkOwner(local.getEgress()))),
                        replaced)
                : new Verdict.Refused(refusal.build());
    }

    /** Returns the rates that {@code local} pays, and which other upstream neighbours would pay the same. */
    public PriceScope getPriceScope(LocalAttempt local) {
        PriceScope.Builder scope = PriceScope.newBuilder();
        if (ratedNeighbours.size() <= MAX_EXCEPTED_NEIGHBOURS && !ratedNeighbours.contains(local.getUpstreamDomain())) {
            scope.setIsDefault(true).addAllExceptedNeighbours(ratedNeighbours);
        }
        ListPrice price = tariff.createListPrice(local.getUpstreamDomain(), local.getStartS())
                .setSetupFeeMicros(terms.getPricing().getSetupFeeMicros())
                .build();
        return (ListPrices.isInRange(price) ? scope.setListPrice(price) : scope).build();
    }

    /** Returns whether one neighbour may have these unresolved holds. */
    public boolean isWithinQuota(int holdCount, long heldMbps) {
        Admission admission = terms.getAdmission();
        return holdCount
                        <= (admission.hasMaxHoldsPerNeighbour()
                                ? admission.getMaxHoldsPerNeighbour()
                                : DEFAULT_MAX_HOLDS_PER_NEIGHBOUR)
                && (!admission.hasMaxHeldMbpsPerNeighbour() || heldMbps <= admission.getMaxHeldMbpsPerNeighbour());
    }

    /** Checks the links or sites on which the path enters and leaves this domain against the directory. */
    private Refusal.@Nullable Builder checkOwnAttemptRecord(LocalAttempt local, String domain) {
        boolean validIngress = domain.equals(
                local.isOrigin()
                        ? topology.findSiteDomain(local.getIngress())
                        : topology.findNextDomain(local.getUpstreamDomain(), local.getIngress()));
        boolean validEgress = local.isLast()
                ? domain.equals(topology.findSiteDomain(local.getEgress()))
                : local.getDownstreamDomain().equals(topology.findNextDomain(domain, local.getEgress()));
        if (validIngress && validEgress) {
            return null;
        }
        String linkId = validIngress ? local.getEgress() : local.getIngress();
        return local.createRefusal(
                        Refusal.Reason.NO_ROUTE,
                        "the directory of " + domain + " has no link " + linkId + " at this point of the path")
                .setLink(linkId);
    }

    private Refusal.@Nullable Builder checkPolicy(LocalAttempt local, long horizonS) {
        Admission admission = terms.getAdmission();
        long durationS = local.getEndS() - local.getStartS();
        if (admission.hasMaxRequestMbps() && local.getMbps() > admission.getMaxRequestMbps()) {
            return refuseByRule(
                    local,
                    "max_request_mbps",
                    "does not admit mbps=" + local.getMbps() + " above " + admission.getMaxRequestMbps());
        }
        if (admission.hasMaxDurationS() && durationS > admission.getMaxDurationS()) {
            return refuseByRule(
                    local,
                    "max_duration_s",
                    "does not admit duration_s=" + durationS + " above " + admission.getMaxDurationS());
        }
        if (!deniedCustomers.isEmpty() && deniedCustomers.contains(local.getCustomer())) {
            return refuseByRule(local, "denied_customers", "does not admit the customer " + local.getCustomer());
        }
        if (!deniedOrigins.isEmpty() && deniedOrigins.contains(local.getOrigin())) {
            return refuseByRule(local, "denied_origins", "does not admit the origin " + local.getOrigin());
        }
        if (!customersBySite.isEmpty()) {
            // A path's own links have no entry, since links and sites share one namespace.
            for (String site : List.of(local.getIngress(), local.getEgress())) {
                if (customersBySite.containsKey(site) && !customersBySite.containsEntry(site, local.getCustomer())) {
                    return refuseByRule(
                            local,
                            "site_customers",
                            "does not admit the customer " + local.getCustomer() + " at " + site);
                }
            }
        }
        if (!local.isOrigin() && !isWithinQuota(1, local.getMbps())) {
            return refuseByRule(
                            local,
                            "hold_quota",
                            "of " + local.getUpstreamDomain() + " is smaller than this one request")
                    .setScope(Refusal.Scope.UPSTREAM);
        }
        if (!timeZoneKnown) {
            return refuseByRule(local, "time_zone", "admits nothing while the leader's runtime lacks pricing.time_zone")
                    .setScope(Refusal.Scope.DOMAIN);
        }
        if (local.getStartS() < horizonS) {
            return refuseByRule(local, "horizon", "does not admit a start more than a day in the past");
        }
        RuleSet.Violation violation = rules.findViolation(local);
        if (violation == null) {
            return null;
        }
        Refusal.Builder refusal = refuseByRule(local, violation.rule(), violation.detail())
                .setScope(RefusalScopes.fromVariables(violation.variables()));
        return refusal.getScope() == Refusal.Scope.ALL_LINKS
                ? refusal.addAllOtherFullLinks(
                        listEquivalentLinks(local.attempt(), rules.getLinkEquivalence(violation)))
                : refusal.setRefusesLongerPaths(
                        refusal.getScope() == Refusal.Scope.ALL_DOMAINS && rules.refusesLongerPaths(violation, local));
    }

    /** Saves the origin a round for each combination of them. */
    private List<String> listEquivalentLinks(Attempt attempt, BiPredicate<String, String> areEquivalent) {
        return IntStream.range(0, attempt.getLinksCount())
                .boxed()
                .flatMap(index -> topology.listLinks(attempt.getDomains(index), attempt.getDomains(index + 1)).stream()
                        .filter(linkId -> !linkId.equals(attempt.getLinks(index))
                                && areEquivalent.test(attempt.getLinks(index), linkId)))
                .limit(RefusalScopes.MAX_OTHER_FULL_LINKS)
                .toList();
    }

    private Verdict checkPriceAndCapacity(LocalAttempt local, Load load, List<Allocation> replaced) {
        long startS = load.startS();
        long endS = load.endS();
        boolean contended = false;
        for (int i = 0; i < load.links().size(); i++) {
            String linkId = load.links().get(i);
            if (!calendars.apply(linkId).hasFreeCapacity(startS, endS, load.mbps())) {
                contended = true;
                if (getFreeCapacity(linkId, replaced).getUncommittedMbps(startS, endS) < load.mbps()) {
                    return new Verdict.Refused(
                            refuseForCapacity(local, local.createAllocation().build(), linkId, replaced));
                }
            }
        }
        long usageMicros = tariff.computeSaturatedUsageMicros(local.getUpstreamDomain(), load.mbps(), startS, endS);
        long priceMicros = LongMath.saturatedAdd(usageMicros, terms.getPricing().getSetupFeeMicros());
        if (priceMicros > Limits.MAX_PRICE_MICROS) {
            return new Verdict.Refused(refuseByRule(
                            local, "max_price", "does not admit a price above " + Limits.MAX_PRICE_MICROS + " micros")
                    .setScope(ratedNeighbours.isEmpty() ? Refusal.Scope.DOMAIN : Refusal.Scope.UPSTREAM)
                    .build());
        }
        OfferList offer = offerTemplate.withFirstPrice(priceMicros, usageMicros);
        if (tariff.hasTimeOfDayRates()) {
            List<PricedPart> parts = listParts(local, PricedParts.createBlock(startS, endS, load.mbps()));
            offer = OfferList.copyOf(List.of(offer.getFirst().toBuilder()
                    .addAllParts(Purchase.compactParts(parts, local.getDomainCount()))
                    .build()));
        }
        return new Verdict.Admissible(load, offer, contended, null, List.of());
    }

    /** Returns {@code block} of {@code local} with the rates and tiers of these terms. */
    public List<PricedPart> listParts(LocalAttempt local, PricedPart.Block block) {
        return tariff.listParts(local.getUpstreamDomain(), block).stream()
                .map(part -> part.toBuilder()
                        .addAllRefundTiers(terms.getRefundTiersList())
                        .build())
                .toList();
    }

    private Refusal refuseForCapacity(
            LocalAttempt local, Allocation allocation, String linkId, List<Allocation> replaced) {
        // The detail crosses domains, so it does not reveal the capacity or the load.
        String cause = getFreeCapacity(linkId, replaced).isLimitedByWindow(allocation)
                ? "an outage or maintenance leaves"
                : "committed reservations leave";
        if (calendars.apply(linkId).isBlockedByConflict(allocation.getStartS(), allocation.getEndS())) {
            cause = "a conflict of a recovery leaves";
        }
        String detail = cause + " less than " + allocation.getMbps() + " Mbps on " + linkId;
        Refusal.Builder refusal = local.createRefusal(Refusal.Reason.CAPACITY, detail)
                .setLink(linkId)
                .setLinkOut(calendars
                        .apply(linkId)
                        .isReducedBelow(allocation.getStartS(), allocation.getEndS(), allocation.getMbps()));
        return local.context().getWantsAlternatives()
                ? refusal.setAlternatives(getFreeCapacity(linkId, replaced)
                                .findAlternatives(allocation, local.getArrivalMs() / 1000))
                        .build()
                : refusal.addAllOtherFullLinks(listOtherFullLinks(local, linkId, replaced))
                        .build();
    }

    private FreeCapacity getFreeCapacity(String linkId, List<Allocation> replaced) {
        return new FreeCapacity(calendars.apply(linkId), linkId, replaced);
    }

    /** Saves the origin a round for each of them. */
    private List<String> listOtherFullLinks(LocalAttempt local, String refusedLinkId, List<Allocation> replaced) {

        return topology.listOwnedLinks(local.getDomain()).stream()
                .filter(linkId -> !linkId.equals(refusedLinkId)
                        && getFreeCapacity(linkId, replaced).getUncommittedMbps(local.getStartS(), local.getEndS())
                                < local.getMbps())
                .limit(RefusalScopes.MAX_OTHER_FULL_LINKS)
                .toList();
    }

    public static Refusal.Builder refuseByRule(LocalAttempt local, String rule, String violation) {
        return local.createRefusal(Refusal.Reason.POLICY, "the rule " + rule + " " + violation)
                .setRule(rule);
    }
}
