package io.bwbroker.lab.audit;

import io.bwbroker.client.Directory;
import io.bwbroker.lab.audit.OriginRecord.Route;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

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
                .filter(link -> (link.a().equals(upstream) && link.b().equals(downstream))
                        || (link.b().equals(upstream) && link.a().equals(downstream) && !link.oneWay()))
                .map(Directory.Link::id)
                .collect(Collectors.toSet());
    }

    Set<String> findAccessLinks(String domain) {
        return owners.keySet().stream()
                .filter(link -> domain.equals(owners.get(link)) && !links.containsKey(link))
                .collect(Collectors.toSet());
    }

    /** Returns whether the route's links lead from its source to its destination through exactly its domains. */
    boolean isValidRoute(Route route) {
        String domain = owners.get(route.source());
        List<String> crossedDomains = new ArrayList<>();
        crossedDomains.add(domain);
        for (String linkId : route.links()) {
            Directory.Link link = links.get(linkId);
            if (link != null && link.a().equals(domain)) {
                domain = link.b();
            } else if (link != null && link.b().equals(domain) && !link.oneWay()) {
                domain = link.a();
            } else {
                return false;
            }
            crossedDomains.add(domain);
        }
        return domain != null
                && domain.equals(owners.get(route.destination()))
                && crossedDomains.equals(route.domains());
    }
}
