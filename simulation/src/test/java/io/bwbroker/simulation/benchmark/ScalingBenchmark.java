package io.bwbroker.simulation.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.core.api.BrokerOptions;
import io.bwbroker.core.api.Reply;
import io.bwbroker.proto.Reservation;
import io.bwbroker.proto.ReservationRequest;
import io.bwbroker.simulation.federation.AbstractGroup;
import io.bwbroker.simulation.federation.Conditions;
import io.bwbroker.simulation.federation.Federation;
import io.bwbroker.simulation.federation.FederationSpec;
import io.bwbroker.simulation.federation.Observer;
import io.bwbroker.simulation.federation.SimulatedNode;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Measures the CPU time of a setup in all its domains, for federations of two sizes with the same degree, path length
 * and load per domain. It runs only when named: {@code -Dtest=ScalingBenchmark}.
 */
class ScalingBenchmark {
    private enum Workload {
        /** Every first route has capacity, so each comes from the origin's precomputed tree. */
        DIRECT,
        /** One link in ten is full, and each refusal costs a search of the directory. */
        CRANKBACK,
        /** Every request is protectable, which costs a search for a diverse route. */
        PROTECTABLE
    }

    private static final int SETUP_COUNT = 30_000;
    private static final long SETUPS_PER_DOMAIN_SECOND = 50;
    private static final int PATH_LINK_COUNT = 3;
    private static final int ROUND_COUNT = 4;

    @Test
    void compareFederationSizes() {
        System.out.println("| Round | Workload | Domains | Confirmed | Reroutes per setup | CPU us per setup"
                + " | Start-up CPU ms per domain |");
        for (int round = 0; round < ROUND_COUNT; round++) {
            for (Workload workload : Workload.values()) {
                measureRun(round, workload, 60);
                measureRun(round, workload, 600);
            }
        }
    }

    private static void measureRun(int round, Workload workload, int domainCount) {
        Random random = new Random(round);
        FederationSpec spec = createSpec(random, workload, domainCount);
        Federation federation = new Federation(round, spec, BrokerOptions.DEFAULT, true);
        long startNanos = getCpuNanos();
        federation.start(Conditions.createFaultless(500, 2_000), Observer.NONE, AbstractGroup::new, Set.of());
        long startUpNanos = getCpuNanos() - startNanos;

        long durationUs = 1_000_000L * SETUP_COUNT / (SETUPS_PER_DOMAIN_SECOND * domainCount);
        List<Reservation> outcomes = new ArrayList<>();
        for (int i = 0; i < SETUP_COUNT; i++) {
            String originId = "d" + random.nextInt(domainCount);
            List<String> destinationIds = listDomainsAtPathLength(spec, originId);
            ReservationRequest request = ReservationRequest.newBuilder()
                    .setSource(FederationSpec.getSource(originId))
                    .setDestination(
                            FederationSpec.getDestination(destinationIds.get(random.nextInt(destinationIds.size()))))
                    .setMbps(random.nextInt(2_000, 8_001))
                    .setDurationS(random.nextInt(7_200, 14_401))
                    .setProtectable(workload == Workload.PROTECTABLE)
                    .build();
            SimulatedNode leader = federation.getDomain(originId).getLeader();
            String requestId = "r" + i;
            leader.schedule(
                    random.nextLong(durationUs),
                    () -> leader.getBroker()
                            .reserve(
                                    "customer",
                                    requestId,
                                    request,
                                    reply -> outcomes.add(((Reply.Success<Reservation>) reply).value())));
        }
        startNanos = getCpuNanos();
        federation.getScheduler().runUntil(() -> outcomes.size() == SETUP_COUNT, 60_000);
        long setupNanos = getCpuNanos() - startNanos;

        long confirmedCount = outcomes.stream()
                .filter(outcome -> outcome.getPhase() == Reservation.Phase.CONFIRMED)
                .count();
        System.out.printf(
                "| %d | %s | %d | %d | %.2f | %.0f | %.1f |%n",
                round,
                workload,
                domainCount,
                confirmedCount,
                outcomes.stream().mapToInt(Reservation::getEarlierRefusalsCount).sum() / (double) SETUP_COUNT,
                setupNanos / 1e3 / SETUP_COUNT,
                startUpNanos / 1e6 / domainCount);
        assertThat(confirmedCount).isEqualTo(SETUP_COUNT);
    }

    /** A ring with one random chord per domain. Parallel links bring the total to 400 for every 60 domains. */
    private static FederationSpec createSpec(Random random, Workload workload, int domainCount) {
        FederationSpec spec = new FederationSpec();
        for (int i = 0; i < domainCount; i++) {
            spec.addDomain("d" + i, 1);
        }
        int linkCount = 0;
        for (int i = 0; i < domainCount; i++) {
            for (int offset : List.of(1, random.nextInt(2, domainCount - 1))) {
                for (int parallelIndex = 0; parallelIndex < (i % 3 == 0 ? 4 : 3); parallelIndex++) {
                    boolean full = workload == Workload.CRANKBACK && linkCount % 10 == 0;
                    spec.addLink("l" + linkCount++, "d" + i, "d" + (i + offset) % domainCount, full ? 0 : 100_000_000);
                }
            }
        }
        return spec;
    }

    private static List<String> listDomainsAtPathLength(FederationSpec spec, String originId) {
        Set<String> visitedIds = new HashSet<>(Set.of(originId));
        List<String> frontier = List.of(originId);
        for (int i = 0; i < PATH_LINK_COUNT; i++) {
            frontier = frontier.stream()
                    .flatMap(id -> spec.getNeighbours(id).stream())
                    .filter(visitedIds::add)
                    .toList();
        }
        return frontier;
    }

    private static long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
