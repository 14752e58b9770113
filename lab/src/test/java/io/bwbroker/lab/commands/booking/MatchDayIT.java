package io.bwbroker.lab.commands.booking;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.HOURS;
import static java.time.temporal.ChronoUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.cli.support.ClusterManifest.Node;
import io.bwbroker.client.Json;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.OperatorClient.LedgerEntry;
import io.bwbroker.client.Reservation;
import io.bwbroker.lab.cluster.TestCluster;
import io.bwbroker.lab.load.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the booking desk's commands against real brokers. */
class MatchDayIT {
    private final Instant start = Instant.now().truncatedTo(DAYS).plus(30, DAYS);
    private final String times = start + "," + start.plus(2, HOURS);
    private final String feed = " --source stadium --destination studio --duration 2h --start " + start;

    private static TestCluster cluster;

    @TempDir
    private Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start(MatchDayTopology.TEXT);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void quotesReservesExtendsAndReleases() throws IOException {
        assertThat(runCommand(0, "quote --gbps 2.5" + feed).stdout()).contains("available", "24.00 EUR");
        assertThat(runCommand(0, "reserve single --gbps 2.5" + feed).stdout())
                .contains("s/jelvane/single: confirmed, scheduled", "sa, ab, bt", "24.00 EUR");
        assertThat(runCommand(2, "reserve single --gbps 3" + feed).stderr()).contains("422");
        assertThat(runCommand(1, "reserve blocked --gbps 2.5 --diverse-from single" + feed)
                        .stdout())
                .contains("no_route");
        assertThat(runCommand(1, "reserve cheap --gbps 2.5 --max-price 23.99" + feed)
                        .stdout())
                .contains("price", "total 24.00 exceeds max price 23.99");

        Reservation extension = parseReservation(runCommand(0, "reserve extra --extends single --duration 30m --json"));

        assertThat(extension.start()).isEqualTo(start.plus(2, HOURS));
        assertThat(runCommand(0, "release s/jelvane/extra").stdout()).contains("released", "credit");
        assertThat(runCommand(0, "list --state released").stdout())
                .contains("s/jelvane/extra")
                .doesNotContain("s/jelvane/single");
        assertThat(runCommand(2, "release blocked").stderr()).contains("cannot be released");
        assertThat(runCommand(2, "get absent").stderr()).contains("no origin has a reservation");
        assertThat(runCommand(0, "directory").stdout()).contains("stadium", "s <-> a", "EUR");
    }

    @Test
    void booksADiversePairWhereTheShortestPathBlocksOne() throws IOException {
        Path file = writeSchedule("pair,stadium,studio,6," + times + ",yes");

        assertThat(runCommand(0, "book " + file + " --dry-run").stdout()).contains("2 available", "130.00 EUR");
        runCommand(2, "get pair");
        assertThat(runCommand(0, "book " + file).stdout()).contains("2 confirmed", "130.00 EUR");

        assertThat(List.of(
                        parseReservation(runCommand(0, "get pair --json")).path(),
                        parseReservation(runCommand(0, "get pair:backup --json"))
                                .path()))
                .containsExactlyInAnyOrder(List.of("sa", "ad", "de", "et"), List.of("sc", "cf", "fb", "bt"));
        assertThat(runCommand(2, "book " + writeSchedule("pair,stadium,studio,6," + times + ",no"))
                        .stdout())
                .contains("1 confirmed, 1 changed", "s/jelvane/pair:backup is booked, but the row asks for no backup");
        runCommand(0, "release pair:backup");
        assertThat(runCommand(0, "book " + file).stdout()).contains("1 confirmed");
    }

    @Test
    void summarizesRefusalsAndBooksNothingTwice() throws IOException {
        Path file = writeSchedule(
                "f1,arena,studio,6," + times, "f2,arena,studio,6," + times, "f3,stadium,studio,11," + times + ",yes");

        String summary = runCommand(1, "book " + file).stdout();
        String results = Files.readString(directory.resolve("schedule.results.csv"));
        Map<String, Long> ledgerTotals = sumLedgers(Instant.MIN);

        assertThat(summary)
                .contains("1 confirmed, 2 refused, 1 skipped")
                .containsPattern("1 +a +arena +capacity")
                .containsPattern("1 +s +policy");
        assertThat(results).contains("4,f3,refused,", "4,f3:backup,skipped,");
        assertThat(runCommand(1, "book " + file).stdout()).isEqualTo(summary);
        assertThat(directory.resolve("schedule.results.csv")).hasContent(results);
        assertThat(sumLedgers(Instant.MIN)).isEqualTo(ledgerTotals);
    }

    @Test
    void booksNothingFromAnInvalidSchedule() throws IOException {
        Path file = writeSchedule(
                "valid,stadium,studio,1," + times,
                "typo,stadium,studoi,1," + times,
                "past,stadium,studio,1," + start.minus(60, DAYS) + "," + start,
                "far,stadium,studio,1," + start.plus(800, DAYS) + "," + start.plus(801, DAYS));

        assertThat(runCommand(2, "book " + file).stderr())
                .containsSubsequence("row 3: destination 'studoi'", "row 4: start", "past", "row 5: start", "3 errors");

        String content = Files.readString(writeSchedule("valid,stadium,studio,1," + times));
        assertThat(runCommand(2, "book " + file + " --results " + file).stderr())
                .contains("is the schedule itself");
        assertThat(runCommand(2, "book " + file + " --results " + directory).stderr())
                .contains("cannot write");
        assertThat(file).hasContent(content);
        runCommand(2, "get valid");
    }

    @Test
    void booksEveryRowWhileTheOriginsLeaderIsPaused() throws Exception {
        Path file = writeSchedule(IntStream.range(0, 200)
                .mapToObj(number -> "paused" + number + ",stadium,studio,1," + times)
                .toArray(String[]::new));
        Node leader = cluster.awaitLeader("s");
        cluster.pauseNode(leader);
        try {
            assertThat(runCommand(0, "book " + file).stdout()).contains("200 confirmed");
        } finally {
            cluster.resumeNode(leader);
        }
    }

    @Test
    void reportsUnansweredRowsAndBooksThemInTheNextRun() throws Exception {
        Path file = writeSchedule(IntStream.range(0, 300)
                .mapToObj(number -> "outage" + number + ",arena,studio,0.001," + times)
                .toArray(String[]::new));
        Node onlyNode = cluster.awaitLeader("a");
        cluster.pauseNode(onlyNode);
        try {
            CommandResult result = cluster.runCommand("book", file.toString(), "--timeout", "10");

            assertThat(result.exitCode()).isEqualTo(2);
            assertThat(result.stdout()).contains("300 not_sent", "a did not answer", "Run the same command again");
        } finally {
            cluster.resumeNode(onlyNode);
        }
        assertThat(runCommand(0, "book " + file).stdout()).contains("300 confirmed");
    }

    @Test
    void statementEqualsTheLedgersOfEachCarrier() throws Exception {
        Instant boundary = parseReservation(runCommand(0, "reserve billed --json --gbps 3.333" + feed))
                .createdAt()
                .plus(1, SECONDS);
        // The credit must fall into the period after that of its charge.
        Thread.sleep(1500);
        runCommand(0, "release billed");

        assertThat(readStatement("statement")).isEqualTo(sumLedgers(Instant.MIN));
        assertThat(readStatement("statement --from " + boundary)).isEqualTo(sumLedgers(boundary));
        assertThat(readStatement("statement --from " + boundary)).containsEntry("TOTAL", -4 * 6_666_000L);
        assertThat(readStatement("statement --to " + boundary).get("TOTAL"))
                .isEqualTo(sumLedgers(Instant.MIN).get("TOTAL") + 4 * 6_666_000L);
        assertThat(runCommand(0, "statement --itemized").stdout())
                .contains("s/jelvane/billed,a,credit,-6666000,-6.666,EUR");
    }

    /** Returns charges minus credits from {@code from} on, by carrier and under TOTAL, from the operators' listings. */
    private static Map<String, Long> sumLedgers(Instant from) {
        Map<String, Long> totals = new TreeMap<>();
        cluster.createConnection().openOperators().forEach((carrier, client) -> {
            try (OperatorClient operator = client) {
                Map.of("charges", 1, "credits", -1).forEach((listing, sign) -> {
                    for (LedgerEntry entry : operator.list("/v1/domain/" + listing, LedgerEntry.class)) {
                        if (!entry.billingTime().isBefore(from)) {
                            totals.merge(carrier, sign * entry.amountMicros(), Long::sum);
                            totals.merge("TOTAL", sign * entry.amountMicros(), Long::sum);
                        }
                    }
                });
            }
        });
        return totals;
    }

    private static Map<String, Long> readStatement(String commandLine) {
        return runCommand(0, commandLine)
                .stdout()
                .lines()
                .skip(1)
                .map(line -> line.split(","))
                .collect(Collectors.toMap(cells -> cells[0], cells -> Long.parseLong(cells[5])));
    }

    private Path writeSchedule(String... rows) throws IOException {
        return Files.write(
                directory.resolve("schedule.csv"),
                Stream.concat(
                                Stream.of("request_id,source,destination,gbps,start,end,backup"),
                                Stream.of(rows).map(row -> row.endsWith("Z") ? row + ",no" : row))
                        .toList());
    }

    private static Reservation parseReservation(CommandResult result) throws IOException {
        return Json.MAPPER.readValue(result.stdout(), Reservation.class);
    }

    private static CommandResult runCommand(int expectedExitCode, String commandLine) {
        return InProcessCommand.run(cluster, expectedExitCode, commandLine + " --timeout 120");
    }
}
