package io.bwbroker.lab.commands.booking;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.client.Json;
import io.bwbroker.client.Reservation;
import io.bwbroker.lab.cluster.TestCluster;
import io.bwbroker.lab.load.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes booked schedules. Each of the two paths has capacity for 12 feeds of 6 Gbps, and each test has its own day. */
class RevisionIT {
    static final String TOPOLOGY = """
            currency: EUR
            customers: [{id: jelvane}]
            domains:
              - {id: s, nodes: 1, pricing: PRICING}
              - {id: a, nodes: 1, pricing: PRICING}
              - {id: t, nodes: 1, pricing: PRICING}
              - {id: x, nodes: 1, pricing: PRICING, refund_tiers: [{min_notice_s: 0, refund_percent: 25}]}
            links:
              - {id: st, a: s, b: t, owner: s, capacity_mbps: 72000}
              - {id: sa, a: s, b: a, owner: s, capacity_mbps: 72000}
              - {id: at, a: a, b: t, owner: a, capacity_mbps: 72000}
              - {id: xt, a: x, b: t, owner: x, capacity_mbps: 72000}
            sites:
              - {id: annex, domain: x, capacity_mbps: 12000}
              - {id: stadium, domain: s, capacity_mbps: 144000}
              - {id: arena, domain: a, capacity_mbps: 12000}
              - {id: studio, domain: t, capacity_mbps: 1000000}
            """.replace("PRICING", "{setup_fee_micros: 1000000, micros_per_gbps_hour: 1000000}");

    @SuppressWarnings("TimeInStaticInitializer") // All tests of the class must agree on the date.
    private static final Instant TODAY = Instant.now().truncatedTo(DAYS);

    private static TestCluster cluster;

    @TempDir
    private Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start(TOPOLOGY);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void movesAMatchWithItsBackupsOnFullLinksAndBillsItOnce() throws Exception {
        Path first = writeSchedule("cup.csv", createRows("cup", 12, "stadium", getTime(10, 12), "yes"));
        Path second = writeSchedule("cup-revised.csv", createRows("cup", 12, "stadium", getTime(10, 14), "yes"));
        assertThat(run(0, "book " + first + " --group-by Match")).contains("24 confirmed", "1140.00 EUR");

        assertThat(run(0, "book " + second + " --sync --group-by Match --dry-run"))
                .contains("0 to add, 12 to change, 0 to release; quoted cost: 0.00 EUR");
        assertThat(run(0, "book " + second + " --sync --group-by Match --yes"))
                .contains("24 confirmed", "after credits: 0.00 EUR");

        assertThat(listBooked("cup")).hasSize(24).allMatch(feed -> feed.start().equals(getTime(10, 14)));
        assertThat(run(0, "book " + second + " --sync")).contains("0 to add, 0 to change, 0 to release");
        assertThat(run(0, "book " + second)).contains("24 confirmed");
        String period = " --from " + getTime(10, 0) + " --to " + getTime(11, 0);
        assertThat(run(0, "statement --by-service-date --group-by match" + period))
                .containsPattern("cup,120,.*,1140.00,EUR\nTOTAL,120,");
        assertThat(run(0, "release --label match:cup")).contains("Released: 24; credit: 1080.00 EUR");
        assertThat(listBooked("cup")).isEmpty();
    }

    @Test
    void releasesOnlyTheSchedulesOwnFeedsAndOnlyAfterConfirmation() throws Exception {
        run(0, "book " + writeSchedule("week.csv", createRows("other", 2, "stadium", getTime(20, 12), "no")));
        Path file = writeSchedule("week.csv", createRows("own", 5, "stadium", getTime(20, 12), "no"));
        assertThat(run(0, "book " + file + " --sync --yes")).contains("5 to add, 0 to change, 0 to release");
        Path excerpt = writeSchedule("excerpt.csv", createRows("own", 1, "stadium", getTime(20, 12), "no"));
        assertThat(run(0, "book " + excerpt + " --sync --yes")).contains("0 to release");
        writeSchedule("week.csv", createRows("own", 2, "stadium", getTime(20, 12), "no"));

        assertThat(answerSync(file, "n").exitCode()).isEqualTo(2);
        assertThat(answerSync(file, "y\nn").exitCode()).isEqualTo(2);
        assertThat(listBooked("own")).hasSize(5);
        assertThat(answerSync(file, "y\ny").stdout())
                .contains("3 to release; quoted cost: -108.00 EUR", "after credits: -108.00 EUR");
        assertThat(listBooked("own")).hasSize(2);
        assertThat(listBooked("other")).hasSize(2);

        writeSchedule("week.csv", createRows("own", 3, "stadium", getTime(20, 12), "no"));
        assertThat(run(0, "book " + file + " --sync --yes")).contains("1 to add");
        assertThat(run(0, "book " + file)).contains("3 confirmed");
        assertThat(listBooked("own")).extracting(Reservation::requestId).containsExactly("own-0", "own-1", "own-2:r1");
    }

    @Test
    void booksNoPartOfAMatchThatDoesNotFit() throws Exception {
        Path file = writeSchedule("large.csv", createRows("large", 3, "arena", getTime(30, 12), "no"));

        assertThat(run(1, "book " + file + " --group-by match"))
                .contains("3 refused", "capacity", "large: nothing was added or changed")
                .doesNotContain("policy");
        assertThat(listBooked("large")).isEmpty();

        writeSchedule("large.csv", createRows("large", 2, "arena", getTime(30, 12), "no"));
        assertThat(run(0, "book " + file + " --group-by match --sync --yes")).contains("2 confirmed");
        assertThat(run(
                        1,
                        "reserve third --source arena --destination studio --gbps 6 --duration 1h --start "
                                + getTime(30, 12)))
                .contains("a start at " + getTime(30, 11) + ", or a start at " + getTime(30, 15));
    }

    @Test
    void extendsByLabelAndMovesTheExtensionsAlong() throws Exception {
        run(0, "book " + writeSchedule("derby.csv", createRows("derby", 2, "stadium", getTime(40, 12), "yes")));
        String extension = run(0, "extend extra --label match:derby --duration 1h");
        assertThat(run(0, "extend extra --label match:derby --duration 1h")).isEqualTo(extension);

        Path file = writeSchedule("derby.csv", createRows("derby", 2, "stadium", getTime(40, 14), "yes"));
        assertThat(run(0, "book " + file + " --sync --yes")).contains("2 to change", "after credits: 0.00 EUR");
        run(0, "extend penalties --label match:derby --duration 1h");

        assertThat(listBooked("derby").stream()
                        .collect(Collectors.groupingBy(Reservation::start, Collectors.counting())))
                .isEqualTo(Map.of(getTime(40, 14), 4L, getTime(40, 15), 4L, getTime(40, 18), 4L));
        assertThat(listBooked("derby").stream().collect(Collectors.groupingBy(Reservation::end, Collectors.counting())))
                .isEqualTo(Map.of(getTime(40, 15), 4L, getTime(40, 18), 4L, getTime(40, 19), 4L));
        assertThat(run(0, "book " + file + " --sync")).contains("0 to add, 0 to change, 0 to release");
    }

    @Test
    void movesAFeedToAnotherOriginAndChangesARunningOne() throws Exception {
        Instant start = Instant.ofEpochSecond(Instant.now().getEpochSecond() - 60);
        run(0, "book " + writeSchedule("live.csv", createRows("live", 1, "stadium", start, "no")));
        Path file = writeSchedule("live.csv", createRows("live", 1, "arena", start, "no"));
        run(2, "book " + file + " --sync --yes");
        run(0, "book " + file + " --sync --yes --allow-running");
        assertThat(listBooked("live")).extracting(Reservation::reservationId).containsExactly("a/jelvane/live-0");

        Files.writeString(file, Files.readString(file).replace(",6,", ",8,"));
        assertThat(run(0, "book " + file + " --sync --yes")).contains("gbps 6 -> 8");

        assertThat(listBooked("live")).extracting(Reservation::mbps).containsExactly(8000L);
        assertThat(run(0, "book " + file + " --sync")).contains("0 to add, 0 to change, 0 to release");
    }

    @Test
    void movesAMatchIntoTheTimeThatAnotherChangeFrees() throws Exception {
        run(
                0,
                "book "
                        + writeSchedule(
                                "chain.csv",
                                Stream.concat(
                                        createRows("early", 2, "arena", getTime(50, 9), "no"),
                                        createRows("late", 2, "arena", getTime(50, 12), "no"))));
        Path file = writeSchedule(
                "chain.csv",
                Stream.concat(
                        createRows("early", 2, "arena", getTime(50, 12), "no"),
                        createRows("late", 2, "arena", getTime(50, 15), "no")));

        assertThat(run(0, "book " + file + " --sync --yes --group-by match")).contains("4 confirmed");
    }

    @Test
    void changesOneReservationAndShowsTheDifference() {
        run(
                0,
                "reserve one --source stadium --destination studio --gbps 1 --duration 1h --label match:one --start "
                        + getTime(60, 12));

        assertThat(run(0, "quote --replaces one --gbps 2"))
                .contains("difference 2.00 EUR", "s: 100% of the unused part of 2.00 EUR");
        assertThat(run(0, "reserve two --replaces one --gbps 2")).contains("difference 2.00 EUR", "match:one");
        assertThat(run(0, "release one --dry-run")).contains("Refund now: 4.00 EUR");
        assertThat(run(0, "release two --dry-run")).contains("Refund now: 4.00 EUR");
        assertThat(run(0, "carrier statement --domain t")).containsPattern("\ns,neighbour,[1-9]\\d*,\\d+,0,0,");
    }

    @Test
    void releasesADeletedRowWithoutLabelsOnlyIfTheEarlierResultsNameIt() throws Exception {
        for (String requestId : List.of("old-0", "old-1", "unrelated")) {
            run(
                    0,
                    "reserve %s --source stadium --destination studio --gbps 6 --duration 3h --start %s"
                            .formatted(requestId, getTime(70, 12)));
        }
        Path file = Files.writeString(
                directory.resolve("old.csv"),
                "request_id,source,destination,gbps,start,duration\nold-0,stadium,studio,6,%s,3h"
                        .formatted(getTime(70, 12)));
        assertThat(run(0, "book " + file + " --sync --dry-run"))
                .contains("stay booked unless the results file of their run lists them")
                .contains("0 to release");

        Files.writeString(directory.resolve("old.results.csv"), """
                row,request_id,outcome,reservation_id
                2,old-0,confirmed,s/jelvane/old-0
                3,old-1,confirmed,s/jelvane/old-1
                4,unrelated,changed,s/jelvane/unrelated
                """);
        assertThat(run(0, "book " + file + " --sync --yes --max-releases 1"))
                .contains("0 to add, 0 to change, 1 to release");

        assertThat(run(0, "get old-1")).contains("confirmed, released");
        assertThat(run(0, "get unrelated")).contains("confirmed, scheduled");
    }

    @Test
    void upgradesAnExtensionThatWasBoughtWithAPriceLimit() throws Exception {
        Path file = writeSchedule("limit.csv", createRows("limit", 1, "Stadium", getTime(80, 12), "no"));
        run(0, "book " + file);
        run(0, "reserve limit-0:x1 --extends limit-0 --duration 1h --max-price 14");
        Files.writeString(file, Files.readString(file).replace(",6,", ",8,"));

        assertThat(run(0, "book " + file + " --sync --dry-run")).contains("quoted cost: 16.00 EUR");
        assertThat(run(0, "book " + file + " --sync --yes")).contains("after credits: 16.00 EUR");
        assertThat(run(0, "list --feeds --label Match:limit --state scheduled --timezone Asia/Tokyo"))
                .containsPattern("limit-0 +scheduled +ok +stadium +studio +8 +\\S+T21:00:00\\+09:00");
    }

    @Test
    void showsWhatAReplacementCarriesOver() {
        run(0, "reserve strict --source annex --destination studio --gbps 2 --duration 1h --start " + getTime(90, 12));

        assertThat(run(0, "quote --replaces strict --gbps 4"))
                .contains("x: 25% of the unused part of 4.00 EUR; 1.50 EUR of it is carried over");
    }

    private static CommandResult answerSync(Path file, String answer) throws Exception {
        Path input = Files.writeString(file.resolveSibling("answer"), answer + "\n");
        return CommandResult.runProcess(CommandResult.createBwbrokerProcess(
                        "book",
                        file.toString(),
                        "--sync",
                        "--dir",
                        cluster.getDirectory().toString())
                .redirectInput(input.toFile()));
    }

    private static List<Reservation> listBooked(String match) throws IOException {
        return Json.MAPPER
                .readerFor(Reservation.class)
                .<Reservation>readValues(run(0, "list --json --label match:" + match))
                .readAll()
                .stream()
                .filter(Reservation::isBooked)
                .toList();
    }

    private static Instant getTime(int day, int hour) {
        return TODAY.plus(day, DAYS).plus(hour, HOURS);
    }

    private static Stream<String> createRows(String match, int count, String source, Instant start, String backup) {
        return IntStream.range(0, count)
                .mapToObj(
                        index -> "%s-%d,%s,studio,6,%s,3h,%s,%s".formatted(match, index, source, start, backup, match));
    }

    private Path writeSchedule(String name, Stream<String> rows) throws IOException {
        return Files.write(
                directory.resolve(name),
                Stream.concat(Stream.of("request_id,source,destination,gbps,start,duration,backup,Match"), rows)
                        .toList());
    }

    private static String run(int expectedExitCode, String commandLine) {
        return InProcessCommand.run(cluster, expectedExitCode, commandLine).stdout();
    }
}
