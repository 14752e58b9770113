package io.bwbroker.lab.topology;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The shape of a generated federation. Domains are indexes, and domain 0 is the busiest transit carrier.
 *
 * @param links one element per link, so parallel links are equal elements
 */
record CarrierGraph(int domainCount, List<Edge> links, List<Integer> stadiumDomains, List<Integer> studioDomains) {
    static final int SMALL_DOMAIN_COUNT = 6;
    static final int MIN_LAYERED_DOMAIN_COUNT = 12;

    private static final int MAX_BACKBONE_COUNT = 4;
    private static final double LINKS_PER_DOMAIN = 400.0 / 60;
    private static final double HUB_CONNECTION_PROBABILITY = 0.85;

    record Edge(int lower, int higher) {
        static Edge connect(int first, int second) {
            return new Edge(Math.min(first, second), Math.max(first, second));
        }

        int getOtherEnd(int domain) {
            return domain == lower ? higher : lower;
        }
    }

    /** Two backbones, two stadium carriers and two studio carriers, with two disjoint routes between any two sites. */
    static CarrierGraph createSmall() {
        int[][] pairs = {{0, 1}, {0, 2}, {1, 2}, {1, 3}, {2, 3}, {0, 4}, {1, 4}, {0, 5}, {4, 5}};
        List<Edge> links = new ArrayList<>();
        for (int[] pair : pairs) {
            links.addAll(Collections.nCopies(2, Edge.connect(pair[0], pair[1])));
        }
        return new CarrierGraph(SMALL_DOMAIN_COUNT, links, List.of(2, 3), List.of(4, 5));
    }

    /**
     * Draws a graph with the layers stadium access, metro, regional, backbone, studio regional and studio access.
     *
     * <p>The backbones are fully meshed, a stadium is at most three links from one and a studio at most two, so no
     * shortest path exceeds 7 domains. No stadium carrier is adjacent to a studio carrier, so none has fewer than 3.
     */
    static CarrierGraph createLayered(int domainCount, Random random) {
        Builder builder = new Builder(random);
        List<Integer> backbones = builder.addLayer(Math.clamp(domainCount / 15, 2, MAX_BACKBONE_COUNT));
        List<Integer> regionals = builder.addLayer(Math.max(2, domainCount * 2 / 15));
        List<Integer> metros = builder.addLayer(domainCount / 6);
        List<Integer> studioRegionals = builder.addLayer(Math.max(1, domainCount / 15));
        List<Integer> studioDomains = builder.addLayer(Math.max(2, domainCount * 2 / 15));
        List<Integer> stadiumDomains = builder.addLayer(domainCount - builder.domainCount);

        backbones.forEach(backbone -> builder.connect(backbone, backbones, backbones.size()));
        if (backbones.size() == MAX_BACKBONE_COUNT) {
            // Two chains that share no backbone, so that the longest path has 7 domains.
            builder.connectChain(List.of(backbones.subList(1, 3), regionals, metros, stadiumDomains.reversed()));
            builder.connectChain(List.of(List.of(0, backbones.getLast()), studioRegionals, studioDomains.reversed()));
        }
        regionals.forEach(regional -> builder.connectToBackbones(regional, backbones));
        studioRegionals.forEach(regional -> builder.connectToBackbones(regional, backbones));
        metros.forEach(metro -> builder.connectUplinks(metro, regionals, 2));
        for (int index = 0; index < stadiumDomains.size(); index++) {
            int domain = stadiumDomains.get(index);
            switch (index % 6) {
                case 0 -> builder.connectToBackbones(domain, backbones);
                case 1, 3 -> builder.connectUplinks(domain, regionals, 2);
                default -> builder.connectUplinks(domain, metros, 2 + index % 2);
            }
        }
        for (int index = 0; index < studioDomains.size(); index++) {
            int domain = studioDomains.get(index);
            if (index % 3 == 1) {
                builder.connectToBackbones(domain, backbones);
            } else {
                builder.connectUplinks(domain, studioRegionals, 2);
            }
        }
        for (List<Integer> layer : List.of(regionals, metros, studioRegionals, studioDomains)) {
            layer.forEach(domain -> builder.connect(domain, layer, 1));
        }
        return new CarrierGraph(domainCount, builder.createLinks(), stadiumDomains, studioDomains);
    }

    private static final class Builder {
        private final Random random;
        private final Set<Edge> adjacencies = new LinkedHashSet<>();
        private final Set<Integer> chainDomains = new LinkedHashSet<>();
        private int domainCount;

        Builder(Random random) {
            this.random = random;
        }

        List<Integer> addLayer(int size) {
            domainCount += size;
            return IntStream.range(domainCount - size, domainCount).boxed().toList();
        }

        /** Connects {@code domain} to at most {@code count} other domains drawn from {@code candidates}. */
        void connect(int domain, List<Integer> candidates, int count) {
            List<Integer> shuffled = new ArrayList<>(candidates);
            Collections.shuffle(shuffled, random);
            shuffled.stream()
                    .filter(other -> other != domain)
                    .limit(count)
                    .forEach(other -> adjacencies.add(Edge.connect(domain, other)));
        }

        /** Gives the first two domains of each layer uplinks to the first two of the layer before it, and no others. */
        void connectChain(List<List<Integer>> layers) {
            for (int index = 1; index < layers.size(); index++) {
                for (int domain : layers.get(index).subList(0, 2)) {
                    connect(domain, layers.get(index - 1).subList(0, 2), 2);
                    chainDomains.add(domain);
                }
            }
        }

        void connectUplinks(int domain, List<Integer> candidates, int count) {
            if (!chainDomains.contains(domain)) {
                connect(domain, candidates, count);
            }
        }

        void connectToBackbones(int domain, List<Integer> backbones) {
            boolean usesHub = random.nextDouble() < HUB_CONNECTION_PROBABILITY;
            connectUplinks(domain, backbones.subList(0, 1), usesHub ? 1 : 0);
            connectUplinks(domain, backbones.subList(1, backbones.size()), usesHub ? 1 : 2);
        }

        /** Spreads the links evenly over the adjacencies, each of which gets at least two. */
        List<Edge> createLinks() {
            List<Edge> order = new ArrayList<>(adjacencies);
            Collections.shuffle(order, random);
            int linkCount = Math.max(2 * order.size(), (int) Math.round(LINKS_PER_DOMAIN * domainCount));
            return IntStream.range(0, linkCount)
                    .mapToObj(index -> order.get(index % order.size()))
                    .sorted(Comparator.comparingInt(Edge::lower).thenComparingInt(Edge::higher))
                    .toList();
        }
    }
}
