package io.bwbroker.core.admission;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.proto.Admission;
import io.bwbroker.proto.AdmissionRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A domain's compiled admission rules, which share one budget of {@link CelCost} units per request. */
public final class RuleSet {
    /** Why {@code rule} refuses. The same holds for every request that agrees on {@code variables}. */
    public record Violation(String rule, String detail, Set<String> variables) {}

    private static final int MAX_COST = 10_000;
    /** Rules must be within {@link #MAX_COST} on every path of up to this many domains. */
    private static final int GUARANTEED_DOMAIN_COUNT = 8;

    /** Keyed by identity: another thread compiles for the state thread, and the result lives as long as the terms. */
    private static final Cache<Admission, RuleSet> COMPILED_SETS =
            CacheBuilder.newBuilder().weakKeys().build();

    private final List<CelRule> rules = new ArrayList<>();
    /** The first rule that is invalid or too expensive. It refuses every request, so later rules are irrelevant. */
    private final @Nullable Violation invalidRule;

    /** Only new terms are rejected for it: a stored rule still admits the requests that do not reach the literal. */
    private final @Nullable String invalidLiteral;

    /** Likewise only for new terms. */
    private final double costWithErrors;

    private final int maxDomainCount;

    private RuleSet(List<AdmissionRule> sources) {
        invalidRule = addRules(sources);
        invalidLiteral = rules.stream()
                .flatMap(rule -> Stream.ofNullable(rule.findInvalidLiteral())
                        .map(problem -> "rule " + rule.getName() + " is invalid: " + problem))
                .findFirst()
                .orElse(null);
        costWithErrors = rules.stream()
                .mapToDouble(rule -> rule.estimateCostWithErrors(GUARANTEED_DOMAIN_COUNT, MAX_COST))
                .sum();
        int domainCount = GUARANTEED_DOMAIN_COUNT;
        while (domainCount < Limits.MAX_PATH_DOMAINS && estimateCost(domainCount + 1) <= MAX_COST) {
            domainCount++;
        }
        maxDomainCount = domainCount;
    }

    /** Accepts any rules, since they may be stored already. It is slow unless {@link #isCompiled} is true. */
    public static RuleSet compile(Admission admission) {
        return COMPILED_SETS.asMap().computeIfAbsent(admission, _ -> new RuleSet(admission.getRulesList()));
    }

    public static boolean isCompiled(Admission admission) {
        return admission.getRulesCount() == 0 || COMPILED_SETS.getIfPresent(admission) != null;
    }

    /** Throws {@link InvalidInputException} unless every rule is well typed, boolean, within the budget, and has valid literals. */
    public void checkValid() {
        if (invalidRule != null) {
            throw new InvalidInputException("admission.rules", "rule " + invalidRule.rule + " " + invalidRule.detail);
        }
        if (invalidLiteral != null) {
            throw new InvalidInputException("admission.rules", invalidLiteral);
        }
        if (costWithErrors > MAX_COST) {
            throw new InvalidInputException(
                    "admission.rules",
                    "are too expensive if their arithmetic, conversions and calls on dyn values fail: the cost exceeds "
                            + MAX_COST + " units");
        }
    }

    /** Returns null if every rule admits {@code local}. A rule that cannot be evaluated refuses. */
    public @Nullable Violation findViolation(LocalAttempt local) {
        int domainCount = local.getDomainCount();
        for (CelRule rule : rules) {
            String detail = domainCount > maxDomainCount && rule.readsPath()
                    ? "is too expensive for a path of more than " + maxDomainCount + " domains"
                    : rule.findViolation(local);
            if (detail != null) {
                return new Violation(rule.getName(), detail, rule.getVariables());
            }
        }
        // The refusal crosses domains, and a compiler's message quotes the rule.
        return invalidRule == null
                ? null
                : new Violation(invalidRule.rule, "is invalid or too expensive to evaluate", Set.of());
    }

    /** As {@link CelRule#areEquivalentLinks}, for the rule of {@code violation}. */
    public BiPredicate<String, String> getLinkEquivalence(Violation violation) {
        List<CelRule> named = rules.stream()
                .filter(rule -> rule.getName().equals(violation.rule))
                .toList();
        return (firstId, secondId) -> named.stream().allMatch(rule -> rule.areEquivalentLinks(firstId, secondId));
    }

    /** As {@link CelRule#refusesLongerPaths}, for the rule of {@code violation}. */
    public boolean refusesLongerPaths(Violation violation, LocalAttempt local) {
        return rules.stream()
                .filter(rule -> rule.getName().equals(violation.rule))
                .limit(1)
                .anyMatch(rule -> rule.refusesLongerPaths(local, MAX_COST));
    }

    private @Nullable Violation addRules(List<AdmissionRule> sources) {
        double remainingCost = MAX_COST;
        for (AdmissionRule source : sources) {
            try {
                CelRule.Parsed parsed = CelRule.parse(source);
                double cost = parsed.estimateCost(GUARANTEED_DOMAIN_COUNT, remainingCost);
                if (cost > remainingCost) {
                    return new Violation(source.getName(), describeExcess(remainingCost), Set.of());
                }
                rules.add(parsed.compile());
                remainingCost -= cost;
            } catch (IllegalArgumentException e) {
                return new Violation(source.getName(), "is invalid: " + e.getMessage(), Set.of());
            }
        }
        return null;
    }

    private double estimateCost(int domainCount) {
        return rules.stream()
                .mapToDouble(rule -> rule.estimateCost(domainCount, MAX_COST))
                .sum();
    }

    private static String describeExcess(double remainingCost) {
        return "is too expensive: its worst case exceeds the " + (long) remainingCost + " cost units that remain of "
                + MAX_COST + " for all rules; use fewer nested macros, shorter values or simpler, literal patterns";
    }
}
