package io.bwbroker.lab.topology;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.Stream;

/** The expected fraction of feeds on each link and in each domain, if every shortest route is equally likely. */
final class TrafficShares {
    private final CarrierGraph graph;
    private final List<List<Integer>> linkIndexesByDomain;
    private final double[] linkShares;
    private final double[] domainShares;
    private final IntSummaryStatistics pathLengths = new IntSummaryStatistics();

    /** The arrays hold the probability of each stadium and studio. Sites are assigned to domains round-robin. */
    TrafficShares(CarrierGraph graph, double[] stadiumPopularity, double[] studioPopularity) {
        this.graph = graph;
        linkShares = new double[graph.links().size()];
        domainShares = new double[graph.domainCount()];
        linkIndexesByDomain = Stream.<List<Integer>>generate(ArrayList::new)
                .limit(graph.domainCount())
                .toList();
        for (int index = 0; index < linkShares.length; index++) {
            linkIndexesByDomain.get(graph.links().get(index).lower()).add(index);
            linkIndexesByDomain.get(graph.links().get(index).higher()).add(index);
        }
        double[] sourceShares = sumByDomain(graph.stadiumDomains(), stadiumPopularity);
        double[] destinationShares = sumByDomain(graph.studioDomains(), studioPopularity);
        graph.stadiumDomains().forEach(origin -> addOrigin(origin, sourceShares[origin], destinationShares));
    }

    double getLinkShare(int linkIndex) {
        return linkShares[linkIndex];
    }

    double getDomainShare(int domain) {
        return domainShares[domain];
    }

    /** Returns the number of domains on the shortest path, over all pairs of stadium and studio carriers. */
    IntSummaryStatistics getPathLengths() {
        return pathLengths;
    }

    private double[] sumByDomain(List<Integer> domains, double[] popularity) {
        double[] shares = new double[graph.domainCount()];
        for (int index = 0; index < popularity.length; index++) {
            shares[domains.get(index % domains.size())] += popularity[index];
        }
        return shares;
    }

    /** Counts the shortest routes breadth-first, then splits each domain's traffic over them in reverse order. */
    private void addOrigin(int origin, double originShare, double[] destinationShares) {
        int[] distances = new int[graph.domainCount()];
        double[] routeCounts = new double[graph.domainCount()];
        Arrays.fill(distances, -1);
        distances[origin] = 0;
        routeCounts[origin] = 1;
        List<Integer> order = new ArrayList<>(List.of(origin));
        for (int position = 0; position < order.size(); position++) {
            int domain = order.get(position);
            for (int linkIndex : linkIndexesByDomain.get(domain)) {
                int next = graph.links().get(linkIndex).getOtherEnd(domain);
                if (distances[next] < 0) {
                    distances[next] = distances[domain] + 1;
                    order.add(next);
                }
                if (distances[next] == distances[domain] + 1) {
                    routeCounts[next] += routeCounts[domain];
                }
            }
        }
        graph.studioDomains().forEach(domain -> pathLengths.accept(distances[domain] + 1));

        double[] inflows = Arrays.stream(destinationShares)
                .map(share -> share * originShare)
                .toArray();
        for (int domain : order.reversed()) {
            domainShares[domain] += inflows[domain];
            for (int linkIndex : linkIndexesByDomain.get(domain)) {
                int previous = graph.links().get(linkIndex).getOtherEnd(domain);
                if (distances[previous] == distances[domain] - 1) {
                    double flow = inflows[domain] * routeCounts[previous] / routeCounts[domain];
                    linkShares[linkIndex] += flow;
                    inflows[previous] += flow;
                }
            }
        }
    }
}
