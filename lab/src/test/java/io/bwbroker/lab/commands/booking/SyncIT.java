package io.bwbroker.lab.commands.booking;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.bwbroker.cli.support.Poller;
import io.bwbroker.client.BrokerClient;
import io.bwbroker.client.Feed;
import io.bwbroker.client.FeedRevision;
import io.bwbroker.client.RejectedException;
import io.bwbroker.client.Reservation;
import io.bwbroker.client.ReservationRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks which feeds a sync owns, and what it keeps of changes that were made elsewhere. Each test has its own request IDs. */
class SyncIT extends SyncFixture {
    private final Instant day = Instant.now().truncatedTo(DAYS).plus(30, DAYS);

    @TempDir
    private Path directory;

    @Test
    void keepsAnUnrelatedFeedWithTheSameIdAtAnotherOrigin() throws Exception {
        runSync(0, "", createRow("shared"));
        runCommand(0, "reserve shared --source east-1 --destination gallery --gbps 4 --duration 2h --start " + day);

        runSync(0, "", createRow("shared").replace(",6,", ",8,"));
        assertThat(runSync(2, "", createRow("shared").replace("west-1", "east-1")))
                .contains("unrelated feed");

        assertThat(listFeeds("shared")).extracting(Feed::mbps).containsExactly(4000L, 8000L);
        runCommand(0, "release west/jelvane/shared");
        assertThat(runCommand(2, "release shared")).contains("several origins");
    }

    @Test
    void releasesNothingFromAnExcerptWithASimilarName() throws Exception {
        String stem = "x".repeat(48);
        runCommand(0, "book " + writeFile(stem, createRow("excerpt-1"), createRow("excerpt-2")));

        runCommand(0, "book " + writeFile(stem + "-saturday", createRow("excerpt-1")) + " --sync --yes");
        assertThat(listFeeds("excerpt-2")).hasSize(1);

        runCommand(0, "book " + writeFile(stem, createRow("excerpt-1")) + " --sync --yes --max-releases 1");
        assertThat(listFeeds("excerpt-2")).isEmpty();
    }

    @Test
    void releasesNoRowWhoseIdLooksLikeARetry() throws Exception {
        runSync(0, "", createRow("cup"), createRow("cup:r1"));

        runCommand(0, "release cup");
        runCommand(0, "release cup");

        assertThat(listFeeds("cup")).extracting(Feed::feedId).containsExactly("cup:r1");
        runSync(0, " --overwrite", createRow("cup"), createRow("cup:r1"));
        assertThat(runCommand(0, "get cup")).contains("feed cup:r2: scheduled");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void buysATerminatedPartOfAnExtendedFeedAgain(int partIndex) throws Exception {
        String id = "part-" + partIndex;
        runSync(0, "", addBackup(createRow(id)));
        runCommand(0, "extend extra " + id + " --duration 30m");
        terminateReservation(getFeed(id).reservations().get(partIndex));

        runSync(0, "", addBackup(createRow(id)));

        assertLegs(id, "19:00", "21:30", "primary", "backup");
    }

    @Test
    void movesABackupThatWasLeftBehindOnceTheRowIsEdited() throws Exception {
        runSync(0, "", addBackup(createRow("behind")));
        runCommand(0, "reserve behind-moved --replaces behind --start " + getTime("10:00"));
        String row = addBackup(createRow("behind", "10:00", "12:00"));

        assertThat(runCommand(2, "book " + writeFile("season", row))).contains("the backup of behind is not booked");
        runSync(0, "", row);

        assertLegs("behind", "10:00", "12:00", "primary", "backup");
    }

    @Test
    void reportsAReducedBackupUntilItIsOverwritten() throws Exception {
        String row = addBackup(createRow("reduced"));
        runSync(0, "", row);
        runCommand(0, "reserve reduced-small --replaces reduced:backup --gbps 1");

        assertThat(runSync(0, "", row)).contains("keeps gbps 1, not 6");
        assertThat(directory.resolve("season.results.csv"))
                .content()
                .contains("reduced:backup,confirmed,scheduled,west-1,studio,1,");
        runSync(0, " --overwrite", row);

        assertLegs("reduced", "19:00", "21:00", "primary", "backup");
    }

    @Test
    void booksNoFeedAgainThatWasReleasedAfterASyncOrATermination() throws Exception {
        runSync(0, "", createRow("revised").replace(",6,", ",4,"), addBackup(createRow("abandoned")));
        String[] rows = {createRow("revised"), addBackup(createRow("abandoned"))};
        runSync(0, "", rows);
        runCommand(0, "release revised");
        terminateReservation(getFeed("abandoned").reservations().getFirst());
        getWest().releaseFeed("abandoned");

        assertThat(runSync(1, "", rows)).contains("3 released");

        assertThat(listFeeds("(revised|abandoned)")).isEmpty();
    }

    @Test
    void completesAnInterruptedMove() throws Exception {
        runSync(0, "", createRow("moving"));
        federation.reserve(
                "moving",
                createRequest(getFeed("moving").labels()).source("east-1").build());

        runSync(0, "", createRow("moving").replace("west-1", "east-1"));

        assertThat(getFeed("moving").origin()).isEqualTo("east");
        runCommand(0, "extend extra moving --duration 30m");
        assertThat(getFeed("moving").end()).isEqualTo(getTime("21:30"));
    }

    @ParameterizedTest
    @CsvSource({
        "earlier, 19:00, 21:00, 18:30, 21:00, 18:30, 21:30",
        "widened, 19:00, 21:00, 18:45, 21:15, 18:45, 21:45",
        "included, 19:00, 21:00, 19:00, 21:30, 19:00, 21:30",
        "early, 18:00, 21:00, 19:00, 21:15, 18:00, 21:45",
        "shortened, 19:00, 20:00, 18:30, 21:00, 18:30, 20:30",
        "late, 19:15, 21:00, 19:00, 22:00, 19:15, 22:30",
        "advanced, 18:00, 20:00, 15:00, 17:00, 15:00, 17:30",
        "distant, 08:00, 10:00, 19:00, 21:15, 19:00, 21:45"
    })
    void mergesAnEditedIntervalWithExtraTime(
            String id,
            String feedStart,
            String feedEnd,
            String rowStart,
            String rowEnd,
            String expectedStart,
            String expectedEnd)
            throws Exception {
        runSync(0, "", createRow(id));
        getWest()
                .reviseFeed(
                        id,
                        "move",
                        FeedRevision.EMPTY.withStart(getTime(feedStart)).withEnd(getTime(feedEnd)));
        runCommand(0, "extend extra " + id + " --duration 30m");

        runSync(0, "", createRow(id, rowStart, rowEnd));

        assertLegs(id, expectedStart, expectedEnd, "primary");
    }

    @ParameterizedTest
    @ValueSource(strings = {"18:00", "18:30", "19:30"})
    void keepsTheExtraTimeOfAFeedThatWasThenMovedElsewhere(String feedStart) throws Exception {
        String id = "shifted-" + feedStart.replace(":", "");
        runSync(0, "", createRow(id));
        runCommand(0, "extend extra " + id + " --duration 1h");
        getWest().reviseFeed(id, "move", FeedRevision.EMPTY.withStart(getTime(feedStart)));

        runSync(0, "", createRow(id, "10:00", "12:00"));

        assertLegs(id, "10:00", "13:00", "primary");
    }

    @Test
    @Timeout(300)
    void asksAgainIfAFeedHasChangedDuringTheQuestion() throws Exception {
        runSync(0, "", createRow("prompt"));
        Process process = createProcess(
                        "book " + writeFile("season", createRow("prompt", "18:00", "20:00")) + " --sync")
                .redirectErrorStream(true)
                .start();
        try (Scanner output = new Scanner(process.getInputStream(), UTF_8)) {
            assertThat(output.findWithinHorizon("\\[y/N]", 0)).isNotNull();
            runCommand(0, "extend extra prompt --duration 30m");
            process.getOutputStream().write("y\ny\n".getBytes(UTF_8));
            process.getOutputStream().close();

            assertThat(process.waitFor()).isZero();
            assertLegs("prompt", "18:00", "20:30", "primary");
            assertThat(output.findWithinHorizon("The plan is now", 0)).isNotNull();
        } finally {
            process.destroyForcibly();
        }
    }

    @Test
    void rejectsARevisionOfAFeedThatHasChangedSinceItWasRead() throws Exception {
        runSync(0, "", createRow("stale"));
        for (String change : List.of(
                "extend extra stale --duration 30m",
                "release stale:extra",
                "reserve stale-large --replaces stale --gbps 8")) {
            FeedRevision revision = FeedRevision.EMPTY.withMbps(1).withExpectedFeed(getFeed("stale"));
            runCommand(0, change);

            assertThatThrownBy(() -> getWest().reviseFeed("stale", "shrink", revision))
                    .isInstanceOf(RejectedException.class)
                    .hasMessageContaining("the feed has changed");
        }
        FeedRevision revision = FeedRevision.EMPTY.withMbps(1).withExpectedFeed(getFeed("stale"));
        getWest().reviseFeed("stale", "shrink", revision);
        assertThat(getWest().reviseFeed("stale", "shrink", revision).feed().mbps())
                .isOne();
    }

    @Test
    void keepsAReplacementAndALabelThatWereAddedElsewhere() throws Exception {
        runSync(0, "", createRow("labelled"), createRow("unlabelled"));
        runCommand(0, "reserve labelled-uhd --replaces labelled --gbps 8 --label po:4711");
        getWest().reviseFeed("unlabelled", "labels", FeedRevision.EMPTY.withLabels(Map.of()));
        assertThat(getFeed("labelled").labels()).containsOnlyKeys("po");
        assertThat(getFeed("unlabelled").labels()).isEmpty();

        runSync(0, " --max-releases 1", createRow("labelled").replace("m1", "m2"));

        assertThat(getFeed("labelled").mbps()).isEqualTo(8000);
        assertThat(getFeed("labelled").labels()).containsEntry("po", "4711").containsEntry("match", "m2");
        assertThat(listFeeds("unlabelled")).isEmpty();
    }

    @Test
    void booksOnlyTheRestOfATerminatedRunningFeed() throws Exception {
        Instant now = Instant.now().truncatedTo(SECONDS);
        String row = "running,west-1,studio,6,%s,%s,no,m1".formatted(now.minusSeconds(600), now.plusSeconds(7200));
        runSync(0, "", row);
        terminateReservation(getFeed("running").reservations().getFirst());

        runSync(0, "", row);

        assertThat(getFeed("running").start()).isBetween(now, Instant.now());
        assertThat(runSync(0, " --overwrite", row))
                .contains("0 to add, 0 to change")
                .doesNotContain("elsewhere");
        runCommand(0, "book " + writeFile("season", row));
    }

    @Test
    void findsABackupThatASyncHasAddedAgain() throws Exception {
        String row = createRow("second");
        for (String version : List.of(addBackup(row), row, addBackup(row))) {
            runSync(0, "", version);
        }
        terminateReservation(getFeed("second").reservations().getLast());

        runSync(0, "", addBackup(row));
        assertLegs("second", "19:00", "21:00", "primary", "backup");

        runCommand(0, "release second:backup");
        assertLegs("second", "19:00", "21:00", "primary");
    }

    @Test
    void releasesADeletedRowOfAGroupAtAnotherOrigin() throws Exception {
        runSync(0, " --group-by match", createRow("near"), createRow("far").replace("west-1", "east-1"));

        runSync(0, " --max-releases 1 --group-by match", createRow("near"));

        assertThat(listFeeds("far")).isEmpty();
    }

    @Test
    void keepsTheIdOfARowThatWasBookedAgain() throws Exception {
        String[] rows = {createRow("anchor"), addBackup(createRow("again"))};
        runSync(0, "", rows);
        runSync(0, " --max-releases 1", rows[0]);
        runSync(0, "", rows);

        runCommand(0, "release again:backup");
        runCommand(0, "extend extra again --duration 30m");
        runCommand(0, "release again:extra");
        runCommand(0, "reserve again-early --replaces again --start " + getTime("18:00"));

        assertLegs("again", "18:00", "20:00", "primary");
        assertThat(runCommand(0, "events again"))
                .contains("confirmed again:r1\n")
                .doesNotContain("anchor");
    }

    @Test
    void keepsAChangeInAGroupOfMoreThan128Reservations() throws Exception {
        String[] rows = IntStream.range(0, 129)
                .mapToObj(index -> createRow("large-" + index))
                .toArray(String[]::new);
        runSync(0, " --group-by match", rows);
        runCommand(0, "reserve large-uhd --replaces large-0 --gbps 8");

        assertThat(runSync(0, " --group-by match", rows)).contains("0 to change");

        assertThat(getFeed("large-0").mbps()).isEqualTo(8000);
    }

    /** The values are those of the label book.row in afa51d9, and in adc90eb for a large and a small group. */
    @ParameterizedTest
    @ValueSource(strings = {"", "none", "1,false,west-1,studio,6,%s,%s,no,none,none,0123456789abcdef"})
    void keepsAChangeOfAFeedOfAnEarlierRelease(String rowLabel) throws Exception {
        String id = "legacy-" + rowLabel.length();
        Map<String, String> labels = rowLabel.isEmpty()
                ? Map.of("book.schedule", "season@" + id)
                : Map.of(
                        "book.schedule",
                        "season@" + id,
                        "book.row",
                        rowLabel.formatted(getTime("19:00"), getTime("21:00")));
        federation.reserve(id, createRequest(labels).build());
        getWest().reviseFeed(id, "uhd", FeedRevision.EMPTY.withMbps(8000));

        runSync(0, "", createRow(id).replace("studio", "gallery"));

        assertThat(getFeed(id)).extracting(Feed::destination, Feed::mbps).containsExactly("gallery", 8000L);
    }

    @Test
    void keepsAPrimaryThatAfa51d9HasBookedAgainBesideItsBackup() throws Exception {
        Map<String, String> labels = Map.of("book.schedule", "season@split", "match", "m1");
        federation.reserve("split", createRequest(labels).build());
        federation.reserve(
                "split:backup", createRequest(labels).diverseFrom("split").build());
        getWest().release("split");
        federation.reserve(
                "split:r1",
                createRequest(Map.of("book.schedule", "season@split", "match", "m1", "book.feed", "split"))
                        .build());

        assertThat(runSync(0, "", addBackup(createRow("split"))))
                .contains("0 to add, 0 to change, 0 to release", "2 confirmed");
        assertThat(runSync(0, "", addBackup(createRow("split")).replace("m1", "m2")))
                .contains("0 to release", "2 confirmed", "credits: 0.00");
        assertThat(listFeeds("split")).hasSize(2);

        runCommand(0, "extend extra split --duration 30m");
        runCommand(0, "extend extra split --duration 30m");
        assertThat(listFeeds("split"))
                .flatExtracting(SyncFixture::describeLegs)
                .hasSize(2)
                .allMatch(leg -> leg.endsWith(getTime("21:30").toString()));

        runSync(0, "", addBackup(createRow("split", "10:00", "12:00")));
        assertLegs("split", "10:00", "12:30", "primary", "backup");
    }

    @Test
    void booksARowAgainOnlyIfAnEarlierReleaseHasReleasedItAsDeleted() throws Exception {
        List<String> ids = List.of("old-deleted", "old-cancelled", "old-grouped", "old-revised");
        ids.forEach(id -> federation.reserve(
                id, createRequest(Map.of("book.schedule", "season@old")).build()));
        getWest()
                .reserveGroup(
                        "book:0123",
                        Map.of(),
                        Map.of(
                                "old-grouped",
                                FeedRevision.RELEASE,
                                "old-revised",
                                FeedRevision.EMPTY.withReroutePercent(1)));
        ids.forEach(getWest()::releaseFeed);
        Files.writeString(
                directory.resolve("season.results.csv"), "request_id\nold-cancelled\nold-grouped\nold-revised\n");

        runSync(1, "", ids.stream().map(this::createRow).toArray(String[]::new));

        assertThat(listFeeds("old-.*"))
                .extracting(Feed::feedId)
                .containsExactlyInAnyOrder("old-deleted:r1", "old-grouped:r1");
    }

    @Test
    void addsOnlyTheBackupWithoutSyncAndNothingFromAnExcerpt() throws Exception {
        runSync(0, "", createRow("plain"), createRow("plain-other"));
        String row = addBackup(createRow("plain")).replace("m1", "m2");

        runCommand(2, "book " + writeFile("excerpt", row) + " --sync --yes");
        assertLegs("plain", "19:00", "21:00", "primary");
        runCommand(0, "book " + writeFile("season", row));

        assertLegs("plain", "19:00", "21:00", "primary", "backup");
        assertThat(getFeed("plain").labels()).containsEntry("match", "m1");
    }

    @Test
    void releasesNothingFromAnExcerptThatWasBookedFirst() throws Exception {
        Path excerpt = writeFile("excerpt", createRow("first-1"));
        runCommand(0, "book " + excerpt);
        runSync(0, "", createRow("first-1"), createRow("first-2"), createRow("first-3"));

        runSync(0, " --max-releases 1", createRow("first-1"), createRow("first-2"));
        assertThat(runCommand(0, "book " + excerpt + " --sync --yes")).contains("first-2 was added by another file");

        assertThat(listFeeds("first-.")).extracting(Feed::feedId).containsExactlyInAnyOrder("first-1", "first-2");
    }

    @Test
    void movesAFeedToAnotherOriginOnlyWithItsBackup() throws Exception {
        String row = addBackup(createRow("narrow", "01:00", "02:00"));
        runSync(0, "", row);

        runSync(1, "", row.replace("west-1", "east-small"));

        assertLegs("narrow", "01:00", "02:00", "primary", "backup");
        runCommand(0, "release narrow");
    }

    @Test
    void extendsNoFeedTwiceAfterAMoveToAnotherOrigin() throws Exception {
        runSync(0, "", createRow("twice"));
        runCommand(0, "extend extra twice --duration 30m");
        runSync(0, "", createRow("twice").replace("west-1", "east-1"));

        runCommand(0, "extend extra twice --duration 30m");

        assertThat(getFeed("twice").end()).isEqualTo(getTime("21:30"));
    }

    @Test
    void releasesADeletedRowBesideARefusedOneAndReportsEachLeg() throws Exception {
        String row = addBackup(createRow("tight")).replace("west-1", "east-small");
        runSync(1, "", createRow("beside"), row.replace(",6,", ",11,"));

        runSync(1, "", row);
        runSync(1, "", row);

        assertThat(listFeeds("beside")).isEmpty();
        assertThat(readOutcomes(directory.resolve("season.csv")))
                .isEqualTo(Map.of("tight", "confirmed", "tight:backup", "refused"));
    }

    @Test
    void releasesByLabelABackupThatAnEndedFeedHasLeftBehind() throws Exception {
        runSync(0, "", addBackup(createRow("outlived")).replace("m1", "outlived"));
        runCommand(
                0,
                "reserve outlived-now --replaces outlived --duration 8s --start "
                        + Instant.now().truncatedTo(SECONDS));
        new Poller(Duration.ofSeconds(60), 200)
                .pollValue(() -> getFeed("outlived").state(), "ended"::equals);

        runCommand(0, "release --label match:outlived");

        assertThat(getWest().get("outlived:backup").orElseThrow().state()).isEqualTo("released");
    }

    @Test
    void printsTheDifferenceToTheReservationThatWasReplaced() throws Exception {
        runSync(0, "", createRow("priced").replace(",6,", ",2,"));
        runSync(0, "", createRow("priced"));

        assertThat(runCommand(0, "reserve priced-b --replaces priced --gbps 8")).contains("difference 8.00 EUR");
    }

    @Test
    void releasesNoPartOfADelayedMatchAsExtraTime() throws Exception {
        runSync(0, "", createRow("delayed"));
        runCommand(0, "extend extra delayed --duration 30m");
        runSync(0, "", createRow("delayed", "20:30", "22:30"));

        int exitCode = InProcessCommand.run(cluster, "release delayed:extra").exitCode();

        assertLegs("delayed", "20:30", exitCode == 0 ? "22:30" : "23:00", "primary");
    }

    @Test
    void booksAReleasedPrimaryAgainOnlyWithOverwrite() throws Exception {
        String row = addBackup(createRow("backup-only"));
        runSync(0, "", row);
        runCommand(0, "release backup-only --reservation");

        runSync(1, "", row);
        assertLegs("backup-only", "19:00", "21:00", "backup");
        runSync(0, " --overwrite", row);

        assertLegs("backup-only", "19:00", "21:00", "primary", "backup");
    }

    @Test
    void removesNoLabelBecauseTheFileIsNotUtf8() throws Exception {
        runSync(0, "", createRow("encoded").replace("m1", "K\u00F6ln"));
        Path file = directory.resolve("season.csv");
        Files.writeString(file, Files.readString(file), ISO_8859_1);

        assertThat(runCommand(2, "book " + file + " --sync --yes")).contains("not UTF-8");

        assertThat(getFeed("encoded").labels()).containsEntry("match", "K\u00F6ln");
    }

    @Test
    void removesNoLabelBecauseItsHeadingIsNotUtf8() throws Exception {
        Path file = writeFile("season", createRow("heading"));
        String text = Files.readString(file).replace(",match", ",Regi\u00F3n");
        runCommand(0, "book " + Files.writeString(file, text));

        assertThat(runCommand(2, "book " + Files.writeString(file, text, ISO_8859_1) + " --sync --yes"))
                .contains("not UTF-8");

        assertThat(getFeed("heading").labels()).containsEntry("region", "m1");
    }

    @Test
    void takesNoLabelFromElsewhereForAnIgnoredColumn() throws Exception {
        Path file = writeFile("season", createRow("noted") + ",x".repeat(14));
        Files.writeString(
                file,
                Files.readString(file)
                        .replace(",match", ",match,a,b,c,d,e,f,g,h,i,j,k,l,m,note")
                        .replace(",x,x", ",,x"));
        runCommand(0, "book " + file + " --sync --yes");
        Map<String, String> labels = new HashMap<>(getFeed("noted").labels());
        labels.put("note", "late");
        getWest().reviseFeed("noted", "note", FeedRevision.EMPTY.withLabels(labels));

        runCommand(0, "book " + file + " --sync --yes");

        assertThat(getFeed("noted").labels()).containsEntry("note", "late");
    }

    @Test
    void billsABookedBackupUnderTheLabelThatItKeeps() {
        getWest().reserve("kept", createRequest(Map.of("client", "keeping")).build());
        getWest()
                .reserve(
                        "kept-backup",
                        createRequest(Map.of("client", "keeping"))
                                .diverseFrom("kept")
                                .build());

        getWest()
                .reserve(
                        "kept-hd",
                        ReservationRequest.replacing("kept")
                                .labels(Map.of("desk", "d1"))
                                .build());

        assertThat(runCommand(0, "statement --group-by client")).contains("keeping");
    }

    @Test
    void skipsNoEventOfAnotherFeedWithASharedCursor() throws Exception {
        runSync(0, "", createRow("cursor-1"), createRow("cursor-2"), createRow("cursor-3"));
        String option = " --cursor " + directory.resolve("events.cursor");

        assertThat(runCommand(0, "events cursor-1" + option)).contains("confirmed cursor-1");
        assertThat(runCommand(0, "events cursor-1" + option)).isEmpty();
        assertThat(runCommand(0, "events cursor-2" + option)).contains("confirmed cursor-2");
        assertThat(runCommand(0, "events" + option)).contains("confirmed cursor-3");
        assertThat(runCommand(0, "events cursor-3" + option)).isEmpty();
    }

    /** The indexes are those of the primary, its extension, the backup and its extension. */
    @ParameterizedTest
    @CsvSource({"3, 1", "2, 3"})
    void buysNoReleasedPartForTheRepairOfATerminatedOne(int releasedIndex, int terminatedIndex) throws Exception {
        String id = "repair-" + releasedIndex;
        String row = addBackup(createRow(id));
        runSync(0, "", row);
        runCommand(0, "extend extra " + id + " --duration 30m");
        runCommand(0, "extend penalties " + id + " --duration 15m");
        List<Reservation> parts = getFeed(id).reservations().stream()
                .filter(part -> !part.requestId().endsWith("penalties"))
                .toList();
        getWest().release(parts.get(releasedIndex).requestId());
        terminateReservation(parts.get(terminatedIndex));
        List<String> expectedLegs = describeLegs(getFeed(id));

        String output = runSync(1, "", row);

        assertThat(output).contains("would also buy");
        // Only the second case leaves the primary whole.
        assertThat(output.contains("Total price: 0.00")).as(output).isEqualTo(terminatedIndex < 2);
        assertThat(describeLegs(getFeed(id))).isEqualTo(expectedLegs);
        runSync(0, " --overwrite", row);
        assertLegs(id, "19:00", "21:00", "primary", "backup");
    }

    @Test
    void removesNoLabelBecauseFurtherColumnsPrecedeIt() throws Exception {
        runSync(0, "", createRow("displaced"));
        Path file = writeFile("season", createRow("displaced").replace(",m1", ",x".repeat(14) + ",m1"));
        Files.writeString(file, Files.readString(file).replace(",match", ",a,b,c,d,e,f,g,h,i,j,k,l,m,n,match"));

        assertThat(runCommand(2, "book " + file + " --sync --yes")).contains("the label match");

        assertThat(getFeed("displaced").labels()).containsEntry("match", "m1");
    }

    @Test
    void selectsAFeedByARetainedLabel() throws Exception {
        runSync(0, " --schedule retaining", createRow("retained"));
        getWest().reviseFeed("retained", "labels", FeedRevision.EMPTY.withLabels(Map.of()));

        assertThat(runCommand(0, "statement --group-by book.schedule")).contains("retaining");
        runCommand(0, "release --label book.schedule:retaining");

        assertThat(listFeeds("retained")).isEmpty();
    }

    @Test
    void keepsExtraTimeAfterADelayAndALaterStart() throws Exception {
        runSync(0, "", createRow("later"));
        runCommand(0, "extend extra later --duration 30m");
        runSync(0, "", createRow("later", "20:00", "22:00"));
        getWest()
                .reviseFeed(
                        "later",
                        "start",
                        FeedRevision.EMPTY.withStart(getTime("20:15")).withEnd(getTime("22:30")));

        runSync(0, "", createRow("later", "18:00", "20:00"));

        assertLegs("later", "18:00", "20:30", "primary");
    }

    /** {@code steps} follow the booking of 19:00 to 21:00 at west-1. The last sync moves the row to 10:00 to 12:00. */
    @ParameterizedTest
    @CsvSource({
        "relocated, extend; revise 18:50 21:20; sync east-1, 12:30",
        "widened, extend; revise 18:50 21:30; sync east-1; revise 19:50 22:30, 12:30",
        "moved, revise 18:30 21:00; revise 19:30 22:00, 12:00",
        "returned, revise 18:30 21:00; revise 19:00 21:30, 12:00",
        "narrowed, extend; revise 19:30 21:30; revise 18:30 20:30, 12:30",
        "replaced, replace 18:30 21:00; replace 19:30 22:00; extend, 12:30",
        "mixed, replace 20:00 22:00; sync west-2; revise 19:30 22:00; replace 19:45 22:45, 12:30",
        "terminated, extend; revise 18:50 21:20; terminate; sync west-1, 12:30"
    })
    void keepsExactlyTheExtraTimeAfterChangesElsewhere(String history, String steps, String expectedEnd)
            throws Exception {
        String id = "history-" + history;
        String source = "west-1";
        runSync(0, "", createRow(id));
        int stepIndex = 0;
        for (String step : Splitter.on("; ").split(steps)) {
            List<String> words = Splitter.on(' ').splitToList(step);
            if (words.getFirst().equals("sync")) {
                source = words.get(1);
                runSync(0, "", createRow(id).replace("west-1", source));
                continue;
            }
            Feed feed = getFeed(id);
            BrokerClient origin = federation.getClient(feed.origin());
            String changeId = id + "-" + stepIndex++;
            switch (words.getFirst()) {
                case "extend" -> runCommand(0, "extend extra " + id + " --duration 30m");
                case "revise" ->
                    origin.reviseFeed(
                            feed.feedId(),
                            changeId,
                            FeedRevision.EMPTY.withStart(getTime(words.get(1))).withEnd(getTime(words.get(2))));
                case "replace" ->
                    origin.reserve(
                            changeId,
                            ReservationRequest.replacing(
                                            feed.reservations().getFirst().requestId())
                                    .start(getTime(words.get(1)))
                                    .end(getTime(words.get(2)))
                                    .build());
                default -> {
                    for (Reservation part : feed.reservations()) {
                        terminateReservation(part);
                    }
                }
            }
        }

        runSync(0, "", createRow(id, "10:00", "12:00").replace("west-1", source));

        assertThat(getFeed(id)).returns(getTime("10:00"), Feed::start).returns(getTime(expectedEnd), Feed::end);
    }

    @Test
    void reportsAmbiguousExtraTimeOfAFeedOfAnEarlierRelease() throws Exception {
        federation.reserve(
                "ambiguous",
                createRequest(Map.of("book.schedule", "season@ambiguous")).build());
        getWest()
                .reviseFeed(
                        "ambiguous",
                        "start",
                        FeedRevision.EMPTY.withStart(getTime("18:30")).withEnd(getTime("21:00")));
        getWest().reviseFeed("ambiguous", "move", FeedRevision.EMPTY.withStart(getTime("19:30")));

        assertThat(runSync(2, "", createRow("ambiguous", "10:00", "12:00"))).contains("how much of it is extra time");
        assertLegs("ambiguous", "19:30", "22:00", "primary");

        runSync(0, "", createRow("ambiguous", "19:30", "22:00"));
        runSync(0, "", createRow("ambiguous", "10:00", "12:00"));
        assertLegs("ambiguous", "10:00", "12:00", "primary");
    }

    @Test
    void releasesNothingFromAFileThatHasLostItsTotal() throws Exception {
        String total = "Total,,,18,,,,";
        runSync(0, "", createRow("cut-1"), createRow("cut-2"), createRow("cut-3"));
        runSync(0, "", createRow("cut-1"), "Week 2,,,,,,,", createRow("cut-2"), createRow("cut-3"), total);

        assertThat(runSync(2, "", createRow("cut-1"))).contains("lacks the total", "--max-releases 2");
        runSync(2, "", createRow("cut-1"), "Week 2,,,,,,,");
        assertThat(listFeeds("cut-\\d")).hasSize(3);

        runSync(0, "", createRow("cut-1"), createRow("cut-2"), total);
        runSync(0, "", createRow("cut-1"), createRow("cut-2"));
        assertThat(runSync(2, "", createRow("cut-1"))).contains("last rows, such as cut-2", "--max-releases 1");
        assertThat(listFeeds("cut-\\d")).hasSize(2);
        runSync(0, " --max-releases 1", createRow("cut-1"));
        assertThat(listFeeds("cut-\\d")).hasSize(1);
    }

    @Test
    void releasesAnInnerRowButNoRowThatACutExplains() throws Exception {
        String total = "Total,,,12,,,,";
        runSync(
                0,
                "",
                createRow("inner-1"),
                createRow("inner-2"),
                total,
                createRow("inner-3"),
                createRow("inner-4"),
                total);

        runSync(2, "", createRow("inner-1"), createRow("inner-2"), total);
        runSync(0, "", createRow("inner-1"), createRow("inner-2"), createRow("inner-3"), createRow("inner-4"));
        runSync(2, "", createRow("inner-4"), createRow("inner-3"), createRow("inner-2"));
        assertThat(listFeeds("inner-\\d")).hasSize(4);

        runSync(0, "", createRow("inner-1"), createRow("inner-3"), createRow("inner-4"));
        assertThat(listFeeds("inner-\\d")).hasSize(3);
    }

    @Test
    void billsNoReleasedBackupUnderALabelThatARevisionHasRemoved() {
        getWest().reserve("removed", createRequest(Map.of("client", "dropped")).build());
        getWest()
                .reserve(
                        "removed-backup",
                        createRequest(Map.of()).diverseFrom("removed").build());
        getWest().release("removed-backup");

        getWest().reviseFeed("removed", "labels", FeedRevision.EMPTY.withLabels(Map.of("desk", "d2")));

        assertThat(runCommand(0, "statement --group-by client")).doesNotContain("dropped");
    }

    @Test
    void namesTheCauseIfLabelsFromElsewhereExceedTheLimit() throws Exception {
        List<String> names =
                IntStream.range(0, 13).mapToObj(index -> "column" + index).toList();
        String cells = "," + String.join(",", names);
        Path file = Files.write(directory.resolve("full.csv"), List.of(HEADER + cells, createRow("full") + cells));
        runCommand(0, "book " + file);
        Map<String, String> labels = new HashMap<>(Map.of("match", "m1", "po", "4711"));
        names.forEach(name -> labels.put(name, name));
        getWest().reviseFeed("full", "labels", FeedRevision.EMPTY.withLabels(labels));
        Files.write(file, List.of(HEADER + cells, createRow("full", "18:00", "20:00") + cells));

        assertThat(runCommand(2, "book " + file + " --sync --yes")).contains("more than 14 labels");
    }

    @Test
    void booksARowAgainThatWasReleasedElsewhereAndThenDeleted() throws Exception {
        runSync(0, "", createRow("constant"), createRow("returning"));
        runCommand(0, "release returning");
        runSync(0, "", createRow("constant"));

        runSync(0, "", createRow("constant"), createRow("returning"));
        assertLegs("returning", "19:00", "21:00", "primary");

        runCommand(0, "release returning");
        runSync(1, "", createRow("constant"), createRow("returning"));
        assertThat(listFeeds("returning")).isEmpty();
    }

    @Test
    void keepsAChangeOfTheOldFeedOfAnUnfinishedMove() throws Exception {
        runSync(0, "", createRow("racing"));
        Feed old = getFeed("racing");
        Map<String, String> labels = new HashMap<>(old.labels());
        labels.put("book.row", labels.get("book.row").replaceFirst("^2,0,", "2,1,"));
        federation.reserve("racing", createRequest(labels).source("east-1").build());
        getWest().reviseFeed("racing", "extra", FeedRevision.EMPTY.withExtraTime(Duration.ofMinutes(30)));
        assertThatThrownBy(() -> getWest().reviseFeed("racing", "stale", FeedRevision.RELEASE.withExpectedFeed(old)))
                .hasMessageContaining("the feed has changed");

        runSync(0, "", createRow("racing").replace("west-1", "east-1"));

        assertThat(getFeed("racing")).returns("east", Feed::origin).returns(getTime("21:30"), Feed::end);
    }

    @Test
    void keepsTheReleaseOfTheNewBackupOfAnUnfinishedMove() throws Exception {
        runSync(0, "", addBackup(createRow("halfway")));
        Map<String, String> labels = new HashMap<>(getFeed("halfway").labels());
        labels.put("book.row", labels.get("book.row").replaceFirst("^2,0,", "2,1,"));
        ReservationRequest.Builder request = createRequest(labels).source("east-1");
        federation.reserve("halfway", request.protectable(true).build());
        federation.reserve(
                "halfway:backup",
                request.protectable(false).diverseFrom("halfway").build());
        runCommand(0, "release east/jelvane/halfway:backup");

        runSync(0, "", addBackup(createRow("halfway")).replace("west-1", "east-1"));

        assertThat(getFeed("halfway")).returns("east", Feed::origin).returns(false, Feed::backup);
    }

    @Test
    void releasesNoBackupOfAReleasedFirstPartWithAnExtension() throws Exception {
        runSync(0, "", addBackup(createRow("front")));
        runCommand(0, "extend first front --duration 30m");
        runCommand(0, "release front --reservation");
        List<String> expectedLegs = describeLegs(getFeed("front"));

        assertThat(runCommand(2, "extend second front --duration 15m")).contains("nothing was extended");

        assertThat(describeLegs(getFeed("front"))).isEqualTo(expectedLegs);
    }

    @Test
    void rejectsARevisionOfAFeedThatHasLostALegSinceItWasRead() throws Exception {
        runSync(0, "", addBackup(createRow("halved")));
        FeedRevision revision = FeedRevision.EMPTY.withMbps(1).withExpectedFeed(getFeed("halved"));
        getWest().release("halved");

        assertThatThrownBy(() -> getWest().reviseFeed("halved", "shrink", revision))
                .hasMessageContaining("the feed has changed");
    }

    @Test
    void extendsOnlyTheBackupOfAReleasedPrimary() throws Exception {
        runSync(0, "", addBackup(createRow("solo")));
        runCommand(0, "release solo --reservation");

        for (int count = 0; count < 2; count++) {
            runCommand(0, "extend extra solo --duration 30m");
            assertLegs("solo", "19:00", "21:30", "backup");
        }
    }

    /** The rows start in the past, and share one wait for their end. */
    @Test
    void keepsTheHistoryOfRowsAfterTheirEnd() throws Exception {
        Instant start = Instant.now().truncatedTo(SECONDS);
        Instant end = start.plusSeconds(20);
        String values = ",studio,6," + start + "," + end;
        String[] rows = {
            "late-disrupted,west-2" + values + ",no,m1", "late-relabelled,west-1" + values + ",no,m1",
        };
        Path file = writeFile("late", rows);
        runCommand(0, "book " + file);
        runCommand(0, "carrier outage add late --domain west --link west-2 --start " + start + " --end " + end);
        Path backupsFile = writeFile(
                "late-backups",
                Stream.of("running", "ended", "cancelled")
                        .map(name -> "late-" + name + ",west-1" + values + ",yes,m1")
                        .toArray(String[]::new));
        runCommand(0, "book " + backupsFile);
        runCommand(0, "release late-running --reservation");
        runCommand(0, "release late-ended --reservation");
        runCommand(0, "extend extra late-running late-cancelled --duration 30m");
        Reservation disrupted = new Poller(Duration.ofSeconds(90), 100)
                .pollValue(
                        () -> getWest().get("late-disrupted").orElseThrow(),
                        present -> "released".equals(present.state()));
        assertThat(disrupted.state()).isEqualTo("released");

        runCommand(0, "extend penalties late-running late-ended --duration 10m");
        String unchangedOutput = runCommand(0, "book " + file);
        rows[1] = rows[1].replace(",m1", ",m2");
        String editedOutput = runCommand(0, "book " + writeFile("late", rows) + " --sync --yes");

        assertThat(runCommand(0, "release late-cancelled:extra"))
                .contains("Still booked", "late-cancelled:backup:extra");
        for (String id : List.of("late-running", "late-ended")) {
            assertThat(getFeed(id).reservations()).extracting(Reservation::role).containsOnly("backup");
            assertThat(getFeed(id).reservations().getLast().requestId()).endsWith(":penalties");
        }
        assertThat(unchangedOutput).contains("2 confirmed");
        assertThat(editedOutput).contains("1 to change", "2 confirmed");
        assertThat(getFeed("late-relabelled").labels()).containsEntry("match", "m2");
        rows[0] = rows[0].replace(",m1", ",m2");
        assertThat(runCommand(0, "book " + writeFile("late", rows) + " --sync --yes"))
                .contains("1 to change", "2 confirmed");
        assertThat(runCommand(0, "book " + file + " --sync --yes")).contains("0 to change", "2 confirmed");

        terminateReservation(getWest().get("late-running:backup:extra").orElseThrow());
        runCommand(1, "book " + backupsFile + " --sync --yes");
        assertThat(getFeed("late-running").reservations())
                .extracting(Reservation::role)
                .containsOnly("backup");
    }

    @Test
    void extendsAFeedWhoseRunningExtraTimeWasReleased() throws Exception {
        Instant start = Instant.now().truncatedTo(SECONDS);
        Instant end = start.plusSeconds(15);
        runCommand(0, "book " + writeFile("stopped", "stopped,west-1,studio,6," + start + "," + end + ",yes,m1"));
        runCommand(0, "extend extra stopped --duration 30m");
        Thread.sleep(Duration.between(Instant.now(), end.plusSeconds(2)));
        runCommand(0, "release stopped:extra");
        Thread.sleep(Duration.ofSeconds(2));

        runCommand(0, "extend penalties stopped --duration 10m");

        assertThat(getFeed("stopped").reservations())
                .filteredOn(part -> "active".equals(part.state()))
                .extracting(Reservation::role)
                .containsExactlyInAnyOrder("primary", "backup");
    }

    @Test
    void extendsNoPrimaryThatWasReleasedAfterItsEnd() throws Exception {
        Instant start = Instant.now().truncatedTo(SECONDS);
        Instant end = start.plusSeconds(15);
        runCommand(0, "book " + writeFile("after", "after,west-1,studio,6," + start + "," + end + ",yes,m1"));
        Thread.sleep(Duration.between(Instant.now(), end.plusSeconds(2)));
        getWest().release("after");

        runCommand(0, "extend extra after --duration 10m");

        assertThat(getFeed("after").reservations())
                .filteredOn(part -> "active".equals(part.state()))
                .extracting(Reservation::role)
                .containsExactly("backup");
    }

    @Test
    void overwritesOnlyTheLabelsOfAnEndedRow() throws Exception {
        Instant start = Instant.now().truncatedTo(SECONDS);
        Instant end = start.plusSeconds(15);
        String row = "over,west-1,studio,6," + start + "," + end + ",yes,";
        runCommand(0, "book " + writeFile("over", row + "m1"));
        getWest().reviseFeed("over", "smaller", FeedRevision.EMPTY.withBackupMbps(3000L));
        Thread.sleep(Duration.between(Instant.now(), end.plusSeconds(2)));

        runCommand(0, "book " + writeFile("over", row + "m2") + " --sync --yes --overwrite");

        assertThat(getFeed("over").labels()).containsEntry("match", "m2");
        assertThat(getFeed("over").backupMbps()).isEqualTo(3000);
    }

    @Test
    void buysNoReleasedPrimaryAfterTheTerminationOfItsBackup() throws Exception {
        runSync(0, "", addBackup(createRow("orphan")));
        runCommand(0, "release orphan --reservation");
        terminateReservation(getWest().get("orphan:backup").orElseThrow());

        runSync(1, "", addBackup(createRow("orphan")));

        assertThat(listFeeds("orphan")).isEmpty();
    }

    @Test
    void repeatsNoExtensionOfALoneBackupAfterAMove() throws Exception {
        runSync(0, "", addBackup(createRow("lone-moved")));
        runCommand(0, "release lone-moved --reservation");
        runCommand(0, "extend extra lone-moved --duration 30m");
        runSync(0, "", addBackup(createRow("lone-moved")).replace("west-1", "east-1"));

        runCommand(0, "extend extra lone-moved --duration 30m");

        assertThat(getFeed("lone-moved").end()).isEqualTo(getTime("21:30"));
    }

    @Test
    void repeatsNoExtensionOfABackupAfterItsPrimaryIsBookedAgain() throws Exception {
        runSync(0, "", addBackup(createRow("repaired")));
        runCommand(0, "release repaired --reservation");
        runCommand(0, "extend extra repaired --duration 30m");
        getWest().reviseFeed("repaired", "repair", FeedRevision.EMPTY);
        List<String> expectedLegs = describeLegs(getFeed("repaired"));

        runCommand(0, "extend extra repaired --duration 30m");

        assertThat(describeLegs(getFeed("repaired"))).isEqualTo(expectedLegs);
    }

    @Test
    void extendsNoFeedIfTheExtensionOfALoneBackupIsRefused() throws Exception {
        runSync(
                0,
                "",
                createRow("whole", "02:00", "04:00").replace("west-1", "east-1"),
                addBackup(createRow("lone", "02:00", "04:00").replace("west-1,studio,6", "east-small,studio,4")));
        runCommand(0, "release lone --reservation");
        runCommand(
                0,
                "reserve blocker --source east-small --destination gallery --gbps 10 --duration 1h --start "
                        + getTime("04:00"));

        runCommand(1, "extend extra whole lone --duration 30m");

        assertThat(getFeed("whole").end()).isEqualTo(getTime("04:00"));
    }

    @Test
    void buysNoReleasedPartWithAnExtension() throws Exception {
        runSync(0, "", addBackup(createRow("gap")));
        runCommand(0, "extend first gap --duration 30m");
        runCommand(0, "release gap:backup:first");
        List<String> expectedLegs = describeLegs(getFeed("gap"));

        runCommand(0, "extend first gap --duration 30m");
        assertThat(runCommand(2, "extend second gap --duration 30m")).contains("nothing was extended");

        assertThat(describeLegs(getFeed("gap"))).isEqualTo(expectedLegs);
    }

    @Test
    void booksARowAgainThatHasMovedToAnotherSchedule() throws Exception {
        runSync(0, "", createRow("staying"), createRow("leaving"));
        String command = "book " + writeFile("cup", createRow("final"), createRow("leaving")) + " --sync --yes";
        assertThat(runCommand(0, command)).contains("belong to another schedule");
        runSync(0, " --max-releases 1", createRow("staying"));

        runCommand(0, command);

        assertLegs("leaving", "19:00", "21:00", "primary");
    }

    @Test
    void printsTheCreditOfTheReplacementOfAnExtension() throws Exception {
        runSync(0, "", createRow("credited"));
        runCommand(0, "extend extra credited --duration 30m");
        getWest().reviseFeed("credited", "reduce", FeedRevision.EMPTY.withMbps(2000));

        for (int count = 0; count < 2; count++) {
            assertThat(runCommand(0, "release credited:extra")).contains("Released: 1; credit: 2.00 EUR");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "cut, west-1, 19:00, 20:45, '', cut:extra",
        "overwritten, west-1, 19:00, 23:00, ' --overwrite', overwritten:extra",
        "carried, east-1, 19:00, 21:00, '', carried:backup:extra",
        "postponed, west-1, 21:10, 23:10, '', postponed --reservation"
    })
    void rejectsTheReleaseOfAPartWhoseTimeASyncHasReassigned(
            String id, String source, String start, String end, String options, String arguments) throws Exception {
        runSync(0, "", addBackup(createRow(id)));
        runCommand(0, "extend extra " + id + " --duration 30m");
        runSync(0, options, addBackup(createRow(id, start, end)).replace("west-1", source));
        List<String> expectedLegs = describeLegs(getFeed(id));

        assertThat(runCommand(2, "release " + arguments)).contains("nothing was released");

        assertThat(describeLegs(getFeed(id))).isEqualTo(expectedLegs);
    }

    @Test
    void overwriteEndsRunningExtraTime() throws Exception {
        Instant start = Instant.now().truncatedTo(SECONDS);
        Instant end = start.plusSeconds(15);
        String row = "overtime,west-1,studio,6," + start + "," + end + ",yes,m1";
        runSync(0, "", row);
        runCommand(0, "extend extra overtime --duration 30m");
        Thread.sleep(Duration.between(Instant.now(), end.plusSeconds(2)));

        for (int count = 0; count < 2; count++) {
            runSync(0, " --overwrite --allow-running", row);

            assertThat(getFeed("overtime").state()).isEqualTo("ended");
            assertThat(getWest().get("overtime:extra").orElseThrow().isBooked()).isFalse();
        }
    }

    @Test
    void releasesNoUnreplacedExtensionThatItsRowIncludes() throws Exception {
        runSync(0, "", createRow("unreplaced"));
        runCommand(0, "extend extra unreplaced --duration 30m");
        runSync(0, "", createRow("unreplaced", "19:00", "21:30"));

        assertThat(runCommand(2, "release unreplaced:extra")).contains("nothing was released");

        assertLegs("unreplaced", "19:00", "21:30", "primary");
    }

    @Test
    void releasesNoExtraTimeThatTheRowOfADelayedFeedIncludes() throws Exception {
        runSync(0, "", createRow("absorbed"));
        runCommand(0, "extend extra absorbed --duration 30m");
        getWest().reviseFeed("absorbed", "delay", FeedRevision.EMPTY.withStart(getTime("19:15")));
        runSync(0, "", createRow("absorbed", "19:00", "21:30"));

        assertThat(runCommand(2, "release absorbed:extra")).contains("nothing was released");

        assertLegs("absorbed", "19:15", "21:30", "primary");
    }

    @Test
    void booksAGroupWhoseLabelsLeaveNoRoomForTheAppliedRows() throws Exception {
        Path file = writeFile(
                "season",
                IntStream.range(0, 256)
                        .mapToObj(index -> createRow("full-" + index) + ("," + "x".repeat(230)).repeat(3))
                        .toArray(String[]::new));
        Files.writeString(file, Files.readString(file).replace(HEADER, HEADER + ",a,b,c"));

        assertThat(runCommand(0, "book " + file + " --group-by match")).contains("256 confirmed");
    }

    @Test
    void releasesOnlyTheExtraTimeOfALengthenedMatch() throws Exception {
        runSync(0, "", createRow("lengthened"));
        runCommand(0, "extend extra lengthened --duration 30m");
        runSync(0, "", createRow("lengthened", "19:00", "22:00"));

        for (int count = 0; count < 2; count++) {
            runCommand(0, "release lengthened:extra");

            assertLegs("lengthened", "19:00", "22:00", "primary");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"west-1", "east-1"})
    void rejectsTheReleaseOfExtraTimeThatAMoveHasMerged(String source) throws Exception {
        String id = "merged-" + source;
        runSync(0, "", createRow(id));
        runCommand(0, "extend extra " + id + " --duration 30m");
        runSync(0, "", createRow(id, "10:00", "12:00").replace(",west-1,studio", "," + source + ",gallery"));

        assertThat(runCommand(2, "release " + id + ":extra")).contains("nothing was released");

        assertThat(getFeed(id).end()).isEqualTo(getTime("12:30"));
    }

    @Test
    void releasesNothingOfAnotherScheduleWithTheSameFileName() throws Exception {
        for (String name : List.of("left", "right")) {
            Files.createDirectory(directory.resolve(name));
            runCommand(0, "book " + writeFile(name + "/fixtures", createRow(name + "-1"), createRow(name + "-2")));
        }

        for (String name : List.of("left", "right")) {
            Path file =
                    writeFile(name + "/fixtures", createRow("left-1"), createRow("right-1"), createRow(name + "-2"));
            runCommand(0, "book " + file + " --sync --yes");

            assertThat(listFeeds("(left|right)-[12]")).hasSize(4);
        }
    }

    @Test
    void buysNoReleasedPrimaryForAnEditOfTheBackup() throws Exception {
        runSync(0, "", addBackup(createRow("no-primary")));
        runCommand(0, "release no-primary --reservation");

        assertThat(runSync(2, "", createRow("no-primary"))).contains("would buy it again");

        assertLegs("no-primary", "19:00", "21:00", "backup");
    }

    @Test
    void billsAReleasedBackupUnderItsOwnLabel() {
        getWest().reserve("own-label", createRequest(Map.of()).build());
        getWest()
                .reserve(
                        "own-label-backup",
                        createRequest(Map.of("payer", "insurer"))
                                .diverseFrom("own-label")
                                .build());
        getWest().release("own-label-backup");

        assertThat(runCommand(0, "statement --group-by payer")).contains("insurer");
    }

    @Test
    void billsNoReplacedReservationUnderARemovedLabel() {
        getWest()
                .reserve("relabelled", createRequest(Map.of("client", "former")).build());
        getWest().reviseFeed("relabelled", "protect", FeedRevision.EMPTY.withBackup(true));
        assertThat(runCommand(0, "statement --group-by client")).contains("former");

        getWest()
                .reviseFeed(
                        "relabelled",
                        "reduce",
                        FeedRevision.EMPTY.withMbps(2000).withLabels(Map.of()));

        assertThat(runCommand(0, "statement --group-by client")).doesNotContain("former");
    }

    @Test
    void billsNothingUnderARemovedLabel() throws Exception {
        String row = createRow("delabelled");
        runSync(0, "", addBackup(row).replace(",m1", ",removed-match"));
        runSync(0, "", row.replace(",m1", ",removed-match"));
        assertThat(runCommand(0, "statement --group-by match")).contains("removed-match");

        runSync(0, "", row.replace(",m1", ","));

        assertThat(runCommand(0, "statement --group-by match")).doesNotContain("removed-match");
    }

    @ParameterizedTest
    @CsvSource({"relocated, 18:30, 22:00", "cancelled, 18:30, 22:00", "resized, 19:30, 22:30"})
    void countsOnlyBoughtExtraTimeAfterAChangeOfTheStart(String history, String start, String expectedEnd)
            throws Exception {
        String id = "start-" + history;
        if (history.equals("relocated")) {
            runSync(0, "", createRow(id).replace("west-1,studio", "east-1,gallery"));
        }
        runSync(0, "", createRow(id));
        if (history.equals("cancelled")) {
            runCommand(0, "extend extra " + id + " --duration 30m");
            runCommand(0, "release " + id + ":extra");
            // The origin's times have whole seconds.
            Thread.sleep(1_100);
        }
        getWest()
                .reviseFeed(
                        id,
                        "start",
                        FeedRevision.EMPTY.withStart(getTime(start)).withEnd(getTime("21:00")));
        if (history.equals("resized")) {
            runCommand(0, "extend extra " + id + " --duration 30m");
            getWest().reviseFeed(id, "bandwidth", FeedRevision.EMPTY.withMbps(8000));
        }

        runSync(0, "", createRow(id, "19:00", "22:00"));

        assertThat(getFeed(id)).returns(getTime(start), Feed::start).returns(getTime(expectedEnd), Feed::end);
    }

    @Test
    void extendsNoAdoptedFeedTwiceAfterAMoveToAnotherOrigin() throws Exception {
        getWest().reserve("adopted", createRequest(Map.of("match", "m1")).build());
        runCommand(0, "book " + writeFile("season", createRow("adopted")));
        runCommand(0, "extend extra adopted --duration 30m");
        runSync(0, "", createRow("adopted").replace("west-1,studio", "east-1,gallery"));

        runCommand(0, "extend extra adopted --duration 30m");

        assertThat(getFeed("adopted").end()).isEqualTo(getTime("21:30"));
    }

    @Test
    void repeatsTheReplacementOfABackupThatASyncHasAddedAgain() throws Exception {
        String row = createRow("readded");
        for (String version : List.of(addBackup(row), row, addBackup(row))) {
            runSync(0, "", version);
        }

        for (int count = 0; count < 2; count++) {
            assertThat(runCommand(0, "reserve readded-small --replaces readded:backup --gbps 4"))
                    .contains("confirmed");
        }
    }

    @Test
    void removesNoLabelBecauseOneCellIsTooLong() throws Exception {
        runSync(0, "", createRow("long-1"), createRow("long-2"));

        assertThat(runSync(2, "", createRow("long-1"), createRow("long-2") + "x".repeat(256)))
                .contains("256 bytes");

        assertThat(getFeed("long-1").labels()).containsEntry("match", "m1");
    }

    @Test
    void releasesNothingFromAnExcerptOnAnotherWorksheet() throws Exception {
        Path file = writeWorkbook(Map.of("Season", List.of("tab-1", "tab-2"), "Saturday", List.of("tab-1")));
        runCommand(0, "book " + file + " --sheet Season");

        runCommand(0, "book " + file + " --sheet Saturday --sync --yes");
        assertThat(listFeeds("tab-2")).hasSize(1);

        runCommand(
                0,
                "book " + writeWorkbook(Map.of("Season", List.of("tab-1")))
                        + " --sheet Season --sync --yes --max-releases 1");
        assertThat(listFeeds("tab-2")).isEmpty();
    }

    private Path writeWorkbook(Map<String, List<String>> idsBySheet) throws IOException {
        Path file = directory.resolve("workbook.xlsx");
        try (OutputStream output = Files.newOutputStream(file);
                Workbook workbook = new Workbook(output, "test", "1.0")) {
            idsBySheet.forEach((name, ids) -> {
                Worksheet sheet = workbook.newWorksheet(name);
                for (int rowIndex = 0; rowIndex <= ids.size(); rowIndex++) {
                    List<String> cells =
                            Splitter.on(',').splitToList(rowIndex == 0 ? HEADER : createRow(ids.get(rowIndex - 1)));
                    for (int columnIndex = 0; columnIndex < cells.size(); columnIndex++) {
                        sheet.value(rowIndex, columnIndex, cells.get(columnIndex));
                    }
                }
            });
        }
        return file;
    }

    private void assertLegs(String id, String start, String end, String... roles) {
        assertThat(describeLegs(getFeed(id)))
                .isEqualTo(List.of(roles).stream()
                        .map(role -> role + " west-1 studio 6000 " + getTime(start) + " " + getTime(end))
                        .toList());
    }

    private Feed getFeed(String rowId) {
        return Iterables.getOnlyElement(listFeeds(rowId));
    }

    private BrokerClient getWest() {
        return federation.getClient("west");
    }

    private Instant getTime(String timeOfDay) {
        return day.plusSeconds(LocalTime.parse(timeOfDay).toSecondOfDay());
    }

    private ReservationRequest.Builder createRequest(Map<String, String> labels) {
        return ReservationRequest.between("west-1", "studio", 6000)
                .start(getTime("19:00"))
                .end(getTime("21:00"))
                .labels(labels);
    }

    private String createRow(String id) {
        return createRow(id, "19:00", "21:00");
    }

    private String createRow(String id, String start, String end) {
        return "%s,west-1,studio,6,%s,%s,no,m1".formatted(id, getTime(start), getTime(end));
    }

    private static String addBackup(String row) {
        return row.replace(",no,", ",yes,");
    }

    private Path writeFile(String stem, String... rows) throws IOException {
        return Files.writeString(directory.resolve(stem + ".csv"), HEADER + "\n" + String.join("\n", rows) + "\n");
    }

    private String runSync(int expectedExitCode, String options, String... rows) throws IOException {
        return runCommand(expectedExitCode, "book " + writeFile("season", rows) + " --sync --yes" + options);
    }
}
