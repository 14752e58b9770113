package io.bwbroker.lab.chaos;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.bwbroker.client.Hop;
import io.bwbroker.client.Reservation;
import java.util.List;

/** Where confirmed feeds go, so that faults hit what is busy. Thread-safe. */
final class TrafficProfile {
    private final Multiset<String> domains = HashMultiset.create();
    private final Multiset<String> origins = HashMultiset.create();
    private final Multiset<List<String>> borders = HashMultiset.create();
    private final Multiset<Route> routes = HashMultiset.create();

    record Route(String source, String destination, List<String> links, List<String> domains) {}

    synchronized void addReservation(Reservation reservation) {
        List<String> hopDomains = reservation.hops().stream().map(Hop::domain).toList();
        domains.addAll(hopDomains);
        origins.add(hopDomains.getFirst());
        for (int index = 1; index < hopDomains.size(); index++) {
            borders.add(List.of(hopDomains.get(index - 1), hopDomains.get(index)));
        }
        if (hopDomains.size() > 1) {
            routes.add(new Route(reservation.source(), reservation.destination(), reservation.path(), hopDomains));
        }
    }

    synchronized int countReservations() {
        return origins.size();
    }

    synchronized List<String> listBusiestDomains() {
        return sortByCount(domains);
    }

    synchronized List<String> listBusiestOrigins() {
        return sortByCount(origins);
    }

    /** Counts the feeds whose path includes {@code domain}. */
    synchronized int countReservations(String domain) {
        return domains.count(domain);
    }

    synchronized String getBusiestOrigin() {
        return findMostFrequent(origins);
    }

    /** Returns the busiest domain that is not the origin of any feed, and forwards feeds to another domain. */
    synchronized String getBusiestTransitDomain() {
        return sortByCount(domains).stream()
                .filter(domain -> !origins.contains(domain)
                        && borders.stream().anyMatch(border -> border.getFirst().equals(domain)))
                .findFirst()
                .orElseThrow(() -> ScenarioException.createSkip("needs a transit domain that is not an origin"));
    }

    /** Returns the upstream and the downstream domain. */
    synchronized List<String> getBusiestBorder() {
        return findMostFrequent(borders);
    }

    synchronized Route getBusiestRoute() {
        return findMostFrequent(routes);
    }

    private static <T> T findMostFrequent(Multiset<T> counts) {
        if (counts.isEmpty()) {
            throw ScenarioException.createSkip("needs traffic that crosses at least two domains");
        }
        return sortByCount(counts).getFirst();
    }

    private static <T> List<T> sortByCount(Multiset<T> counts) {
        return Multisets.copyHighestCountFirst(counts).elementSet().asList();
    }
}
