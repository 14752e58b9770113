package io.bwbroker.core.origin.routing;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The demands that links have recently refused, and when the refused attempts were sent. */
final class FullLinks {
    enum Likelihood {
        NONE(0),
        /** The link has refused more bandwidth at that time, so it has room for a few such demands at most. */
        POSSIBLE(1),
        PROBABLE(2);

        final int penalty;

        Likelihood(int penalty) {
            this.penalty = penalty;
        }
    }

    private static final long MIN_MEMORY_MS = 5000;
    /** The memory doubles whenever a link is found to be still full, since each such check delays requests. */
    private static final long MAX_MEMORY_MS = 40_000;

    private static final int MAX_REFUSALS_PER_LINK = 8;
    private static final int MAX_REMAINING_DEMANDS = 4;

    /** {@code sequence} is at most that of the refused attempt. Each of {@code relayDomains} could have forged the refusal. */
    private record Refused(Demand demand, long sequence, List<String> relayDomains) {
        boolean implies(Refused other) {
            return other.demand.includes(demand)
                    && sequence >= other.sequence
                    && other.relayDomains.containsAll(relayDomains);
        }
    }

    private static final class LinkRefusals {
        final List<Refused> refusals = new ArrayList<>(2);
        long memoryMs = MIN_MEMORY_MS;
        long expiryMs;

        /** The refusals are then too old to be confirmed by another. */
        boolean isObsolete(long nowMs) {
            return nowMs >= expiryMs + memoryMs;
        }
    }

    private final Map<String, LinkRefusals> refusalsByLink = new HashMap<>();
    private long nextCleanupMs = Long.MIN_VALUE;

    void addRefusal(String linkId, Demand demand, long sequence, List<String> relayDomains, long nowMs) {
        Refused added = new Refused(demand, sequence, relayDomains);
        LinkRefusals link = refusalsByLink.get(linkId);
        if (link == null || link.isObsolete(nowMs)) {
            link = new LinkRefusals();
            refusalsByLink.put(linkId, link);
        } else if (nowMs >= link.expiryMs) {
            link.refusals.removeIf(refused -> !refused.demand.overlaps(demand));
            link.memoryMs = link.refusals.isEmpty() ? MIN_MEMORY_MS : Math.min(2 * link.memoryMs, MAX_MEMORY_MS);
        } else {
            addToLink(link, added);
            return;
        }
        link.expiryMs = nowMs + link.memoryMs;
        addToLink(link, added);
    }

    private static void addToLink(LinkRefusals link, Refused added) {
        for (Refused refused : link.refusals) {
            if (refused.implies(added)) {
                return;
            }
        }
        link.refusals.removeIf(added::implies);
        if (link.refusals.size() == MAX_REFUSALS_PER_LINK) {
            link.refusals.removeFirst();
        }
        link.refusals.add(added);
    }

    /** Forgets the refusals that the admission of a later attempt contradicts. */
    void addAdmission(String linkId, Demand demand, long sequence) {
        LinkRefusals link = refusalsByLink.get(linkId);
        if (link != null
                && link.refusals.removeIf(refused -> refused.sequence < sequence && isProbablyRefused(demand, refused))
                && link.refusals.isEmpty()) {
            refusalsByLink.remove(linkId);
        }
    }

    Likelihood estimateRefusal(String linkId, Demand demand, long nowMs) {
        LinkRefusals link = refusalsByLink.get(linkId);
        if (link == null || nowMs >= link.expiryMs) {
            return Likelihood.NONE;
        }
        if (hasRefusal(link, refused -> isProbablyRefused(demand, refused))) {
            return Likelihood.PROBABLE;
        }
        return hasRefusal(
                        link,
                        refused -> demand.overlaps(refused.demand)
                                && demand.mbps() * MAX_REMAINING_DEMANDS >= refused.demand.mbps())
                ? Likelihood.POSSIBLE
                : Likelihood.NONE;
    }

    /** Returns whether an attempt from {@code minSequence} on proves that {@code demand} did not fit, and has only trusted relay domains. */
    boolean hasRefusedSince(String linkId, Demand demand, long minSequence, Predicate<String> isTrusted) {
        LinkRefusals link = refusalsByLink.get(linkId);
        return link != null
                && hasRefusal(
                        link,
                        refused -> refused.sequence >= minSequence
                                && demand.includes(refused.demand)
                                && Iterables.all(refused.relayDomains, isTrusted::test));
    }

    void removeObsolete(long nowMs) {
        if (nowMs >= nextCleanupMs) {
            nextCleanupMs = nowMs + MIN_MEMORY_MS;
            refusalsByLink.values().removeIf(link -> link.isObsolete(nowMs));
        }
    }

    private static boolean isProbablyRefused(Demand demand, Refused refused) {
        return demand.mbps() >= refused.demand.mbps() && demand.overlaps(refused.demand);
    }

    private static boolean hasRefusal(LinkRefusals link, Predicate<Refused> matches) {
        for (Refused refused : link.refusals) {
            if (matches.test(refused)) {
                return true;
            }
        }
        return false;
    }
}
