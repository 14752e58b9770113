package io.bwbroker.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.management.OperatingSystemMXBean;
import io.bwbroker.client.Json;
import io.bwbroker.lab.load.CommandResult;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("chaos")
class ChaosIT {
    private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
    private static final String PRESET = CORE_COUNT >= 8 ? "medium" : "small";
    private static final int FULL_SCALE_CORE_COUNT = 32;
    private static final long FULL_SCALE_MEMORY_BYTES = 48L << 30;

    /** Prints the arguments of {@link #keepsPromises}, each of which is a job of {@code .ci/run}. */
    public static void main(String[] arguments) {
        listScenarios().forEach(System.out::println);
    }

    static Stream<String> listScenarios() {
        return Scenario.ALL.stream().map(Scenario::name).filter(name -> !name.equals("last-capacity"));
    }

    @ParameterizedTest
    @MethodSource("listScenarios")
    void keepsPromises(String scenario) throws Exception {
        assertPasses(scenario, PRESET, "");
    }

    @Test
    void refusesNoRequestThatFits() throws Exception {
        assertPasses("last-capacity", PRESET, "");
    }

    @Test
    void survivesLeaderKillWithFlagsOfNodeCommand() throws Exception {
        assertPasses("leader-kill", "small", "", "--node-flags");
    }

    @Test
    @Tag("full-scale")
    void survivesLeaderKillAtFullScale() throws Exception {
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        assumeTrue(
                CORE_COUNT >= FULL_SCALE_CORE_COUNT && memoryBytes >= FULL_SCALE_MEMORY_BYTES,
                "the full federation under load needs 32 cores and 48 GiB");

        assertPasses("leader-kill", "jelvane", "");
    }

    @Test
    void rejectsUnknownScenario() throws Exception {
        CommandResult result = CommandResult.runBwbroker("chaos", "leader-kill", "no-such-fault");

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.stderr()).contains("unknown scenario no-such-fault").doesNotContain("running");
    }

    private static void assertPasses(String scenario, String preset, String nodeOptions, String... options)
            throws Exception {
        ProcessBuilder process = CommandResult.createBwbrokerProcess("chaos", scenario, "--preset", preset, "--json");
        process.command().addAll(List.of(options));
        process.environment().merge("BWBROKER_NODE_OPTS", nodeOptions, (inherited, added) -> inherited + " " + added);

        CommandResult result = CommandResult.runProcess(process);

        JsonNode report = Json.MAPPER.readTree(result.stdout());
        assumeFalse(report.path("status").asText().equals("SKIPPED"), report.path("problems")::toString);
        assertThat(result.exitCode())
                .as("%s%s", result.stdout(), result.stderr())
                .isZero();
        assertThat(report.at("/audit/clean").asBoolean()).isTrue();
        assertThat(report.at("/audit/confirmed_count").asLong()).isPositive();
        System.out.println(scenario + " elapsed_s=" + report.get("elapsed_s") + " " + report.get("figures"));
    }
}
