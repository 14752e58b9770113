package io.bwbroker.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.simulation.Seeds;
import io.bwbroker.simulation.check.CheckedFederation;
import io.bwbroker.simulation.federation.AbstractGroup;
import io.bwbroker.simulation.federation.RaftGroup;
import io.bwbroker.simulation.federation.ReplicationGroup;
import io.bwbroker.simulation.federation.SimulatedDomain;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** Runs many seeds in parallel. docs/internals/verification.md describes the system properties. */
class RandomSimulationTest {
    @Test
    void abstractBackendKeepsInvariants(TestInfo test) {
        runSeeds(test, seed -> RandomRun.run(seed, AbstractGroup::new), 500);
    }

    @Test
    void abstractBackendFinishesAroundADeadCarrier(TestInfo test) {
        runSeeds(test, seed -> RandomRun.run(seed, AbstractGroup::new, true), 100);
    }

    @Test
    void abstractBackendKeepsFeedInvariants(TestInfo test) {
        runSeeds(
                test,
                seed -> RandomRun.run(seed, AbstractGroup::new, /* stopsCarrier= */ false, /* changesFeeds= */ true),
                100);
    }

    @Test
    void loadCausesNoRefusal(TestInfo test) {
        runSeeds(test, LoadRun::run, 5);
    }

    @Test
    void raftBackendKeepsInvariants(TestInfo test) {
        runSeeds(test, seed -> RandomRun.run(seed, RaftGroup::new), 50);
    }

    @Test
    void seedReplaysExactly() {
        assertThat(computeTraceHashes(AbstractGroup::new))
                .doesNotHaveDuplicates()
                .isEqualTo(computeTraceHashes(AbstractGroup::new));
        assertThat(computeTraceHashes(RaftGroup::new))
                .doesNotHaveDuplicates()
                .isEqualTo(computeTraceHashes(RaftGroup::new));
    }

    private static void runSeeds(TestInfo test, Function<Long, CheckedFederation> run, long seedCountPerCore) {
        String methodName = test.getTestMethod().orElseThrow().getName();
        long firstSeed = Long.getLong("simulation.firstSeed", 0);
        long seedCount = Long.getLong(
                "simulation.seedCount", seedCountPerCore * Runtime.getRuntime().availableProcessors());
        NavigableMap<Long, Throwable> failures = new ConcurrentSkipListMap<>();
        Map<String, Long> outcomeCounts = new ConcurrentSkipListMap<>();
        Seeds.streamSeeds(firstSeed, seedCount).parallel().forEach(seed -> {
            try {
                countOutcomes(run.apply(seed), outcomeCounts);
            } catch (RuntimeException | AssertionError e) {
                failures.put(seed, e);
            }
        });
        System.out.println(methodName + ": seedCount=" + seedCount + " outcomes=" + outcomeCounts);
        if (!failures.isEmpty()) {
            throw new AssertionError(
                    describeFailures(methodName, failures),
                    failures.firstEntry().getValue());
        }
        if (seedCount >= 50) {
            assertThat(outcomeCounts).containsKeys("CONFIRMED", "RELEASED", "CAPACITY", "POLICY", "PRICE");
        }
    }

    private static List<Long> computeTraceHashes(Function<SimulatedDomain, ReplicationGroup> groupFactory) {
        return LongStream.range(0, 16)
                .parallel()
                .mapToObj(seed -> RandomRun.run(seed, groupFactory)
                        .federation()
                        .getScheduler()
                        .getTraceHash())
                .toList();
    }

    private static void countOutcomes(CheckedFederation run, Map<String, Long> counts) {
        run.model().getDomains().stream()
                .flatMap(domain -> domain.getReservations().values().stream())
                .map(reservation -> reservation.hasRefusal()
                        ? reservation.getRefusal().getReason().name()
                        : reservation.getPhase().name())
                .forEach(outcome -> counts.merge(outcome, 1L, Long::sum));
    }

    /** Names the first seed for each line of code that threw. */
    private static String describeFailures(String methodName, Map<Long, Throwable> failures) {
        Map<String, String> descriptions = new TreeMap<>();
        failures.forEach((seed, failure) -> descriptions.putIfAbsent(
                findThrowingLine(failure),
                "seed=%d: %.1500s%n  replay: %s"
                        .formatted(
                                seed,
                                failure.toString().replaceAll("\\s+", " "),
                                createReplayCommand(methodName, seed))));
        StringBuilder text = new StringBuilder(failures.size() + " seeds failed");
        descriptions.forEach((line, description) -> text.append("\nat " + line + " " + description));
        return text.toString();
    }

    private static String createReplayCommand(String methodName, long seed) {
        return "mvn -q -pl simulation -am test -Dtest=RandomSimulationTest#" + methodName
                + " -Dsurefire.failIfNoSpecifiedTests=false -Dsimulation.firstSeed=" + seed
                + " -Dsimulation.seedCount=1 -Dsimulation.trace=true";
    }

    private static String findThrowingLine(Throwable failure) {
        return Arrays.stream(failure.getStackTrace())
                .filter(frame -> frame.getClassName().startsWith("io.bwbroker"))
                .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
                .findFirst()
                .orElse(failure.getClass().getName());
    }
}
