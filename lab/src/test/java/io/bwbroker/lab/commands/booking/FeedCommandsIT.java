package io.bwbroker.lab.commands.booking;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.HOURS;
import static java.time.temporal.ChronoUnit.MINUTES;
import static java.time.temporal.ChronoUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bwbroker.cli.support.Poller;
import io.bwbroker.client.Feed;
import io.bwbroker.client.Group;
import io.bwbroker.client.Json;
import io.bwbroker.client.Reservation;
import io.bwbroker.lab.cluster.TestCluster;
import io.bwbroker.lab.load.CommandResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Takes feeds through changes and outages with a desk's commands. Three routes lead from the stadium to the studios. A feed
 * of 1 Gbps costs 3 EUR and 3 EUR an hour, and 1 EUR an hour more in the south. Each test has its own day.
 */
class FeedCommandsIT {
    private static final String TOPOLOGY =
            """
            currency: EUR
            customers: [{id: jelvane}]
            domains:
              - {id: west, nodes: 1, pricing: PRICING}
              - {id: north, nodes: 1, pricing: PRICING}
              - {id: centre, nodes: 1, pricing: PRICING}
              - {id: south, nodes: 1, pricing: {setup_fee_micros: 1000000, micros_per_gbps_hour: 2000000}}
              - {id: east, nodes: 1, pricing: PRICING}
            links:
              - {id: west-north, a: west, b: north, owner: west, capacity_mbps: 20000}
              - {id: north-east, a: north, b: east, owner: north, capacity_mbps: 20000}
              - {id: west-centre, a: west, b: centre, owner: west, capacity_mbps: 20000}
              - {id: centre-east, a: centre, b: east, owner: centre, capacity_mbps: 20000}
              - {id: west-south, a: west, b: south, owner: west, capacity_mbps: 20000}
              - {id: south-east, a: south, b: east, owner: south, capacity_mbps: 20000}
            sites:
              - {id: stadium, domain: west, capacity_mbps: 400000}
              - {id: studio, domain: east, capacity_mbps: 400000}
              - {id: gallery, domain: east, capacity_mbps: 400000}
            """.replace("PRICING", "{setup_fee_micros: 1000000, micros_per_gbps_hour: 1000000}");

    private static final AtomicInteger LAST_DAY = new AtomicInteger(10);

    private static TestCluster cluster;

    private final Instant start = Instant.now().truncatedTo(DAYS).plus(LAST_DAY.addAndGet(3), DAYS);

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
    void extraTimeFollowsTheStudioAndTheDay() throws Exception {
        sync(0, "", createRow("cup", start, "yes,,,"));
        run(0, "extend extra cup --duration 30m");
        sync(0, "", createRow("cup", start.plus(1, DAYS), "yes,,,").replace("studio", "gallery"));
        run(0, "extend penalties cup --duration 30m");
        run(0, "extend penalties cup --duration 30m");
        assertThat(run(2, "extend penalties cup --duration 45m")).contains("422");

        assertThat(getFeed("cup").reservations())
                .extracting(Reservation::destination)
                .containsOnly("gallery");
        assertProtected("cup", start.plus(1, DAYS), Duration.ofHours(3));
    }

    @Test
    void extendsNoFeedTwiceAfterTheMatchHasGrown() throws Exception {
        String[] rows = {
            createRow("grow-1", start, "no,,,grow"),
            createRow("grow-2", start, "no,,,grow"),
            createRow("grow-3", start, "no,,,grow")
        };
        sync(0, "", rows[0], rows[1]);
        run(0, "extend extra --label match:grow --duration 1h");
        sync(0, "", rows);
        run(0, "extend extra --label match:grow --duration 1h");

        assertThat(Stream.of("grow-1", "grow-2", "grow-3").map(FeedCommandsIT::getFeed))
                .extracting(Feed::end)
                .containsOnly(start.plus(3, HOURS));
        run(0, "release grow-1:extra");
        assertThat(getFeed("grow-1").end()).isEqualTo(start.plus(2, HOURS));
    }

    @Test
    void paysForNoTimeTwiceWhenAnExtendedFeedIsDelayed() throws Exception {
        sync(0, "", createRow("late", start, "no,,,"));
        run(0, "reserve late:extra --extends late --duration 30m");
        run(0, "extend extra late --duration 30m");
        long netMicros = getFeed("late").netMicros();

        sync(0, "", createRow("late", start.plus(30, MINUTES), "no,,,"));

        assertThat(getFeed("late").end()).isEqualTo(start.plus(3, HOURS));
        assertThat(getFeed("late").netMicros()).isEqualTo(netMicros);
    }

    @Test
    void editsALabelForFreeAfterARateRise() throws Exception {
        sync(0, "", createRow("note", start, "no,,,draft"));
        Feed before = getFeed("note");
        String terms = cluster.runCommand("carrier", "terms", "get", "--domain", "east")
                .stdout();
        setTerms(terms.replace("1000000", "9000000"));
        try {
            assertThat(sync(0, "", createRow("note", start, "no,,,agreed")))
                    .contains("[match:draft] -> [match:agreed]", "after credits: 0.00 EUR");
        } finally {
            setTerms(terms);
        }

        assertThat(getFeed("note").netMicros()).isEqualTo(before.netMicros());
        assertThat(run(0, "list --label match:agreed")).containsPattern("west/jelvane/note +scheduled");
        assertThat(run(2, "release --label match:draft")).contains("no feed has the label");
    }

    @Test
    void addsABackupToTheRestOfARunningExtendedFeed() throws Exception {
        Instant past = Instant.now().truncatedTo(SECONDS).minus(13, MINUTES);
        sync(0, "", createRow("live", past, "no,,,"));
        run(0, "extend extra live --duration 1h");

        sync(0, "", createRow("live", past, "yes,,,"));

        Feed feed = getFeed("live");
        assertThat(feed.start()).isEqualTo(past);
        assertThat(feed.health()).isEqualTo("ok");
        assertThat(listParts(feed, "backup").getFirst().start())
                .isBefore(Instant.now().plusSeconds(1));
        assertThat(listParts(feed, "backup").getLast().end()).isEqualTo(past.plus(3, HOURS));
    }

    @Test
    void keepsAReroutedFeedDiverseAndReleasesAllOfItByItsId() throws Exception {
        sync(0, "", createRow("final", start, "yes,,50%,"));
        run(0, "extend extra final --duration 30m");
        String link = listParts(getFeed("final"), "primary").getFirst().path().getFirst();

        addOutage(link);
        waitForFeed(
                "final",
                feed -> feed.health().equals("ok")
                        && feed.reservations().stream()
                                .noneMatch(part -> part.path().contains(link)));

        assertProtected("final", start, Duration.ofMinutes(150));
        assertThat(run(0, "events final"))
                .containsSubsequence("impaired final: outage in west on link " + link, "restored")
                .doesNotContain("cup");
        long netMicros = getFeed("final").netMicros();
        long refundMicros = Json.MAPPER
                .readTree(run(0, "release final --dry-run --json"))
                .get("credit_micros")
                .asLong();
        run(0, "release final");
        assertThat(getFeed("final").reservations()).isEmpty();
        assertThat(refundMicros)
                .isPositive()
                .isEqualTo(netMicros - getFeed("final").netMicros());
    }

    @Test
    void reportsAnImpairedFeedUntilItsReroutePercentAllowsTheDetour() throws Exception {
        addOutage("west-centre");
        addOutage("west-south");
        sync(0, "", createRow("dear", start, "no,,,"));
        addOutage("west-north");
        removeOutage("west-south");
        waitForFeed("dear", feed -> feed.health().equals("impaired"));
        assertThat(sync(0, "", createRow("dear", start, "no,,20,"))).contains("dear is impaired");
        assertThat(sync(0, "", createRow("dear", start, "no,,20,"))).contains("0 to change", "dear is impaired");
        assertThat(run(0, "list --feeds")).containsPattern("dear +scheduled +impaired");

        sync(0, "", createRow("dear", start, "no,,25,"));

        assertThat(waitForFeed("dear", feed -> feed.health().equals("ok")).reservations())
                .filteredOn(Reservation::isBooked)
                .allMatch(part -> part.path().contains("west-south"));
    }

    @Test
    void extendsAnImpairedFeedOnAPathThatWorks() throws Exception {
        run(
                0,
                "reserve cut --source stadium --destination studio --gbps 1 --duration 2h --reroute-percent 0 --max-price 9 --start "
                        + start);
        addOutage("west-north");
        addOutage("west-centre");
        assertThat(waitForFeed("cut", feed -> feed.health().equals("impaired")).reroutePercent())
                .isZero();

        run(0, "extend extra cut --duration 30m");

        assertThat(getFeed("cut").reservations().getLast().path()).contains("west-south");
    }

    @Test
    void restoresAFeedOnTheOnlyRepairedRouteWithoutDiversity() throws Exception {
        String row = createRow("storm", start, "yes,,50,");
        addOutage("west-south");
        sync(0, "", row);
        addOutage("west-north");
        addOutage("west-centre");
        waitForFeed("storm", feed -> feed.health().equals("impaired"));

        removeOutage("west-south");

        waitForFeed("storm", feed -> feed.health().equals("unprotected"));
        assertThat(run(0, "events storm")).containsSubsequence("impaired", "restored");
        assertThat(sync(0, "", row)).contains("storm is unprotected");
    }

    @Test
    void booksADiverseBackupDuringAReroute() throws Exception {
        sync(0, "", createRow("race", start, "no,,50,"));
        String link = listParts(getFeed("race"), "primary").getFirst().path().getFirst();

        addOutage(link);
        run(
                0,
                "reserve race-backup --diverse-from race --source stadium --destination studio --gbps 1 --duration 2h --start "
                        + start);

        waitForFeed(
                "race",
                feed -> feed.health().equals("ok")
                        && feed.reservations().stream()
                                .noneMatch(part -> part.path().contains(link)));
        assertProtected("race", start, Duration.ofHours(2));
    }

    @Test
    void reroutesABackupOntoThePathOfItsReleasedPrimary() throws Exception {
        addOutage("west-south");
        sync(0, "", createRow("spare", start, "yes,,,"));
        run(0, "reserve spare-primary --replaces spare --gbps 2");
        Feed before = getFeed("spare");
        List<String> primaryPath = listParts(before, "primary").getFirst().path();
        run(0, "release spare-primary");

        addOutage(listParts(before, "backup").getFirst().path().getFirst());

        Feed after = waitForFeed(
                "spare",
                feed -> listParts(feed, "backup").stream()
                        .anyMatch(part -> part.path().equals(primaryPath)));
        assertThat(listParts(after, "primary")).isEmpty();
    }

    @Test
    void reroutesAFeedMoreThan256Times() throws Exception {
        addOutage("west-south");
        sync(0, "", createRow("flap", start, "no,,,"));
        Feed current = getFeed("flap");
        for (int index = 0; index < 257; index++) {
            String link = listParts(current, "primary").getFirst().path().getFirst();
            addOutage(link);
            current = waitForFeed(
                    "flap",
                    feed -> feed.health().equals("ok")
                            && feed.reservations().stream()
                                    .noneMatch(part -> part.path().contains(link)));
            removeOutage(link);
        }

        assertThat(run(0, "events flap").lines())
                .filteredOn(line -> line.contains("restored"))
                .hasSize(257);
    }

    @Test
    void extendsAFeedThatEndedDuringAnOutage() throws Exception {
        run(0, "reserve ended --source stadium --destination gallery --gbps 1 --duration 8s");
        Instant end = getFeed("ended").end();
        run(
                0,
                "carrier outage add last-second --domain east --link gallery --start %s --end %s"
                        .formatted(end.minusSeconds(1), end));
        waitForFeed("ended", feed -> feed.state().equals("ended"));

        run(0, "extend extra ended --duration 30m");

        assertThat(getFeed("ended"))
                .extracting(Feed::state, Feed::end)
                .containsExactly("active", end.plus(30, MINUTES));
    }

    @Test
    void appliesThePriceLimitOfARow() throws Exception {
        assertThat(sync(1, "", createRow("limit", start, "no,8.99,,"))).contains("price");
        assertThat(sync(0, "", createRow("limit", start, "no,9 EUR,,"))).contains("Total price: 9.00 EUR");
        assertThat(sync(1, "", createRow("limit", start, "no,9 EUR,,").replace(",1,", ",2,")))
                .contains("price");
        assertThat(run(0, "get limit")).contains("feed limit:r1: scheduled");
        run(0, "release limit");
        assertThat(getFeed("limit:r1").isReleased()).isTrue();
    }

    @Test
    void releasesNothingFromATruncatedFileWithoutConsent() throws Exception {
        Instant past = Instant.now().truncatedTo(SECONDS).minusSeconds(60);
        String[] rows = IntStream.range(0, 10)
                .mapToObj(index -> createRow("row-" + index, index < 8 ? start : past, "no,,,ten"))
                .toArray(String[]::new);
        sync(0, "", rows);

        assertThat(sync(2, "", rows[0], rows[1].replace(",no,,,ten", ""))).contains("the file may be truncated");
        assertThat(sync(2, "", rows[0], rows[1]))
                .contains("8 of the schedule's 10", "row-8, row-9", "--allow-running --max-releases 8");
        sync(2, " --allow-running --max-releases 7", rows[0], rows[1]);
        sync(2, " --max-releases 8", rows[0], rows[1]);
        for (String edit : List.of(
                rows[9].replace("studio", "gallery"),
                rows[9].replace("2h", "1h"),
                createRow("row-9", start, "no,,,ten"))) {
            assertThat(sync(2, " --max-releases 8", rows[8], edit)).contains("on air (1): row-9");
        }
        assertThat(run(0, "list --label match:ten").lines().skip(1))
                .hasSize(10)
                .allMatch(line -> line.matches(".* (scheduled|active) .*"));

        assertThat(sync(0, " --allow-running --max-releases 8", rows[0], rows[1]))
                .contains("Released: 8");
    }

    @Test
    void undoesNoChangeThatWasMadeElsewhere() throws Exception {
        String[] rows = {
            createRow("resized", start, "no,,,"),
            createRow("cancelled", start, "no,,,"),
            createRow("single", start, "yes,,,")
        };
        sync(0, "", rows);
        run(0, "reserve larger --replaces resized --gbps 3");
        run(0, "release cancelled");
        run(0, "release single:backup");

        assertThat(sync(1, "", rows))
                .contains(
                        "0 to add, 0 to change",
                        "keeps gbps 3, not 1",
                        "keeps backup no, not yes",
                        "cancelled was released");
        rows[0] = rows[0].replace("studio", "gallery");
        rows[1] += "note";
        rows[2] += "note";
        sync(1, "", rows);
        assertThat(getFeed("resized")).extracting(Feed::destination, Feed::mbps).containsExactly("gallery", 3000L);
        assertThat(getFeed("single").backup()).isFalse();

        assertThat(sync(0, " --overwrite", rows)).contains("1 to add, 2 to change", "4 confirmed");
        assertThat(getFeed("resized").mbps()).isEqualTo(1000);
    }

    @Test
    void booksATerminatedFeedAgain() throws Exception {
        sync(0, "", createRow("unpaid", start, "no,,,"));
        run(0, "carrier terminate west/jelvane/unpaid --domain east --reason unpaid");
        waitForFeed("unpaid", feed -> feed.reservations().isEmpty());

        assertThat(sync(0, "", createRow("unpaid", start, "no,,,"))).contains("1 confirmed");
        assertThat(getFeed("unpaid").state()).isEqualTo("scheduled");
    }

    @ParameterizedTest
    @ValueSource(strings = {"lost-primary", "lost:backup"})
    void buysATerminatedPrimaryOrBackupAgain(String requestId) throws Exception {
        String feedId = requestId.replace(":backup", "");
        sync(0, "", createRow(feedId, start, "yes,,,"));
        run(0, "carrier terminate west/jelvane/" + requestId + " --domain east --reason fault");
        waitForFeed(feedId, feed -> feed.reservations().size() == 1);

        assertThat(sync(0, "", createRow(feedId, start, "yes,,,"))).contains("1 to change", "2 confirmed");
        assertProtected(feedId, start, Duration.ofHours(2));
    }

    @Test
    void booksAndMovesTheLargestGroup() throws Exception {
        for (Instant time : List.of(start, start.plus(1, HOURS))) {
            String[] rows = IntStream.range(0, Group.MAX_SIZE)
                    .mapToObj(index ->
                            createRow("cam-" + index, time, "no,,,games").replace(",1,", ",0.001,"))
                    .toArray(String[]::new);
            assertThat(sync(0, " --group-by match", rows)).contains("256 confirmed");
            assertThat(getFeed("cam-255").start()).isEqualTo(time);
        }
    }

    @Test
    void keepsTheDeletedRowsOfARefusedMatch() throws Exception {
        String main = createRow("main", start, "no,,,derby");
        sync(0, " --group-by match", main, createRow("iso", start, "no,,,derby"));

        assertThat(sync(1, " --max-releases 1 --group-by match", main.replace(",1,", ",21,")))
                .contains("derby: nothing was", "Released: 0");
        assertThat(getFeed("iso").state()).isEqualTo("scheduled");

        assertThat(sync(0, " --max-releases 1 --group-by match", main.replace(",1,", ",2,")))
                .contains("Released: 1");
        assertThat(getFeed("iso").isReleased()).isTrue();
    }

    @Test
    void releasesNothingFromAFileWithAnotherNameUnlessItsScheduleIsNamed() throws Exception {
        String[] rows = {
            createRow("day-1", start, "no,,,"), createRow("day-2", start, "no,,,"), createRow("day-3", start, "no,,,")
        };
        sync(0, "", rows);
        String name = getFeed("day-3").labels().get("book.schedule");
        String command = "book " + writeSchedule("saturday.csv", rows[0], rows[1]) + " --sync --yes";

        assertThat(run(0, command)).contains("0 to release", "pass --schedule " + name);
        assertThat(getFeed("day-3").state()).isEqualTo("scheduled");
        run(0, command + " --max-releases 1 --schedule " + name);
        assertThat(getFeed("day-3").isReleased()).isTrue();
    }

    /** Asserts that the primary and the backup each cover the interval once, and share no link. */
    private static void assertProtected(String feedId, Instant expectedStart, Duration expectedDuration) {
        Feed feed = getFeed(feedId);
        for (String role : List.of("primary", "backup")) {
            Instant end = expectedStart;
            for (Reservation part : listParts(feed, role)) {
                assertThat(part.start()).isEqualTo(end);
                end = part.end();
            }
            assertThat(end).isEqualTo(expectedStart.plus(expectedDuration));
        }
        listParts(feed, "primary")
                .forEach(primary -> assertThat(listParts(feed, "backup"))
                        .flatExtracting(Reservation::path)
                        .doesNotContainAnyElementsOf(primary.path()));
    }

    private static List<Reservation> listParts(Feed feed, String role) {
        return feed.reservations().stream()
                .filter(part -> part.isBooked() && role.equals(part.role()))
                .toList();
    }

    private static Feed getFeed(String feedId) {
        try {
            return Json.MAPPER.readerFor(Feed.class).at("/feed").readValue(run(0, "get --json " + feedId));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static Feed waitForFeed(String feedId, Predicate<Feed> condition) throws InterruptedException {
        Feed feed = new Poller(Duration.ofSeconds(60), 100).pollValue(() -> getFeed(feedId), condition);
        assertThat(feed).matches(condition);
        return feed;
    }

    private void addOutage(String link) {
        run(
                0,
                "carrier outage add %s-%d --domain west --link %1$s --start %s --end %s"
                        .formatted(link, start.getEpochSecond(), start, start.plus(1, DAYS)));
    }

    private void removeOutage(String link) {
        run(0, "carrier outage remove %s-%d --domain west".formatted(link, start.getEpochSecond()));
    }

    private void setTerms(String terms) throws IOException {
        run(0, "carrier terms set " + Files.writeString(directory.resolve("terms.yaml"), terms) + " --domain east");
    }

    /** {@code lastCells} are the backup, the price limit, the reroute percentage and the match. */
    private static String createRow(String id, Instant time, String lastCells) {
        return "%s,stadium,studio,1,%s,2h,%s".formatted(id, time, lastCells);
    }

    private Path writeSchedule(String name, String... rows) throws IOException {
        return Files.writeString(
                directory.resolve(name),
                "id,source,destination,gbps,start,duration,backup,Max price,Reroute %,match\n"
                        + String.join("\n", rows));
    }

    private String sync(int expectedExitCode, String options, String... rows) throws IOException {
        return run(expectedExitCode, "book " + writeSchedule("week.csv", rows) + " --sync --yes" + options);
    }

    private static String run(int expectedExitCode, String commandLine) {
        CommandResult result = InProcessCommand.run(cluster, expectedExitCode, commandLine);
        return result.stdout() + result.stderr();
    }
}
