package io.bwbroker.core.model.routing;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.model.names.Identifiers;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Link;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The graph of a directory. A link is part of it once the descriptors of both its ends are known. */
public final class Topology {
    /** One usable direction of a link, between domain indexes. */
    record Arc(String linkId, int from, int to) {}

    private record OwnedLink(Link link, String owner) {}

    private final List<String> domainIds = new ArrayList<>();
    private final Map<String, Integer> domainIndexes = new HashMap<>();
    private final Map<String, OwnedLink> links = new HashMap<>();
    private final Map<String, List<String>> ownedLinkIds = new HashMap<>();
    private final Map<String, List<String>> linkIdsByRiskGroup = new HashMap<>();
    private final Map<String, String> siteDomains = new HashMap<>();
    private final List<List<Arc>> outgoingArcs = new ArrayList<>();
    private final List<List<Arc>> incomingArcs = new ArrayList<>();

    public Topology(Directory directory) {
        for (DomainDescriptor domain : directory.getDomainsList()) {
            domainIndexes.put(domain.getId(), domainIds.size());
            domainIds.add(domain.getId());
            outgoingArcs.add(new ArrayList<>());
            incomingArcs.add(new ArrayList<>());
            domain.getSitesList().forEach(site -> siteDomains.put(site, domain.getId()));
        }
        for (DomainDescriptor domain : directory.getDomainsList()) {
            for (Link link : domain.getLinksList()) {
                int a = findIndex(link.getA());
                int b = findIndex(link.getB());
                if (a >= 0 && b >= 0 && !directory.getInactiveLinkIdsList().contains(link.getId())) {
                    links.put(link.getId(), new OwnedLink(link, domain.getId()));
                    ownedLinkIds
                            .computeIfAbsent(domain.getId(), _ -> new ArrayList<>())
                            .add(link.getId());
                    for (String group : link.getRiskGroupsList()) {
                        linkIdsByRiskGroup
                                .computeIfAbsent(group, _ -> new ArrayList<>())
                                .add(link.getId());
                    }
                    addArc(new Arc(link.getId(), a, b));
                    if (!link.getOneWay()) {
                        addArc(new Arc(link.getId(), b, a));
                    }
                }
            }
        }
    }

    /** Returns the sorted IDs of the domains that share a link with {@code domainId}, in either direction. */
    public Set<String> getNeighbours(String domainId) {
        Set<String> neighbours = new TreeSet<>();
        int index = findIndex(domainId);
        if (index >= 0) {
            outgoingArcs.get(index).forEach(arc -> neighbours.add(domainIds.get(arc.to)));
            incomingArcs.get(index).forEach(arc -> neighbours.add(domainIds.get(arc.from)));
        }
        return neighbours;
    }

    public @Nullable String findSiteDomain(String siteId) {
        return siteDomains.get(siteId);
    }

    public @Nullable String findLinkOwner(String linkId) {
        OwnedLink owned = links.get(linkId);
        return owned == null ? null : owned.owner;
    }

    /** Returns the sum of the links' delays. It is empty if one of them has no delay, or is unknown. */
    public OptionalLong findDelayUs(List<String> linkIds) {
        long delayUs = 0;
        for (String linkId : linkIds) {
            OwnedLink owned = links.get(linkId);
            if (owned == null || !owned.link.hasDelayUs()) {
                return OptionalLong.empty();
            }
            delayUs += owned.link.getDelayUs();
        }
        return OptionalLong.of(delayUs);
    }

    /** An unknown link has none. */
    public List<String> listRiskGroups(String linkId) {
        OwnedLink owned = links.get(linkId);
        return owned == null ? List.of() : owned.link.getRiskGroupsList();
    }

    /** Returns {@code linkIds}, and the links of all domains that share a risk group with one of them. */
    public Set<String> listLinksSharingRisk(List<String> linkIds) {
        Set<String> result = new HashSet<>(linkIds);
        for (String linkId : linkIds) {
            listRiskGroups(linkId).forEach(group -> result.addAll(linkIdsByRiskGroup.getOrDefault(group, List.of())));
        }
        return result;
    }

    List<String> listGroupLinks(String riskGroup) {
        return linkIdsByRiskGroup.getOrDefault(riskGroup, List.of());
    }

    public boolean containsDomain(String domainId) {
        return domainIndexes.containsKey(domainId);
    }

    /** Returns the IDs of the inter-domain links that {@code domainId} owns. */
    public List<String> listOwnedLinks(String domainId) {
        return ownedLinkIds.getOrDefault(domainId, List.of());
    }

    /** Returns where the link leads from {@code domainId}, or null if it carries nothing from there. */
    public @Nullable String findNextDomain(String domainId, String linkId) {
        OwnedLink owned = links.get(linkId);
        if (owned == null) {
            return null;
        }
        if (owned.link.getA().equals(domainId)) {
            return owned.link.getB();
        }
        return owned.link.getB().equals(domainId) && !owned.link.getOneWay() ? owned.link.getA() : null;
    }

    /** Returns the IDs of the links that lead from the domain {@code fromId} to {@code toId}. */
    public List<String> listLinks(String fromId, String toId) {
        int fromIndex = findIndex(fromId);
        int toIndex = findIndex(toId);
        return fromIndex < 0
                ? List.of()
                : outgoingArcs.get(fromIndex).stream()
                        .filter(arc -> arc.to == toIndex)
                        .map(Arc::linkId)
                        .toList();
    }

    /** Follows {@code linkIds} from {@code origin}. Throws {@link InvalidInputException} unless they are a route. */
    public Route resolveRoute(String field, String origin, List<String> linkIds) {
        InvalidInputException.checkRange("length of " + field, linkIds.size(), 0, Limits.MAX_PATH_DOMAINS - 1);
        List<String> domains = new ArrayList<>(List.of(origin));
        for (String linkId : linkIds) {
            Identifiers.checkName(field, linkId);
            String next = findNextDomain(domains.getLast(), linkId);
            if (next == null) {
                throw new InvalidInputException(
                        field,
                        links.containsKey(linkId)
                                ? "the link " + linkId + " does not lead out of " + domains.getLast()
                                : "unknown link " + linkId);
            }
            if (domains.contains(next)) {
                throw new InvalidInputException(field, "the link " + linkId + " makes a loop through " + next);
            }
            domains.add(next);
        }
        return new Route(domains, List.copyOf(linkIds));
    }

    /** Returns what a route that is diverse from the path {@code linkIds} must avoid, also if some of those links no longer exist. */
    public Exclusions createExclusions(String origin, List<String> linkIds) {
        Exclusions exclusions = Exclusions.NONE.withLinks(listLinksSharingRisk(linkIds));
        for (String linkId : linkIds.subList(0, Math.max(0, linkIds.size() - 1))) {
            OwnedLink owned = links.get(linkId);
            for (String domainId : owned == null ? List.<String>of() : List.of(owned.link.getA(), owned.link.getB())) {
                exclusions = domainId.equals(origin) ? exclusions : exclusions.withDomain(domainId);
            }
        }
        return exclusions;
    }

    int findIndex(String domainId) {
        return domainIndexes.getOrDefault(domainId, -1);
    }

    int getDomainCount() {
        return domainIds.size();
    }

    int getLinkCount() {
        return links.size();
    }

    String getDomainId(int index) {
        return domainIds.get(index);
    }

    List<Arc> getOutgoingArcs(int index) {
        return outgoingArcs.get(index);
    }

    List<Arc> getIncomingArcs(int index) {
        return incomingArcs.get(index);
    }

    /** Returns for each domain the number of links on its shortest routes to {@code destinationIndex}, or -1 if it has none. */
    int[] computeLengthsTo(int destinationIndex) {
        return computeLengths(destinationIndex, incomingArcs, Arc::from);
    }

    /** As {@link #computeLengthsTo}, for the routes from {@code originIndex}. */
    int[] computeLengthsFrom(int originIndex) {
        return computeLengths(originIndex, outgoingArcs, Arc::to);
    }

    private static int[] computeLengths(int rootIndex, List<List<Arc>> arcs, ToIntFunction<Arc> getNextIndex) {
        int[] lengths = new int[arcs.size()];
        int[] queue = new int[arcs.size()];
        Arrays.fill(lengths, -1);
        lengths[rootIndex] = 0;
        queue[0] = rootIndex;
        for (int head = 0, tail = 1; head < tail; head++) {
            for (Arc arc : arcs.get(queue[head])) {
                int next = getNextIndex.applyAsInt(arc);
                if (lengths[next] < 0) {
                    lengths[next] = lengths[queue[head]] + 1;
                    queue[tail++] = next;
                }
            }
        }
        return lengths;
    }

    Route createRoute(int originIndex, List<Arc> arcs) {
        List<String> domains = new ArrayList<>(arcs.size() + 1);
        List<String> linkIds = new ArrayList<>(arcs.size());
        domains.add(domainIds.get(originIndex));
        for (Arc arc : arcs) {
            domains.add(domainIds.get(arc.to));
            linkIds.add(arc.linkId);
        }
        return new Route(List.copyOf(domains), List.copyOf(linkIds));
    }

    private void addArc(Arc arc) {
        outgoingArcs.get(arc.from).add(arc);
        incomingArcs.get(arc.to).add(arc);
    }
}
