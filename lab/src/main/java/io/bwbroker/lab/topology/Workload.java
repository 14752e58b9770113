package io.bwbroker.lab.topology;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Generates feeds of 2 to 8 Gbps and 2 to 4 hours between sites of skewed popularity.
 *
 * <p>A site's popularity follows a Zipf distribution over its rank among the sorted site IDs, so the seed changes the
 * sequence of feeds but not which sites are busy. Not thread-safe.
 */
public final class Workload {
    public static final int MIN_MBPS = 2_000;
    public static final int MAX_MBPS = 8_000;
    public static final int MIN_DURATION_S = 2 * 3_600;
    public static final int MAX_DURATION_S = 4 * 3_600;

    private static final int MBPS_STEP = 500;
    private static final int DURATION_STEP_S = 60;
    private static final double ZIPF_EXPONENT = 0.8;

    private final RankedSites sources;
    private final RankedSites destinations;
    private final SplittableRandom random;

    public record Feed(String source, String destination, int mbps, int durationS) {}

    /** The lists may overlap, provided that every source has a destination other than itself. */
    public Workload(List<String> sources, List<String> destinations, long seed) {
        this.sources = new RankedSites(sources);
        this.destinations = new RankedSites(destinations);
        this.random = new SplittableRandom(seed);
        List<String> destinationIds = this.destinations.siteIds;
        if (sources.isEmpty()
                || destinationIds.isEmpty()
                || (destinationIds.size() == 1 && sources.contains(destinationIds.getFirst()))) {
            throw new IllegalArgumentException("every source needs a destination other than itself: sources=" + sources
                    + " destinations=" + destinations);
        }
    }

    public Feed nextFeed() {
        String source = sources.drawSite(random);
        String destination;
        do {
            destination = destinations.drawSite(random);
        } while (destination.equals(source));
        return new Feed(
                source,
                destination,
                drawMultiple(MIN_MBPS, MAX_MBPS, MBPS_STEP),
                drawMultiple(MIN_DURATION_S, MAX_DURATION_S, DURATION_STEP_S));
    }

    /** Returns the probability of each rank among {@code siteCount} sites; index 0 is the most popular site. */
    static double[] computePopularity(int siteCount) {
        double[] weights = new double[siteCount];
        Arrays.setAll(weights, index -> StrictMath.pow(index + 1, -ZIPF_EXPONENT));
        double totalWeight = Arrays.stream(weights).sum();
        return Arrays.stream(weights).map(weight -> weight / totalWeight).toArray();
    }

    private int drawMultiple(int minimum, int maximum, int step) {
        return step * random.nextInt(minimum / step, maximum / step + 1);
    }

    private static final class RankedSites {
        private final List<String> siteIds;
        private final double[] cumulativeProbabilities;

        RankedSites(List<String> unsortedSiteIds) {
            siteIds = unsortedSiteIds.stream().distinct().sorted().toList();
            cumulativeProbabilities = computePopularity(siteIds.size());
            Arrays.parallelPrefix(cumulativeProbabilities, Double::sum);
        }

        String drawSite(SplittableRandom random) {
            int position = Arrays.binarySearch(cumulativeProbabilities, random.nextDouble());
            int index = position >= 0 ? position : -position - 1;
            return siteIds.get(Math.min(index, siteIds.size() - 1));
        }
    }
}
