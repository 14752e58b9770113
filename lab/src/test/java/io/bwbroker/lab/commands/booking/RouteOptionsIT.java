package io.bwbroker.lab.commands.booking;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.FederationClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.FeedRevision;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.RouteOptions;
import io.bwbroker.lab.cluster.TestCluster;
import io.bwbroker.lab.load.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The route options and a link's properties, through the commands and the Java client. */
class RouteOptionsIT {
    /** The carriers a, b and c are in ascending order of delay, and in descending order of price. */
    private static final String TOPOLOGY = """
            customers: [{id: jelvane}]
            domains:
              - {id: s, nodes: 1, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 0}}
              - {id: a, nodes: 1, pricing: {setup_fee_micros: 3000000, micros_per_gbps_hour: 0}}
              - {id: b, nodes: 1, pricing: {setup_fee_micros: 2000000, micros_per_gbps_hour: 0}}
              - {id: c, nodes: 1, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 0}}
              - {id: t, nodes: 1, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 0}}
            links:
              - {id: sa, a: s, b: a, owner: s, capacity_mbps: 100000, delay_us: 500}
              - {id: sb, a: s, b: b, owner: s, capacity_mbps: 100000, delay_us: 500}
              - {id: sc, a: s, b: c, owner: s, capacity_mbps: 100000, delay_us: 500, risk_groups: [tunnel]}
              - {id: at, a: a, b: t, owner: t, capacity_mbps: 100000, delay_us: 2000}
              - {id: bt, a: b, b: t, owner: t, capacity_mbps: 100000, delay_us: 3500}
              - {id: ct, a: c, b: t, owner: t, capacity_mbps: 100000, delay_us: 9500}
            sites:
              - {id: stadium, domain: s, capacity_mbps: 1000000}
              - {id: studio, domain: t, capacity_mbps: 1000000}
            """;

    private static TestCluster cluster;
    private static FederationClient federation;

    private final Instant start = Instant.now().truncatedTo(DAYS).plus(30, DAYS);
    private final String request = " --source stadium --destination studio --gbps 1 --duration 2h --start " + start;
    private final BrokerClient origin = federation.getClient("s");

    @TempDir
    private Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start(TOPOLOGY);
        federation = cluster.createConnection().openFederation();
    }

    @AfterAll
    static void stopCluster() {
        federation.close();
        cluster.close();
    }

    @Test
    void quotesAndReservesWithinTheLimits() {
        assertThat(runCommand(0, "quote --optimize delay" + request).stdout()).contains("sa, at", "2.5 ms");
        assertThat(runCommand(1, "quote --max-delay 2ms" + request).stdout())
                .contains("no_route", "2.5 ms", "max delay 2 ms");
        assertThat(runCommand(2, "quote --max-delay 40" + request).stderr()).contains("--max-delay", "has no unit");
        assertThat(runCommand(2, "quote --exclude-domains q" + request).stderr())
                .contains("unknown domain q");

        runCommand(0, "reserve single --max-delay 9ms --exclude-domains a" + request);

        assertThat(runCommand(0, "get single").stdout())
                .contains("max delay 9 ms", "exclude domains a", "sb, bt", "4 ms");
        assertThat(runCommand(2, "reserve single --max-delay 8ms --exclude-domains a" + request)
                        .stderr())
                .contains("different parameters: max_delay_us");
    }

    @Test
    void syncAppliesEditedOptionsAndKeepsThoseFromElsewhere() throws IOException {
        runCommand(0, "book " + writeSchedule("final", "yes,10,a"));
        assertThat(listPaths("final")).containsExactlyInAnyOrder(List.of("sb", "bt"), List.of("sc", "ct"));
        origin.reviseFeed("final", "desk", FeedRevision.EMPTY.withMaxDelayDifferenceUs(9_000L));

        Path edited = writeSchedule("final", "yes,4,");
        assertThat(runCommand(2, "book " + edited).stdout()).contains("max delay 10 ms, not 4 ms");
        assertThat(runCommand(0, "book " + edited + " --sync --yes").stdout()).contains("max delay 10 ms -> 4 ms");

        assertThat(listPaths("final")).containsExactlyInAnyOrder(List.of("sa", "at"), List.of("sb", "bt"));
        assertThat(runCommand(0, "book " + edited + " --sync --yes").stdout()).contains("0 to change");

        runCommand(0, "book " + writeSchedule("final", "no,,\"a, b\"") + " --sync --yes");

        assertThat(listPaths("final")).containsExactly(List.of("sc", "ct"));
        assertThat(getFeed("final").getRouteOptions())
                .isEqualTo(RouteOptions.NONE.withMaxDelayDifferenceUs(9_000L).withExcludeDomains(List.of("a", "b")));
        assertThat(runCommand(2, "book " + writeSchedule("other", "no,,q")).stderr())
                .contains("'q' is not a carrier");
    }

    @Test
    void laterRiskGroupAndDelayShowInTheFeed() {
        runCommand(0, "reserve pair --path sa,at" + request);
        runCommand(0, "reserve pair:backup --diverse-from pair --path sc,ct" + request);
        assertThat(getFeed("pair").health()).isEqualTo("ok");

        try {
            runCarrierCommand("set-link sa --risk-group bridge,tunnel --delay none");

            assertThat(getFeed("pair").health()).isEqualTo("unprotected");
            assertThat(getFeed("pair").reservations())
                    .extracting(Reservation::delayUs)
                    .containsExactly(null, 10_000L);
            assertThat(runCommand(0, "directory").stdout()).containsPattern("sa .* s +bridge tunnel");
        } finally {
            runCarrierCommand("set-link sa --risk-group none --delay 500us");
        }
        assertThat(getFeed("pair").health()).isEqualTo("ok");
    }

    private Feed getFeed(String feedId) {
        return origin.getFeed(feedId).orElseThrow();
    }

    private List<List<String>> listPaths(String feedId) {
        return getFeed(feedId).reservations().stream()
                .filter(Reservation::isBooked)
                .map(Reservation::path)
                .toList();
    }

    private Path writeSchedule(String feedId, String lastCells) throws IOException {
        return Files.write(
                directory.resolve("schedule.csv"),
                List.of(
                        "request_id,source,destination,gbps,start,end,backup,max latency ms,exclude domains",
                        String.join(
                                ",",
                                feedId,
                                "stadium,studio,1",
                                start.toString(),
                                start.plus(2, HOURS).toString(),
                                lastCells)));
    }

    private static void runCarrierCommand(String arguments) {
        InProcessCommand.run(cluster, 0, "carrier " + arguments + " --domain s");
    }

    private static CommandResult runCommand(int expectedExitCode, String commandLine) {
        return InProcessCommand.run(cluster, expectedExitCode, commandLine + " --timeout 120");
    }
}
