package io.bwbroker.simulation.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.simulation.benchmark.Race.Result;
import io.bwbroker.simulation.benchmark.Race.Shape;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Measures races for the last capacity in virtual time. It runs only when named: {@code -Dtest=ContentionBenchmark}. */
class ContentionBenchmark {
    private static final int SEED_COUNT = Integer.getInteger("simulation.seedCount", 100);

    @Test
    void measureRaces() {
        System.out.println("| Shape | Hop ms | Round ms | Sold | False refusals | Timeouts"
                + " | Last answer ms: median | p90 | max |");
        for (Shape shape : Shape.values()) {
            for (long hopDelayUs : List.of(500, 10_000)) {
                for (long replicationRoundUs : List.of(2_000, 12_000)) {
                    measureRace(new Race(shape, hopDelayUs, replicationRoundUs));
                }
            }
        }
    }

    private static void measureRace(Race race) {
        List<Result> results =
                LongStream.range(0, SEED_COUNT).parallel().mapToObj(race::run).toList();
        double[] timesMs =
                results.stream().mapToDouble(Result::lastAnswerMs).sorted().toArray();
        double soldPercent = results.stream().mapToDouble(Result::soldPercent).sum() / SEED_COUNT;
        System.out.printf(
                "| %s | %.1f | %d | %.0f%% | %d | %d | %.0f | %.0f | %.0f |%n",
                race.shape(),
                race.hopDelayUs() / 1000.0,
                race.replicationRoundUs() / 1000,
                soldPercent,
                results.stream().mapToInt(Result::falseRefusalCount).sum(),
                results.stream().mapToInt(Result::timeoutCount).sum(),
                timesMs[SEED_COUNT / 2],
                timesMs[SEED_COUNT * 9 / 10],
                timesMs[SEED_COUNT - 1]);
        assertThat(soldPercent).isPositive();
    }
}
