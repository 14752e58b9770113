package io.bwbroker.core.model.routing;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the route of least cost that has a diverse backup, by best-first conflict-based search: if the best candidates for the two routes
 * share a transit domain, a link or a risk group, one of them must avoid it. With risk groups the problem is NP-hard.
 */
public final class PairSearch {
    /** Two routes that share no link, no risk group and no transit domain. */
    public record Pair(Route primary, Route backup) {}

    /** What each of the two routes must avoid. */
    private record Branch(Exclusions primary, Exclusions backup) {}

    /** {@code primary} is the best route of {@code branch}. */
    private record Candidate(Branch branch, Route primary, RouteCost cost) {}

    private final RouteFinder finder;
    private final Topology topology;
    private final Exclusions exclusions;
    private final DelayRange delays;
    private final OptionalLong maxDifferenceUs;
    private final Queue<Candidate> queue = new PriorityQueue<>(Comparator.comparing(Candidate::cost));
    private final Set<Branch> visitedBranches = new HashSet<>();
    private final Set<Route> routesWithoutBackup = new HashSet<>();
    /** The routes whose diverse routes all differ too much in their delays, so that no conflict excludes them. */
    private final PrefixTree skippedRoutes = new PrefixTree();

    /** The destination differs from the origin. The price limit and {@code delays} apply to each route. */
    public PairSearch(RouteFinder finder, Exclusions exclusions, DelayRange delays, OptionalLong maxDifferenceUs) {
        this.finder = finder;
        this.topology = finder.router().getTopology();
        this.exclusions = exclusions;
        this.delays =
                maxDifferenceUs.isPresent() && !delays.isLimited() ? DelayRange.createUpTo(Long.MAX_VALUE) : delays;
        this.maxDifferenceUs = maxDifferenceUs;
    }

    /** Returns null if no pair exists. If the budget ends, the pair of least total length serves in place of the best, if it is allowed. */
    public @Nullable Pair findPair() throws SearchBudget.ExceededException {
        addBranch(exclusions, exclusions);
        Pair pair = visitNextCandidate();
        if (pair != null || queue.isEmpty()) {
            return pair;
        }
        List<Route> disjoint = finder.router().findDisjointRoutes(finder.destination(), exclusions, finder.metric());
        try {
            while (pair == null && !queue.isEmpty() && !disjoint.isEmpty()) {
                pair = visitNextCandidate();
            }
            return pair;
        } catch (SearchBudget.ExceededException e) {
            Route primary = disjoint.getFirst();
            Route backup = disjoint.getLast();
            if (finder.allowsRoute(primary, delays)
                    && finder.allowsRoute(backup, getBackupDelays(primary))
                    && excludeRoute(primary).allowsRoute(backup)) {
                return new Pair(primary, backup);
            }
            throw e;
        }
    }

    private @Nullable Pair visitNextCandidate() throws SearchBudget.ExceededException {
        Candidate candidate = queue.poll();
        if (candidate == null) {
            return null;
        }
        Route primary = candidate.primary;
        if (routesWithoutBackup.add(primary)) {
            Route diverse = finder.findRoute(excludeRoute(primary), delays);
            Route backup = diverse == null || finder.allowsRoute(diverse, getBackupDelays(primary))
                    ? diverse
                    : finder.findRoute(excludeRoute(primary), getBackupDelays(primary));
            if (backup != null) {
                return new Pair(primary, backup);
            }
            if (diverse != null) {
                skippedRoutes.addSequence(primary.links());
            }
        }
        if (skippedRoutes.containsSequence(primary.links())) {
            addCandidate(candidate.branch);
            return null;
        }
        Route other = finder.findRoute(candidate.branch.backup, delays);
        if (other != null) {
            splitBranch(candidate, other);
        }
        return null;
    }

    /** Adds branches that together keep every pair of the candidate's, and that each exclude its primary or {@code other}. */
    private void splitBranch(Candidate candidate, Route other) throws SearchBudget.ExceededException {
        Branch branch = candidate.branch;
        for (String domain : candidate.primary.getTransitDomains()) {
            if (other.domains().contains(domain)) {
                addBranch(branch.primary.withDomain(domain), branch.backup);
                restrictBackup(candidate, branch.backup.withDomain(domain));
                return;
            }
        }
        for (String linkId : candidate.primary.links()) {
            for (List<String> shared : listLinksByRiskGroup(linkId)) {
                if (!Collections.disjoint(shared, other.links())) {
                    addBranch(branch.primary.withLinks(shared), branch.backup);
                    restrictBackup(candidate, branch.backup.withLinks(shared));
                    return;
                }
            }
        }
        throw new IllegalStateException(
                "primary=" + candidate.primary + " has no backup, but is diverse from " + other);
    }

    /** Returns the links of each risk group of {@code linkId}, or that link alone if it has none. */
    private List<List<String>> listLinksByRiskGroup(String linkId) {
        List<String> groups = topology.listRiskGroups(linkId);
        return groups.isEmpty()
                ? List.of(List.of(linkId))
                : groups.stream().map(topology::listGroupLinks).toList();
    }

    private void addBranch(Exclusions primaryExclusions, Exclusions backupExclusions)
            throws SearchBudget.ExceededException {
        Branch branch = new Branch(primaryExclusions, backupExclusions);
        if (visitedBranches.add(branch)) {
            addCandidate(branch);
        }
    }

    private void addCandidate(Branch branch) throws SearchBudget.ExceededException {
        Route primary = finder.findRoute(branch.primary, delays, skippedRoutes);
        if (primary != null) {
            queue.add(new Candidate(
                    branch, primary, Objects.requireNonNull(finder.metric().sumCosts(primary))));
        }
    }

    private void restrictBackup(Candidate candidate, Exclusions backupExclusions) {
        Branch branch = new Branch(candidate.branch.primary, backupExclusions);
        if (visitedBranches.add(branch)) {
            queue.add(new Candidate(branch, candidate.primary, candidate.cost));
        }
    }

    private Exclusions excludeRoute(Route primary) {
        return exclusions.withRoute(primary).withLinks(topology.listLinksSharingRisk(primary.links()));
    }

    private DelayRange getBackupDelays(Route primary) {
        return maxDifferenceUs.isEmpty()
                ? delays
                : delays.limitDifference(topology.findDelayUs(primary.links()), maxDifferenceUs.getAsLong());
    }
}
