package io.bwbroker.core.admission;

import com.google.common.math.LongMath;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.calendar.LinkCalendar;
import io.bwbroker.core.model.calendar.LinkRoom;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.core.model.routing.Topology;
import io.bwbroker.core.model.tariff.Tariff;
import io.bwbroker.proto.Admission;
import io.bwbroker.proto.Allocation;
import io.bwbroker.proto.Attempt;
import io.bwbroker.proto.Offer;
import io.bwbroker.proto.PriceScope;
import io.bwbroker.proto.Rate;
import io.bwbroker.proto.Refusal;
import io.bwbroker.proto.Terms;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides attempts by one version of a domain's configuration. It changes nothing. */
public final class AdmissionControl {
    /** The built-in rules that refuse a request on every path alike. */
    public static final Set<String> PATH_INDEPENDENT_RULES =
            Set.of("max_request_mbps", "max_duration_s", "denied_customers", "denied_origins", "horizon");

    /** Keeps the price scopes of the longest path within one frame. */
    public static final int MAX_EXCEPTED_NEIGHBOURS = 32;

    private static final int DEFAULT_MAX_HOLDS_PER_NEIGHBOUR = 16_384;

    private final Terms terms;
    private final Tariff tariff;
    private final RuleSet rules;
    private final Set<String> deniedCustomers;
    private final Set<String> deniedOrigins;
    /** The upstream neighbours that have rates of their own. */
    private final List<String> ratedNeighbours;

    private final Topology topology;
    private final Function<String, LinkCalendar> calendars;

    public AdmissionControl(Terms terms, Topology topology, Function<String, LinkCalendar> calendars) {
        this.terms = terms;
        this.tariff = Tariff.parse(terms.getPricing());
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
        Allocation.Builder allocation = local.createAllocation();
        Refusal.Builder refusal = collectOwnLinks(local, allocation);
        if (refusal == null) {
            refusal = checkPolicy(local, horizonS);
        }
        return refusal == null
                ? checkPriceAndCapacity(local, allocation.build(), replaced)
                : new Verdict.Refused(refusal.build());
    }

    /** Returns which other upstream neighbours would get the price that {@code local} gets. */
    public PriceScope getPriceScope(LocalAttempt local) {
        return ratedNeighbours.size() > MAX_EXCEPTED_NEIGHBOURS || ratedNeighbours.contains(local.getUpstreamDomain())
                ? PriceScope.getDefaultInstance()
                : PriceScope.newBuilder()
                        .setIsDefault(true)
                        .addAllExceptedNeighbours(ratedNeighbours)
                        .build();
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

    /** Validates this domain's segment of the path, and adds the links that it owns to {@code allocation}. */
    private Refusal.@Nullable Builder collectOwnLinks(LocalAttempt local, Allocation.Builder allocation) {
        Attempt attempt = local.attempt();
        for (int linkIndex = local.index() - 1; linkIndex <= local.index(); linkIndex++) {
            boolean access = linkIndex < 0 || linkIndex == attempt.getLinksCount();
            String linkId = access
                    ? (linkIndex < 0 ? attempt.getSource() : attempt.getDestination())
                    : attempt.getLinks(linkIndex);
            boolean valid = access
                    ? local.getDomain().equals(topology.findSiteDomain(linkId))
                    : attempt.getDomains(linkIndex + 1)
                            .equals(topology.findNextDomain(attempt.getDomains(linkIndex), linkId));
            if (!valid) {
                return local.createRefusal(
                                Refusal.Reason.NO_ROUTE,
                                "the directory of " + local.getDomain() + " has no link " + linkId
                                        + " at this point of the path")
                        .setLink(linkId);
            }
            if (access || local.getDomain().equals(topology.findLinkOwner(linkId))) {
                allocation.addLinks(linkId);
            }
        }
        return null;
    }

    private Refusal.@Nullable Builder checkPolicy(LocalAttempt local, long horizonS) {
        Attempt attempt = local.attempt();
        Admission admission = terms.getAdmission();
        long durationS = attempt.getEndS() - attempt.getStartS();
        if (admission.hasMaxRequestMbps() && attempt.getMbps() > admission.getMaxRequestMbps()) {
            return refuseByRule(
                    local,
                    "max_request_mbps",
                    "does not admit mbps=" + attempt.getMbps() + " above " + admission.getMaxRequestMbps());
        }
        if (admission.hasMaxDurationS() && durationS > admission.getMaxDurationS()) {
            return refuseByRule(
                    local,
                    "max_duration_s",
                    "does not admit duration_s=" + durationS + " above " + admission.getMaxDurationS());
        }
        if (deniedCustomers.contains(attempt.getCustomer())) {
            return refuseByRule(local, "denied_customers", "does not admit the customer " + attempt.getCustomer());
        }
        if (deniedOrigins.contains(attempt.getDomains(0))) {
            return refuseByRule(local, "denied_origins", "does not admit the origin " + attempt.getDomains(0));
        }
        if (!local.isOrigin() && !isWithinQuota(1, attempt.getMbps())) {
            return refuseByRule(
                            local,
                            "hold_quota",
                            "of " + local.getUpstreamDomain() + " is smaller than this one request")
                    .setScope(Refusal.Scope.UPSTREAM);
        }
        if (attempt.getStartS() < horizonS) {
            return refuseByRule(local, "horizon", "does not admit a start more than a day in the past");
        }
        RuleSet.Violation violation = rules.findViolation(local);
        return violation == null
                ? null
                : refuseByRule(local, violation.rule(), violation.detail())
                        .setScope(RefusalScopes.fromVariables(violation.variables()));
    }

    private Verdict checkPriceAndCapacity(LocalAttempt local, Allocation allocation, List<Allocation> replaced) {
        long startS = allocation.getStartS();
        long endS = allocation.getEndS();
        boolean contended = false;
        for (int i = 0; i < allocation.getLinksCount(); i++) {
            String linkId = allocation.getLinks(i);
            LinkCalendar calendar = calendars.apply(linkId);
            if (!calendar.hasRoom(startS, endS, allocation.getMbps())) {
                contended = true;
                if (getRoom(linkId, replaced).getUncommittedMbps(startS, endS) < allocation.getMbps()) {
                    return new Verdict.Refused(refuseForCapacity(local, allocation, linkId, replaced));
                }
            }
        }
        long usageMicros =
                tariff.computeSaturatedUsageMicros(local.getUpstreamDomain(), allocation.getMbps(), startS, endS);
        long priceMicros = LongMath.saturatedAdd(usageMicros, terms.getPricing().getSetupFeeMicros());
        if (priceMicros > Limits.MAX_PRICE_MICROS) {
            return new Verdict.Refused(refuseByRule(
                            local, "max_price", "does not admit a price above " + Limits.MAX_PRICE_MICROS + " micros")
                    .setScope(ratedNeighbours.isEmpty() ? Refusal.Scope.DOMAIN : Refusal.Scope.UPSTREAM)
                    .build());
        }
        Offer offer = Offer.newBuilder()
                .setPriceMicros(priceMicros)
                .setUsageMicros(usageMicros)
                .addAllRefundTiers(terms.getRefundTiersList())
                .build();
        return new Verdict.Admissible(allocation, offer, contended, null, List.of());
    }

    private Refusal refuseForCapacity(
            LocalAttempt local, Allocation allocation, String linkId, List<Allocation> replaced) {
        // The detail crosses domains, so it does not reveal the capacity or the load.
        String cause = getRoom(linkId, replaced).isLimitedByWindow(allocation)
                ? "an outage or maintenance leaves"
                : "committed reservations leave";
        String detail = cause + " less than " + allocation.getMbps() + " Mbps on " + linkId;
        Refusal.Builder refusal =
                local.createRefusal(Refusal.Reason.CAPACITY, detail).setLink(linkId);
        return local.context().getWantsAlternatives()
                ? refusal.setAlternatives(getRoom(linkId, replaced)
                                .findAlternatives(allocation, local.attempt().getArrivalMs() / 1000))
                        .build()
                : refusal.addAllOtherFullLinks(listOtherFullLinks(local, linkId, replaced))
                        .build();
    }

    private LinkRoom getRoom(String linkId, List<Allocation> replaced) {
        return new LinkRoom(calendars.apply(linkId), linkId, replaced);
    }

    /** Saves the origin a round for each of them. */
    private List<String> listOtherFullLinks(LocalAttempt local, String refusedLinkId, List<Allocation> replaced) {
        Attempt attempt = local.attempt();
        return topology.listOwnedLinks(local.getDomain()).stream()
                .filter(linkId -> !linkId.equals(refusedLinkId)
                        && getRoom(linkId, replaced).getUncommittedMbps(attempt.getStartS(), attempt.getEndS())
                                < attempt.getMbps())
                .limit(RefusalScopes.MAX_OTHER_FULL_LINKS)
                .toList();
    }

    public static Refusal.Builder refuseByRule(LocalAttempt local, String rule, String violation) {
        return local.createRefusal(Refusal.Reason.POLICY, "the rule " + rule + " " + violation)
                .setRule(rule);
    }
}
