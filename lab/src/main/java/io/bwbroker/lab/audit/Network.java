package io.bwbroker.lab.audit;

import io.bwbroker.client.Directory;
import io.bwbroker.lab.audit.OriginRecord.Route;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The union of the domains' directories. Read-only once every directory has been added. */
final class Network {
    private final Map<String, Directory.Link> links = new HashMap<>();
    /** By link ID, the access links of sites included. */
    private final Map<String, String> owners = new HashMap<>();

    synchronized void addDirectory(Directory directory) {
        for (Directory.Link link : directory.links()) {
            links.put(link.id(), link);
            owners.put(link.id(), link.owner());
        }
        directory.sites().forEach(site -> owners.put(site.id(), site.domain()));
    }

    Set<String> findOwnedLinks(Route route, String domain) {
        return route.streamLinks()
                .filter(link -> domain.equals(owners.get(link)))
                .collect(Collectors.toSet());
    }

    /** Returns the IDs of the links that carry traffic from the domain {@code upstream} to {@code downstream}. */
    Set<String> findBorderLinks(String upstream, String downstream) {
        return links.values().stream()
                .filter(link -> carriesTraffic(link, upstream, downstream))
                .map(Directory.Link::id)
                .collect(Collectors.toSet());
    }

    Set<String> findAccessLinks(String domain) {
        return owners.keySet().stream()
                .filter(link -> domain.equals(owners.get(link)) && !links.containsKey(link))
                .collect(Collectors.toSet());
    }

    /** Returns whether the route's links lead from its source to its destination through exactly its domains. If {@code past}, its links and sites may have been removed, and their IDs used again. */
    boolean isValidRoute(Route route, boolean past) {

        List<String> domains = route.domains();
        return domains.size() == route.links().size() + 1
                && hasSite(domains.getFirst(), route.source(), past)
                && hasSite(domains.getLast(), route.destination(), past)
                && IntStream.range(0, route.links().size()).allMatch(index -> {
                    Directory.Link link = links.get(route.links().get(index));
                    return past || (link != null && carriesTraffic(link, domains.get(index), domains.get(index + 1)));
                });
    }

    /** A site of the past may since have moved to another domain. */
    private boolean hasSite(String domain, String site, boolean past) {
        return past || domain.equals(owners.get(site));
    }

    private static boolean carriesTraffic(Directory.Link link, String upstream, String downstream) {
        return (link.a().equals(upstream) && link.b().equals(downstream))
                || (link.b().equals(upstream) && link.a().equals(downstream) && !link.oneWay());
    }
}
