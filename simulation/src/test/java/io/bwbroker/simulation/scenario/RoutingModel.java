package io.bwbroker.simulation.scenario;

import io.bwbroker.core.model.routing.Route;
import io.bwbroker.proto.AdmissionRule;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.Rate;
import io.bwbroker.simulation.federation.FederationSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Builds a network, and computes by exhaustive search which routes it admits for {@link #MBPS} and one hour. */
final class RoutingModel {
    static final long MBPS = 1_000;

    final FederationSpec spec = new FederationSpec();
    private final Set<String> narrowLinkIds = new HashSet<>();
    private final List<Predicate<Route>> rules = new ArrayList<>();
    private final Map<String, Long> defaultPricesMicros = new HashMap<>();
    private final Map<List<String>, Long> neighbourPricesMicros = new HashMap<>();

    /** The first links form a tree. Each domain has a price of 1 to 100 micros. */
    static RoutingModel createRandom(
            Random random, int domainCount, int linkCount, double narrowShare, double oneWayShare) {
        return createRandom(random, domainCount, linkCount, narrowShare, oneWayShare, UnaryOperator.identity());
    }

    static RoutingModel createRandom(
            Random random,
            int domainCount,
            int linkCount,
            double narrowShare,
            double oneWayShare,
            UnaryOperator<Link> editLink) {
        RoutingModel model = new RoutingModel();
        for (int i = 0; i < domainCount; i++) {
            model.addDomain("d" + i, 1 + random.nextInt(100));
        }
        for (int i = 0; i < linkCount; i++) {
            int a = i + 1 < domainCount ? i + 1 : random.nextInt(domainCount);
            int b = i + 1 < domainCount ? random.nextInt(a) : (a + 1 + random.nextInt(domainCount - 1)) % domainCount;
            Link link = Link.newBuilder()
                    .setId("l" + i)
                    .setA("d" + a)
                    .setB("d" + b)
                    .setOneWay(random.nextDouble() < oneWayShare)
                    .build();
            model.addLink(
                    editLink.apply(link),
                    random.nextBoolean() ? link.getA() : link.getB(),
                    random.nextDouble() < narrowShare);
        }
        return model;
    }

    static boolean areDiverse(Route first, Route second) {
        return Collections.disjoint(first.links(), second.links())
                && Collections.disjoint(first.getTransitDomains(), second.getTransitDomains());
    }

    void addDomain(String domainId, long priceMicros) {
        spec.addDomain(domainId, 1);
        spec.editTerms(domainId).getPricingBuilder().setSetupFeeMicros(0).setMicrosPerGbpsHour(priceMicros);
        defaultPricesMicros.put(domainId, priceMicros);
    }

    void addLink(Link link, String ownerId, boolean narrow) {
        spec.addLink(link, ownerId, narrow ? MBPS - 1 : 1_000 * MBPS);
        if (narrow) {
            narrowLinkIds.add(link.getId());
        }
    }

    /** Gives the share {@code neighbourShare} of each domain's neighbours a price of their own. */
    void addNeighbourPrices(Random random, double neighbourShare) {
        for (String domainId : spec.listDomainIds()) {
            for (String neighbourId : spec.getNeighbours(domainId)) {
                if (random.nextDouble() < neighbourShare) {
                    long priceMicros = 1L + random.nextInt(100);
                    neighbourPricesMicros.put(List.of(domainId, neighbourId), priceMicros);
                    spec.editTerms(domainId)
                            .getPricingBuilder()
                            .addRates(
                                    Rate.newBuilder().setNeighbour(neighbourId).setMicrosPerGbpsHour(priceMicros));
                }
            }
        }
    }

    void addRandomRule(Random random) {
        String domainId = pickElement(random, spec.listDomainIds());
        List<String> neighbourIds = List.copyOf(spec.getNeighbours(domainId));
        String upstream = pickElement(random, neighbourIds);
        String downstream = pickElement(random, neighbourIds);
        String otherId = pickElement(random, spec.listDomainIds());
        String linkId = pickElement(random, spec.listLinks()).getId();
        Predicate<Route> entersFrom = route -> getNeighbour(route, domainId, -1).equals(upstream);
        Predicate<Route> leavesTo = route -> getNeighbour(route, domainId, 1).equals(downstream);
        String entry = "upstream == '" + upstream + "'";
        String exit = "downstream == '" + downstream + "'";
        switch (random.nextInt(9)) {
            case 0 -> addRule(domainId, "mbps < 10", _ -> false);
            case 1 -> addRule(domainId, "!(" + entry + ")", entersFrom.negate());
            case 2 -> addRule(domainId, "!(" + exit + ")", leavesTo.negate());
            case 3 ->
                addRule(
                        domainId,
                        "!(" + entry + " && " + exit + ")",
                        entersFrom.and(leavesTo).negate());
            case 4 -> addRule(domainId, entry + " || " + exit, entersFrom.or(leavesTo));
            case 5 ->
                addRule(
                        domainId,
                        "!('" + otherId + "' in domains)",
                        route -> !route.domains().contains(otherId));
            case 6 ->
                addRule(
                        domainId,
                        "'" + otherId + "' in domains",
                        route -> route.domains().contains(otherId));
            case 7 ->
                addRule(domainId, "size(domains) > 3", route -> route.domains().size() > 3);
            default ->
                addRule(
                        domainId,
                        "!('" + linkId + "' in links)",
                        route -> !route.links().contains(linkId));
        }
    }

    /** {@code admits} is the meaning of {@code expression}. */
    void addRule(String domainId, String expression, Predicate<Route> admits) {
        spec.editTerms(domainId)
                .getAdmissionBuilder()
                .addRules(AdmissionRule.newBuilder().setName("r" + rules.size()).setExpression(expression));
        rules.add(route -> !route.domains().contains(domainId) || admits.test(route));
    }

    List<Route> listAdmittedRoutes(String originId, String lastId) {
        return listAllRoutes(originId, lastId).stream()
                .filter(route -> Collections.disjoint(route.links(), narrowLinkIds))
                .filter(route -> rules.stream().allMatch(rule -> rule.test(route)))
                .toList();
    }

    /** Also returns the routes that are refused. */
    List<Route> listAllRoutes(String originId, String lastId) {
        return streamRoutes(new Route(List.of(originId), List.of()), lastId).toList();
    }

    long computePriceMicros(Route route) {
        return route.domains().stream()
                .mapToLong(domainId -> getPriceMicros(domainId, getNeighbour(route, domainId, -1)))
                .sum();
    }

    /** Ignores rules, and so needs no exhaustive search (Bellman-Ford). */
    long computeMinPriceMicros(String originId, String lastId) {
        Map<String, Long> pricesMicros = new HashMap<>(Map.of(originId, getPriceMicros(originId, "")));
        for (int round = 0; round < defaultPricesMicros.size(); round++) {
            Map.copyOf(pricesMicros).forEach((from, priceMicros) -> {
                for (Link link : spec.listLinks()) {
                    String to = findNextDomain(from, link);
                    if (to != null && !narrowLinkIds.contains(link.getId())) {
                        pricesMicros.merge(to, priceMicros + getPriceMicros(to, from), Math::min);
                    }
                }
            });
        }
        return pricesMicros.get(lastId);
    }

    private long getPriceMicros(String domainId, String upstreamId) {
        return neighbourPricesMicros.getOrDefault(List.of(domainId, upstreamId), defaultPricesMicros.get(domainId));
    }

    private Stream<Route> streamRoutes(Route prefix, String lastId) {
        if (prefix.domains().getLast().equals(lastId)) {
            return Stream.of(prefix);
        }
        return spec.listLinks().stream().flatMap(link -> {
            String next = findNextDomain(prefix.domains().getLast(), link);
            return next == null || prefix.domains().contains(next)
                    ? Stream.empty()
                    : streamRoutes(
                            new Route(appendId(prefix.domains(), next), appendId(prefix.links(), link.getId())),
                            lastId);
        });
    }

    /** Returns null if {@code link} does not lead out of {@code domainId}. */
    private static String findNextDomain(String domainId, Link link) {
        if (link.getA().equals(domainId)) {
            return link.getB();
        }
        return link.getB().equals(domainId) && !link.getOneWay() ? link.getA() : null;
    }

    private static String getNeighbour(Route route, String domainId, int offset) {
        int index = route.domains().indexOf(domainId) + offset;
        return index < 0 || index == route.domains().size()
                ? ""
                : route.domains().get(index);
    }

    private static List<String> appendId(List<String> ids, String id) {
        return Stream.concat(ids.stream(), Stream.of(id)).toList();
    }

    private static <T> T pickElement(Random random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
