package io.bwbroker.lab.topology;

import io.bwbroker.cli.support.nodes.Federation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Places the domains of a generated federation on a continent, and gives its links their delays and cables. The first link of each border
 * is in no shared cable, so the cables remove no pair of diverse routes between two domains.
 */
final class Geography {
    private static final double WIDTH_KM = 4_000;
    private static final double HEIGHT_KM = 2_500;
    private static final double FIBRE_US_PER_KM = 4.9;
    private static final double MIN_DETOUR_FACTOR = 1.1;
    private static final double MAX_DETOUR_FACTOR = 1.6;
    private static final long EQUIPMENT_DELAY_US = 100;
    private static final int DOMAINS_PER_CABLE = 5;
    private static final int MIN_CABLE_COUNT = 3;

    private record Point(double xKm, double yKm) {
        static Point draw(Random random) {
            return new Point(random.nextDouble(WIDTH_KM), random.nextDouble(HEIGHT_KM));
        }

        double getDistanceKm(Point other) {
            return StrictMath.hypot(xKm - other.xKm, yKm - other.yKm);
        }

        Point getMidpoint(Point other) {
            return new Point((xKm + other.xKm) / 2, (yKm + other.yKm) / 2);
        }
    }

    private Geography() {}

    /** {@code links} has an element for each link of {@code graph}, in which parallel links are adjacent. */
    static List<Federation.Link> addDelaysAndCables(CarrierGraph graph, List<Federation.Link> links, Random random) {
        List<Point> positions = drawPositions(graph, random);
        List<Point> cables = Stream.generate(() -> positions.get(random.nextInt(positions.size())))
                .distinct()
                .limit(Math.max(MIN_CABLE_COUNT, graph.domainCount() / DOMAINS_PER_CABLE))
                .toList();
        List<Federation.Link> result = new ArrayList<>();
        for (int index = 0; index < links.size(); index++) {
            CarrierGraph.Edge edge = graph.links().get(index);
            Point a = positions.get(edge.lower());
            Point b = positions.get(edge.higher());
            double lengthKm = a.getDistanceKm(b) * random.nextDouble(MIN_DETOUR_FACTOR, MAX_DETOUR_FACTOR);
            boolean isFirst = index == 0 || !edge.equals(graph.links().get(index - 1));
            result.add(links.get(index)
                    .withDelayAndRiskGroups(
                            EQUIPMENT_DELAY_US + 10 * Math.round(lengthKm * FIBRE_US_PER_KM / 10),
                            isFirst ? List.of() : List.of(findNearestCable(cables, a.getMidpoint(b)))));
        }
        return result;
    }

    /** Upper layers have lower indexes, so each domain lies halfway between a random point and its last uplink. */
    private static List<Point> drawPositions(CarrierGraph graph, Random random) {
        int[] uplinks = new int[graph.domainCount()];
        graph.links().forEach(edge -> uplinks[edge.higher()] = edge.lower());
        List<Point> positions = new ArrayList<>(List.of(Point.draw(random)));
        for (int domain = 1; domain < graph.domainCount(); domain++) {
            positions.add(Point.draw(random).getMidpoint(positions.get(uplinks[domain])));
        }
        return positions;
    }

    private static String findNearestCable(List<Point> cables, Point point) {
        int index = IntStream.range(0, cables.size())
                .boxed()
                .min(Comparator.comparingDouble(other -> cables.get(other).getDistanceKm(point)))
                .orElseThrow();
        return String.format(Locale.ROOT, "cable-%02d", index + 1);
    }
}
