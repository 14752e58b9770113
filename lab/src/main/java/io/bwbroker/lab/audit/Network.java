package io.bwbroker.lab.audit;

import io.bwbroker.client.Directory;
import io.bwbroker.lab.audit.OriginRecord.Route;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The union of the domains' directories, and their histories. Read-only once every domain has been added. */
final class Network {
    private final Map<String, Directory.Link> links = new HashMap<>();
    /** By link ID, the access links of sites included. */
    private final Map<String, String> owners = new HashMap<>();

    private final Set<String> domainIds = new HashSet<>();
    private final Map<String, ConfigHistory> historiesByDomain = new HashMap<>();

    synchronized void addDomain(String id, Directory directory, ConfigHistory history) {
        historiesByDomain.put(id, history);
        directory.domains().forEach(domain -> domainIds.add(domain.id()));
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

    boolean hasDomain(String domain) {
        return domainIds.contains(domain);
    }

    /** Returns whether any domain has removed the descriptor of {@code domain}. */
    boolean wasRemoved(String domain) {
        return historiesByDomain.values().stream()
                .anyMatch(history -> history.removedDomains().contains(domain));
    }

    boolean isRecovering(String domain) {
        ConfigHistory history = findHistory(domain);
        return history != null && history.lossEnd().equals(Instant.MAX);
    }

    /** Returns null if the audit cannot read {@code domain}. */
    @Nullable
    ConfigHistory findHistory(String domain) {
        return historiesByDomain.get(domain);
    }

    /** Returns whether the links of the confirmed {@code record} lead from its source to its destination through exactly its domains. */
    boolean hasValidRoute(OriginRecord record) {
        Route route = record.outcome().route();
        List<String> domains = route.domains();
        return domains.size() == route.links().size() + 1
                && hasSite(domains.getFirst(), route.source(), record)
                && hasSite(domains.getLast(), route.destination(), record)
                && IntStream.range(0, route.links().size()).allMatch(index -> {
                    String linkId = route.links().get(index);
                    Directory.Link link = links.get(linkId);
                    return (link != null && carriesTraffic(link, domains.get(index), domains.get(index + 1)))
                            || domains.subList(index, index + 2).stream()
                                    .anyMatch(domain ->
                                            mayBeRemoved(domain, linkId, ConfigHistory::removedLinks, record));
                });
    }

    /** Returns whether a link of {@code route} between its origin and the domain at {@code hopIndex} has been removed. */
    boolean hasRemovedLinkBefore(Route route, int hopIndex) {
        return IntStream.range(0, Math.min(hopIndex, route.links().size()))
                .anyMatch(index -> route.domains().subList(index, index + 2).stream()
                        .anyMatch(domain -> wasRemoved(domain)
                                || Optional.ofNullable(findHistory(domain))
                                        .filter(history -> history.removedLinks()
                                                .contains(route.links().get(index)))
                                        .isPresent()));
    }

    private boolean hasSite(String domain, String site, OriginRecord record) {
        return domain.equals(owners.get(site)) || mayBeRemoved(domain, site, ConfigHistory::removedSites, record);
    }

    /** Returns whether {@code domain} may have had the link or site {@code id} for {@code record}, and removed it since. The ID can be in use again. */
    private boolean mayBeRemoved(
            String domain, String id, Function<ConfigHistory, Set<String>> getRemovedIds, OriginRecord record) {
        ConfigHistory history = findHistory(domain);
        return (record.ended() || record.progress().isAtLeast(Progress.RELEASING))
                && (history == null
                        || history.mayHaveLostRecordsOf(record.createdAtS())
                        || getRemovedIds.apply(history).contains(id));
    }

    private static boolean carriesTraffic(Directory.Link link, String upstream, String downstream) {
        return (link.a().equals(upstream) && link.b().equals(downstream))
                || (link.b().equals(upstream) && link.a().equals(downstream) && !link.oneWay());
    }
}
