package io.bwbroker.lab.topology;

import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.nodes.Federation;
import io.bwbroker.proto.Admission;
import io.bwbroker.proto.Pricing;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Terms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates a federation from a seed, with capacities sized for a kickoff. See journal/decisions/topology-preset.md. */
public final class TopologyGenerator {
    public static final String CUSTOMER = "jelvane";
    public static final String STADIUM_PREFIX = "stadium-";
    public static final String STUDIO_PREFIX = "studio-";

    static final int FULL_DOMAIN_COUNT = 60;
    private static final int MAX_DOMAIN_COUNT = 2_000;
    private static final double MAX_CAPACITY_FACTOR = 1_000;

    /** Larger graphs vary less and cost more, so they get proportionally fewer candidates. */
    private static final int CANDIDATE_GRAPH_COUNT = 32;

    private static final double TARGET_HUB_SHARE = 0.6;
    /** 80,000 active feeds and a burst of 60,000, at the mean bandwidth. */
    private static final double PEAK_LOAD_MBPS = 140_000 * (Workload.MIN_MBPS + Workload.MAX_MBPS) / 2.0;

    private static final double HEADROOM = 2;
    /** The share of the peak load for which even a link outside every shortest path has capacity. */
    private static final double MIN_LINK_SHARE = 0.005;

    private static final int BOTTLENECK_COUNT = 4;
    private static final double BOTTLENECK_FILL_FRACTION = 0.88;
    private static final long CAPACITY_STEP_MBPS = 100_000;

    private final int domainCount;
    private final double capacityFactor;
    private final Random random;
    private final double[] stadiumPopularity;
    private final double[] studioPopularity;

    /** A graph with its traffic under the skewed workload and under a uniform choice of sites. */
    private record Candidate(CarrierGraph graph, TrafficShares skewed, TrafficShares uniform) {
        double computePenalty() {
            return Math.abs(skewed.getDomainShare(0) - TARGET_HUB_SHARE)
                    + Math.abs(uniform.getDomainShare(0) - TARGET_HUB_SHARE)
                    - (uniform.getPathLengths().getMax()
                            - uniform.getPathLengths().getMin());
        }

        double getMinShare(int linkIndex) {
            return Math.min(skewed.getLinkShare(linkIndex), uniform.getLinkShare(linkIndex));
        }

        double getMaxShare(int linkIndex) {
            return Math.max(skewed.getLinkShare(linkIndex), uniform.getLinkShare(linkIndex));
        }
    }

    private TopologyGenerator(int domainCount, long seed, double capacityFactor) {
        this.domainCount = domainCount;
        this.capacityFactor = capacityFactor;
        random = new Random(seed);
        stadiumPopularity = Workload.computePopularity(domainCount * 5);
        studioPopularity = Workload.computePopularity(domainCount * 2 / 3);
    }

    /** {@code capacityFactor} multiplies every capacity; 1 sizes the federation for 140,000 concurrent feeds. */
    public static Federation generateFederation(int domainCount, long seed, double capacityFactor) {
        if (domainCount != CarrierGraph.SMALL_DOMAIN_COUNT
                && (domainCount < CarrierGraph.MIN_LAYERED_DOMAIN_COUNT || domainCount > MAX_DOMAIN_COUNT)) {
            throw new CommandException("the number of domains must be " + CarrierGraph.SMALL_DOMAIN_COUNT + " or from "
                    + CarrierGraph.MIN_LAYERED_DOMAIN_COUNT + " to " + MAX_DOMAIN_COUNT + ", but is " + domainCount);
        }
        if (!(capacityFactor > 0 && capacityFactor <= MAX_CAPACITY_FACTOR)) {
            throw new CommandException("the capacity factor must be above 0 and at most " + (int) MAX_CAPACITY_FACTOR
                    + ", but is " + capacityFactor);
        }
        return new TopologyGenerator(domainCount, seed, capacityFactor).createFederation();
    }

    private Federation createFederation() {
        Candidate best = Stream.generate(this::createCandidate)
                .limit(Math.ceilDiv(
                        CANDIDATE_GRAPH_COUNT * FULL_DOMAIN_COUNT, Math.max(FULL_DOMAIN_COUNT, domainCount)))
                .min(Comparator.comparingDouble(Candidate::computePenalty))
                .orElseThrow();
        List<Federation.Site> sites = Stream.concat(
                        createSites(
                                STADIUM_PREFIX,
                                3,
                                stadiumPopularity,
                                best.graph().stadiumDomains()),
                        createSites(
                                STUDIO_PREFIX, 2, studioPopularity, best.graph().studioDomains()))
                .toList();
        List<Federation.Domain> domains = createDomains(best.graph());
        List<Federation.Link> links = Geography.addDelaysAndCables(best.graph(), createLinks(best), random);
        return new Federation(Federation.DEFAULT_CURRENCY, List.of(CUSTOMER), domains, links, sites);
    }

    private Candidate createCandidate() {
        CarrierGraph graph = domainCount == CarrierGraph.SMALL_DOMAIN_COUNT
                ? CarrierGraph.createSmall()
                : CarrierGraph.createLayered(domainCount, random);
        return new Candidate(
                graph,
                new TrafficShares(graph, stadiumPopularity, studioPopularity),
                new TrafficShares(
                        graph, createUniform(stadiumPopularity.length), createUniform(studioPopularity.length)));
    }

    private static double[] createUniform(int siteCount) {
        double[] probabilities = new double[siteCount];
        Arrays.fill(probabilities, 1.0 / siteCount);
        return probabilities;
    }

    private List<Federation.Domain> createDomains(CarrierGraph graph) {
        List<Integer> nodeCounts = new ArrayList<>();
        for (int index = 0; index < domainCount; index++) {
            nodeCounts.add(domainCount < FULL_DOMAIN_COUNT ? 3 : 3 + index % 3);
        }
        Collections.shuffle(nodeCounts, random);
        return IntStream.range(0, domainCount)
                .mapToObj(index ->
                        new Federation.Domain(formatDomainId(index), nodeCounts.get(index), createTerms(graph, index)))
                .toList();
    }

    private Terms createTerms(CarrierGraph graph, int domain) {
        Admission.Builder admission = Admission.newBuilder()
                .setMaxRequestMbps(drawElement(List.of(8_000, 10_000, 25_000, 40_000)))
                .setMaxDurationS(3_600L * drawElement(List.of(6, 8, 12, 24)));
        // An access carrier that denies a competitor is never the only route for it.
        List<Integer> stadiumDomains = graph.stadiumDomains();
        if (stadiumDomains.indexOf(domain) % 6 == 5) {
            admission.addDeniedOrigins(formatDomainId(stadiumDomains.get(stadiumDomains.indexOf(domain) - 1)));
        }
        return Terms.newBuilder()
                .setPricing(Pricing.newBuilder()
                        .setSetupFeeMicros(250_000L * random.nextInt(4, 33))
                        .setMicrosPerGbpsHour(10_000L * random.nextInt(40, 241)))
                .setAdmission(admission)
                .addAllRefundTiers(drawElement(List.of(
                        List.of(createTier(0, 100)),
                        List.of(createTier(86_400, 100), createTier(0, 50)),
                        List.of(createTier(7 * 86_400, 100), createTier(86_400, 75), createTier(0, 25)))))
                .build();
    }

    private static RefundTier createTier(long minNoticeS, int refundPercent) {
        return RefundTier.newBuilder()
                .setMinNoticeS(minNoticeS)
                .setRefundPercent(refundPercent)
                .build();
    }

    private List<Federation.Link> createLinks(Candidate candidate) {
        List<CarrierGraph.Edge> edges = candidate.graph().links();
        Set<Integer> bottlenecks = selectBottlenecks(candidate);
        List<Federation.Link> links = new ArrayList<>();
        for (int index = 0; index < edges.size(); index++) {
            double share = bottlenecks.contains(index)
                    ? BOTTLENECK_FILL_FRACTION * candidate.getMinShare(index)
                    : HEADROOM * Math.max(MIN_LINK_SHARE, candidate.getMaxShare(index));
            String a = formatDomainId(edges.get(index).lower());
            String b = formatDomainId(edges.get(index).higher());
            links.add(new Federation.Link(
                    formatId("l", index, edges.size(), 3),
                    a,
                    b,
                    random.nextBoolean() ? a : b,
                    computeCapacity(share),
                    false));
        }
        return links;
    }

    /**
     * Selects the links that fill during the burst: busy ones whose load depends least on the workload. No two are
     * parallel, so the overflow of each fits on the link beside it.
     */
    private static Set<Integer> selectBottlenecks(Candidate candidate) {
        List<CarrierGraph.Edge> edges = candidate.graph().links();
        Set<CarrierGraph.Edge> selectedEdges = new HashSet<>();
        Set<Integer> bottlenecks = new HashSet<>();
        List<Integer> busyLinks = IntStream.range(0, edges.size())
                .filter(index -> candidate.getMinShare(index) >= MIN_LINK_SHARE)
                .boxed()
                .sorted(Comparator.comparingDouble(
                        index -> candidate.getMaxShare(index) / candidate.getMinShare(index)))
                .toList();
        for (int index : busyLinks) {
            if (bottlenecks.size() < BOTTLENECK_COUNT && selectedEdges.add(edges.get(index))) {
                bottlenecks.add(index);
            }
        }
        return bottlenecks;
    }

    /** Every site gets the capacity of the busiest, because an access link has no alternative route. */
    private Stream<Federation.Site> createSites(
            String prefix, int minDigits, double[] popularity, List<Integer> domains) {
        return IntStream.range(0, popularity.length)
                .mapToObj(index -> new Federation.Site(
                        formatId(prefix, index, popularity.length, minDigits),
                        formatDomainId(domains.get(index % domains.size())),
                        computeCapacity(HEADROOM * popularity[0])));
    }

    private long computeCapacity(double peakLoadShare) {
        long stepCount = Math.round(peakLoadShare * PEAK_LOAD_MBPS / CAPACITY_STEP_MBPS);
        return Math.round(capacityFactor * stepCount * CAPACITY_STEP_MBPS);
    }

    private <T> T drawElement(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private String formatDomainId(int index) {
        return formatId("d", index, domainCount, 2);
    }

    /** Pads the number so that IDs sort in the order of their indexes. */
    private static String formatId(String prefix, int index, int count, int minDigits) {
        int digitCount = Math.max(minDigits, Integer.toString(count).length());
        return String.format(Locale.ROOT, "%s%0" + digitCount + "d", prefix, index + 1);
    }
}
