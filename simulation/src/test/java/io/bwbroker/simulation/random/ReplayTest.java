package io.bwbroker.simulation.random;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.simulation.federation.AbstractGroup;
import io.bwbroker.simulation.federation.RaftGroup;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Identity hashes and the iteration order of {@code Set.of} and {@code Map.of} differ between JVMs, and must not affect a run. */
class ReplayTest {
    public static void main(String[] arguments) {
        System.out.print(computeTraceHashes());
    }

    @Test
    void seedReplaysInAnotherJvm() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-XX:+UseSerialGC",
                        "--sun-misc-unsafe-memory-access=allow",
                        "--class-path=" + System.getProperty("java.class.path"),
                        ReplayTest.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            String expected = computeTraceHashes().toString();

            assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                    .isEqualTo(expected);
        } finally {
            process.destroy();
        }
    }

    private static List<Long> computeTraceHashes() {
        return LongStream.range(0, 4)
                .boxed()
                .flatMap(seed -> Stream.of(
                        RandomRun.run(seed, RaftGroup::new),
                        RandomRun.run(seed, AbstractGroup::new, /* stopsCarrier= */ true),
                        RandomRun.run(seed, AbstractGroup::new, /* stopsCarrier= */ false, /* changesFeeds= */ true)))
                .map(run -> run.federation().getScheduler().getTraceHash())
                .toList();
    }
}
