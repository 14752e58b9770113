package io.bwbroker.lab.topology;

import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.cli.support.nodes.Federation.Link;
import io.bwbroker.proto.Admission;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;

/** Books concurrent feeds on counters, with the origin's routing policy. It shares no code with the generator. */
final class KickoffModel {
    private static final int MAX_ATTEMPTS = 8;

    final Map<String, Integer> feedCountsByTransitDomain = new HashMap<>();
    final Set<String> fullLinkIds = new HashSet<>();
    final IntSummaryStatistics firstRouteLengths = new IntSummaryStatistics();

    private final Random random = new Random(7);
    private final Map<String, Long> freeMbpsByLink = new HashMap<>();
    private final Map<String, String> domainsBySite = new HashMap<>();
    private final Map<String, Admission> admissionsByDomain = new HashMap<>();
    private final Map<String, List<Link>> linksByDomain = new HashMap<>();
    private final Map<String, Map<String, Distance>> unrestrictedDistances = new HashMap<>();

    private record Distance(int linkCount, long routeCount) {}

    KickoffModel(Federation federation) {
        federation
                .domains()
                .forEach(domain ->
                        admissionsByDomain.put(domain.id(), domain.terms().getAdmission()));
        for (Federation.Site site : federation.sites()) {
            freeMbpsByLink.put(site.id(), site.capacityMbps());
            domainsBySite.put(site.id(), site.domain());
        }
        for (Link link : federation.links()) {
            freeMbpsByLink.put(link.id(), link.capacityMbps());
            List.of(link.a(), link.b())
                    .forEach(end -> linksByDomain
                            .computeIfAbsent(end, _ -> new ArrayList<>())
                            .add(link));
        }
    }

    /** Returns whether {@code feed} is confirmed. */
    boolean bookFeed(Workload.Feed feed) {
        String origin = domainsBySite.get(feed.source());
        String destination = domainsBySite.get(feed.destination());
        Set<String> excludedIds = new HashSet<>();
        for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
            Map<String, Distance> distances = attempt == 0
                    ? unrestrictedDistances.computeIfAbsent(
                            destination, _ -> computeDistances(destination, excludedIds))
                    : computeDistances(destination, excludedIds);
            if (!distances.containsKey(origin)) {
                return false;
            }
            List<String> domains = new ArrayList<>(List.of(origin));
            List<String> linkIds = new ArrayList<>(List.of(feed.source(), feed.destination()));
            while (!domains.getLast().equals(destination)) {
                Link link = drawNextLink(domains.getLast(), distances, excludedIds);
                linkIds.add(link.id());
                domains.add(getOtherEnd(link, domains.getLast()));
            }
            if (attempt == 0) {
                firstRouteLengths.accept(domains.size());
            }
            List<String> fullIds = linkIds.stream()
                    .filter(id -> freeMbpsByLink.get(id) < feed.mbps())
                    .toList();
            List<String> refusingIds = new ArrayList<>(fullIds);
            domains.stream().filter(domain -> !isAdmitted(domain, origin, feed)).forEach(refusingIds::add);
            if (refusingIds.isEmpty()) {
                linkIds.forEach(id -> freeMbpsByLink.merge(id, (long) -feed.mbps(), Long::sum));
                domains.subList(1, domains.size() - 1)
                        .forEach(domain -> feedCountsByTransitDomain.merge(domain, 1, Integer::sum));
                return true;
            }
            fullLinkIds.addAll(fullIds);
            excludedIds.add(refusingIds.getFirst());
        }
        return false;
    }

    private boolean isAdmitted(String domain, String origin, Workload.Feed feed) {
        Admission admission = admissionsByDomain.get(domain);
        return feed.mbps() <= admission.getMaxRequestMbps()
                && feed.durationS() <= admission.getMaxDurationS()
                && !admission.getDeniedCustomersList().contains(TopologyGenerator.CUSTOMER)
                && !admission.getDeniedOriginsList().contains(origin);
    }

    private Link drawNextLink(String domain, Map<String, Distance> distances, Set<String> excludedIds) {
        long routeIndex = random.nextLong(distances.get(domain).routeCount());
        for (Link link : linksByDomain.get(domain)) {
            Distance next = distances.get(getOtherEnd(link, domain));
            if (!excludedIds.contains(link.id())
                    && next != null
                    && next.linkCount() < distances.get(domain).linkCount()) {
                routeIndex -= next.routeCount();
                if (routeIndex < 0) {
                    return link;
                }
            }
        }
        throw new AssertionError("inconsistent route counts at " + domain);
    }

    private Map<String, Distance> computeDistances(String destination, Set<String> excludedIds) {
        Map<String, Distance> distances = new HashMap<>(Map.of(destination, new Distance(0, 1)));
        Queue<String> queue = new ArrayDeque<>(List.of(destination));
        while (!queue.isEmpty()) {
            String domain = queue.remove();
            Distance current = distances.get(domain);
            for (Link link : linksByDomain.get(domain)) {
                String next = getOtherEnd(link, domain);
                if (excludedIds.contains(link.id()) || excludedIds.contains(next)) {
                    continue;
                }
                Distance known = distances.get(next);
                if (known == null) {
                    distances.put(next, new Distance(current.linkCount() + 1, current.routeCount()));
                    queue.add(next);
                } else if (known.linkCount() > current.linkCount()) {
                    distances.put(next, new Distance(known.linkCount(), known.routeCount() + current.routeCount()));
                }
            }
        }
        return distances;
    }

    private static String getOtherEnd(Link link, String domain) {
        return link.a().equals(domain) ? link.b() : link.a();
    }
}
